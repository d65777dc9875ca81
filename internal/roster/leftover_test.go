package roster

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// storeOf368bc46 has a roster with no history, and marks of some branches that were last seen at a given second.
func storeOf368bc46(t *testing.T, version int64, names, heard string, seen int64) *memoryStore {
	marks := map[string]Mark{}
	for name := range strings.FieldsSeq(heard) {
		marks[name] = Mark{Seen: 1_800_000_000 + seen}
	}
	store := newMemoryStore()
	for key, r := range map[string]record{rosterKey: {Roster: packRoster(rosterOf(t, names), version)}, shardKeys[0]: {Marks: marks}} {
		check(t, store.Update(t.Context(), []string{key}, func(string, []byte) ([]byte, error) { return r.encode() }))
	}
	return store
}

// begunLately is a store that this build has begun with a roster file.
func begunLately(t *testing.T, names, heard string, seen int64) *memoryStore {
	store := storeOf368bc46(t, 1, names, heard, seen)
	delete(store.records, rosterKey)
	_, err := store.ledger().ApplyFile(t.Context(), File{Roster: rosterOf(t, names)})
	check(t, err)
	return store
}

func TestWhichRosterAnUpgradeKeeps(t *testing.T) {
	const week = 7 * 86400
	old := func(version int64, names, heard string, seen int64) *memoryStore {
		return storeOf368bc46(t, version, names, heard, seen)
	}
	withFile := func(s *memoryStore, names string) *memoryStore {
		_, err := s.ledger().ApplyFile(t.Context(), File{Roster: rosterOf(t, names), Asked: true})
		check(t, err)
		return s
	}
	edited := func(s *memoryStore, rosters ...string) *memoryStore {
		setRosters(t, s.ledger(), rosters...)
		return s
	}
	begun := func(names, heard string, seen int64) *memoryStore { return begunLately(t, names, heard, seen) }
	for name, c := range map[string]struct {
		own, shared *memoryStore
		// want is empty if a person must choose.
		want string
	}{
		"the fleet has outgrown the folder":    {old(2, "a b", "a b", 0), old(1, "a b c", "a b c", 0), "a b c"},
		"and has had SIGHUP since its upgrade": {old(2, "a b", "a b", 0), withFile(old(1, "a b c", "a b c", 0), "a b c"), "a b c"},
		"the folder has long been idle":        {old(2, "a p", "a p", 0), old(1, "a c", "a c", week), "a c"},
		"and both were edited":                 {old(3, "a p", "a p", 0), old(2, "a c", "a c", week), "a c"},
		"and neither was":                      {old(1, "a p", "a p", 0), old(1, "a c", "a c", week), "a c"},
		"and neither was, the other way round": {old(1, "a c", "a c", 0), old(1, "a p", "a p", week), "a p"},
		"etcd's is the later anyway":           {old(2, "a p", "a p", 0), old(3, "a c", "a c", 0), "a c"},
		"a new coordinator has just started":   {old(2, "a b", "a b", 0), withFile(newMemoryStore(), "a c"), "a b"},
		"the folder added a branch lately":     {old(2, "a b", "a b", 0), old(1, "a c", "a c", 60), ""},
		"the folder removed a branch lately":   {old(2, "a", "a c", 0), old(1, "a c", "a c", 60), ""},
		"etcd has long been idle":              {old(2, "a b", "a b", week), old(1, "a b c", "a b c", 0), ""},

		"a stale file has served for a minute":       {old(2, "a b", "a b", 0), begun("a", "a", 60), "a b"},
		"and has a branch that was removed":          {old(2, "a", "a c", 0), begun("a c", "a c", 60), "a"},
		"and the folder was never edited":            {old(1, "b c", "b c", 0), begun("a b", "b", 60), "b c"},
		"and the folder has it in its history":       {edited(begun("a c", "a", 0), "a"), begun("a c", "a c", week), "a"},
		"a fuller file has served":                   {old(2, "a b", "a b", 0), begun("a b c", "a b c", 60), "a b c"},
		"another file has served":                    {old(2, "a b", "a b", 0), begun("a c", "a c", 60), ""},
		"another file has served, neither is edited": {old(1, "b c", "b c", 0), begun("a b", "a b", 60), ""},
		"another file has served, and was edited":    {old(1, "b c", "b c", 0), edited(begun("a b", "a b", 60), "a b d"), ""},
		"another file has served beside a history":   {edited(begun("p", "p", 0), "p q"), begun("a c", "a c", 60), ""},
		"a shorter file has served for a week":       {old(2, "a b", "a b", 0), begun("a", "a", week), ""},
		"the folder has never served":                {old(1, "b c", "", 0), begun("a b", "", 0), "a b"},
		"etcd's was edited during the upgrade":       {old(2, "a b", "a b", 0), edited(old(1, "a b c", "a b c", 60), "a b c d", "a b c e"), "a b c e"},
		"a first file was applied again":             {old(4, "a b", "a b", 0), withFile(edited(begun("a", "a", week), "a d"), "a"), ""},
	} {
		for range 2 {
			l := c.shared.ledger()
			l.KeepCopy(c.own)
			err := l.Load(t.Context())
			if c.want == "" && errors.Is(err, ErrChangedApart) {
				continue
			}
			if c.want == "" || err != nil || l.Outdated() != nil || l.Roster().Digest() != rosterOf(t, c.want).Digest() {
				t.Errorf("%s: the roster is %q, after %v and %v", name, l.Roster().CSV(), err, l.Outdated())
			}
		}
	}
}

