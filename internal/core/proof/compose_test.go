package proof_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
)

// A past is the batches of a tiny branch, and a question about it. The process with epoch 2
// has them. The one with epoch 1 had only the first few of them, and the one with epoch 3 none.
type past struct {
	*rand.Rand
	q       *proof.Question
	history proof.History
	batches map[uint64][]map[string]uint64
}

const pastBatches = 12

var pastKeys = func() (keys []string) {
	for _, top := range []string{"a/", "b/"} {
		for _, middle := range []string{"", "x/", "x/x/", "y/"} {
			keys = append(keys, top+middle, top+middle+"1", top+middle+"2")
		}
		keys = append(keys, top+"1?a", top+"1?b/1", top+"1?b/2", top+"x/?a", top+"x?/1")
	}
	return keys
}()

func newPast(seed uint64) *past {
	p := &past{Rand: rand.New(rand.NewPCG(seed, 48)), batches: map[uint64][]map[string]uint64{}}
	for epoch := range uint64(3) {
		for range pastBatches {
			p.batches[epoch+1] = append(p.batches[epoch+1], p.batch(3))
		}
	}
	shared := p.Uint64N(pastBatches + 1)
	copy(p.batches[1], p.batches[2][:shared])
	p.history = proof.History{
		Head:  proof.Source{Branch: "away", Sender: 1, Generation: 1, Snapshot: proof.Snapshot{Epoch: 2, Seq: pastBatches, TakenAtMillis: 35_000}},
		Step:  30,
		Edges: item.Edges{{Time: item.NoWindow, Seq: p.Uint64N(2)}, {Time: item.NoStart}}, Earlier: map[uint64]uint64{1: shared},
	}
	for i, seq := range slices.Sorted(slices.Values([]int{p.IntN(5), p.IntN(13), p.IntN(13)})) {
		p.history.Edges = append(p.history.Edges, item.Edge{Time: int64(10 + 10*i), Seq: uint64(seq)})
	}
	window := pick(p.Rand, [2]int64{}, [2]int64{10}, [2]int64{20}, [2]int64{10, 30}, [2]int64{0, 20}, [2]int64{10, 40}, [2]int64{40}, [2]int64{10, 25}, [2]int64{10, 33})
	p.q = &proof.Question{
		Selection: item.Selection{
			Prefix: pick(p.Rand, "", "", "a", "a/", "a/x/", "b/y"), Filter: item.Filter{Suffix: pick[item.Texts](p.Rand, "", "", "1")},
			Depth: pick(p.Rand, 0, 0, 0, 1, 2, item.ByPath, item.ByPath+2), Since: window[0], Until: window[1],
		},
		Branches: []string{"here", "away"}, Generations: []uint64{0, 1}, Revoked: proof.Senders{Listed: map[proof.Sender]bool{9: true}}, Start: time.Unix(1, 0), Bits: pick(p.Rand, 1, 3, 24),
	}
	return p
}

func (p *past) batch(keys int) map[string]uint64 {
	batch := map[string]uint64{}
	for range keys {
		batch[pick(p.Rand, pastKeys...)] += pick[uint64](p.Rand, 1, 2, 5, 47)
	}
	return batch
}

func itemsOf(s item.Selection, batches ...map[string]uint64) map[string]uint64 {
	items, matcher := map[string]uint64{}, s.Matcher()
	for _, batch := range batches {
		for key, value := range batch {
			if matcher.Keeps([]byte(key)) {
				items[cmp.Or(string(matcher.Group([]byte(key))), key)] += value
			}
		}
	}
	return items
}

func (p *past) id(key string) item.ID { return p.q.Secret.ID([]byte(key)) }

