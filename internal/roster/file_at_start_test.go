package roster

import (
	"fmt"
	"testing"
)

// In each case the file was "a" when it was last read, and is now "a b".
func TestAStartAppliesOnlyAnEditOfTheVersionInForce(t *testing.T) {
	long := []string{"a", "a b"}
	for i := range keptRosters + 1 {
		long = append(long, fmt.Sprintf("a b c%d", i))
	}
	for name, c := range map[string]struct {
		history       []string
		matched, from int64
		applies       bool
	}{
		"nothing has changed":                       {history: []string{"a"}, matched: 1, applies: true},
		"another change":                            {history: []string{"a", "a c"}, matched: 1},
		"another change, which the file names":      {history: []string{"a", "a c"}, matched: 1, from: 2, applies: true},
		"the edit was taken back":                   {history: []string{"a", "a b", "a"}, matched: 1},
		"the edit was made again after that":        {history: []string{"a", "a b", "a"}, matched: 3, applies: true},
		"the edit is older than the history":        {history: long, matched: 1},
		"another roster has that version":           {history: []string{"z"}, matched: 1},
		"an upgrade, after changes by file":         {history: []string{"z", "a"}, matched: NotNoted, applies: true},
		"an upgrade, with the file put back":        {history: []string{"a b", "a"}, matched: NotNoted},
		"an upgrade, after another change":          {history: []string{"a", "a c"}, matched: NotNoted},
		"an upgrade, after the edit was taken back": {history: []string{"a", "a b", "a"}, matched: NotNoted},
		"an upgrade, after a long history":          {history: append(long, "a"), matched: NotNoted},
	} {
		l := newMemoryStore().ledger()
		setRosters(t, l, c.history...)
		file := File{Roster: rosterOf(t, "a b"), From: c.from, Last: rosterOf(t, "a").Digest(), Matched: c.matched}
		if _, err := l.ApplyFile(t.Context(), file); (l.Roster().Digest() == file.Roster.Digest()) != c.applies {
			t.Errorf("%s: the roster is %q, after %v", name, l.Roster().CSV(), err)
		}
	}
}

// The build 368bc46 kept no history, so its folder is the same as if the file had been z, y and a, and were newly edited.
func TestAnUpgradeDoesNotApplyAnEditThatWasTakenBack(t *testing.T) {
	store := newMemoryStore()
	// The versions were "a", "a b" and "a".
	value, err := record{Roster: packRoster(rosterOf(t, "a"), 3)}.encode()
	check(t, err)
	check(t, store.Update(t.Context(), []string{rosterKey}, func(string, []byte) ([]byte, error) { return value, nil }))
	file := File{Roster: rosterOf(t, "a b"), Last: rosterOf(t, "a").Digest(), Matched: NotNoted}
	if change, err := store.ledger().ApplyFile(t.Context(), file); err == nil {
		t.Errorf("the removal of b was confirmed, but the start made the change %+v", change)
	}
	file.Asked = true
	if change, err := store.ledger().ApplyFile(t.Context(), file); err != nil || change.Version != 4 {
		t.Errorf("SIGHUP gave %+v and %v", change, err)
	}
}

// Bug 427. A reload may wait a minute for the branches.
func TestAReloadCoversNoVersionThatCameAfterItWasAskedFor(t *testing.T) {
	for askedAt, applies := range map[int64]bool{1: false, 2: true} {
		l := newMemoryStore().ledger()
		setRosters(t, l, "a", "a c")
		file := File{Roster: rosterOf(t, "a"), Last: rosterOf(t, "a").Digest(), Matched: 1, Asked: true, AskedAt: askedAt}
		if _, err := l.ApplyFile(t.Context(), file); (l.Roster().Digest() == file.Roster.Digest()) != applies {
			t.Errorf("asked for at version %d: the roster is %q, after %v", askedAt, l.Roster().CSV(), err)
		}
	}
}
