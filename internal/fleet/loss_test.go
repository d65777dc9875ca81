package fleet

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/wire"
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
