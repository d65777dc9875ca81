package roster

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// withoutEtcd starts a ledger on the folder of another.
func withoutEtcd(t *testing.T, last *Ledger) *Ledger {
	last.flush(t.Context())
	l := last.own.store.(*memoryStore).ledger()
	check(t, l.Load(t.Context()))
	check(t, l.ResumeSeat(t.Context()))
	return l
}

func leave(t *testing.T, l *Ledger) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.keepSeat(stopped)
}

func TestTheOnlyCoordinatorMayLeaveEtcd(t *testing.T) {
	store := newMemoryStore()
	leave(t, seated(t, store, "abc"))
	if withoutEtcd(t, seated(t, store, "abc")).IsApart() {
		t.Error("it waits for a coordinator that has left, or for itself")
	}
}

func TestALedgerThatIsApartReliesOnItsSeatOnlyWhileThatBinds(t *testing.T) {
	for _, left := range []bool{false, true} {
		store := newMemoryStore()
		seated(t, store, "abc")
		far := seated(t, store, "abc")
		if left {
			leave(t, far)
		}
		l := withoutEtcd(t, far)
		if !l.IsApart() || l.IsMajority(subset("abc", 1)) || l.IsMajority(subset("abc", 3)) == left {
			t.Errorf("left: %t, apart: %t, two of three do: %t", left, l.IsApart(), l.IsMajority(subset("abc", 3)))
		}
	}
}

func TestALedgerIsApartUntilTheOthersAreWrittenOff(t *testing.T) {
	for _, lapsed := range []bool{false, true} {
		store := newMemoryStore()
		seated(t, store, "a")
		l := withoutEtcd(t, seated(t, store, "a"))
		if lapsed {
			delete(l.own.store.(*memoryStore).records, seatsKey)
		}
		l = withoutEtcd(t, l)
		if ended, err := l.EndSeats(t.Context(), 0); ended != 1 || err != nil || l.IsApart() || withoutEtcd(t, l).IsApart() {
			t.Errorf("lapsed: %t: %d seats were ended, with %v, and apart is %t", lapsed, ended, err, l.IsApart())
		}
	}
}

// far's folder is that of the only coordinator, which must be able to leave etcd.
func TestACoordinatorThatHasLeftEtcdBeforeAnotherCame(t *testing.T) {
	if knownbug.Open(t, 334) {
		return
	}
	store := newMemoryStore()
	far := withoutEtcd(t, seated(t, store, "abc"))
	near := seated(t, store, "abcd")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, subset("abc", 3)) == 0 && !far.IsApart() {
		t.Error("the change is confirmed, and far answers without it")
	}
}

// far's folder is again that of the only coordinator, since near came while its disk was full.
func TestACoordinatorThatCouldNotSaveAnothersSeatLeavesEtcd(t *testing.T) {
	if knownbug.Open(t, 334) {
		return
	}
	store := newMemoryStore()
	far := seated(t, store, "abc")
	far.flush(t.Context())
	disk := far.own.store
	far.own.store = fullStore{disk}
	near := seated(t, store, "abc")
	check(t, far.Load(t.Context()))
	setNames(t, near, "abcd")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, subset("abc", 3)) == 0 && !afterKill(t, disk).IsApart() {
		t.Error("the change is confirmed, and far answers without it")
	}
}

