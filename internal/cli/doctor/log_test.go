package doctor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

func TestTheFlagForAnUnclearLayoutStandsByItself(t *testing.T) {
	t.Parallel()
	log := filepath.Join(t.TempDir(), "access.log")
	const line = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 10 shop.example HIT` + "\n"
	if err := os.WriteFile(log, []byte(line), 0o600); err != nil {
		t.Fatal(err)
	}
	findings := checkLog(ship.Config{Log: log, Rules: accesslog.Rules{Counters: []string{"requests"}}})
	if !slices.ContainsFunc(findings, func(f Finding) bool { return strings.Contains(f.Advice, "$host $upstream_cache_status' ") }) {
		t.Errorf("got %+v", findings)
	}
}
