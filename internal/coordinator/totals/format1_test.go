package totals

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// b2086de3 wrote these files, each record twice. The small one has December. The other has its days too, the hours
// of the first, and 1,000 shops in the month. Shop n has n+1 requests and the period's seconds as its bytes.
const firstFormat, smallFirstFormat = "testdata/b2086de3.db", "testdata/b2086de3-small.db"

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func TestAFileOfTheFirstFormatOpensWhole(t *testing.T) {
	days := december.Parts(utc)
	for path, periods := range map[string][]Period{smallFirstFormat: {december}, firstFormat: slices.Concat([]Period{december}, days, days[0].Parts(utc))} {
		s := newStore(t.TempDir())
		// A file in use has room after its last page.
		if !restore(t, s, append(readFile(t, path), make([]byte, 1<<16)...)) {
			t.Fatalf("%s was not used in full", path)
		}
		for _, p := range periods {
			r, shops := get(t, s, p), 3
			if path == firstFormat && p == december {
				shops = 1000
			}
			if len(r.Entries) != shops || (r.Top == nil) != (p.Kind == Hour) || r.Top != nil && r.Top.Objects[0] != (Object{"/a", 7}) {
				t.Fatalf("%s has %d shops and %+v in %v", path, len(r.Entries), r.Top, p)
			}
			for n, e := range r.Entries {
				values := [item.MaxCounters]uint64{uint64(n + 1), uint64(p.Until - p.Since)}
				if e.Values != values || (e.Flaws == Unconfirmed) == (n == 2) || e.BytesServed != (n == 1) || e.Labels != `{"region":"north"}` || e.IsFinal() {
					t.Fatalf("%s has %+v in %v", path, e, p)
				}
			}
		}
	}
}

func TestAFileOfTheFirstFormatThatIsCutShortIsNotWhole(t *testing.T) {
	sound, path := readFile(t, firstFormat), filepath.Join(t.TempDir(), "copy")
	for _, size := range []int{len(sound), len(sound) - 4096, len(sound) / 2} {
		b, err := readBackup(t, path, sound[:size])
		must(t, err)
		if b.Whole != (size == len(sound)) {
			t.Errorf("with %d of %d bytes, Whole is %v", size, len(sound), b.Whole)
		}
	}
}

//test:heavy
func TestDamageToAFileOfTheFirstFormatCostsOnlyTheRecordsThatItHits(t *testing.T) {
	const periods, pageBytes = 1 + 31 + 24, 4096
	sound, path, random := readFile(t, firstFormat), filepath.Join(t.TempDir(), "copy"), rand.New(rand.NewPCG(tier.Seed(t), 1))
	for page := 0; page < len(sound); page += pageBytes {
		// Page numbers, counts and offsets are at the start of a page.
		for range tier.Size(2, 10) {
			damaged, at := bytes.Clone(sound), page+random.IntN(64)
			damaged[at] ^= 1 << random.IntN(8)
			b, err := readBackup(t, path, damaged)
			must(t, err)
			found := map[Period]bool{}
			for _, k := range b.keys() {
				r, err := b.record(k)
				must(t, err)
				if r.Entries[0].Values[1] == uint64(k.Until-k.Since) {
					found[k.Period] = true
				}
			}
			// A page has up to 24 of these records.
			if len(found) < periods-24 || len(found) > periods {
				t.Fatalf("damage to byte %d leaves %d records", at, len(found))
			}
		}
	}
}

func TestANewBackupInheritsFromOneOfTheFirstFormatAndTheOtherWayRound(t *testing.T) {
	s := newStore(t.TempDir())
	add(t, s, december, entry(1, 5, 0, 100))
	both := [][]byte{backupOf(t, s), readFile(t, smallFirstFormat)}
	for i, data := range both {
		fresh, err := readBackup(t, filepath.Join(t.TempDir(), "new"), data)
		must(t, err)
		old, err := readBackup(t, filepath.Join(t.TempDir(), "old"), both[1-i])
		must(t, err)
		saved, restored := bytes.NewBuffer(bytes.Clone(data)), newStore(t.TempDir())
		_, err = fresh.Inherit(old, saved)
		must(t, err)
		if !restore(t, restored, saved.Bytes()) || len(get(t, restored, december).Entries) != 4 {
			t.Errorf("got %+v", get(t, restored, december))
		}
	}
}
