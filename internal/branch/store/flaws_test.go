package store

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A notedStore is a store beside its note.
type notedStore struct {
	*testing.T
	clock *clock
	s     *Store
	note  manifest.Note
}

func newNotedStore(t *testing.T) *notedStore {
	n := &notedStore{T: t, clock: newClock()}
	n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock)))
	return n
}

func (n *notedStore) start(s *Store) {
	n.s = s
	wantError(n.T, s.KeepNote(Finding{Note: n.note, Original: true}, func(note manifest.Note) error { n.note = note; return nil }), nil)
}

// backUp returns what restores the backup, any number of times.
func (n *notedStore) backUp() (restore func()) {
	var backup bytes.Buffer
	wantError(n.T, n.s.Backup(context.Background(), &backup), nil)
	return func() {
		opts := testOptions(vfs.NewMem(), n.clock)
		must(RestoreUnconfirmed(opts.FS, opts.Dir, bytes.NewReader(backup.Bytes())))
		n.start(mustOpen(n.T, opts))
	}
}

func (n *notedStore) wantExact(since, until int64, want bool) {
	n.Helper()
	p, sel := n.s.Pin(), item.Selection{Since: since, Until: until}
	defer p.Close()
	_, _, lost, err := p.window(sel)
	if exact := err == nil && !lost.Any() && must(p.Unnamed(sel)).Level(0) == 0; exact != want {
		n.Errorf("the window from hour %d is exact: %t (%v, %v, %+v)", (since-at(0))/hour, exact, err, lost, p.manifest.Flaws())
	}
}

