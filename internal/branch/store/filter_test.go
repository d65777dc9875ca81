package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// nestedKey has five directories with a choice of two names each, of which one is far more common.
func nestedKey(rng *rand.Rand, n int) string {
	var key strings.Builder
	for range 5 {
		key.WriteString([]string{"/a", "/a", "/a", "/b"}[rng.IntN(4)])
	}
	return fmt.Sprint(key.String(), "/", n)
}

// There are far more prefixes than codes, and they come and go in any order while
// keys move from memory to files, are forgotten, and pass their slots on.
func TestNestedPrefixesShareTheirCodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
		opts := testOptions(vfs.NewMem(), c)
		opts.Retention, opts.limits.tallies = time.Duration(seed%2)*3*time.Hour, 20
		s := mustOpen(t, opts)
		var asked []string
		for step := range 150 {
			var lines []line
			for range 8 {
				lines = append(lines, one(nestedKey(rng, step/10), 1+rng.Uint64N(100)))
			}
			c.Add(rng.Int64N(hour / 4))
			mustSend(t, s, "", 0, lines...)
			m.add(c.Load(), lines)
			asked = append(asked, nestedKey(rng, 0)[:2+2*rng.IntN(5)])
			p := s.Pin()
			for _, prefix := range asked[max(0, len(asked)-opts.limits.codes+1):] {
				wantError(t, m.check(rng, p, item.Selection{Prefix: prefix}), nil)
			}
			p.Close()
		}
	}
}

func TestAPrefixIsRefusedOnlyWhileOpenTablesHoldEveryCode(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var tables []*Table
	for i := range tinyLimits.codes + 1 {
		mustSend(t, s, "", 0, one(fmt.Sprint("/", i), uint64(1+i)))
		tables = append(tables, must(s.Pin().Select(item.Selection{Prefix: fmt.Sprint("/", i)})))
		tables[i].Total()
	}
	wantError(t, tables[tinyLimits.codes].Err(), ErrOverloaded)
	tables[1].Close()
	again := must(s.Pin().Select(item.Selection{Prefix: fmt.Sprint("/", tinyLimits.codes)}))
	if again.Total() != float64(1+tinyLimits.codes) || tables[0].Value(testSecret.ID([]byte("/0"))) != 1 {
		t.Errorf("the new prefix has a total of %v (%v), or the oldest has lost its key", again.Total(), again.Err())
	}
}

func TestASlotThatPassesToANewKeyWhileAPrefixLoadsIsNotInIt(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = time.Hour
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/old", 1))
	c.Add(hour)
	mustSend(t, s, "", 0)
	settle(s)

	p, members := s.Pin(), make([]uint64, 1)
	f := must(p.Select(item.Selection{Prefix: "/old"})).tally.filter
	wantError(t, errors.Join(f.takeCode(p), p.findInFiles(f.prefix, members)), nil)
	wantError(t, s.alone(func(g *group) { g.addEvent(manifest.Event{Forget: []uint32{0}}) }), nil)
	mustSend(t, s, "", 0, one("/new", 1))
	wantError(t, f.assignCode(p, members), nil)
	if members[0] != 1 || f.has(0) {
		t.Errorf("the files had the members %b, and the prefix has the new key: %v", members, f.has(0))
	}
}

func TestComparingCodesAgreesWithLookingThemUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for n := range 256 * 8 {
		var codes [64]uint8
		var table [256]uint8
		code := uint8(n)
		for i := range codes {
			codes[i] = code ^ pick[uint8](rng, 0, 0, 1, 0x7f, 0x80, 0xff, uint8(rng.Uint32()))
		}
		table[code] = 1
		if got, want := equal(&codes, code), choose(codes[:], &table); got != want {
			t.Fatalf("%d in %v gives %x, want %x", code, codes, got, want)
		}
	}
}

// A reader keeps pages that the log has dropped, and nobody then replaces their codes.
func TestChangesThatHaveLeftTheLogKeepTheirPrefix(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	ask := func(prefix string) *Table {
		table := must(s.Pin().Select(item.Selection{Prefix: prefix}))
		table.Total()
		return table
	}
	mustSend(t, s, "", 0, one("/a/b/1", 1))
	ask("/a/b/").Close()
	outer := ask("/a/").tally
	from := outer.position
	for range 3 * pageChanges {
		mustSend(t, s, "", 0, one("/a/b/1", 1))
	}

	p := s.Pin()
	changes := must(outer.span.changes(p, from, outer.positionOf(p)))
	for n := 0; s.changes[0].first < changes.end; n++ {
		mustSend(t, s, "", 0, one(fmt.Sprint("/other/", n), 1))
	}
	for n := range tinyLimits.codes - 1 {
		ask(fmt.Sprint("/other/", n))
	}
	var risen uint64
	wantError(t, errors.Join(changes.choose(p, outer, from), changes.each(p, outer, func(_ uint32, from, to uint64) { risen += to - from })), nil)
	if risen != 3*pageChanges {
		t.Errorf("/a/ has risen by %d, want %d", risen, 3*pageChanges)
	}
}

func TestAFilterKeepsItsSlotsHoweverRareTheyAre(t *testing.T) {
	rng, rare := rand.New(rand.NewPCG(tier.Seed(t), 1)), 0
	for range 300 {
		f, oneIn := &filter{prefixes: &prefixes{codes: make([]uint8, rows.ChunkSlots+1+rng.IntN(2*rows.ChunkSlots))}, code: 7}, 1<<rng.IntN(13)
		f.covers[f.code] = 1
		for slot := range f.codes {
			if rng.IntN(oneIn) == 0 {
				f.codes[slot] = f.code + uint8(rng.IntN(2))
			}
		}
		codes := f.codes[rows.ChunkSlots:min(2*rows.ChunkSlots, len(f.codes))]
		got, want := make([]uint64, blocksFor(len(codes), 64)), make([]uint64, blocksFor(len(codes), 64))
		for i := range got {
			got[i] = rng.Uint64()
		}
		for i, code := range codes {
			if code == f.code {
				want[i/64] |= got[i/64] & (1 << (i % 64))
			}
		}
		if keepRare(codes, f.code, slices.Clone(got)) {
			rare++
		}
		f.keep(rows.ChunkSlots, got)
		if !slices.Equal(got, want) {
			t.Fatalf("with one slot in %d it keeps %x, want %x", oneIn, got, want)
		}
	}
	if rare == 0 {
		t.Error("no code was rare")
	}
}