// piece returns a true report, outline or roof of some batches of some process. Some are of no use to the question, and those are made to be false.
func (p *past) piece(epoch, since, seq uint64) (piece *proof.Bounds) {
	s, batches := p.q.Selection, p.batches[epoch][since:seq]
	source := proof.Source{Branch: "away", Sender: 1, Generation: 1, Snapshot: proof.Snapshot{Epoch: epoch, SinceSeq: since, Seq: seq}}
	source.Selection = item.Selection{Prefix: s.Prefix, Filter: s.Filter, Depth: s.Depth, Since: p.Int64N(3)}
	all := itemsOf(item.Selection{}, batches...)
	switch p.IntN(12) {
	case 0:
		spoil := []func(){
			func() { source.Sender = 9 }, func() { source.Generation = 0 }, func() { source.Branch = "here" }, func() { source.Selection.Counter = 1 },
			func() { source.Selection.Prefix += "x" }, func() { source.Selection.Depth++ }, func() { source.Unnamed.Set(0, 0, item.LinesLost) },
		}
		pick(p.Rand, spoil...)()
		piece = p.report(nil)
	case 1, 2:
		roof := item.Roof{SinceSeq: since, Seq: seq}
		var sum uint64
		for _, value := range all {
			roof.Most[0], sum = max(roof.Most[0], item.LevelOf(value)), sum+value
		}
		roof.Sum[0], source.Snapshot.Seq = item.LevelOf(sum), pastBatches
		return p.lowered(source, roof, all)
	case 3, 4, 5:
		piece = p.report(itemsOf(s, batches...))
	default:
		piece = p.outlined(all)
	}
	if piece != nil {
		piece.Source = source
	}
	return piece
}

// lowered gives a roof true tiers, and has it lowered by pieces that may not cover its earlier batches.
func (p *past) lowered(source proof.Source, roof item.Roof, gains map[string]uint64) *proof.Bounds {
	roof.Earlier = min(roof.SinceSeq, p.Uint64N(4))
	first := roof.SinceSeq - roof.Earlier
	had, tiers := itemsOf(item.Selection{}, p.batches[source.Snapshot.Epoch][first:roof.SinceSeq]...), &roof.Tiers[0]
	tiers.Top, roof.Tiers[1].Top = item.LevelOf(pick[uint64](p.Rand, 0, 10, 60, 100, 200)), item.Levels-1
	for tier := range tiers.Most {
		for key, gain := range gains {
			if had[key] <= tiers.Before(tier) {
				tiers.Most[tier] = max(tiers.Most[tier], item.LevelOf(gain))
			}
		}
	}
	var pieces []*proof.Bounds
	for since := first + p.Uint64N(4)/3; since < roof.SinceSeq && p.IntN(8) > 0; {
		seq := since + 1 + p.Uint64N(roof.SinceSeq-since)
		pieces, since = append(pieces, p.piece(pick[uint64](p.Rand, 2, 2, 2, 1, 3), since, seq)), seq
	}
	return p.q.LoweredRoofPiece(1, &p.history, source, roof, pieces)
}

func (p *past) report(items map[string]uint64) *proof.Bounds {
	b := &proof.Bounds{Bits: p.q.Bits, Cover: proof.Cover{Threshold: pick[uint64](p.Rand, 0, 3, 10)}}
	named, under := map[item.ID]uint64{}, map[item.Fingerprint][]proof.Ceiling{}
	for _, key := range slices.Sorted(maps.Keys(items)) {
		switch fp := p.id(key).Fingerprint(b.Bits); {
		case p.IntN(3) == 0:
			named[p.id(key)] = items[key]
		case items[key] > b.Threshold:
			under[fp] = append(under[fp], proof.NewCeiling(fp, item.LevelOf(items[key])))
		default:
			b.Residual += items[key]
		}
	}
	b.Names, b.Residual = proof.NewNames(slices.Collect(maps.Keys(named))), b.Residual*p.Uint64N(2)
	var list []uint64
	for _, id := range b.Names.IDs() {
		list = append(list, named[id])
	}
	var ceilings, singles []proof.Ceiling
	for _, fp := range slices.Sorted(maps.Keys(under)) {
		ceilings = append(ceilings, slices.Max(under[fp]))
		if len(under[fp]) == 1 {
			singles = append(singles, under[fp][0])
		}
	}
	b.Values, b.Ceilings, b.Singles = values(list...), packed(ceilings...), packed(singles...)
	if b.Bits < 17 && p.IntN(3) == 0 {
		gather(p.Rand, b)
	}
	return b
}

