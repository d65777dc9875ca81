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
