package roster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
)

// ask goes through a question that raises the mark of b1, and returns "exact", "unverified", "overtaken" or "refused".
func ask(t *testing.T, l *Ledger, serial string, batch uint64) string {
	return finish(t, l, l.Begin(t.Context()), serial, batch)
}

func finish(t *testing.T, l *Ledger, f *Footing, serial string, batch uint64) string {
	l.RaiseBy("b1", serial, branchmark.Mark{Progress: branchmark.Progress{serial: batch}})
	switch doubt, err := f.Verify(t.Context()); {
	case errors.Is(err, ErrOvertaken):
		return "overtaken"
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

func TestAQuestionBeginsWithAllThatASlowReadBrings(t *testing.T) {
	for takes, want := range map[time.Duration]string{4 * time.Second: "exact", time.Minute: "unverified"} {
		synctest.Test(t, func(t *testing.T) {
			near, far, way := nearAndFar(t)
			setRosters(t, near, "b1 b2")
			wantAnswer(t, "at one coordinator", ask(t, near, "p", 7), "exact")
			seeTip(near, tipOfDisk(1, false))
			save(t, near)
			way.hold = make(chan struct{})
			time.AfterFunc(takes, func() { close(way.hold) })
			f := far.Begin(t.Context())
			if want == "exact" && (far.Roster().Version != 2 || far.Mark("b1").Progress["p"] != 7 || len(far.Mark("b1").Tips) != 1) {
				t.Errorf("it begins with roster %d and %+v", far.Roster().Version, far.Mark("b1"))
			}
			time.Sleep(2 * takes)
			wantAnswer(t, "after a read of "+takes.String(), finish(t, far, f, "p", 8), want)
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
			store.wantStored(t, "after an exact answer", "b1", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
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
		want := "overtaken"
		if learns != "as it saves" {
			way.cut()
			want = "unverified"
		}
		wantAnswer(t, learns, finish(t, far, f, "thief", 2), want)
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
	store, mark := newMemoryStore(), branchmark.Mark{Progress: branchmark.Progress{"p": 1}}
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
		wantAnswer(t, "without the revocation", finish(t, far, f, "p", 1), "overtaken")
		wantAnswer(t, "when it is asked again", ask(t, far, "p", 1), "exact")
	})
}

// The log may be on the disk that fails.
func TestALogThatHangsHoldsUpNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		defer close(released)
		hung := slog.New(hungHandler{slog.DiscardHandler, released})
		_, l, way := nearAndFar(t)
		l.log, l.reads.log, l.writes.log = hung, hung, hung
		for i, fail := range []func(){way.cut, func() { way.set(func() { way.err = errDown }) }} {
			fail()
			wantAnswer(t, "while etcd fails", ask(t, l, "p", uint64(i+1)), "unverified")
			way.mend()
			check(t, errors.Join(l.Refresh(t.Context()), l.Save(t.Context())))
			wantAnswer(t, "once it is back", ask(t, l, "p", uint64(i+1)), "exact")
		}
		show(l, live(t, newMemoryStore(), "other"))
		wantAnswer(t, "after a veto", ask(t, l, "p", 3), "refused")
	})
}

// A hungHandler takes no record until its channel is closed.
type hungHandler struct {
	slog.Handler
	released chan struct{}
}

func (hungHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h hungHandler) Handle(context.Context, slog.Record) error {
	<-h.released
	return nil
}

// A slowStore takes a while over each call, half before it is applied and half after.
type slowStore struct {
	Store
	half time.Duration
}

func (s slowStore) Read(ctx context.Context, prefixes ...string) (records, error) {
	time.Sleep(s.half)
	defer time.Sleep(s.half)
	return s.Store.Read(ctx, prefixes...)
}

func (s slowStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	time.Sleep(s.half)
	defer time.Sleep(s.half)
	return s.Store.Commit(ctx, txn)
}

// A coordinator that writes without a pause wins every race, since the loser of one must read before it tries again.
func TestMarksThatABusierCoordinatorHasStoredNeedNoWrite(t *testing.T) {
	for seen, want := range map[string]string{"b1": "exact", "b2": "unverified"} {
		synctest.Test(t, func(t *testing.T) {
			etcd := newMemoryStore()
			slow := slowStore{etcd, 400 * time.Millisecond}
			busy := started(t, newMemoryStore(), slow)
			setRosters(t, busy, "b1")
			quiet := started(t, newMemoryStore(), slow)
			var writing sync.WaitGroup
			defer time.Sleep(time.Minute) // a write outlives the answer that gave up on it
			defer writing.Wait()
			writing.Go(func() {
				for batch := range uint64(40) {
					busy.RaiseBy(seen, "s1", branchmark.Mark{Progress: branchmark.Progress{"s1": batch + 1}})
					quiet.RaiseBy("b1", "s1", branchmark.Mark{Progress: branchmark.Progress{"s1": batch + 1}})
					if err := busy.Save(t.Context()); err != nil {
						t.Error(err)
					}
				}
			})
			time.Sleep(time.Second)
			wantAnswer(t, "while the other sees only "+seen, ask(t, quiet, "s1", 9), want)
			stored := started(t, newMemoryStore(), etcd).Mark("b1").Progress["s1"]
			if stored >= 9 != (want == "exact") {
				t.Errorf("after an answer that was %s, the store has batch %d of 9", want, stored)
			}
		})
	}
}
