package display

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
)

const (
	// headRows is the start of a list. Its last rows nearly tie with some other key, so what would displace these is said too.
	headRows = 10
	// namedInCSV is how many missing branches a row of CSV names.
	namedInCSV = 20
)

// Turnout is among the details of an incomplete answer: how many branches answered, what is proven of
// those, and what it would take for the others to change that. It is empty if no branch is missing.
func Turnout(a *client.Answer) string {
	t := a.Answered
	if t == nil || a.Unproven() {
		return ""
	}
	away := absent(a.Missing)
	s := fmt.Sprintf("%s of %s answered", grouped(t.Branches), counted(a.Branches, "branch", "branches"))
	if n := len(a.Missing) - len(away); n > 0 {
		s += fmt.Sprintf(", %s of them with only part of the traffic", grouped(n))
	}
	if len(away) > 0 {
		s += " (not " + someNames(away, namedMissing, ", ") + ")"
	}
	s += "."
	if t.Branches == 0 || len(a.Items) == 0 {
		return s
	}
	if t.Proven {
		s += fmt.Sprintf(" The rows have their top %s, with their totals.", grouped(a.K))
	} else {
		s += fmt.Sprintf(" Their own top %s is not proven in full, with %s of %s certain to be in it.", grouped(a.K), grouped(certainAmongAnswered(a)), counted(len(a.Items), "row", "rows"))
	}
	if len(away) == 0 {
		return s
	}
	return s + whatItWouldTake(a) + whatTheyCarry(a)
}

// someNames joins the names of the first few branches.
func someNames(missing []client.Missing, most int, between string) string {
	var names []string
	for _, m := range missing {
		names = append(names, m.Branch)
	}
	return firstFew(names, most, between)
}

// firstFew joins the first few names, and counts the others.
func firstFew(names []string, most int, between string) string {
	if len(names) > most {
		return strings.Join(names[:most], between) + " and " + grouped(len(names)-most) + " more"
	}
	return strings.Join(names, between)
}

func whatItWouldTake(a *client.Answer) string {
	s := " Any traffic at the others could change the list."
	if needed := a.Answered.NeededToChange; needed > 0 {
		s = fmt.Sprintf(" To change the list, the others would need at least %s more of some unlisted key than of a listed one.", amount(a.By, needed, down))
	}
	if len(a.Items) <= headRows {
		return s
	}
	needed := client.Count(math.MaxUint64)
	for _, it := range a.Items[:headRows] {
		needed = min(needed, *it.NeededToDisplace)
	}
	if needed > a.Answered.NeededToChange {
		s += fmt.Sprintf(" To displace one of the first %d, they would need at least %s.", headRows, amount(a.By, needed, down))
	}
	return s
}

func whatTheyCarry(a *client.Answer) string {
	part := a.Answered.OthersShareEstimate
	s := fmt.Sprintf(" They usually carry %s of the traffic", roughly(part))
	if last := a.Items[len(a.Items)-1].AmongAnswered.Lower; last > 0 && part < 1 {
		s += fmt.Sprintf(", or about %s of a key like the last row", amount(a.By, client.Count(min(math.Round(float64(last)*part/(1-part)), 1<<63)), nearest))
	}
	return s + "."
}

// Outsiders names the keys that the missing branches' old snapshots would bring into the list. It is empty if there are none.
func Outsiders(a *client.Answer) string {
	if len(a.Outsiders) == 0 {
		return ""
	}
	var keys []string
	for _, o := range a.Outsiders[:min(namedMissing, len(a.Outsiders))] {
		keys = append(keys, fmt.Sprintf("%s (at least %s)", o.Key, amount(a.By, o.Lower, down)))
	}
	s := "By the missing branches' last reports, the list would also have " + strings.Join(keys, ", ")
	if more := len(a.Outsiders) - len(keys); more > 0 {
		s += " and " + grouped(more) + " more"
	}
	return s + "."
}

// incompleteColumns returns the figures of an incomplete answer. Bounds that would only repeat the first are left out.
func incompleteColumns(a *client.Answer) (columns []column) {
	if t := a.Answered; t != nil && t.Branches > 0 {
		hasBounds := slices.ContainsFunc(a.Items, func(it client.Item) bool {
			return it.Lower != it.AmongAnswered.Lower || it.Upper != nil && *it.Upper != it.Lower
		})
		// Beside a lower bound it is rounded as that is, or the part could look larger than the whole.
		rounded := nearest
		if hasBounds {
			rounded = down
		}
		columns = append(columns,
			column{"ANSWERED", func(it client.Item) string { return roundedFigure(a.By, a.AnsweredFigure(it), rounded) }},
			column{"SHARE", func(it client.Item) string { return percentage(client.Share(a.AnsweredFigure(it), a.TrafficFigure())) }})
		if !hasBounds {
			return columns
		}
	}
	return append(columns,
		column{"AT LEAST", func(it client.Item) string { return amount(a.By, it.Lower, down) }},
		column{"AT MOST", func(it client.Item) string {
			if it.Upper == nil {
				return "unbounded"
			} else if a.RankedFigure(it).Upper() == nil {
				return unknown // the bound holds only for what was counted
			}
			return amount(a.By, *it.Upper, up)
		}})
}

func certainty(it client.Item) string {
	switch {
	case it.Certain:
		return "yes"
	case it.CertainAmongAnswered:
		return "among answered"
	}
	return "no"
}

// withTurnout adds to the rows of TopRows what is known of the branches that answered.
func withTurnout(rows [][]string, a *client.Answer) [][]string {
	rows[0] = append(rows[0], "answered_total", "certain_among_answered", "needed_to_displace", "branches", "answered_branches", "missing", "others_share_estimate")
	answered, estimate := a.Branches, ""
	if t := a.Answered; t != nil {
		answered, estimate = t.Branches, strconv.FormatFloat(math.Round(1e6*t.OthersShareEstimate)/1e6, 'f', -1, 64)
	}
	for i := 1; i < len(rows); i++ {
		own := make([]string, 3)
		if i <= len(a.Items) {
			it := a.Items[i-1]
			own = []string{decimal(it.AnsweredTotal()), strconv.FormatBool(it.CertainAmongAnswered), decimal(it.NeededToDisplace)}
		}
		rows[i] = slices.Concat(rows[i], own, []string{strconv.Itoa(a.Branches), strconv.Itoa(answered), someNames(a.Missing, namedInCSV, " "), estimate})
	}
	return rows
}

// withCounted adds a column that is never empty beside a key, so that a spreadsheet can sum it:
// the total, or in an incomplete answer what the branches that answered are known to have.
func withCounted(rows [][]string, a *client.Answer) [][]string {
	rows[0] = append(rows[0], "counted")
	for i := 1; i < len(rows); i++ {
		var cell string
		if i <= len(a.Items) {
			it := a.Items[i-1]
			cell = decimal(&cmp.Or(it.AmongAnswered, &client.Bounds{Lower: it.Lower}).Lower)
		}
		rows[i] = append(rows[i], cell)
	}
	return rows
}
