package proof_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

func TestEachMutationIsCaught(t *testing.T) { mutation.CheckTable(t, "") }

func dropAll([]*proof.Subtotal) []*proof.Subtotal { return nil }

// A lister sends a list the pages of its present pass.
type lister struct {
	*proof.List
	q       *proof.Question
	opening *proof.Opening
	pages   map[int]int
}

// newLister opens a list for all of its n branches, but for the last few.
func newLister(n, few, bits int, floors []uint64, o *proof.Opening, sift func([]*proof.Subtotal) []*proof.Subtotal) lister {
	l, branches := lister{q: anonymous(n, bits), opening: o, pages: map[int]int{}}, make([]int, n-few)
	for b := range branches {
		branches[b] = b
	}
	l.List = proof.NewList(l.q, floors, sift)
	l.Open(branches, o)
	return l
}

func (l lister) Page(b int, entries []proof.Entry, more bool) error {
	l.pages[b]++
	return l.List.Page(b, proof.Page{Opening: l.opening, Bits: l.q.Bits, Number: l.pages[b] - 1, Entries: entries, More: more})
}

func TestTheZeroVerdictProvesNothing(t *testing.T) {
	var v proof.Verdict
	if _, bounded := v.Rest(); bounded || v.Exact() || v.Certain(proof.Row{Key: "a", Lower: 1, Upper: 1}) {
		t.Error("it claims something")
	}
}

func TestUnknownKeysRankLast(t *testing.T) {
	want := []proof.Row{{Lower: 6}, {Key: "a", Lower: 5}, {Key: "b", Lower: 5}, {Lower: 5}}
	got := []proof.Row{want[3], want[2], want[0], want[1]}
	slices.SortFunc(got, proof.ByRank)
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func values(list ...uint64) proof.Values { return proof.PackValues(list) }

func packed(list ...proof.Ceiling) proof.Ceilings { return proof.PackCeilings(list) }

// firstFingerprints returns a ceiling for each of the first n fingerprints.
func firstFingerprints(n item.Fingerprint, level item.Level) (ceilings []proof.Ceiling) {
	for fp := range n {
		ceilings = append(ceilings, proof.NewCeiling(fp, level))
	}
	return ceilings
}

// There are more peaks than are kept.
// With so many, each bucket is one fingerprint, and so the bound on the others is exact.
func TestPeaksAreTheSumsOfTheExcess(t *testing.T) {
	t.Parallel()
	r, want := rand.New(rand.NewPCG(1, 1)), make([]uint64, 1<<19)
	var branches []*proof.Bounds
	for threshold := range item.Level(2) {
		b := &proof.Bounds{Names: proof.NoNames, Bits: 19, Cover: proof.Cover{Threshold: uint64(threshold)}}
		var ceilings []proof.Ceiling
		for fp := range want {
			level := item.Level(r.IntN(3) * r.IntN(30))
			if fp == len(want)-1 {
				level = 70 // the highest is in the last strip
			}
			if level > threshold {
				ceilings = append(ceilings, proof.NewCeiling(item.Fingerprint(fp), level))
				want[fp] += 4 * (level.Ceiling() - b.Threshold)
			}
		}
		b.Ceilings = packed(ceilings...)
		branches = append(branches, b, b, b, b)
	}
	sum := add(proof.NoNames, branches, 19)
	for _, cut := range []uint64{math.MaxUint64, 80_000, 1} {
		peaks, below := sum.Peaks(cut)
		others := slices.Clone(want)
		for _, peak := range peaks {
			if peak.Excess != others[peak.Fingerprint] || peak.Excess < cut {
				t.Fatalf("at %d: %v should have %d", cut, peak, others[peak.Fingerprint])
			}
			others[peak.Fingerprint] = 0
		}
		lowest := uint64(math.MaxUint64)
		for _, peak := range peaks {
			lowest = min(lowest, peak.Excess)
		}
		if most := slices.Max(others); lowest < most || len(peaks) > proof.MaxPeaks || below != most || (below < cut) != (cut > 1) {
			t.Errorf("at %d: %d peaks and %d below, want %d", cut, len(peaks), below, most)
		}
	}
}

// The ceilings are few or many for their buckets, and lie close together or far apart.
func TestPeaksAreFoundInBucketsOfAnySize(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		r, want := rand.New(rand.NewPCG(seed, 1)), map[item.Fingerprint]uint64{}
		bits, branches := pick(r, 1, 9, 17, 24), make([]*proof.Bounds, 1+r.IntN(4))
		step, n := 1<<r.IntN(bits), 1<<r.IntN(11)
		if seed == 0 { // more buckets than a table holds
			bits, branches, step, n = 24, make([]*proof.Bounds, 2), 900, 40_000
		}
		for i := range branches {
			b := &proof.Bounds{Names: proof.NoNames, Bits: bits, Cover: proof.Cover{Threshold: r.Uint64N(3)}}
			var ceilings []proof.Ceiling
			for fp := r.IntN(step); fp < 1<<bits && len(ceilings) < n; fp += 1 + r.IntN(step) {
				level := item.Level(3 + r.IntN(20))
				ceilings = append(ceilings, proof.NewCeiling(item.Fingerprint(fp), level))
				want[item.Fingerprint(fp)] += level.Ceiling() - b.Threshold
			}
			b.Ceilings = packed(ceilings...)
			branches[i] = b
		}
		cut := 1 + r.Uint64N(1<<r.IntN(10))
		peaks, below := add(proof.NoNames, branches, bits).Peaks(cut)
		for _, peak := range peaks {
			if peak.Excess != want[peak.Fingerprint] || peak.Excess < cut {
				t.Fatalf("seed %d, at %d: %v should have %d", seed, cut, peak, want[peak.Fingerprint])
			}
			delete(want, peak.Fingerprint)
		}
		var most, all uint64
		for _, excess := range want {
			most, all = max(most, excess), all+excess
		}
		if below < most || below > min(all, cut-1) {
			t.Fatalf("seed %d, at %d: %d below, want from %d to %d", seed, cut, below, most, all)
		}
	}
}

