package roster

import (
	"errors"
	"strings"
	"testing"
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
