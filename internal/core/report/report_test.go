package report

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/dchest/siphash"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

func TestEachMutationIsCaught(t *testing.T) { mutation.CheckTable(t, "") }

var secret = reporttest.Secret

func idOf(key string) item.ID { return secret.ID([]byte(key)) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// tell returns the pages with which a branch answers.
func tell(t testing.TB, branch *Reporter, table Table, ask *wire.Ask) (pages []*wire.Tell) {
	t.Helper()
	err := branch.Answer(table, reporttest.Recode(ask), func(page *wire.Tell) error {
		pages = append(pages, reporttest.Recode(page))
		return nil
	})
	if err != nil {
		t.Fatalf("the branch cannot answer: %v", err)
	}
	return pages
}

// read has a request read what an unnamed branch has told.
func read(r *Request, snapshot Snapshot, tell *wire.Tell) (*Reply, error) {
	return r.Read(secret, Page{Read: &wire.Read{Ask: r.Ask}, Snapshot: snapshot, Tell: tell})
}

// exchange sends a request to an honest branch, and reads the pages of its reply.
func exchange(t testing.TB, branch *Reporter, table Table, r *Request) (replies []*Reply) {
	t.Helper()
	for _, page := range tell(t, branch, table, r.Ask) {
		reply, err := read(r, Snapshot{Epoch: 1, Seq: 7}, page)
		if err != nil {
			t.Fatalf("an honest reply is refused: %v", err)
		}
		replies = append(replies, reply)
	}
	return replies
}

// wantTrue checks that bounds are well formed, and hold for every key.
func wantTrue(t *testing.T, what string, b proof.Bounds, counts map[string]uint64) {
	t.Helper()
	ceilings := b.Ceilings.Unpack()
	for i, c := range ceilings {
		if c.Level().Ceiling() <= b.Threshold || i > 0 && c.Fingerprint() <= ceilings[i-1].Fingerprint() {
			t.Fatalf("%s has the ceilings %x with the threshold %d", what, ceilings, b.Threshold)
		}
	}
	large := map[item.Fingerprint]int{}
	for key, value := range counts {
		if lower, upper := b.Of(idOf(key)); value < lower || value > upper {
			t.Fatalf("%s bounds %s = %d by %d and %d", what, key, value, lower, upper)
		}
		if _, named := b.Names.Index(idOf(key)); !named && value > b.Threshold {
			large[idOf(key).Fingerprint(b.Bits)]++
		}
	}
	for _, c := range b.Singles.Unpack() {
		if large[c.Fingerprint()] > 1 {
			t.Fatalf("%s has %d items under the single ceiling %x", what, large[c.Fingerprint()], c)
		}
	}
}

// A world is one branch's counts, which rise and fall.
type world struct {
	*rand.Rand
	bits   int
	keys   []string
	counts map[string]uint64
	table  reporttest.Table
}

// inWorlds runs f in many worlds.
func inWorlds(t *testing.T, f func(t *testing.T, w *world)) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := &world{Rand: r, bits: pick(r, 1, 4, 8, 8, 16, 24), counts: map[string]uint64{}}
		for i := range pick(r, 1, 10, 60, 300) {
			w.keys = append(w.keys, fmt.Sprint("/", seed, "/", i))
		}
		w.draw()
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { f(t, w) }) {
			return
		}
	}
}

func (w *world) draw() {
	widest := pick(w.Rand, 3, 6, 20, 51)
	for _, key := range w.keys {
		w.counts[key] = w.Uint64N(1 << w.IntN(widest))
	}
	w.table = reporttest.NewTable(w.counts)
}

func (w *world) change() {
	if w.IntN(6) == 0 {
		w.draw()
	}
	growth := pick(w.Rand, .7, 1, 1.02, 1.02, 1.1, 1.5, 3)
	for _, key := range w.keys {
		w.counts[key] = min(uint64(float64(w.counts[key])*growth*pick(w.Rand, 1, 1, 1, .8, 1.2)), item.MaxValue)
	}
	w.table = reporttest.NewTable(w.counts)
}

func (w *world) someIDs() (ids []item.ID) {
	share := pick(w.Rand, 0, .03, .3, 1)
	for _, key := range w.keys {
		if w.Float64() < share {
			ids = append(ids, idOf(key))
		}
	}
	return ids
}

