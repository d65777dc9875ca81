package targets

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
)

// A fleet is started once, and serves the chosen rows in turn.
type fleet struct {
	name string
	// change makes the fleet out of the reference one.
	change func(*bench.Config, Config)
	rows   []row
}

// A row is one case for which there are targets: a phase, and the figures that judge it.
type row struct {
	name, about string
	// phase returns the phase's text, with each duration passed through scale.
	phase func(scale func(time.Duration) time.Duration) string
	// judge takes the phase's result, or that of each of its hours.
	judge func(results []bench.Result) []figure
}

// Rows with these names run only on some fleets.
const logsRow, dayRow = "logs", "day"

// fullFleet has full-size branches, and so needs many hosts.
const fullFleet = "full"

// fullStaff is who asks in the rows at full size.
const fullStaff = "operators=400,analysts=40"

// fullFaults leaves out hung disks, whose filter would slow every read of every row.
const fullFaults = "outage=2m,only=kill/pause/cut/cut-up/cut-down/flap/slow/throttle/lossy/congest"

// upgradeWave is 500 of the reference fleet's branches, the most that the guide upgrades at once.
const upgradeWave = "r02/r03/r04/r05/r06/r07/r08/r09/r10/r11"

// fourDashboards is the case for which panels have targets.
const fourDashboards = "dashboards=4,panels=16,poll=30s,rushes=0s"

// fleets has every target. In the reference fleet, ordinary comes first because it must find the coordinator cold,
// and overload last because it leaves thousands of views behind. By the time of panels, a quarter hour's window holds only live traffic.
var fleets = []fleet{
	{"reference", func(*bench.Config, Config) {}, []row{
		{"ordinary", "ordinary traffic, 400 operators", load("operators=400,rushes=0s,for=%v", 11*time.Minute), judgeOrdinary},
		{"rush", "the same, with a rush every two minutes", load("operators=400,rushes=%v,for=%v", 2*time.Minute, 4*time.Minute), judgeRush},
		{"panels", "four dashboards of 16 panels, polled every 30 s, beside 40 operators", load(fourDashboards+",for=%v", 9*time.Minute), judgePanels},
		{"faults", "400 operators, with 1% of the branches failing", load("operators=400,rushes=0s,faults=0.01,for=%v", 11*time.Minute), judgeFaults},
		{"analysts", "200 operators, and 200 analysts who ask about filters, groups, widened windows and histories",
			load("operators=200,analysts=200,rushes=0s,for=%v", 6*time.Minute), judgeAnalysts},
		{"overload", "400 operators, and two scripts that ask about ten times what the links can carry",
			load("operators=400,rushes=0s,overload=40,overload-at=1m,overload-for=1m,for=150s"), judgeOverload},
	}},
	hardFleet("compound"),
	hardFleet("scattered"),
	{logsRow, func(s *bench.Config, c Config) { s.Traffic.Data = c.Traffic.Data }, []row{
		{logsRow, "the real counts in --data, 40 operators", load("rushes=0s,for=%v", 10*time.Minute), judgeHard},
	}},
	{"large", func(s *bench.Config, c Config) {
		s.Fleet.Branches, s.Traffic.Counters, s.Traffic.Rate, s.Traffic.Interval = c.Large, 10_000, 10, 5*time.Second
	}, []row{
		{"large", "10,000 branches of 10,000 counters, 40 operators, and a restart of the coordinator",
			load("rushes=0s,revive-coordinator=5s,kill-coordinator=%v,for=%v", 5*time.Minute, 10*time.Minute), judgeLarge},
	}},
	{dayRow, func(s *bench.Config, _ Config) {
		s.Fleet.Branches, s.Traffic.Counters, s.Traffic.Rate, s.Traffic.Interval = 12, 10_000, 10, 5*time.Second
	}, []row{
		{dayRow, "the four dashboards for 24 hours, on 12 simulated branches", load(fourDashboards+",for=%v", 24*time.Hour), judgeDay},
	}},
	{fullFleet, func(s *bench.Config, c Config) {
		// About one key in a hundred has had no request in a day, and so has no counter.
		s.Traffic.Counters, s.Traffic.Rate, s.Traffic.Interval = int(5_100_000*c.FullScale), 3000*c.FullScale, time.Second
		// Hosts load at different speeds, so an edge within the load would leave each branch another part of it.
		s.Traffic.Backdate = cmp.Or(s.Traffic.Backdate, 3*s.Hour)
		if c.Simulation == nil { // a simulation has a prelude only with stand-ins
			s.Prelude = cmp.Or(s.Prelude, s.Hour/4)
		}
		s.Fleet.Coordinators, s.Fleet.EtcdMembers, s.Fleet.Cores = 2, 3, cmp.Or(s.Fleet.Cores, 4)
	}, []row{
		{"full", "branches of 5M counters and 3,000 updates/s, two coordinators of 4 cores and etcd; 400 operators, 40 analysts and rushes",
			load(fullStaff+",rushes=%v,for=%v", 2*time.Minute, 4*time.Minute), judgeFull},
		{"full-faults", "the same with 1% of the branches away: half of those dead, and half failing in turn",
			load(fullStaff+","+fullFaults+",faults=0.005,dead=0.005,rushes=%v,for=%v", 2*time.Minute, 3*time.Minute), judgeFullFaults},
		{"full-crash", "1% failing; a region is cut off for a minute, and then a coordinator and etcd's leader are killed in a rush", crash, judgeFullCrash},
		{"full-upgrade", "ten regions' branches are killed and start again; then each coordinator is stopped and started in turn, in a rush",
			load(fullStaff+",kill="+upgradeWave+",return=5s,rushes=24h,rush-at=%v,kill-coordinator=%[1]v,coordinator-fault=upgrade,for=%v", time.Minute, 150*time.Second), judgeFullRestart},
		{"full-restart", "the first minute after both coordinators have been killed, and have started again with 2 cores",
			load(fullStaff+",cores=2,rushes=0s,for=%v", time.Minute), judgeFullRestart},
		{"full-cores", "all branches up, and one rush, on coordinators of 2 cores; without full-restart it measures their restart too",
			load(fullStaff+",cores=2,rushes=24h,rush-at=%v,for=%v", time.Minute, 2*time.Minute), judgeFull},
	}},
	standInFleet("", "one rush at a coordinator of 4 cores and 8 GB, on stand-ins; the row's fleet is its own", "", judgeStandIns, nil),
	standInFleet("-away", "the same with 1% of the branches away", ",faults=0.005,dead=0.005", judgeStandInsAway, nil),
	standInFleet("-kill", "the same with two coordinators, of which the first is killed in the rush", ",kill-coordinator=55s", judgeStandInsKill,
		func(c *bench.Config) { c.Fleet.Coordinators, c.Settle = 2, 30*time.Second }),
	standInFleet("-large", "the same with four times the branches, and a coordinator of 10 cores and 20 GB", "", judgeStandInsLarge, enlarge),
}