func started(t *testing.T, own, shared *memoryStore) *Ledger {
	l := shared.ledger()
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	return l
}

func TestALeftoverInAnEmptyEtcdWritesNothingOff(t *testing.T) {
	for version := range int64(3) {
		folder, empty := newMemoryStore(), newMemoryStore()
		stamp, _ := started(t, folder, storeOf368bc46(t, version+1, "a b c", "a b c", 60)).Stamp()
		pilot := started(t, storeOf368bc46(t, 3, "a b", "a b", 0), empty)
		pilot.Witness(Evidence{Stamp: stamp}, "a branch")
		other := started(t, folder, empty)
		if pilot.Outdated() == nil || other.Outdated() == nil && other.Roster().Digest() != stamp.Roster {
			t.Errorf("version %d is gone, and the coordinators say %v and %v", stamp.Version, pilot.Outdated(), other.Outdated())
		}
		if stamp.Version < 3 {
			setRosters(t, other, "a b c", "a b c d")
			check(t, other.Outdated())
		}
	}
}

func TestALeftoverInAnEmptyEtcdDoesNotCoverTheStampsOfAFirstFile(t *testing.T) {
	stamp, _ := started(t, newMemoryStore(), begunLately(t, "a b c", "a b c", 60)).Stamp()
	pilot := started(t, storeOf368bc46(t, 2, "a b", "a b", 0), newMemoryStore())
	pilot.Witness(Evidence{Stamp: stamp}, "a branch")
	if pilot.Outdated() == nil {
		t.Error("it would answer without c")
	}
}

func TestARosterThatCameToAnEmptyEtcdNeedsNoPerson(t *testing.T) {
	folder := storeOf368bc46(t, 2, "a b", "a b", 0)
	l := started(t, folder, newMemoryStore())
	check(t, l.Outdated())
	if _, err := l.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a"), Last: l.Roster().Digest(), Matched: NotNoted}); !errors.Is(err, ErrMayUndo) {
		t.Errorf("an edit that may have been taken back gave %v", err)
	}
	// etcd is lost, and a new coordinator with a stale file is the first to write to it.
	l = started(t, folder, begunLately(t, "a", "a", 60))
	if l.Outdated() != nil || l.Roster().Version != 2 {
		t.Errorf("the roster is %q, after %v", l.Roster().CSV(), l.Outdated())
	}
}

func TestAFileThatTheStampsRefutedIsNotPromoted(t *testing.T) {
	for doubted, wantErr := range map[string]error{"a b c": ErrChangedApart, "a b d": ErrChangedApart, "a b": nil} {
		// A stamp of the folder's own roster is doubted only for its revocation.
		stamp := Stamp{Version: 1, Roster: rosterOf(t, doubted).Digest(), Revocations: 1}
		doubts, err := json.Marshal(map[string][]Evidence{"stamps": {{Stamp: stamp}}})
		check(t, err)
		folder := begunLately(t, "a b", "a b", 60)
		folder.records[DoubtsKey] = doubts
		for range 2 {
			l := begunLately(t, "a b c", "a b", 60).ledger()
			l.KeepCopy(folder)
			if err := l.Load(t.Context()); !errors.Is(err, wantErr) {
				t.Errorf("with a stamp of %q, the start gave %v and version %d", doubted, err, l.Roster().Version)
			}
		}
	}
}

// A justBegunStore is empty when it is first loaded, and then calls overtake.
type justBegunStore struct {
	*memoryStore
	overtake func()
}

func (s *justBegunStore) Load(ctx context.Context) (map[string][]byte, error) {
	if overtake := s.overtake; overtake != nil {
		s.overtake = nil
		overtake()
		return nil, nil
	}
	return s.memoryStore.Load(ctx)
}

