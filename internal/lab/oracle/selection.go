package oracle

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Selection says which keys a question is about, and how they are grouped. The fields are those of client.Question.
type Selection struct {
	Prefix                    string
	Contains, Exclude, Suffix []string
	Depth                     int
}

// SelectionOf returns a question's selection.
func SelectionOf(q client.Question) Selection {
	return Selection{q.Prefix, q.Contains, q.Exclude, q.Suffix, q.Depth}
}

func (s Selection) String() string {
	return fmt.Sprintf("%q %q %q %q %d", s.Prefix, s.Contains, s.Exclude, s.Suffix, s.Depth)
}

// Keeps reports whether a key has the prefix and passes the filters.
func (s Selection) Keeps(key string) bool {
	if !strings.HasPrefix(key, s.Prefix) {
		return false
	}
	for _, text := range s.Contains {
		if !strings.Contains(key, text) {
			return false
		}
	}
	for _, text := range s.Exclude {
		if strings.Contains(key, text) {
			return false
		}
	}
	return len(s.Suffix) == 0 || slices.ContainsFunc(s.Suffix, func(text string) bool { return strings.HasSuffix(key, text) })
}

// Group returns the group of a key that is kept, or "" if the key is ranked by itself.
func (s Selection) Group(key string) string {
	slashes := 0
	for i := len(s.Prefix); i < len(key) && slashes < s.Depth; i++ {
		if key[i] != '/' {
			continue
		}
		slashes++
		if slashes == s.Depth {
			return key[:i+1]
		}
	}
	return ""
}

// ranksAlone reports whether a key is kept and is in no group.
func (s Selection) ranksAlone(key string) bool { return s.Keeps(key) && s.Group(key) == "" }

// censusesFor returns those of the trials that have groups or sources, and a function that gives each its Count for each counter.
// Trials of one selection and counter share a census, whatever their windows.
func censusesFor(trials []*trial) (_ []Census, give func([][]Count)) {
	type question struct{ counter, selection string }
	byQuestion := map[question][]*trial{}
	for _, t := range trials {
		if t.Depth == 0 && t.Sources == nil {
			continue
		}
		t.counts = map[string]Count{}
		for _, counter := range append([]string{t.By}, t.Also...) {
			q := question{counter, t.Selection.String()}
			byQuestion[q] = append(byQuestion[q], t)
		}
	}
	questions := slices.Collect(maps.Keys(byQuestion))
	censuses := make([]Census, len(questions))
	for n, q := range questions {
		censuses[n] = Census{Counter: slices.Index(workload.CounterNames[:], q.counter), Selection: byQuestion[q][0].Selection}
		for _, t := range byQuestion[q] {
			censuses[n].Spans = append(censuses[n].Spans, t.Snapshots.Spans)
		}
	}
	return censuses, func(results [][]Count) {
		for n, q := range questions {
			for row, t := range byQuestion[q] {
				t.counts[q.counter] = results[n][row]
			}
		}
	}
}

// sourceDigits is how near to the truth a source's traffic must be, as a share of it.
const sourceDigits = 1e-6

// checkSources holds each source against the traffic of those of its branches that are not missing.
func (t *trial) checkSources() {
	for label, values := range t.Sources {
		want := map[string]client.Source{}
		for _, b := range t.Branches {
			s := want[values[b]]
			s.Branches++
			if t.Snapshots.Missing[b] {
				s.Missing++
			} else {
				s.Traffic += float64(t.counts[t.By].Traffic[b])
			}
			want[values[b]] = s
		}
		given := t.Answer.Sources[label]
		if len(given) != len(want) || !slices.IsSortedFunc(given, func(a, b client.Source) int { return cmp.Compare(b.Traffic, a.Traffic) }) {
			t.faultf("it must have %d sources by %s, with the most first", len(want), label)
		}
		for _, got := range given {
			s, known := want[got.Value]
			delete(want, got.Value)
			if !known || got.Branches != s.Branches || got.Missing != s.Missing || math.Abs(got.Traffic-s.Traffic) > sourceDigits*s.Traffic {
				t.faultf("the source %+v has %d branches, %d of them missing, and a traffic of %g", got, s.Branches, s.Missing, s.Traffic)
			}
		}
	}
}