// Every fingerprint has a ceiling, so some are on either side of each border between tables.
func TestNoCeilingIsLostOrCountedTwiceAtABorder(t *testing.T) {
	t.Parallel()
	b := &proof.Bounds{Names: proof.NoNames, Bits: 17, Cover: proof.Cover{Ceilings: packed(firstFingerprints(1<<17, 1)...)}}
	for _, n := range []int{1, 16} {
		peaks, below := add(proof.NoNames, slices.Repeat([]*proof.Bounds{b}, n), 17).Peaks(uint64(n))
		if len(peaks) != 1<<17 || below > 0 || slices.ContainsFunc(peaks, func(p proof.Peak) bool { return p.Excess != uint64(n) }) {
			t.Errorf("%d branches: %d peaks, and %d below", n, len(peaks), below)
		}
	}
}

func TestNoBranchIsLostOrCountedTwice(t *testing.T) {
	const pairs = 1001
	ids := make([]item.ID, 2000)
	for i := range ids {
		ids[i].Hi = uint64(i)
	}
	names := proof.NewNames(ids)
	ones := slices.Repeat([]uint64{1}, len(ids))
	naming := &proof.Bounds{Names: names, Values: values(ones...), Bits: 24}
	other := &proof.Bounds{Names: proof.NewNames(slices.Clone(ids[1:])), Values: values(ones[1:]...), Cover: proof.Cover{Threshold: 10}, Bits: 24}
	sum := add(names, slices.Repeat([]*proof.Bounds{naming, other}, pairs), 24)
	if lower, upper := sum.Named(0); lower != pairs || upper != 11*pairs {
		t.Errorf("the item that half of the branches name is from %d to %d", lower, upper)
	}
	if lower, upper := sum.Named(1); lower != 2*pairs || upper != lower {
		t.Errorf("an item that all name is from %d to %d", lower, upper)
	}
}

