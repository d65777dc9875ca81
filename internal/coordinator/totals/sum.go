package totals

import (
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// PeriodOf returns the period of a kind that has the second t.
func PeriodOf(c window.Calendar, kind Kind, t int64) Period {
	switch d := c.DateOf(t); kind {
	case Month:
		return Period{Month, c.Start(d.Month()), c.Start(d.Month().AddMonths(1))}
	case Day:
		return Period{Day, c.Start(d), c.Start(d + 1)}
	}
	return Period{Hour, t / c.Hour * c.Hour, (t/c.Hour + 1) * c.Hour}
}

// Parts returns a month's days, or the whole hours in a day.
func (p Period) Parts(c window.Calendar) (parts []Period) {
	kind, splits := map[Kind]Kind{Month: Day, Day: Hour}[p.Kind]
	for t := p.Since; splits && t < p.Until; {
		part := PeriodOf(c, kind, t)
		if part.Since >= p.Since && part.Until <= p.Until {
			parts = append(parts, part)
		}
		t = part.Until
	}
	return parts
}

// A Sum is the most that is known of one branch in a period.
type Sum struct {
	Values [item.MaxCounters]uint64
	Partly item.CounterSet
	// Whole is how many of the period's seconds it has without a flaw.
	Whole int64
	// Began means that the branch had no batch before the period.
	Began bool
	// BytesServed is that of any of its entries.
	BytesServed bool
	// Entry is the one that it is from, or nil if it is added up from shorter periods.
	Entry *Entry
}

// SumOf returns what an entry says of its period.
func SumOf(e *Entry, p Period) Sum {
	sum := Sum{Values: e.Values, Partly: e.Partly, Began: e.SinceSeq == 0, BytesServed: e.BytesServed, Entry: e}
	if e.Flaws == 0 {
		sum.Whole = p.Until - p.Since
	}
	return sum
}

// Exceeds reports whether a sum has more of a branch's traffic than another, or as much with fewer doubts.
func (s Sum) Exceeds(other Sum) bool {
	has, had := size(s.Values), size(other.Values)
	return has > had || has == had && s.Whole > other.Whole && (other.Entry == nil || other.Entry.Flaws&Gap == 0)
}

// Lost reports whether a branch has had a loss written off that touches the time from since to until.
// One with no batch before some time may have been new then, or may have been given a new disk: only this tells which. It must be safe for concurrent use.
type Lost func(branch string, since, until int64) bool

// laterMonths is how far MonthSums looks for a branch's first entry.
const laterMonths = 120

// MonthSums returns what the store has of some branches in a month. Those that began after it have all of it, with no counts.
// Hours are read only for the branches that are true in wanted, since a large fleet's take half a second of a core.
func (h *Hindsight) MonthSums(month Period, wanted map[string]bool, lost Lost) (map[string]Sum, error) {
	s, c := h.store, h.calendar
	sums, err := h.sums(month, wanted, lost)
	if err != nil {
		return nil, err
	}
	unknown := maps.Clone(wanted)
	maps.DeleteFunc(unknown, func(branch string, _ bool) bool {
		_, found := sums[branch]
		return found
	})
	later := month
	for i := 0; i < laterMonths && len(unknown) > 0; i++ {
		later = PeriodOf(c, Month, later.Until)
		record, err := h.get(later, unknown)
		if err != nil {
			return sums, err
		}
		for _, e := range record.Entries {
			if e.IsFirst(later, s.config.Revisions(e.Branch)) && !lost(e.Branch, month.Since, later.Since) {
				sums[e.Branch] = Sum{Whole: month.Until - month.Since, Began: true}
			}
			delete(unknown, e.Branch)
		}
	}
	return sums, nil
}

// daysAtOnce are read on as many cores. Each may need all its hours.
const daysAtOnce = 4

// sums takes a period's own entries. Where one is absent or in doubt, the shorter periods are added up, and the larger counts.
func (h *Hindsight) sums(p Period, wanted map[string]bool, lost Lost) (map[string]Sum, error) {
	s, c := h.store, h.calendar
	record, err := h.get(p, wanted)
	if err != nil {
		return nil, err
	}
	sums, unsettled := map[string]Sum{}, map[string]bool{}
	for branch, byHours := range wanted {
		e := record.Of(branch)
		if e != nil {
			sums[branch] = SumOf(e, p)
		}
		if (e == nil || !e.IsSettled()) && (byHours || p.Kind == Month) {
			unsettled[branch] = byHours
		}
	}
	if len(unsettled) == 0 {
		return sums, nil
	}
	parts := p.Parts(c)
	found := make([]map[string]Sum, len(parts))
	var group errgroup.Group
	group.SetLimit(map[Kind]int{Month: daysAtOnce, Day: 1}[p.Kind])
	for i, part := range parts {
		group.Go(func() (err error) {
			found[i], err = h.sums(part, unsettled, lost)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	added := map[string]Sum{}
	for i, part := range parts {
		for branch, more := range found[i] {
			sum := added[branch]
			isFirst := more.Began && more.Whole > 0 && size(sum.Values) == 0
			if isFirst && !lost(branch, p.Since, part.Since) && !s.config.Revisions(branch).Touch(0, part.Since) { // so it had nothing before
				sum.Whole, sum.Began = part.Since-p.Since, true
			}
			for counter, value := range more.Values {
				sum.Values[counter] += value
			}
			sum.Whole, sum.Partly, sum.BytesServed = sum.Whole+more.Whole, sum.Partly|more.Partly, sum.BytesServed || more.BytesServed
			added[branch] = sum
		}
	}
	for branch, sum := range added {
		if own, found := sums[branch]; !found || sum.Exceeds(own) {
			sums[branch] = sum
		}
	}
	return sums, nil
}
