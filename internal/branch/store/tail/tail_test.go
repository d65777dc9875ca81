package tail

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	secret       = item.Secret{7}
	errMalformed = errors.New("malformed")
	errLost      = errors.New("the block is lost")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A memoryFile counts its reads. A nil block is lost.
type memoryFile struct {
	blocks [][]byte
	reads  atomic.Int64
}

func (f *memoryFile) add(block []byte) error {
	f.blocks = append(f.blocks, append([]byte{}, block...))
	return nil
}

func (f *memoryFile) Reader(bool) func(int) ([]byte, error) {
	return func(block int) ([]byte, error) {
		f.reads.Add(1)
		if f.blocks[block] == nil {
			return nil, errLost
		}
		return f.blocks[block], nil
	}
}

func (f *memoryFile) Malformed(int) error { return errMalformed }
func (f *memoryFile) Size() int64         { return int64(len(slices.Concat(f.blocks...))) }
func (f *memoryFile) Close()              {}

func testConfig(grain int) *Config {
	goOn := func() error { return nil }
	return &Config{Secret: secret, Counters: 2, Read: goOn, Moving: goOn, Background: goOn, Limits: Limits{
		Grain: grain, MoveBytes: 1 << 20, RunKeys: 1 << 20, RunBytes: 1 << 30, Head: 16, MostHead: 320, Sampled: 200, Known: 300, CacheBytes: 100 << 10, Groups: 1 << 20,
	}}
}

// A rig is a Tail and its slow, obvious twin.
type rig struct {
	*Tail
	edges  Edges
	pieces map[string][]Piece
}

func newRig(config *Config) *rig { return &rig{Tail: Empty(config), pieces: map[string][]Piece{}} }

// move offers some histories, and returns the keys that were declined.
func (r *rig) move(histories map[string][]Piece) (declined []string) {
	m, keys := r.NewMove(len(histories)), slices.Sorted(maps.Keys(histories))
	defer m.Free()
	for _, key := range keys {
		m.Offer(secret.ID([]byte(key)))
	}
	must(0, m.Recall(func(error) {}))
	m.Begin(r.edges)
	for i, key := range keys {
		if m.Take(i, secret.ID([]byte(key)), histories[key]) {
			r.pieces[key] = append(r.pieces[key], histories[key]...)
		} else {
			declined = append(declined, key)
		}
	}
	if m.Taken() == 0 {
		return declined
	}
	file := new(memoryFile)
	i := -1
	info := must(m.Write(0, file.add, func() ([]byte, int, error) {
		i++
		if i == len(keys) {
			return nil, 0, nil
		}
		return []byte(keys[i]), i, nil
	}))
	r.Tail = m.Result(must(OpenRun(info, file)))
	return declined
}

// merge does the next merge, with something else between its writing and its result.
func (r *rig) merge(meanwhile func()) (done bool, _ error) {
	m := r.NextMerge(r.edges, 1<<40, false)
	if m == nil {
		return false, nil
	}
	var run *Run
	if m.Keys > 0 {
		file := new(memoryFile)
		info, err := m.Write(0, file.add, func(error) bool { return true })
		if err != nil {
			return false, err
		}
		run = must(OpenRun(info, file))
	}
	meanwhile()
	r.Tail = m.Result(r.Tail, run)
	return true, nil
}

func (r *rig) reopen() {
	dead := new(memoryFile)
	must(0, r.WriteDead(dead.add))
	r.Tail = must(Open(r.config, r.Info(), r.Runs(), dead))
}

// cut adds an edge, and returns it.
func (r *rig) cut() uint64 {
	next := r.edges.Horizon + 3
	if n := len(r.edges.Cuts); n > 0 {
		next = r.edges.Cuts[n-1] + 3
	}
	r.edges.Cuts = append(slices.Clip(r.edges.Cuts), next)
	return next
}

func sums(q Query, sides ...map[string][]Piece) map[string]uint64 {
	sums := map[string]uint64{}
	for _, side := range sides {
		for key, pieces := range side {
			for _, p := range pieces {
				contains := !slices.ContainsFunc(q.Filter.Contains.List(), func(text string) bool { return !strings.Contains(key, text) })
				if p.Counter != q.Counter || p.Cut <= q.Since || p.Cut > q.Until || !strings.HasPrefix(key, q.Prefix) || !contains {
					continue
				}
				text := key
				if parts := strings.SplitAfter(key[len(q.Prefix):], "/"); q.Depth > 0 {
					text = q.Prefix + strings.Join(parts[:min(q.Depth, len(parts))], "")
				}
				sums[text] += p.Value
			}
		}
	}
	return sums
}