func TestALostBatchStillSpoilsTheEarlierTimesThatItToldOf(t *testing.T) {
	withGap := endedAt(at(4) + 20)
	withGap.Gaps = []window.Gap{{Since: at(1) + 20, Until: at(1) + 30, Reason: "truncated"}}
	for form, told := range map[string]window.Lines{"late": endedAt(at(1) + 20), "plain": endedAt(at(1) + 20), "gap": withGap} {
		t.Run(form, func(t *testing.T) {
			n := newNotedStore(t)
			n.clock.Store(at(4) + 20)
			if form == "plain" {
				mustSend(t, n.s, "p", 1, one("/a", 1))
			} else {
				shipAs(t, n.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
			}
			restore := n.backUp()
			shipAs(t, n.s, "p", 2, told, one("/late", 99))
			for round := range 2 {
				restore()
				wantError(t, n.s.AcceptLoss(), nil)
				n.start(reopen(t, n.s))
				n.wantExact(at(1), at(2), false)
				if round == 0 && form != "gap" { // with no time agreed, a gap has no end and a noted loss no start
					n.wantExact(at(2), at(3), true)
				}
			}
		})
	}
}

func TestAMarkShowsHowFarBackALostBatchReached(t *testing.T) {
	for _, lost := range []bool{false, true} {
		m := newMachine(t)
		m.reboot(0)
		m.meet(0)
		for h := range int64(5) {
			m.Store(at(h) + 100)
			m.meet(0)
			shipAs(t, m.s, "p", uint64(h+1), endedAt(at(h)+100), one("/a", 1))
		}
		old := copyOf(t, m.s)
		shipAs(t, m.s, "p", 6, endedAt(at(2)+200), one("/late", 99))
		shipAs(t, m.s, "p", 7, endedAt(at(4)+100), one("/a", 1))
		if !lost {
			old = copyOf(t, m.s)
		}
		shipAs(t, m.s, "p", 8, endedAt(at(4)+100), one("/a", 1))
		wantError(t, old.Owe(nil, tipOf(m.s)), nil)
		wantError(t, old.AcceptLoss(), nil)
		old = reopen(t, old)
		wantWrittenOff(t, old, at(2), at(3), lost)
		wantWrittenOff(t, old, at(1), at(2), false)
	}
}

func TestAWriteOffOutlivesFurtherRestores(t *testing.T) {
	n := newNotedStore(t)
	n.clock.Store(at(1) + 10)
	mustSend(t, n.s, "p", 1, one("/a", 1))
	restore := n.backUp()
	n.clock.Store(at(2) + 10)
	mustSend(t, n.s, "", 0, one("/lost", 99))
	restore()
	wantError(t, n.s.AcceptLoss(), nil)
	restore()
	n.backUp()()
	n.wantExact(at(2), at(3), false)
	n.wantExact(at(0), at(1), true)
}

// A new machine counts on an empty folder, and only then gets the dead one's backup.
func TestAnInterimFolderSpoilsNoTimeBeforeItsFirstBatch(t *testing.T) {
	for _, replays := range []bool{false, true} {
		n := newNotedStore(t)
		for h := range int64(3) {
			n.clock.Store(at(h) + 10)
			mustSend(t, n.s, "p", uint64(h+1), one("/a", 1))
		}
		restore := n.backUp()
		m := newMachine(t)
		m.Store(at(4))
		m.reboot(0)
		m.meet(0)
		n.note, n.clock = manifest.Note{}, m.clock
		n.start(m.s)
		if replays { // the batch first came at any time
			wantError(t, m.s.Owe(map[string]uint64{"q": 1}), nil)
		}
		mustSend(t, m.s, "q", 1, one("/b", 1))
		m.meet(0)
		restore()
		mustSend(t, n.s, "q", 1, one("/b", 1))
		wantError(t, n.s.AcceptLoss(), nil)
		n.wantExact(at(1), at(2), !replays)
		n.wantExact(at(4), 0, false)
	}
}

func TestANewerBackupKeepsTheWindowsThatAnOlderOneLost(t *testing.T) {
	n := newNotedStore(t)
	var restores []func()
	for h := range int64(3) {
		n.clock.Store(at(h) + 10)
		mustSend(t, n.s, "p", uint64(h+1), one("/a", 1))
		restores = append(restores, n.backUp())
	}
	restores[0]()
	wantError(t, n.s.AcceptLoss(), nil)
	restores[2]()
	n.wantExact(at(1), at(2), true)
}

// Lines come in any order, and any earlier backup is restored beside the note, also in the middle of a repair.
func TestWindowsHoldTheirOwnRequestsThroughAnyRestores(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNotedStore(t)
			n.clock.Store(at(4) + 100)
			st := &lossStory{T: t, rng: rand.New(rand.NewPCG(seed, 1)), clock: n.clock, s: n.s, sent: map[string][]int64{}}
			restores := []func(){n.backUp()}
			for range 16 {
				st.clock.Add(st.rng.Int64N(2) * hour)
				switch producer := []string{"job", "logA", "logB"}[st.rng.IntN(3)]; st.rng.IntN(8) {
				case 0:
					restores = append(restores, n.backUp())
				case 1:
					restores[st.rng.IntN(len(restores))]()
					st.s = n.s
				case 2, 3:
					wantError(t, st.s.AcceptLoss(), nil)
				default:
					next, when := st.s.NextBatch(producer), st.clock.Load()
					if producer != "job" {
						when -= st.rng.Int64N(2) * st.rng.Int64N(5) * hour
					}
					if next > uint64(len(st.sent[producer])) {
						st.sent[producer] = append(st.sent[producer], when)
					}
					st.deliver(producer, next)
				}
				if !st.s.Health().Behind {
					st.check()
				}
			}
		})
	}
}

func BenchmarkFlaws(b *testing.B) {
	for _, records := range []int64{0, 8, manifest.MaxLogRecords} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			l := new(manifest.Manifest)
			for i := range records {
				l.LogGaps = append(l.LogGaps, manifest.LogGap{Since: i * i * 60, Until: manifest.Moment{Unix: i*i*60 + 9}})
			}
			for b.Loop() {
				must(json.Marshal(l.Flaws()))
			}
		})
	}
}

func TestOlderLateLinesDoNotHideLostOnesOfTheSameTime(t *testing.T) {
	for _, lost := range []bool{false, true} {
		n := newNotedStore(t)
		n.clock.Store(at(2) + 20)
		shipAs(t, n.s, "p", 1, endedAt(at(2)+20), one("/a", 1))
		shipAs(t, n.s, "p", 2, endedAt(at(1)+20), one("/late", 2))
		n.clock.Store(at(4) + 20)
		shipAs(t, n.s, "p", 3, endedAt(at(4)+20), one("/a", 1))
		restore, ended := n.backUp(), at(4)+20
		if lost {
			ended = at(1) + 20
		}
		shipAs(t, n.s, "p", 4, endedAt(ended), one("/lost", 99))
		restore()
		wantError(t, n.s.AcceptLoss(), nil)
		n.wantExact(at(1), at(3), !lost)
	}
}

