package display

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// namedMissing is how many missing branches a sentence names before it only counts them.
const namedMissing = 3

// Verdict says how far an answer can be trusted: that it is exact, or else who
// is missing, since when, and whether the ranking could change.
func Verdict(a *client.Answer, now time.Time) string {
	if a.Status == client.Exact {
		s := fmt.Sprintf("EXACT: proven over %s in %s.", counted(a.Branches, "branch", "branches"), counted(a.Rounds, "round", "rounds"))
		if a.AgeSeconds > 0 {
			s += fmt.Sprintf(" The snapshots are %s old.", age(a.AgeSeconds))
		}
		return s
	}
	s := whyIncomplete(a.Missing, a.Unverified, a.Branches, now)
	if a.Unproven() {
		s = fmt.Sprintf("INCOMPLETE: Every branch answered, but the small rises at %s are too many to rule out.", grouped(len(a.Missing))) + unverifiedNote(a.Unverified, now)
	}
	return s + " " + outlook(a) + lackNotes(a.Missing, now) + ageAndAdvice(a)
}

// ageAndAdvice says how old an incomplete answer is, and what might make it exact.
// It starts with a space, or is empty.
func ageAndAdvice(a *client.Answer) (s string) {
	if slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Closed }) {
		s = " --where " + client.OpenNow + " leaves out closed branches."
	}
	if a.AgeSeconds > 0 {
		s += fmt.Sprintf(" That was %s ago.", age(a.AgeSeconds))
	}
	if a.WaitNeededSeconds > 0 {
		// Half as much again, since links change and an unused wait costs nothing. No coordinator takes over an hour.
		wait := min(10*math.Ceil(1.5*a.WaitNeededSeconds/10), 3600)
		s += fmt.Sprintf(" The proof may need %s: ask again with --wait %.0fs.", age(a.WaitNeededSeconds), wait)
	} else if i := slices.IndexFunc(a.Missing, func(m client.Missing) bool {
		return m.Reason == client.OverBudget && !m.Full && !m.Unproven && m.Detail != ""
	}); i >= 0 {
		s += fmt.Sprintf(" (%s: %s.)", a.Missing[i].Branch, a.Missing[i].Detail)
	}
	return s
}

// whyIncomplete says who is missing, if any branch is, and whether the answer is unverified.
func whyIncomplete(missing []client.Missing, unverified *client.Unverified, of int, now time.Time) string {
	s := "INCOMPLETE:"
	if len(missing) > 0 {
		s += " " + whoIsMissing(missing, of, now)
	}
	return s + unverifiedNote(unverified, now)
}

// unverifiedNote starts with a space, or is empty.
func unverifiedNote(u *client.Unverified, now time.Time) string {
	if u == nil {
		return ""
	}
	return fmt.Sprintf(" Unverified for %s: %s. A branch may have been added or revoked, or have lost data, unnoticed.", age(now.Sub(u.Since).Seconds()), u.Reason)
}

// whoIsMissing names the branches that have been silent for longest, and counts the rest by reason.
func whoIsMissing(missing []client.Missing, of int, now time.Time) string {
	missing = longestSilentFirst(missing)
	var names, others []string
	rest := map[string]int{}
	for i, m := range missing {
		if i < namedMissing {
			names = append(names, fmt.Sprintf("%s (%s)", m.Branch, absence(m, now)))
		} else {
			rest[m.Why()]++
		}
	}
	for reason, n := range rest {
		if len(rest) == 1 {
			others = append(others, words(reason))
		} else {
			others = append(others, grouped(n)+" "+words(reason))
		}
	}
	slices.Sort(others)
	verb := "are"
	if len(missing) == 1 {
		verb = "is"
	}
	s := fmt.Sprintf("%s of %s %s missing: %s", grouped(len(missing)), counted(of, "branch", "branches"), verb, strings.Join(names, ", "))
	if len(others) > 0 {
		s += fmt.Sprintf(" and %s more (%s)", grouped(len(missing)-namedMissing), strings.Join(others, ", "))
	}
	return s + "."
}