func (w *world) ask() *wire.Ask { return &wire.Ask{SpareBits: uint32(item.FingerprintBits - w.bits)} }

// long is a form under which the tests' tables have no strangers.
var long = Form{Prefix: item.FingerprintBits, Hash: mostHash}

// hasStranger reports whether a table has an item with the name of another.
func hasStranger(table reporttest.Table, names *ShortNames) bool {
	return slices.ContainsFunc(table, func(e proof.Entry) bool {
		slot, matches := names.find(e.ID)
		_, witness := names.form.shorten(e.ID)
		return matches && witness != names.meant[slot]
	})
}

// Replies are lost, old bases are used again, the branch forgets, names change, and strangers match them.
func TestEveryReportIsTrueOrGarbled(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		tables := map[*Report]reporttest.Table{}
		branch, names := NewReporter(secret, PageBytes), proof.NoNames
		var held []*Report
		var encoding *Encoding
		for range 12 {
			w.change()
			if w.IntN(2) == 0 {
				names = proof.NewNames(w.someIDs())
			}
			var base *Report
			kept := w.IntN(10) > 0
			if !kept {
				branch, held = NewReporter(secret, PageBytes), held[:min(len(held), 1)]
			}
			renamer := NewRenamer(names)
			form := Form{pick(w.Rand, 1, 4, 8, 20, 24), pick(w.Rand, 0, 1, 4, mostHash), w.Uint32N(2)}
			renaming := renamer.Whole(form)
			if len(held) > 0 && w.IntN(8) > 0 {
				base = held[len(held)-1]
				if w.IntN(4) == 0 {
					base, kept = pick(w.Rand, held...), false
				}
				if w.IntN(4) > 0 {
					renaming = renamer.From(base)
				}
			}
			r, ask := &Request{Ask: w.ask()}, &wire.ReportAsk{
				View: 1, Threshold: pick[uint32](w.Rand, 0, 1, 8, 12, 40, item.Levels-1), MostCeilings: pick[uint32](w.Rand, 0, 3, 30, 1000), FallbackLeaders: 2,
				Predict: w.IntN(2) == 0, WiderBase: w.IntN(4) == 0, RelativeCap: w.IntN(3) == 0, CellCap: pick[uint32](w.Rand, 0, 0, 2, 12, 50, item.Levels-1),
			}
			r.AskForReport(ask, base, renaming)
			if w.IntN(3) == 0 {
				encoding = w.someEncoding()
			}
			NewEncodingSender(encoding, names, w.IntN(4)).AddTo(r)
			reply := exchange(t, branch, w.table, r)[0]
			// A name that the base held may have passed from one item to another.
			passed := base != nil && base.names.form == renaming.Form() && hasStranger(tables[base], renaming.to)
			if reply.Garbled && !hasStranger(w.table, renaming.to) && !passed || !reply.Garbled && !reply.Reported && (renaming.whole || kept && branch.bases.find(0, base.digest) != nil) {
				t.Fatalf("no report came, and garbled is %v", reply.Garbled)
			}
			got := reply.Report
			if got == nil {
				continue
			}
			wantTrue(t, "the report", got.Bounds, w.counts)
			coarse := got.Coarsened(2)
			wantTrue(t, "the coarse report", coarse.Bounds, w.counts)
			if got.Snapshot != reply.Snapshot || coarse.Snapshot != got.Snapshot || coarse.Ceilings.Len() > 2 || coarse.IsBaseFor(1) || got.IsBaseFor(2) || got.IsBaseFor(1) != reply.Reported {
				t.Fatalf("got %+v, and coarsened %+v", got, coarse)
			}
			if !reply.Reported {
				continue
			}
			// Three rounds rest on this: a branch raises its threshold only if it must.
			asked := item.Level(ask.Threshold)
			held, tables[got] = append(held, got), w.table
			if got.Names != names || cmp.Or(got.sent, &got.Ceilings).Len() > int(ask.MostCeilings) ||
				got.Threshold != asked.Ceiling() && w.table.Histogram().Above(asked) <= int(ask.MostCeilings) {
				t.Fatalf("asked for %v, and got %d ceilings above %d", ask, got.Ceilings.Len(), got.Threshold)
			}
		}
	})
}

