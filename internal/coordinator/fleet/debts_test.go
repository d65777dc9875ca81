package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
)

// SetKnock implements link.Knocker.
func (p *puppet) SetKnock(knock func()) { p.knock.Store(&knock) }

func TestAKnockBringsADebtIntoTheMark(t *testing.T) {
	r, p := single(t)
	s := r.judgement().session
	s.branch.mu.Lock()
	s.answered = time.Now().Add(time.Hour) // no poll falls due
	s.branch.mu.Unlock()
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		reply.Standing.Behind, reply.Standing.Owed = true, &wire.Owed{Id: 4, Progress: map[string]uint64{"q": 3}}
	})
	(*p.knock.Load())()
	eventually(t, "the mark has the debt", func() bool { return r.ledger.Mark(first).Progress["q"] == 3 })
	must(0, r.poll())
	r.wantMark(0, branchmark.Progress{"p": 5, "q": 3})
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := p.asked[len(p.asked)-1]; last.KnownOwed != 4 {
		t.Errorf("the next request is %v", last)
	}
}

func TestTheBorderChecksDebts(t *testing.T) {
	many := map[string]uint64{}
	for i := range 1000 {
		many[fmt.Sprint("producer-", i)] = 1
	}
	for name, owed := range map[string]map[string]uint64{"batch 0": {"p": 0}, "a batch too high": {"p": 1 << 63}, "no name": {"": 1}, "too many": many} {
		if checkStanding(&wire.Standing{Owed: &wire.Owed{Progress: owed}}, basis{}) == nil {
			t.Errorf("the border takes %s", name)
		}
	}
}

func TestARoguesDebtsDoNotAddUp(t *testing.T) {
	r, p := single(t)
	names := 0
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		reply.Standing.Owed = &wire.Owed{Progress: map[string]uint64{}}
		for range 30 {
			names++
			reply.Standing.Owed.Progress[fmt.Sprintf("%0200d", names)] = 1
		}
	})
	for range 30 {
		must(0, r.poll())
	}
	if n := r.ledger.Mark(first).Progress.Bytes(); n > branchmark.MaxProgressBytes {
		t.Errorf("its progress takes %d bytes", n)
	}
}

func TestADebtThatAMarkHasNoRoomForStillBinds(t *testing.T) {
	r, p := single(t)
	full := branchmark.Progress{"p": 5}
	for i := 0; full.Bytes() < branchmark.MaxProgressBytes-300; i++ {
		full[fmt.Sprintf("%0200d", i)] = 1
	}
	r.ledger.Raise(first, branchmark.Mark{Progress: full})
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) {
		reply.Standing.Owed = &wire.Owed{Id: 1, Progress: map[string]uint64{fmt.Sprintf("a%0200d", 0): 1, fmt.Sprintf("b%0200d", 0): 1}}
	})
	must(0, r.poll())
	if full.Covers(r.ledger.Mark(first).Progress) {
		t.Error("a disk that knows nothing of the debt covers the mark")
	}
}

func TestEndlessKnocksDoNotMakeThePollsSpin(t *testing.T) {
	r, p := single(t)
	polls := make(chan time.Time, 1000)
	p.editReplies(func(*wire.Request, *wire.Reply) { polls <- time.Now() })
	eventually(r.t, "it has been polled four times", func() bool {
		(*p.knock.Load())()
		return len(polls) >= 4
	})
	last := <-polls
	for range 3 {
		next := <-polls
		if next.Sub(last) < pollPause {
			t.Errorf("two polls came %v apart", next.Sub(last))
		}
		last = next
	}
}
