package tail

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// Reasons why a selection has no answer.
var (
	ErrTooManyGroups = errors.New("the selection has over a million groups, or paths with a query; give a longer prefix or a smaller depth")
	ErrGroupOverflow = errors.New("a group's total at the branch reaches 2^50; give a greater depth or a shorter window")
)

// A Query is an item.Selection whose window is the batches Since+1 to Until.
type Query struct {
	Counter      int
	Since, Until uint64
	Prefix       string
	Filter       item.Filter
	Depth        int
}

// An Item is a key or a group, with its value.
type Item struct {
	ID    item.ID
	Value uint64
}

func byID(a, b Item) int { return a.ID.Compare(b.ID) }

// A Selection is a Tail's part of the answer to a Query. It remembers what it has read, and is safe for concurrent use.
type Selection struct {
	tail *Tail
	Query
	matcher *item.Matcher
	in      []places // by part
	// These three are guarded by tail.mu. Asked is the last query as it came, which in another Tail may mean other pieces.
	usedAt  uint64
	asked   Query
	askedAt time.Time
	// waiting counts the readers that have not given up on it.
	waiting atomic.Int32

	// scanning is held to make a summary.
	scanning sync.Mutex
	summary  atomic.Pointer[summary]
	bytes    atomic.Int64

	mu     sync.Mutex // guards the rest, and is not held over a pass
	ranks  [][2]int   // by part, those with the prefix; nil until they are needed
	sample *share     // see estimate
	rests  [][]item.Rest
	// isItem has the verdicts on the text of some records, and under has the items in some ranges of ids.
	isItem map[item.ID]bool
	under  map[idRange][]Item
	// lastAbove is the threshold of the last read of the largest items.
	lastAbove *uint64
}

// Select returns nil if the Tail surely has nothing for a query. It reads nothing.
func (t *Tail) Select(q Query) *Selection {
	// Windows that have the same pieces share a Selection.
	in, since, until := make([]places, len(t.parts)), uint64(0), uint64(0)
	for i, p := range t.parts {
		end := len(p.live)
		for end > p.First && p.live[end-1] == 0 {
			end--
		}
		used := p.Cuts[p.First:end]
		before, upTo := cutsUpTo(used, q.Since), cutsUpTo(used, q.Until)
		if before > 0 {
			since = max(since, used[before-1])
		}
		if before < upTo && q.Counter < p.Counters {
			in[i], until = places{uint64(p.First + before), uint64(upTo - before)}, max(until, used[upTo-1])
		}
	}
	if until == 0 {
		return nil
	}
	asked := q
	q.Since, q.Until = since, until
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.selections[q]
	if s == nil {
		s = &Selection{tail: t, Query: q, in: in, matcher: item.Selection{Prefix: q.Prefix, Filter: q.Filter, Depth: q.Depth}.Matcher()}
		s.bytes.Store(int64(selectionBytes + s.matcher.Bytes()))
		t.selections[q] = s
		defer t.evict()
	}
	t.uses++
	s.usedAt, s.asked, s.askedAt = t.uses, asked, time.Now()
	return s
}

// ErrUnwanted says that nobody was waiting any more when a pass over the keys got its turn.
var ErrUnwanted = errors.New("the question has been given up")

// Want says that somebody is waiting for the selection, until done is first called. Passes over the keys take long and
// run one at a time, so one starts only while that is so. It then goes on to its end, for whoever asks again.
func (s *Selection) Want() (done func()) {
	s.waiting.Add(1)
	return sync.OnceFunc(func() { s.waiting.Add(-1) })
}

// selectionBytes is about what the smallest Selection takes.
const selectionBytes = 4 << 10

// evict forgets selections while they take too much memory: each time the one with the highest product of
// size and idle time. The last few stay for their questions' later rounds, unless they are very large. The caller holds t.mu.
func (t *Tail) evict() {
	for recent := uint64(4); ; {
		var size int64
		var worst *Selection
		waste := func(s *Selection) int64 { return s.bytes.Load() * int64(t.uses-s.usedAt) }
		for _, s := range t.selections {
			size += s.bytes.Load()
			if s.usedAt+recent <= t.uses && (worst == nil || waste(s) > waste(worst)) {
				worst = s
			}
		}
		if worst == nil && recent > 1 && size > 4*int64(t.config.CacheBytes) {
			recent = 1
			continue
		}
		if worst == nil || size <= int64(t.config.CacheBytes) {
			return
		}
		delete(t.selections, worst.Query)
	}
}

