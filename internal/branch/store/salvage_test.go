package store

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
)

// wantCounts checks every key's count, and that its text and the total of some prefixes are right or fail as damage. It returns how many keys have no text.
func wantCounts(t *testing.T, s *Store, lines []line) (unnamed int) {
	t.Helper()
	for _, l := range lines {
		p, id := s.Pin(), testSecret.ID([]byte(l.key))
		table := must(p.Select(item.Selection{}))
		if got := table.Value(id); got != l.values[0] {
			t.Fatalf("%s has %d, want %d", l.key, got, l.values[0])
		}
		if key, _ := table.Key(id); disk.IsDamage(table.Err()) {
			unnamed++
		} else if key != l.key {
			t.Fatalf("%s is called %q", l.key, key)
		}
		p.Close()
	}
	for _, prefix := range []string{"/", "/1", "/15", "/2", "/25", "/9"} {
		var want float64
		for _, l := range lines {
			if strings.HasPrefix(l.key, prefix) {
				want += float64(l.values[0])
			}
		}
		p := s.Pin()
		table, err := p.Select(item.Selection{Prefix: prefix})
		if err == nil {
			if got := table.Total(); table.Err() == nil && got != want {
				t.Fatalf("%s has %v in all, want %v", prefix, got, want)
			}
			err = table.Err()
		}
		if err != nil && !disk.IsDamage(err) {
			t.Fatal(err)
		}
		p.Close()
	}
	return unnamed
}

// Each set of these blocks goes bad in turn: two of text, that of slots, both of bindings, and the last.
func TestABackupHasEveryCountWhicheverBlocksOfAKeyFileAreBad(t *testing.T) {
	t.Parallel()
	for set := 1; set < 1<<6; set++ {
		t.Run(fmt.Sprintf("%06b", set), func(t *testing.T) {
			x := toSpoil(t)
			for i, block := range []int{0, 2, 5, 6, 7, 8} {
				if set&(1<<i) != 0 {
					x.flip(x.k.Offsets[block])
				}
			}
			lost := keysPerBlock * (set&1 + set>>1&1)
			s, report := x.restore(x.backup())
			if unnamed := wantCounts(t, s, x.lines); report.Keys != 300 || report.KeysWithoutText != lost || unnamed != lost {
				t.Fatalf("%d keys have no text, want %d: %+v", unnamed, lost, report)
			}

			// The restored branch's disk fails too, in what was made again.
			settle(s)
			x.s, x.k = s, s.keyFiles[0]
			x.flip(x.k.Offsets[5])
			x.flip(x.k.Offsets[6])
			s, _ = x.restore(x.backup())
			if unnamed := wantCounts(t, s, x.lines); unnamed != lost {
				t.Fatalf("the second time %d keys have no text, want %d", unnamed, lost)
			}
		})
	}
}

// Memory no longer has the ids of keys that were forgotten since the checkpoint, and some of their slots have new keys.
func TestBindingsAreMadeAgainAfterKeysWereForgotten(t *testing.T) {
	x := toSpoil(t)
	var slots []uint32
	for _, l := range x.lines[:20] {
		slot, _ := x.s.rows.Find(testSecret.ID([]byte(l.key)))
		slots = append(slots, slot)
	}
	wantError(t, x.s.alone(func(g *group) { g.addEvent(manifest.Event{Forget: slots}) }), nil)
	mustSend(t, x.s, "p", 2, one("/new", 1), one(x.lines[7].key, 1))
	for _, block := range []int{5, 6} {
		x.flip(x.k.Offsets[block])
	}
	x.s.findBadKeys() // a failed backup would bring on a checkpoint too
	for _, checkpoint := range []bool{false, true} {
		if checkpoint {
			x.s.mend()
			settle(x.s)
		}
		var archive bytes.Buffer
		wantError(t, x.s.Backup(t.Context(), &archive), nil)
		s, report := x.restore(archive.Bytes())
		if report.Keys != 282 {
			t.Fatalf("%+v", report)
		}
		for slot := range x.s.rows.Slots() {
			if x.s.rows.Home[slot] != 0 && s.rows.ID(slot) != x.s.rows.ID(slot) {
				t.Fatalf("slot %d has another id", slot)
			}
		}
	}
}

