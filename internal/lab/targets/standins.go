package targets

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
)

// These rows put one rush to real coordinators, over emulated links to stand-ins for full-size
// branches. Each takes about three minutes of one large machine, and starts its own fleet.

// standIns begins their names.
const standIns = "stand-ins"

// standInFleet returns a fleet with one row. Its phase has some more settings, and change may be nil.
func standInFleet(suffix, about, settings string, judge func([]bench.Result) []figure, change func(*bench.Config)) fleet {
	phase := func(func(time.Duration) time.Duration) string {
		return "load," + fullStaff + ",rushes=2m,rush-at=50s,for=110s" + settings
	}
	return fleet{standIns + suffix, func(s *bench.Config, c Config) {
		s.Traffic.Models, s.Traffic.Shape = 48, "mixed,appeal=1.2"
		s.Traffic.Counters, s.Traffic.Rate = int(1_000_000*c.FullScale), 2100*c.FullScale
		s.Traffic.Backdate, s.Prelude = 3*s.Hour, s.Hour/4
		s.Fleet.Cores, s.Fleet.CoordinatorArgs = 4, []string{"--memory=8000", "--port-pps=300000"}
		if change != nil {
			change(s)
		}
		// The command line has the last word, so that a smaller coordinator can be measured too.
		s.Fleet.Cores = cmp.Or(c.Fleet.Cores, s.Fleet.Cores)
		s.Fleet.CoordinatorArgs = append(s.Fleet.CoordinatorArgs, c.Fleet.CoordinatorArgs...)
	}, []row{{standIns + suffix, about, phase, judge}}}
}

func enlarge(s *bench.Config) {
	s.Fleet.Branches, s.Traffic.Models, s.Traffic.Shape = 4*s.Fleet.Branches, 16, "mixed,appeal=1.4"
	s.Fleet.Cores, s.Fleet.CoordinatorArgs = 10, append(s.Fleet.CoordinatorArgs, "--memory=20000")
	s.Settle = 20 * time.Second
}

func judgeStandIns(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat(allWaits(r, 2.5), []figure{
		exact(r.All),
		tail(r, operators.FamiliarSmall).atMost(1), tail(r, operators.FamiliarSmall+bench.InRush).atMost(1.5),
		tail(r, operators.FamiliarPanel).atMost(1), tail(r, operators.FamiliarPanel+bench.InRush).atMost(1.5),
		tail(r, operators.FirstTimeSmall).atMost(2), tail(r, operators.FirstTimeSmall+bench.InRush).atMost(3),
		worst(r, "all questions", func(string) bool { return true }).atMost(6),
	}, standInCosts(r))
}

func judgeStandInsAway(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat(allWaits(r, 2.5), []figure{healthy(r)}, standInCosts(r))
}

func judgeStandInsKill(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat(allWaits(r, 4), []figure{tail(r, operators.FamiliarSmall+bench.InRush).atMost(2)}, standInCosts(r))
}

func judgeStandInsLarge(results []bench.Result) []figure {
	return append(allWaits(results[0], 4), standInCosts(results[0])...)
}

func standInCosts(r bench.Result) []figure {
	return []figure{
		measure("waits over 2.5 s", float64(r.LongWaits)), busiestLink(r),
		measure("the most up a slow link in 20 s, KB", float64(r.Links.FullestUp)/1000), cores(r), memory(r),
	}
}
