package operators

import (
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

const (
	fewestPanels, mostPanels = 8, 20
	// widest is how many of the first prefixes panels are about.
	widest = 16
)

var (
	// pollPeriods are those that a dashboard's menu offers.
	pollPeriods = []time.Duration{10 * time.Second, 15 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute}
	// timeRanges are given to the dashboards in turn, unless the mix has its own.
	timeRanges = []time.Duration{15 * time.Minute, 5 * time.Minute, time.Hour}
	// alsoSets are what a panel may show beside its counter: the other one, or what hit ratios need.
	alsoSets = [][]string{{"requests", "bytes_saved"}, {"requests", "misses"}, {"requests", "bytes_saved", "misses", "bytes_missed"}}
)

// A dashboard sends the same questions at every poll, all at one instant.
type dashboard struct {
	// panels has mostPanels questions. Unless the mix says otherwise, the first size of them are sent every period.
	panels []client.Question
	size   int
	period time.Duration
	// phase is when it polls, as a share of the period.
	phase float64
}

// polls returns the panels that are due before end. A dashboard keeps its panels and its beat from one schedule to the next.
func (t *Team) polls(m Mix, end time.Duration) (schedule []Ask) {
	for len(t.dashboards) < m.Dashboards {
		t.addDashboard(m.ranges())
	}
	for i, d := range t.dashboards[:m.Dashboards] {
		if m.Panels > 0 {
			d.size = m.Panels
		}
		if m.Poll > 0 {
			d.period = m.Poll
		}
		offset := time.Duration(d.phase * float64(d.period))
		for at := (offset + d.period - t.elapsed%d.period) % d.period; at < end; at += d.period {
			for _, q := range d.panels[:d.size] {
				schedule = append(schedule, Ask{At: at, Operator: i, Question: q, Panel: true})
			}
		}
	}
	return schedule
}

// addDashboard draws panels whose views no other panel has, as far as there are such views.
// Three in four are about the dashboard's time range, half have also, and one in eight is about one region.
func (t *Team) addDashboard(ranges []time.Duration) {
	r, last := t.panelRandom, ranges[len(t.dashboards)%len(ranges)]
	d := dashboard{size: fewestPanels + r.IntN(mostPanels-fewestPanels+1), period: pick(r, pollPeriods), phase: r.Float64()}
	var taken []string
	for _, other := range t.dashboards {
		for _, q := range other.panels {
			taken = append(taken, ViewName(q))
		}
	}
	prefixes := append([]string{""}, t.prefixes[:min(widest, len(t.prefixes))]...)
	for i := range mostPanels {
		q := client.Question{K: pick(r, smallK)}
		if i%4 != 3 {
			q.Last = last
		}
		if i%8 == 6 {
			q.Where = []string{"region=" + pick(r, t.regions)}
		}
		// The first two panels are about all keys, if no other dashboard has taken those views.
		for try := range maxTries {
			q.By, q.Prefix = pick(r, counters), pick(r, prefixes)
			if i < len(counters) && try == 0 {
				q.By, q.Prefix = counters[i], ""
			}
			if !slices.Contains(taken, ViewName(q)) {
				break
			}
		}
		if r.IntN(2) == 0 {
			q.Also = others(pick(r, alsoSets), q.By)
		}
		d.panels, taken = append(d.panels, q), append(taken, ViewName(q))
	}
	t.dashboards = append(t.dashboards, d)
}
