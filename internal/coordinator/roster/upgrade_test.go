package roster

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
)

// testdata/README.md says how each fixture was made.

func fixture(t *testing.T, path string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", path))
	check(t, err)
	return data
}

func fixtureFolder(t *testing.T, name string) (path string) {
	path = filepath.Join(t.TempDir(), FileName)
	check(t, os.WriteFile(path, fixture(t, name+"/"+FileName), 0o600))
	return path
}

// fixtureEtcd also returns the folder of one of its two coordinators, as that had it.
func fixtureEtcd(t *testing.T) (etcd, folder *memoryStore) {
	etcd, folder = newMemoryStore(), newMemoryStore()
	var err error
	folder.records, err = decodeFile(fixture(t, "v1-etcd/"+FileName))
	check(t, errors.Join(err, json.Unmarshal(fixture(t, "v1-etcd/etcd.json"), &etcd.records)))
	return etcd, folder
}

func wantWholeFixture(t *testing.T, l *Ledger) {
	t.Helper()
	if l.Outdated() != nil || l.Roster().Version != 2 || len(l.Roster().Entries) != 2 || !l.Revoked("abc") || l.Mark("b1").Progress["p"] != 3 {
		t.Errorf("it has %+v, %v, %+v and %v", l.Roster(), l.Revocations(), l.Marks(), l.Outdated())
	}
}

func TestEachFormatOfFleetDBOpensWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"bbolt", "v1-lone", "v2"} {
		t.Run(name, func(t *testing.T) {
			path := fixtureFolder(t, name)
			var first map[string]branchmark.Mark
			for range 2 {
				store := opened(t)(OpenFile(path, quiet))
				l := NewLedger(store, quiet)
				check(t, l.Load(t.Context()))
				wantWholeFixture(t, l)
				if first == nil {
					first = l.Marks()
				}
				if _, current := l.Stamp(); !current || !reflect.DeepEqual(l.Marks(), first) {
					t.Errorf("current=%t, and the marks went from %+v to %+v", current, first, l.Marks())
				}
				if name != "bbolt" && (len(l.Invitation("b2").Hash) == 0 || len(l.Mark("b1").Tips) != 1) {
					t.Errorf("it has %+v and %+v", l.Invitations(), l.Mark("b1"))
				}
				save(t, l)
				if left, _ := store.Read(t.Context(), v1MarksKey); len(left) > 0 {
					t.Errorf("%d records of JSON marks are left", len(left))
				}
				check(t, store.Close())
			}
		})
	}
}

func TestWhichStampsOfFormat1AnUpgradedStoreKnows(t *testing.T) {
	old, err := decodeFile(fixture(t, "v1-lone/"+FileName))
	check(t, err)
	upgraded := live(t, &memoryStore{records: old}, "")
	if !show(live(t, &memoryStore{records: old}, ""), upgraded) {
		t.Error("a backup from just before the upgrade passes for one that lacks a change")
	}
	for name, c := range map[string]struct {
		change func(*fleetstate.V1Stamp)
		known  bool
	}{
		"the branch's own": {func(*fleetstate.V1Stamp) {}, true},
		"the first roster": {func(s *fleetstate.V1Stamp) {
			*s = fleetstate.V1Stamp{Version: 1, Roster: fleetstate.Digest([]byte("name,kbps\nb1,100000\n"))}
		}, true},
		"another first roster": {func(s *fleetstate.V1Stamp) { *s = fleetstate.V1Stamp{Version: 1, Roster: 7} }, false},
		"a later roster":       {func(s *fleetstate.V1Stamp) { s.Version++ }, false},
		"another revocation":   {func(s *fleetstate.V1Stamp) { s.Newest[0]++ }, false},
		"one revocation more":  {func(s *fleetstate.V1Stamp) { s.Revocations++ }, false},
	} {
		e, _ := fleetstate.ParseEvidence(fixture(t, "v1-lone/stamp"), "", false)
		c.change(&e.V1)
		l := live(t, upgraded.store.(*memoryStore), "a b !1 !2")
		if known := l.witness(e.V1.Evidence(), "a branch"); known != c.known {
			t.Errorf("%s: known=%t", name, known)
		} else if known {
			continue
		}
		accept(t, l)
		if !l.witness(e.V1.Evidence(), "a branch") {
			t.Errorf("%s is not written off", name)
		}
		refusing := &memoryStore{records: maps.Clone(old)}
		refusing.records[DoubtsKey], _ = json.Marshal(map[string]any{"stamps": []any{e.V1}})
		if live(t, refusing, "").Outdated() == nil {
			t.Errorf("%s no longer stops the answers after the upgrade", name)
		}
	}
}

