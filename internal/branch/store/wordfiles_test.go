package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/words"
	"github.com/fernway/treetop/internal/core/item"
)

// wordy is a store whose one key file has several indexes.
type wordy struct {
	*scanned
	keyReads   *atomic.Int64
	refuseTemp *atomic.Bool
	disk       *roomFS
	rng        *rand.Rand
}

func newWordy(t *testing.T) wordy {
	w := wordy{keyReads: new(atomic.Int64), refuseTemp: new(atomic.Bool), rng: rand.New(rand.NewPCG(1, 2))}
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if w.refuseTemp.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, disk.TempSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	w.disk = &roomFS{FS: fs}
	w.disk.room.Store(10 * roomForWords)
	opts := testOptions(readsFS{w.disk, disk.KeysKind, w.keyReads}, newClock())
	opts.limits = defaultLimits
	opts.limits.freshBytes = 1
	w.scanned = &scanned{T: t, Store: mustOpen(t, opts)}
	lines := make([]line, 2*words.Keys+100)
	for i := range lines {
		word := func() string { return pick(w.rng, "red", "green", "blue", "sale", "new") }
		lines[i] = one(fmt.Sprintf("/%s/%s-%s_%08x%s", word(), word(), word(), w.rng.Uint32(), pick(w.rng, ".js", ".mp4", ".mp4?v=2")), uint64(1+i))
	}
	mustSend(t, w.Store, "", 0, lines...)
	w.add(midnight, lines)
	settle(w.Store)
	return w
}

// ask checks a first read against the model, and returns how often its pass read the key files.
func (w wordy) ask(sel item.Selection) int {
	w.Helper()
	wantError(w.T, w.whileOpen(func() {
		for t := range w.tallies.all {
			w.tallies.drop(t)
		}
	}), nil)
	p := w.Pin()
	defer p.Close()
	w.keyReads.Store(0)
	must(p.Select(sel)).Total()
	reads := int(w.keyReads.Load())
	wantError(w.T, w.checkFamiliar(p, sel, 10), nil)
	return reads
}

func (s *Store) indexedFiles() int {
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	return len(slices.DeleteFunc(slices.Clone(s.keyFiles), func(k *keyFile) bool { return k.words.Load() == nil }))
}

func TestAFirstFilterReadsOnlyTheKeysThatTheIndexLeavesInDoubt(t *testing.T) {
	t.Parallel()
	w := newWordy(t)
	w.indexWords()
	slotBlocks := blocksFor(w.Health().Keys, slotsPerBlock)
	for f, most := range map[item.Filter]int{
		{Contains: "sale"}: slotBlocks, {Exclude: "/red/\x00new"}: slotBlocks, {Contains: "een", Suffix: ".js\x00.mp4"}: slotBlocks, {Contains: "nowhere"}: 0,
	} {
		if reads := w.ask(item.Selection{Filter: f}); reads > most {
			t.Errorf("%#v read the key file %d times", f, reads)
		}
	}
	for _, f := range []item.Filter{{Contains: "abc"}, {Exclude: "red-sale"}, {Contains: "/new/red-new_"}, {Exclude: "0", Suffix: "p4"}, {Contains: "?"}} {
		for _, prefix := range []string{"", "/green/r", "/re"} {
			w.ask(item.Selection{Prefix: prefix, Filter: f})
		}
		w.ask(item.Selection{Filter: f, Depth: 2})
	}
}

func TestAnIndexThatCannotBeWrittenOrReadCostsOnlyTime(t *testing.T) {
	t.Parallel()
	w, sel := newWordy(t), item.Selection{Filter: item.Filter{Contains: "sale"}}
	w.refuseTemp.Store(true)
	w.indexWords()
	w.ask(sel)
	if w.indexedFiles() > 0 {
		t.Fatal("the file has an index that could not be written")
	}
	w.refuseTemp.Store(false)
	for block := range 3 {
		w.indexWords()
		if w.indexedFiles() != 1 {
			t.Fatal("the index has not been made again")
		}
		file := w.keyFiles[0].words.Load()
		must(file.File.WriteAt([]byte("damage"), file.Offsets[file.dictionaries[block]+block%2]+20))
		w.ask(item.Selection{Filter: item.Filter{Contains: "/\x00sale"}})
		if w.indexedFiles() > 0 {
			t.Fatal("the damage was not met")
		}
	}
	wantError(t, w.Health().Damage, nil)
	if names := must(w.folder.FS.List(w.folder.Dir)); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TempSuffix) }) {
		t.Errorf("the folder has %q", names)
	}
}

func TestIndexesGiveTheirRoomToUpdates(t *testing.T) {
	t.Parallel()
	w := newWordy(t)
	for _, step := range []struct{ quarters, indexed int }{{3, 0}, {4, 1}, {3, 1}, {2, 0}} {
		w.disk.room.Store(uint64(step.quarters) * roomForWords / 4)
		w.yieldRoom()
		w.indexWords()
		w.ask(item.Selection{Filter: item.Filter{Contains: "sale"}})
		if n := w.indexedFiles(); n != step.indexed {
			t.Errorf("with %d quarters of the room, %d files have indexes", step.quarters, n)
		}
	}
}
