package schedule

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var estimateTrials = flag.Uint64("estimate-trials", tier.Size[uint64](3, 9), "how many fleets to run with wrong estimates")

// An estimate may order work, but only evidence may drop a branch. So with all branches up every answer stays exact
// when each figure that the scheduler and its plans go by is up to ten times too high or too low: each link's round trip, rates,
// credit and share, the roster's rate, the port, the price of each kind of question, and the size of each read.
func TestWrongEstimatesCostTimeAndNoAnswer(t *testing.T) {
	t.Parallel()
	var right, wrong time.Duration
	for seed := range *estimateTrials {
		right += askWithEstimatesOff(t, seed, 1)
		wrong += askWithEstimatesOff(t, seed, 10)
	}
	if wrong < right*11/10 {
		t.Errorf("the waits add up to %v, and with wrong estimates to %v, so little was tested", right, wrong)
	}
}

// askWithEstimatesOff returns the sum of the waits of some bursts of questions.
func askWithEstimatesOff(t *testing.T, seed uint64, off float64) (waits time.Duration) {
	r, dice := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	// A factor above 1 errs on the hopeful side. In turn all estimates do that, all do the opposite, and each goes its own way.
	factor := func() float64 { return math.Pow(off, []float64{1, -1, oneOf(dice, -1, 1, 2*dice.Float64()-1)}[seed%3]) }
	w := newWorld(Config{Cores: 2})
	w.planning = 20 * time.Millisecond
	for i := range oneOf(r, 3, 8) {
		w.add(oneOf[time.Duration](r, 200, 600)*time.Millisecond, oneOf(r, 128, 128, 2000), []string{"west", "east"}[i%2], oneOf(r, 200, 1000))
	}
	w.port = Port{Packets: 2000, Bytes: 1e6}
	w.planned = func(round *plan.Round) {
		by := factor()
		for _, read := range round.Reads {
			if read != nil {
				read.Down, read.Up = read.Down/by, read.Up/by
			}
		}
	}
	open, asked, refused := 0, 0, 0
	w.answered = func(a Answer) {
		open--
		waits += w.now.Sub(a.Question.arrived)
		// A wrong price may have a question refused, which its asker is told at once.
		if a.Err == ErrBusy && off > 1 {
			refused++
			return
		}
		if a.Err != nil || word(a).Status != client.Exact {
			t.Errorf("seed %d, off by %v: top %d under %q gives %v", seed, off, a.Question.K, a.Question.Selection.Prefix, lacks(a))
		}
	}
	for range 6 {
		w.misjudge(factor)
		for range oneOf(r, 1, 3, 6) {
			open, asked = open+1, asked+1
			w.Ask(w.now, &Question{
				Selection: item.Selection{Prefix: oneOf(r, "", "", "/1/", "/2/")}, K: oneOf(r, 10, 100, 300), Asker: oneOf(r, "a", "b"),
				Where: oneOf(r, nil, nil, map[string][]string{"region": {"west"}}), Cold: r.IntN(4) == 0,
			})
		}
		for w.run(time.Second); open > 0; {
			w.run(time.Second)
		}
	}
	if refused == asked {
		t.Errorf("seed %d: every question was refused", seed)
	}
	return waits
}

func lacks(a Answer) string {
	if a.Err != nil {
		return a.Err.Error()
	}
	return fmt.Sprintf("%+v", word(a).Missing)
}

// misjudge has the scheduler believe in other links, another port and other prices than the world has.
func (w *world) misjudge(factor func() float64) {
	f := Fleet{Roster: w.published, Port: Port{w.port.Packets * factor(), w.port.Bytes * factor()}}
	for _, s := range w.sites {
		b, l := s.Branch, s.Link
		b.Nominal, b.Link = b.Nominal*factor(), plan.Link{
			RTT: l.RTT / factor(), Up: l.Up * factor(), Down: l.Down * factor(),
			UpCredit: l.UpCredit * factor(), DownCredit: l.DownCredit * factor(), Share: min(1, l.Share*factor()),
		}
		f.Branches = append(f.Branches, b)
	}
	w.Observe(f)
	clear(w.prices)
	for tier := range tiers {
		for _, k := range []kind{{false, tier}, {true, tier}} {
			p := w.price(k)
			w.prices[k] = price{bytes: p.bytes / factor(), port: p.port / factor(), cores: p.cores / factor()}
		}
	}
}
