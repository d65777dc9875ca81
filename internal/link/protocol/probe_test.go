package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestALoneCallShowsACutWithinARoundTripAndHalfASecond(t *testing.T) {
	t.Parallel()
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		for way := range 2 {
			r := newRig(t, shape, roster, 1)
			r.run(30 * time.Second)
			r.fetch(Urgent, 40, 100)
			r.run(time.Second)
			[]*netmodel.Line{&r.link.Up, &r.link.Down}[way].Cut = true
			call := r.call(r.callers[0], Urgent, 40, 100)
			r.run(shape.RTT + 500*time.Millisecond)
			if p := call.Progress(r.now); p.Unanswered < 2 {
				t.Errorf("after a cut of way %d the call shows %+v", way, p)
			}
		}
	})
}

// The link loses ten times as much as the reference does, and the branch takes up to a second over some replies.
func TestChanceLossSeldomLeavesTwoPacketsUnanswered(t *testing.T) {
	t.Parallel()
	r, random := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond, Loss: 0.01}, 128, 1), rand.New(rand.NewPCG(1, 1))
	server := r.ends[1].role.(*Server)
	serve := server.serve
	server.serve = func(j *Job) {
		r.events = append(r.events, event{r.now + time.Duration(random.IntN(2)*random.IntN(1e9)), func() { serve(j) }})
		slices.SortStableFunc(r.events, func(a, b event) int { return int(a.at - b.at) })
	}
	r.run(30 * time.Second)
	const calls = 5000
	doubted := 0
	for range calls {
		most := 0
		for call := r.call(r.callers[0], Urgent, pick(random, 40, 40, 2000), pick(random, 100, 100, 1000, 3000)); call.err == nil; r.run(20 * time.Millisecond) {
			most = max(most, call.Progress(r.now).Unanswered)
		}
		doubted += bit(most >= 2)
		r.run(time.Duration(random.IntN(2e9)))
	}
	if t.Logf("%d of %d calls", doubted, calls); doubted > calls/1000 {
		t.Error("want at most one in a thousand")
	}
}
