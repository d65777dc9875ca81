package proof_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var trials = flag.Uint64("trials", tier.Size[uint64](1500, 6000), "how many random trials each twin test makes")

var secret = reporttest.Secret

func idOf(key string) item.ID { return secret.ID([]byte(key)) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// A trial is a tiny fleet that tells the truth to a planner that chooses at random.
// Values are few and close, so that bounds are often tight and ties are common.
type trial struct {
	*rand.Rand
	// A tidy trial has no floors and drops no subtotal, so no bound need be loose.
	tidy   bool
	bits   int
	keys   []string // in id order
	value  func() uint64
	counts []map[string]uint64
	bounds []*proof.Bounds
	names  *proof.Names
	// known has the keys that the coordinator has, truly or not.
	known map[item.ID]string

	q      *proof.Question
	list   *proof.List
	floors []uint64
	all    bool
	opened map[item.Fingerprint]bool
	// listed[b] has the keys whose values branch b has given, and unfinished the branches that missed some of a pass.
	listed     []map[string]bool
	unfinished map[int]bool
}

func (t *trial) fp(key string) item.Fingerprint { return idOf(key).Fingerprint(t.bits) }

func (t *trial) someKeys() []string {
	share := pick(t.Rand, 0, .3, .7, 1)
	return slices.DeleteFunc(slices.Clone(t.keys), func(string) bool { return t.Float64() >= share })
}

func (t *trial) someNames() *proof.Names {
	var ids []item.ID
	for _, key := range slices.Concat(t.someKeys(), t.someKeys()) {
		ids = append(ids, idOf(key))
	}
	return proof.NewNames(ids)
}

func newTrial(seed uint64, tidy bool) *trial {
	r := rand.New(rand.NewPCG(seed, 0))
	t := &trial{
		Rand: r, tidy: tidy, bits: pick(r, 1, 2, 3, 5, 17, 24), known: map[item.ID]string{},
		opened: map[item.Fingerprint]bool{}, unfinished: map[int]bool{},
	}
	t.value = pick(r,
		func() uint64 { return r.Uint64N(3) },
		func() uint64 { return r.Uint64N(2) * r.Uint64N(9) },
		func() uint64 { return r.Uint64N(1 << r.IntN(8)) },
		func() uint64 { return r.Uint64N(2) * (item.MaxValue - r.Uint64N(2)) })
	for i := range pick(r, 1, 2, 4, 8, 20) {
		t.keys = append(t.keys, fmt.Sprint(r.IntN(1000), "/", i))
	}
	slices.SortFunc(t.keys, func(a, b string) int { return idOf(a).Compare(idOf(b)) })
	for _, key := range t.keys {
		t.known[idOf(key)] = pick(r, key, key, key, key, key, key, "", "forged")
	}
	t.names = t.someNames()
	for range 1 + r.IntN(4) {
		counts := map[string]uint64{}
		for _, key := range t.keys {
			counts[key] = t.value()
		}
		t.counts, t.bounds, t.listed = append(t.counts, counts), append(t.bounds, t.drawBounds(counts)), append(t.listed, map[string]bool{})
	}
	t.q = anonymous(len(t.counts), t.bits)
	t.floors = make([]uint64, len(t.counts))
	if r.IntN(4) > 0 {
		t.drawList()
	}
	return t
}

func (t *trial) drawBounds(counts map[string]uint64) *proof.Bounds {
	if t.IntN(30) == 0 {
		return nil
	}
	b := &proof.Bounds{Names: pick(t.Rand, t.names, t.someNames()), Bits: t.bits, Cover: proof.Cover{Threshold: pick(t.Rand, 0, t.value())}}
	above := map[item.Fingerprint]int{}
	var named []uint64
	var ceilings, singles []proof.Ceiling
	for _, key := range t.keys {
		if slices.Contains(b.Names.IDs(), idOf(key)) {
			named = append(named, counts[key])
		} else if most := max(counts[key], pick(t.Rand, 0, 0, 0, 0, t.value())); most > b.Threshold {
			ceilings = proof.Raise(ceilings, proof.NewCeiling(t.fp(key), item.LevelOf(most)))
			above[t.fp(key)]++
		}
		if counts[key] <= b.Threshold && !slices.Contains(b.Names.IDs(), idOf(key)) {
			b.Residual += counts[key]
		}
	}
	b.Residual *= pick[uint64](t.Rand, 0, 1, 1, 1)
	share := pick(t.Rand, 0, .5, 1, 1)
	for _, c := range ceilings {
		if above[c.Fingerprint()] == 1 && t.Float64() < share {
			singles = append(singles, c)
		}
	}
	b.Values, b.Ceilings, b.Singles = values(named...), packed(ceilings...), packed(singles...)
	if !t.tidy && t.bits < 17 && t.IntN(3) == 0 {
		gather(t.Rand, b)
	}
	return b
}

// gather moves the low ceilings of some bounds to cells of a random size. A ceiling stays single if it is where one was.
func gather(r *rand.Rand, b *proof.Bounds) {
	b.Cells = proof.Cells{Shift: uint8(b.Bits - r.IntN(min(b.Bits, 4))), Cap: pick[item.Level](r, 1, 2, 6, 20, item.Levels-1)}
	var ceilings, singles []proof.Ceiling
	for _, c := range b.Ceilings.Unpack() {
		if c.Level() <= b.Cells.Cap {
			c = proof.NewCeiling(b.Cells.First(c.Fingerprint()), c.Level())
		}
		ceilings = append(ceilings, c)
	}
	slices.Sort(ceilings)
	ceilings = proof.Merge(nil, ceilings)
	for _, c := range ceilings {
		if slices.ContainsFunc(b.Singles.Unpack(), func(s proof.Ceiling) bool { return s.Fingerprint() == c.Fingerprint() }) {
			singles = append(singles, c)
		}
	}
	b.Ceilings, b.Singles = packed(ceilings...), packed(singles...)
}

func (t *trial) drawList() {
	room := pick(t.Rand, 0, 1, 3, 100)
	for b := 0; b < len(t.floors) && !t.tidy; b++ {
		t.floors[b] = pick(t.Rand, 0, 0, t.value())
	}
	t.list = proof.NewList(t.q, t.floors, func(subtotals []*proof.Subtotal) []*proof.Subtotal {
		if t.tidy {
			return subtotals
		}
		slices.SortFunc(subtotals, func(a, b *proof.Subtotal) int {
			return cmp.Or(cmp.Compare(b.Entry().Value, a.Entry().Value), a.Entry().ID.Compare(b.Entry().ID))
		})
		if t.IntN(2) == 0 {
			t.Shuffle(len(subtotals), func(i, j int) { subtotals[i], subtotals[j] = subtotals[j], subtotals[i] })
		}
		// A sift may also lose its way among them.
		if len(subtotals) > 0 && t.IntN(4) == 0 {
			subtotals[0] = pick(t.Rand, subtotals...)
		}
		return subtotals[:min(room, len(subtotals))]
	})
	for pass := range t.IntN(4) {
		t.drawPass(pass)
	}
	// As in TPUT, some branches then give the values that they have left out, or some again.
	for _, subtotal := range t.list.Subtotals() {
		key := t.keys[slices.IndexFunc(t.keys, func(key string) bool { return idOf(key) == subtotal.Entry().ID })]
		for range 3 {
			if b := t.IntN(2 * len(t.counts)); b < len(t.counts) && t.list.Supplement(b, proof.Source{}, []proof.Entry{t.entry(b, key)}) == nil {
				t.listed[b][key] = true
			}
		}
	}
}

func (t *trial) entry(b int, key string) proof.Entry {
	return proof.Entry{ID: idOf(key), Value: t.counts[b][key], Key: pick(t.Rand, key, "")}
}

func (t *trial) note(b int, entries ...proof.Entry) {
	for _, e := range entries {
		t.listed[b][t.keys[slices.IndexFunc(t.keys, func(key string) bool { return idOf(key) == e.ID })]] = true
	}
}

func (t *trial) drawPass(pass int) {
	var branches []int
	for b := range t.counts {
		if t.IntN(10) > 0 && t.bounds[b] != nil {
			branches = append(branches, b)
		} else {
			t.unfinished[b] = true
		}
	}
	// A fingerprint may be opened again. Some branches then list its items again, and are refused.
	asked, again := map[item.Fingerprint]bool{}, maps.Clone(t.opened)
	opening := proof.Everything
	if pass == 0 && t.IntN(3) == 0 {
		t.all = true
		for _, key := range t.keys {
			asked[t.fp(key)] = true
		}
	} else {
		fps := []item.Fingerprint{1 << item.FingerprintBits} // no item has it, but with none all would be open
		for _, key := range t.someKeys() {
			fps, asked[t.fp(key)] = append(fps, t.fp(key)), true
		}
		opening = proof.NewOpening(fps)
	}
	t.list.Open(branches, opening)
	maps.Copy(t.opened, asked)
	left, skipped, pages := map[int][]proof.Entry{}, map[int][]proof.Entry{}, map[int]int{}
	send := func(b int, entries []proof.Entry, more bool) error {
		pages[b]++
		return t.list.Page(b, proof.Page{Opening: opening, Bits: t.bits, Floor: t.floors[b], Number: pages[b] - 1, More: more, Entries: entries, Skipped: skipped[b]})
	}
	for _, b := range branches {
		repeats := t.IntN(4) == 0
		for _, key := range t.keys {
			switch e := t.entry(b, key); {
			case pass == 0 && t.IntN(8) == 0 && asked[t.fp(key)]:
				skipped[b] = append(skipped[b], e)
			case asked[t.fp(key)] && e.Value > t.floors[b] && (repeats || !again[t.fp(key)]):
				left[b] = append(left[b], e)
			}
		}
	}
	for len(branches) > 0 && t.IntN(60) > 0 {
		i := t.IntN(len(branches))
		b := branches[i]
		if t.list.Paused(b) && t.IntN(4) > 0 {
			continue
		}
		page := left[b][:min(len(left[b]), t.IntN(4))]
		more := len(page) < len(left[b])
		if t.IntN(20) == 0 || send(b, page, more) != nil {
			t.list.Abandon(b)
			t.unfinished[b], more = true, false
		} else {
			t.note(b, slices.Concat(skipped[b], page)...)
			skipped[b] = nil
		}
		left[b] = left[b][len(page):]
		if !more {
			branches = slices.Delete(branches, i, i+1)
		}
	}
	// The pass is cut short, and what comes late must be refused.
	for _, b := range branches {
		t.unfinished[b] = true
		t.list.Subtotals()
		if send(b, left[b], false) == nil {
			panic("a page was taken after its pass had ended")
		}
	}
}

func (t *trial) judge(k int, complete bool) proof.Verdict {
	sum := proof.Add(t.q, t.names, t.bounds)
	for range t.IntN(3) {
		sum.Peaks(1 + t.value())
	}
	e := proof.Evidence{List: t.list, Key: func(id item.ID) string { return t.known[id] }, Thorough: t.IntN(4) > 0}
	if !complete {
		e.GivenUp = []int{0}
	}
	return sum.Judge(k, e)
}

func (t *trial) totals() map[string]uint64 {
	totals := map[string]uint64{}
	for _, counts := range t.counts {
		for key, value := range counts {
			totals[key] += value
		}
	}
	return totals
}

func TestNoChoiceMakesAVerdictWrong(t *testing.T) {
	t.Parallel()
	exact := uint64(0)
	for seed := range *trials {
		tr := newTrial(seed, false)
		totals := tr.totals()
		k, complete := pick(tr.Rand, 1, 1, 2, 3, 30), tr.IntN(8) > 0
		v := tr.judge(k, complete)
		if _, bounded := v.Rest(); bounded == slices.Contains(tr.bounds, nil) || v.Exact() && !(complete && bounded) {
			t.Fatalf("seed %d: bounded is %v, and exact is %v", seed, bounded, v.Exact())
		}
		other := 1 + tr.IntN(k+2)
		if err := cmp.Or(prooftest.Check(v, k, totals), prooftest.Check(v.Top(other), min(k, other), totals)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if v.Exact() && !v.Top(other).Exact() {
			t.Fatalf("seed %d: the top %d is exact, but not its top %d", seed, k, other)
		} else if v.Exact() {
			exact++
		}
	}
	if exact < *trials/20 {
		t.Errorf("only %d verdicts were exact, so little was tested", exact)
	}
}

// of is Bounds.Of for a key, by linear search.
func (t *trial) of(b int, key string) (lower, upper uint64) {
	if slices.Contains(t.bounds[b].Names.IDs(), idOf(key)) {
		return t.counts[b][key], t.counts[b][key]
	}
	return 0, t.ceiling(b, t.fp(key))
}

func (t *trial) ceiling(b int, fp item.Fingerprint) uint64 {
	for _, c := range t.bounds[b].Ceilings.Unpack() {
		if c.Fingerprint() == fp {
			return c.Level().Ceiling()
		}
	}
	return t.bounds[b].Threshold
}

// twinRow bounds one item, branch by branch. It is a candidate if it is named or some branch has listed it.
func (t *trial) twinRow(key string) (row proof.Row, candidate bool) {
	for b := range t.counts {
		lower, upper := t.of(b, key)
		if t.listed[b][key] || t.opened[t.fp(key)] && !t.unfinished[b] {
			lower, upper = t.counts[b][key], t.counts[b][key]
		}
		row.Lower, row.Upper, candidate = row.Lower+lower, row.Upper+upper, candidate || t.listed[b][key]
	}
	row.Key = key
	return row, candidate || slices.Contains(t.names.IDs(), idOf(key))
}

// twinShare is the lower bound of twinRow over the branches that have finished every pass.
func (t *trial) twinShare(key string) (lower uint64) {
	for b := range t.counts {
		if !t.unfinished[b] && (t.opened[t.fp(key)] || slices.Contains(t.bounds[b].Names.IDs(), idOf(key))) {
			lower += t.counts[b][key]
		}
	}
	return lower
}

// twinUnnamed bounds any item under a fingerprint that is no candidate.
func (t *trial) twinUnnamed(fp item.Fingerprint) (upper uint64) {
	for b, bounds := range t.bounds {
		most := t.ceiling(b, fp)
		for _, key := range t.keys {
			if value, _ := t.of(b, key); t.fp(key) == fp && value > bounds.Threshold && !slices.Contains(t.names.IDs(), idOf(key)) {
				most = max(most, item.LevelOf(value).Ceiling())
			}
		}
		if !t.all && !t.opened[fp] || t.unfinished[b] {
			upper += most
		}
	}
	return upper
}

// A verdict that claimed nothing would never be wrong. So its bounds must also be those of the twin.
func TestAVerdictIsAsTightAsItsTwin(t *testing.T) {
	t.Parallel()
	for seed := range *trials {
		tr := newTrial(seed, true)
		if slices.Contains(tr.bounds, nil) {
			continue
		}
		var rows []proof.Row
		rest := tr.twinUnnamed(1 << item.FingerprintBits)
		for _, key := range tr.keys {
			tr.known[idOf(key)] = key
			if row, candidate := tr.twinRow(key); candidate {
				rows = append(rows, row)
			}
			rest = max(rest, tr.twinUnnamed(tr.fp(key)))
		}
		slices.SortFunc(rows, func(a, b proof.Row) int { return cmp.Or(cmp.Compare(b.Lower, a.Lower), cmp.Compare(a.Key, b.Key)) })
		k, exact := pick(tr.Rand, 1, 2, 3, 30), true
		n := min(k, len(rows))
		for n > 0 && rows[n-1].Lower == 0 {
			n--
		}
		// The branches that answered choose the rows. Where they have too few, the order stays.
		slices.SortStableFunc(rows, func(a, b proof.Row) int {
			x, y := tr.twinShare(a.Key), tr.twinShare(b.Key)
			if x == 0 && y == 0 {
				return 0
			}
			return cmp.Or(cmp.Compare(y, x), cmp.Compare(a.Key, b.Key))
		})
		slices.SortFunc(rows[:n], func(a, b proof.Row) int { return cmp.Or(cmp.Compare(b.Lower, a.Lower), cmp.Compare(a.Key, b.Key)) })
		for _, row := range rows[:n] {
			exact = exact && row.Lower == row.Upper && row.Lower > rest && !slices.ContainsFunc(rows[n:], func(other proof.Row) bool {
				return other.Upper > row.Lower || other.Upper == row.Lower && other.Key < row.Key
			})
		}
		for _, row := range rows[n:] {
			rest = max(rest, row.Upper)
		}
		exact = exact && (n == k || rest == 0) && len(tr.unfinished) == 0
		v := tr.judge(k, true)
		if got, _ := v.Rest(); !slices.Equal(v.Rows(), rows[:n]) || got != rest || v.Exact() != exact {
			t.Fatalf("seed %d: got %v, the rest at most %d, exact %v; want %v, %d, %v", seed, v.Rows(), got, v.Exact(), rows[:n], rest, exact)
		}
	}
}

// Only an incomplete verdict counts its rivals.
func TestCountingRivalsMakesNoWrongRowCertain(t *testing.T) {
	t.Parallel()
	counted := uint64(0)
	for seed := range *trials {
		tr := newTrial(seed, seed%2 == 0)
		for _, key := range tr.keys {
			tr.known[idOf(key)] = pick(tr.Rand, key, key, key, "")
		}
		deepest := tr.judge(len(tr.keys), false)
		for k := 1; k <= len(tr.keys); k++ {
			v := tr.judge(k, false)
			if err := cmp.Or(prooftest.Check(v, k, tr.totals()), prooftest.Check(deepest.Top(k), k, tr.totals())); err != nil {
				t.Fatalf("seed %d, k = %d: %v", seed, k, err)
			}
			if rest, _ := v.Rest(); slices.ContainsFunc(v.Rows(), func(row proof.Row) bool { return v.Certain(row) && row.Lower < rest }) {
				counted++
			}
		}
	}
	if counted < *trials/20 {
		t.Errorf("only %d verdicts had a certain row below an unlisted item's bound, so little was tested", counted)
	}
}
