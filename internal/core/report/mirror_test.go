package report

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

func newStrangeWorld(seed uint64) *strangeWorld {
	return &strangeWorld{Rand: rand.New(rand.NewPCG(seed, 3)), counts: [3]map[string]uint64{{}, {}, {}}, branch: NewReporter(secret, PageBytes)}
}

func written(t testing.TB, reports ...*Report) []byte {
	t.Helper()
	var sent bytes.Buffer
	if err := WriteBases(&sent, reports); err != nil {
		t.Fatal(err)
	}
	return sent.Bytes()
}

func readBack(sent []byte, n int) ([]*Report, error) {
	return ReadBases(bufio.NewReader(bytes.NewReader(sent)), n)
}

// Strangers, twins and other counters all make the branch's copy differ from the coordinator's.
func TestEveryReportServesAsABaseOnceItIsMirrored(t *testing.T) {
	t.Parallel()
	var strays int
	for seed := range uint64(30) {
		w := newStrangeWorld(seed)
		names := w.names()
		renaming := NewRenamer(names).Whole(Form{pick(w.Rand, 4, 7, 9), pick(w.Rand, 4, 5), uint32(seed)})
		var base *Report
		for range 8 {
			w.grow(30)
			reply, told := w.report(t, base, renaming, pick[item.CounterSet](w.Rand, 0, 0b010, 0b110))
			if base != nil && told.FromNothing {
				t.Fatal("the branch did not find the base")
			}
			bases, err := readBack(written(t, nil, reply.Report, reply.Report.Coarsened(1)), 3)
			if err != nil || bases[0] != nil || bases[1] == nil || bases[2] != nil {
				t.Fatalf("got %v, %v", bases, err)
			}
			if w.IntN(2) == 0 {
				names = w.names()
			}
			base, strays = bases[1], strays+len(bases[1].strays)
			renaming = NewRenamer(names).From(base)
		}
	}
	if strays < 100 {
		t.Errorf("there were only %d strays", strays)
	}
}

// Reports of many sizes lie side by side in the slab, and some are then moved to another.
func TestBasesInASlabServeAsTheirReportsWould(t *testing.T) {
	t.Parallel()
	worlds, bases := make([]*strangeWorld, 3*leastSlab), make([]*Report, 3*leastSlab)
	for step := range 4 {
		for i, base := range bases {
			if step == 0 {
				worlds[i] = newStrangeWorld(uint64(i))
			}
			w := worlds[i]
			w.grow(pick(w.Rand, 0, 0, 30, 200))
			renaming := NewRenamer(w.names()).Whole(Form{pick(w.Rand, 7, 9), 5, uint32(i)})
			if base != nil {
				renaming = NewRenamer(pick(w.Rand, base.Names, w.names())).From(base)
			}
			reply, told := w.report(t, base, renaming, pick[item.CounterSet](w.Rand, 0, 0b110))
			if base != nil && told.FromNothing {
				t.Fatal("the branch did not find the base")
			}
			bases[i] = reply.Report
		}
		var err error
		bases, err = readBack(written(t, bases...), len(bases))
		if err != nil || slices.ContainsFunc(bases, func(r *Report) bool { return r == nil || r.Slab() == nil }) {
			t.Fatalf("some base is lost, or in no slab: %v", err)
		}
		for i, next := 0, NewSlab(len(bases)/2); i < len(bases); i += 2 {
			bases[i] = bases[i].MovedTo(next)
		}
	}
}

func TestAMirroredReportBoundsNoBranch(t *testing.T) {
	t.Parallel()
	w := newStrangeWorld(1)
	w.grow(100)
	reply, _ := w.report(t, nil, NewRenamer(w.names()).Whole(Form{Prefix: 12, Hash: 12}), 0)
	reply.Report.Branch = "b1"
	bases, err := readBack(written(t, reply.Report), 1)
	q := proof.Question{Branches: []string{"b1"}, Bits: item.FingerprintBits}
	if err != nil || !q.Admits(0, &reply.Report.Bounds) || q.Admits(0, &bases[0].Bounds) {
		t.Errorf("only the report itself may be admitted: %v", err)
	}
}

