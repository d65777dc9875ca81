package question

// Which branches a month's report covers, and the most that is known of each.

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/textfile"
)

// branchesOfMonth returns the branches that a report covers: those of the roster but any that
// were closed throughout, and those that have left it and may have counted in the month.
func (svc *Service) branchesOfMonth(q reportQuestion, p totals.Period, records []*totals.Record, traffic *client.Traffic) ([]*monthsBranch, error) {
	roster := svc.Ledger.Roster()
	all, onRoster := answer.Roster{Labels: slices.Sorted(maps.Keys(roster.Values()))}, map[string]bool{}
	for _, entry := range roster.Entries {
		all.Entries, onRoster[entry.Name] = append(all.Entries, answer.Entry{Name: entry.Name, Labels: entry.Labels}), true
	}
	counted, former, labels := map[string]bool{}, map[string]bool{}, map[string]string{}
	for _, r := range records {
		for i := range r.Entries {
			e := &r.Entries[i]
			counted[e.Branch] = counted[e.Branch] || r.Since >= p.Since && e.Values != [item.MaxCounters]uint64{}
			if !onRoster[e.Branch] {
				former[e.Branch], labels[e.Branch] = counted[e.Branch], e.Labels
			}
		}
	}
	// A branch may leave before any of its days has been stored.
	for name, mark := range svc.Ledger.Marks() {
		if !onRoster[name] && len(mark.Progress) > 0 && mark.Seen >= p.Since {
			former[name] = true
		}
	}
	maps.DeleteFunc(former, func(_ string, mayHaveCounted bool) bool { return !mayHaveCounted })
	for name := range former {
		entry := answer.Entry{Name: name}
		_ = json.Unmarshal([]byte(labels[name]), &entry.Labels) // none may have been stored
		all.Entries = append(all.Entries, entry)
	}
	slices.SortFunc(all.Entries, func(a, b answer.Entry) int { return cmp.Compare(a.Name, b.Name) })
	where := maps.Clone(q.Where)
	_, onlyOpen := where[openLabel]
	onlyOpen = onlyOpen && !slices.Contains(all.Labels, openLabel)
	if onlyOpen {
		delete(where, openLabel)
	}
	places, err := all.Select(where)
	// A branch whose labels went with it may have had any.
	if !slices.ContainsFunc(slices.Collect(maps.Keys(where)), func(label string) bool { return textfile.Fold(label) == NameLabel }) {
		for place, entry := range all.Entries {
			if former[entry.Name] && labels[entry.Name] == "" && !slices.Contains(places, place) {
				places = append(places, place)
			}
		}
	}
	closed := map[string]bool{}
	for _, c := range traffic.Closed {
		closed[c.Branch] = onlyOpen || !counted[c.Branch]
	}
	var branches []*monthsBranch
	for _, place := range places {
		if entry := all.Entries[place]; !closed[entry.Name] && (onRoster[entry.Name] || !onlyOpen) {
			branches = append(branches, &monthsBranch{Entry: entry, removed: !onRoster[entry.Name]})
		}
	}
	return branches, err
}

// fillIn gives each branch its fresh entry, or what is stored if that is more.
// It leaves out the removed branches that are known to have counted nothing.
func (svc *Service) fillIn(c window.Calendar, p totals.Period, branches []*monthsBranch, fresh *totals.Record) []*monthsBranch {
	doubted := map[string]bool{}
	for _, b := range branches {
		e := fresh.Of(b.Name)
		if e != nil {
			b.Sum = totals.SumOf(e, p)
		}
		if e == nil || !e.IsSettled() {
			doubted[b.Name] = e == nil || e.Flaws != 0 // a large fleet always has a new branch, which needs no hours
		}
	}
	stored, err := svc.Totals.MonthSums(c, p, doubted, func(branch string, since, until int64) bool {
		return slices.ContainsFunc(svc.Ledger.Mark(branch).WrittenOff, func(loss window.Period) bool { return loss.Touches(since, until) })
	})
	svc.NoteTotals(err)
	for _, b := range branches {
		if sum, found := stored[b.Name]; found && sum.Exceeds(b.Sum) {
			b.Sum, b.stored = sum, true
		}
	}
	return slices.DeleteFunc(branches, func(b *monthsBranch) bool {
		return b.removed && b.Whole == p.Until-p.Since && b.Values == [item.MaxCounters]uint64{}
	})
}
