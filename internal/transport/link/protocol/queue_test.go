package protocol

import (
	"testing"
	"time"
)

// The long reply has been under way for longer than it would take of the share.
func TestAShortMessagePassesALongOneThatHasWaited(t *testing.T) {
	t.Parallel()
	for _, priority := range []Priority{Urgent, Ordinary} {
		r := worstLink(t, 2400)
		long := r.call(r.callers[0], Urgent, 80, 200e3)
		for r.run(8 * time.Second); long.err == nil; r.run(2 * time.Second) {
			if took := r.fetch(priority, 80, 2000); took > 1300*time.Millisecond {
				t.Errorf("at priority %d and %v, a reply of two packets took %v", priority, r.now, took)
			}
		}
	}
}

// A rush has ten small replies a second for 15 s, and a large one every three seconds.
func TestALinkNearItsAllowanceSlowsGently(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		large                int
		smallWait, largeWait time.Duration
	}{
		{4000, time.Second, 1300 * time.Millisecond},
		{10_000, 1100 * time.Millisecond, 2500 * time.Millisecond},
		{12_000, 1100 * time.Millisecond, 6 * time.Second},
		{16_000, 1500 * time.Millisecond, 12 * time.Second}, // more than the allowance
	} {
		r := worstLink(t, 2400)
		var small, large []*Call
		for i := range 150 {
			small = append(small, r.call(r.callers[0], Priority(i%2), 60, 100+i%3*200))
			if i%30 == 10 {
				large = append(large, r.call(r.callers[0], Ordinary, 60, test.large))
			}
			r.run(100 * time.Millisecond)
		}
		r.run(time.Minute)
		longest := func(calls []*Call) (most time.Duration) {
			for _, call := range calls {
				most = max(most, call.timing.Total)
			}
			return most
		}
		t.Logf("beside replies of %d bytes: small ones took %v, and they %v, with %.1f%% of the link", test.large, longest(small), longest(large), 100*r.busiest())
		if longest(small) > test.smallWait || longest(large) > test.largeWait || len(r.callers[0].calls) > 0 || r.busiest() > 0.5 {
			t.Errorf("want at most %v, %v and half", test.smallWait, test.largeWait)
		}
	}
}