// outlined returns what an outline of some keys says of the question's items. Each has directories of its own.
func (p *past) outlined(counts map[string]uint64) *proof.Bounds {
	o := &proof.Outline{Directories: item.Directories{""}, Bits: p.q.Bits}
	for range p.IntN(8) {
		o.Directories = append(o.Directories, pick(p.Rand, "a/", "b/", "a/x/", "a/x/x/", "b/y/", "a/x", "b/x/", "a/1?b/", "a/x?/", "a/1"))
	}
	o.Directories = slices.Compact(slices.Sorted(slices.Values(o.Directories)))
	var leaders []proof.Entry
	for dir := range o.Directories {
		threshold, first, small := item.LevelOf(pick[uint64](p.Rand, 0, 3, 10, 30)), len(o.Ceilings), uint64(0)
		for _, key := range pastKeys {
			switch value := counts[key]; {
			case o.Directories.Of(key) != dir:
			case value <= threshold.Ceiling():
				small += value
			default:
				o.Ceilings = append(o.Ceilings, proof.NewCeiling(p.id(key).Fingerprint(o.Bits), item.LevelOf(value)))
				if p.IntN(4) == 0 && strings.HasPrefix(key, p.q.Selection.Prefix) {
					leaders = append(leaders, proof.Entry{ID: p.id(key), Key: key, Value: value})
				}
			}
		}
		slices.Sort(o.Ceilings[first:])
		o.Thresholds, o.Small, o.Ends = append(o.Thresholds, threshold), append(o.Small, item.LevelOf(small)), append(o.Ends, uint16(len(o.Ceilings)))
	}
	if p.q.Selection.Depth == 0 {
		return new(o.Under(p.q.Selection.Prefix))
	}
	return without(o, leaders).Groups(p.q.Selection, p.q.Secret, leaders)
}

// pieces returns some that mostly meet, but may overlap, leave a batch out, or be of another process.
func (p *past) pieces() (pieces []*proof.Bounds) {
	for since := uint64(0); since < pastBatches; {
		seq := min(since+1+p.Uint64N(5), pastBatches)
		for range 1 + p.IntN(2) {
			pieces = append(pieces, p.piece(pick[uint64](p.Rand, 2, 2, 2, 2, 1, 1, 3), since-min(since, pick[uint64](p.Rand, 0, 0, 0, 2)), seq))
		}
		since = seq + pick[uint64](p.Rand, 0, 0, 0, 0, 0, 0, 0, 1)
	}
	p.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	return pieces
}

// refute returns the first claim of some composed bounds that the batches refute, or nil.
func (p *past) refute(b *proof.Bounds) error {
	s, at := p.q.Selection, b.Snapshot
	since, known := p.history.Edges.At(s.Since)
	if s.Since == 0 && s.Until != 0 {
		since = 0
	}
	if end, ended := p.history.Edges.At(s.Until); !known || s.Until != 0 && s.Until <= 35 && (!ended || at.Seq > end) || at.SinceSeq != since {
		return fmt.Errorf("%+v is not in the window", at)
	}
	truth, under := itemsOf(s, p.batches[at.Epoch][at.SinceSeq:at.Seq]...), map[item.Fingerprint][]uint64{}
	for key, value := range truth {
		if least, most := b.Of(p.id(key)); value < least || value > most {
			return fmt.Errorf("%s is %d, and not from %d to %d", key, value, least, most)
		}
		fp := p.id(key).Fingerprint(b.Bits)
		under[fp] = append(under[fp], value)
	}
	// beyond returns how much of the items cannot be had from some threshold and the ceilings.
	beyond := func(threshold uint64) (sum uint64) {
		all, singles := proof.Cover{Threshold: threshold, Ceilings: b.Ceilings, Cells: b.Cells}, proof.Cover{Threshold: threshold, Ceilings: b.Singles}
		for fp, items := range under {
			left := all.Excess(fp)
			for i, value := range slices.SortedFunc(slices.Values(items), func(a, b uint64) int { return cmp.Compare(b, a) }) {
				excess := value - min(value, threshold)
				if singles.Excess(fp) > 0 && i >= b.Sharers {
					left = 0
				}
				sum += excess - min(excess, left)
				if singles.Excess(fp) > 0 {
					left -= min(excess, left)
				}
			}
		}
		return sum
	}
	if beyond(b.Threshold) > 0 || b.Residual > 0 && beyond(b.Unweighed) > b.Residual {
		return fmt.Errorf("the singles or the residual are false: %v", truth)
	}

	here, keys := itemsOf(s, p.batch(12), p.batch(12)), map[item.ID]string{}
	present := p.report(here)
	present.Source = proof.Source{Branch: "here", Selection: s, Asked: p.q.Start}
	for key, value := range here {
		truth[key], keys[p.id(key)] = truth[key]+value, key
	}
	k := 1 + p.IntN(4)
	v := proof.Add(p.q, present.Names, []*proof.Bounds{present, b}).Judge(k, proof.Evidence{Key: func(id item.ID) string { return keys[id] }, Thorough: true})
	if _, bounded := v.Rest(); !v.Parts()[1].Missing || !bounded {
		return fmt.Errorf("the branch is not missing, or is unbounded: %+v", v.Parts()[1])
	}
	return prooftest.Check(v, k, truth)
}

func TestComposedBoundsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	composed, groups := 0, 0
	for seed := range *trials {
		p := newPast(seed)
		at := proof.Snapshot{Epoch: pick[uint64](p.Rand, 2, 2, 2, 1, 3), Seq: pastBatches - p.Uint64N(2)*p.Uint64N(pastBatches), TakenAtMillis: 1e6}
		b := p.q.Compose(1, &p.history, at, p.pieces())
		if b == nil {
			continue
		}
		composed, groups = composed+1, groups+min(p.q.Selection.Depth, 1)
		// Only a report on the very batches may lend its values.
		named := b.Snapshot
		named.SinceSeq, named.Seq = min(named.SinceSeq+p.Uint64N(4)/3, named.Seq), min(named.Seq+p.Uint64N(4)/3, pastBatches)
		named.Epoch = pick(p.Rand, named.Epoch, named.Epoch, 3)
		report := p.report(itemsOf(p.q.Selection, p.batches[named.Epoch][named.SinceSeq:named.Seq]...))
		report.Source = b.Source
		report.Snapshot, report.Asked = named, p.q.Start
		for _, b := range []*proof.Bounds{b, b.Naming(report)} {
			if err := p.refute(b); err != nil {
				t.Fatalf("seed %d: %v\n%+v\n%+v", seed, err, p.q.Selection, b)
			}
		}
	}
	if composed < int(*trials)/8 || groups < composed/4 {
		t.Errorf("only %d of %d were composed, %d of them groups", composed, *trials, groups)
	}
}

func TestPiecesThatMeetAreAlwaysEnoughAndTheTightestAreTaken(t *testing.T) {
	p := newPast(1)
	p.q.Selection, p.history.Edges = item.Selection{Since: 10}, item.Edges{{Time: 10, Seq: 2}}
	roof := func(since, seq, most uint64) *proof.Bounds {
		return p.q.RoofPiece(p.history.Head, item.Roof{SinceSeq: since, Seq: seq, Most: [item.MaxCounters]item.Level{item.LevelOf(most)}})
	}
	for want, pieces := range map[uint64][]*proof.Bounds{
		7:             {roof(6, 12, 4), roof(0, 12, 64), roof(2, 6, 3), nil},
		8:             {roof(6, 12, 4), roof(0, 12, 8), roof(2, 6, 5)},
		64:            {roof(7, 12, 4), roof(0, 12, 64), roof(2, 6, 3)},
		item.MaxValue: {roof(6, 12, item.MaxValue), roof(2, 6, item.MaxValue)},
	} {
		if b := p.q.Compose(1, &p.history, p.history.Head.Snapshot, pieces); b == nil || b.Threshold != want {
			t.Errorf("got %+v, want a threshold of %d", b, want)
		}
	}

	full := p.q.RoofPiece(p.history.Head, item.Roof{SinceSeq: 2, Seq: 6, Most: [item.MaxCounters]item.Level{5}, Full: true})
	if b := p.q.Compose(1, &p.history, p.history.Head.Snapshot, []*proof.Bounds{full, roof(6, 12, 4)}); b.Unnamed.Amount(0) != 5 {
		t.Errorf("it has %d that is unnamed, want 5", b.Unnamed.Amount(0))
	}
	pieces := []*proof.Bounds{roof(0, 12, 1)}
	p.history.Head.Sender = 9
	if p.q.Compose(1, &p.history, p.history.Head.Snapshot, pieces) != nil {
		t.Error("a revoked machine has said where the window starts")
	}
}

