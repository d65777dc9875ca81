package oracle

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/lab/workload"
)

// A sweep is the first replay. It takes each branch's batches from the last to the first, so
// that the counts so far are those from some batch on, and bound every window that starts there.
//
// A key that reaches a cut over the fleet reaches its share of it in some part of the fleet. At one
// branch, chance lifts a great many keys over their share, and in a whole region it lifts few.
// So the keys that a region's branches have in common are summed over the region first.
type sweep struct {
	Oracle
	searches []search
	census   *census
	sorter   *workload.Sorter[kind]
	// windows is how many different starts the searches have.
	windows int
	// holders has the branches of each pool.
	holders map[uint32][]int
	found   []itemSet
}

// A search asks for the keys that a selection ranks by themselves, and whose totals over some spans may reach a cut.
type search struct {
	counter   int
	selection Selection
	cut       uint64
	// spans has an entry for each branch.
	spans []Span
	// window is the place of its start among those of all searches, the latest first.
	window int
}

// maxGathered bounds the memory that a flat workload, or a wild answer, can take.
const maxGathered = 1 << 19

// sweep takes the censuses, and returns each search's items. It may return more than were asked for, and
// returns fewer only if it returns more than maxGathered.
func (o Oracle) sweep(ctx context.Context, searches []search, censuses []Census) ([][]workload.Item, [][]Count, error) {
	s := &sweep{Oracle: o, searches: searches, census: o.newCensus(censuses), holders: map[uint32][]int{}, found: make([]itemSet, len(searches))}
	s.sorter = s.newSorter()
	for _, search := range searches {
		s.windows = max(s.windows, search.window+1)
	}
	for b, branch := range o.Workload.Branches {
		for _, shelf := range branch.Shelves {
			s.holders[shelf.Pool] = append(s.holders[shelf.Pool], b)
		}
	}
	// Models are not summed with each other, since a question may have more branches of one than of another.
	parts := cmp.Or(o.Workload.Spec.Models, workload.Regions)
	sweepers := make([]sweeper, o.Workers)
	err := o.each(ctx, min(parts, o.Workload.Models()), func(worker, part int) {
		var branches []int
		for b := part; b < o.Workload.Models(); b += parts {
			branches = append(branches, b)
		}
		sweepers[worker].sweep = s
		sweepers[worker].sweepPart(ctx, branches)
	})
	items := make([][]workload.Item, len(searches))
	for n := range items {
		items[n] = s.found[n].sorted()
	}
	return items, s.census.counts(), err
}

// A sweeper is one worker, with the memory that it uses again and again.
type sweeper struct {
	*sweep
	rows    []workload.Update
	spare   [][]workload.Values
	shelves []*poolTally
	kinds   []*kind
}

// A poolTally sums one pool over some branches.
type poolTally struct {
	pool   uint32
	values []workload.Values
	// layers is nil if there is only one branch. Otherwise it has what each window adds to the one before, until all branches are in.
	layers [][]workload.Values
	// floors has the branches' share of each search's cut, and lowest, for each kind of key, the lowest floor of each counter.
	floors []uint64
	lowest []workload.Values
	// high has the items that have reached one of those.
	high []workload.Item
}

// zeros returns so many, in memory that has been given back if there is any.
func (s *sweeper) zeros(n int) []workload.Values {
	var old []workload.Values
	if last := len(s.spare) - 1; last >= 0 {
		old, s.spare = s.spare[last], s.spare[:last]
	}
	return append(old[:0], make([]workload.Values, n)...)
}

func (s *sweeper) newTally(pool uint32, ranks int, branches []int) *poolTally {
	t := &poolTally{pool: pool, floors: make([]uint64, len(s.searches))}
	if s.windows > 0 {
		t.values = s.zeros(ranks)
	}
	for len(branches) > 1 && len(t.layers) < s.windows {
		t.layers = append(t.layers, s.zeros(ranks))
	}
	for n, search := range s.searches {
		weight := func(branches []int) (sum float64) {
			for _, b := range branches {
				if !search.spans[b].empty() {
					sum += s.Workload.Branches[b].Weight
				}
			}
			return sum
		}
		own := weight(branches)
		// A model stands for each branch that repeats it.
		if b := branches[0]; len(branches) == 1 && !s.spanAt(search.spans, b).empty() {
			own = s.Workload.Branches[b].Weight
		}
		t.floors[n] = noCut
		if own > 0 { // rounding only ever lowers a floor
			t.floors[n] = max(1, uint64(float64(search.cut)*own/weight(s.holders[pool])*(1-1e-9)))
		}
	}
	return t
}

// spanAt returns a span that holds those of all the branches of a model.
func (o Oracle) spanAt(spans []Span, model int) (all Span) {
	for b := model; b < len(spans); b += o.Workload.Models() {
		all = all.with(spans[b])
	}
	return all
}

