package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/operators"
)

func (f FleetReport) print(w io.Writer) {
	t := f.Traffic
	traffic := fmt.Sprintf("%s traffic, %v old", t.Shape, t.Age+t.Today)
	if t.Data != "" {
		traffic = "the counts in " + t.Data
	}
	links := f.Links + " links"
	if f.Policed {
		links += fmt.Sprintf(", all policed with %d bytes", f.Bucket)
	} else if f.Bucket > 0 {
		links += fmt.Sprintf(", all shaped with %d bytes", f.Bucket)
	}
	if f.Uplink > 0 {
		links += fmt.Sprintf(", %g%% as fast up", 100*f.Uplink)
	}
	if f.CrossTraffic > 0 {
		links += fmt.Sprintf(", %g%% cross traffic", 100*f.CrossTraffic)
	}
	if f.NoUDP > 0 || f.SmallMTU > 0 {
		links += fmt.Sprintf(", %g%% without UDP, %g%% with a small MTU", 100*f.NoUDP, 100*f.SmallMTU)
	}
	if f.Port != "" {
		links += ", coordinator's port " + f.Port
	}
	if f.TBF {
		links += " (by Linux's tbf)"
	}
	hosts := fmt.Sprint("hosts: ", f.Hosts)
	if f.Hosts == 0 {
		hosts = "simulated"
	}
	fmt.Fprintf(w, "Fleet: %s; seed %d; %s, loss %g%%; coordinators: %d; %s; cores here: %d.\n",
		traffic, t.Seed, links, 100*f.Loss, f.Coordinators, hosts, f.Cores)
	fmt.Fprintf(w, "Scale: %d branches × %d counters × %g updates/s, where the reference fleet has %d × %d × %d.\n",
		t.Branches-len(f.LeftOut), f.MeanCounters, t.Rate, referenceBranches, referenceCounters, referenceRate)
	if len(f.LeftOutHosts) > 0 {
		fmt.Fprintf(w, "WARNING: %d hosts were not ready in time, so the run is without their %d branches: %v.\n", len(f.LeftOutHosts), len(f.LeftOut), f.LeftOutHosts)
	}
	if a := f.Audit; a != nil {
		fmt.Fprintf(w, "Branches acknowledged %d batches. Hosts that started again: %v. Hosts that were lost for good: %v.\n", a.Batches, a.Restarted, a.Lost)
		if a.Unconfirmed > 0 {
			fmt.Fprintf(w, "WARNING: %d branches took no batch after the last phase, so it is not known whether they still held all of theirs.\n", a.Unconfirmed)
		}
	}
}

func (p *Phase) printHeading(w io.Writer) {
	if p.hour > 0 {
		fmt.Fprintf(w, "\n== %s, hour %d\n", p.text, p.hour)
	} else {
		fmt.Fprintf(w, "\n== %s\n", p.text)
	}
}

