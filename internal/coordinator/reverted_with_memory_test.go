package coordinator_test

import (
	"testing"
	"testing/cryptotest"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/knownbug"
)

// runningImage returns b1 as a virtual machine's snapshot has it, memory and all: running, with one batch
// from the producer, and in the same epoch each time. Nothing else may be running, since it fixes the random numbers.
func runningImage(r *rig, producer string) node {
	now := r.clock.Load()
	r.setHour(0)
	r.wipe("b1")
	cryptotest.SetGlobalRandom(r.T, 1)
	b := r.branchAtOneAddress("b1", len(item.DefaultCounters()))
	b.send(producer, 1, "/a", 1)
	r.clock.Store(max(now, r.clock.Load()))
	return b
}

// "No later batch can stand in for" a lost anonymous one. The coordinator has seen the loss, and has told the branch.
func TestAfterARevertWithMemoryNoAnonymousBatchStandsInForALostOne(t *testing.T) {
	if knownbug.Open(t, 26) {
		return
	}
	r := newSerialRig(t, 1, "b1")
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
	if knownbug.Open(t, 26) {
		return
	}
	r := newSerialRig(t, 1, "b1")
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
