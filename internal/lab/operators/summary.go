package operators

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"time"
)

// MinForP99 is the fewest questions from which a p99 is given.
const MinForP99 = 1000

// A Figure is a measurement that may be infinite, which in JSON is null.
type Figure float64

// Infinite is the wait of a question that got nothing of use.
var Infinite = Figure(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(f))
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Figure) UnmarshalJSON(text []byte) error {
	*f = Infinite // which null leaves alone
	return json.Unmarshal(text, (*float64)(f))
}

// An Outcome is what came of one question.
type Outcome struct {
	// Due is when it should have been sent, however late it really was, and Done when its reply came.
	Due, Done time.Time
	// A question that was neither Answered nor Refused (HTTP 429) failed.
	Answered, Refused bool
	Exact, Wrong      bool
	// Faults is whether any branch that it was about had a fault. So many were Healthy, and the answer has LeftOut so many of those.
	Faults           bool
	Healthy, LeftOut int
	Rounds           int
	// Rows counts the answer's items, and Certain those proven to be in the top k.
	Rows, Certain int
}

// Wait returns the seconds that the outcome counts as. Giving up is not fast: it is
// infinite unless the answer is right, and exact or else excused by a fault. No fault excuses leaving out over 0.1% of the healthy branches.
func (o Outcome) Wait() Figure {
	if !o.Answered || o.Wrong || !o.Exact && !o.Faults || 1000*o.LeftOut > o.Healthy {
		return Infinite
	}
	return Figure(o.Done.Sub(o.Due).Seconds())
}

// A Summary sums up the questions of one class. Times are in seconds, and shares from 0 to 1.
type Summary struct {
	Questions int `json:"questions"`
	Failed    int `json:"failed"`
	Refused   int `json:"refused"`
	// RefusalP50 and RefusalWorst say how long the refusals took to come.
	RefusalP50   float64 `json:"refusal_p50"`
	RefusalWorst float64 `json:"refusal_worst"`

	P50 Figure `json:"p50"`
	// P99 is left out below MinForP99 questions.
	P99   *Figure `json:"p99,omitempty"`
	Worst Figure  `json:"worst"`
	// P90 and RoughP99 are given however few the questions are. UsefulP99 is of the finite waits alone.
	P90       Figure `json:"p90"`
	RoughP99  Figure `json:"rough_p99"`
	UsefulP99 Figure `json:"useful_p99"`
	// Useful counts the answers whose wait is finite, and WorstUseful is the longest of those waits.
	Useful          int     `json:"useful"`
	WorstUseful     float64 `json:"worst_useful"`
	UsefulPerSecond float64 `json:"useful_per_second"`

	// Exact is a share of the questions, Rounds[n] the share of answers that took
	// n rounds, and Certain a share of the answers' Rows.
	Exact   float64    `json:"exact"`
	Rounds  [4]float64 `json:"rounds"`
	Certain float64    `json:"rows_certain"`
	Rows    int        `json:"rows"`
}

// Summarize sums up questions that were due between two times. Useful answers
// that come after the end lengthen the period over which their rate is taken.
func Summarize(outcomes []Outcome, from, to time.Time) Summary {
	s := Summary{Questions: len(outcomes)}
	var waits []Figure
	var refusals []float64
	var answers, exact, rows, certain int
	var rounds [len(s.Rounds)]int
	for _, o := range outcomes {
		wait := o.Wait()
		waits = append(waits, wait)
		switch {
		case o.Answered:
			answers, rows, certain = answers+1, rows+o.Rows, certain+o.Certain
			rounds[min(max(o.Rounds, 0), len(rounds)-1)]++
			if o.Exact {
				exact++
			}
		case o.Refused:
			refusals = append(refusals, o.Done.Sub(o.Due).Seconds())
		default:
			s.Failed++
		}
		if wait != Infinite {
			s.Useful, s.WorstUseful = s.Useful+1, max(s.WorstUseful, float64(wait))
			if o.Done.After(to) {
				to = o.Done
			}
		}
	}
	s.Refused, s.RefusalP50, s.RefusalWorst = len(refusals), Quantile(refusals, .5), Quantile(refusals, 1)
	s.P50, s.Worst = Quantile(waits, .5), Quantile(waits, 1)
	s.P90, s.RoughP99 = Quantile(waits, .9), Quantile(waits, .99)
	s.UsefulP99 = Quantile(waits[:s.Useful], .99)
	if len(waits) >= MinForP99 {
		s.P99 = new(s.RoughP99)
	}
	if to.After(from) {
		s.UsefulPerSecond = float64(s.Useful) / to.Sub(from).Seconds()
	}
	share := func(part, whole int) float64 { return float64(part) / float64(max(1, whole)) }
	s.Exact, s.Certain, s.Rows = share(exact, s.Questions), share(certain, rows), rows
	for i, n := range rounds {
		s.Rounds[i] = share(n, answers)
	}
	return s
}

// Quantile returns the least value that a share q of the values do not exceed. It sorts them.
func Quantile[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[max(0, int(math.Ceil(q*float64(len(values))-1e-9))-1)]
}
