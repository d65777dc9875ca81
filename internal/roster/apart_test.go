package roster

import (
	"context"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// withoutEtcd starts a ledger on the folder of another.
func withoutEtcd(t *testing.T, last *Ledger) *Ledger {
	last.flush(t.Context())
	l := last.own.store.(*memoryStore).ledger()
	check(t, l.Load(t.Context()))
	check(t, l.TakeSeat(t.Context()))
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
