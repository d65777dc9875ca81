//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// "A pin is a lease of 30 s, or as asked up to 2 h", and an over_budget answer names a wait that is enough.
// While such a question is under way the branch takes 450,000 updates, which is 150 s of the reference
// load, or a few seconds of a shipper's backlog. None of them is even of a key that the question is about.
func TestALongQuestionKeepsItsSnapshotAtABusyBranch(t *testing.T) {
	r := newRig(t, 1, "a")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps\na,512\n"), 0o600))
	c, a := r.coordinator(0), r.branch("a")
	evenCounts := func(prefix string, keys int) string {
		var body strings.Builder
		body.WriteString("key\tbytes_saved\n")
		for i := range keys {
			fmt.Fprintf(&body, "%s%d\t1000\n", prefix, i)
		}
		return body.String()
	}
	traffic := evenCounts("/other/", 450_000)
	a.wantReply("POST", "/v1/updates", evenCounts("/even/", 20_000), 200, "")
	a.wantReply("POST", "/v1/updates", traffic, 200, "")
	c.await("a", client.StateUp)
	c.awaitReady()

	var answer *client.Answer
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		answer, err = c.api.Top(t.Context(), client.Question{K: 10, Prefix: "/even/", Wait: 10 * time.Minute})
	}()
	r.eventually(func() error {
		if underway := must(c.api.Underway(t.Context()))(t); len(underway) == 0 || underway[0].Round < 2 {
			return fmt.Errorf("under way: %+v", underway)
		}
		return nil
	})
	a.wantReply("POST", "/v1/updates", traffic, 200, "")
	<-answered
	r.check(err)
	if answer.Status != client.Exact {
		t.Errorf("the branch was up all the time, and the answer is %q: %s", summary(answer), answer.Missing[0].Detail)
	}
}
