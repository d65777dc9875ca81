package report

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestSyndromesLocateAsManyMismatchesAsTheyHaveRoomFor(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		ours := make([]uint64, 1+r.IntN(40))
		for i := range ours {
			ours[i] = pick(r, 1, prime-1, 1+r.Uint64N(prime-1))
		}
		theirs, room := slices.Clone(ours), r.IntN(8)
		var want []mismatch
		for _, at := range slices.Sorted(slices.Values(r.Perm(len(ours))[:min(r.IntN(10), len(ours))])) {
			want = append(want, mismatch{at, 1 + r.Uint64N(prime-1)})
			theirs[at] = plus(ours[at], want[len(want)-1].by)
		}
		got, ok := new(workspace).mismatches(ours, syndromes(theirs, 1+2*room))
		if ok != (len(want) <= room) || ok && !slices.Equal(got, want) {
			t.Fatalf("with room for %d: got %v, %v, want %v", room, got, ok, want)
		}
	}
	if got, ok := new(workspace).mismatches([]uint64{1, 0}, syndromes([]uint64{1, 1}, 5)); ok {
		t.Errorf("a name that has no value is taken for a stranger's: %v", got)
	}
}

// A strangeWorld has three counters, and names so short that many are taken for other items.
type strangeWorld struct {
	*rand.Rand
	counts [3]map[string]uint64
	branch *Reporter
	borrow bool
	spare  uint32
}

func (w *strangeWorld) grow(n int) {
	for counter := range w.counts {
		for range n {
			w.counts[counter][fmt.Sprint("/", w.IntN(400))] += 1 + w.Uint64N(1<<w.IntN(12))
		}
	}
}

func (w *strangeWorld) names() *proof.Names {
	var ids []item.ID
	for i := range 600 {
		if i%20 == 0 || w.IntN(30) == 0 {
			ids = append(ids, idOf(fmt.Sprint("/", i)))
		}
	}
	return proof.NewNames(ids)
}

// report asks for one, and holds it against the counts.
func (w *strangeWorld) report(t *testing.T, base *Report, renaming *Renaming, also item.CounterSet) (*Reply, *wire.Difference) {
	t.Helper()
	r := &Request{Ask: &wire.Ask{Also: uint32(also), SpareBits: w.spare}}
	r.AskForReport(&wire.ReportAsk{View: 1, Sure: true, Threshold: w.Uint32N(30), MostCeilings: 400}, base, renaming)
	var others []Table
	for _, counter := range also.All() {
		others = append(others, reporttest.NewTable(w.counts[counter]))
	}
	answer := w.branch.Answer
	if w.borrow {
		answer = w.branch.Borrowing(r).Answer
	}
	var page *wire.Tell
	if err := answer(reporttest.NewTable(w.counts[0]), reporttest.Recode(r.Ask), func(told *wire.Tell) error { page = reporttest.Recode(told); return nil }, others...); err != nil {
		t.Fatal(err)
	}
	reply, err := read(r, Snapshot{}, page)
	if err != nil || !reply.Reported {
		t.Fatalf("got %+v, %v", reply, err)
	}
	wantTrue(t, "the report", reply.Report.Bounds, w.counts[0])
	for i := range 600 {
		key := fmt.Sprint("/", i)
		at, named := reply.Report.Names.Index(idOf(key))
		if named && reply.Report.Values.At(at) != w.counts[0][key] {
			t.Fatalf("%s has %d, not %d", key, reply.Report.Values.At(at), w.counts[0][key])
		}
		for _, counter := range also.All() {
			if named && reply.Report.Also[counter].At(at) != w.counts[counter][key] {
				t.Fatalf("%s has %d in counter %d, not %d", key, reply.Report.Also[counter].At(at), counter, w.counts[counter][key])
			}
		}
	}
	return reply, page.Report
}

// Items appear, names and other counters come and go, and two names are often the same. No report may be garbled.
func TestStrangersAndTwinsAreSetRight(t *testing.T) {
	var strays, twins, raised int
	for seed := range uint64(40) {
		w := &strangeWorld{Rand: rand.New(rand.NewPCG(seed, 3)), counts: [3]map[string]uint64{{}, {}, {}}, branch: NewReporter(secret, PageBytes), borrow: seed%2 == 0, spare: uint32(seed % 3 * 8)}
		form, names := Form{pick(w.Rand, 4, 7, 9), pick(w.Rand, 4, 5), uint32(seed)}, w.names()
		var base *Report
		for range 8 {
			w.grow(30)
			if w.IntN(2) == 0 {
				names = w.names()
			}
			renaming := NewRenamer(names).Whole(form)
			if base != nil {
				renaming = NewRenamer(names).From(base)
			}
			reply, told := w.report(t, base, renaming, pick[item.CounterSet](w.Rand, 0, 0, 0b010, 0b110))
			base = reply.Report
			strays, twins = strays+len(base.strays), twins+len(told.Twins.GetValues())
			if base.sent != nil {
				raised++
			}
		}
	}
	if strays < 300 || twins < 300 || raised < 100 {
		t.Errorf("there were only %d strays and %d twins, and %d reports with a ceiling for one", strays, twins, raised)
	}
}

func TestStrangersThatAreKnownCostNoSyndromes(t *testing.T) {
	w := &strangeWorld{Rand: rand.New(rand.NewPCG(1, 3)), counts: [3]map[string]uint64{{}, {}, {}}, branch: NewReporter(secret, PageBytes)}
	w.grow(200)
	renamer := NewRenamer(w.names())
	first, _ := w.report(t, nil, renamer.Whole(Form{Prefix: 6, Hash: 3}), 0)
	for key := range w.counts[0] {
		w.counts[0][key] *= 2
	}
	if _, told := w.report(t, first.Report, renamer.From(first.Report), 0); len(told.Syndromes) > 0 || len(first.Report.strays) == 0 {
		t.Errorf("%d strays took %d bytes", len(first.Report.strays), len(told.Syndromes))
	}
}