// Few random pieces have a key that was hot before, and so these do.
func TestALoweredRoofAgreesWithBruteForce(t *testing.T) {
	t.Parallel()
	lowered := 0
	for seed := range *trials {
		p := newPast(seed)
		for _, batch := range p.batches[2] {
			batch[pick(p.Rand, "a/x/1", "a/x/1", "a/x/1", "b/y/2")] += pick[uint64](p.Rand, 0, 20, 50, 50)
		}
		since := 1 + p.Uint64N(pastBatches-1)
		roof, source := item.Roof{SinceSeq: since, Seq: min(since+1+p.Uint64N(2), pastBatches)}, p.history.Head
		batches := p.batches[2][roof.SinceSeq:roof.Seq]
		roof.Most[0], roof.Sum[0] = item.LevelOf(1000), item.LevelOf(1000)
		piece := p.lowered(source, roof, itemsOf(item.Selection{}, batches...))
		if piece.Threshold < 1000 {
			lowered++
		}
		for key, gain := range itemsOf(p.q.Selection, batches...) {
			if gain > piece.Threshold {
				t.Fatalf("seed %d: %s has gained %d, under a roof of %d", seed, key, gain, piece.Threshold)
			}
		}
	}
	if lowered < int(*trials)/20 {
		t.Errorf("only %d of %d were lowered", lowered, *trials)
	}
}

// A branch leaves OtherKey out of the outline of a step that overflowed. In a step that does not, it is a key like any other.
func TestOtherKeyMayHaveHadAllThatWasUnnamed(t *testing.T) {
	t.Parallel()
	const hot = 1 << 20
	for prefix, lowered := range map[string]bool{"": false, "(": false, "a/": true} {
		p := newPast(0)
		p.q.Selection = item.Selection{Prefix: prefix}
		outlined := p.q.RoofPiece(p.history.Head, item.Roof{Seq: 1})
		outlined.Unnamed.Set(0, item.LevelOf(hot), 0)
		roof := item.Roof{SinceSeq: 1, Seq: 2, Earlier: 1}
		roof.Most[0], roof.Tiers[0].Top = item.LevelOf(hot), item.LevelOf(hot)
		if piece := p.q.LoweredRoofPiece(1, &p.history, p.history.Head, roof, []*proof.Bounds{outlined}); piece.Threshold < hot != lowered {
			t.Errorf("under %q, the roof is %d", prefix, piece.Threshold)
		}
	}
}

// The other tempting rules are among the mutations. No code could be bent into this one, so the test makes such a piece itself.
func TestTheDifferenceOfTwoCeilingsIsNoPiece(t *testing.T) {
	t.Parallel()
	for seed := range *trials {
		p := newPast(seed)
		p.q.Selection, p.history.Edges = item.Selection{Since: 10}, item.Edges{{Time: 10, Seq: pastBatches - 1}}
		then, differences := itemsOf(item.Selection{}, p.batches[2][:pastBatches-1]...), map[string]uint64{}
		for key, now := range itemsOf(item.Selection{}, p.batches[2]...) {
			differences[key] = item.LevelOf(now).Ceiling() - item.LevelOf(then[key]).Ceiling()
		}
		piece := p.report(differences)
		piece.Source = p.history.Head
		if p.refute(p.q.Compose(1, &p.history, p.history.Head.Snapshot, []*proof.Bounds{piece})) != nil {
			return
		}
	}
	t.Error("the brute force has not caught it")
}

// The present branch has a to e, at 50 down to 10.
func TestComposedBoundsCostMoreRows(t *testing.T) {
	present, e := fiveItems()
	e.Thorough = true
	large := packed(proof.NewCeiling(1, item.LevelOf(64)))
	for want, missing := range map[string]*proof.Bounds{
		"ab":  {Cover: proof.Cover{Ceilings: large}, Singles: large, Sharers: 2},
		"abc": {Cover: proof.Cover{Threshold: 100}, Residual: 1, Unweighed: 10, Sharers: 1},
	} {
		missing.Names, missing.Bits = proof.NoNames, 24
		if got := certainKeys(add(present.Names, []*proof.Bounds{present, missing}, 24).Judge(4, e)); got != want {
			t.Errorf("beside %+v, %q are certain, want %q", missing, got, want)
		}
	}
}

// A recap may have any byte for a level.
func TestARoofBeyondTheScaleIsNoPiece(t *testing.T) {
	for _, depth := range []int{0, 1} {
		q := &proof.Question{Selection: item.Selection{Depth: depth}}
		for level := range 256 {
			var roof item.Roof
			roof.Most[0], roof.Sum[0] = item.Level(level), item.Level(level)
			if p := q.RoofPiece(proof.Source{}, roof); (p != nil) != (level < item.Levels) {
				t.Errorf("at depth %d, level %d gives %+v", depth, level, p)
			}
		}
	}
}
