package roster

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func rosterOf(t *testing.T, names string) *Roster {
	return mustParse(t, "name,kbps\n"+strings.ReplaceAll(names, " ", ",1\n")+",1\n")
}

func setRosters(t *testing.T, l *Ledger, rosters ...string) {
	t.Helper()
	for _, names := range rosters {
		_, err := l.SetRoster(t.Context(), rosterOf(t, names), anyEdit)
		check(t, err)
	}
}

func TestWhenARosterFileIsApplied(t *testing.T) {
	store := newMemoryStore()
	for i, step := range []struct {
		// http, if set, is stored first. A coordinator that last read last then starts with file.
		http, last, file string
		from, matched    int64
		want             string
		err              error
	}{
		{file: "a", want: "a"},
		{file: "z", want: "a", err: ErrNotEdited}, // a second one that had found no roster either
		{last: "a", matched: 1, file: "a b", want: "a b"},
		{last: "a b", matched: 2, file: "a", want: "a b", err: ErrMayUndo}, // the file has gone back
		{last: "a b", matched: 2, file: "a", from: 2, want: "a"},
		{http: "a c", last: "a b", matched: 2, file: "a", want: "a c", err: ErrMayUndo},
		{http: "a c d", last: "a", matched: 3, file: "a c", want: "a c d", err: ErrMayUndo},
		{last: "a c", matched: 4, file: "e", from: 4, want: "a c d", err: ErrMayUndo},
		// The note allows this edit, and only its version line stops it.
		{last: "a c d", matched: 5, file: "e", from: 4, want: "a c d", err: ErrStale},
		{last: "e", file: "f", from: 5, want: "f"},
		{last: "f", matched: 6, file: "g", from: 5, want: "g"},
	} {
		l := store.ledger()
		if step.http != "" {
			setRosters(t, l, step.http)
		}
		file := File{Roster: rosterOf(t, step.file), From: step.from, Matched: step.matched}
		if step.last != "" {
			file.Last = rosterOf(t, step.last).Digest()
		}
		if _, err := l.ApplyFile(t.Context(), file); l.Roster().Digest() != rosterOf(t, step.want).Digest() || !errors.Is(err, step.err) {
			t.Errorf("step %d: the roster is %q, after %v", i, l.Roster().CSV(), err)
		}
	}
}

// In each case the file was "a" when it was last read, and is now "a b".
func TestAStartAppliesOnlyAnEditOfTheVersionInForce(t *testing.T) {
	t.Parallel()
	long := []string{"a", "a b"}
	for i := range 257 {
		long = append(long, fmt.Sprintf("a b c%d", i))
	}
	for name, c := range map[string]struct {
		history       []string
		matched, from int64
		applies       bool
	}{
		"nothing has changed":                  {history: []string{"a"}, matched: 1, applies: true},
		"another change":                       {history: []string{"a", "a c"}, matched: 1},
		"another change, which the file names": {history: []string{"a", "a c"}, matched: 1, from: 2, applies: true},
		"the edit was taken back":              {history: []string{"a", "a b", "a"}, matched: 1},
		"the edit was made again after that":   {history: []string{"a", "a b", "a"}, matched: 3, applies: true},
		"the edit is older than the history":   {history: long, matched: 1},
		"another roster has that version":      {history: []string{"z"}, matched: 1},
	} {
		l := newMemoryStore().ledger()
		setRosters(t, l, c.history...)
		file := File{Roster: rosterOf(t, "a b"), From: c.from, Last: rosterOf(t, "a").Digest(), Matched: c.matched}
		if _, err := l.ApplyFile(t.Context(), file); (l.Roster().Digest() == file.Roster.Digest()) != c.applies {
			t.Errorf("%s: the roster is %q, after %v", name, l.Roster().CSV(), err)
		}
	}
}

// A reload may wait a minute for the branches.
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

// The reloading ledger does not run, so only its write can show it the roster that was sent.
func TestAReloadGivesWayOnlyToALaterRosterAtAnotherCoordinator(t *testing.T) {
	etcd := newMemoryStore()
	here := started(t, newMemoryStore(), etcd)
	setRosters(t, here, "a b")
	for range 4 {
		setRosters(t, here, "a b", "a b")
		asked := here.ResentElsewhere()
		setRosters(t, started(t, newMemoryStore(), etcd), "a b")
		if _, err := here.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a"), Asked: true, Resent: &asked}); !errors.Is(err, ErrSentMeanwhile) {
			t.Fatalf("the reload gave %v", err)
		}
	}
	asked := here.ResentElsewhere()
	setRosters(t, here, "a b")
	change, err := here.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a"), Asked: true, Resent: &asked})
	if err != nil || change.Version != 2 || len(here.state().Resent) > 2 {
		t.Errorf("the reload gave %+v and %v, and the record has %v", change, err, here.state().Resent)
	}
}
