package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestAFastClockForgivesNoLaterBatches(t *testing.T) {
	r := newRig(t, 1)
	trueTime := time.Now().Add(-24 * time.Hour)
	p := r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Snapshot.TakenAtMillis = trueTime.UnixMilli() }})
	eventually(t, "it has connected", func() bool { return r.judgement().usable })
	for epoch := range uint64(5) {
		r.ledger.Raise(first, r.ledger.Mark(first).Observe(100+epoch, branchmark.Mark{Progress: branchmark.Progress{"p": 9}}))
	}
	must(r.AcceptLoss(t.Context(), first))
	requests := p.requests()
	accepting := requests[slices.IndexFunc(requests, func(q *wire.Request) bool { return q.GetAcceptLoss() != nil })]
	accepted := branchmark.Mark{}.Accept(accepting.GetAcceptLoss().Epochs)

	// Another coordinator, which has not heard of that, met another disk an hour before or after it.
	for hours, want := range map[int64]uint64{-1: 0, 1: 12} {
		other := branchmark.Mark{}.Observe(200, branchmark.Mark{Progress: branchmark.Progress{"p": 12}, Seen: trueTime.Unix() + 3600*hours})
		if got := accepted.Merge(other).Progress["p"]; got != want {
			t.Errorf("of a mark from %d hours after the acceptance, batch %d is owed", hours, got)
		}
	}
}

func TestASlowClockDatesNoBatchesBeforeAnEarlierAcceptance(t *testing.T) {
	r := newRig(t, 1)
	trueTime := time.Now().Add(24 * time.Hour)
	r.countClocks()
	r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Snapshot.TakenAtMillis = trueTime.UnixMilli() }})
	eventually(t, "it has connected", func() bool { return r.judgement().usable })

	// Another coordinator accepted a loss an hour ago, and this one has not heard of that.
	var other branchmark.Mark
	for epoch := range uint64(5) {
		other = other.Merge(other.Observe(100+epoch, branchmark.Mark{}))
	}
	accepted := other.Accept(other.ToForgive(trueTime.Add(-time.Hour)))
	if got := accepted.Merge(r.ledger.Mark(first)).Progress["p"]; got != 5 {
		t.Errorf("batch %d is owed, want 5", got)
	}
}