func TestAnEtcdOfFormat1IsUpgradedWholeAndClosedToItsCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd, folder := fixtureEtcd(t)
		wantAnswer(t, "without etcd", ask(t, live(t, folder, ""), "p", 1), "refused")
		// The other coordinator confirms a change, and is then killed, so its seat stays.
		etcd.records["revocations"] = bytes.Replace(etcd.records["revocations"], []byte(`{"abc"`), []byte(`{"abd":{"serial":"abd"},"abc"`), 1)
		l := started(t, folder, etcd)
		wantWholeFixture(t, l)
		wantAnswer(t, "at once", ask(t, l, "q", 1), "exact")
		if !l.Revoked("abd") {
			t.Error("it has missed the other's change")
		}
		revoke(t, l, "abe")
		wantAnswer(t, "after the upgrade", ask(t, l, "q", 2), "exact")
		_, late := fixtureEtcd(t)
		for _, folder := range []Store{late, newMemoryStore()} {
			l = started(t, folder, etcd)
			wantWholeFixture(t, l)
			if !l.Witness(fixture(t, "v1-etcd/stamp"), "", false, "b1") || len(l.Revocations()) != 3 {
				t.Errorf("it has %v, or does not know the branch's stamp", l.Revocations())
			}
		}
		if json.Valid(etcd.records["seats"]) {
			t.Error("a coordinator of format 1 could start again")
		}
	})
}

func TestAFolderOfFormat1FillsAnEtcdThatWasLostInTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, folder := fixtureEtcd(t)
		l := started(t, folder, newMemoryStore())
		l.Witness(fixture(t, "v1-etcd/stamp"), "first", false, "b1")
		if got := accept(t, l); len(got.WrittenOff) > 0 {
			t.Errorf("the recovery gave %+v", got)
		}
		wantWholeFixture(t, started(t, newMemoryStore(), l.store))
	})
}

func TestTheEarliestEtcdIsMovedOnceAndClosedToItsCoordinators(t *testing.T) {
	earliest, _ := fixtureEtcd(t)
	delete(earliest.records, "seats")
	present, wiped := newMemoryStore(), newMemoryStore()
	check(t, MoveEarliest(t.Context(), earliest, present))
	wantWholeFixture(t, started(t, newMemoryStore(), present))
	for _, store := range []*memoryStore{earliest, present} {
		if json.Unmarshal(store.records["roster"], &struct{ Marks map[string]branchmark.Mark }{}) == nil {
			t.Error("a coordinator that takes no seat can still change the roster")
		}
		if text := store.records["revocations"]; text == nil || json.Unmarshal(text, &struct{ Marks map[string]branchmark.Mark }{}) == nil {
			t.Error("a coordinator that takes no seat can still confirm a revocation")
		}
	}
	check(t, MoveEarliest(t.Context(), earliest, wiped))
	if len(wiped.records) > 0 {
		t.Error("the old records have come back")
	}
}

// Such a coordinator does not change the head, so the upgraded ones would not read what it wrote.
func TestAnUpgradeLosesNoRevocationOfACoordinatorThatTakesNoSeat(t *testing.T) {
	wantClosedByAnUpgrade(t, "revocations")
}

func TestAnUpgradeLosesNoInvitationOfACoordinatorThatTakesNoSeat(t *testing.T) {
	wantClosedByAnUpgrade(t, "invitations/63")
}

func wantClosedByAnUpgrade(t *testing.T, key string) {
	etcd, _ := fixtureEtcd(t)
	delete(etcd.records, "seats")
	late := []byte("{}")
	delete(etcd.records, key)
	read, err := fleetstate.Decode(etcd.records, time.Now())
	check(t, err)
	txns, _ := read.Replace(read, func() uint64 { return 1 })
	upgraded, _ := txns[0].Apply(etcd.records)
	if text := upgraded[key]; text == nil || json.Unmarshal(text, &struct{ Marks map[string]branchmark.Mark }{}) == nil {
		t.Error("it can still confirm one after the upgrade")
	}
	etcd.records[key] = late
	if _, applied := txns[0].Apply(etcd.records); applied {
		t.Error("the upgrade passes over one that came after its read")
	}
}
