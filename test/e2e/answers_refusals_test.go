//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestEveryRefusedHistoryIsCountedAsRefused(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	r.branch("a").send("", 0, "/a", 5)
	c.await("a", client.StateUp)
	var refused atomic.Int32
	r.eventually(func() error {
		var wg sync.WaitGroup
		for i := range 100 {
			wg.Go(func() {
				if status, _ := c.do("GET", fmt.Sprint("/v1/history?points=48&key=/", i), ""); status == http.StatusTooManyRequests {
					refused.Add(1)
				}
			})
		}
		wg.Wait()
		if refused.Load() == 0 {
			return fmt.Errorf("no history was refused")
		}
		return nil
	})
	c.wantReply("GET", "/metrics", "", 200, fmt.Sprintf("treetop_questions_total{outcome=\"refused\"} %d\n", refused.Load()))
}