// CacheBytes returns about how much memory the Tail keeps for recent questions.
func (t *Tail) CacheBytes() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	size := t.recordBytes + knownBytes*len(t.records)
	for _, s := range t.selections {
		size += int(s.bytes.Load())
	}
	return size
}

// knownBytes is about what an entry of a map takes.
const knownBytes = 48

// familiarFor is how long after its last question a selection is still rehearsed.
const familiarFor = 2 * time.Hour

// Rehearse reads what has been read from an older Tail, the latest first, while more returns true.
// So the questions that were familiar stay quick. It stops at any failure, which a real question will meet again.
func (t *Tail) Rehearse(old *Tail, more func() bool) {
	old.mu.Lock()
	ids := slices.SortedFunc(maps.Keys(old.records), item.ID.Compare)
	selections := slices.SortedFunc(maps.Values(old.selections), func(a, b *Selection) int { return b.askedAt.Compare(a.askedAt) })
	old.mu.Unlock()
	_, err := t.find(ids, true)
	for _, was := range selections {
		old.mu.Lock()
		q, askedAt := was.asked, was.askedAt
		old.mu.Unlock()
		if err != nil || !more() || time.Since(askedAt) > familiarFor {
			return
		}
		if s := t.Select(q); s != nil {
			err = s.rehearse(was)
			t.mu.Lock()
			s.askedAt = askedAt
			t.mu.Unlock()
		}
	}
}

func (s *Selection) rehearse(was *Selection) error {
	defer s.Want()()
	was.mu.Lock()
	above, verdicts, outlined := was.lastAbove, maps.Clone(was.isItem), was.rests != nil
	ranges := slices.SortedFunc(maps.Keys(was.under), byFirst)
	was.mu.Unlock()
	s.mu.Lock()
	for id, verdict := range verdicts {
		remember(s, &s.isItem, id, verdict)
	}
	s.mu.Unlock()
	_, err := s.view()
	if above != nil && err == nil {
		_, _, err = s.listAbove(*above)
	}
	if outlined && err == nil {
		_, err = s.chunkRests()
	}
	for len(ranges) > 0 && err == nil { // ranges of different widths may overlap
		n := 1
		for n < len(ranges) && ranges[n].first > ranges[n-1].last {
			n++
		}
		_, err = s.itemsWithin(ranges[:n])
		ranges = ranges[n:]
	}
	return err
}

func byFirst(a, b idRange) int {
	return item.ID{Hi: a.first, Lo: a.last}.Compare(item.ID{Hi: b.first, Lo: b.last})
}

func (s *Selection) filtered() bool { return s.Filter != item.Filter{} }

// ranges returns for each part the ranks that have the prefix.
func (s *Selection) ranges() (_ [][2]int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ranks == nil {
		ranks := make([][2]int, len(s.in))
		for i, p := range s.tail.parts {
			if s.in[i].count > 0 && err == nil {
				ranks[i][0], ranks[i][1], err = p.ranksWith(s.Prefix)
			}
		}
		if err == nil {
			s.ranks = ranks
		}
	}
	return s.ranks, err
}

// unfiltered returns the selection of all keys with the prefix.
func (s *Selection) unfiltered() *Selection {
	s.tail.mu.Lock()
	q := s.asked
	s.tail.mu.Unlock()
	q.Filter, q.Depth = item.Filter{}, 0
	return s.tail.Select(q)
}

// A view is what is known of a selection's values as a whole.
type view struct {
	*summary
	// loose means that the summary is of more keys than are selected.
	loose bool
	// kept is the selection's part of them.
	kept share
}

// view scans the selection, unless it has a filter and a great many keys. To read them all takes as long as the
// disk needs, and the filter's winners are seldom among them. It is then enough to test the largest.
func (s *Selection) view() (v view, err error) {
	ranges, err := s.ranges()
	if err != nil {
		return v, err
	}
	keys := 0
	for _, r := range ranges {
		keys += r[1] - r[0]
	}
	if s.summary.Load() != nil || !s.filtered() || s.Depth > 0 || keys <= s.tail.config.Sampled {
		sum, err := s.summarize(0)
		return view{sum, false, share{1, 1}}, err
	}
	v, err = s.unfiltered().view()
	if err != nil {
		return v, err
	}
	kept, err := s.estimate(ranges, keys)
	return view{v.summary, true, kept}, err
}

