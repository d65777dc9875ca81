//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// lostAboveTheMark has the coordinator see batch 1 of the producers p and q. While it is cut off,
// the branch acknowledges batches 2 and 3 of p and batch 2 of q. Then it starts on its disk from before those.
func lostAboveTheMark(r *rig, options ...func(*branch.Config)) (c, b node) {
	c, b = r.coordinator(0), r.branch("b1", options...)
	b.send("p", 1, "/a", 1)
	b.send("q", 1, "/b", 1)
	c.awaitTop("", "exact /a=1 /b=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	b = r.branch("b1", append(options, func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })...)
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	b.send("q", 2, "/b", 1000)
	b.stop()
	r.copyDir("b1", "old")
	b = r.branch("b1", options...)
	c.awaitConnected("b1")
	return c, b
}

// withNote has b1 keep its note outside its folder, as the command does.
func (r *rig) withNote(config *branch.Config) {
	config.ProgressFile = r.path("b1" + branch.ProgressSuffix)
}

const emptyBatchAboveTheMark = "key\trequests\tbytes_saved\n"

// Once p has shown that the disk is old, the branch knows as much as after a restore, when it waits for every producer.
func TestADiskThatIsKnownToBeOldWaitsForItsOtherProducers(t *testing.T) {
	c, b := lostAboveTheMark(newRig(t, 1, "b1"))
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	c.want("", "incomplete b1:behind")
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("the disk is known to be old, and q, which had /b=1001, has not called since, but the answer is %q", summary(answer))
	}
}

// A producer that has restarted sends again from the last batch whose receipt it had saved.
func TestAGapAfterARepeatedBatchShowsALoss(t *testing.T) {
	c, b := lostAboveTheMark(newRig(t, 1, "b1"))
	b.wantReply("POST", "/v1/updates?producer=p&batch=1", "key\trequests\tbytes_saved\n/a\t1\t1\n", 200, `"duplicate":true`)
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("a gap has shown that p had reached batch 3, but the answer is %q", summary(answer))
	}
}

func TestMaxAgeDoesNotServeASnapshotThatHasSinceBeenFoundToLackBatches(t *testing.T) {
	c, b := lostAboveTheMark(newRig(t, 1, "b1"))
	c.top("max_age=1h&k=7&prefix=/") // nobody can know yet
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	c.await("b1", client.StateBehind, "behind")
	if answer := c.top("max_age=1h&k=7&prefix=/"); answer.Status == client.Exact {
		t.Errorf("the coordinator lists b1 as behind, but says %q of a snapshot that was taken after the loss", summary(answer))
	}
}

// No coordinator saw the lost batches, and no producer has called since.
func TestADiskThatLostOnlyUnseenBatchesIsNotCounted(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, _ := lostAboveTheMark(r, r.withNote)
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("/b=1001 was acknowledged, but the answer is %q", summary(answer))
	}
}

// The coordinator never sees the branch behind.
func TestMaxAgeDoesNotServeASnapshotWhoseLossWasReplayedBetweenTwoPolls(t *testing.T) {
	c, b := lostAboveTheMark(newRig(t, 1, "b1"))
	c.top("max_age=1h&k=7&prefix=/")
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	b.send("q", 2, "/b", 1000)
	c.want("by=requests", "exact /a=3 /b=2")
	c.want("max_age=1h&k=7&prefix=/", "exact /b=1001 /a=21")
}

// No question or poll comes between the last batch and the stop.
func TestABranchShowsItsLastBatchBeforeItStops(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.stop()
	r.copyDir("old", "b1")
	b = r.branch("b1")
	c.awaitTop("", "exact /a=1")
	b.send("p", 2, "/a", 10)
	goBackAgain(c, b)
	r.branch("b1")
	c.awaitConnected("b1")
	c.want("", "incomplete b1:behind")
}

// The producer late began during the cut, so neither the old disk nor the mark has its name.
func TestADiskThatIsKnownToBeOldIsNotCountedWithoutAnUnknownProducer(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1", r.withNote)
	b.send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	b = r.branch("b1", r.withNote, func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("p", 2, "/a", 10)
	b.send("late", 1, "/b", 1000)
	goBackAgain(c, b)
	b = r.branch("b1", r.withNote)
	c.awaitConnected("b1")
	b.wantReply("POST", "/v1/updates?producer=p&batch=3", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	b.send("p", 2, "/a", 10)
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("the disk has lost /b=1000, but the answer is %q", summary(answer))
	}
}
