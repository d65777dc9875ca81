//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// Each producer opens with a gap, as after a lost disk, and then replays. The branch may refuse
// any of them. But what it acknowledges must not put it out of every answer for good.
func TestProducersThatOpenWithAGapCannotMakeABranchTooLargeToCount(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	acknowledged := 0
	for _, batch := range []int{2, 1} {
		for i := range 1700 {
			path := fmt.Sprintf("/v1/updates?producer=%s%04d&batch=%d", strings.Repeat("x", 56), i, batch)
			if status, _ := b.do("POST", path, "key\trequests\tbytes_saved\n/a\t1\t1\n"); status == 200 {
				acknowledged++
			}
		}
	}
	var answer *client.Answer
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		answer = c.top("")
		if summary(answer) == fmt.Sprint("exact /a=", acknowledged) {
			return
		}
		_, _ = c.api.AcceptLoss(t.Context(), "b1", "whatever it takes")
	}
	t.Errorf("%d batches were acknowledged, but the answer stays %q: %+v", acknowledged, summary(answer), answer.Missing)
}
