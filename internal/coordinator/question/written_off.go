package question

// Losses that were written off. An answer names them from the branches' marks, and not from its
// snapshots, so it does so too while a branch is away, or has another disk that never knew of them.

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// answerCoverage is coverage for a whole answer, which also names what was written off.
func (svc *Service) answerCoverage(selection item.Selection, counters item.CounterSet, parts []answerPart, missing []client.Missing) client.Coverage {
	coverage := svc.coverage(selection, counters, parts)
	coverage.WrittenOff = svc.writtenOff(selection, parts, missing)
	if len(missing) > 0 {
		coverage.MinCoverage = svc.Ledger.Settings().MinCoverage
	}
	if len(coverage.WrittenOff) > 0 {
		coverage.LateStart = lateStart(selection, parts, coverage.WrittenOff)
	}
	return coverage
}

// writtenOff returns the accepted losses that may have changed the parts of an answer, or what its
// missing branches would add.
func (svc *Service) writtenOff(selection item.Selection, parts []answerPart, missing []client.Missing) (all []client.WriteOff) {
	since := selection.Since
	if !selection.Windowed() {
		since = svc.OldestKept()
	}
	add := func(branch string, periods []window.Period) {
		for _, p := range periods {
			if p.Touches(since, selection.Until) {
				all = append(all, client.WriteOff{Branch: branch, Loss: *answer.Loss(item.Loss{Since: p[0], Until: p[1]})})
			}
		}
	}
	for _, p := range parts {
		// A disk that is older than a window knows all its losses in it, and is then missing.
		// That is finer than the mark, which joins periods.
		if !selection.Windowed() || p.sinceSeq == 0 {
			add(p.branch, svc.Ledger.Mark(p.branch).WrittenOff)
		}
	}
	for _, m := range missing {
		add(m.Branch, svc.Ledger.Mark(m.Branch).WrittenOff)
	}
	return oneForEachBranch(all)
}

// oneForEachBranch sorts write-offs by branch, and joins those of one branch.
func oneForEachBranch(all []client.WriteOff) (joined []client.WriteOff) {
	slices.SortFunc(all, func(a, b client.WriteOff) int { return strings.Compare(a.Branch, b.Branch) })
	for _, w := range all {
		if len(joined) == 0 || joined[len(joined)-1].Branch != w.Branch {
			joined = append(joined, w)
			continue
		}
		last := &joined[len(joined)-1]
		if w.Since == nil || last.Since != nil && w.Since.Before(*last.Since) {
			last.Since = w.Since
		}
		if w.Until.After(last.Until) {
			last.Until = w.Until
		}
	}
	return joined
}

// writeOffOf returns a branch's entry in an answer's write-offs, or nil.
func writeOffOf(all []client.WriteOff, branch string) *client.WriteOff {
	i, found := slices.BinarySearchFunc(all, branch, func(w client.WriteOff, name string) int { return strings.Compare(w.Branch, name) })
	if !found {
		return nil
	}
	return &all[i]
}