func (r Result) print(w io.Writer) {
	if len(r.Classes) > 0 {
		r.printClasses(w)
	}
	r.printIncomplete(w)
	r.printSlowest(w)
	if r.Breakdown != nil {
		r.Breakdown.print(w)
	}
	if a := r.All; a.Questions > 0 {
		fmt.Fprintf(w, "Of %d questions, %d had a useful answer (%.2f a second), %d were refused and %d failed.\n",
			a.Questions, a.Useful, a.UsefulPerSecond, a.Refused, a.Failed)
		fmt.Fprintf(w, "Over all questions: p50 %s s, p90 %s, p99 %s; p99 of the useful answers %s; %d waited over %g s.\n",
			seconds(a.P50), seconds(a.P90), p99(a), seconds(a.UsefulP99), r.LongWaits, longWait)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Askers)) {
		a := r.Askers[name]
		fmt.Fprintf(w, "In the overload, %s asked %d questions: %d had a useful answer and %d were refused.\n", name, a.Questions, a.Useful, a.Refused)
	}
	fmt.Fprintf(w, "Ran %.0f s at %.0f updates/s a branch", r.Seconds, r.UpdateRate)
	if r.CutShort {
		fmt.Fprint(w, " until the record was cut short")
	}
	if r.MeanOut > 0 {
		fmt.Fprintf(w, ", with %.1f branches failing on average", r.MeanOut)
	}
	if r.Restarts > 0 {
		fmt.Fprintf(w, "; %d hosts started again", r.Restarts)
	}
	fmt.Fprintln(w, ".")
	if r.Recovery != nil {
		fmt.Fprintf(w, "Outside a rush, no small familiar question waited over %g s from %.1f s after the coordinator was killed or the overload ended.\n", slowFamiliar, *r.Recovery)
	}
	if r.FirstExact != nil {
		fmt.Fprintf(w, "The first exact answer about all branches came %s s after the coordinator was started again.\n", seconds(*r.FirstExact))
	}
	if l := r.Links; l.Kbps > 0 {
		fmt.Fprintf(w, "%d Kb/s links: up %s, down %s", l.Kbps, percent(l.MeanUp), percent(l.MeanDown))
		if r.Seconds >= peakWindow.Seconds() {
			fmt.Fprintf(w, "; the busiest 20 s: up %s, down %s, and of any link %s (%s)", percent(l.PeakUp), percent(l.PeakDown), percent(l.PeakAny), l.Busiest)
			fmt.Fprintf(w, "; at most %s up a slow link (%s)", size(l.FullestUp), l.Fullest)
		}
		if l.PerQuestion > 0 {
			fmt.Fprintf(w, "; %s a question, all traffic included", size(l.PerQuestion))
		}
		fmt.Fprintln(w, ".")
	}
	if r.Simulated != nil {
		r.Simulated.print(w, r)
	} else {
		fmt.Fprintf(w, "Coordinator: %v. All branches: %v. The lab: %v.\n", r.Coordinators, r.Branches, r.Lab)
		if answers := r.All.Questions - r.All.Refused; answers > 0 {
			fmt.Fprintf(w, "An answer took %.0f ms of the coordinator's cores, upkeep included.\n", 1e3*r.Coordinators.Cores*r.Seconds/float64(answers))
		}
		fmt.Fprintf(w, "Emulator: %s.\n", r.Emulator)
	}
	if in, out := r.Ports.Up, r.Ports.Down; out.Packets > 0 {
		fmt.Fprintf(w, "Coordinators' ports: in, %d packets passed and %d were dropped; out, %d and %d.\n", in.Packets, in.Drops, out.Packets, out.Drops)
	}
	if r.CheckSeconds > 0 && len(r.Questions) > 0 {
		fmt.Fprintf(w, "Checked %d answers in %.1f s: %d wrong", r.Checked, r.CheckSeconds, r.Wrong)
		if r.ListedOnly > 0 {
			fmt.Fprintf(w, "; for %d, only the listed keys", r.ListedOnly)
		}
		fmt.Fprintln(w, ".")
	}
	for _, problem := range r.Problems[:min(len(r.Problems), 5)] {
		fmt.Fprintf(w, "PROBLEM: %s\n", problem)
	}
}

// p99 is in brackets if the questions are too few to trust it.
func p99(s operators.Summary) string {
	if s.P99 == nil {
		return "(" + seconds(s.RoughP99) + ")"
	}
	return seconds(*s.P99)
}

// slowestShown is about as many as decide the p99 of the everyday benchmark.
const slowestShown = 12

// printSlowest describes the questions that took longest, and the slowest of each class that is not among those.
func (r Result) printSlowest(w io.Writer) {
	questions := slices.SortedStableFunc(slices.Values(r.Questions), func(a, b Record) int { return cmp.Compare(b.Took, a.Took) })
	shown := map[string]bool{}
	for i, q := range questions {
		if i == 0 {
			fmt.Fprintln(w, "The slowest, and then that of each other class. A round's bytes are those of a mean branch, down/up, before its last branch and what held that up:")
		}
		if i < slowestShown || !shown[q.Class] {
			fmt.Fprintf(w, "  %s: %s\n", q.Class, q.describe())
		}
		shown[q.Class] = true
	}
}