// crash has its kills half way through a rush.
func crash(scale func(time.Duration) time.Duration) string {
	rush := scale(90 * time.Second)
	return fmt.Sprintf("load,%s,%s,faults=0.01,cut=r01,return=%v,rushes=24h,rush-at=%v,kill-coordinator=%v,kill-etcd=%[5]v,revive-coordinator=20s,for=%v",
		fullStaff, fullFaults, scale(time.Minute), rush, rush+8*time.Second, rush+scale(90*time.Second))
}

func hardFleet(shape string) fleet {
	return fleet{shape, func(s *bench.Config, _ Config) { s.Traffic.Shape = shape }, []row{
		{shape, "hard traffic of that shape, 40 operators", load("rushes=0s,for=%v", 10*time.Minute), judgeHard},
	}}
}

func load(settings string, durations ...time.Duration) func(func(time.Duration) time.Duration) string {
	return func(scale func(time.Duration) time.Duration) string {
		var scaled []any
		for _, d := range durations {
			scaled = append(scaled, scale(d))
		}
		return "load," + fmt.Sprintf(settings, scaled...)
	}
}

// Help lists the rows.
func Help() string {
	var help strings.Builder
	for _, f := range fleets {
		for _, r := range f.rows {
			fmt.Fprintf(&help, "  %-15s %s\n", r.name, r.about)
		}
	}
	return help.String()
}

// familiarWait is the p99, in seconds, of a small familiar question on ordinary traffic.
const familiarWait = 0.91

func judgeOrdinary(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat([]figure{exact(r.All)}, ordinaryWaits(r), costs(r))
}

func ordinaryWaits(r bench.Result) []figure {
	return []figure{
		tail(r, operators.FamiliarSmall).atMost(familiarWait),
		tail(r, operators.FirstTimeSmall).atMost(2.6),
		worst(r, "large", named(operators.FamiliarLarge, operators.FirstTimeLarge)).atMost(6.1),
		tail(r, operators.FamiliarPanel),
	}
}

