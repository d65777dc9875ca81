package branchmark

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/lineage"
)

// A machine is a branch with one producer. Its batches are from 1 to tip.Seq, so a replay brings back the same ones.
type machine struct {
	tip     lineage.Tip
	epoch   uint64
	stretch uint32
}

// An observer is a coordinator, with the part of a connection that decides what a reply adds to its mark.
type observer struct {
	mark Mark
	// stretch is 0 without a connection. whole means that the last reply held the mark.
	stretch uint32
	whole   bool
}

// observe raises the mark by a snapshot, and reports whether that may be counted.
func (o *observer) observe(rng *rand.Rand, b *machine) bool {
	if o.stretch == 0 {
		b.stretch, o.whole = rng.Uint32()|1, false
	}
	if !o.whole || slices.ContainsFunc(o.mark.Tips, func(t lineage.Tip) bool { return t.Stretch != o.stretch || t.Run != b.tip.Run }) {
		o.stretch = b.stretch
	}
	tip, got := b.tip, Mark{Progress: Progress{"p": b.tip.Seq}}
	tip.Stretch, o.whole = o.stretch, true
	reverted := false
	for _, t := range o.mark.Tips {
		if t.Seq <= tip.Seq {
			tip = tip.Holding(t.Point).Following(t)
		} else {
			o.whole, reverted = false, reverted || tip.LeadsThrough(t.Point)
		}
	}
	if !reverted {
		got.Tips = []lineage.Tip{tip}
	}
	counts := o.whole && got.Covers(o.mark)
	o.mark = o.mark.Merge(o.mark.Observe(b.epoch, got))
	return counts
}

// A question arrives at ours, which takes a snapshot before it has read the store. Whatever happens
// until that read, a snapshot that lacks a batch of an earlier answer must meet a mark that does not continue its own.
func TestASnapshotLacksNothingOfAMarkThatIsOnlyContinued(t *testing.T) {
	var continued, lacking int
	for seed := range uint64(10_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		b := machine{tip: lineage.Tip{Point: lineage.Point{Run: 2, Seq: 1}}, epoch: 1}
		old, observers := b, make([]observer, 3)
		ours, others := &observers[0], observers[1:]
		var stored Mark
		var answered uint64
		broken, learned, cutOff := false, false, false
		read := func() {
			merged := ours.mark.MergeStored(stored)
			broken, learned = broken || !merged.Continues(ours.mark), learned || merged.AddsTo(ours.mark)
			ours.mark = merged
		}
		counted := make([]uint64, len(others))
		step := func() {
			switch i := rng.IntN(len(others)); rng.IntN(24) {
			case 0, 1, 2, 3, 4, 5:
				b.tip.Seq++
			case 6, 7, 8, 9, 10:
				if others[i].observe(rng, &b) {
					counted[i] = b.tip.Seq
				}
			case 11, 12, 13, 14:
				others[i].mark = others[i].mark.MergeStored(stored)
				stored, answered = others[i].mark, max(answered, counted[i])
			case 15, 16:
				broken = broken || ours.stretch == 0 // a new connection voids the snapshot too
				ours.observe(rng, &b)
			case 17, 18, 19:
				if !cutOff {
					read()
				}
				if !cutOff && rng.IntN(3) == 0 {
					stored = ours.mark
				}
			case 20:
				oneOf := &observers[rng.IntN(len(observers))]
				oneOf.stretch = 0
			case 21:
				old = b
			case 22:
				if rng.IntN(3) > 0 {
					b = old // with its memory, unless it restarts too
				}
				if rng.IntN(2) == 0 {
					b.tip.Past = append([]lineage.Point{b.tip.Point}, b.tip.Past...)
					b.epoch, b.tip.Run = rng.Uint64(), rng.Uint64()
				}
				for i := range observers {
					observers[i].stretch = 0
				}
			}
		}
		for range 10 + rng.IntN(30) {
			step()
		}
		cutOff = rng.IntN(2) == 0
		for range rng.IntN(30) {
			step()
		}
		owed := answered
		ours.observe(rng, &b) // a hello, if it needs one
		counts, seq := ours.observe(rng, &b), b.tip.Seq
		broken, learned = false, false
		for range rng.IntN(40) {
			step()
		}
		read()
		switch {
		case !counts:
		case seq < owed && !broken:
			t.Fatalf("seed %d: a snapshot with %d batches stands after an answer with %d", seed, seq, owed)
		case seq < owed:
			lacking++
		case learned && !broken:
			continued++
		}
	}
	if continued < 100 || lacking < 100 {
		t.Errorf("%d snapshots stood though the mark rose, and %d lacked batches", continued, lacking)
	}
}

func TestAMarkIsContinuedByACoordinatorThatHasJustConnected(t *testing.T) {
	rng, b := rand.New(rand.NewPCG(1, 1)), &machine{tip: lineage.Tip{Point: lineage.Point{Run: 2, Seq: 1}}, epoch: 1}
	var active, newcomer observer
	active.observe(rng, b)
	newcomer.mark = active.mark
	for turn := range 6 {
		for _, o := range []*observer{&active, &newcomer} {
			b.tip.Seq++
			o.observe(rng, b)
		}
		merged := active.mark.MergeStored(newcomer.mark)
		if !merged.Continues(active.mark) {
			t.Fatalf("in turn %d, %+v does not continue %+v", turn, merged, active.mark)
		}
		active.mark = merged
		if turn%2 == 1 {
			newcomer.mark = newcomer.mark.MergeStored(merged)
		}
	}
}