// A list is a Hot.
type list []Item

func listOf(sums map[string]uint64) (l list) {
	for key, value := range sums {
		l = append(l, Item{secret.ID([]byte(key)), value})
	}
	slices.SortFunc(l, byID)
	return l
}

func (l list) Histogram() *item.Histogram {
	h := new(item.Histogram)
	for _, it := range l {
		h[item.LevelOf(it.Value)]++
	}
	return h
}

func (l list) where(keep func(Item) bool) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		_ = slices.ContainsFunc(l, func(it Item) bool { return keep(it) && !yield(it.ID, it.Value) })
	}
}

func (l list) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return l.where(func(it Item) bool { return it.Value > threshold })
}

func (l list) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return l.where(func(it Item) bool { _, found := slices.BinarySearch(fps, it.ID.Fingerprint(bits)); return found })
}

func collect(items iter.Seq2[item.ID, uint64]) (l list) {
	for id, value := range items {
		l = append(l, Item{id, value})
	}
	return l
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

var deep = strings.Repeat("/x", mostSlashes-2)

func randomHistories(rng *rand.Rand, n, keys int, cuts ...uint64) map[string][]Piece {
	histories := map[string][]Piece{}
	for range n {
		k := rng.IntN(keys)
		key := fmt.Sprintf([]string{"/a/%d/%d", "/b%d/%d/", "/c%d-%d", deep + "/%d/%d/é"}[k%4], k%7, k)
		histories[key] = append(histories[key], Piece{rng.IntN(2), pick(rng, cuts...), 1 + rng.Uint64N(1<<rng.IntN(20))})
	}
	return histories
}

func (r *rig) check(t *testing.T, rng *rand.Rand, hot map[string][]Piece) {
	t.Helper()
	edges := append([]uint64{r.edges.Horizon, 1 << 60}, r.edges.Cuts...)
	q := Query{Counter: rng.IntN(2), Since: r.edges.Horizon, Until: 1 << 60, Prefix: pick(rng, "", "", "/a/", "/b3", "/d", deep), Depth: pick(rng, 0, 0, 0, 1, 2, 3, 16)}
	if rng.IntN(2) == 0 {
		q.Since, q.Until = pick(rng, edges...), pick(rng, edges...)
	}
	if rng.IntN(3) == 0 {
		q.Filter.Contains = item.NewTexts(pick(rng, "1", "23"))
	}
	s, cold := r.Select(q), sums(q, r.pieces)
	if s == nil {
		if len(cold) > 0 {
			t.Fatalf("%+v is said to have nothing", q)
		}
		return
	}
	defer s.Want()()
	all := listOf(sums(q, r.pieces, hot))
	j := Join{listOf(sums(q, hot)), s, func(err error) { t.Fatal(err) }}
	h, levels := j.Histogram(), all.Histogram()
	for level := range item.Level(item.Levels) {
		if got, want := h.Above(level), levels.Above(level); got < min(want, 2) || got > max(want, 2) && !s.filtered() {
			t.Fatalf("%+v: %d items are above level %d, and the histogram has %d", q, want, level, got)
		}
	}
	for range 4 {
		threshold, bits := rng.Uint64N(1<<rng.IntN(22)), 1+rng.IntN(item.FingerprintBits)
		if got, want := collect(j.Above(threshold)), collect(all.Above(threshold)); !slices.Equal(got, want) {
			t.Fatalf("%+v: %d items above %d, want %d", q, len(got), threshold, len(want))
		}
		var fps []item.Fingerprint
		for _, it := range all {
			if rng.IntN(20) == 0 {
				fps = append(fps, it.ID.Fingerprint(bits))
			}
		}
		fps = slices.Compact(fps)
		if got, want := collect(j.Under(fps, bits)), collect(all.Under(fps, bits)); !slices.Equal(got, want) {
			t.Fatalf("%+v: %d items under fingerprints of %d bits, want %d", q, len(got), bits, len(want))
		}
	}
	dirs, total := item.Directories{""}, uint64(0)
	for _, key := range slices.Sorted(maps.Keys(cold)) {
		total += cold[key]
		if id := secret.ID([]byte(key)); rng.IntN(1+len(cold)/20) == 0 {
			if must(s.Value(id)) != cold[key] || must(s.Key(id)) != key {
				t.Fatalf("%+v: %s is %q with %d, want %d", q, key, must(s.Key(id)), must(s.Value(id)), cold[key])
			}
			dirs = append(dirs, key[:rng.IntN(len(key)+1)])
		}
	}
	if got := must(s.Total()); got != float64(total) && !must(s.view()).loose {
		t.Fatalf("%+v: the total is %v, want %d", q, got, total)
	}
	dirs = slices.Compact(slices.Sorted(slices.Values(dirs)))
	rests := must(s.Rests(dirs))
	for key, value := range cold {
		rest := &rests[dirs.Of(key)]
		if value > rest.Most || value > rest.Sum {
			t.Fatalf("%+v: %s has %d, and %+v is left of its directory", q, key, value, rest)
		}
		rest.Sum -= value
	}
}

// The runs here have several stripes, keys return while their runs are being merged, and edges come and go.
//
//test:heavy
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	for run := range tier.Size[uint64](1, 8) {
		seed := tier.Seed(t) + run
		t.Logf("seed %d", seed)
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(testConfig(pick(rng, 1, 1, 3, 128)))
		r.config.MoveBytes = pick(rng, 1<<20, 4<<10)
		keys := pick(rng, 900, 6000)
		move := func() { r.move(randomHistories(rng, 1+rng.IntN(900), keys, r.cut(), r.cut())) }
		for range 24 {
			old := r.Tail
			move()
			if cuts := r.edges.Cuts; rng.IntN(2) == 0 {
				i := rng.IntN(len(cuts) - 1)
				r.edges.Cuts = slices.Concat(cuts[:i], cuts[i+1:])
			} else if i := rng.IntN(len(cuts)); rng.IntN(4) == 0 {
				r.edges = Edges{cuts[i], cuts[i+1:]}
			}
			for must(r.merge(pick(rng, move, func() {}, func() {}))) {
			}
			if rng.IntN(4) == 0 {
				r.reopen()
			}
			r.Rehearse(old, func() bool { return true })
			live := 0
			for _, pieces := range r.pieces {
				if _, last := cutsOf(pieces); last > r.edges.Horizon {
					live++
				}
			}
			if got := r.Keys(r.edges.Horizon); got != live || len(r.parts) > 12 {
				t.Fatalf("%d keys in %d runs, want %d", got, len(r.parts), live)
			}
			for range 3 {
				r.check(t, rng, randomHistories(rng, rng.IntN(300), keys, r.cut()))
			}
		}
	}
}

