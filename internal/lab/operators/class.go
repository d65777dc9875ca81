package operators

import (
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
)

// Classes is the order in which classes are reported.
var Classes = []string{FamiliarSmall, FamiliarLarge, FirstTimeSmall, FirstTimeLarge, FamiliarPanel, FirstTimePanel}

// ViewName names a question's counter, prefix, branches and window. A sliding window keeps its name as it moves.
func ViewName(q client.Question) string {
	name := q.By
	if q.Prefix != "" {
		name += " under " + q.Prefix
	}
	if len(q.Where) > 0 {
		name += " in " + strings.ReplaceAll(strings.Join(slices.Sorted(slices.Values(q.Where)), ","), "region=", "")
	}
	if q.Last > 0 {
		name += " last " + q.Last.String()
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
	switch familiar, small := h.Familiar(q, now), q.K <= LargestSmall; {
	case familiar && small:
		return FamiliarSmall
	case familiar:
		return FamiliarLarge
	case small:
		return FirstTimeSmall
	}
	return FirstTimeLarge
}

// PanelClass is Class for a question that a dashboard sends.
func (h *History) PanelClass(q client.Question, now time.Time) string {
	if h.Familiar(q, now) {
		return FamiliarPanel
	}
	return FirstTimePanel
}
