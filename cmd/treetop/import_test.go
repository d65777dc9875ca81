package main

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAnImportWaitsForABranchThatIsStarting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	addr := unusedAddress(t)
	branch := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })}
	defer branch.Close()
	time.AfterFunc(time.Second, func() {
		if listener, err := net.Listen("tcp", addr); err == nil {
			_ = branch.Serve(listener)
		}
	})
	if _, _, stderr := runAsking(t.Context(), "import", "--server", "http://"+addr, "access.log"); !strings.Contains(stderr, "418") {
		t.Errorf("it has not reached the branch: %s", stderr)
	}
}