func TestARestoreAmongManyGapsSpoilsOnlyTheLostOnesTime(t *testing.T) {
	m := newMachine(t)
	m.Store(at(4) + 20)
	m.reboot(0)
	m.meet(0)
	n := &notedStore{T: t, clock: m.clock}
	n.start(m.s)
	tell := func(since int64) {
		told := endedAt(at(4) + 20)
		told.Gaps = []window.Gap{{Since: since, Until: since + 1, Reason: "truncated"}}
		shipAs(t, n.s, "p", n.s.NextBatch("p"), told, one("/a", 1))
	}
	for i := range int64(70) {
		tell(at(2*i-135) + 20)
	}
	restore := n.backUp()
	tell(at(0) + 20)
	restore()
	wantError(t, n.s.AcceptLoss(), nil)
	n.wantExact(at(0), at(1), false)
	n.wantExact(at(2), at(3), true)
}

func TestAnInheritedGapAcceptsNoOtherByAJoin(t *testing.T) {
	l := new(manifest.Manifest)
	for i := range int64(manifest.MaxLogRecords) {
		l.LogGaps = append(l.LogGaps, manifest.LogGap{Since: i * hour, Until: manifest.Moment{Unix: i * hour}, Accepted: i < manifest.MaxLogRecords-1})
	}
	next := l.LogGaps[manifest.MaxLogRecords-1].Since + 5
	l.AddFlaws(&manifest.Flaws{Lines: []window.Period{{next, next}}})
	if last := l.LogGaps[len(l.LogGaps)-1]; last.Accepted {
		t.Errorf("nobody accepted all of %+v", last)
	}
}

func TestAMarkShowsHowFarBackAWriteOffReached(t *testing.T) {
	for _, noted := range []bool{false, true} {
		m := newMachine(t)
		m.reboot(0)
		m.meet(0)
		n := &notedStore{T: t, clock: m.clock}
		n.start(m.s)
		for h := range int64(6) {
			m.Store(at(h) + 100)
			m.meet(0)
			shipAs(t, m.s, "p", uint64(h+1), endedAt(at(h)+100), one("/a", 1))
		}
		disks := []*Store{m.s, copyOf(t, m.s), copyOf(t, m.s), copyOf(t, m.s)}
		shipAs(t, m.s, "p", 7, endedAt(at(3)+200), one("/late", 99))
		if noted {
			n.start(disks[1])
		}
		for i, disk := range disks[1:] {
			wantError(t, disk.Owe(nil, tipOf(disks[i])), nil)
			wantError(t, disk.AcceptLoss(), nil)
			n.s = disk
			n.wantExact(at(3), at(4), false)
			n.wantExact(at(0), at(1), true)
		}
	}
}

func TestAnOldNoteDoesNotPassForOneWithNoFlaws(t *testing.T) {
	for _, form := range []string{"old", "old and replayed", "new"} {
		t.Run(form, func(t *testing.T) {
			n := newNotedStore(t)
			n.clock.Store(at(4) + 20)
			shipAs(t, n.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
			restore := n.backUp()
			shipAs(t, n.s, "p", 2, endedAt(at(4)+20), one("/a", 1))
			if form != "new" {
				n.note.Flaws = nil
			}
			text := must(json.Marshal(n.note))
			n.note = manifest.Note{}
			wantError(t, json.Unmarshal(text, &n.note), nil)
			restore()
			if form == "old and replayed" {
				shipAs(t, n.s, "p", 2, endedAt(at(4)+20), one("/a", 1))
			}
			wantError(t, n.s.AcceptLoss(), nil)
			n.start(reopen(t, n.s))
			n.wantExact(at(1), at(2), form != "old")
		})
	}
}
