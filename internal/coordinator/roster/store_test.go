package roster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/lab/etcdtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// forEachStore runs a contract against both stores. Each call of open gives the same data again.
func forEachStore(t *testing.T, contract func(t *testing.T, open func() Store)) {
	t.Parallel()
	t.Run("file", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "fleet.db")
		contract(t, func() Store { return opened(t)(OpenFile(path, quiet)) })
	})
	t.Run("etcd", func(t *testing.T) {
		server := etcdtest.Start(t)
		contract(t, func() Store { return openEtcd(t, server) })
	})
}

func openEtcd(t *testing.T, server *etcdtest.Server) Store {
	return opened(t)(OpenEtcd([]string{server.URL}, "test/", nil, quiet))
}

var quiet = slog.New(slog.DiscardHandler)

func opened(t testing.TB) func(Store, error) Store {
	return func(s Store, err error) Store {
		check(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// run loads a ledger and runs it until stop is called or the test ends.
func run(t *testing.T, store Store) (_ *Ledger, stop func()) {
	l := NewLedger(store, quiet)
	if _, shared := store.(*etcdStore); shared {
		l.KeepCopy(newMemoryStore(), nil)
	}
	check(t, l.Load(t.Context()))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	t.Cleanup(running.Wait)
	return l, func() { cancel(); running.Wait() }
}

func TestUpdatesAreAtomicAndDurable(t *testing.T) {
	forEachStore(t, func(t *testing.T, open func() Store) {
		s := open()
		var writers sync.WaitGroup
		for range 4 {
			writers.Go(func() {
				for range 10 {
					if err := Update(t.Context(), s, "a", func(old []byte) ([]byte, error) {
						n, _ := strconv.Atoi(string(old))
						return []byte(strconv.Itoa(n + 1)), nil
					}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
		refusal := errors.New("no")
		if err := Update(t.Context(), s, "a", func([]byte) ([]byte, error) { return []byte("0"), refusal }); !errors.Is(err, refusal) {
			t.Errorf("a failed change gave %v", err)
		}
		check(t, s.Close())
		records, err := open().Read(t.Context(), "")
		delete(records, DoubtsKey) // a new file begins with it
		if got := fmt.Sprintf("%s", records); err != nil || got != "map[a:40]" {
			t.Errorf("got %s, %v", got, err)
		}
	})
}

var anyEdit = client.RosterEdit{Remove: true, Overwrite: true}

func revoke(t *testing.T, l *Ledger, serial string) {
	_, err := l.Revoke(t.Context(), client.Revocation{Serial: serial})
	check(t, err)
}

// Each editor has a ledger of its own that follows nothing, so only the store can see the conflicts.
func TestConcurrentEditsOfTheRosterAreAllKept(t *testing.T) {
	forEachStore(t, func(t *testing.T, open func() Store) {
		store := open()
		ledger := func() *Ledger { return NewLedger(store, slog.New(slog.DiscardHandler)) }
		_, err := ledger().SetRoster(t.Context(), mustParse(t, "name,kbps\nb1,1\neditor,1\n"), anyEdit)
		check(t, err)
		var editors sync.WaitGroup
		for editor := range 4 {
			editors.Go(func() {
				for l, done := ledger(), 0; done < 5; {
					err := l.Load(t.Context())
					if read := l.Roster(); err == nil {
						next := &Roster{Entries: []Entry{{Name: "b1", Kbps: read.Entries[0].Kbps + 1}, {Name: "editor", Kbps: editor + 1}}}
						_, err = l.SetRoster(t.Context(), next, client.RosterEdit{IfVersion: read.Version})
					}
					if err == nil {
						done++
					} else if !errors.Is(err, ErrStale) {
						t.Error(err)
						return
					}
				}
			})
		}
		editors.Wait()
		l := ledger()
		check(t, l.Load(t.Context()))
		if l.Roster().Entries[0].Kbps != 21 || l.Roster().Version != 21 {
			t.Errorf("twenty increments of 1 left %+v", l.Roster())
		}
	})
}

func TestALedgerSurvivesARestart(t *testing.T) {
	tier.Slow(t)
	forEachStore(t, func(t *testing.T, open func() Store) {
		store := open()
		l, stop := run(t, store)
		text := "name,kbps,region\n"
		for i := range 16384 {
			text += fmt.Sprintf("branch-%05d,128,region-%d\n", i, i%48)
			l.Raise(fmt.Sprintf("branch-%05d", i), branchmark.Mark{Progress: branchmark.Progress{"nginx": uint64(i + 1)}, Seen: 1})
		}
		for i, step := range []struct {
			text    string
			version int64
		}{{"name,kbps\nb1,128\n", 1}, {"kbps,name\n128,b1\n", 1}, {text, 2}} {
			if change, err := l.SetRoster(t.Context(), mustParse(t, step.text), anyEdit); err != nil || change.Version != step.version {
				t.Fatalf("roster %d got version %d, %v", i, change.Version, err)
			}
		}
		revoke(t, l, "ab")
		l.ShareHints(map[string][]byte{"\xff view": {1, 2}})
		stop()
		check(t, store.Close())

		l, _ = run(t, open())
		if r := l.Roster(); r.Version != 2 || string(r.CSV()) != text {
			t.Errorf("the roster came back as version %d with %d entries", r.Version, len(r.Entries))
		}
		if got := l.Mark("branch-16383"); len(l.Marks()) != 16384 || got.Progress["nginx"] != 16384 {
			t.Errorf("%d marks came back, the last as %+v", len(l.Marks()), got)
		}
		if !l.Revoked("ab") || l.Revoked("cd") || len(l.Hints()["\xff view"]) != 2 {
			t.Errorf("got revocations %v and hints %v", l.Revocations(), l.Hints())
		}
	})
}

func TestLedgersConvergeAndRecoverAWipedEtcd(t *testing.T) {
	t.Parallel()
	server := etcdtest.Start(t)
	a, _ := run(t, openEtcd(t, server))
	b, _ := run(t, openEtcd(t, server))
	for _, text := range []string{"name,kbps\nb0,128\n", "name,kbps\nb1,128\n"} {
		_, err := a.SetRoster(t.Context(), mustParse(t, text), anyEdit)
		check(t, err)
	}
	revoke(t, b, "ab")
	a.Raise("b1", branchmark.Mark{Progress: branchmark.Progress{"x": 5, "y": 1}})
	b.Raise("b1", branchmark.Mark{Progress: branchmark.Progress{"x": 2, "y": 7}})
	complete := func(l *Ledger) bool {
		return l.Roster().Version == 2 && l.Revoked("ab") && maps.Equal(l.Mark("b1").Progress, branchmark.Progress{"x": 5, "y": 7})
	}
	eventually(t, "both ledgers hold everything", func() bool { return complete(a) && complete(b) })

	server.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := a.SetRoster(ctx, mustParse(t, "name,kbps\nb2,128\n"), anyEdit); err == nil || !complete(a) {
		t.Fatalf("with etcd down, a change gave %v and left version %d", err, a.Roster().Version)
	}

	server.Wipe()
	server.Restart()
	eventually(t, "it is recovered", func() bool {
		_, err := a.Recover(t.Context(), nil, false)
		return err == nil
	})
	fresh := NewLedger(openEtcd(t, server), slog.New(slog.DiscardHandler))
	eventually(t, "etcd holds everything again", func() bool { return fresh.Load(t.Context()) == nil && complete(fresh) })
}

func TestHintsAreBoundedInAgeAndSize(t *testing.T) {
	now := time.Now()
	big := make([]byte, maxHintBytes/2+1)
	all := map[string]hint{
		"stale": {nil, now.Add(-2 * hintLife).Unix()},
		"older": {big, now.Unix() - 2},
		"newer": {big, now.Unix() - 1},
		"small": {[]byte{1}, now.Unix() - 3},
	}
	(&hints{all: all}).prune()
	if len(all) != 2 || all["newer"].Value == nil || all["small"].Value == nil {
		t.Errorf("%d hints are left", len(all))
	}
}

func TestATransactionIsAppliedWholeAndOnlyOnItsConditions(t *testing.T) {
	forEachStore(t, func(t *testing.T, open func() Store) {
		s, one, two := open(), []byte("1"), []byte("2")
		for i, step := range []struct {
			when, put records
			applied   bool
			want      string
		}{
			{records{"k/a": one}, records{"k/a": two}, false, "map[]"},
			{records{"k/a": nil}, records{"k/a": one, "k/b": one, "other": one}, true, "map[k/a:1 k/b:1]"},
			{records{"k/a": one, "k/b": nil}, records{"k/a": two}, false, "map[k/a:1 k/b:1]"},
			{records{"k/a": two}, records{"k/b": nil}, false, "map[k/a:1 k/b:1]"},
			{records{"k/a": one, "k/b": one}, records{"k/a": two, "k/b": nil}, true, "map[k/a:2]"},
		} {
			applied, err := s.Commit(t.Context(), fleetstate.Txn{If: step.when, Put: step.put})
			check(t, err)
			found, err := s.Read(t.Context(), "k/")
			if got := fmt.Sprintf("%s", found); err != nil || applied != step.applied || got != step.want {
				t.Errorf("step %d: applied=%t, and the store has %s, %v", i, applied, got, err)
			}
		}
	})
}