// numbered has keys whose values rise with their numbers.
func numbered(first, end int, cut uint64) map[string][]Piece {
	histories := map[string][]Piece{}
	for k := first; k < end; k++ {
		histories[fmt.Sprintf("/%d/%05d", k%10, k)] = []Piece{{0, cut, uint64(1 + k)}}
	}
	return histories
}

func (r *rig) readsOf(do func()) (reads int64) {
	for _, p := range r.parts {
		reads -= p.file.(*memoryFile).reads.Load()
	}
	do()
	for _, p := range r.parts {
		reads += p.file.(*memoryFile).reads.Load()
	}
	return reads
}

func TestAQuestionReadsLittleAndThenNothing(t *testing.T) {
	r := newRig(testConfig(16))
	r.move(numbered(0, 32_000, r.cut()))
	hot := listOf(map[string]uint64{"/7/hot": 1 << 30, "/7/00007": 1 << 29, "/7/31997": 1 << 28})
	ask := func(q Query) {
		j := Join{hot, r.Select(q), func(err error) { t.Error(err) }}
		j.Histogram()
		collect(j.Above(1 << 20))
		collect(j.Under([]item.Fingerprint{1, 2, 3}, item.FingerprintBits))
	}
	// The run has 2,000 blocks of text, as many buckets, and 63 chunks.
	queries := []Query{{Until: 9}, {Until: 9, Depth: 2}, {Until: 9, Prefix: "/7"}}
	for _, q := range queries {
		if reads := r.readsOf(func() { ask(q) }); reads > 160 {
			t.Errorf("%+v takes %d reads", q, reads)
		}
	}
	filter := Query{Until: 9, Filter: item.Filter{Contains: item.NewTexts("/7/")}}
	queries = append(queries, filter)
	ask(filter)
	if total := must(r.Select(filter).Total()); r.Select(filter).summary.Load() != nil || total < 0.9*51_200_000 || total > 1.1*51_200_000 {
		t.Errorf("a filter whose winners are in memory has read every key, or its total %v is far out", total)
	}
	old := r.Tail
	r.move(numbered(31_000, 33_000, r.cut()))
	r.Rehearse(old, func() bool { return true })
	for _, q := range queries {
		if reads := r.readsOf(func() { ask(q) }); reads > 0 {
			t.Errorf("%+v takes %d reads after a move", q, reads)
		}
	}
}

