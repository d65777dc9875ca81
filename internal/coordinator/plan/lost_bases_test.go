package plan

import (
	"math"
	"math/rand/v2"
	"testing"
)

// sharedFleet returns sites that hold the same keys by Zipf's law, each with tastes of its own.
func sharedFleet(n, keys int) []*site {
	random := rand.New(rand.NewPCG(1, 2))
	return tabulate(n, keys, "/0/%d", func(i, _ int) uint64 { return uint64(1e6 / float64(i+30) * math.Exp(random.NormFloat64()/2)) })
}

// heaviest returns the most bytes that a round was expected to take of any link's way up.
func heaviest(round *Round) (up float64) {
	for _, read := range round.Reads {
		if read != nil {
			up = max(up, read.Up)
		}
	}
	return up
}

func TestBranchesThatHaveLostTheirBasesSendAboutAsMuchAsAtFirst(t *testing.T) {
	t.Parallel()
	const n = 60
	d := newDesk(sharedFleet(n, 3000), Link{RTT: .6, Up: 16_000, Down: 16_000, Share: .5})
	d.since = 100
	d.survey(t, 1)
	_, first := d.ask(t, 0, 100, 20)
	for _, c := range []struct {
		forgetful, rounds int
		since             int64
	}{{n / 4, 2, 100}, {n * 3 / 5, 2, 100}, {n, 2, 100}, {n * 3 / 5, 3, 200}} {
		for _, s := range d.sites[:c.forgetful] {
			s.forget()
		}
		// The base of a window that has slid proves nothing.
		d.since = c.since
		_, r := d.ask(t, 0, 100, 20)
		if up := heaviest(r.rounds[1]); len(r.rounds) > c.rounds || up > 2*heaviest(first.rounds[0]) {
			t.Errorf("%+v: %s, with %.0f bytes in the second", c, r.story(), up)
		}
	}
}
