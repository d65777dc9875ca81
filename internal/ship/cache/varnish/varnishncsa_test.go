package varnish

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/fakeprocess"
)

func TestAVarnishncsaIsKnownByItsOutput(t *testing.T) {
	logger := fakeprocess.Start(t, "varnishncsa", "varnishncsa")
	if pids := varnishLoggers(fmt.Sprintf("/proc/%d/fd/1", logger.Pid)); len(pids) != 1 {
		t.Errorf("the loggers are %v", pids)
	}
}
