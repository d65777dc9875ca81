package tail

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// A summary is what one pass learns of a selection.
type summary struct {
	// keys counts the keys that are items by themselves, and levels counts the groups too.
	keys, levels item.Histogram
	total        float64
	largest      uint64
	groups       []entry // in id order
	// Every key above floor is in named or in unnamed. An id costs a read of the key, so only those that have been
	// needed have one: the keys above namedFloor, in id order.
	floor      uint64
	mu         sync.Mutex
	named      []entry
	unnamed    []ranked
	namedFloor uint64
}

type ranked struct {
	place
	value uint64
}

func (sum *summary) allGroups() []entry {
	if sum == nil {
		return nil
	}
	return sum.groups
}

// countAbove returns at least how many items of a histogram are above a value, and none beyond that one's level.
func countAbove(h *item.Histogram, value uint64) int {
	level := item.LevelOf(min(value, item.MaxValue))
	if level.Ceiling() > value {
		level--
	}
	return h.Above(level)
}

// above returns at least how many keys are above a threshold.
func (sum *summary) above(threshold uint64) int {
	if threshold >= sum.largest {
		return 0
	}
	return countAbove(&sum.keys, threshold)
}

// summarize returns a summary that lists at least so many of the largest keys.
func (s *Selection) summarize(depth int) (*summary, error) {
	serves := func(sum *summary) bool { return sum != nil && (depth == 0 || sum.above(sum.floor) >= depth) }
	if sum := s.summary.Load(); serves(sum) {
		return sum, nil
	}
	s.scanning.Lock()
	defer s.scanning.Unlock()
	old := s.summary.Load()
	if serves(old) {
		return old, nil
	}
	limits := &s.tail.config.Limits
	depth = max(2*depth, limits.Head)
	if s.filtered() { // a second pass would be dear
		depth = max(depth, limits.MostHead/4)
	}
	sum, sorted := new(summary), 0
	raiseFloor := func() {
		sum.floor = sum.keys.Leaving(depth, 0).Ceiling()
		sum.unnamed = slices.DeleteFunc(sum.unnamed, func(r ranked) bool { return r.value <= sum.floor })
	}
	err := s.pass(func(first place, values []uint64) {
		var total uint64
		for i, v := range values {
			if v == 0 {
				continue
			}
			sum.keys[item.LevelOf(v)]++
			total, sum.largest = total+v, max(sum.largest, v)
			if v > sum.floor {
				sum.unnamed = append(sum.unnamed, ranked{place{first.part, first.rank + uint32(i)}, v})
			}
		}
		sum.total += float64(total)
		if len(sum.unnamed) > 2*depth {
			raiseFloor()
		}
	}, func(group entry) error {
		if sorted > limits.Groups {
			return ErrTooManyGroups
		}
		sum.groups = append(sum.groups, group)
		if len(sum.groups) > sorted+max(sorted/2, limits.Head) {
			sum.addUpGroups()
			sorted = len(sum.groups)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	raiseFloor()
	sum.addUpGroups()
	if len(sum.groups) > limits.Groups {
		return nil, ErrTooManyGroups
	}
	sum.unnamed, sum.namedFloor, sum.levels = slices.Clone(sum.unnamed), sum.largest, sum.keys
	for _, group := range sum.groups {
		if group.Value > item.MaxValue {
			return nil, ErrGroupOverflow
		}
		sum.levels[item.LevelOf(group.Value)]++
		sum.total, sum.largest = sum.total+float64(group.Value), max(sum.largest, group.Value)
	}
	s.summary.Store(sum)
	s.bytes.Add(sum.bytes() - old.bytes())
	return sum, nil
}

func (sum *summary) bytes() int64 {
	if sum == nil {
		return 0
	}
	return int64(32 * (cap(sum.groups) + sum.above(sum.floor)))
}

// addUpGroups sorts the groups, and joins the parts that several runs have of one.
func (sum *summary) addUpGroups() {
	slices.SortFunc(sum.groups, func(a, b entry) int { return byID(a.Item, b.Item) })
	joined := sum.groups[:0]
	for _, group := range sum.groups {
		if n := len(joined); n > 0 && joined[n-1].ID == group.ID {
			joined[n-1].Value = addCapped(joined[n-1].Value, group.Value)
		} else {
			joined = append(joined, group)
		}
	}
	sum.groups = joined
}

// addCapped stops at twice the largest value, so that no sum wraps around.
func addCapped(a, b uint64) uint64 { return min(a+b, 2*item.MaxValue) }

// head returns in id order the keys whose values are above a threshold, unless they are too many to list.
func (s *Selection) head(threshold uint64) (entries []entry, listed bool, _ error) {
	sum, err := s.summarize(0)
	if err == nil && threshold < sum.floor {
		if sum.above(threshold) > s.tail.config.MostHead {
			return nil, false, nil
		}
		sum, err = s.summarize(sum.above(threshold))
	}
	if err != nil {
		return nil, false, err
	}
	named, err := sum.namedAbove(s.tail, threshold)
	for _, e := range named {
		if e.Value > threshold {
			entries = append(entries, e)
		}
	}
	return entries, true, err
}

// namedAbove returns in id order the keys above a threshold that is at least the floor, and perhaps others.
func (sum *summary) namedAbove(t *Tail, threshold uint64) ([]entry, error) {
	sum.mu.Lock()
	defer sum.mu.Unlock()
	if threshold >= sum.namedFloor {
		return sum.named, nil
	}
	var more []entry
	for _, r := range sum.unnamed {
		if r.value > threshold {
			more = append(more, entry{Item{Value: r.value}, r.place})
		}
	}
	err := t.eachKey(len(more), func(i int) place { return more[i].place }, func(i int, key []byte) { more[i].ID = t.config.Secret.ID(key) })
	if err != nil {
		return nil, err
	}
	sum.unnamed, sum.namedFloor = slices.DeleteFunc(sum.unnamed, func(r ranked) bool { return r.value > threshold }), threshold
	if len(more) > 0 { // readers may still have the old list
		sum.named = append(more, sum.named...)
		slices.SortFunc(sum.named, func(a, b entry) int { return byID(a.Item, b.Item) })
	}
	return sum.named, nil
}

// stream yields in id order any number of keys whose values are above a threshold. It marks them in a pass by
// rank, and then goes through the buckets.
func (s *Selection) stream(threshold uint64, fail func(error)) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		parts := s.tail.parts
		marks, cursors, records := make([]bitmap, len(parts)), make([]*bucketCursor, len(parts)), 0
		err := s.pass(func(first place, values []uint64) {
			for i, v := range values {
				if v <= threshold {
					continue
				}
				if p := parts[first.part]; marks[first.part] == nil {
					marks[first.part], cursors[first.part], records = newBitmap(p.Keys), p.bucketCursor(true), records+p.Keys
				}
				marks[first.part].set(int(first.rank) + i)
			}
		}, func(entry) error { return nil })
		var items []Item
		for step := range idSteps(records, 256) {
			items = items[:0]
			for i, c := range cursors {
				if c != nil && err == nil {
					err = c.within(step, func(id item.ID, rank int, history []byte) {
						if marks[i].has(rank) {
							items = append(items, Item{id, valueOf(history, s.Counter, s.in[i])})
						}
					})
				}
			}
			err = cmp.Or(err, s.tail.config.Read())
			if err != nil {
				fail(err)
				return
			}
			slices.SortFunc(items, byID)
			if slices.ContainsFunc(items, func(it Item) bool { return !yield(it) }) {
				return
			}
		}
	}
}

// pass reads the whole selection. It gives keys the values of each chunk by rank, with 0 for a record that is no
// item by itself. It gives group each run's part of each group. It makes one call at a time.
func (s *Selection) pass(keys func(first place, values []uint64), group func(entry) error) error {
	ranges, err := s.ranges()
	if err != nil {
		return err
	}
	turn := &s.tail.config.columnTurn
	if s.filtered() {
		turn = &s.tail.config.keysTurn
	}
	turn.Lock()
	defer turn.Unlock()
	if s.filtered() && s.waiting.Load() == 0 {
		return ErrUnwanted
	}
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(passRuns)
	for i, r := range ranges {
		if r[0] == r[1] {
			continue
		}
		all.Go(func() error {
			c := s.cursor(i, r[1]-r[0] > s.tail.parts[i].chunkKeys())
			c.group = func(e entry) error {
				mu.Lock()
				defer mu.Unlock()
				return group(e)
			}
			return c.pass(r[0], r[1], func(first int, values []uint64) {
				mu.Lock()
				defer mu.Unlock()
				keys(place{uint32(i), uint32(first)}, values)
			})
		})
	}
	return all.Wait()
}

// passRuns is how many runs a pass reads at once, so that it computes while it waits for the disk.
const passRuns = 4

func (c *passCursor) pass(from, to int, keys func(first int, values []uint64)) error {
	for chunk := from / c.chunkKeys(); chunk <= (to-1)/c.chunkKeys(); chunk++ {
		first, end := c.ranksOf(chunk)
		first, end = max(first, from), min(end, to)
		values, err := c.values(first, end)
		if err == nil && (c.s.filtered() || c.s.Depth > 0) {
			err = c.sift(first, values)
		}
		if err := cmp.Or(err, c.s.tail.config.Read()); err != nil {
			return err
		}
		keys(first, values)
	}
	return c.endGroup()
}

// A passCursor reads a selection's chunks of one run.
type passCursor struct {
	*runPart
	s              *Selection
	number         int
	column, shapes func(int) ([]byte, error)
	keys           *keyCursor
	buffer         []uint64
	sifter         *item.Sifter
	batch          item.Keys

	group func(entry) error
	// The group in hand has a value above 0, and this text.
	inHand entry
	text   []byte
}

func (s *Selection) cursor(number int, ahead bool) *passCursor {
	p := s.tail.parts[number]
	return &passCursor{
		runPart: p, s: s, number: number, column: p.file.Reader(ahead), shapes: p.file.Reader(ahead),
		keys: p.keyCursor(ahead && s.filtered()), buffer: make([]uint64, min(p.chunkKeys(), p.Keys)),
	}
}

// values returns those of some ranks in one chunk, with 0 for the dead.
func (c *passCursor) values(first, end int) ([]uint64, error) {
	block, skipped := c.columnBlock(c.s.Counter, first/c.chunkKeys()), first%c.chunkKeys()
	b, err := c.column(block)
	if err != nil {
		return nil, err
	}
	d := coding.Decoder{Rest: b}
	readSums(&d, c.buffer[:skipped+end-first], c.s.in[c.number])
	if d.Bad {
		return nil, c.file.Malformed(block)
	}
	values := c.buffer[skipped:][:end-first]
	for i := 0; c.dead != nil && i < len(values); i++ {
		rank := uint(first + i)
		values[i] &= c.dead[rank/64]>>(rank%64)&1 - 1
	}
	return values, nil
}

// sift sets to 0 the values of the keys that fail the filter or are in groups, and adds the latter to their groups.
// For groups it reads the text of only one key of each.
func (c *passCursor) sift(first int, values []uint64) error {
	s := c.s
	if s.filtered() {
		if err := c.filter(first, values); err != nil || s.Depth == 0 {
			return err
		}
	}
	level := strings.Count(s.Prefix, "/") + s.Depth
	var shapes []byte
	if level <= mostSlashes && s.Filter.Half != item.Queried { // shapes count the slashes of queries too
		block := c.columnBlock(c.Counters, first/c.chunkKeys())
		b, err := c.shapes(block)
		if err != nil {
			return err
		} else if len(b) < 1+first%c.chunkKeys()+len(values) {
			return c.file.Malformed(block)
		}
		shapes = b[1+first%c.chunkKeys():]
	}
	for i, v := range values {
		if shapes != nil {
			if int(shapes[i]%16) < level {
				if err := c.endGroup(); err != nil {
					return err
				}
			}
			if int(shapes[i]/16) < level {
				continue
			}
			if c.inHand.Value > 0 {
				c.inHand.Value, values[i] = addCapped(c.inHand.Value, v), 0
				continue
			}
		}
		if v == 0 {
			continue
		}
		key, err := c.keys.at(first + i)
		if err != nil {
			return err
		}
		text := s.matcher.Group(key)
		if text == nil {
			continue
		}
		if c.inHand.Value == 0 || !bytes.Equal(text, c.text) {
			if err := c.endGroup(); err != nil {
				return err
			}
			c.text, c.inHand = append(c.text[:0], text...), entry{Item{ID: s.tail.config.Secret.ID(text)}, place{uint32(c.number), uint32(first + i)}}
		}
		c.inHand.Value, values[i] = addCapped(c.inHand.Value, v), 0
	}
	return nil
}

// filter sets to 0 the values of the keys that fail the filter. It searches item.MaxKeys at a time, as they lie.
func (c *passCursor) filter(first int, values []uint64) error {
	if c.sifter == nil {
		c.sifter = c.s.matcher.Sifter()
	}
	for len(values) > 0 {
		some := values[:min(len(values), item.MaxKeys, c.Grain-first%c.Grain)]
		if slices.Max(some) > 0 {
			if err := c.keys.many(first, len(some), &c.batch); err != nil {
				return err
			}
			kept := c.sifter.KeepsEach(&c.batch)
			for i := range some {
				some[i] &= -(kept >> i & 1)
			}
		}
		first, values = first+len(some), values[len(some):]
	}
	return nil
}

func (c *passCursor) endGroup() error {
	if c.inHand.Value == 0 {
		return nil
	}
	group := c.inHand
	c.inHand.Value = 0
	return c.group(group)
}

// samples is how many blocks of keys a filter is judged by.
const samples = 1024

// A share is the part of a prefix's keys, and of their total, that a filter keeps.
type share struct{ keys, total float64 }

// estimate returns the filter's share of some evenly spaced blocks.
func (s *Selection) estimate(ranges [][2]int, keys int) (share, error) {
	s.mu.Lock()
	known := s.sample
	s.mu.Unlock()
	if known != nil {
		return *known, nil
	}
	var all, kept share
	add := func(to *share, values []uint64) {
		for _, v := range values {
			to.keys, to.total = to.keys+float64(min(v, 1)), to.total+float64(v)
		}
	}
	stride := max(keys/samples, s.tail.config.Grain)
	next := stride / 2
	for i, r := range ranges {
		c := s.cursor(i, false)
		for ; next < r[1]-r[0]; next += stride {
			first := max((r[0]+next)/c.Grain*c.Grain, r[0])
			values, err := c.values(first, min((first/c.Grain+1)*c.Grain, r[1]))
			add(&all, values)
			if err == nil {
				err = c.sift(first, values)
			}
			if err := cmp.Or(err, s.tail.config.Read()); err != nil {
				return share{}, err
			}
			add(&kept, values)
		}
		next -= r[1] - r[0]
	}
	result := share{kept.keys / max(all.keys, 1), kept.total / max(all.total, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample = &result
	return result, nil
}

func sumOf(values []uint64) (sum uint64) {
	for _, v := range values {
		sum += v
	}
	return sum
}
