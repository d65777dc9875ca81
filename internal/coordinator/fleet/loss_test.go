package fleet

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestAQuestionThatOvertakesAnAcceptanceDoesNotHideIt(t *testing.T) {
	r := newRig(t, 1)
	arrived, proceed, gaps := make(chan struct{}), make(chan struct{}), uint32(1)
	p := r.connect(first, 1, r.config.Hello)
	p.mu.Lock()
	p.edit = func(request *wire.Request, reply *wire.Reply) {
		if request.GetAcceptGaps() {
			p.mu.Unlock()
			close(arrived)
			<-proceed
			p.mu.Lock()
			gaps = 0
		}
		reply.Standing.Coverage = &wire.Coverage{LogGaps: gaps}
	}
	p.mu.Unlock()
	accepted := make(chan error)
	go func() {
		_, err := r.AcceptGaps(t.Context(), first)
		accepted <- err
	}()
	<-arrived
	_, answer := p.read(t, r.member())
	gapped := at(1)
	gapped.Standing.Coverage = &wire.Coverage{LogGaps: 1}
	must(answer(gapped))
	close(proceed)
	must(0, <-accepted)
	if b := r.Branches().Branches[0]; b.State != client.StateUp || b.Gaps != 0 {
		t.Errorf("after the acceptance the branch is %s, with %d gaps", b.State, b.Gaps)
	}
}

// A branch of 4b159d91 only counts its gaps.
func TestAnUndatedGapIsDatedByTheReplyThatFirstCountsIt(t *testing.T) {
	r := newRig(t, 1)
	p := r.connect(first, 1, r.config.Hello)
	for _, c := range []struct{ seq, gaps, want uint64 }{{2, 0, 0}, {3, 1, 3}, {4, 1, 3}, {5, 2, 5}, {6, 0, 5}} {
		tell := func(_ *wire.Request, reply *wire.Reply) {
			reply.Standing.Coverage = &wire.Coverage{LogGaps: uint32(c.gaps)}
		}
		p.mu.Lock()
		p.seq, p.edit = c.seq, tell
		p.mu.Unlock()
		_, answer := p.read(t, r.member())
		reply := at(c.seq)
		tell(nil, reply)
		must(answer(reply))
		if got := r.member().Status().LastGap; got != c.want {
			t.Errorf("%+v: the last gap is dated %d", c, got)
		}
	}
}
