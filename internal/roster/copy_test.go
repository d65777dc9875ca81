package roster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/fernway/treetop/client"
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

func TestAnyDamageToTheFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), BoltFile)
	store := opened(t)(OpenBolt(path))
	check(t, store.Update(t.Context(), []string{"a", "b"}, func(string, []byte) ([]byte, error) { return []byte("value"), nil }))
	check(t, store.Close())
	whole, err := os.ReadFile(path)
	check(t, err)
	refused := func(what string, data []byte) {
		check(t, os.WriteFile(path, data, 0o600))
		if _, err := OpenBolt(path); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	for i := range whole {
		refused(fmt.Sprint("cut to ", i), whole[:i])
		for bit := range 8 {
			whole[i] ^= 1 << bit
			refused(fmt.Sprint("a bit of byte ", i), whole)
			whole[i] ^= 1 << bit
		}
	}
}

func TestAFileOfAnEarlierBuildIsConverted(t *testing.T) {
	path := filepath.Join(t.TempDir(), BoltFile)
	db, err := bolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucket([]byte("fleet"))
		check(t, err)
		return bucket.Put([]byte(revocationsKey), []byte(`{"revocations":{"ab":{"serial":"ab"}}}`))
	}))
	if _, err := OpenBolt(path); !errors.Is(err, errInUse) {
		t.Errorf("while the earlier build runs: %v", err)
	}
	check(t, db.Close())
	old, err := os.ReadFile(path)
	check(t, err)
	for range 2 {
		store := opened(t)(OpenBolt(path))
		l, stop := run(t, store)
		if !l.Revoked("ab") {
			t.Error("the revocation is lost")
		}
		stop()
		check(t, store.Close())
	}
	check(t, os.WriteFile(path, old[:2*os.Getpagesize()], 0o600))
	if _, err := OpenBolt(path); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("cut to two pages: %v", err)
	}
}

func TestSavingNeedsOneOfTheTwoStores(t *testing.T) {
	down := errors.New("it is down")
	for _, c := range []struct{ shared, own, want error }{{down, nil, nil}, {nil, down, nil}, {down, down, down}} {
		shared, own := newMemoryStore(), newMemoryStore()
		l := shared.ledger()
		l.KeepCopy(own)
		shared.err, own.err = c.shared, c.own
		mark := Mark{Progress: Progress{"p": 1}}
		l.Raise("b1", mark)
		if err := l.Save(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
		for _, s := range []*memoryStore{shared, own} {
			if s.err == nil {
				s.wantStored(t, "after Save", "b1", mark)
			}
		}
	}
}

func TestRevocationsThatOutgrowOneRecordAreAllInTheCopy(t *testing.T) {
	shared, own := newMemoryStore(), newMemoryStore()
	l := shared.ledger()
	l.KeepCopy(own)
	const n = 60
	for i := range n {
		_, err := l.Revoke(t.Context(), client.Revocation{Serial: fmt.Sprint(i), Reason: strings.Repeat("x", 4000)})
		check(t, err)
	}
	for _, s := range []*memoryStore{shared, own} {
		again := s.ledger()
		check(t, again.Load(t.Context()))
		if len(again.Revocations()) != n || len(s.records) < 2 {
			t.Errorf("%d revocations are in %d records", len(again.Revocations()), len(s.records))
		}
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
		{last: "a b", matched: 2, file: "a", want: "a"},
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

func TestWhichStampsALedgerCovers(t *testing.T) {
	t.Run("a branch was heard first", func(t *testing.T) { whichStampsALedgerCovers(t, true) })
	t.Run("none was heard", func(t *testing.T) { whichStampsALedgerCovers(t, false) })
}

func whichStampsALedgerCovers(t *testing.T, heard bool) {
	// A story has rosters, and serial numbers after an exclamation mark.
	live := func(story ...string) *Ledger {
		l := newMemoryStore().ledger()
		if heard {
			l.Raise("a", Mark{Seen: 1})
		}
		for i, step := range story {
			if serial, ok := strings.CutPrefix(step, "!"); ok {
				_, err := l.Revoke(t.Context(), client.Revocation{Serial: serial, At: time.Unix(int64(i), 0)})
				check(t, err)
			} else {
				setRosters(t, l, step)
			}
		}
		return l
	}
	for _, c := range []struct {
		theirs, ours string
		covered      bool
	}{
		{"a,b", "a,b,c", true},
		{"a,!1", "a,!2,!1,b", true},
		{"z", "a,b", false},
		{"a", "a,b,c", true},
		{"a,b,c", "c", true},
		{"a,b", "a", false},
		{"z", "a", false},
		{"a,b", "a,c,d", false},
		{"a,b,a", "a,b", false},
		{"a,b,a", "a,b,c,d", false},
		{"a,!1", "a", false},
		{"a,!1", "a,!2,!3,b", false},
		{"a,b,!1", "b", false},
	} {
		stamp, _ := live(strings.Split(c.theirs, ",")...).Stamp()
		l := live(strings.Split(c.ours, ",")...)
		l.Witness(Evidence{Stamp: stamp}, "a branch")
		if own, current := l.Stamp(); current != c.covered || current && own.Version < stamp.Version {
			t.Errorf("%+v: %v, at version %d", c, l.Outdated(), own.Version)
		}
		lost, err := l.WriteOff(t.Context())
		l.Witness(Evidence{Stamp: stamp}, "a branch")
		if lost == c.covered || err != nil || l.Outdated() != nil {
			t.Errorf("%+v: writing off gave %t, %v, and then %v", c, lost, err, l.Outdated())
		}
	}
}

func TestTwoRostersThatWereChangedApartAreNoticed(t *testing.T) {
	shared, own := newMemoryStore(), newMemoryStore()
	setRosters(t, shared.ledger(), "a", "a b", "a b c")
	setRosters(t, own.ledger(), "a", "a d")
	l := shared.ledger()
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	if _, err := l.SetRoster(t.Context(), rosterOf(t, "a e"), anyEdit); l.Outdated() == nil || !errors.Is(err, ErrOutdated) {
		t.Errorf("d was confirmed and is gone, yet an edit gave %v", err)
	}
}