// Each fingerprint's sum fits 64 bits, and that of their bucket is a multiple of 2^64.
func TestTheSumOfABucketDoesNotWrapAround(t *testing.T) {
	b := &proof.Bounds{Names: proof.NoNames, Bits: 24, Cover: proof.Cover{Ceilings: packed(firstFingerprints(4, item.LevelOf(1<<49))...)}}
	if peaks, _ := add(proof.NoNames, slices.Repeat([]*proof.Bounds{b}, 1<<13), 24).Peaks(1 << 62); len(peaks) != 4 {
		t.Errorf("got %v", peaks)
	}
}

// The peaks that were opened must stay ruled out when the verdict looks for more peaks than can be kept.
func TestManySmallPeaksDoNotSpoilAVerdict(t *testing.T) {
	t.Parallel()
	id, b := idOf("a"), &proof.Bounds{Names: proof.NoNames, Bits: 19}
	ceilings := firstFingerprints(1<<19, 1)
	last := ceilings[len(ceilings)-1].Fingerprint()
	ceilings[id.Fingerprint(19)], ceilings[last] = proof.NewCeiling(id.Fingerprint(19), 40), proof.NewCeiling(last, 40)
	b.Ceilings = packed(ceilings...)
	l := newLister(1, 0, 19, nil, open(id.Fingerprint(19), last), nil)
	sum := proof.Add(l.q, proof.NoNames, []*proof.Bounds{b})
	sum.Peaks(1000)
	if err := l.Page(0, []proof.Entry{{ID: id, Value: 2000, Key: "a"}}, false); err != nil {
		t.Fatal(err)
	}
	if v := sum.Judge(1, proof.Evidence{List: l.List, Key: noKeys}); !v.Exact() {
		t.Errorf("got %v", v)
	}
}

// All the peaks that can be kept are open and hide nothing, but one more was left out.
func TestAPeakThatIsLeftOutIsStillARival(t *testing.T) {
	t.Parallel()
	b := &proof.Bounds{Names: proof.NoNames, Bits: 19, Cover: proof.Cover{Ceilings: packed(firstFingerprints(proof.MaxPeaks+1, 5)...)}}
	fps := make([]item.Fingerprint, proof.MaxPeaks)
	for i := range fps {
		fps[i] = item.Fingerprint(i)
	}
	l := newLister(1, 0, 19, nil, open(fps...), nil)
	if err := l.Page(0, nil, false); err != nil {
		t.Fatal(err)
	}
	v := proof.Add(l.q, proof.NoNames, []*proof.Bounds{b}).Judge(1, proof.Evidence{List: l.List, Key: noKeys})
	if rest, _ := v.Rest(); rest != 5 || v.Exact() {
		t.Errorf("the other items are at most %d, and the verdict is exact: %t", rest, v.Exact())
	}
}

func TestASubtotalKeepsItsKeyAndOnlySilenceCostsAFloor(t *testing.T) {
	l := newLister(3, 0, 24, []uint64{1, 2, 4}, proof.Everything, nil)
	_ = l.Page(0, []proof.Entry{{ID: idOf("a"), Value: 10, Key: "a"}}, false)
	_ = l.Page(1, []proof.Entry{{ID: idOf("a"), Value: 20}}, false)
	if got := l.Subtotals()[0]; got.Entry().Key != "a" || l.Upper(got) != 34 {
		t.Errorf("got %v, and at most %d", got.Entry(), l.Upper(got))
	}
}