func (s *sweeper) sweepPart(ctx context.Context, branches []int) {
	holders, ranks, common := map[uint32][]int{}, map[uint32]int{}, map[uint32]*poolTally{}
	for _, b := range branches {
		for _, shelf := range s.Workload.Branches[b].Shelves {
			holders[shelf.Pool], ranks[shelf.Pool] = append(holders[shelf.Pool], b), max(ranks[shelf.Pool], shelf.Len)
		}
	}
	for pool, some := range holders {
		if len(some) > 1 {
			common[pool] = s.newTally(pool, ranks[pool], some)
		}
	}
	for _, b := range branches {
		if ctx.Err() != nil {
			return
		}
		s.shelves = s.shelves[:0]
		var own [][]workload.Values
		for _, shelf := range s.Workload.Branches[b].Shelves {
			t := common[shelf.Pool]
			if t == nil {
				t = s.newTally(shelf.Pool, shelf.Len, []int{b})
				own = append(own, t.values)
			}
			s.shelves = append(s.shelves, t)
		}
		s.sweepBranch(b)
		s.spare = append(s.spare, own...)
	}
	for pool, t := range common {
		for window, layer := range t.layers {
			for rank := range layer {
				if it := workload.NewItem(pool, rank); layer[rank] != (workload.Values{}) {
					s.add(t, it, s.sorter.Of(it), &layer[rank])
				}
			}
			s.collect(t, window)
		}
		s.spare = append(append(s.spare, t.values), t.layers...)
	}
}

func (s *sweeper) sweepBranch(b int) {
	counting := s.census.begin(b)
	// starts has the batch after which each window begins.
	starts, seq := slices.Repeat([]uint64{math.MaxUint64}, s.windows), counting.last()
	for _, search := range s.searches {
		if span := s.spanAt(search.spans, b); !span.empty() {
			starts[search.window], seq = min(starts[search.window], span.Since), max(seq, span.Seq)
		}
	}
	for window, start := range starts {
		for ; seq > start; seq-- {
			s.draw(b, seq, counting)
			for i := range s.rows {
				u, shelf := &s.rows[i], 0
				for s.shelves[shelf].pool != u.Item.Pool() {
					shelf++
				}
				if t := s.shelves[shelf]; t.layers != nil {
					t.layers[window][u.Item.Rank()].Add(u.Values, 1)
				} else {
					s.add(t, u.Item, s.kinds[i], &u.Values)
				}
			}
		}
		for _, t := range s.shelves {
			s.collect(t, window)
		}
	}
	for ; seq > counting.first(); seq-- {
		s.draw(b, seq, counting)
	}
	counting.reach(0)
}

// draw sets the rows of a batch, with their kinds, and gives them to the census.
func (s *sweeper) draw(b int, seq uint64, counting *counting) {
	s.rows, s.kinds = s.Workload.AppendBatch(s.rows[:0], b, seq), s.kinds[:0]
	for i := range s.rows {
		s.kinds = append(s.kinds, s.sorter.Of(s.rows[i].Item))
	}
	counting.reach(seq)
	counting.add(s.rows, s.kinds)
}

func (s *sweeper) add(t *poolTally, it workload.Item, k *kind, more *workload.Values) {
	if k.number >= len(t.lowest) || t.lowest[k.number][0] == 0 { // no floor is 0
		lowest := workload.Values{noCut, noCut, noCut, noCut}
		for _, n := range k.alone {
			lowest[s.searches[n].counter] = min(lowest[s.searches[n].counter], t.floors[n])
		}
		t.lowest = reaching(t.lowest, k.number)
		t.lowest[k.number] = lowest
	}
	v, lowest := &t.values[it.Rank()], &t.lowest[k.number]
	wasLow := below(v, lowest)
	v.Add(*more, 1)
	if wasLow && !below(v, lowest) {
		t.high = append(t.high, it)
	}
}

func below(v, floors *workload.Values) bool {
	return v[0] < floors[0] && v[1] < floors[1] && v[2] < floors[2] && v[3] < floors[3]
}

// collect gives the searches of a window the items that have reached their floors.
func (s *sweeper) collect(t *poolTally, window int) {
	found := map[int][]workload.Item{}
	for _, it := range t.high {
		v := t.values[it.Rank()]
		for _, n := range s.sorter.Of(it).inWindow[window] {
			if v[s.searches[n].counter] >= t.floors[n] {
				found[n] = append(found[n], it)
			}
		}
	}
	for n, items := range found {
		s.found[n].add(items)
	}
}

// A kind is keys that all of a sweep's selections treat alike.
type kind struct {
	// number is from 0.
	number int
	// alone has the searches that rank the keys by themselves, and inWindow has the same by their windows.
	alone    []int
	inWindow [][]int
	// sums has those of the census that the keys are in.
	sums []sum
}

func (s *sweep) newSorter() *workload.Sorter[kind] {
	var prefixes, texts []string
	note := func(s Selection) {
		prefixes, texts = append(prefixes, s.Prefix), append(texts, slices.Concat(s.Contains, s.Exclude, s.Suffix)...)
	}
	for _, search := range s.searches {
		note(search.selection)
	}
	for _, c := range s.census.asked {
		note(c.Selection)
	}
	kinds := 0
	return workload.NewSorter(s.Workload, prefixes, texts, func(key string) kind {
		k := kind{number: kinds, inWindow: make([][]int, s.windows), sums: s.census.sumsOf(key)}
		for n := range s.searches {
			if search := &s.searches[n]; search.selection.ranksAlone(key) {
				k.alone, k.inWindow[search.window] = append(k.alone, n), append(k.inWindow[search.window], n)
			}
		}
		kinds++
		return k
	})
}
