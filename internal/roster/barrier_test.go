package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/fleetstate"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
)

// ask goes through a question that raises the mark of b1, and returns "exact", "unverified" or "refused".
func ask(t *testing.T, l *Ledger, serial string, batch uint64) string {
	return finish(t, l, l.Begin(t.Context()), serial, batch)
}

func finish(t *testing.T, l *Ledger, f *Footing, serial string, batch uint64) string {
	l.RaiseBy("b1", serial, Mark{Progress: Progress{serial: batch}})
	switch doubt, err := f.Verify(t.Context(), slices.Values([]string{"b1"})); {
	case err != nil:
		return "refused"
	case doubt != nil:
		return "unverified"
	}
	return "exact"
}

func wantAnswer(t *testing.T, when, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("%s, the answer is %s, want %s", when, got, want)
	}
}

// A line is one coordinator's way to etcd. Its own store says when that fails or hangs.
type line struct {
	*memoryStore
	etcd Store
}

func (l line) Read(ctx context.Context, prefixes ...string) (records, error) {
	if _, err := l.memoryStore.Read(ctx); err != nil {
		return nil, err
	}
	return l.etcd.Read(ctx, prefixes...)
}

func (l line) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	if _, err := l.memoryStore.Commit(ctx, fleetstate.Txn{}); err != nil {
		return false, err
	}
	return l.etcd.Commit(ctx, txn)
}

func (l line) cut()  { l.set(func() { l.err, l.down = errDown, true }) }
func (l line) mend() { l.set(func() { l.err, l.down = nil, false }) }

func nearAndFar(t *testing.T) (near, far *Ledger, _ line) {
	way := line{newMemoryStore(), newMemoryStore()}
	near = started(t, newMemoryStore(), way.etcd)
	setRosters(t, near, "b1")
	return near, started(t, newMemoryStore(), way), way
}

func TestAQuestionBeginsWithEveryConfirmedChangeAndMark(t *testing.T) {
	near, far, _ := nearAndFar(t)
	setRosters(t, near, "b1 b2")
	revoke(t, near, "ab")
	wantAnswer(t, "at one coordinator", ask(t, near, "p", 7), "exact")
	far.Begin(t.Context())
	if far.Roster().Version != 2 || !far.Revoked("ab") || far.Mark("b1").Progress["p"] != 7 {
		t.Errorf("the other has roster %d, %v and %+v", far.Roster().Version, far.Revocations(), far.Mark("b1"))
	}
}

// No date, and nothing that the others know of this coordinator, plays any part.
func TestACoordinatorThatIsCutOffCallsNothingExactAndHoldsUpNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, way := nearAndFar(t)
		way.cut()
		near.copy.store.(*memoryStore).err = errDown // nor does a full disk hold one up
		for i, pause := range []time.Duration{0, time.Second, 30 * 24 * time.Hour} {
			time.Sleep(pause)
			began := time.Now()
			revoke(t, near, fmt.Sprint(i))
			wantAnswer(t, "without etcd", ask(t, far, "p", 1), "unverified")
			if took := time.Since(began); took != 0 {
				t.Errorf("that took %v", took)
			}
		}
		way.mend()
		check(t, far.Refresh(t.Context()))
		wantAnswer(t, "with etcd again", ask(t, far, "p", 2), "exact")
	})
}

func TestALaterStampVetoesNothingWhileEtcdCannotBeRead(t *testing.T) {
	near, far, way := nearAndFar(t)
	revoke(t, near, "ab")
	show(far, near)
	if far.Outdated() != nil {
		t.Error("it is outdated before it has tried to read")
	}
	way.cut()
	wantAnswer(t, "without etcd", ask(t, far, "p", 1), "unverified")
	way.mend()
	check(t, far.Refresh(t.Context()))
	wantAnswer(t, "with etcd again", ask(t, far, "p", 1), "exact")
}

func TestAQuestionThatGoesAheadIsExactOnlyIfTheLateReadAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		before func(t *testing.T, near *Ledger)
		want   string
	}{
		"nothing has changed":    {func(*testing.T, *Ledger) {}, "exact"},
		"the roster has changed": {func(t *testing.T, near *Ledger) { setRosters(t, near, "b1 b2") }, "unverified"},
		"the same disk was counted": {func(t *testing.T, near *Ledger) {
			seeTip(near, tipOfDisk(2, false))
			save(t, near)
		}, "exact"},
		"another disk was counted": {func(t *testing.T, near *Ledger) {
			seeTip(near, tipOfDisk(1, false))
			save(t, near)
		}, "unverified"},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far, way := nearAndFar(t)
			c.before(t, near)
			way.hold = make(chan struct{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			f := far.Begin(ctx)
			seeTip(far, tipOfDisk(2, false))
			time.AfterFunc(time.Second, func() { close(way.hold) })
			wantAnswer(t, name, finish(t, far, f, "p", 1), c.want)
		})
	}
}