// One round's bases have different names, of different widths, and some lose a name that is above the threshold.
func TestBranchesWithDifferentBasesShareARenaming(t *testing.T) {
	counts := harmonic(20, 100_000)
	table, renamer := reporttest.NewTable(counts), NewRenamer(proof.NewNames([]item.ID{idOf("/1"), idOf("/2")}))
	for i, width := range []int{mostHash, mostHash, mostHash, 8} {
		branch, first, second := NewReporter(secret, PageBytes), &Request{Ask: &wire.Ask{}}, &Request{Ask: &wire.Ask{}}
		old := proof.NewNames([]item.ID{idOf(fmt.Sprint("/", i)), idOf("/9")})
		first.AskForReport(&wire.ReportAsk{View: 1, MostCeilings: 20}, nil, Whole(Shorten(old, Form{Prefix: item.FingerprintBits, Hash: width})))
		second.AskForReport(&wire.ReportAsk{View: 1, MostCeilings: 20}, exchange(t, branch, table, first)[0].Report, renamer.Whole(long))
		reply := exchange(t, branch, table, second)[0]
		if !reply.Reported {
			t.Fatalf("branch %d: no report came", i)
		}
		wantTrue(t, "the report", reply.Report.Bounds, counts)
	}
}

// The digest is made as docs/internals/wire.md says, whatever the order of bytes in memory.
func TestTheDigestIsAsDocumented(t *testing.T) {
	table, request := reporttest.NewTable(harmonic(2000, 100_000)), &Request{Ask: &wire.Ask{}}
	request.AskForReport(&wire.ReportAsk{Threshold: 20, MostCeilings: 1000}, nil, NewRenamer(proof.NewNames([]item.ID{idOf("/0"), idOf("/1")})).Whole(Form{20, 12, 7}))
	r := exchange(t, NewReporter(secret, PageBytes), table, request)[0].Report
	type named struct{ name, witness, value uint64 }
	var all []named
	for i, id := range r.Names.IDs() {
		first, second := siphash.Hash128(7, 0, id.Append(nil))
		all = append(all, named{id.Hi>>44<<12 | first>>52, id.Hi>>40&15<<57 | second>>7, r.Values.At(i)})
	}
	slices.SortFunc(all, func(a, b named) int { return cmp.Compare(a.name, b.name) })
	var names, values, ceilings, text []byte
	syndrome, modulus := new(big.Int), big.NewInt(1<<61-1)
	for _, n := range all {
		names, values = binary.LittleEndian.AppendUint64(names, n.name), binary.LittleEndian.AppendUint64(values, n.value)
		syndrome.Add(syndrome, new(big.Int).Mul(big.NewInt(int64(n.witness)), big.NewInt(int64(n.value+1))))
	}
	for _, n := range []uint64{xxh3.HashSeed(names, 7<<32|12<<8|20), uint64(item.LevelOf(2000)), r.Threshold, 24} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	for _, c := range r.Ceilings.Unpack() {
		ceilings = binary.LittleEndian.AppendUint32(ceilings, uint32(c.Fingerprint())<<8|uint32(c.Level()))
	}
	text = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(text, xxh3.Hash(values)), xxh3.Hash(ceilings))
	want := (xxh3.Hash(text) | 1) ^ syndrome.Mod(syndrome, modulus).Uint64()
	if told := tell(t, NewReporter(secret, PageBytes), table, request.Ask)[0].Report.Digest; r.digest != want || r.Ceilings.Len() == 0 || told != want {
		t.Errorf("got %x and %x for %d ceilings, want %x", r.digest, told, r.Ceilings.Len(), want)
	}
}

// Shorthand expects a read's base to be the digest in the last reply, and spends eight bytes on any other.
func TestABaseIsNamedByTheDigestThatTravelled(t *testing.T) {
	branch, table := NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 100_000))
	first := reportOn(nil)
	page := tell(t, branch, table, first.Ask)[0]
	reply, err := read(first, Snapshot{}, page)
	if err != nil {
		t.Fatal(err)
	}
	second := reportOn(reply.Report)
	if base := second.Ask.Report.Base; base != page.Report.Digest || !exchange(t, branch, table, second)[0].Reported {
		t.Errorf("the base is %x, and the digest was %x", base, page.Report.Digest)
	}
}