func judgeRush(results []bench.Result) []figure {
	r, small, panels := results[0], operators.FamiliarSmall+bench.InRush, operators.FamiliarPanel+bench.InRush
	inRush := func(class string) bool { return strings.HasSuffix(class, bench.InRush) }
	return append([]figure{
		exact(r.All),
		exactOf(r, "in a rush", inRush),
		worst(r, small, named(small)).atMost(2),
		worst(r, "all others in a rush", func(class string) bool { return inRush(class) && class != small }).atMost(15),
		worst(r, panels, named(panels)),
	}, costs(r)...)
}

func judgePanels(results []bench.Result) []figure {
	r := results[0]
	return append([]figure{
		exact(r.All),
		exactOf(r, "panels", named(operators.FamiliarPanel, operators.FirstTimePanel)),
		tail(r, operators.FamiliarPanel).atMost(1.5),
		tail(r, operators.FirstTimePanel),
		tail(r, operators.FamiliarSmall),
	}, costs(r)...)
}

// judgeFaults sets no target for the panels' rows. A branch that has been
// away since before a window began has no snapshot in it, so nothing is certain.
func judgeFaults(results []bench.Result) []figure {
	r, panel := results[0], named(operators.FamiliarPanel, operators.FirstTimePanel)
	return append([]figure{
		percent(fmt.Sprintf("answered, of %d", r.All.Questions), r.All.Useful, r.All.Questions),
		tail(r, operators.FamiliarSmall).atMost(1.18),
		tail(r, operators.FirstTimeSmall),
		certain(r, "operators' rows", func(class string) bool { return !panel(class) }).atLeast(98),
		certain(r, "panels' rows", panel),
		healthy(r),
	}, costs(r)...)
}

// allWaits has the target that matters most.
func allWaits(r bench.Result, p99 float64) []figure {
	var waits []operators.Figure
	for _, q := range r.Questions {
		waits = append(waits, q.Wait)
	}
	what := fmt.Sprintf("all questions (median %s): p99 of %s, s", number(float64(r.All.P50)), count(r.All))
	return []figure{measure(what, float64(operators.Quantile(waits, .99))).from(len(waits)).atMost(p99), measure("refused", float64(r.All.Refused)).atMost(0)}
}

// smallWaits are those of small questions, with the target for familiar ones.
func smallWaits(r bench.Result, familiar float64) []figure {
	return []figure{
		tail(r, operators.FamiliarSmall).atMost(familiar), tail(r, operators.FamiliarSmall+bench.InRush).atMost(familiar),
		tail(r, operators.FirstTimeSmall).atMost(2), tail(r, operators.FirstTimeSmall+bench.InRush).atMost(4),
	}
}

// fullCosts sets no target for cores, since the coordinators are held to theirs.
func fullCosts(r bench.Result) []figure {
	if r.CutShort {
		return nil
	}
	return []figure{busiestLink(r), cores(r), memory(r).atMost(8)}
}

func healthy(r bench.Result) figure {
	return measure("healthy branches included, %", 100*r.Healthy).atLeast(99.9)
}

func judgeFull(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat(allWaits(r, 2.5), []figure{exact(r.All)}, smallWaits(r, 1), fullCosts(r))
}

func judgeFullFaults(results []bench.Result) []figure {
	r := results[0]
	return slices.Concat(allWaits(r, 2.5), smallWaits(r, 1.4), []figure{healthy(r)}, certainSmall(r), fullCosts(r))
}

// judgeFullCrash has a longer wait for its target, and requires that the fault happened.
func judgeFullCrash(results []bench.Result) []figure {
	r := results[0]
	figures := append(allWaits(r, 4), withoutTargets([]figure{healthy(r),
		worst(r, "around the kill", func(class string) bool { return strings.HasSuffix(class, bench.InRestart) }),
		measure("from the coordinator's death to the last slow familiar question, s", *r.Recovery)})...)
	if r.Simulated == nil {
		figures = append(figures, measure("leaders of etcd killed", float64(r.LeadersKilled)).atLeast(1))
	}
	return append(figures, fullCosts(r)...)
}

// judgeFullRestart has no targets but for the links and the memory.
func judgeFullRestart(results []bench.Result) []figure {
	return append(withoutTargets(allWaits(results[0], 2.5)), fullCosts(results[0])...)
}

func withoutTargets(figures []figure) []figure {
	for i := range figures {
		figures[i].is = ""
	}
	return figures
}

