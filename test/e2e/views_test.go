//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
)

// skewed gives a branch two hundred shared keys, of which /v/1 is the largest.
func (n node) skewed() {
	body := "key\tbytes_saved\n"
	for i := 1; i <= 200; i++ {
		body += fmt.Sprintf("/v/%d\t%d\n", i, 120_000/i)
	}
	n.wantReply("POST", "/v1/updates", body, 200, "seq")
}

func TestAFamiliarQuestionTakesOneRoundAndIsFresh(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.skewed()
	b.skewed()
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	if first := c.want("k=3&prefix=/v/&where=region=a&where=region=b&explain=true", "exact /v/1=240000 /v/2=120000 /v/3=80000"); first.Explain.Familiar {
		t.Error("a first-time question was taken for a familiar one")
	}
	b.send("", 0, "/v/3", 50_000)
	again := c.want("k=2&prefix=/v/&where=region=b&where=region=a&explain=true", "exact /v/1=240000 /v/3=130000")
	if !again.Explain.Familiar || again.Rounds != 1 || again.AgeSeconds != 0 {
		t.Errorf("a familiar question took %d rounds, and is %v s old", again.Rounds, again.AgeSeconds)
	}

	// Each asker must see its own update, although they share rounds.
	var askers sync.WaitGroup
	for i := range 20 {
		askers.Go(func() {
			var receipt client.Receipt
			_, text := a.do("POST", "/v1/updates", "key\tbytes_saved\n/v/9\t1\n")
			r.check(json.Unmarshal([]byte(text), &receipt))
			answer := c.top(fmt.Sprintf("k=%d&prefix=/v/&where=region=a&where=region=b", 1+i%3))
			if answer.Snapshots["a"].Seq < receipt.Seq || len(answer.Items) != 1+i%3 {
				t.Errorf("after batch %d: %+v", receipt.Seq, answer)
			}
		})
	}
	askers.Wait()
}

func TestMaxAgeTakesARecentAnswerAndShowsItsAge(t *testing.T) {
	r := newRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a")
	a.send("", 0, "/x/1", 5)
	c.await("a", client.StateUp)
	c.want("prefix=/x/", "exact /x/1=5")
	a.stop()
	c.await("a", client.StateDown)
	if recent := c.want("prefix=/x/&k=7&max_age=1h", "exact /x/1=5"); recent.AgeSeconds <= 0 {
		t.Errorf("its age is %v", recent.AgeSeconds)
	}
	c.want("prefix=/x/&max_age=1ns", "incomplete a:unreachable")
}

func TestBoundsOutliveTheCoordinator(t *testing.T) {
	t.Parallel()
	t.Run("loaded at once", func(t *testing.T) { boundsOutliveTheCoordinator(t, false) })
	t.Run("first seen empty", func(t *testing.T) { boundsOutliveTheCoordinator(t, true) })
}

func boundsOutliveTheCoordinator(t *testing.T, seenEmpty bool) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	if seenEmpty {
		r.eventually(func() error {
			_, err := os.Stat(r.path("coordinator0/views/catalogue-1"))
			return err
		})
		c.want("", "exact")
	}
	a.skewed()
	b.skewed()
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("k=1", "exact /v/1=240000")
	b.stop()
	c.stop()

	c = r.coordinator(0)
	c.await("a", client.StateUp)
	for _, query := range []string{"k=1", "k=1&prefix=/v/"} {
		answer := c.want(query, "incomplete b:unreachable")
		if top := answer.Items[0]; top.Lower != 240_000 || top.Upper == nil || *top.Upper != 240_000 || !top.Certain || answer.Snapshots["b"].Seq != 1 {
			t.Errorf("%s: %+v at %+v", query, top, answer.Snapshots)
		}
	}
	c.stop()

	r.check(os.RemoveAll(r.path("coordinator0/views")))
	c = r.coordinator(0)
	c.await("a", client.StateUp)
	answer := c.want("k=1", "incomplete b:unreachable")
	if _, named := answer.Snapshots["b"]; named || answer.Items[0].Lower != 120_000 || answer.Items[0].Upper != nil || answer.UnlistedUpper != nil {
		t.Errorf("with nothing known of b: %+v", answer)
	}
}