// Each part of the horizon's baseline goes bad in turn. A branch that has been quiet has no later one, so its checkpoint builds on that.
func TestABackupOfADamagedHorizonHasEveryCountAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	for _, quiet := range []bool{false, true} {
		for _, part := range []string{"header", "column", "base", "trailer"} {
			t.Run(fmt.Sprint(part, ", ", quiet), func(t *testing.T) {
				m := newMachine(t)
				m.opts.Retention = 3 * time.Hour
				m.reboot(0)
				for h := range int64(10) {
					m.add(h, 1)
					m.meet(0)
				}
				if quiet {
					m.Add(10 * hour)
					m.meet(0)
				}
				var sound bytes.Buffer
				wantError(t, m.s.Backup(t.Context(), &sound), nil)
				file := must(m.s.folder.OpenBlocks(disk.FileName(disk.BaselineKind, m.s.published().Horizon)))
				file.Close()
				x := spoiled{T: t, s: m.s, k: &keyFile{BlockFile: file}}
				x.flip(map[string]int64{"header": 9, "column": disk.HeaderBytes, "base": file.Offsets[file.Blocks()-1], "trailer": file.Size - 1}[part])
				if err := m.s.Backup(t.Context(), io.Discard); !disk.IsDamage(err) {
					t.Fatalf("the first backup gave %v", err)
				}
				settle(m.s)
				var salvaged bytes.Buffer
				wantError(t, m.s.Backup(t.Context(), &salvaged), nil)
				archive := mustReadArchive(salvaged.Bytes())
				if !archive.LacksBaseline || archive.Lacks(mustReadArchive(sound.Bytes())) == nil {
					t.Error("it passes for a sound backup")
				}

				wantError(t, m.s.Close(), nil)
				m.opts.Dir = "/data/restored"
				if report := must(Restore(m.opts.FS, m.opts.Dir, &salvaged)); !report.LacksBaseline || report.Seq != 10 {
					t.Errorf("%+v", report)
				}
				m.restart()
				wantError(t, m.s.AcceptLoss(), nil)
				m.meet(0)
				if got := m.s.rows.Value(0, 0); got != 10 {
					t.Errorf("the count is %d", got)
				}
				if !quiet {
					if got, err := m.value(at(5), at(6)); !disk.IsDamage(err) {
						t.Errorf("the hour after the horizon has %d (%v)", got, err)
					}
				}
				// Once the retention has passed the damage, nothing is left of it.
				for h := range int64(8) {
					m.add(24+h, 1)
					m.meet(0)
				}
				m.want(29, 0, 3)
				salvaged.Reset()
				wantError(t, m.s.Backup(t.Context(), &salvaged), nil)
				wantError(t, mustReadArchive(salvaged.Bytes()).Lacks(archive), nil)
			})
		}
	}
}

func TestAKeyFileThatWasDeletedStopsNoBackups(t *testing.T) {
	x := toSpoil(t)
	wantError(t, x.s.opts.FS.Remove(x.s.folder.Path(x.k.Name)), nil)
	s, report := x.restore(x.backup())
	if unnamed := wantCounts(t, s, x.lines); unnamed != 0 || report.KeysWithoutText != 0 || x.s.Health().Damage == nil {
		t.Errorf("%d keys have no text: %+v, %+v", unnamed, report, x.s.Health())
	}
	wantCounts(t, x.s, x.lines)
}

func TestATailThatHasExpiredIsNoDamage(t *testing.T) {
	t.Parallel()
	c := newClock()
	opts := smallMemory(vfs.NewMem(), c, 20)
	opts.Retention = 3 * time.Hour
	s := mustOpen(t, opts)
	c.Store(at(0) + 10)
	crowdOut(t, s, "/burst/", 200, 1)
	first := mustReadArchive(backupOf(t, s))
	if len(s.saved.Tail.files()) <= 2 {
		t.Fatal("no keys have moved to the disk")
	}
	for h := int64(1); len(s.saved.Tail.files()) > 2; h++ {
		if h == 200 {
			t.Fatal("the keys on disk have not expired")
		}
		c.Store(at(h) + 10)
		mustSend(t, s, "", 0, one("/a", 1))
		settle(s)
	}
	second := mustReadArchive(backupOf(t, s))
	if flaw, lacks := second.Flaw(), second.Lacks(first); flaw != "" || lacks != nil {
		t.Errorf("the backup has the flaw %q, and beside the first: %v", flaw, lacks)
	}
}
