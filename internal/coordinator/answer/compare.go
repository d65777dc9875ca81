package answer

import (
	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// column returns the i-th row's bounds in one of the verdict's other counters.
func column(verdict *proof.Verdict, counter, i int) client.Bounds {
	amount := verdict.Also(counter, i)
	return client.Bounds{Lower: client.Count(amount.Lower), Upper: countIf(amount.Bounded, amount.Upper)}
}

// addOthers gives an item the figures that go beside those by which it is ranked.
func (q Question) addOthers(it *client.Item, verdict *proof.Verdict, i int, counters []string) {
	if q.Also.Has(item.Before) {
		it.Before = new(column(verdict, item.Before, i))
	}
	if q.Also.Has(item.Now) {
		it.Now = new(column(verdict, item.Now, i))
	}
	for place, counter := range q.Also.Counters().All() {
		if place == 0 {
			it.Also = map[string]client.Bounds{}
		}
		if counter == q.Selection.Counter {
			it.Also[counters[counter]] = it.Count()
		} else {
			it.Also[counters[counter]] = column(verdict, counter, i)
		}
	}
}

// answered returns an item's figures over just the branches that answered, or nil unless all are known.
// The verdict is on what was counted by name: one shop's gap must not take away every ratio of the fleet.
func (q Question) answered(it *client.Item, verdict *proof.Verdict, i int, counters []string, absent bool) *client.Answered {
	a, ranked := &client.Answered{Values: map[string]client.Count{}}, q.Selection.Counter
	for _, counter := range q.Also.With(ranked).All() {
		total, known := uint64(it.Lower), true
		if absent || counter != ranked {
			total, known = verdict.AnsweredTotal(counter, i)
		}
		switch {
		case counter == ranked && q.Selection.Rises():
		case !known:
			return nil
		case counter == item.Before:
			a.Before = new(client.Count(total))
		case counter == item.Now:
			a.Values[counters[ranked]] = client.Count(total)
		default:
			a.Values[counters[counter]] = client.Count(total)
		}
	}
	return a
}

// Unlike says why a branch whose source is Unlike takes no part in a ranking by rise.
func Unlike(s *proof.Source) *report.Absence {
	a, why := &report.Absence{Reason: client.Behind}, "some of its batches left this counter out"
	if lost := s.Lost.Or(s.Before.Lost); lost.Any() {
		a.Lost = Loss(lost)
	}
	switch _, bounded := s.Before.Unnamed.Most(s.Selection.Counter); {
	case s.Before.Unnamed.Reason(0) == item.NotKept:
		a.Gap, why = true, "it keeps personal data only for the time that 'treetop settings' gives, and has none for the start of the earlier window"
	case s.Before.Unnamed.Reason(0) == item.NotCounted:
		a.Gap, why = true, "it did not count this key space in all of the earlier window"
	case !bounded:
		a.Gap, why = logFaults[s.Before.Unnamed.Reason(0)] != "", "the earlier window lacks lines of its log"
	case s.Before.Lost.Any():
		why = "batches of the earlier window were lost and written off"
	case s.Before.SinceSeq == 0:
		why = "it began to count after the earlier window's start"
	case s.Selection.Outlasts(s.Before.Window, s.Snapshot.TakenAtMillis/1000):
		a.Detail = "its rises are unknown, since by its clock a step ended before the question reached it: ask again"
		return a
	}
	a.Detail = "its rises are unknown, since " + why + ": compare other windows, or sort by total"
	return a
}

const detailUnproven = "it answered, but has more small rises than its link may carry: ask for fewer rows, or narrow the question"

// unproven lists the branches that leave a ranking by rise open: those that may have a rise which they have not told of.
// Some branch always has a floor or an excess then, but the excesses are known only from the notes. Without those it lists all.
func (o *Outcome) unproven(names []string, parts []proof.Part) []client.Missing {
	var open, all []client.Missing
	for b, p := range parts {
		m := client.Missing{Branch: names[b], Reason: client.OverBudget, Unproven: true, Detail: detailUnproven, SnapshotAgeSeconds: o.ageOf(p.Source)}
		all = append(all, m)
		if p.Source.Before.Floor > 0 || b < len(o.Totals) && o.Totals[b] > 0 {
			open = append(open, m)
		}
	}
	if open == nil {
		return all
	}
	return open
}
