package display

// In a large fleet some branch is nearly always away. So an incomplete answer opens with one line
// on what is proven, closes with who is missing, and leaves the rest to Page.Details.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// Lead says in one sentence what an incomplete answer proves. It is empty if there is no such
// short account: no branch is missing or none answered, or the answer is empty or unverified.
func Lead(a *client.Answer) string {
	t := a.Answered
	if t == nil || t.Branches == 0 || len(a.Items) == 0 || a.Unproven() || a.Unverified != nil {
		return ""
	}
	s := "Top " + grouped(a.K) + " of " + whoAnswered(a.Missing, a.Branches)
	if !t.Proven {
		s = fmt.Sprintf("%s of %s proven to be in the top %s of %s",
			grouped(certainAmongAnswered(a)), counted(len(a.Items), "row", "rows"), grouped(a.K), whoAnswered(a.Missing, a.Branches))
	}
	if len(absent(a.Missing)) > 0 {
		s += ", " + roughly(t.OthersShareEstimate) + " of traffic"
	}
	return s + "."
}

// sumsLead is Lead for an answer that adds branches up.
func sumsLead(missing []client.Missing, unverified *client.Unverified, of int) string {
	if len(missing) == 0 || len(absent(missing)) == of || unverified != nil {
		return ""
	}
	return "Sums of " + whoAnswered(missing, of) + "."
}

func certainAmongAnswered(a *client.Answer) (rows int) {
	for _, it := range a.Items {
		if it.CertainAmongAnswered {
			rows++
		}
	}
	return rows
}

func whoAnswered(missing []client.Missing, of int) string {
	away := absent(missing)
	s := "the " + counted(of-len(away), "branch", "branches") + " that answered"
	if n := len(missing) - len(away); n > 0 {
		s += ", " + grouped(n) + " of them only in part"
	}
	if len(away) == 0 {
		return s
	}
	state := " away"
	if slices.ContainsFunc(away, func(m client.Missing) bool { return m.Reason != client.Unreachable }) {
		state = " missing"
	}
	return s + "; " + counted(len(away), "is", "are") + state
}

// roughly words an estimated share, with no more digits than it deserves.
func roughly(part float64) string {
	switch tenths := math.Round(1000 * part); {
	case tenths < 1:
		return "under 0.1%"
	case tenths < 10:
		return fmt.Sprintf("about 0.%.0f%%", tenths)
	}
	return fmt.Sprintf("about %.0f%%", math.Round(100*part))
}

// heading opens an incomplete answer: with its lead if it has one, and else with its title.
func (p Page) heading(lead, title string) string {
	if lead == "" {
		return p.paragraph(bold, "INCOMPLETE: "+title)
	}
	return p.paragraph(warning, "INCOMPLETE: "+lead) + p.paragraph(bold, title)
}

// isBrief reports whether the page leaves out an answer's details.
func (p Page) isBrief(a *client.Answer) bool { return !p.Details && Lead(a) != "" }

// verdict is Verdict, but a brief one keeps only who is missing, and what a person could mend.
func (p Page) verdict(a *client.Answer) string {
	if !p.isBrief(a) {
		return Verdict(a, p.Now)
	}
	s := whyIncomplete(a.Missing, nil, a.Branches, p.Now)
	if a.UnlistedUpper == nil {
		s += " Nothing bounds their counts."
	}
	return s + lackNotes(a.Missing, p.Now) + ageAndAdvice(a) + " See --details."
}

// Doubts is what goes beside an incomplete answer that is written as JSON or CSV.
func (p Page) Doubts(a *client.Answer) string {
	notes := []string{Lead(a), p.verdict(a), Outsiders(a)}
	if !p.isBrief(a) {
		notes = append(notes, Turnout(a))
	}
	var s string
	for _, note := range notes {
		if note != "" {
			s += Safe(note) + "\n"
		}
	}
	return s + p.MissingBranches(a.Missing)
}

// MissingBranches lists them all if the page has details, with how much of the window each covers.
func (p Page) MissingBranches(missing []client.Missing) string {
	if !p.Details || len(missing) == 0 {
		return ""
	}
	var rows [][]string
	for _, m := range longestSilentFirst(missing) {
		rows = append(rows, []string{m.Branch, absence(m, p.Now), covers(m), m.Detail})
	}
	header := []string{"MISSING", "WHY", "THE BOUNDS COVER", ""}
	return "\n" + p.table("lll", header, rows)
}

// covers says how much of a missing branch's traffic the bounds of its answer hold.
func covers(m client.Missing) string {
	switch {
	case m.Answered():
		return "all that it has"
	case m.SnapshotAgeSeconds == nil:
		return "nothing"
	case m.WindowShare != nil:
		return fmt.Sprintf("%.0f%% of the window", math.Floor(100**m.WindowShare))
	}
	return "until " + age(*m.SnapshotAgeSeconds) + " ago"
}

func longestSilentFirst(missing []client.Missing) []client.Missing {
	contact := func(m client.Missing) time.Time {
		if m.LastContact == nil {
			return time.Time{}
		}
		return *m.LastContact
	}
	return slices.SortedStableFunc(slices.Values(missing), func(a, b client.Missing) int {
		return contact(a).Compare(contact(b))
	})
}