// judgeAnalysts holds a familiar question of any kind to the wait of a plain one.
func judgeAnalysts(results []bench.Result) []figure {
	r := results[0]
	figures := []figure{exact(r.All)}
	for _, class := range []string{operators.FamiliarSmall, operators.FamiliarFiltered, operators.FamiliarGrouped, operators.FamiliarWidened} {
		figures = append(figures, tail(r, class).atMost(familiarWait))
	}
	for _, class := range []string{operators.FirstTimeSmall, operators.FirstTimeFiltered, operators.FirstTimeGrouped, operators.FirstTimeWidened, operators.KeyHistory} {
		figures = append(figures, tail(r, class))
	}
	return append(figures, costs(r)...)
}

// judgeOverload takes "only the excess is refused" to mean that answers do not become fewer, and "no asker crowds out
// another" to mean that the staff lose nothing, and that the two scripts get about as many answers whatever each sends.
func judgeOverload(results []bench.Result) []figure {
	r := results[0]
	useful := func(label string) (perSecond float64) {
		for _, c := range r.Classes {
			if strings.HasSuffix(c.Name, label) {
				perSecond += c.UsefulPerSecond
			}
		}
		return perSecond
	}
	staff, heavy, light := r.Askers[operators.Staff.String()], r.Askers[operators.HeavyScript.String()], r.Askers[operators.LightScript.String()]
	admitted, small := r.All.Questions-r.All.Refused, operators.FamiliarSmall+bench.InOverload
	return append([]figure{
		percent(fmt.Sprintf("exact, of %d not refused", admitted), r.All.Useful, admitted).atLeast(leastExact),
		worst(r, small, named(small)).atMost(2),
		percent(fmt.Sprintf("the scripts' questions answered, of %d", heavy.Questions+light.Questions), heavy.Useful+light.Useful, heavy.Questions+light.Questions),
		measure("answers a second, against before", useful(bench.InOverload)).atLeast(useful(bench.BeforeOverload)),
		measure(fmt.Sprintf("slowest of %d refusals, s", r.All.Refused), r.All.RefusalWorst).atMost(1),
		percent(fmt.Sprintf("exact, of the staff's %d in the overload", staff.Questions), staff.Useful, staff.Questions).atLeast(leastExact),
		percent("the light script's answers, of the heavy one's", light.Useful, heavy.Useful).atLeast(75),
	}, costs(r)...)
}

func judgeHard(results []bench.Result) []figure {
	r := results[0]
	return append([]figure{
		exact(r.All),
		tail(r, operators.FirstTimeSmall).atMost(6),
		tail(r, operators.FamiliarSmall),
		tail(r, operators.FamiliarPanel),
	}, costs(r)...)
}

func judgeLarge(results []bench.Result) []figure {
	r := results[0]
	first := r.Class(operators.FirstTimeSmall)
	return []figure{
		exactOf(r, "outside the restart", func(class string) bool { return !strings.HasSuffix(class, bench.InRestart) }),
		tail(r, operators.FamiliarSmall).atMost(2),
		measure(fmt.Sprintf("%s: median of %d, s", first.Name, first.Questions), float64(first.P50)).from(first.Questions).atMost(2),
		measure("from the restart to the first exact answer, s", float64(*r.FirstExact)),
		busiestLink(r), cores(r), memory(r).atMost(8),
	}
}

func judgeDay(hours []bench.Result) []figure {
	first, last, busiest := hours[0], hours[len(hours)-1], hours[0]
	var useful, asked int
	for _, r := range hours {
		useful, asked = useful+r.All.Useful, asked+r.All.Questions
		if r.Links.PeakAny > busiest.Links.PeakAny {
			busiest = r
		}
	}
	wait := func(r bench.Result) figure { return tail(r, operators.FamiliarPanel) }
	inHour := func(r bench.Result, f figure) figure {
		f.what = fmt.Sprintf("hour %d: %s", max(r.Hour, 1), f.what)
		return f
	}
	return []figure{
		percent(fmt.Sprintf("exact, of %d", asked), useful, asked).atLeast(leastExact),
		inHour(first, wait(first)).atMost(1.5), inHour(last, wait(last)).atMost(wait(first).value),
		inHour(first, memory(first)), inHour(last, memory(last)).atMost(memory(first).value),
		busiestLink(busiest),
	}
}

// costs are the limits that hold in every row of 2,400 branches.
func costs(r bench.Result) []figure {
	if r.CutShort {
		return nil
	}
	return []figure{busiestLink(r), cores(r).atMost(1.5), memory(r).atMost(4)}
}
