// Package workload makes the traffic of a fleet, and feeds it to the branches.
//
// A branch's traffic is a numbered sequence of batches. The first few load the
// counts that it is supposed to have gathered already; the rest are live, one
// for each Interval, and are drawn from the same distribution. Batch n is a
// pure function of the Spec, the branch and n. So a feeder can replay after any
// crash, an oracle can rebuild any snapshot, and nothing holds the fleet in memory.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// Regions is how many regions a fleet has. Branch i is in region i % Regions.
const Regions = 48

// loadRows is the most rows in a batch of the load: about a megabyte.
const loadRows = 10_000

// A Spec describes a fleet's traffic. Sizes and rates are fleet means.
type Spec struct {
	// Shape is what ParseShape reads.
	Shape string `json:"shape,omitempty"`
	// Data is a folder of real counts, which replaces Shape, Branches, Counters,
	// Age and Today: one NAME.tsv for each branch, with rows of key, requests and bytes.
	Data     string `json:"data,omitempty"`
	Seed     uint64 `json:"seed"`
	Branches int    `json:"branches"`
	// Models, if it is above 0, is how many branches differ. Branch i has the very traffic of branch i % Models.
	Models int `json:"models,omitempty"`
	// Counters is how many keys a branch can be asked for. A key that has had
	// no request in Age is not loaded.
	Counters int `json:"counters"`
	// Age is how long the branches have been counting, at Rate, when they are loaded.
	// 0: the shape's age.
	Age time.Duration `json:"age_ns"`
	// Today is how much longer they have been counting since midnight. It is
	// loaded after the rest, so that an hour can strike in between.
	Today time.Duration `json:"today_ns,omitempty"`
	// Backdate is how long before the fleet's start the load counts, but for Today. 0: it counts as it arrives.
	Backdate time.Duration `json:"backdate_ns,omitempty"`
	// Rate is a branch's updates a second, sent in one batch every Interval.
	Rate     float64       `json:"rate"`
	Interval time.Duration `json:"interval_ns"`
}

// An Item stands for a key: a pool and a rank in it.
type Item uint64

// NewItem returns the item at a rank, from 0, of a pool.
func NewItem(pool uint32, rank int) Item { return Item(pool)<<32 | Item(rank) }

// Pool returns the pool that the item belongs to.
func (it Item) Pool() uint32 { return uint32(it >> 32) }

// Rank returns the item's place in its pool.
func (it Item) Rank() int { return int(uint32(it)) }

// A Shelf is the part of a pool that one branch can be asked for: its first Len ranks.
type Shelf struct {
	Pool uint32
	Len  int
}

// CounterNames are the counters that a workload updates, in the order of Update.Values.
var CounterNames = [...]string{"requests", "bytes_saved", "misses", "bytes_missed"}

// Values has a number for each of CounterNames.
type Values [len(CounterNames)]uint64

// Add adds sign times some other values, modulo 2^64.
func (v *Values) Add(other Values, sign uint64) {
	v[0], v[1], v[2], v[3] = v[0]+sign*other[0], v[1]+sign*other[1], v[2]+sign*other[2], v[3]+sign*other[3]
}

// Minus is the sign that takes values away.
const Minus = ^uint64(0)

// An Update is one row of a batch.
type Update struct {
	Item   Item
	Values Values
}

// A Branch is what a workload says of one branch, apart from its batches.
type Branch struct {
	Name string
	// Weight is the branch's traffic over the fleet's mean.
	Weight float64
	// Shelves hold every item that the branch's batches can name.
	Shelves []Shelf
	// LoadBatches is how many batches come before the live ones. The last
	// TodayBatches of them hold the traffic of Spec.Today.
	LoadBatches, TodayBatches uint64
}

// A source is synthetic or real traffic.
type source interface {
	// load and live append a branch's nth batch of that kind, from 0. Only load counts misses.
	load(rows []Update, branch int, n uint64) []Update
	live(rows []Update, branch int, n uint64) []Update
	// loaded sums an item's rows in the load's batches from first up to end, from 0.
	loaded(branch int, it Item, first, end uint64) Values
	appendKey(b []byte, it Item) []byte
	item(key string) (Item, bool)
	prefixes() []string
}

// A Workload is the traffic that a Spec describes. It is safe for concurrent use.
type Workload struct {
	Spec Spec
	// Shape is zero for real counts.
	Shape    Shape
	Branches []Branch
	source   source
	// synthetic is the source, unless the counts are real.
	synthetic *synthetic
}