func words(why string) string { return strings.ReplaceAll(why, "_", " ") }

// absent returns the missing branches that did not answer.
func absent(missing []client.Missing) []client.Missing {
	return slices.DeleteFunc(slices.Clone(missing), client.Missing.Answered)
}

// lackNotes explains the missing branches that lack counts: the first that is full, the first
// with each kind of gap, and the first few with a loss. It starts with a space, or is empty.
func lackNotes(missing []client.Missing, now time.Time) (s string) {
	if i := slices.IndexFunc(missing, func(m client.Missing) bool { return m.Full }); i >= 0 {
		s = fmt.Sprintf(" Asking again will not help with a full branch (%s: %s).", missing[i].Branch, missing[i].Detail)
	}
	return s + flawNotes(missing, false, "with a gap counts with what it has", "with a loss counts with all that it still has", now) +
		flawNotes(missing, true, "that is left out has a gap", "that is left out has a loss", now)
}

// flawNotes words the gaps and the losses of the branches that are silent, or of the others.
func flawNotes(missing []client.Missing, silent bool, ofGap, ofLoss string, now time.Time) (s string) {
	var kinds, examples []string
	for _, m := range missing {
		if m.Silent == silent && m.Gap && len(kinds) < namedMissing && !slices.Contains(kinds, m.Detail) {
			kinds, examples = append(kinds, m.Detail), append(examples, m.Branch+": "+m.Detail)
		}
	}
	if len(examples) > 0 {
		s += fmt.Sprintf(" A branch %s (%s).", ofGap, strings.Join(examples, "; "))
	}
	var losses []string
	for _, m := range missing {
		if m.Silent == silent && m.Lost != nil && len(losses) < namedMissing {
			losses = append(losses, m.Branch+": batches from "+whenLost(*m.Lost, now)+" were written off")
		}
	}
	if len(losses) > 0 {
		s += fmt.Sprintf(" A branch %s (%s).", ofLoss, strings.Join(losses, "; "))
	}
	return s
}

// absence says why one branch is missing. Only an unreachable one has a "since": the others are connected.
func absence(m client.Missing, now time.Time) string {
	switch {
	case m.Reason != client.Unreachable:
		return words(m.Why())
	case m.Closed:
		return "closed, but may have counted in this time"
	case m.LastContact == nil:
		return "unreachable, not heard from"
	}
	return "unreachable for " + age(now.Sub(*m.LastContact).Seconds())
}

// outlook says whether the ranking of an incomplete answer could change. Even
// a ranking that the bounds prove is proven only for the snapshots named.
func outlook(a *client.Answer) string {
	if a.UnlistedUpper == nil {
		return "There is no upper bound on what is missing, so the ranking could change."
	}
	if a.Unverified != nil {
		return "No row is certain."
	}
	if a.Sort == client.ByRise {
		return riseOutlook(a)
	}
	var oldest float64
	for _, m := range a.Missing {
		if m.SnapshotAgeSeconds != nil {
			oldest = max(oldest, *m.SnapshotAgeSeconds)
		}
	}
	certain, ordered := 0, true
	for i, item := range a.Items {
		if item.Certain {
			certain++
		}
		if i > 0 && (item.Upper == nil || *item.Upper >= a.Items[i-1].Lower) {
			ordered = false
		}
	}
	s := fmt.Sprintf("Going by snapshots up to %s old, ", age(oldest))
	switch {
	case certain < len(a.Items):
		return s + fmt.Sprintf("the ranking could change, with %s of %s certain to stay in it.", grouped(certain), counted(len(a.Items), "row", "rows"))
	case len(a.Items) < a.K && *a.UnlistedUpper > 0:
		return s + "the ranking could change: other keys may belong in it."
	case !ordered:
		return s + "these are the right keys, but their order could change."
	}
	if slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Lost != nil }) {
		return s + "the ranking is proven for all that is left."
	}
	return s + "the ranking is proven; only traffic since then could change it."
}
