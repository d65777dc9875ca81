package oracle

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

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

// A kind is keys that some selections all treat alike.
type kind struct {
	// number is from 0, and key is one of the kind.
	number int
	key    string
	// alone has the places of the selections that rank the keys by themselves.
	alone []int
}

func newSorter(w *workload.Workload, selections []Selection) *workload.Sorter[kind] {
	var prefixes, texts []string
	for _, s := range selections {
		prefixes, texts = append(prefixes, s.Prefix), slices.Concat(texts, s.Contains, s.Exclude, s.Suffix)
	}
	kinds := 0
	return workload.NewSorter(w, prefixes, texts, func(key string) kind {
		k := kind{number: kinds, key: key}
		for n, s := range selections {
			if s.ranksAlone(key) {
				k.alone = append(k.alone, n)
			}
		}
		kinds++
		return k
	})
}

// A Census asks for the sums of all of a selection's keys, by group and by branch.
type Census struct {
	Counter   int
	Selection Selection
	// Each row of Spans has an entry for each branch.
	Spans [][]Span
}

// A Count answers one row of a Census.
type Count struct {
	// Groups leaves out the keys that are ranked by themselves.
	Groups map[string]uint64
	// Traffic has an entry for each branch.
	Traffic []uint64
}

// takeCensuses replays each branch once, keeps running sums for each census, and
// stops at the ends of every span: to subtract the sums at its start and to add those at its end.
func (o Oracle) takeCensuses(ctx context.Context, censuses []Census) ([][]Count, error) {
	var mu sync.Mutex
	results := make([][]Count, len(censuses))
	for n, census := range censuses {
		for range census.Spans {
			results[n] = append(results[n], Count{map[string]uint64{}, make([]uint64, len(o.Workload.Branches))})
		}
	}
	selections := make([]Selection, len(censuses))
	for n, census := range censuses {
		selections[n] = census.Selection
	}
	sorter := newSorter(o.Workload, selections)
	err := o.eachBranch(ctx, func(_, i int, c *counts) {
		seq, stops := o.stopsAt(i, len(censuses), func(n int) [][]Span { return censuses[n].Spans })
		// The keys that are in no group are summed under "".
		sums := make([]map[string]uint64, len(censuses))
		for n := range sums {
			sums[n] = map[string]uint64{}
		}
		// Rows are first summed by their kinds, of which there are far fewer. met has those since the last stop.
		var byKind []workload.Values
		var met []*kind
		for _, s := range stops {
			for ; seq < s.seq; seq++ {
				c.rows = o.Workload.AppendBatch(c.rows[:0], c.branch, seq+1)
				for _, u := range c.rows {
					k := sorter.Of(u.Item)
					byKind = reaching(byKind, k.number)
					if byKind[k.number] == (workload.Values{}) {
						met = append(met, k)
					}
					byKind[k.number].Add(u.Values, 1)
				}
			}
			for _, k := range met {
				for n := range censuses {
					if c := &censuses[n]; c.Selection.Keeps(k.key) {
						sums[n][c.Selection.Group(k.key)] += byKind[k.number][c.Counter]
					}
				}
				byKind[k.number] = workload.Values{}
			}
			met = met[:0]
			result := results[s.request][s.row]
			mu.Lock()
			var traffic uint64
			for group, sum := range sums[s.request] {
				traffic += sum
				if group != "" {
					result.Groups[group] += s.factor() * sum
				}
			}
			for _, b := range s.branches {
				result.Traffic[b] += s.sign * traffic
			}
			mu.Unlock()
		}
	})
	return results, err
}

// count gives each trial that has groups or sources its Count for each counter, over the whole fleet.
// Trials of one selection and counter share a census, whatever their windows.
func (o Oracle) count(ctx context.Context, trials []*trial) error {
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
	if len(questions) == 0 {
		return nil
	}
	censuses := make([]Census, len(questions))
	for n, q := range questions {
		censuses[n] = Census{Counter: slices.Index(workload.CounterNames[:], q.counter), Selection: byQuestion[q][0].Selection}
		for _, t := range byQuestion[q] {
			censuses[n].Spans = append(censuses[n].Spans, t.Snapshots.Spans)
		}
	}
	results, err := o.takeCensuses(ctx, censuses)
	for n, q := range questions {
		for row, t := range byQuestion[q] {
			t.counts[q.counter] = results[n][row]
		}
	}
	return err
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
