package question

import (
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
)

// addWindowShares says, of each branch that did not answer, how much of the window so far its
// snapshot covers. A window without a start has no such share.
func addWindowShares(missing []client.Missing, selection item.Selection, parts []answerPart, asked time.Time) {
	since, until := time.Unix(selection.Since, 0), asked
	if end := time.Unix(selection.Until, 0); selection.Until != 0 && end.Before(asked) {
		until = end
	}
	if selection.Since == 0 || !since.Before(until) {
		return
	}
	for i, m := range missing {
		if m.Answered() {
			continue
		}
		var share float64
		if p := partOf(parts, m.Branch); p != nil {
			share = p.takenAt.Sub(since).Seconds() / until.Sub(since).Seconds()
		}
		missing[i].WindowShare = new(min(max(share, 0), 1))
	}
}