// Both items are below the threshold, so the name is looked up by its fingerprint.
func TestAnItemThatSharesOnlyAFingerprintIsNoStranger(t *testing.T) {
	table := reporttest.Table{{ID: item.ID{Lo: 5}, Value: 2}, {ID: item.ID{Hi: 1 << 32, Lo: 1}, Value: 3}, {ID: item.ID{Hi: 2 << 32, Lo: 2}, Value: 4}}
	r := &Request{Ask: &wire.Ask{}}
	r.AskForReport(&wire.ReportAsk{Threshold: 8}, nil, Whole(Shorten(proof.NewNames([]item.ID{table[1].ID}), long)))
	if reply := exchange(t, NewReporter(secret, PageBytes), table, r)[0]; !reply.Reported || reply.Report.Values.At(0) != 3 {
		t.Errorf("got %+v", reply)
	}
}

func TestLeadersAndWhatTheyLeaveOut(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		n, r := pick(w.Rand, 1, 2, 7, 400), &Request{Ask: w.ask()}
		r.Ask.Leaders, r.Ask.WholeKeys = uint32(n), w.IntN(2) == 0
		if w.IntN(2) == 0 {
			r.AskForReport(&wire.ReportAsk{MostCeilings: pick[uint32](w.Rand, 0, 5, 1000)}, nil, Whole(Shorten(proof.NoNames, long)))
		}
		reply := exchange(t, NewReporter(secret, PageBytes), w.table, r)[0]
		ranked := append(slices.Clone(w.table), make([]proof.Entry, n+1)...)
		slices.SortStableFunc(ranked, func(a, b proof.Entry) int { return cmp.Compare(b.Value, a.Value) })
		want := slices.SortedFunc(slices.Values(ranked[:min(n, len(w.table))]), byID)
		if !sameValues(reply.Leaders.Entries, want) || reply.Leaders.Rest != ranked[n].Value || !r.Ask.WholeKeys && *reply.Leaders.Histogram != *w.table.Histogram() {
			t.Fatalf("got %+v, want %v and then %d", reply.Leaders, want, ranked[n].Value)
		}
		wantTrue(t, "the report", reply.Report.Bounds, w.counts)
		outlined := reply.Leaders.Outline(w.bits).Under("")
		wantTrue(t, "the leaders' outline", outlined, w.counts)
		if outlined.Residual != 0 {
			t.Fatalf("the leaders bound the sum of the rest by %d", outlined.Residual)
		}
	})
}

