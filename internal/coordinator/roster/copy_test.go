package roster

import (
	"errors"
	"reflect"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestACopyIsNotInForceWithoutEtcdUntilAPersonSaysSo(t *testing.T) {
	near, far, _ := nearAndFar(t)
	revoke(t, far, "ab")
	folder := far.copy.store.(*memoryStore)
	for range 2 {
		alone := folder.ledger()
		check(t, alone.Load(t.Context()))
		if _, err := alone.SetRoster(t.Context(), rosterOf(t, "z"), anyEdit); !errors.Is(err, ErrOnlyACopy) || ask(t, alone, "p", 1) != "refused" {
			t.Errorf("an edit gave %v", err)
		}
	}
	wantAnswer(t, "back with etcd", ask(t, started(t, folder.clone(), near.store), "p", 1), "exact")
	alone := live(t, folder, "")
	if got := accept(t, alone); len(got.WrittenOff) > 0 || got.Revocations != 1 || got.Version != 1 {
		t.Errorf("leaving etcd gave %+v", got)
	}
	wantAnswer(t, "after that and a restart", ask(t, live(t, alone.store.(*memoryStore), ""), "p", 1), "exact")
	show(near, alone)
	wantAnswer(t, "at a coordinator that was left running", ask(t, near, "p", 1), "refused")
}

func TestACoordinatorOnASecondEtcdGivesNoAnswer(t *testing.T) {
	near, _, _ := nearAndFar(t)
	wantAnswer(t, "on its own folder", ask(t, started(t, near.copy.store, newMemoryStore()), "p", 1), "refused")
	stray := started(t, newMemoryStore(), newMemoryStore())
	setRosters(t, stray, "b1")
	show(stray, near)
	wantAnswer(t, "on a new folder", ask(t, stray, "p", 1), "refused")
}

func TestAHandOverToEtcdSurvivesAKillAfterAnyWrite(t *testing.T) {
	lone := live(t, newMemoryStore(), "a b1 !ab")
	wantAnswer(t, "alone", ask(t, lone, "p", 7), "exact")
	for writes := 1; writes <= 3; writes++ {
		folder, etcd, left := lone.store.(*memoryStore).clone(), newMemoryStore(), writes
		l := NewLedger(&checkedStore{etcd, func() {
			left--
			if left == 0 {
				etcd.err, folder.err = errDown, errDown
			}
		}}, quiet)
		l.KeepCopy(folder, nil)
		if l.Load(t.Context()) == nil {
			t.Fatalf("it needed under %d writes", writes)
		}
		etcd.err, folder.err = nil, nil
		wantAnswer(t, "without etcd after the kill", ask(t, live(t, folder, ""), "p", 1), "refused")
		other := etcd.ledger()
		other.KeepCopy(newMemoryStore(), nil)
		if other.Load(t.Context()) != nil {
			started(t, folder, etcd)
			check(t, other.Load(t.Context()))
		}
		if !show(other, lone) || !other.Revoked("ab") || other.Roster().Version != 2 || other.Mark("b1").Progress["p"] != 7 {
			t.Errorf("after %d writes, another coordinator has %+v", writes, other.state())
		}
		wantAnswer(t, "with etcd", ask(t, started(t, folder, etcd), "p", 1), "exact")
	}
}

func TestALoneFolderDoesNotJoinAnEtcdWithAnotherEra(t *testing.T) {
	for _, story := range []string{"b1", "z", "a b c !ab"} {
		near, _, _ := nearAndFar(t)
		etcd, folder := near.store.(*memoryStore), live(t, newMemoryStore(), story).store.(*memoryStore)
		etcdBefore, folderBefore := etcd.clone(), folder.clone()
		l := etcd.ledger()
		l.KeepCopy(folder, nil)
		if err := l.Load(t.Context()); !errors.Is(err, ErrOtherEra) || !reflect.DeepEqual(etcd.records, etcdBefore.records) || !reflect.DeepEqual(folder.records, folderBefore.records) {
			t.Errorf("%q: the start gave %v, or changed a store", story, err)
		}
	}
}

func TestACopyStoresARevocationBeforeItIsAccepted(t *testing.T) {
	_, far, _ := nearAndFar(t)
	revoke(t, far, "ab")
	alone := live(t, far.copy.store.(*memoryStore), "")
	if _, err := alone.Revoke(t.Context(), client.Revocation{Serial: "cd"}); !errors.Is(err, ErrOnlyACopy) {
		t.Fatalf("the revocation gave %v", err)
	}
	alone = live(t, alone.store.(*memoryStore), "")
	accept(t, alone)
	if !alone.Revoked("cd") {
		t.Error("the revocation was not stored")
	}
}

func TestARevocationAtAnEmptyEtcdOutlastsTheHandOver(t *testing.T) {
	etcd, lone := newMemoryStore(), live(t, newMemoryStore(), "a")
	early := NewLedger(etcd, quiet)
	early.KeepCopy(newMemoryStore(), func(*Roster) {})
	early.AwaitFormerStore()
	check(t, early.Load(t.Context()))
	if _, err := early.Revoke(t.Context(), client.Revocation{Serial: "aa"}); !errors.Is(err, ErrNotBegun) {
		t.Fatalf("got %v", err)
	}
	if moved := started(t, lone.store, etcd); !moved.Revoked("aa") || moved.Outdated() != nil {
		t.Errorf("it has %v, and %v", moved.Revocations(), moved.Outdated())
	}
}
