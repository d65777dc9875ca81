package display

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

const unknown = "unknown"

func exactly(n client.Count) client.Bounds { return client.Bounds{Lower: n, Upper: &n} }

// figure writes a counter's bounds beside a key. Of a counter that was only partly counted, the
// sum is no more than a lower bound on the traffic, and 0 says nothing at all.
func figure(counter string, b client.Bounds, coverage client.Coverage) string {
	_, partly := coverage.PartlyCounted[counter]
	switch {
	case partly && b.Lower == 0:
		return unknown
	case partly || b.Upper == nil || *b.Upper > b.Lower:
		return "≥ " + amount(counter, b.Lower, down)
	}
	return amount(counter, b.Lower, nearest)
}

// CoverageNotes returns a sentence for each counter that some batches left out, and one for branches that are not fed,
// in an answer over so many branches.
func CoverageNotes(coverage client.Coverage, of int, now time.Time) (notes []string) {
	for _, counter := range slices.Sorted(maps.Keys(coverage.PartlyCounted)) {
		partial := coverage.PartlyCounted[counter]
		examples := strings.Join(partial.Examples, ", ")
		if partial.Branches > len(partial.Examples) {
			examples += ", …"
		}
		who := fmt.Sprintf("%s of %s (%s)", grouped(partial.Branches), counted(of, "branch", "branches"), examples)
		since, dated := coverage.CountedSince[counter]
		note := fmt.Sprintf("%s was only partly counted at %s.", counter, who)
		switch {
		case partial.Unknown == partial.Branches:
			note = fmt.Sprintf("It is not known how much of %s was counted at %s.", counter, who)
		case dated:
			note = fmt.Sprintf("%s has been counted in full only since %s at %s.", counter, moment(since, now), who)
		case partial.Never == partial.Branches:
			note = fmt.Sprintf("%s was not counted at %s.", counter, who)
		}
		notes = append(notes, note)
	}
	if n := len(coverage.NotFed); n > 0 {
		examples := strings.Join(coverage.NotFed[:min(n, namedMissing)], ", ")
		if n > namedMissing {
			examples += ", …"
		}
		notes = append(notes, fmt.Sprintf("A shipper has stopped or is far behind at %s of %s (%s), so the counts from there are old.", grouped(n), counted(of, "branch", "branches"), examples))
	}
	return notes
}

func (p Page) coverageNotes(coverage client.Coverage, of int) (s string) {
	for _, note := range CoverageNotes(coverage, of, p.Now) {
		s += p.paragraph(warning, note)
	}
	return s
}

// partlyCounted returns the names of such counters, for a cell of CSV.
func partlyCounted(coverage client.Coverage) string {
	return strings.Join(slices.Sorted(maps.Keys(coverage.PartlyCounted)), " ")
}

// WhyEmpty says why an answer lists no keys, and what to try.
func WhyEmpty(q client.Question, a *client.Answer) string {
	var window string
	if a.Since != nil || a.Until != nil {
		window = " in this window"
	}
	switch {
	case len(a.Missing) == a.Branches:
		return "No keys are listed, because no branch answered."
	case a.PartlyCounted[a.By].Never > 0:
		s := fmt.Sprintf("No key has any %s, which some branches do not count.", a.By)
		if slices.Contains([]string{"bytes_saved", "misses", "bytes_missed"}, a.By) {
			s += " A log without a cache status counts only requests: rank by those, or add the status to the log's format."
		}
		return s
	case q.Prefix != "":
		return fmt.Sprintf("No key that starts with %s has any %s%s. A key from a log with hosts starts with its host, as in shop.example/img/.", q.Prefix, a.By, window)
	case window != "":
		return fmt.Sprintf("No key has any %s in this window. Try a longer one.", a.By)
	}
	return fmt.Sprintf("No key has any %s yet. See that the branches are being fed.", a.By)
}