func TestAFileThatReachesAnEmptyEtcdJustBeforeAFolderGivesWay(t *testing.T) {
	// The order of their bytes favours the file in one of the two.
	for served, stale := range map[string]string{"b c": "a b", "a b": "b c"} {
		for _, folder := range []*memoryStore{storeOf368bc46(t, 1, served, served, 0), begunLately(t, served, served, 0)} {
			etcd := newMemoryStore()
			l := NewLedger(&justBegunStore{etcd, func() {
				_, err := etcd.ledger().ApplyFile(t.Context(), File{Roster: rosterOf(t, stale)})
				check(t, err)
			}}, etcd.ledger().log)
			l.KeepCopy(folder)
			if l.Load(t.Context()) != nil {
				check(t, l.Load(t.Context()))
			}
			if l.Outdated() != nil || l.Roster().Digest() != rosterOf(t, served).Digest() {
				t.Errorf("%q had served, and the roster is %q, after %v", served, l.Roster().CSV(), l.Outdated())
			}
		}
	}
}

func TestAStaleFileThatNeverAnsweredDoesNotStopAMove(t *testing.T) {
	if knownbug.Open(t, 422) {
		return
	}
	folder, etcd := begunLately(t, "a b c", "a b c", 0), begunLately(t, "a b d", "a b d", 60)
	stamp := Stamp{Version: 1, Roster: rosterOf(t, "a b c").Digest()}
	newcomer := started(t, newMemoryStore(), etcd)
	newcomer.Witness(Evidence{Stamp: stamp}, "a branch")
	newcomer.flush(t.Context())
	if l := started(t, folder, etcd); l.Roster().Digest() != stamp.Roster {
		t.Errorf("the roster is %q", l.Roster().CSV())
	}
}

// The fleet has served on its first roster. A pilot's branch then shows its stamp, which looks just like the case above.
func TestAPilotsStampDoesNotLetItsFolderReplaceTheFleetsRoster(t *testing.T) {
	pilot, etcd := begunLately(t, "a b c", "a b c", 0), begunLately(t, "a b d", "a b d", 60)
	fleet := started(t, newMemoryStore(), etcd)
	fleet.Witness(Evidence{Stamp: Stamp{Version: 1, Roster: rosterOf(t, "a b c").Digest()}}, "c")
	fleet.flush(t.Context())
	l := etcd.ledger()
	l.KeepCopy(pilot)
	if l.Load(t.Context()) == nil && l.Outdated() == nil && l.Roster().Digest() != rosterOf(t, "a b d").Digest() {
		t.Error("d, which has been counted in exact answers, is gone")
	}
}

// The same two stores are what a move to etcd leaves, if a new coordinator has a stale file.
func TestAPilotsRosterDoesNotReplaceAFirstRosterThatIsRight(t *testing.T) {
	if knownbug.Open(t, 392) {
		return
	}
	l := begunLately(t, "a", "a", 60).ledger()
	l.KeepCopy(storeOf368bc46(t, 2, "a b", "a b", 0))
	if l.Load(t.Context()) == nil && l.Outdated() == nil && l.Roster().Version == 2 {
		t.Error("b, which the fleet has left out, is back")
	}
}

// The new folder has heard only branches with no stamp. The same two stores are what a lone coordinator's move leaves, after a new one with a stale file.
func TestAStaleFileThatRanWithoutEtcdDoesNotReplaceAFirstRosterThatIsRight(t *testing.T) {
	if knownbug.Open(t, 392) {
		return
	}
	l := begunLately(t, "a b c", "", 0).ledger()
	l.KeepCopy(begunLately(t, "a b", "a b", 60))
	if l.Load(t.Context()) == nil && l.Outdated() == nil && l.Roster().Digest() != rosterOf(t, "a b c").Digest() {
		t.Error("c, which is on the fleet's roster, is gone")
	}
}

// c was removed before it had ever connected. The same two stores are what a fleet leaves that has outgrown its pilot.
func TestAStaleFileWithARemovedBranchDoesNotReplaceTheFoldersRoster(t *testing.T) {
	if knownbug.Open(t, 392) {
		return
	}
	l := begunLately(t, "a b c", "a b c", 60).ledger()
	l.KeepCopy(storeOf368bc46(t, 2, "a b", "a b", 0))
	if l.Load(t.Context()) == nil && l.Outdated() == nil && l.Roster().Digest() != rosterOf(t, "a b").Digest() {
		t.Error("c, which the fleet has removed, is back")
	}
}
