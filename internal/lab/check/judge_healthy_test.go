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
