package answer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// addTurnout gives an incomplete answer all that its verdict proves of the branches that answered.
func (o *Outcome) addTurnout(a *client.Answer, v proof.Verdict) {
	rest := v.AnsweredRest()
	t := &client.Turnout{UnlistedUpper: client.Count(rest), Proven: v.AnsweredIsProven(), OthersShareEstimate: o.missingShare(v.Parts())}
	for b, p := range v.Parts() {
		if p.Missing {
			continue
		}
		t.Branches++
		if b < len(o.Totals) {
			t.Traffic += float64(o.Totals[b])
		}
	}
	for i, row := range v.Rows() {
		share := v.Share(row)
		needed := client.Count(share.Lower - min(share.Lower, rest))
		a.Items[i].AmongAnswered = &client.Bounds{Lower: client.Count(share.Lower), Upper: new(client.Count(share.Upper))}
		a.Items[i].NeededToDisplace = &needed
		if len(a.Items) == a.K && (i == 0 || needed < t.NeededToChange) {
			t.NeededToChange = needed
		}
	}
	a.Answered = t
}

// missingShare guesses what share of the traffic the missing branches usually carry. It goes by all
// their keys, unless their last snapshots show that they have a larger share of the selected ones.
func (o *Outcome) missingShare(parts []proof.Part) float64 {
	sizes := make([]float64, len(parts))
	var sum, known float64
	for b, size := range o.Sizes[:min(len(o.Sizes), len(parts))] {
		if size > 0 {
			sizes[b], sum, known = float64(size), sum+float64(size), known+1
		}
	}
	var missing, all, missingSelected, allSelected float64
	for b, p := range parts {
		size := cmp.Or(sizes[b], max(1, sum/max(1, known)))
		var selected float64
		if b < len(o.Totals) {
			selected = float64(o.Totals[b])
		}
		all, allSelected = all+size, allSelected+selected
		if p.Missing {
			missing, missingSelected = missing+size, missingSelected+selected
		}
	}
	return max(missing/all, missingSelected/max(1, allSelected))
}

// Loss returns a loss as an answer gives it.
func Loss(lost item.Loss) *client.Loss {
	l := &client.Loss{Until: time.Unix(lost.Until, 0).UTC()}
	if lost.Since > 0 {
		l.Since = new(time.Unix(lost.Since, 0).UTC())
	}
	return l
}

func detailLost(lost item.Loss) string {
	l, when := Loss(lost), "before"
	if l.Since != nil {
		when = "between " + l.Since.Format(time.RFC3339) + " and"
	}
	return fmt.Sprintf("batches that it took %s %s were lost and written off: the window counts all that it still has", when, l.Until.Format(time.RFC3339))
}