// New returns the workload of spec.
func New(spec Spec) (*Workload, error) {
	if !(spec.Rate > 0) || spec.Interval <= 0 {
		return nil, errors.New("a workload's rate and interval must be above 0")
	}
	if spec.Models < 0 || spec.Models > 0 && (spec.Data != "" || spec.Models > spec.Branches) {
		return nil, errors.New("a workload has no more models than branches, and none with real counts")
	}
	w := &Workload{Spec: spec}
	var err error
	if spec.Data != "" {
		w.source, w.Branches, err = readRecorded(spec)
		w.Spec.Shape, w.Spec.Branches, w.Spec.Counters, w.Spec.Age, w.Spec.Today = "", len(w.Branches), 0, 0, 0
	} else {
		w.Shape, err = ParseShape(spec.Shape)
		if err == nil {
			w.Spec.Age = cmp.Or(spec.Age, w.Shape.Age)
			w.Shape.Age = w.Spec.Age
			w.synthetic, w.Branches, err = newSynthetic(w.Spec, w.Shape)
			w.source = w.synthetic
		}
	}
	if err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	return w, nil
}

// Models returns how many branches differ. They come first, and the rest repeat them in turn.
func (w *Workload) Models() int { return cmp.Or(w.Spec.Models, len(w.Branches)) }

// Names returns the branches' names, in order.
func (w *Workload) Names() []string {
	names := make([]string, len(w.Branches))
	for i, b := range w.Branches {
		names[i] = b.Name
	}
	return names
}

// AppendBatch appends the rows of a branch's batch n, from 1.
func (w *Workload) AppendBatch(rows []Update, branch int, n uint64) []Update {
	before, loads := len(rows), w.Branches[branch].LoadBatches
	if n <= loads {
		return w.source.load(rows, branch, n-1)
	}
	branch %= w.Models()
	rows = w.source.live(rows, branch, n-loads-1)
	cache := newCache(w.Spec.Seed, branch)
	cache.countLiveMisses(rows[before:], n)
	return rows
}

// Loaded returns an item's sums over those of a branch's batches since+1 to seq that belong to the load. It draws no other item.
func (w *Workload) Loaded(branch int, it Item, since, seq uint64) Values {
	return w.source.loaded(branch, it, since, min(seq, w.Branches[branch].LoadBatches))
}

// Saved returns the bytes that each whole reply for a synthetic item saves. Real counts have no such rule, and it returns 0.
func (w *Workload) Saved(it Item) uint64 {
	if w.synthetic == nil {
		return 0
	}
	return w.synthetic.size(it)
}

// Fetched is Saved for the bytes that each miss fetches at a branch.
func (w *Workload) Fetched(branch int, it Item) uint64 {
	if w.synthetic == nil {
		return 0
	}
	return fetched(w.synthetic.size(it), w.synthetic.branches[branch].cache.chance(it))
}

// Bytes turns some items' requests into the bytes that they save, or else their misses into the bytes that they fetch at a branch.
func (w *Workload) Bytes(branch int, items []Item, counts []uint64, misses bool) {
	s := w.synthetic
	switch {
	case s == nil:
		clear(counts)
	case misses:
		for i, it := range items {
			counts[i] *= fetched(s.size(it), s.branches[branch].cache.chance(it))
		}
	default:
		for i, it := range items {
			counts[i] *= s.size(it)
		}
	}
}

// AppendLoad appends a branch's initial counts: the rows of all the batches before the live ones.
func (w *Workload) AppendLoad(rows []Update, branch int) []Update {
	for n := range w.Branches[branch].LoadBatches {
		rows = w.AppendBatch(rows, branch, n+1)
	}
	return rows
}

// AppendKey appends the key of an item that is on some branch's shelf.
func (w *Workload) AppendKey(b []byte, it Item) []byte { return w.source.appendKey(b, it) }

// Item returns the item that has this key, if the workload could have made it.
func (w *Workload) Item(key string) (Item, bool) { return w.source.item(key) }

// Prefixes returns the directories up to three deep, the widest first. The last hold few keys or none.
func (w *Workload) Prefixes() []string { return w.source.prefixes() }

// AppendTSV appends rows as the body of an update request.
func (w *Workload) AppendTSV(b []byte, rows []Update) []byte {
	b = append(b, "key\trequests\tbytes_saved\tmisses\tbytes_missed\n"...)
	for _, u := range rows {
		b = w.source.appendKey(b, u.Item)
		for _, v := range u.Values {
			b = strconv.AppendUint(append(b, '\t'), v, 10)
		}
		b = append(b, '\n')
	}
	return b
}

// batchRows draws how many rows a branch's live batch has. It is never 0.
func (s Spec) batchRows(weight float64, r *stream) int {
	return max(1, int(s.Rate*weight*s.Interval.Seconds()+r.float()))
}