// Whatever byte is wrong, the base is refused or the next report is true. The branch is never blamed.
func TestADamagedBaseNeverSpoilsAReport(t *testing.T) {
	t.Parallel()
	var refused, harmless int
	for seed := range uint64(4) {
		w := newStrangeWorld(seed)
		w.grow(150)
		names := w.names()
		ask := func(view uint32, base *Report, renaming *Renaming) (*Reply, error) {
			r := &Request{Ask: &wire.Ask{}}
			// A branch keeps no report of view 0, so the base stays its newest.
			r.AskForReport(&wire.ReportAsk{View: view, Sure: true, Threshold: 10, MostCeilings: 400}, base, renaming)
			twos := slices.Repeat([]uint64{2}, names.Len())
			NewEncodingSender(&Encoding{names, twos, twos}, names, 3).AddTo(r)
			var page *wire.Tell
			keep := func(told *wire.Tell) error { page = reporttest.Recode(told); return nil }
			if err := w.branch.Answer(reporttest.NewTable(w.counts[0]), reporttest.Recode(r.Ask), keep); err != nil {
				return nil, err
			}
			return read(r, Snapshot{}, page)
		}
		first, err := ask(1, nil, NewRenamer(names).Whole(Form{7, 5, uint32(seed)}))
		if err != nil {
			t.Fatal(err)
		}
		w.grow(int(seed % 2 * 30)) // without a change the ceilings are carried over unread
		sent := written(t, first.Report)
		for at := range sent {
			damaged := slices.Clone(sent)
			damaged[at] ^= 1 << w.IntN(8)
			bases, err := readBack(damaged, 1)
			if err != nil || bases[0] == nil {
				refused++
				continue
			}
			reply, err := ask(0, bases[0], NewRenamer(names).From(bases[0]))
			if err != nil || !reply.Reported {
				t.Fatalf("byte %d: got %+v, %v", at, reply, err)
			}
			harmless++
			wantTrue(t, "the report", reply.Report.Bounds, w.counts[0])
		}
	}
	if min(refused, harmless) == 0 {
		t.Errorf("%d were refused and %d harmless", refused, harmless)
	}
}

// usualReports returns those of a fleet's view, which are all alike, and the shop that has told them.
func usualReports(b testing.TB, branches int) (all []*Report, s *shop) {
	s, first := newShop(800), &Request{Ask: &wire.Ask{}}
	s.names = proof.NewNames(slices.Clone(s.names.IDs()[:350]))
	first.AskForReport(&wire.ReportAsk{View: 1, MostCeilings: 1000}, nil, NewRenamer(s.names).Whole(long))
	return slices.Repeat([]*Report{exchange(b, s.branch, reporttest.NewTable(s.counts), first)[0].Report}, branches), s
}

// A piece of a slab stays in memory for as long as anything points into it.
func TestNeitherTheNextReportNorAMovedBaseKeepsTheSlab(t *testing.T) {
	t.Parallel()
	reports, s := usualReports(t, 2*leastSlab)
	bases, err := readBack(written(t, reports...), len(reports))
	if err != nil {
		t.Fatal(err)
	}
	last, r := bases[len(bases)-1], &Request{Ask: &wire.Ask{}}
	r.AskForReport(&wire.ReportAsk{View: 1, MostCeilings: 1000}, last, NewRenamer(s.names).From(last))
	kept := map[string]*Report{"the next": exchange(t, s.branch, reporttest.NewTable(s.counts), r)[0].Report, "the moved": last.MovedTo(nil)}
	piece := weak.Make((*proof.Ceiling)(reflect.ValueOf(last.Ceilings).FieldByName("plain").UnsafePointer()))
	runtime.GC()
	if piece.Value() != nil {
		t.Error("the bases' ceilings are still in memory")
	}
	for name, r := range kept {
		if r.Ceilings.Len() == 0 || !slices.Equal(r.Ceilings.Unpack(), reports[0].Ceilings.Unpack()) {
			t.Errorf("%s has other ceilings", name)
		}
	}
}

// BenchmarkMirroredViews times the reading and the writing of one view, and one collection beside 100 of them.
func BenchmarkMirroredViews(b *testing.B) {
	const branches, views = 2400, 100
	reports, _ := usualReports(b, branches)
	sent := written(b, reports...)
	var all [views][]*Report
	for i := range all {
		all[i], _ = readBack(sent, branches)
	}
	b.Run("read", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			all[i%views], _ = readBack(sent, branches)
		}
	})
	b.Run("write", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_ = WriteBases(io.Discard, all[i%views])
		}
	})
	b.Run("collect", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	runtime.KeepAlive(&all)
}
