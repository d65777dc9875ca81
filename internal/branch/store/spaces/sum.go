package spaces

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"weak"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/sorted"
)

// A Sum has every counter of a selection's items, over the batches of one window.
type Sum struct {
	// items are in order of id. Each has a value for each counter, from its place on.
	items  []summed
	values []uint64
	// Of the counts that have lost their names and are in no item, inside is surely the selection's, and doubtful may be.
	inside, doubtful values
	// Uncounted means that the window has batches which left the space out, and none which named it.
	Uncounted bool
	// Straddled means that an end of the window is no edge, so that the sum has other batches too.
	Straddled bool
}

type summed struct {
	id    item.ID
	key   string
	place int
}

// A Query is a selection with its window turned into the batches Since+1 to Until. Both must be edges.
type Query struct {
	// Keys has neither a counter nor a window.
	Keys         item.Selection
	Since, Until uint64
}

// recentSums lets a read's tables, one for each counter, share their sum. It keeps none from being collected.
type recentSums struct {
	mu   sync.Mutex
	sums map[Query]weak.Pointer[Sum]
}

const mostRecentSums = 64

// Sum adds up a query in so many counters. It calls pace between the steps of its work.
func (h *History) Sum(q Query, counters int, secret item.Secret, pace func()) *Sum {
	r := h.sums
	r.mu.Lock() // one sum at a time, since that of a full space takes tens of megabytes
	defer r.mu.Unlock()
	sum := r.sums[q].Value()
	if sum != nil {
		return sum
	}
	sum = h.addUp(q, counters, secret, pace)
	if r.sums == nil || len(r.sums) == mostRecentSums {
		r.sums = map[Query]weak.Pointer[Sum]{}
	}
	r.sums[q] = weak.Make(sum)
	return sum
}

// pacedRows take about 100 µs.
const pacedRows = 1 << 10

func (h *History) addUp(q Query, counters int, secret item.Secret, pace func()) *Sum {
	sum, matcher, places := new(Sum), q.Keys.Matcher(), map[string]int{}
	add := func(key []byte, v *values) {
		place, known := places[string(key)]
		if !known {
			place = len(sum.values)
			sum.items, sum.values = append(sum.items, summed{secret.ID(key), string(key), place}), append(sum.values, make([]uint64, counters)...)
			places[sum.items[len(sum.items)-1].key] = place
		}
		for c, value := range v[:counters] {
			sum.values[place+c] = min(sum.values[place+c]+value, tooLarge)
		}
	}
	var named, leftOut item.CounterSet
	read, prefix := 0, q.Keys.Prefix
	for _, s := range h.spaces[q.Keys.Space].slices {
		if !s.batches.Overlaps(q.Since, q.Until) {
			continue
		}
		sum.Straddled = sum.Straddled || len(s.rows) > 0 && (s.batches[0] <= q.Since || s.batches[1] > q.Until)
		named, leftOut = named|s.named, leftOut|s.leftOut
		for c := s.rows.cursor(); c.next(); {
			read++
			if read%pacedRows == 0 {
				pace()
			}
			directory, isRemainder := bytes.CutSuffix(c.key, []byte(remainderMark))
			switch within := strings.HasPrefix(string(directory), prefix); {
			case !isRemainder && !matcher.Keeps(c.key):
			case isRemainder && (!within || q.Keys.Filter != item.Filter{}):
				if within || strings.HasPrefix(prefix, string(directory)) {
					sum.doubtful.add(&c.values)
				}
			case matcher.Group(directory) != nil: // every key of a remainder is in the group of its directory
				add(matcher.Group(directory), &c.values)
			case isRemainder:
				sum.inside.add(&c.values)
			default:
				add(c.key, &c.values)
			}
		}
	}
	sum.Uncounted = named == 0 && leftOut != 0
	slices.SortFunc(sum.items, func(a, b summed) int { return a.id.Compare(b.id) })
	return sum
}

// Table returns one counter of the items. It fails if some value is above item.MaxValue.
func (s *Sum) Table(counter int) (t sorted.Table, ok bool) {
	for _, it := range s.items {
		if value := s.values[it.place+counter]; value == tooLarge {
			return nil, false
		} else if value > 0 {
			t = append(t, proof.Entry{ID: it.id, Value: value, Key: it.key})
		}
	}
	return t, true
}

// Unnamed bounds what any one item may have of a counter beyond its value.
func (s *Sum) Unnamed(counter int) item.Level {
	return item.LevelAbove(s.inside[counter] + s.doubtful[counter])
}

// Total returns the sum of a counter over all of the selection's keys, named or not, and bounds what that
// may lack. It fails if any part of it has passed item.MaxValue.
func (s *Sum) Total(counter int) (total uint64, lacks item.Level, ok bool) {
	total, ok = s.inside[counter], s.inside[counter] < tooLarge
	for _, it := range s.items {
		value := s.values[it.place+counter]
		total += value
		ok = ok && value < tooLarge && total >= value
	}
	return total, item.LevelAbove(s.doubtful[counter]), ok
}