func TestABadPageIsRefusedWhole(t *testing.T) {
	at := func(his ...uint64) (page []proof.Entry) {
		for _, hi := range his {
			page = append(page, proof.Entry{ID: item.ID{Hi: hi}, Value: 1})
		}
		return page
	}
	for name, c := range map[string]struct {
		branch int
		page   []proof.Entry
	}{
		"an item twice":             {0, at(6, 7, 7)},
		"the last page's item":      {0, at(5)},
		"out of order":              {0, at(7, 6)},
		"another fingerprint":       {0, at(6, 1<<63)},
		"a branch that has ended":   {1, at(6)},
		"a branch that was dropped": {2, at(6)},
		"a branch not asked":        {3, at(6)},
	} {
		l := newLister(4, 1, 1, nil, open(0), nil)
		l.Abandon(2)
		if l.Page(0, at(0, 5), true) != nil || l.Page(1, nil, false) != nil {
			t.Fatal("a good page was refused")
		}
		if err := l.Page(c.branch, c.page, false); err == nil || len(l.Subtotals()) != 2 {
			t.Errorf("%s: got %v, and %d subtotals", name, err, len(l.Subtotals()))
		}
	}
}

func TestAListThatGetsNowhereIsCutOff(t *testing.T) {
	t.Parallel()
	// An honest list of any length moves through the ids.
	for step, honest := range map[uint64]bool{1 << 40: true, 0: false} {
		l := newLister(1, 0, 24, nil, proof.Everything, dropAll)
		var err error
		n, page := uint64(0), make([]proof.Entry, 1000)
		for n < 3<<16 && err == nil {
			for i := range page {
				n++
				page[i] = proof.Entry{ID: item.ID{Hi: n * step, Lo: n}, Value: 1}
			}
			err = l.Page(0, page, true)
		}
		if (err == nil) != honest || !honest && n > 1<<16+1000 {
			t.Errorf("honest: %t; got %v after %d entries", honest, err, n)
		}
	}
}

// The fastest branch always goes first, unless it is paused. No item is shared.
func TestListsAreMergedInBoundedMemory(t *testing.T) {
	const pageSize = 50
	r, sifted, most := rand.New(rand.NewPCG(1, 1)), 0, 0
	l := newLister(3, 0, 24, nil, proof.Everything, func(all []*proof.Subtotal) []*proof.Subtotal {
		sifted += len(all)
		return nil
	})
	left, listed := map[int][]proof.Entry{}, 0
	for b, n := range []int{20_000, 5000, 400} {
		for range n {
			left[b] = append(left[b], proof.Entry{ID: item.ID{Hi: r.Uint64()}, Value: 1})
		}
		slices.SortFunc(left[b], func(a, b proof.Entry) int { return a.ID.Compare(b.ID) })
	}
	for len(left) > 0 {
		ready := slices.DeleteFunc(slices.Sorted(maps.Keys(left)), l.Paused)
		if len(ready) == 0 {
			t.Fatal("every branch is paused")
		}
		b := ready[0]
		page := left[b][:min(pageSize, len(left[b]))]
		left[b] = left[b][len(page):]
		if len(left[b]) == 0 {
			delete(left, b)
		}
		listed += len(page)
		most = max(most, listed-sifted)
		if l.Page(b, page, left[b] != nil) != nil {
			t.Fatal("a page was refused")
		}
	}
	if most > 3*3*pageSize {
		t.Errorf("%d subtotals were open at once", most)
	}
}

// A dropped subtotal counts an abandoned branch, and so do that branch's bounds.
func TestBoundsThatCountABranchTwiceDoNotWrapAround(t *testing.T) {
	id, all := idOf("a"), make([]int, item.MaxBranches)
	branches := slices.Repeat([]*proof.Bounds{{Names: proof.NoNames, Bits: 24, Cover: proof.Cover{Threshold: item.MaxValue}}}, len(all))
	for _, names := range []*proof.Names{proof.NoNames, proof.NewNames([]item.ID{id})} {
		l := newLister(len(all), 0, 24, nil, proof.Everything, dropAll)
		for b := range all {
			_ = l.Page(b, []proof.Entry{{ID: id, Value: item.MaxValue}}, true)
		}
		v := proof.Add(l.q, names, branches).Judge(1, proof.Evidence{List: l.List, Key: noKeys})
		if rest, _ := v.Rest(); rest < item.MaxBranches*item.MaxValue {
			t.Errorf("the rest is at most %d", rest)
		}
	}
}