// A rogue has had ids named that differ from the branch's own only in their last bit. Without the salt it can do no better.
func TestForgedNamesDoNotGarbleAReport(t *testing.T) {
	counts := harmonic(2000, 100_000)
	table := reporttest.NewTable(counts)
	var ids []item.ID
	for _, e := range table {
		ids = append(ids, item.ID{Hi: e.ID.Hi, Lo: e.ID.Lo ^ 1})
	}
	names := proof.NewNames(ids)
	for salt := range uint32(20) {
		r, form := &Request{Ask: &wire.Ask{}}, NewForm(len(ids), 2000, false, true)
		form.Salt = salt
		r.AskForReport(&wire.ReportAsk{Sure: true, MostCeilings: 2000}, nil, Whole(Shorten(names, form)))
		reply := exchange(t, NewReporter(secret, PageBytes), table, r)[0]
		if !reply.Reported || reply.Report.Held() > 0 {
			t.Fatalf("with the salt %d: %+v", salt, reply)
		}
		wantTrue(t, "the report", reply.Report.Bounds, counts)
	}
}

func TestTooManyStrangersGarbleAReportAndBringLeaders(t *testing.T) {
	var ids []item.ID
	for i := range 2000 {
		ids = append(ids, idOf(fmt.Sprint("/other/", i)))
	}
	for _, form := range []Form{{Prefix: 2}, {Prefix: 14}} {
		r := &Request{Ask: &wire.Ask{}}
		r.AskForReport(&wire.ReportAsk{MostCeilings: 2000, FallbackLeaders: 3}, nil, Whole(Shorten(proof.NewNames(ids), form)))
		if reply := exchange(t, NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(1500, 100_000)), r)[0]; !reply.Garbled || reply.Reported || reply.Leaders == nil {
			t.Errorf("%+v: got %+v", form, reply)
		}
	}
}

type spilledTable struct{ reporttest.Table }

func (spilledTable) Spilled() bool { return true }

func TestABranchWithItemsOnDiskGetsNamesThatItCanSearchFor(t *testing.T) {
	table, names := spilledTable{reporttest.NewTable(harmonic(50, 1000))}, proof.NewNames([]item.ID{idOf("/1")})
	ask := func(items float64) *Reply {
		r := &Request{Ask: &wire.Ask{}}
		r.AskForReport(&wire.ReportAsk{MostCeilings: 50, FallbackLeaders: 1}, nil, Whole(Shorten(names, NewForm(1, items, false, true))))
		return exchange(t, NewReporter(secret, PageBytes), Without(table, idOf("/9")), r)[0]
	}
	first := ask(50)
	if !first.Garbled {
		t.Fatal("it has listed all its items")
	}
	second := ask(first.Leaders.Items())
	if items, _ := second.Report.Items(); !second.Reported || second.Report.names.form.Prefix != item.FingerprintBits || items != first.Leaders.Items() {
		t.Errorf("got %+v", second.Report)
	}
}

// A snapshot's items may move to the disk between two rounds, and the second must not be garbled.
func TestABranchWhoseItemsHaveJustMovedAnswersTheNamesThatSuitedThem(t *testing.T) {
	table, names := reporttest.NewTable(harmonic(50, 1000)), proof.NewNames([]item.ID{idOf("/1")})
	reporter := NewReporter(secret, PageBytes)
	first := exchange(t, reporter, table, &Request{Ask: &wire.Ask{Leaders: 1}})[0]
	r := &Request{Ask: &wire.Ask{}}
	r.AskForReport(&wire.ReportAsk{Sure: true, MostCeilings: 50}, nil, Whole(Shorten(names, NewForm(1, first.Leaders.Items(), false, true))))
	second := exchange(t, reporter, spilledTable{table}, r)[0]
	if !second.Reported || !slices.Equal(second.Report.Values.Unpack(), []uint64{table.Value(idOf("/1"))}) {
		t.Errorf("got %+v", second)
	}
}

// Three rounds rest on this. Other counters may have far more items than the branch has counted.
func TestEveryFormLeavesRoomForItsStrangers(t *testing.T) {
	for names := 1; names <= MaxNames; names *= 4 {
		for items := 1.0; items < 2e8; items *= 3 {
			for _, also := range []bool{false, true} {
				f := NewForm(names, items, also, true)
				worst := 4 * f.strangers(names, items)
				if also {
					worst = math.Max(worst, f.strangers(names, 1e8))
				}
				if !f.Suits(names, items) || f.roomFor(math.Ldexp(worst, f.Hash), true) > mostStrangers {
					t.Errorf("%d names among %.0f items: %+v may have %.1f strangers", names, items, f, worst)
				}
			}
		}
	}
}

func TestANameTakesAboutElevenBitsMoreThanTellsItsPlace(t *testing.T) {
	r, ids := rand.New(rand.NewPCG(1, 2)), make([]item.ID, 2000)
	for i := range ids {
		ids[i] = item.ID{Hi: r.Uint64(), Lo: r.Uint64()}
	}
	for items, most := range map[float64]float64{2000: 14.5, 5e6: 26} {
		form := NewForm(len(ids), items, false, true)
		size := float64(Whole(Shorten(proof.NewNames(ids), form)).Bytes())
		if each := 8 * size / float64(len(ids)); each > most || math.Abs(size/form.Bytes(len(ids))-1) > 0.03 {
			t.Errorf("among %.0f items a name takes %.1f bits, and all are estimated at %.0f bytes", items, each, form.Bytes(len(ids)))
		}
	}
}