func TestALostBlockStopsNoMoveAndOnlyOneMerge(t *testing.T) {
	r := newRig(testConfig(4))
	r.move(numbered(0, 400, r.cut()))
	first := r.parts[0]
	first.file.(*memoryFile).blocks[first.bucketBlock(7)] = nil
	declined := r.move(numbered(0, 400, r.cut()))
	for _, key := range declined {
		if first.bucketOf(secret.ID([]byte(key)).Hi) != 7 {
			t.Errorf("%s is declined", key)
		}
	}
	if len(declined) == 0 || r.Keys(0) != 400 {
		t.Errorf("%d keys are declined, and it has %d", len(declined), r.Keys(0))
	}
	if _, err := r.merge(func() {}); !errors.Is(err, errLost) {
		t.Errorf("the first merge: %v", err)
	}
	if done, err := r.merge(func() {}); done || err != nil {
		t.Errorf("the second merge: %v, %v", done, err)
	}
	r.edges = Edges{Horizon: r.edges.Cuts[0], Cuts: r.edges.Cuts[1:]}
	if !must(r.merge(func() {})) || len(r.parts) != 1 {
		t.Error("the damaged run stays after it has expired")
	}
}

func TestAMoveOfNewKeysReadsNoBucket(t *testing.T) {
	r := newRig(testConfig(4))
	r.move(numbered(0, 4000, r.cut()))
	file := r.parts[0].file.(*memoryFile)
	file.reads.Store(0)
	r.move(numbered(3999, 8000, r.cut()))
	if reads := file.reads.Load(); reads != 4+1 || r.Keys(0) != 8000 {
		t.Errorf("%d reads, and then %d keys", reads, r.Keys(0))
	}
	file.blocks[r.parts[0].tagsBlock(1)] = nil
	if declined := r.move(numbered(0, 4000, r.cut())); len(declined) > 0 || r.Keys(0) != 8000 {
		t.Errorf("without some tags %d keys are declined, and it has %d", len(declined), r.Keys(0))
	}
}

func TestKeysAreNotReadForAQuestionThatHasBeenGivenUp(t *testing.T) {
	r := newRig(testConfig(4))
	r.move(numbered(0, 100, r.cut()))
	s := r.Select(Query{Until: 9, Filter: item.Filter{Contains: "/00099"}})
	s.Want()()
	if _, err := s.Total(); !errors.Is(err, ErrUnwanted) {
		t.Errorf("with nobody waiting: %v", err)
	}
	defer s.Want()()
	if total := must(s.Total()); total != 100 {
		t.Errorf("the total is %v", total)
	}
}

func TestALargeKeyIsDeclined(t *testing.T) {
	r := newRig(testConfig(4))
	r.move(map[string][]Piece{"/a": {{1, r.cut(), MaxTotal}}})
	if declined := r.move(map[string][]Piece{"/a": {{1, r.cut(), 1}}, "/b": {{0, r.cut(), 1}}}); !slices.Equal(declined, []string{"/a"}) {
		t.Errorf("%q are declined", declined)
	}
}

func TestGroupsThatAreTooManyOrTooLargeAreRefused(t *testing.T) {
	r := newRig(testConfig(4))
	r.move(numbered(0, 400, r.cut()))
	var failure error
	Join{listOf(map[string]uint64{"/3/": item.MaxValue}), r.Select(Query{Until: 9, Depth: 2}), func(err error) { failure = err }}.Histogram()
	if !errors.Is(failure, ErrGroupOverflow) {
		t.Errorf("a group beyond the limit: %v", failure)
	}
	r.config.Groups, r.config.Head = 4, 1
	if _, err := r.Select(Query{Until: 9, Prefix: "/", Depth: 1}).Total(); !errors.Is(err, ErrTooManyGroups) {
		t.Errorf("ten groups: %v", err)
	}
}
