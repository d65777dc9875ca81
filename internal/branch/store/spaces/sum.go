package spaces

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"weak"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// A Sum has every counter of a selection's items, over the batches of one window.
// Its keys stay front-coded, since in full they can take hundreds of times the room of their space.
type Sum struct {
	// items are in order of id.
	items []summed
	// rows has the items' keys and values. The key at each offset in whole shares nothing with the one before it.
	rows  rows
	whole []uint32
	// Of the counts that have lost their names and are in no item, inside is surely the selection's, and doubtful may be.
	inside, doubtful values
	// Uncounted means that the window has batches which left the space out, and none which named it.
	Uncounted bool
	// Straddled means that an end of the window is no edge, so that the sum has other batches too.
	Straddled bool
}

// summed has an item's id, and the offsets of its key and its values in the rows.
type summed struct {
	id          item.ID
	key, values uint32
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

// SumBytes estimates the most memory that a sum and so many of its tables take. The shortest row has five bytes.
func (h *History) SumBytes(q Query, tables int) (bytes int) {
	for _, s := range h.spaces[q.Keys.Space].slices {
		if s.batches.Overlaps(q.Since, q.Until) {
			bytes += len(s.rows)
		}
	}
	return bytes * (10 + 2*tables)
}

// Sum adds up a query. It calls pace between the steps of its work.
func (h *History) Sum(q Query, secret item.Secret, pace func()) *Sum {
	r := h.sums
	r.mu.Lock()
	sum := r.sums[q].Value()
	r.mu.Unlock()
	if sum != nil {
		return sum
	}
	sum = h.addUp(q, secret, pace)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sums == nil || len(r.sums) == mostRecentSums {
		r.sums = map[Query]weak.Pointer[Sum]{}
	}
	r.sums[q] = weak.Make(sum)
	return sum
}

const (
	// pacedRows take about 100 µs.
	pacedRows = 1 << 10
	// A sum stores a key whole once wholeEvery bytes of front-coded ones have come since the last, and at least as many as the key has.
	wholeEvery = 512
)

func (h *History) addUp(q Query, secret item.Secret, pace func()) *Sum {
	sum, matcher, prefix := new(Sum), q.Keys.Matcher(), []byte(q.Keys.Prefix)
	var named, leftOut item.CounterSet
	var lists []rows
	for _, s := range h.spaces[q.Keys.Space].slices {
		if s.batches.Overlaps(q.Since, q.Until) {
			sum.Straddled = sum.Straddled || len(s.rows) > 0 && (s.batches[0] <= q.Since || s.batches[1] > q.Until)
			named, leftOut, lists = named|s.named, leftOut|s.leftOut, append(lists, s.rows)
		}
	}
	sum.Uncounted = named == 0 && leftOut != 0

	// The keys of a group are mostly neighbours, so an item is written only when another follows it.
	var w writer
	var key []byte
	var total values
	var wholeEnd int // of the last whole key
	flush := func() {
		if len(key) == 0 {
			return
		}
		at := uint32(len(w.rows))
		if n := len(sum.whole); n == 0 || len(w.rows)-wholeEnd > max(wholeEvery, len(key)) {
			sum.whole, w.last, wholeEnd = append(sum.whole, at), w.last[:0], len(w.rows)+len(key)
		}
		w.addKey(key)
		sum.items = append(sum.items, summed{secret.ID(key), at, uint32(len(w.rows))})
		w.rows = total.appendTo(w.rows)
	}
	add := func(next []byte, v *values) {
		if !bytes.Equal(key, next) {
			flush()
			key, total = append(key[:0], next...), values{}
		}
		total.add(v)
	}
	for c, read := sumOf(lists, pace).cursor(), 1; c.next(); read++ {
		if read%pacedRows == 0 {
			pace()
		}
		directory, isRemainder := bytes.CutSuffix(c.key, []byte(remainderMark))
		switch within := bytes.HasPrefix(directory, prefix); {
		case !isRemainder && !matcher.Keeps(c.key):
		case isRemainder && (!within || q.Keys.Filter != item.Filter{}):
			if within || bytes.HasPrefix(prefix, directory) {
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
	flush()
	sum.rows = w.rows
	sum.sort()
	return sum
}

// sumOf adds up lists of rows by halves, so that few rows are copied often.
func sumOf(lists []rows, pace func()) rows {
	if len(lists) == 0 {
		return nil
	} else if len(lists) == 1 {
		return lists[0]
	}
	a, b := sumOf(lists[:len(lists)/2], pace), sumOf(lists[len(lists)/2:], pace)
	pace()
	return a.plus(b)
}

// sort puts the items in order, and joins the parts of any group whose keys were not neighbours.
func (s *Sum) sort() {
	slices.SortFunc(s.items, func(a, b summed) int { return a.id.Compare(b.id) })
	joined := s.items[:0]
	for _, it := range s.items {
		if n := len(joined) - 1; n >= 0 && joined[n].id == it.id {
			total, more := s.valuesOf(joined[n]), s.valuesOf(it)
			total.add(&more)
			joined[n].values, s.rows = uint32(len(s.rows)), total.appendTo(s.rows)
		} else {
			joined = append(joined, it)
		}
	}
	s.items = joined
}

func (s *Sum) valuesOf(it summed) values {
	c := cursor{coded: s.rows[it.values:]}
	c.decode()
	return c.values
}

func (s *Sum) keyOf(it summed) string {
	from := s.whole[sort.Search(len(s.whole), func(i int) bool { return s.whole[i] > it.key })-1]
	c := cursor{Decoder: coding.Decoder{Rest: s.rows[from:]}}
	for len(s.rows)-len(c.Rest) <= int(it.key) && c.nextKey() {
	}
	return string(c.key)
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
		value := s.valuesOf(it)[counter]
		total += value
		ok = ok && value < tooLarge && total >= value
	}
	return total, item.LevelAbove(s.doubtful[counter]), ok
}
