package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// answeredFigures recounts what an incomplete answer says of the branches that answered.
func (j *judge) answeredFigures(x *Exchange, spans []span) []finding {
	if x.Answer.Answered == nil && !slices.ContainsFunc(x.Answer.Items, func(it client.Item) bool { return it.CertainAmongAnswered }) {
		return nil
	}
	return []finding{{Answered, j.answeredFlaw(x, spans)}}
}

// topOver returns the totals by name and the top k of the branches that pass a test.
func (j *judge) topOver(x *Exchange, spans []span, counts func(branch string) bool) (totals map[string]uint64, top []string) {
	var some []span
	for _, s := range spans {
		if counts(j.Branches[s.branch]) {
			some = append(some, s.named())
		}
	}
	totals = j.items(x.Question, some, slices.Index(counters[:], x.Question.By))
	maps.DeleteFunc(totals, func(_ string, total uint64) bool { return total == 0 })
	top = slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), strings.Compare(a, b)) })
	return totals, top[:min(x.Question.K, len(top))]
}

func (j *judge) answeredFlaw(x *Exchange, spans []span) string {
	a := x.Answer
	_, sound := j.topOver(x, spans, func(branch string) bool {
		return !slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Branch == branch })
	})
	for _, it := range a.Items {
		if it.CertainAmongAnswered && !slices.Contains(sound, it.Key) {
			return fmt.Sprintf("%.60q is called certain among the branches that are not missing, and is not in their top %d", it.Key, a.K)
		}
	}
	t := a.Answered
	if t == nil {
		return ""
	}
	if away := len(slices.DeleteFunc(slices.Clone(a.Missing), client.Missing.Answered)); t.Branches != a.Branches-away {
		return fmt.Sprintf("it says that %d of %d branches answered, and lists %d that did not", t.Branches, a.Branches, away)
	}
	totals, top := j.topOver(x, spans, func(branch string) bool { return !x.lacks(branch) })
	// A full branch leaves the list unproven, but excuses nothing of what was counted by name.
	closed := t.Proven || !mayBeOpen(a)
	for _, it := range a.Items {
		share, total := it.AmongAnswered, client.Count(totals[it.Key])
		inTop := slices.Contains(top, it.Key)
		switch {
		case share == nil || share.Upper == nil || it.NeededToDisplace == nil:
			return fmt.Sprintf("%.60q lacks its figures among the branches that answered", it.Key)
		case total < share.Lower || total > *share.Upper || t.Proven && inTop && share.Lower != *share.Upper || closed && inTop && share.Lower != total:
			return fmt.Sprintf("%.60q is given as %d to %d among the branches that answered, and is %d", it.Key, share.Lower, *share.Upper, total)
		case *it.NeededToDisplace > total-min(total, t.UnlistedUpper) || t.NeededToChange > *it.NeededToDisplace:
			return fmt.Sprintf("%.60q has %d, so an unlisted key may need less than %d to displace it", it.Key, total, *it.NeededToDisplace)
		case a.Unverified != nil && it.CertainAmongAnswered:
			return fmt.Sprintf("%.60q is called certain among the branches that answered, in an unverified answer", it.Key)
		case a.Unverified == nil && t.Proven && inTop && t.Branches == a.Covered() && !it.CertainAmongAnswered:
			return fmt.Sprintf("%.60q is in a proven list, and is not called certain among the branches that answered", it.Key)
		}
		delete(totals, it.Key)
	}
	for key, total := range totals {
		if total > uint64(t.UnlistedUpper) || closed && slices.Contains(top, key) {
			return fmt.Sprintf("%.60q has %d among the branches that answered, and is not listed (proven: %t, bound: %d)", key, total, t.Proven, t.UnlistedUpper)
		}
	}
	if !t.Proven && closed && !slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Full }) {
		return "the branches that answered had every round that they needed, and their top is not proven"
	}
	return j.overflowFlaw(x, spans)
}

// overflowFlaw holds the upper bounds among the branches that answered against all that those were sent, with or without room for its name.
func (j *judge) overflowFlaw(x *Exchange, spans []span) string {
	a := x.Answer
	uppers := map[string]client.Count{}
	for _, it := range a.Items {
		uppers[it.Key] = *it.AmongAnswered.Upper
	}
	spans = slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return x.lacks(j.Branches[s.branch]) })
	for key, total := range j.items(x.Question, spans, slices.Index(counters[:], x.Question.By)) {
		upper, listed := uppers[key]
		if !listed {
			upper = a.Answered.UnlistedUpper
		}
		if total > uint64(upper) {
			return fmt.Sprintf("%.60q has had %d among the branches that answered, and is bounded by %d", key, total, upper)
		}
	}
	return ""
}

// mayBeOpen reports whether the proof was over budget, or some branch may have been lost after the first round.
func mayBeOpen(a *client.Answer) bool {
	if slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Reason == client.OverBudget && !m.Full }) {
		return true
	}
	if a.Explain == nil || a.Rounds < 2 {
		return a.Rounds > 1
	}
	return slices.ContainsFunc(a.Explain.Rounds[1:], func(r client.Round) bool { return r.Answered < r.Asked })
}
