package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// timed makes a call, and returns its Timing. It runs meanwhile once the request has left.
func (r *rig) timed(request, reply int, meanwhile func()) Timing {
	call := r.call(r.callers[0], Ordinary, request, reply)
	r.run(time.Millisecond)
	for meanwhile(); call.err == nil; {
		r.run(5 * time.Millisecond)
	}
	return call.Progress(r.now).Timing
}

func TestACallsTimingSaysWhatHeldItUp(t *testing.T) {
	t.Parallel()
	near := func(got, want time.Duration) bool { return (got - want).Abs() <= want/8+delayUnit }
	if got := worstLink(t, 1).timed(50, 100, func() {}); !near(got.Total, 620*time.Millisecond) || !near(got.RoundTrip, 600*time.Millisecond) || got.Share+got.Work > 0 || got.Repaired {
		t.Errorf("on an idle link: %+v", got)
	}

	// All but the line's own time for these bytes is a wait for the share.
	const size, sending = 200e3, 13700 * time.Millisecond
	for _, sizes := range [][2]int{{50, size}, {size, 50}} {
		if got := worstLink(t, 1).timed(sizes[0], sizes[1], func() {}); got.Share < 10*time.Second || !near(got.Total-got.RoundTrip-got.Share, sending) {
			t.Errorf("with messages of %v bytes: %+v", sizes, got)
		}
	}

	r := worstLink(t, 1)
	server := r.ends[1].role.(*Server)
	serve := server.serve
	server.serve = func(j *Job) {
		r.events = slices.Insert(r.events, len(r.events), event{r.now + 2*time.Second, func() { serve(j) }})
	}
	if got := r.timed(50, 100, func() {}); !near(got.Work, 2*time.Second) || got.Share > 0 || got.Repaired {
		t.Errorf("with 2 s of work: %+v", got)
	}

	for way := range 2 {
		r := worstLink(t, 1)
		line := []*netmodel.Line{&r.link.Down, &r.link.Up}[way]
		line.Cut = true
		mend := func() {
			r.run(500 * time.Millisecond)
			line.Cut = false
		}
		if got := r.timed(50, 100, mend); !got.Repaired || got.Share+got.Work > 0 {
			t.Errorf("after a loss on way %d: %+v", way, got)
		}
	}
}