func TestAnAnswerIsExactOnlyOnceItsMarksAreStored(t *testing.T) {
	for _, fault := range []string{"fails", "hangs"} {
		synctest.Test(t, func(t *testing.T) {
			store, hold := newMemoryStore(), make(chan struct{})
			l, stop := run(t, store)
			defer stop()
			wantAnswer(t, "at first", ask(t, l, "p", 1), "exact")
			store.wantStored(t, "after an exact answer", "b1", Mark{Progress: Progress{"p": 1}})
			store.set(func() {
				store.err = errDown
				if fault == "hangs" {
					store.err, store.hold = nil, hold
				}
			})
			wantAnswer(t, "with nothing new to save", ask(t, l, "p", 1), "exact")
			wantAnswer(t, "while the disk "+fault, ask(t, l, "p", 2), "unverified")
			began := time.Now()
			wantAnswer(t, "after that", ask(t, l, "p", 2), "unverified")
			if time.Since(began) != 0 || l.Unverified() == nil {
				t.Errorf("the next answer took %v, and the ledger says %v", time.Since(began), l.Unverified())
			}
			store.set(func() { store.err = nil })
			close(hold)
			time.Sleep(time.Second)
			wantAnswer(t, "once it is mended", ask(t, l, "p", 3), "exact")
		})
	}
}

func TestWhatAMachineShowsAfterItsRevocationIsNeverStored(t *testing.T) {
	for _, learns := range []string{"as it saves", "as it reads", "after a restart"} {
		near, far, way := nearAndFar(t)
		wantAnswer(t, "before the revocation", ask(t, far, "thief", 1), "exact")
		f := far.Begin(t.Context())
		revoke(t, near, "thief")
		if learns != "as it saves" {
			way.cut()
		}
		wantAnswer(t, learns, finish(t, far, f, "thief", 2), "unverified")
		far.writeCopy(t.Context())
		way.mend()
		if learns == "after a restart" {
			far = started(t, far.copy.store, way)
		}
		check(t, errors.Join(far.Refresh(t.Context()), far.Save(t.Context()), near.Refresh(t.Context())))
		if here, there := far.Mark("b1").Progress["thief"], near.Mark("b1").Progress["thief"]; here != 1 || there != 1 {
			t.Errorf("%s: the marks have the batches %d and %d", learns, here, there)
		}
	}
}

func TestWhatAMachineHasShownBeforeItsRevocationIsKept(t *testing.T) {
	store, mark := newMemoryStore(), Mark{Progress: Progress{"p": 1}}
	l := store.ledger()
	l.RaiseBy("b1", "ab", mark)
	revoke(t, l, "ab")
	store.wantStored(t, "after the revocation", "b1", mark)
}

func TestAQuestionThatBeganOnAStoreThatHadGoneBackIsNotExactAfterTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, way := nearAndFar(t)
		etcd := way.etcd.(*memoryStore)
		old := etcd.clone()
		revoke(t, near, "ab")
		etcd.records = old.records
		f := far.Begin(t.Context())
		accept(t, near)
		wantAnswer(t, "without the revocation", finish(t, far, f, "p", 1), "unverified")
	})
}

// Each coordinator sees a branch in a stretch of its own, so their tips do not merge by themselves.
func TestWhichLateMarksSpoilAQuestionThatWentAhead(t *testing.T) {
	see := func(l *Ledger, stretch uint32, epoch, seq uint64) {
		tip := lineage.Tip{Point: lineage.Point{Run: 9, Seq: seq}, Stretch: stretch}
		l.Raise("b1", Mark{Tips: []lineage.Tip{tip}, Coverage: &item.Coverage{Seq: seq, Epoch: epoch}})
	}
	// The other coordinator has counted the process of epoch 1 at batch 7.
	for name, c := range map[string]struct {
		stretch, epoch [2]uint64 // before this one's last reads, and in its question
		seq            uint64
		want           string
	}{
		"the same process, later":         {[2]uint64{1, 1}, [2]uint64{1, 1}, 8, "exact"},
		"the same process, earlier":       {[2]uint64{1, 1}, [2]uint64{1, 1}, 6, "exact"},
		"it may be reverted with memory":  {[2]uint64{1, 3}, [2]uint64{1, 1}, 8, "unverified"},
		"a new process on an old disk":    {[2]uint64{1, 3}, [2]uint64{1, 2}, 6, "unverified"},
		"the same, and the save was late": {[2]uint64{3, 3}, [2]uint64{2, 2}, 6, "unverified"},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far, way := nearAndFar(t)
			see(far, uint32(c.stretch[0]), c.epoch[0], 5)
			check(t, errors.Join(far.Refresh(t.Context()), far.Refresh(t.Context())))
			see(near, 2, 1, 7)
			save(t, near)
			way.hold = make(chan struct{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			f := far.Begin(ctx)
			see(far, uint32(c.stretch[1]), c.epoch[1], c.seq)
			close(way.hold)
			wantAnswer(t, name, finish(t, far, f, "p", 1), c.want)
		})
	}
}