// Total returns the sum of the values. For a filter it may rest on a sample of the keys.
func (s *Selection) Total() (float64, error) {
	v, err := s.view()
	if err != nil {
		return 0, err
	}
	return v.kept.total * v.total, nil
}

// Sampled reports whether Total rests on a sample. Once it does not, it never does again.
func (s *Selection) Sampled() (bool, error) {
	v, err := s.view()
	return v.loose, err
}

// listAbove returns in id order the keys whose values are above a threshold, unless they are too many to list.
func (s *Selection) listAbove(threshold uint64) (items []Item, listed bool, err error) {
	v, err := s.view()
	if err != nil {
		return nil, false, err
	}
	s.mu.Lock()
	s.lastAbove = &threshold
	s.mu.Unlock()
	from := s
	if v.loose && v.above(threshold) <= s.mostTested() {
		from = s.unfiltered()
	}
	head, listed, err := from.head(threshold)
	if err == nil && from != s {
		head, err = s.keepItems(head)
	}
	for _, e := range head {
		items = append(items, e.Item)
	}
	return items, listed, err
}

// mostTested is how many of the largest keys a filter reads one by one, rather than reading all.
func (s *Selection) mostTested() int { return s.tail.config.MostHead / 8 }

// above yields in id order the items whose values are above a threshold.
func (s *Selection) above(threshold uint64, fail func(error)) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		items, listed, err := s.listAbove(threshold)
		if err != nil {
			fail(err)
			return
		}
		keys := slices.Values(items)
		if !listed {
			keys = s.stream(threshold, fail)
		}
		groups := s.summary.Load().allGroups()
		yieldGroups := func(before *item.ID) bool {
			for ; len(groups) > 0 && (before == nil || groups[0].ID.Compare(*before) < 0); groups = groups[1:] {
				if groups[0].Value > threshold && !yield(groups[0].Item) {
					return false
				}
			}
			return true
		}
		for it := range keys {
			if !yieldGroups(&it.ID) || !yield(it) {
				return
			}
		}
		yieldGroups(nil)
	}
}

// An entry is an item, and the place of its key or of one in its group.
type entry struct {
	Item
	place
}

// keepItems returns those of some keys that pass the filter and are in no group.
func (s *Selection) keepItems(entries []entry) ([]entry, error) {
	if !s.filtered() && s.Depth == 0 {
		return entries, nil
	}
	verdicts := make([]bool, len(entries))
	var unknown []int
	s.mu.Lock()
	for i, e := range entries {
		verdict, known := s.isItem[e.ID]
		verdicts[i] = verdict
		if !known {
			unknown = append(unknown, i)
		}
	}
	s.mu.Unlock()
	err := s.tail.eachKey(len(unknown), func(i int) place { return entries[unknown[i]].place }, func(i int, key []byte) {
		verdicts[unknown[i]] = s.matcher.Keeps(key) && s.matcher.Group(key) == nil
	})
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	for _, i := range unknown {
		remember(s, &s.isItem, entries[i].ID, verdicts[i])
	}
	s.mu.Unlock()
	var kept []entry
	for i, e := range entries {
		if verdicts[i] {
			kept = append(kept, e)
		}
	}
	return kept, nil
}

// remember adds to one of a selection's maps, which starts afresh when it is too large. The caller holds s.mu.
func remember[K comparable, V any](s *Selection, m *map[K]V, key K, value V) {
	if *m == nil || len(*m) > s.tail.config.Known/4 {
		s.bytes.Add(-int64(2 * knownBytes * len(*m)))
		*m = map[K]V{}
	}
	if _, known := (*m)[key]; !known {
		s.bytes.Add(2 * knownBytes)
	}
	(*m)[key] = value
}

// itemsOf returns those of some records that are items. A record may be nil.
func (s *Selection) itemsOf(records []*liveRecord) ([]entry, error) {
	ranges, err := s.ranges()
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, r := range records {
		if r == nil || !inRange(ranges, r.place) {
			continue
		}
		if value := valueOf(r.history, s.Counter, s.in[r.part]); value > 0 {
			entries = append(entries, entry{Item{r.id, value}, r.place})
		}
	}
	return s.keepItems(entries)
}

func inRange(ranges [][2]int, at place) bool {
	return ranges[at.part][0] <= int(at.rank) && int(at.rank) < ranges[at.part][1]
}

