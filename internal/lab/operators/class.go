package operators

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

const (
	// LargestSmall is the largest k of a small question.
	LargestSmall = 100
	// FamiliarFor is how long an answer makes its view familiar.
	FamiliarFor = time.Hour
)

// The classes of question.
const (
	FamiliarSmall  = "familiar, small"
	FamiliarLarge  = "familiar, large"
	FirstTimeSmall = "first-time, small"
	FirstTimeLarge = "first-time, large"
	// All panels are small.
	FamiliarPanel  = "familiar panel"
	FirstTimePanel = "first-time panel"
	// So are the analysts' questions. One with both a filter and a depth is grouped.
	FamiliarFiltered  = "familiar, filtered"
	FirstTimeFiltered = "first-time, filtered"
	FamiliarGrouped   = "familiar, grouped"
	FirstTimeGrouped  = "first-time, grouped"
	FamiliarWidened   = "familiar, widened"
	FirstTimeWidened  = "first-time, widened"
	KeyHistory        = "history"
)

// Classes is the order in which classes are reported.
var Classes = []string{
	FamiliarSmall, FamiliarLarge, FirstTimeSmall, FirstTimeLarge, FamiliarPanel, FirstTimePanel,
	FamiliarFiltered, FirstTimeFiltered, FamiliarGrouped, FirstTimeGrouped, FamiliarWidened, FirstTimeWidened, KeyHistory,
}

// ViewName names a question's counter, keys, branches and window. A sliding window keeps its name as it moves.
func ViewName(q client.Question) string {
	name := q.By
	if q.Prefix != "" {
		name += " under " + q.Prefix
	}
	if len(q.Contains) > 0 {
		name += fmt.Sprintf(" with %q", q.Contains)
	}
	if len(q.Exclude) > 0 {
		name += fmt.Sprintf(" without %q", q.Exclude)
	}
	if len(q.Suffix) > 0 {
		name += fmt.Sprintf(" ending in %q", q.Suffix)
	}
	if q.Depth > 0 {
		name += fmt.Sprint(" at depth ", q.Depth)
	}
	if len(q.Where) > 0 {
		name += " in " + strings.ReplaceAll(strings.Join(slices.Sorted(slices.Values(q.Where)), ","), "region=", "")
	}
	if q.Last > 0 {
		name += " last " + q.Last.String()
	}
	if q.Widen {
		name += " widened"
	}
	if !q.Since.IsZero() {
		name += " since " + q.Since.UTC().Format(time.DateTime)
	}
	if !q.Until.IsZero() {
		name += " until " + q.Until.UTC().Format(time.DateTime)
	}
	return name
}

// Covers reports whether a question is about the branches of a region.
func Covers(q client.Question, region string) bool {
	return len(q.Where) == 0 || slices.Contains(q.Where, "region="+region)
}

// A History classes questions by what the operators have been answered, and not
// by what the coordinator says that it remembers. Tell it of events in the order
// in which they happen. The zero History has had no answer.
type History struct {
	// answered holds, for each view and k, the time of the last answer.
	answered map[string]map[int]time.Time
}

// Answered notes that a question got an answer, exact or not. A refusal is no answer.
func (h *History) Answered(q client.Question, now time.Time) {
	if h.answered == nil {
		h.answered = map[string]map[int]time.Time{}
	}
	view := ViewName(q)
	if h.answered[view] == nil {
		h.answered[view] = map[int]time.Time{}
	}
	h.answered[view][q.K] = now
}

// Familiar reports whether a question's view was answered within FamiliarFor, at its k or a larger one.
func (h *History) Familiar(q client.Question, now time.Time) bool {
	for k, at := range h.answered[ViewName(q)] {
		if k >= q.K && now.Sub(at) <= FamiliarFor {
			return true
		}
	}
	return false
}

// Class returns the class of a question that is asked now.
func (h *History) Class(q client.Question, now time.Time) string {
	familiar, firstTime := FamiliarSmall, FirstTimeSmall
	switch {
	case q.Depth > 0:
		familiar, firstTime = FamiliarGrouped, FirstTimeGrouped
	case len(q.Contains)+len(q.Exclude)+len(q.Suffix) > 0:
		familiar, firstTime = FamiliarFiltered, FirstTimeFiltered
	case q.Widen:
		familiar, firstTime = FamiliarWidened, FirstTimeWidened
	case q.K > LargestSmall:
		familiar, firstTime = FamiliarLarge, FirstTimeLarge
	}
	if h.Familiar(q, now) {
		return familiar
	}
	return firstTime
}

// PanelClass is Class for a question that a dashboard sends.
func (h *History) PanelClass(q client.Question, now time.Time) string {
	if h.Familiar(q, now) {
		return FamiliarPanel
	}
	return FirstTimePanel
}
