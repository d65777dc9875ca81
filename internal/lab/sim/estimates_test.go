package sim

import (
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

var estimateTrials = flag.Uint64("estimate-trials", 3, "how many fleets to run with wrong estimates")

// Here calls really queue on their links, behind one another and behind the share. The scheduler
// is told rates, round trips and credits that are up to ten times too hopeful, or too gloomy, or each wrong in its own way.
func TestWrongEstimatesCostTimeAndNoAnswer(t *testing.T) {
	t.Parallel()
	asked, refused := 0, 0
	for seed := range *estimateTrials {
		dice := rand.New(rand.NewPCG(seed, 2))
		shape := pick(dice, "mixed", "lopsided", "morning", "buried", "disjoint", "young")
		w, badTraffic := workload.New(workload.Spec{Shape: shape, Seed: seed, Branches: 12, Counters: 10_000, Rate: 30, Interval: time.Second})
		sites, badSites := launch.Spec{Branches: 12, Seed: seed, Links: launch.ReferenceLinks}.Sites()
		if err := errors.Join(badTraffic, badSites); err != nil {
			t.Fatal(err)
		}
		off := make([][6]float64, len(sites))
		for b := range off {
			for i := range off[b] {
				off[b][i] = math.Pow(10, []float64{1, -1, pick(dice, -1, 1, 2*dice.Float64()-1)}[seed%3])
			}
		}
		f, err := New(Config{Workload: w, Sites: sites, Seed: seed, Cores: 8, Costs: slowCosts, Misjudge: func(b int, told *schedule.Branch) {
			told.Link.RTT /= off[b][5]
			for i, figure := range []*float64{&told.Nominal, &told.Link.Up, &told.Link.Down, &told.Link.UpCredit, &told.Link.DownCredit} {
				*figure *= off[b][i]
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		f.RunUntil(Midnight().Add(pick(dice, 30*time.Second, 2*time.Minute)))
		var d dashboard
		for _, panels := range []int{2, 4, 8, 8, 12, 12, 0, 0, 0, 0, 0, 0} {
			d.poll(f, panels, time.Time{})
		}
		f.Close()
		asked, refused = asked+d.asked, refused+d.refused
		if len(d.incomplete) > 0 {
			t.Errorf("seed %d (%s): with every branch up, %d of %d answers were incomplete: %v", seed, shape, len(d.incomplete), d.asked, d.incomplete)
		}
	}
	t.Logf("%d of %d questions were refused", refused, asked)
	if refused > asked/2 {
		t.Error("too few were answered to test anything")
	}
}