// listed returns in id order the items that the selection has in memory: its groups, and its keys if those are few.
// All reports whether it has no others, which would have to be looked up.
func (s *Selection) listed() (groups, keys []entry, all bool, err error) {
	sum := s.summary.Load()
	if s.Depth > 0 {
		sum, err = s.summarize(0)
	}
	if sum == nil || sum.floor > 0 {
		return sum.allGroups(), nil, false, err
	}
	keys, err = sum.namedAbove(s.tail, 0)
	return sum.groups, keys, true, err
}

func search(entries []entry, id item.ID) (int, bool) {
	return slices.BinarySearchFunc(entries, id, func(e entry, id item.ID) int { return e.ID.Compare(id) })
}

// named returns in id order the items that have one of some rising ids.
func (s *Selection) named(ids []item.ID) ([]entry, error) {
	groups, keys, all, err := s.listed()
	if err != nil {
		return nil, err
	}
	var found []entry
	var others []item.ID
	for _, id := range ids {
		if i, isGroup := search(groups, id); isGroup {
			found = append(found, groups[i])
		} else if i, isKey := search(keys, id); isKey {
			found = append(found, keys[i])
		} else if !all {
			others = append(others, id)
		}
	}
	if len(others) == 0 {
		return found, nil
	}
	records, err := s.tail.find(others, true)
	if err != nil {
		return nil, err
	}
	keys, err = s.itemsOf(records)
	if len(found) == 0 {
		return keys, err
	}
	found = append(found, keys...)
	slices.SortFunc(found, func(a, b entry) int { return byID(a.Item, b.Item) })
	return found, err
}

// Value returns an item's value.
func (s *Selection) Value(id item.ID) (uint64, error) {
	found, err := s.named([]item.ID{id})
	if len(found) == 0 {
		return 0, err
	}
	return found[0].Value, err
}

// Key returns the text of an item, or "" if the selection has none with that id.
func (s *Selection) Key(id item.ID) (text string, _ error) {
	found, err := s.named([]item.ID{id})
	if len(found) == 0 || err != nil {
		return "", err
	}
	at := found[0].place
	key, err := s.tail.parts[at.part].keyCursor(false).at(int(at.rank))
	if err != nil {
		return "", err
	}
	if group := s.matcher.Group(key); group != nil {
		key = group
	}
	if p := s.tail.parts[at.part]; s.tail.config.Secret.ID(key) != id {
		return "", p.file.Malformed(p.textBlock(int(at.rank) / p.Grain))
	}
	return string(key), nil
}

// itemsWithin returns in id order the items in some rising ranges of ids.
func (s *Selection) itemsWithin(wanted []idRange) (items []Item, _ error) {
	groups, keys, all, err := s.listed()
	if err == nil && !all {
		items, err = s.keysWithin(wanted)
	}
	for _, entries := range [][]entry{groups, keys} {
		for _, r := range wanted {
			i, _ := search(entries, item.ID{Hi: r.first})
			for ; i < len(entries) && entries[i].ID.Hi <= r.last; i++ {
				items = append(items, entries[i].Item)
			}
		}
	}
	slices.SortFunc(items, byID)
	return items, err
}

// keysWithin looks up the keys that are items in some rising ranges of ids, and returns them in no order.
func (s *Selection) keysWithin(wanted []idRange) (items []Item, _ error) {
	ranges, err := s.ranges()
	if err != nil {
		return nil, err
	}
	var unknown []idRange
	s.mu.Lock()
	for _, r := range wanted {
		some, known := s.under[r]
		items = append(items, some...)
		if !known {
			unknown = append(unknown, r)
		}
	}
	s.mu.Unlock()
	records, err := s.tail.within(unknown, func(part int) bool { return ranges[part][0] < ranges[part][1] }, func(at place) bool { return inRange(ranges, at) })
	if err != nil {
		return nil, err
	}
	entries, err := s.itemsOf(records)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	for _, r := range unknown {
		first := len(items)
		for ; len(entries) > 0 && entries[0].ID.Hi <= r.last; entries = entries[1:] {
			items = append(items, entries[0].Item)
		}
		if len(items)-first <= mostRemembered {
			remember(s, &s.under, r, slices.Clone(items[first:]))
		}
	}
	s.mu.Unlock()
	return items, nil
}

// mostRemembered is the most items of one range that a selection remembers. A fingerprint has six in 100 million.
const mostRemembered = 64
