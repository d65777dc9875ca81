package question

// A report differs from other questions in one part of its scope: a branch that has left the roster counts, with what
// headquarters has stored of it. Its labels are those that were stored with its totals.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/textfile"
)

// A monthsScope has the branches that a report covers in one month, and those that it names as left out.
type monthsScope struct {
	branches []*monthsBranch
	closed   []client.ClosedBranch
	removed  []client.RemovedBranch
}

// scopeOfMonth chooses among the roster's branches but the closed ones, and those that have left it and may have counted in the month.
func (svc *Service) scopeOfMonth(q *Request, p totals.Period, records []*totals.Record, closed []client.ClosedBranch) (monthsScope, error) {
	current, now := svc.roster(), svc.Now()
	return monthsFleet{current, svc.removed.list(svc.Ledger, current), closed, svc.Ledger.Roster().ClosedThroughout(now, now)}.choose(q.Where, p, records)
}

// A monthsFleet is the roster, with the branches that have left it and those that the month's question has left out as closed.
type monthsFleet struct {
	roster    *answer.Roster
	removed   []removedBranch
	closed    []client.ClosedBranch
	closedNow map[string]client.Closure
}

func (f monthsFleet) choose(where map[string][]string, p totals.Period, records []*totals.Record) (scope monthsScope, _ error) {
	current := f.roster
	where, onlyOpen := withoutOpenNow(current, where)
	counted, labels := map[string]bool{}, map[string]string{}
	for _, r := range records {
		for i := range r.Entries {
			e := &r.Entries[i]
			counted[e.Branch] = counted[e.Branch] || r.Since >= p.Since && e.Values != [item.MaxCounters]uint64{}
			labels[e.Branch] = cmp.Or(e.Labels, labels[e.Branch])
		}
	}
	// A branch may leave before any of its days has been stored.
	former := map[string]removedBranch{}
	for name := range labels {
		if !hasEntry(current, name) {
			former[name] = removedBranch{RemovedBranch: client.RemovedBranch{Branch: name}}
		}
	}
	for _, b := range f.removed {
		former[b.Branch] = b
	}
	all, spelling := &answer.Roster{Labels: current.Labels, Entries: slices.Clone(current.Entries)}, spellingOf(current)
	for _, name := range slices.Sorted(maps.Keys(former)) {
		all.Entries = append(all.Entries, answer.Entry{Name: name, Labels: spelling.of(labels[name])})
	}
	slices.SortFunc(all.Entries, func(a, b answer.Entry) int { return cmp.Compare(a.Name, b.Name) })
	places, err := all.Select(where)
	if err := cmp.Or(all.CheckValues(where), err); err != nil {
		return scope, err
	}
	// Removed branches are held against only some of the conditions, and mostly the same ones.
	byConditions := map[string][]int{}
	chooses := func(some map[string][]string, place int) bool {
		key := fmt.Sprintf("%q", slices.Sorted(maps.Keys(some)))
		if _, known := byConditions[key]; !known {
			byConditions[key], _ = all.Select(some) // it chooses at least the places that all conditions do
		}
		_, chosen := slices.BinarySearch(byConditions[key], place)
		return chosen
	}

	leftOut := map[string]bool{}
	for _, c := range f.closed {
		if _, isNow := f.closedNow[c.Branch]; onlyOpen && isNow || !counted[c.Branch] {
			scope.closed, leftOut[c.Branch] = append(scope.closed, c), true
		}
	}
	for place, entry := range all.Entries {
		b, isFormer := former[entry.Name]
		if !isFormer {
			if _, chosen := slices.BinarySearch(places, place); chosen && !leftOut[entry.Name] {
				scope.branches = append(scope.branches, &monthsBranch{Entry: entry})
			}
			continue
		}
		// One that only a restore puts in doubt is named, and not missing, or each move of the store would spoil months for good.
		wasHeard := counted[entry.Name] || b.LastSeen.Unix() >= p.Since
		if !wasHeard && b.countedUntil < p.Since {
			continue
		}
		// Of a label that is not known, it may have had any value. One that the roster no longer has may have been renamed.
		known, inUse := maps.Clone(where), maps.Clone(where)
		for asked := range where {
			label, _ := all.Label(strings.TrimSuffix(asked, "!"))
			if value, has := entry.Labels[label]; label != NameLabel && !has {
				delete(known, asked)
				delete(inUse, asked)
			} else if has && !spelling.inUse[[2]string{label, value}] {
				delete(inUse, asked)
			}
		}
		chosen, inDoubt := chooses(known, place), len(known) < len(where)
		if chosen && wasHeard && !onlyOpen {
			scope.branches = append(scope.branches, &monthsBranch{Entry: entry, removed: true, inDoubt: inDoubt})
		} else if chooses(inUse, place) {
			scope.removed = append(scope.removed, b.RemovedBranch)
		}
	}
	return scope, nil
}

func hasEntry(r *answer.Roster, name string) bool {
	_, found := slices.BinarySearchFunc(r.Entries, name, func(e answer.Entry, name string) int { return cmp.Compare(e.Name, name) })
	return found
}

// A spelling has one way to write each value of each label: the roster's, or else the first that was met.
type spelling struct {
	roster *answer.Roster
	// Both are by label and value. The values that lead to a spelling are folded.
	byFolded map[[2]string]string
	inUse    map[[2]string]bool
}

func spellingOf(r *answer.Roster) spelling {
	s := spelling{r, map[[2]string]string{}, map[[2]string]bool{}}
	for _, entry := range r.Entries {
		for label, value := range entry.Labels {
			if !s.inUse[[2]string{label, value}] {
				s.inUse[[2]string{label, value}], s.byFolded[[2]string{label, textfile.Fold(value)}] = true, value
			}
		}
	}
	return s
}

// of returns the labels that were stored as JSON, as they are spelt now. It leaves out any that the roster no longer has.
func (s spelling) of(stored string) map[string]string {
	var was map[string]string
	_ = json.Unmarshal([]byte(stored), &was) // none may have been stored
	labels := map[string]string{}
	for name, value := range was {
		if label, has := s.roster.Label(name); has {
			key := [2]string{label, textfile.Fold(value)}
			s.byFolded[key] = cmp.Or(s.byFolded[key], value)
			labels[label] = s.byFolded[key]
		}
	}
	return labels
}

// askOnRoster asks a part of a report. The engine refuses a value that only removed branches have, so the others are then asked by name.
func (svc *Service) askOnRoster(q *Request, ask func(*Request) error) error {
	err := ask(q)
	if !errors.Is(err, answer.ErrWhere) {
		return err
	}
	names := svc.chosenOnRoster(q)
	if names == nil {
		return err
	}
	byName := *q
	byName.Where = map[string][]string{NameLabel: names}
	if _, onlyOpen := withoutOpenNow(svc.roster(), q.Where); onlyOpen {
		byName.Where[openLabel] = []string{openValue}
	}
	return ask(&byName)
}

// mayCover returns what tells whether a report needs a branch's stored entries.
func (svc *Service) mayCover(q *Request) func(branch string) bool {
	current, chosen := svc.roster(), svc.chosenOnRoster(q)
	return func(branch string) bool {
		_, isChosen := slices.BinarySearch(chosen, branch)
		return isChosen || !hasEntry(current, branch)
	}
}
