package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/wire"
)

// Each standing is within the border's limit by itself, and has the seq of the one before.
func TestARoguesClaimsDoNotAddUp(t *testing.T) {
	r, p := single(t)
	replies := 0
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		replies++
		reply.Standing.Tip = &wire.Tip{Run: 9, Claims: map[string]*wire.Claim{}}
		for i := range 400 {
			name := fmt.Sprint(replies, strings.Repeat("x", 200), i)
			reply.Standing.Progress[name], reply.Standing.Tip.Claims[name] = 1, &wire.Claim{Batch: 1}
		}
	})
	for range 30 {
		must(0, r.poll())
	}
	p.advance(6)
	_ = r.poll()
	if n := r.ledger.Mark(first).Bytes(); n > 5*branchmark.MaxProgressBytes {
		t.Errorf("its mark takes %d bytes", n)
	}
}

// A machine is reverted with its memory, and gets to seq 9 of its run with other batches than one coordinator saw up to seq 7.
// It meets another coordinator first, which has not heard of those.
func TestASecondCoordinatorKeepsTheEvidenceOfARevertWithMemory(t *testing.T) {
	r, p := single(t)
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		reply.Standing.Tip = &wire.Tip{Run: 3, Digest: 2}
		for i, asked := range request.Tips {
			if asked.Digest == 2 {
				reply.Standing.Held |= 1 << i
			}
		}
	})
	p.advance(9)
	must(0, r.poll())
	r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"p": 7}, Tips: []lineage.Tip{{Point: lineage.Point{Run: 3, Seq: 7}, Digest: 1}}})
	must(0, r.poll())
	r.wantState(client.StateBehind)
}

func TestATipHasFewLosses(t *testing.T) {
	if checkStanding(&wire.Standing{Tip: &wire.Tip{Losses: make([]*wire.Loss, lineage.MaxLosses+1)}}, basis{}) == nil {
		t.Error("the border takes any number")
	}
}

func TestATipKeepsTheLossesThatAReplyLeavesOut(t *testing.T) {
	r, p := single(t)
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		reply.Standing.Tip, reply.Standing.Held = &wire.Tip{Run: 3}, 1
		if request.KnownSeq <= 5 {
			reply.Standing.Tip.Losses = []*wire.Loss{{From: 2, Found: 5}}
		}
	})
	for seq := uint64(6); seq <= 7; seq++ {
		p.advance(seq)
		must(0, r.poll())
	}
	if tips := r.ledger.Mark(first).Tips; len(tips) != 1 || tips[0].Seq != 7 || !slices.Equal(tips[0].Losses, []lineage.Loss{{From: 2, Found: 5}}) {
		t.Errorf("the mark's tips are %+v", tips)
	}
}

// The branch is past the mark's seq in the same run, and cannot record the debt.
func TestATipThatWasNotHeldIsAskedAboutAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.ledger.Raise(first, branchmark.Mark{Tips: []lineage.Tip{{Point: lineage.Point{Run: 3, Seq: 4}, Digest: 1, Stretch: 7}}})
	r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: func(request *wire.Request, reply *wire.Reply) {
		reply.Standing.Tip, reply.Standing.Stretch = &wire.Tip{Run: 3, Digest: 2}, 7
		if request.GetOwe() != nil {
			reply.Refusal = &wire.Refusal{Detail: "the disk is full"}
		}
	}})
	eventually(t, "it has connected", func() bool { return r.judgement().state != client.StateDown })
	for range 2 {
		_ = r.poll()
		r.wantState(client.StateBehind)
	}
}

func TestAForgivenMarkLosesItsTips(t *testing.T) {
	old := branchmark.Mark{Tips: []lineage.Tip{{Point: lineage.Point{Run: 3, Seq: 4}}}, Epochs: []branchmark.Epoch{{ID: 7}}}
	if tips := old.Merge(old.Accept(old.EpochIDs())).Tips; len(tips) > 0 {
		t.Errorf("it still has %+v", tips)
	}
}

// Each producer's gap starts a run, and a tip names only a few earlier ones.
func TestALossThatManyGapsShowAtOnceIsASetback(t *testing.T) {
	for _, between := range []string{"a poll", "a restart"} {
		t.Run(between, func(t *testing.T) {
			r, p := single(t)
			p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
				reply.Standing.Tip, reply.Standing.Held = &wire.Tip{Run: 3}, 1
			})
			must(0, r.poll())
			before := r.member().Status().Setbacks
			gaps := func(_ *wire.Request, reply *wire.Reply) {
				reply.Standing.Tip = &wire.Tip{Run: 11, Past: []*wire.Point{{Run: 9, Seq: 5}, {Run: 7, Seq: 5}}}
				// The replay may be over too.
				reply.Standing.Held, reply.Standing.Losses, reply.Standing.Behind = 3, 1, between == "a poll"
			}
			if between == "a poll" {
				p.editReplies(gaps)
				must(0, r.poll())
			} else {
				p.stop()
				eventually(t, "it is down", func() bool { return r.judgement().session == nil })
				r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: gaps})
				eventually(t, "it is up", func() bool { return r.judgement().usable })
			}
			if r.member().Status().Setbacks == before {
				t.Error("answers from before the loss was found may still be served")
			}
		})
	}
}

func TestATipOfAnotherStretchGoesOnceItIsHeld(t *testing.T) {
	r, p := single(t)
	r.ledger.Raise(first, branchmark.Mark{Tips: []lineage.Tip{{Point: lineage.Point{Run: 3, Seq: 4}, Stretch: 1}}})
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		reply.Standing.Tip, reply.Standing.Held, reply.Standing.Stretch = &wire.Tip{Run: 3}, 3, 7
	})
	must(0, r.poll())
	if tips := r.ledger.Mark(first).Tips; len(tips) != 1 || tips[0].Seq != 5 {
		t.Errorf("the mark's tips are %+v", tips)
	}
}
