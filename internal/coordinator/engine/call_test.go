package engine

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/report"
)

func TestAPanicInAReplysReaderBecomesADefect(t *testing.T) {
	var logged strings.Builder
	withNoReads := &call{Call: &schedule.Call{}}
	part := withNoReads.readPart(0, report.Page{}, 1, slog.New(slog.NewTextHandler(&logged, nil)))
	if !part.Defect || !strings.Contains(logged.String(), "schedule.(*Call).Read") {
		t.Errorf("the part is %+v, and the log has %q", part, &logged)
	}
}
