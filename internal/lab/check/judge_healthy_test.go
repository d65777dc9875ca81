package check

import (
	"testing"

	"github.com/fernway/treetop/client"
)

func TestABranchThatIsOftenLateForNoReasonBreaksAPromise(t *testing.T) {
	for every, broken := range map[int]int{2: 1, 10: 0} {
		s := newStory()
		s.Exchanges, s.Trials = nil, nil
		for i := range 20 {
			x := answered(float64(3+i), "a", Progress{}, Progress{1, 1}, "b", Progress{}, Progress{1, 1})
			if i%every == 0 {
				without("b1", client.Late, x)
			}
			s.Exchanges = append(s.Exchanges, x)
		}
		if got := Judge(s.Record).Broken()[Healthy]; got != broken {
			t.Errorf("late in one answer of %d, it has %d violations", every, got)
		}
	}
}

func TestOnlyALinkThatWasBelowTheSlowestGetsLongerToRecover(t *testing.T) {
	for _, c := range []struct{ kbps, lateFor, broken int }{{32, 25, 0}, {32, 40, 1}, {128, 9, 0}, {128, 25, 1}} {
		s := newStory()
		s.Exchanges, s.Trials = nil, nil
		s.Faults = []*Fault{{Part: branchPart, Index: 1, Kind: slow, Kbps: c.kbps, Began: at(2), Ended: at(3)}}
		for i := range c.lateFor {
			s.Exchanges = append(s.Exchanges, without("b1", client.Late, answered(float64(3+i), "a", Progress{}, Progress{1, 1}, "b", Progress{}, Progress{1, 1})))
		}
		if got := Judge(s.Record).Broken()[Healthy]; got != c.broken {
			t.Errorf("%+v has %d violations", c, got)
		}
	}
}

func TestABranchMustFallBackWithinThirtySeconds(t *testing.T) {
	for _, c := range []struct {
		askedAt float64
		also    []*Fault
		broken  int
	}{
		{31, nil, 0},
		{33, nil, 1},
		{33, []*Fault{{Part: branchPart, Index: 1, Kind: cutBoth, Began: at(10), Ended: at(11)}}, 0},
		{33, []*Fault{{Part: branchPart, Index: 0, Kind: cutBoth, Began: at(10), Ended: at(11)}}, 1},
	} {
		s := newStory()
		s.Faults = append(c.also, &Fault{Part: branchPart, Index: 1, Kind: noUDP, Began: at(2), Struck: at(2), Ended: at(2).Add(fallbackTakes)})
		s.Exchanges = []*Exchange{without("b1", client.Unreachable, answered(c.askedAt, "a", Progress{}, Progress{1, 1}, "b", Progress{}, Progress{1, 1}))}
		s.Trials = nil
		if got := Judge(s.Record).Broken()[FallsBack]; got != c.broken {
			t.Errorf("%+v has %d violations", c, got)
		}
	}
}
