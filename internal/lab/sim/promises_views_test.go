package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// TestPromisesOnBusyViews is TestPromises where reports are at their shortest. A few
// views are asked again and again over slow links, so that their values travel roughly, in
// units or as predicted, and their names are lent. It takes the same flags.
//
//test:heavy
func TestPromisesOnBusyViews(t *testing.T) {
	total := holdPromises(t, story{adjust: (*trial).makeBusy, ask: (*trial).askBusyViews})
	// Over half of such fleets send each of these.
	for _, field := range []string{"Difference.predicted", "ReportAsk.priorities"} {
		if total["fleets"] >= 12 && total["fleets that sent "+field] == 0 {
			t.Errorf("no fleet sent %s, so little was tested", field)
		}
	}
}

// makeBusy gives the fleet many items whose counts change, and windows that slide within the storm.
func (tr *trial) makeBusy(traffic *workload.Spec, spec *launch.Spec) (hour time.Duration) {
	dice := tr.dice
	traffic.Counters, traffic.Rate = int(spread(dice, 500, 4000)), spread(dice, 30, 1000)
	shape := pick(dice, "mixed", "shared", "drifting", workload.DrawShape(dice, workload.Ordinary))
	traffic.Shape = shape + pick(dice, "", "", ",partial=0.05", ",partial=0.05,ranged=0.3", ",churn=30")
	spec.Links = pick(dice, launch.ReferenceLinks, "128kbps/300ms", "256kbps/100ms")
	return pick(dice, time.Hour, 2*time.Minute)
}

// askBusyViews schedules questions on a few views, with any k and any other counters.
func (tr *trial) askBusyViews() {
	dice, hour := tr.dice, tr.config.Hour
	views := make([]client.Question, 1+dice.IntN(6))
	for i := range views {
		views[i] = tr.drawView(hour)
	}
	gap := tr.duration(500*time.Millisecond, 3*time.Second)
	for at := time.Duration(0); at < tr.end.Sub(tr.Now()); at += time.Duration(dice.Int64N(int64(2 * gap))) {
		tr.after(at, func() {
			q := pick(dice, views...)
			q.K = pick(dice, q.K, q.K, 1+dice.IntN(q.K), min(q.K, 10))
			if dice.IntN(8) == 0 {
				q.Also = tr.drawOthers(q.By)
			}
			first := dice.IntN(len(tr.coordinators))
			tr.ask(slices.Concat(tr.coordinators[first:], tr.coordinators[:first]), "token", q, time.Hour, tr.countRows)
		})
	}
}

func (tr *trial) drawView(hour time.Duration) client.Question {
	dice, prefixes := tr.dice, tr.config.Workload.Prefixes()
	q := client.Question{By: pick(dice, "requests", "bytes_saved"), K: pick(dice, 20, 100, 200, 300)}
	switch dice.IntN(10) {
	case 0, 1:
		q.Prefix = pick(dice, prefixes[:min(len(prefixes), 8)]...)
	case 2:
		q.Where = []string{"region=r00", "region=r01"}
	case 3:
		q.Exclude = []string{pick(dice, "/img/", "promo")}
	case 4:
		q.Depth = 2 + dice.IntN(3)
	}
	if dice.IntN(3) == 0 {
		q.Last = pick(dice, hour/12, hour/4, hour)
	}
	if dice.IntN(2) == 0 {
		q.Also = tr.drawOthers(q.By)
	}
	return q
}

func (tr *trial) drawOthers(by string) []string {
	return slices.DeleteFunc(slices.Clone(workload.CounterNames[:]), func(name string) bool { return name == by || tr.dice.IntN(2) == 0 })
}

// countRows notes how much an incomplete answer has proven.
func (tr *trial) countRows(a *client.Answer) {
	if a.Status == client.Exact {
		return
	}
	for _, it := range a.Items {
		tr.counts[fmt.Sprint("rows of incomplete answers: certain is ", it.Certain)]++
		for _, bounds := range it.Also {
			tr.counts[fmt.Sprint("other counters of incomplete answers: bounded is ", bounds.Upper != nil)]++
		}
	}
}

// shortForms are the fields by which values and names travel at their shortest.
var shortForms = []string{"Difference.multiples", "Difference.predicted", "ReportAsk.priorities", "ReportAsk.keep"}

// countShortForms notes which of those the slowest links have carried.
func (tr *trial) countShortForms() {
	for _, ledger := range []Ledger{tr.up.ledger, tr.down.ledger} {
		for entry := range ledger {
			if _, field, _ := strings.Cut(entry, " "); slices.Contains(shortForms, field) {
				tr.counts["fleets that sent "+field]++
			}
		}
	}
}
