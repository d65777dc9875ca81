//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/anonymous"
)

func (n node) knowsItIsBehind() error {
	if _, text := n.do("GET", "/readyz", ""); !strings.Contains(text, `"behind":true`) {
		return errors.New("the branch says " + text)
	}
	return nil
}

// awaitSeq waits, without asking a question, until the coordinator has seen a branch at seq.
func (n node) awaitSeq(name string, seq uint64) {
	n.Helper()
	n.eventually(func() error {
		for _, b := range must(n.api.Branches(n.Context()))(n).Branches {
			if b.Name == name && b.Seq == seq {
				return nil
			}
		}
		return fmt.Errorf("%s has not been seen at seq %d", name, seq)
	})
}

// rollBack has b1 acknowledge two batches that the coordinator sees, stops it,
// and puts back its disk from between the two.
func rollBack(c node, producer string) {
	b := c.branch("b1")
	b.send(producer, 1, "/a", 1)
	b.stop()
	c.copyDir("old", "b1")
	b = c.branch("b1")
	b.send(producer, 2, "/a", 10)
	c.eventually(func() error {
		if got := summary(c.top("")); got != "exact /a=11" {
			return errors.New(got)
		}
		return nil
	})
	b.stop()
	c.await("b1", client.StateDown)
	c.copyDir("b1", "old")
}

func TestAnOldDiskIsBehindUntilItsOwnProducerReplays(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	rollBack(c, "p")
	// The mark must outlive the coordinator.
	c.stop()
	c = r.coordinator(0)
	b := r.branch("b1")
	if advice := c.await("b1", client.StateBehind, "behind").Warnings[0].Advice; !strings.Contains(advice, "p batches 2 to 2") {
		t.Errorf("the advice is %q", advice)
	}
	for batch := 1; batch <= 5; batch++ {
		b.send("other", batch, "/b", 1)
	}
	c.want("", "incomplete b1:behind")
	c.wantReply("GET", "/v1/item?key=/a&wait=1m", "", 200, `"reason":"behind"`)
	b.send("p", 2, "/a", 10)
	c.want("", "exact /a=11 /b=5")
	c.await("b1", client.StateUp)
	c.wantReply("POST", "/v1/branches/b1/accept-loss", "", 409, "no loss to accept")
}

func TestMarksRiseWithoutQuestions(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.send("p", 1, "/a", 1)
	c.awaitSeq("b1", 1)
	b.stop()
	r.wipe("b1")
	r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
}

func TestABranchTellsACoordinatorThatHasNoMarks(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	rollBack(c, "p")
	b := r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	b.stop()
	c.stop()
	r.keepOnlyTheState("coordinator0")
	c = r.coordinator(0)
	r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	c.want("", "incomplete b1:behind")
}

// A producer that has forgotten its numbers must not fill a known loss with new batches, however few were lost.
func TestANewProducerDoesNotPayAKnownDebt(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 2} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c, b := r.coordinator(0), r.branch("b1")
			b.send("p", 1, "/a", 1)
			b.stop()
			r.copyDir("old", "b1")
			b = r.branch("b1")
			for i := range lost {
				b.send("p", 2+i, "/a", 1000)
			}
			c.awaitSeq("b1", uint64(1+lost))
			b.stop()
			c.await("b1", client.StateDown)
			r.copyDir("b1", "old")
			b = r.branch("b1")
			r.eventually(b.knowsItIsBehind)

			p := b.api.NewProducer("p", 0, "bytes_saved")
			for range 2 {
				r.check(p.Add("/new", 1))
				must(p.Flush(t.Context()))(t)
			}
			c.want("", "incomplete b1:behind")
		})
	}
}

// Each start begins a new run, and a shop may start every day for years.
func TestAMarkDoesNotGrowWithRestarts(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, sent := r.coordinator(0), 0
	day := func(connected bool) {
		sent++
		r.setHour(24 * sent)
		b := r.branch("b1", func(config *branch.Config) {
			if !connected {
				config.Coordinators = []string{"127.0.0.1:1"}
			}
		})
		b.send("", 0, "/a", 1)
		if connected {
			c.awaitSeq("b1", uint64(sent))
			c.want("", fmt.Sprint("exact /a=", sent))
		}
		b.stop()
		c.await("b1", client.StateDown)
	}
	for range 24 {
		day(true)
	}
	if _, marks := c.do("GET", "/debug/marks", ""); strings.Count(marks, "~") > 2 || strings.Count(marks, `"run"`) > 7 {
		t.Errorf("the mark is %s", marks)
	}

	// However often it starts unseen, the new names do not push out the one that was lost.
	r.copyDir("old", "b1")
	day(true)
	r.copyDir("b1", "old")
	for range 3 * anonymous.Kept {
		day(false)
	}
	r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
}

func TestAnAcceptedLossStaysAccepted(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	rollBack(c, "")
	c.wantReply("POST", "/v1/branches/b1/accept-loss", "", 409, "b1 is down")
	c.wantReply("POST", "/v1/branches/b9/accept-loss", "", 404, "b9")
	c.stop()
	r.copyDir("stale marks", "coordinator0")

	c = r.coordinator(0)
	b := r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	// No anonymous batch can stand in for one that is lost.
	b.send("", 0, "/a", 100)
	c.want("", "incomplete b1:behind")
	if loss := must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t); len(loss.LastBatches) != 1 {
		t.Errorf("got %+v", loss)
	}
	c.want("", "exact /a=101")

	b.stop()
	c.stop()
	r.copyDir("coordinator0", "stale marks")
	c, b = r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	c.want("", "exact /a=101")

	// A later loss is a new one, although the empty disk has forgotten the first.
	b.stop()
	r.wipe("b1")
	b = r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "again"))(t)
	b.send("p", 1, "/b", 1)
	c.want("", "exact /b=1")
}

func TestTwoProcessesWithOneIdentityAreNotCounted(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.await("b1", client.StateUp)
	c.want("", "exact /a=1")
	for round := range 2 {
		twin := r.branch("b1", func(c *branch.Config) { c.Dir = r.path(fmt.Sprint("twin", round)) })
		c.await("b1", client.StateDown, "duplicate")
		c.want("", "incomplete b1:unreachable")
		if round == 1 {
			twin.send("", 0, "/twin", 1000)
			twin.send("", 0, "/twin", 1000)
			c.awaitSeq("b1", 2)
			c.want("", "incomplete b1:unreachable")
		}
		twin.stop()
		// The real branch is in debt only for what the twin has acknowledged.
		if round == 1 {
			c.awaitBehind("b1")
			c.await("b1", client.StateBehind, "behind")
			must(c.api.AcceptLoss(t.Context(), "b1", "the twin was a mistake"))(t)
		}
		c.await("b1", client.StateUp)
		c.want("", "exact /a=1")
	}
}
