package oracle

import (
	"slices"

	"github.com/fernway/treetop/client"
)

// An incomplete answer also answers its question for just the branches that answered. Those
// claims are put in the form of an answer of their own, and go through the same replays.

// checkTurnout holds what an answer says of the branches that answered against the rules that need no counts.
func (t *trial) checkTurnout() {
	a := t.Answer
	if (a.Answered != nil) != (len(a.Missing) > 0) {
		t.faultf("it must say who answered just when some branch is missing")
	}
	if a.Answered == nil {
		return
	}
	away := slices.DeleteFunc(slices.Clone(a.Missing), client.Missing.Answered)
	if a.Answered.Branches != len(t.Branches)-len(away) {
		t.faultf("it says that %d of %d branches answered, and lists %d that did not", a.Answered.Branches, len(t.Branches), len(away))
	}
	for _, row := range a.Items {
		switch share := row.AmongAnswered; {
		case share == nil || share.Upper == nil || row.NeededToDisplace == nil:
			t.faultf("%q lacks its figures among the branches that answered", row.Key)
		case *row.NeededToDisplace > share.Lower-min(share.Lower, a.Answered.UnlistedUpper) || a.Answered.NeededToChange > *row.NeededToDisplace:
			t.faultf("an unlisted key may need less to displace %q than the answer says", row.Key)
		}
	}
}

// amongAnswered returns the trials of an incomplete answer's claims on fewer branches. They share its verdict.
func (o Oracle) amongAnswered(t *trial) []*trial {
	a := t.Answer
	if a.Answered == nil {
		return nil
	}
	totals, certain := o.without(t, slices.DeleteFunc(slices.Clone(a.Missing), client.Missing.Answered)), o.without(t, a.Missing)
	totals.Answer.UnlistedUpper = &a.Answered.UnlistedUpper
	for _, row := range a.Items {
		share := *row.AmongAnswered
		totals.Answer.Items = append(totals.Answer.Items, client.Item{Key: row.Key, Lower: share.Lower, Upper: share.Upper})
		certain.Answer.Items = append(certain.Answer.Items, client.Item{Key: row.Key, Certain: row.CertainAmongAnswered})
	}
	totals.cut = min(uint64(a.Answered.UnlistedUpper), noCut-1) + 1
	for i, row := range a.Items {
		own := &totals.Answer.Items[i]
		// Unless a missing branch has answered, both kinds of claim are about the same branches.
		own.Certain = own.Lower > 0 && a.Answered.Proven || row.CertainAmongAnswered && a.Answered.Branches == a.Covered()
		if own.Certain {
			totals.cut = min(totals.cut, max(1, uint64(own.Lower)))
		}
	}
	if a.Answered.Proven {
		totals.checkProven()
	}
	if a.Answered.Branches == a.Covered() {
		return []*trial{totals}
	}
	// The answer has no figures for these branches. Half of those that it has finds most rivals, and a cut that is too high finds no false fault.
	certain.cut = max(1, totals.cut/2)
	return []*trial{totals, certain}
}

// checkProven requires totals, and that a list with room leaves nothing out.
func (t *trial) checkProven() {
	counted := 0
	for _, row := range t.Answer.Items {
		if row.Lower > 0 {
			counted++
		}
		if row.Lower > 0 && row.Lower != *row.Upper {
			t.faultf("the list is called proven, but %q has no total", row.Key)
		}
	}
	if counted < t.K && *t.Answer.UnlistedUpper > 0 {
		t.faultf("the list is called proven, but has room for a key that may be left out")
	}
}

// without returns a trial of the same question on all but some branches, whose answer claims nothing yet.
func (o Oracle) without(t *trial, missing []client.Missing) *trial {
	gone := map[string]bool{}
	for _, m := range missing {
		gone[m.Branch] = true
	}
	part := &trial{Case: t.Case, Verdict: t.Verdict, cut: noCut, about: "among the branches that answered, "}
	part.Also, part.Sources, part.Answer = nil, nil, &client.Answer{Status: client.Incomplete}
	part.Snapshots = &Snapshots{Spans: slices.Clone(t.Snapshots.Spans)}
	for _, b := range t.Branches {
		if gone[o.Workload.Branches[b].Name] {
			part.Snapshots.Spans[b] = Span{}
		}
	}
	return part
}

func (t *trial) faultf(format string, args ...any) { t.Verdict.faultf(t.about+format, args...) }
