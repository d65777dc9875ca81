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
)

var (
	utc      = window.Calendar{Hour: 3600}
	december = PeriodOf(utc, Month, 1797000000)
)

func openAt(t testing.TB, path string) *Store {
	s := New(path, "fleet", slog.New(slog.DiscardHandler))
	t.Cleanup(s.Close)
	return s
}

func add(t testing.TB, s *Store, p Period, entries ...Entry) *Record {
	t.Helper()
	r, err := s.Add(&Record{Period: p, Entries: entries})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func entry(at int64, sinceSeq uint64, flaws Flaws, value uint64) Entry {
	return Entry{Branch: "a", Epoch: "9f", SinceSeq: sinceSeq, Seq: 9, TakenAtMillis: at, Flaws: flaws, Values: [item.MaxCounters]uint64{0, value}}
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
			s := openAt(t, filepath.Join(t.TempDir(), FileName))
			add(t, s, december, order[0])
			add(t, s, december, order[1])
			if r, err := s.Get(december, nil); err != nil || len(r.Entries) != 1 || r.Entries[0] != want {
				t.Errorf("%s: got %+v, %v", name, r, err)
			}
		}
	}
}

func TestAMonthIsAddedUpFromDaysAndHoursAndIsWholeOnlyWithAllOfThem(t *testing.T) {
	s := openAt(t, filepath.Join(t.TempDir(), FileName))
	days := december.Parts(utc)
	add(t, s, december, entry(9, 0, WrittenOff, 7))
	for _, day := range days[:30] {
		add(t, s, day, entry(1, 5, 0, 100))
	}
	for i, hour := range days[30].Parts(utc) {
		add(t, s, hour, entry(1, 5, 0, 1))
		sums, err := s.MonthSums(utc, december, map[string]bool{"a": true, "b": true}, noLoss)
		if a := sums["a"]; err != nil || len(sums) != 1 || a.Values[1] != uint64(3001+i) || a.Whole != hour.Until-december.Since {
			t.Fatalf("after hour %d: %+v, %v", i, sums, err)
		}
	}
}

func TestDamageIsNeverReadAsCounts(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	s := openAt(t, path)
	stored := add(t, s, december, entry(1, 5, 0, 100)).Encode()
	var backup bytes.Buffer
	if err := s.Backup(&backup); err != nil {
		t.Fatal(err)
	}
	for i := range stored {
		damaged, copyPath := bytes.Clone(backup.Bytes()), fmt.Sprint(path, i)
		damaged[bytes.LastIndex(damaged, stored)+i] ^= 4
		if err := os.WriteFile(copyPath, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Verify(os.OpenFile, copyPath); err == nil {
			t.Errorf("damage to byte %d passes", i)
		}
		s := openAt(t, copyPath)
		if r, _ := s.Get(december, nil); len(r.Entries) > 0 {
			t.Errorf("damage to byte %d gives %+v", i, r)
		}
		if heads, err := s.Heads(0); len(heads) > 0 || err != nil {
			t.Errorf("after damage to byte %d the record would not be fetched again: %v", i, err)
		}
		s.Close()
	}
}

// BenchmarkAMonthOf2400Branches reports the size of a year, and times a month of 24 branches of which only hours are stored.
func BenchmarkAMonthOf2400Branches(b *testing.B) {
	path, random := filepath.Join(b.TempDir(), FileName), rand.New(rand.NewPCG(1, 2))
	s, epochs, away := openAt(b, path), make([]string, 2400), map[string]bool{}
	for i := range epochs {
		epochs[i] = fmt.Sprintf("%016x", random.Uint64())
	}
	filled := map[Kind][]*Record{}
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
			e := Entry{Branch: fmt.Sprintf("shop-%04d", i), Epoch: epoch, SinceSeq: since, Seq: since + hours*random.Uint64N(3600), TakenAtMillis: 1000*p.Until + random.Int64N(900)}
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
		// A period is fetched and written again whenever its age has doubled, which leaves holes in the file.
		all := append(filled[p.Kind], r)
		filled[p.Kind] = all[max(0, len(all)-window.KeptHours):]
		for age := 1; age <= len(all); age *= 2 {
			if _, err := s.Add(all[len(all)-age]); err != nil {
				b.Fatal(err)
			}
		}
	}
	for _, day := range december.Parts(utc) {
		for _, hour := range day.Parts(utc) {
			fill(hour, 1)
		}
		fill(day, 24)
	}
	for b.Loop() {
		if sums, err := s.MonthSums(utc, december, away, noLoss); err != nil || len(sums) != 24 {
			b.Fatal(len(sums), err)
		}
	}
	info, _ := os.Stat(path)
	b.ReportMetric(float64(info.Size())*365/31/1e9, "GB/year")
}
