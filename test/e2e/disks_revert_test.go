//go:build e2e

package e2e

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// rewindableRandom is a source of random numbers that can be made to repeat itself.
type rewindableRandom struct {
	mu     sync.Mutex
	source io.Reader
}

func (r *rewindableRandom) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.source.Read(p)
}

func (r *rewindableRandom) rewind() {
	r.mu.Lock()
	defer r.mu.Unlock()
	var seed [32]byte
	copy(seed[:], fmt.Sprint(os.Getpid())) // other processes must name their sockets otherwise
	r.source = rand.NewChaCha8(seed)
}

// newRevertibleRig is for runningImage, in a test that has a process to itself. It replaces the
// source of random numbers once and for good: a stopped node's connections may still be reading
// that variable, so cryptotest.SetGlobalRandom would race with them.
func newRevertibleRig(t *testing.T, coordinators int) *rig {
	cryptorand.Reader = &rewindableRandom{source: cryptorand.Reader}
	return newSerialRig(t, coordinators, "b1")
}

// runningImage returns b1 as a virtual machine's snapshot has it, memory and all: running, with one batch
// from the producer, and in the same epoch each time. Nothing else may be running, since it fixes the random numbers.
func runningImage(r *rig, producer string) node {
	now := r.clock.Load()
	r.setHour(0)
	r.wipe("b1")
	cryptorand.Reader.(*rewindableRandom).rewind()
	b := r.branchAtOneAddress("b1", len(item.DefaultCounters()))
	b.send(producer, 1, "/a", 1)
	r.clock.Store(max(now, r.clock.Load()))
	return b
}

// "No later batch can stand in for" a lost anonymous one. The coordinator has seen the loss, and has told the branch.
func TestAfterARevertWithMemoryNoAnonymousBatchStandsInForALostOne(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newRevertibleRig(t, 1)
	b := runningImage(r, "")
	c := r.coordinator(0)
	b.send("", 0, "/lost", 1000)
	before := c.awaitTop("", "exact /lost=1000 /a=1")
	b.stop()
	c.stop()

	b = runningImage(r, "")
	c = r.coordinator(0)
	c.await("b1", client.StateBehind, "behind")
	r.eventually(b.knowsItIsBehind)
	b.send("", 0, "/new", 2)
	if after := c.top(""); after.Status == client.Exact {
		t.Errorf("nobody has accepted the loss, yet %q at %+v has become %q at %+v", summary(before), before.Snapshots["b1"], summary(after), after.Snapshots["b1"])
	}
}

// The producer runs on another machine. It finds the gap and sends its lost batch again, which must not pass for new traffic.
func TestAfterARevertWithMemoryAReplayIsNotNewTraffic(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newRevertibleRig(t, 1)
	b := runningImage(r, "p")
	api := must(client.New(client.Config{Servers: []string{b.url}}))(t)
	defer api.Close()
	p := api.NewProducer("p", 1, "requests", "bytes_saved")
	r.setHour(1)
	r.check(p.Add("/hour-one", 1, 1000))
	must(p.Flush(t.Context()))(t)
	b.stop()

	runningImage(r, "p")
	r.setHour(4)
	r.check(p.Add("/hour-four", 1, 2))
	must(p.Flush(t.Context()))(t)
	c := r.coordinator(0)
	c.awaitTop("", "exact /hour-one=1000 /hour-four=2 /a=1")
	for query, want := range map[string]string{window(1, 2): "exact /hour-one=1000", window(4, 100): "exact /hour-four=2"} {
		if answer := c.top(query); answer.Status == client.Exact && summary(answer) != want {
			t.Errorf("%s: got %q, want %q or an incomplete answer", query, summary(answer), want)
		}
	}
}

// It is back at the seq that the coordinator saw before its link is up.
func TestAfterARevertWithMemoryASnapshotHasAnotherEpoch(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newRevertibleRig(t, 1)
	b := runningImage(r, "p")
	c := r.coordinator(0)
	b.send("p", 2, "/lost", 1000)
	before := c.awaitTop("", "exact /lost=1000 /a=1")
	b.stop()
	c.stop()

	b = runningImage(r, "p")
	b.send("p", 2, "/new", 2)
	c = r.coordinator(0)
	r.eventually(b.knowsItIsBehind)
	r.eventually(func() error {
		_, err := c.api.AcceptLoss(t.Context(), "b1", "a test")
		return err
	})
	if after := c.awaitTop("", "exact /new=2 /a=1"); after.Snapshots["b1"].Epoch == before.Snapshots["b1"].Epoch {
		t.Errorf("%+v names two states", after.Snapshots["b1"])
	}
}

// No coordinator saw the lost batch, but its producer says that it remembers its numbers.
func TestAfterARevertWithMemoryAGapShowsALoss(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newRevertibleRig(t, 1)
	b := runningImage(r, "p")
	b.send("p", 2, "/lost", 1000)
	b.stop()

	b = runningImage(r, "p")
	b.wantReply("POST", "/v1/updates?producer=p&batch=3", "key\trequests\n", 409, `"expected_batch":2`, client.NumberingHeader, client.NumberRemembered)
	if err := b.knowsItIsBehind(); err != nil {
		t.Error(err)
	}
}

// Each coordinator has seen one history of the same run. The marks meet before the branch is asked about either.
func TestMarksThatMergeKeepTheEvidenceOfARevertWithMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newRevertibleRig(t, 2)
	r.useEtcd()
	c := r.coordinator(0)
	c.awaitLoaded()
	withoutMarks := r.etcdRecords()
	c.stop()
	b := runningImage(r, "p")
	c = r.coordinator(0)
	b.send("p", 2, "/lost", 1000)
	c.awaitTop("", "exact /lost=1000 /a=1")
	b.stop()
	c.stop()
	r.restoreEtcd(withoutMarks)

	b = runningImage(r, "p")
	b.send("p", 2, "/new", 2)
	b.send("p", 3, "/new", 2)
	c = r.coordinator(1)
	c.awaitTop("", "exact /new=4 /a=1") // it cannot know yet
	c.stop()

	r.coordinator(1).awaitTop("", "exact /new=4 /a=1")
	c = r.coordinator(0, answeringAlone)
	c.awaitConnected("b1")
	c.awaitBehind("b1")
}

// awaitBehind waits until an answer lists a lone branch as behind. Meanwhile it may be out of reach, since it hangs
// up once it learns of a loss, and a twin that has just stopped may still seem alive. Any other answer fails at once.
func (n node) awaitBehind(name string) {
	n.Helper()
	n.eventually(func() error {
		switch got := summary(n.top("")); got {
		case "incomplete " + name + ":unreachable", "incomplete " + name + ":restarted":
			return errors.New(got)
		case "incomplete " + name + ":behind":
		default:
			n.Fatalf("got %q, want %s listed as behind", got, name)
		}
		return nil
	})
}