func TestALedgerThatIsApartStoresNoChange(t *testing.T) {
	store, ctx, hash := newMemoryStore(), t.Context(), []byte("hash")
	near := seated(t, store, "abc")
	check(t, near.Invite(ctx, "a", hash, time.Now().Add(time.Hour)))
	l := withoutEtcd(t, seated(t, store, "abc"))
	next, err := Parse([]byte("name,kbps\nz,1\n"))
	check(t, err)
	_, edit := l.SetRoster(ctx, next, client.RosterEdit{Remove: true})
	_, file := l.ApplyFile(ctx, File{Roster: next, Asked: true})
	_, revocation := l.Revoke(ctx, client.Revocation{Serial: "1"})
	for what, err := range map[string]error{
		"an edit": edit, "a file": file, "a revocation": revocation,
		"a join": l.Redeem(ctx, "a", hash, "2"), "an invitation": l.Invite(ctx, "b", hash, time.Now().Add(time.Hour)),
	} {
		if !errors.Is(err, ErrApart) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	_, err = l.EndSeats(ctx, 0)
	check(t, err)
	setNames(t, l, "y")
}

// restarted loads a new ledger on a folder, and takes no seat.
func restarted(t *testing.T, shared, own Store) *Ledger {
	l := newMemoryStore().ledger()
	l.shared.store = shared
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	return l
}

// afterKill starts a ledger without etcd on a folder as it is now.
func afterKill(t *testing.T, own Store) *Ledger {
	l := (&memoryStore{records: maps.Clone(own.(*memoryStore).records)}).ledger()
	check(t, l.Load(t.Context()))
	check(t, l.ResumeSeat(t.Context()))
	return l
}

// A fullStore refuses every write, and takes none of it.
type fullStore struct{ Store }

func (fullStore) Update(context.Context, []string, func(string, []byte) ([]byte, error)) error {
	return errors.New("the disk is full")
}

func TestAFolderThatLacksAChangeStillHoldsItUp(t *testing.T) {
	// Each returns the coordinator at which the change is made.
	for name, play := range map[string]func(near, far *Ledger) *Ledger{
		"it reads the change": func(near, _ *Ledger) *Ledger { return near },
		"it makes the change": func(_, far *Ledger) *Ledger { return far },
		"it is stopped":       func(near, far *Ledger) *Ledger { leave(t, far); return near },
		"it is restarted": func(near, far *Ledger) *Ledger {
			next := restarted(t, far.shared.store, far.own.store)
			check(t, next.TakeSeat(t.Context()))
			leave(t, next)
			return near
		},
	} {
		store, ctx := newMemoryStore(), t.Context()
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		far.flush(ctx)
		disk := far.own.store
		far.own.store = fullStore{disk}
		editor := play(near, far)
		setNames(t, editor, "abcd")
		call, err := editor.CallSeats(ctx)
		check(t, err)
		readers := []*Ledger{near}
		if name == "it reads the change" {
			readers = append(readers, far)
		}
		for _, l := range readers {
			check(t, l.load(ctx, l.shared))
			_ = l.renewSeat(ctx, "")
		}
		check(t, editor.load(ctx, editor.shared))
		if l := afterKill(t, disk); editor.Unaware(call, nil) == 0 && l.Roster().Version == 1 && l.IsMajority(subset("abc", 7)) {
			t.Errorf("%s: the change is confirmed with no witness, and the folder answers without it", name)
		}
		if editor.Unaware(call, subset("abc", 3)) != 0 {
			t.Errorf("%s: two witnesses of three do not confirm the change", name)
		}
	}
}

// A watchedStore calls after at the end of each update.
type watchedStore struct {
	Store
	after func()
}

func (s watchedStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	defer s.after()
	return s.Store.Update(ctx, keys, change)
}

// restartAndStop runs a coordinator's next process, and calls kill after each of its writes.
func restartAndStop(t *testing.T, last *Ledger, kill func()) {
	last.flush(t.Context())
	l := restarted(t, watchedStore{last.shared.store, kill}, watchedStore{last.own.store, kill})
	check(t, l.TakeSeat(t.Context()))
	l.flush(t.Context())
	leave(t, l)
}

func TestNoKillLeavesAFolderWithASeatThatEtcdHasEnded(t *testing.T) {
	store := newMemoryStore()
	seated(t, store, "a")
	far := seated(t, store, "a")
	restartAndStop(t, far, func() {
		shared, err := decodeRecord(seatsKey, store.records[seatsKey])
		check(t, err)
		s, ok := shared.Seats[string(far.own.store.(*memoryStore).records[lastSeatKey])]
		if (!ok || s.Left) && afterKill(t, far.own.store).IsMajority(subset("a", 1)) {
			t.Error("the folder relies on a seat that binds nobody")
		}
	})
}

func TestNoKillMakesTheOnlyCoordinatorApart(t *testing.T) {
	only := seated(t, newMemoryStore(), "a")
	restartAndStop(t, only, func() {
		if afterKill(t, only.own.store).IsApart() {
			t.Error("it takes one of its own seats for another's")
		}
	})
}

func TestOfTwoThatStopTogetherOneIsApart(t *testing.T) {
	store := newMemoryStore()
	first, second := seated(t, store, "a"), seated(t, store, "a")
	leave(t, first)
	leave(t, second)
	if !withoutEtcd(t, first).IsApart() {
		t.Error("the first to leave takes itself for the only one")
	}
}