func TestAnOutlineHasTheLargestItemsOfEachDirectory(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		dirs, depths := item.Directories{""}, []int{}
		for range w.IntN(6) {
			key := pick(w.Rand, w.keys...)
			dirs = append(dirs, key[:len(key)-w.IntN(3)])
		}
		dirs = slices.Compact(slices.Sorted(slices.Values(dirs)))
		want := &proof.Outline{Directories: dirs, Ceilings: []proof.Ceiling{}, Bits: w.bits}
		for dir := range dirs {
			depths = append(depths, pick(w.Rand, 0, 1, 5, 400))
			own := slices.DeleteFunc(slices.Clone(w.table), func(e proof.Entry) bool { return dirs.Of(e.Key) != dir })
			threshold, first := own.Histogram().Leaving(depths[dir], 0), len(want.Ceilings)
			for id, value := range own.Above(threshold.Ceiling()) {
				want.Ceilings = append(want.Ceilings, proof.NewCeiling(id.Fingerprint(w.bits), item.LevelOf(value)))
			}
			var small uint64
			for _, e := range own {
				if e.Value <= threshold.Ceiling() {
					small += e.Value
				}
			}
			want.Small = append(want.Small, item.LevelOf(min(small, item.MaxValue)))
			slices.Sort(want.Ceilings[first:])
			want.Thresholds, want.Ends = append(want.Thresholds, threshold), append(want.Ends, uint16(len(want.Ceilings)))
		}
		r := &Request{Ask: w.ask()}
		r.AskForOutline(NewOutlineAsk(dirs, depths))
		if got := exchange(t, NewReporter(secret, PageBytes), w.table, r)[0].Outline; !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

func TestLeadersThatAreAllTheItemsBringSomeKeys(t *testing.T) {
	table := reporttest.NewTable(harmonic(5, 100_000))
	for name, c := range map[string]struct {
		leaders, all uint32
		names        []string
		want         []string
	}{
		"all are listed":           {leaders: 5, want: []string{"/0", "/1"}},
		"some are not":             {leaders: 4},
		"they are few enough":      {leaders: 1, all: 5, want: []string{"/0", "/1"}},
		"they are one too many":    {leaders: 1, all: 4},
		"a report has ceilings":    {all: 5, names: []string{"/0", "/2"}, want: []string{"/1", "/3"}},
		"it names every item":      {all: 5, names: []string{"/0", "/1", "/2", "/3", "/4"}},
		"its leaders would be few": {all: 4, names: []string{"/0"}},
	} {
		r := &Request{Ask: &wire.Ask{Leaders: c.leaders, AllLeaders: c.all, LeaderKeys: 2}}
		var ids []item.ID
		for _, key := range c.names {
			ids = append(ids, idOf(key))
		}
		if ids != nil {
			r.AskForReport(&wire.ReportAsk{MostCeilings: 5}, nil, Whole(Shorten(proof.NewNames(ids), long)))
		}
		var got []string
		if leaders := exchange(t, NewReporter(secret, PageBytes), table, r)[0].Leaders; leaders != nil {
			for _, e := range leaders.Entries {
				if e.Key != "" && idOf(e.Key) == e.ID {
					got = append(got, e.Key)
				}
			}
		}
		slices.Sort(got)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func sameValues(a, b []proof.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b proof.Entry) bool { return a.ID == b.ID && a.Value == b.Value })
}

func TestAListHasAllThatWasAskedForAndNoMore(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		some := func() (fps []item.Fingerprint) {
			for _, id := range w.someIDs() {
				fps = append(fps, id.Fingerprint(w.bits))
			}
			return fps
		}
		branch, r := NewReporter(secret, 64), &Request{Ask: w.ask()}
		listed, keyed, floor := some(), some(), w.counts[pick(w.Rand, w.keys...)]
		r.Ask.Paged = w.IntN(2) == 0
		r.AskForList(NewListAsk(proof.NewOpening(listed)))
		wanted := func(e proof.Entry) bool { return slices.Contains(listed, e.ID.Fingerprint(w.bits)) }
		if len(listed) > 0 {
			r.AskForKeys(keyed, floor)
		} else {
			r.Earlier = exchange(t, branch, w.table, &Request{Ask: &wire.Ask{Leaders: 3}})[0]
			first := r.Earlier.Leaders.Entries
			keyed, r.Ask.List = nil, &wire.List{Above: floor, SkipLeaders: uint32(len(first))}
			wanted = func(e proof.Entry) bool {
				return e.Value > floor && !slices.ContainsFunc(first, func(l proof.Entry) bool { return l.ID == e.ID })
			}
		}
		var got, want []proof.Entry
		keys, replies := map[item.ID]string{}, exchange(t, branch, w.table, r)
		for i, reply := range replies {
			got = append(got, reply.Listed...)
			if reply.More != (i < len(replies)-1) || r.Ask.Paged && len(reply.Listed) > 4 {
				t.Fatalf("page %d of %d has %d entries, and more is %v", i, len(replies), len(reply.Listed), reply.More)
			}
			for id, key := range reply.Keys {
				keys[id] = key
			}
		}
		for _, e := range w.table {
			if !slices.Contains(keyed, e.ID.Fingerprint(w.bits)) || e.Value <= floor {
				e.Key = ""
			}
			if wanted(e) {
				want = append(want, e)
			}
			if keys[e.ID] != e.Key {
				t.Fatalf("%v came with the key %q", e, keys[e.ID])
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func harmonic(n int, scale uint64) map[string]uint64 {
	counts := map[string]uint64{}
	for i := range n {
		counts[fmt.Sprint("/", i)] = scale / uint64(i+1)
	}
	return counts
}

// reportOn asks for a report that names the first two of the harmonic keys.
func reportOn(base *Report) *Request {
	r, renamer := &Request{Ask: &wire.Ask{}}, NewRenamer(proof.NewNames([]item.ID{idOf("/0"), idOf("/1")}))
	renaming := renamer.Whole(long)
	if base != nil {
		renaming = renamer.From(base)
	}
	r.AskForReport(&wire.ReportAsk{View: 1, Threshold: 20, MostCeilings: 1000, FallbackLeaders: 3}, base, renaming)
	return r
}

func TestCountersThatGrowTogetherCostAlmostNothing(t *testing.T) {
	branch := NewReporter(secret, PageBytes)
	var base *Report
	for scale := uint64(1 << 20); scale < 1<<25; scale *= 2 {
		r := reportOn(base)
		page := tell(t, branch, reporttest.NewTable(harmonic(500, scale)), r.Ask)[0]
		reply, err := read(r, Snapshot{}, page)
		if err != nil || !reply.Reported || base != nil && len(page.Report.Changed)+len(page.Report.Added) > 8 {
			t.Fatalf("at %d: %v, %v", scale, page.Report, err)
		}
		base = reply.Report
	}
}

func TestAFlashCrowdIsVolunteered(t *testing.T) {
	branch, r := NewReporter(secret, PageBytes), &Request{Ask: &wire.Ask{Rising: 1}}
	before, after := harmonic(500, 1_000_000), harmonic(500, 1_010_000)
	after["/crowd"] = 50_000
	exchange(t, branch, reporttest.NewTable(before), r)
	exchange(t, branch, reporttest.NewTable(before), &Request{Ask: &wire.Ask{Rising: 2}})
	got := exchange(t, branch, reporttest.NewTable(after), r)[0].Rising
	if want := proof.NewCeiling(idOf("/crowd").Fingerprint(24), item.LevelOf(50_000)); !slices.Equal(got, []proof.Ceiling{want}) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestCeilingsAreShiftedOnlyWhenManyHaveRisen(t *testing.T) {
	for risen, want := range map[int]uint32{0: 0, 1: 0, 50: 0, 100: 1, 1000: 1} {
		var old, now []proof.Ceiling
		for i := range 1000 {
			old, now = append(old, proof.NewCeiling(item.Fingerprint(i), 40)), append(now, proof.NewCeiling(item.Fingerprint(i), 40))
			if i < risen {
				now[i] = proof.NewCeiling(item.Fingerprint(i), 41)
			}
		}
		if got := bestShift(old, now); got != want {
			t.Errorf("when %d of 1,000 have risen by a level, the shift is %d, want %d", risen, got, want)
		}
	}
}

// A coordinator that overrates its reports evicts them, and the saved ones are all that bounds a branch that is away.
func TestReportsThatShareTheirNamesAreNotEachChargedForThem(t *testing.T) {
	counts := harmonic(2000, 100_000)
	var ids []item.ID
	for i := range 1000 {
		ids = append(ids, idOf(fmt.Sprint("/", i)))
	}
	table, renaming := reporttest.NewTable(counts), Whole(Shorten(proof.NewNames(ids), long))
	var reports []*Report
	live := 0
	for range 50 {
		request := &Request{Ask: &wire.Ask{}}
		request.AskForReport(&wire.ReportAsk{MostCeilings: 100}, nil, renaming)
		r := exchange(t, NewReporter(secret, PageBytes), table, request)[0].Report
		reports, live = append(reports, r), live+r.Bytes()
	}
	if coarse := reports[0].Coarsened(10); coarse.Bytes() > reports[0].Bytes() {
		t.Errorf("coarsening takes a report from %d bytes to %d", reports[0].Bytes(), coarse.Bytes())
	}
	var file bytes.Buffer
	if err := WriteReports(gob.NewEncoder(&file), reports); err != nil {
		t.Fatal(err)
	}
	saved, err := ReadReports(gob.NewDecoder(&file))
	loaded := 0
	for _, r := range saved {
		loaded += r.Bytes()
	}
	if err != nil || loaded <= live/2 || loaded > live+len(ids)*item.IDBytes {
		t.Errorf("reports of %d bytes count for %d once they have been saved and read: %v", live, loaded, err)
	}
}
