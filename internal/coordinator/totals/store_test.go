package totals

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

var (
	utc      = window.Calendar{Hour: 3600}
	december = PeriodOf(utc, Month, 1797000000)
)

// newStore returns the store in a folder, of a fleet whose branches all have some revisions.
func newStore(dir string, revisions ...window.Revision) *Store {
	return New(Config{
		Dir: dir, Fleet: "fleet", Counters: []string{"requests", "bytes_saved"}, Hour: 3600,
		Revisions: func(string) window.Revisions { return revisions }, Log: slog.New(slog.DiscardHandler),
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func add(t testing.TB, s *Store, p Period, entries ...Entry) {
	t.Helper()
	must(t, s.Add(&Record{Period: p, Entries: entries}))
}

func get(t testing.TB, s *Store, p Period) *Record {
	t.Helper()
	r, err := s.Get(p, nil)
	must(t, err)
	return r
}

// entry returns one that was read so many days after December, when its branch had that many revisions.
func entry(days int64, sinceSeq uint64, flaws Flaws, value uint64) Entry {
	return Entry{
		Branch: "a", Epoch: "9f", SinceSeq: sinceSeq, Seq: 9, TakenAtMillis: 1000 * (december.Until + 86400*days), Revision: uint64(days),
		Flaws: flaws, Counters: "requests,bytes_saved", Values: [item.MaxCounters]uint64{0, value},
	}
}

func TestANewerEntryCorrectsButALossTakesNothingAway(t *testing.T) {
	old := entry(1, 5, 0, 100)
	for name, test := range map[string]struct {
		newer Entry
		wins  bool
	}{
		"a replay has put lines right":  {entry(2, 5, 0, 90), true},
		"late lines have come to light": {entry(2, 5, Gap, 100), true},
		"a gap has been accepted":       {entry(2, 5, Gap|WrittenOff, 100), true},
		"it has more, though not all":   {entry(2, 5, WrittenOff, 120), true},
		"its disk has died":             {entry(2, 0, WrittenOff, 0), false},
		"a loss has cost it nothing":    {entry(2, 5, WrittenOff, 100), false},
		"it has begun anew unnoticed":   {entry(2, 0, 0, 0), false},
	} {
		want := map[bool]Entry{true: test.newer, false: old}[test.wins]
		for _, order := range [][]Entry{{old, test.newer}, {test.newer, old}} {
			s := newStore(t.TempDir())
			add(t, s, december, order[0])
			add(t, s, december, order[1])
			if r := get(t, s, december); len(r.Entries) != 1 || r.Entries[0] != want {
				t.Errorf("%s: got %+v", name, r)
			}
		}
	}
}

func TestAnEntryIsWholeOnlyIfItFollowsItsPeriodAndEveryRevisionOfThat(t *testing.T) {
	within, after := window.Period{december.Until - 1, december.Until + 5}, window.Period{december.Until, december.Until + 5}
	early := entry(1, 5, 0, 100)
	early.TakenAtMillis = 1000*december.Until + 59_000
	for name, test := range map[string]struct {
		entries  []Entry
		revision window.Revision
		want     Flaws
	}{
		"it has the revision":              {[]Entry{entry(2, 5, 0, 100)}, window.Revision{Number: 2, Touched: within}, 0},
		"it lacks the revision":            {[]Entry{entry(1, 5, 0, 100)}, window.Revision{Number: 2, Touched: within}, Revised},
		"the revision is of a later time":  {[]Entry{entry(1, 5, 0, 100)}, window.Revision{Number: 2, Touched: after}, 0},
		"it was read too soon":             {[]Entry{early}, window.Revision{}, Unfinished},
		"it has been read again":           {[]Entry{entry(1, 5, 0, 100), entry(2, 5, 0, 110)}, window.Revision{Number: 2, Touched: within}, 0},
		"a backup lacks the revision too":  {[]Entry{entry(1, 5, 0, 100), entry(2, 5, WrittenOff, 100)}, window.Revision{Number: 2, Touched: within}, Revised},
		"a new disk has had the same":      {[]Entry{entry(1, 5, 0, 100), entry(2, 0, WrittenOff, 100)}, window.Revision{Number: 2, Touched: within, AfterLoss: true}, 0},
		"a new disk has had other lines":   {[]Entry{entry(1, 5, 0, 100), entry(2, 0, WrittenOff, 40)}, window.Revision{Number: 2, Touched: within, AfterLoss: true}, Refilled},
		"a copy has not heeded a revision": {[]Entry{entry(1, 5, Revised, 100), entry(1, 5, 0, 100)}, window.Revision{}, Revised},
	} {
		dir := t.TempDir()
		s := newStore(dir)
		add(t, s, december, test.entries[0])
		s = newStore(dir, test.revision)
		add(t, s, december, test.entries[1:]...)
		must(t, s.Heed(map[string]window.Revisions{"a": {test.revision}}))
		// The second store's mark has dropped the revision.
		for _, s := range []*Store{s, newStore(dir)} {
			if got := get(t, s, december).Entries[0].Flaws; got != test.want {
				t.Errorf("%s: it has the flaws %b, want %b", name, got, test.want)
			}
		}
	}
}

// The new disk's logs begin in the middle of a day, so it has only some of the lines that are stored.
func TestAMonthStaysWholeIfANewDiskIsGivenSomeOfItsLinesAgain(t *testing.T) {
	if knownbug.Open(t, 4601, "seconds of the month are whole") {
		return
	}
	days := december.Parts(utc)
	s := newStore(t.TempDir(), window.Revision{Number: 2, Touched: window.Period{days[29].Since + 43200, december.Until}, AfterLoss: true})
	add(t, s, december, entry(1, 5, 0, 3100))
	add(t, s, december, entry(2, 0, WrittenOff, 150))
	for _, day := range days {
		add(t, s, day, entry(1, 5, 0, 100))
	}
	add(t, s, days[29], entry(2, 0, WrittenOff, 50))
	add(t, s, days[30], entry(2, 1, WrittenOff, 100))
	sums, err := s.Hindsight(utc, unheard).MonthSums(december, map[string]bool{"a": true}, noLoss)
	must(t, err)
	if a := sums["a"]; a.Values[1] != 3100 || a.Whole != december.Until-december.Since {
		t.Errorf("it has %d, and %d seconds of the month are whole", a.Values[1], a.Whole)
	}
}

func TestValuesAreReadByTheNamesOfTheirCounters(t *testing.T) {
	s := newStore(t.TempDir())
	add(t, s, december, entry(1, 5, 0, 100))
	s.config.Counters = []string{"requests", "expired", "bytes_saved"}
	moved := New(s.config)
	add(t, moved, december, Entry{Branch: "b", Counters: "requests,expired,bytes_saved"})
	if got := get(t, moved, december).Of("a"); got.Values != [item.MaxCounters]uint64{2: 100} || got.Partly != item.CounterSet(0).With(1) {
		t.Errorf("with another counter in between it has %+v", got)
	}
	if got := get(t, s, december).Of("a"); *got != entry(1, 5, 0, 100) {
		t.Errorf("once that is put right it has %+v", got)
	}
}

func TestAMonthIsAddedUpFromDaysAndHoursAndIsWholeOnlyWithAllOfThem(t *testing.T) {
	s := newStore(t.TempDir())
	days := december.Parts(utc)
	add(t, s, december, entry(9, 0, WrittenOff, 7))
	for _, day := range days[:30] {
		add(t, s, day, entry(1, 5, 0, 100))
	}
	for i, hour := range days[30].Parts(utc) {
		add(t, s, hour, entry(1, 5, 0, 1))
		sums, err := s.Hindsight(utc, unheard).MonthSums(december, map[string]bool{"a": true, "b": true}, noLoss)
		if a := sums["a"]; err != nil || len(sums) != 1 || a.Values[1] != uint64(3001+i) || a.Whole != hour.Until-december.Since {
			t.Fatalf("after hour %d: %+v, %v", i, sums, err)
		}
	}
}

func TestDamageCostsOneRecordUntilThatIsAddedAgain(t *testing.T) {
	s, day := newStore(t.TempDir()), december.Parts(utc)[0]
	add(t, s, december, entry(1, 5, 0, 100))
	add(t, s, day, entry(1, 5, 0, 7))
	sound, err := s.Bytes(december)
	must(t, err)
	other, err := s.Bytes(day)
	must(t, err)
	versions := [][]byte{other, append(bytes.Clone(sound), 0)}
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		versions = append(versions, flipped, sound[:i])
	}
	for _, damaged := range versions {
		must(t, os.WriteFile(s.path(december), damaged, 0o600))
		s = New(s.config)
		if s.Checksum(day) == 0 || len(get(t, s, december).Entries) > 0 || len(get(t, s, day).Entries) != 1 {
			t.Fatalf("%x is read as counts, or has cost another record", damaged)
		}
		if heads, err := s.Heads(); len(heads) != 1 || s.Losses() != 1 || err != nil {
			t.Fatalf("%x would not be fetched again: %v", damaged, err)
		}
	}
	add(t, s, december, entry(1, 5, 0, 100))
	if len(get(t, s, december).Entries) != 1 || s.Checksum(december) == 0 {
		t.Error("the record was not replaced")
	}
}

func TestAFolderThatIsMovedAwayIsMadeAgain(t *testing.T) {
	s := newStore(t.TempDir())
	add(t, s, december, entry(1, 5, 0, 100))
	checksum := s.Checksum(december)
	must(t, os.Rename(filepath.Join(s.config.Dir, FolderName), filepath.Join(s.config.Dir, "old")))
	if heads, err := s.Heads(); len(heads) > 0 || s.Losses() != 1 || err != nil {
		t.Fatalf("it still lists %v (%v)", heads, err)
	}
	add(t, s, december, entry(1, 5, 0, 100))
	if s.Checksum(december) != checksum {
		t.Error("the record was not written again")
	}
}

// BenchmarkAMonthOf2400Branches reports the size of a year, and times a month of 24 branches of which only hours are stored.
func BenchmarkAMonthOf2400Branches(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	s, epochs, away := newStore(b.TempDir()), make([]string, 2400), map[string]bool{}
	for i := range epochs {
		epochs[i] = fmt.Sprintf("%016x", random.Uint64())
	}
	revisions := make([]uint64, len(epochs))
	for i := range revisions {
		revisions[i] = 1.79e12 + random.Uint64N(1e9)
	}
	fill := func(p Period, hours uint64) {
		r := &Record{Period: p}
		if p.Kind != Hour {
			r.Top = new(Top)
			for range 100 {
				r.Top.Objects = append(r.Top.Objects, Object{fmt.Sprintf("shop.example/img/%x%x%x.webp", random.Uint64(), random.Uint64(), random.Uint64()), random.Uint64N(1e12)})
			}
		}
		for i, epoch := range epochs {
			since := random.Uint64N(3e7)
			e := Entry{Branch: fmt.Sprintf("shop-%04d", i), Epoch: epoch, SinceSeq: since, Seq: since + hours*random.Uint64N(3600), TakenAtMillis: 1000*(p.Until+120) + random.Int64N(900)}
			e.Revision, e.Counters = revisions[i], s.counters
			for counter, most := range []uint64{1e7, 1e12, 1e6, 1e9, 1e5, 1e4} {
				e.Values[counter] = hours * random.Uint64N(most)
			}
			if r.Top != nil {
				e.Labels, r.Top.Snapshots = fmt.Sprintf(`{"region":"r%02d"}`, i%48), append(r.Top.Snapshots, fmt.Sprint(e.Branch, " ", epoch, " ", e.SinceSeq, " ", e.Seq))
			}
			if i%100 == 0 {
				away[e.Branch] = true
			}
			if i%100 > 0 || p.Kind == Hour {
				r.Entries = append(r.Entries, e)
			}
		}
		must(b, s.Add(r))
	}
	for _, day := range december.Parts(utc) {
		for _, hour := range day.Parts(utc) {
			fill(hour, 1)
		}
		fill(day, 24)
	}
	for b.Loop() {
		if sums, err := s.Hindsight(utc, unheard).MonthSums(december, away, noLoss); err != nil || len(sums) != 24 {
			b.Fatal(len(sums), err)
		}
	}
	var backup bytes.Buffer
	must(b, s.Backup(&backup))
	b.ReportMetric(float64(backup.Len())*365/31/1e9, "GB/year")
}