// printClasses leaves out the columns that no class has a use for.
func (r Result) printClasses(w io.Writer) {
	always := func(Class) bool { return true }
	inexact := func(c Class) bool { return c.Exact < 1 }
	refused := func(c Class) bool { return c.Refused > 0 }
	alone := func(c Class) bool { return c.FleetBytes > 0 }
	type column struct {
		title  string
		wanted func(Class) bool
		cell   func(Class) string
	}
	columns := slices.DeleteFunc([]column{
		{"class", always, func(c Class) string { return c.Name }},
		{"asked", always, func(c Class) string { return fmt.Sprint(c.Questions) }},
		{"failed", func(c Class) bool { return c.Failed > 0 }, func(c Class) string { return fmt.Sprint(c.Failed) }},
		{"refused", refused, func(c Class) string { return fmt.Sprint(c.Refused) }},
		{"in s p50/worst", refused, func(c Class) string { return fmt.Sprintf("%.2f/%.2f", c.RefusalP50, c.RefusalWorst) }},
		{"p50 s", always, func(c Class) string { return seconds(c.P50) }},
		{"p90 s", always, func(c Class) string { return seconds(c.P90) }},
		{"p99 s", always, func(c Class) string { return p99(c.Summary) }},
		{"worst s", always, func(c Class) string { return seconds(c.Worst) }},
		{"worst useful", func(c Class) bool { return c.Useful < c.Questions }, func(c Class) string { return fmt.Sprintf("%.3f", c.WorstUseful) }},
		{"useful/s", always, func(c Class) string { return fmt.Sprintf("%.2f", c.UsefulPerSecond) }},
		{"% in 1/2/3 rounds", always, func(c Class) string {
			return fmt.Sprintf("%.4g/%.3g/%.3g", 100*c.Rounds[1], 100*c.Rounds[2], 100*c.Rounds[3])
		}},
		{"exact", always, func(c Class) string { return percent(c.Exact) }},
		{"healthy in", inexact, func(c Class) string { return fmt.Sprintf("%.3f%%", 100*c.Healthy) }},
		{"certain", inexact, func(c Class) string { return percent(c.Certain) }},
		{"gap", inexact, func(c Class) string { return percent(float64(c.Gap)) }},
		{"own ms p50/worst", always, func(c Class) string { return fmt.Sprintf("%.0f/%.0f", 1000*c.Own, 1000*c.WorstOwn) }},
		{"outside ms", func(c Class) bool { return c.WorstOutside > 0 }, func(c Class) string {
			return fmt.Sprintf("%.0f/%.0f", 1000*c.Outside, 1000*c.WorstOutside)
		}},
		{"messages", always, func(c Class) string { return size(c.MessageBytes) }},
		{"slow link", alone, func(c Class) string { return size(c.LinkBytes) }},
		{"all links", alone, func(c Class) string { return size(c.FleetBytes) }},
	}, func(col column) bool { return !slices.ContainsFunc(r.Classes, col.wanted) })

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(cell func(column) string) {
		var cells []string
		for _, col := range columns {
			cells = append(cells, cell(col))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	row(func(col column) string { return col.title })
	for _, c := range r.Classes {
		row(func(col column) string { return col.cell(c) })
	}
	table.Flush()
}

// printHours gives a line for each hour of a long phase.
func printHours(w io.Writer, hours []Result) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nhour\tasked\texact\trefused\tfamiliar panels\tp50 s\tp99 s\tworst s\tviews\tmemory\tbusiest link")
	for _, r := range hours {
		panels, views := r.Class(operators.FamiliarPanel), "-"
		if r.Simulated != nil {
			views = fmt.Sprint(r.Simulated.Views)
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", r.Hour, r.All.Questions, percent(r.All.Exact), r.All.Refused,
			panels.Questions, seconds(panels.P50), p99(panels.Summary), seconds(panels.Worst), views, size(r.Memory()), percent(r.Links.PeakAny))
	}
	table.Flush()
}

// describe says where a question's time went.
func (r Record) describe() string {
	view := r.View
	if len(view) > 50 {
		view = view[:50] + "…"
	}
	parts := []string{fmt.Sprintf("%.2f s at %.0f s, top %d by %s", r.Took, r.At, r.K, view)}
	if r.Explain != nil {
		rest := min(r.Took, r.Explain.Seconds)
		parts = append(parts, fmt.Sprintf("queue %.2f s", r.Took-rest))
		for _, round := range r.Explain.Rounds {
			asked := int64(max(1, round.Asked))
			parts = append(parts, fmt.Sprintf("%s %.2f s (%d/%d B; %s: %s)",
				round.Purpose, round.Seconds, round.BytesSent/asked, round.BytesReceived/asked, round.WaitedFor, whyLate(round)))
			rest -= round.Seconds
		}
		if rest >= 0.05 {
			parts = append(parts, fmt.Sprintf("between rounds %.2f s", rest))
		}
	}
	if r.Status == client.Incomplete {
		parts = append(parts, fmt.Sprint("missing: ", strings.Trim(fmt.Sprint(r.Missing), "map[]")))
	}
	if r.Error != "" {
		parts = append(parts, r.Error)
	}
	return strings.Join(parts, "; ")
}

func (c Consumption) String() string { return fmt.Sprintf("%.2f cores, %s", c.Cores, size(c.Bytes)) }

func seconds(f operators.Figure) string {
	if f == operators.Infinite {
		return "∞"
	}
	return fmt.Sprintf("%.3f", f)
}

func percent(share float64) string {
	if math.IsInf(share, 0) {
		return "∞"
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}

// size takes 0 to mean that there was nothing to measure.
func size(bytes int64) string {
	if bytes == 0 {
		return "-"
	}
	value, unit := float64(bytes), 0
	for ; value >= 999.5; unit++ {
		value /= 1000
	}
	return fmt.Sprintf("%.3g %s", value, []string{"B", "KB", "MB", "GB", "TB", "PB", "EB"}[unit])
}
