package roster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A memoryStore lets a test say when calls fail or hang, and see what is stored.
type memoryStore struct {
	mu      sync.Mutex
	records records
	// err fails writes, and with down reads too. Each call first waits for hold, if that is set.
	err  error
	down bool
	hold chan struct{}
}

var errDown = errors.New("it is down")

func (s *memoryStore) Close() error { return nil }

func (s *memoryStore) enter() {
	s.mu.Lock()
	if hold := s.hold; hold != nil {
		s.mu.Unlock()
		<-hold
		s.mu.Lock()
	}
}

func (s *memoryStore) Read(_ context.Context, prefixes ...string) (records, error) {
	s.enter()
	defer s.mu.Unlock()
	if s.down {
		return nil, s.err
	}
	return fleetstate.Under(s.records, prefixes...), nil
}

func (s *memoryStore) Commit(_ context.Context, txn fleetstate.Txn) (applied bool, _ error) {
	s.enter()
	defer s.mu.Unlock()
	if s.err == nil {
		s.records, applied = txn.Apply(s.records)
	}
	return applied, s.err
}

func (s *memoryStore) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func newMemoryStore() *memoryStore { return &memoryStore{records: records{}} }

func (s *memoryStore) clone() *memoryStore { return &memoryStore{records: maps.Clone(s.records)} }

// started returns the loaded ledger of a coordinator with etcd.
func started(t testing.TB, folder, etcd Store) *Ledger {
	t.Helper()
	l := NewLedger(etcd, quiet)
	l.KeepCopy(folder, func(*Roster) {})
	check(t, l.Load(t.Context()))
	return l
}

// save writes the marks to the store and to any copy.
func save(t testing.TB, l *Ledger) (rest time.Duration) {
	t.Helper()
	rest, err := l.flush(t.Context(), l.marks.changes.Load())
	check(t, err)
	if l.copy != nil {
		l.writeCopy(t.Context())
	}
	return rest
}

func (s *memoryStore) ledger() *Ledger { return NewLedger(s, slog.New(slog.DiscardHandler)) }

// wantStored checks the mark that a new coordinator would find.
func (s *memoryStore) wantStored(t *testing.T, when, branch string, want branchmark.Mark) {
	t.Helper()
	l := s.ledger()
	check(t, l.Load(t.Context()))
	if got := l.Mark(branch); got.Generation != want.Generation || got.Seen != want.Seen || !maps.Equal(got.Progress, want.Progress) || !slices.Equal(got.Epochs, want.Epochs) {
		t.Errorf("%s, the store has %.200s", when, fmt.Sprintf("%+v", got))
	}
}

func TestProgress(t *testing.T) {
	has := branchmark.Progress{"short": 4, "level": 5, "ahead": 6, "extra": 1}
	had := branchmark.Progress{"short": 5, "level": 5, "ahead": 5, "gone": 1}
	if got := has.Lacks(had); !maps.Equal(got, branchmark.Progress{"short": 5, "gone": 1}) {
		t.Errorf("it lacks %v", got)
	}
	for producer, batch := range had {
		mark := branchmark.Mark{Progress: branchmark.Progress{producer: batch}}
		if want := producer == "level" || producer == "ahead"; (branchmark.Mark{Progress: has}).Covers(mark) != want {
			t.Errorf("%s: want covered to be %t", producer, want)
		}
	}
}

func TestOnlyOldAnonymousNamesAreForgotten(t *testing.T) {
	has := branchmark.Progress{"~e.10": 1}
	had := branchmark.Progress{"~a": 1, "~b.2": 1, "~c.3": 1, "~d.10": 1, "named.1": 1}
	kept := branchmark.Progress{"~c.3": 1, "~d.10": 1, "named.1": 1}
	if got := has.Lacks(had); !maps.Equal(got, kept) {
		t.Errorf("it lacks %v", got)
	}
	kept["~e.10"] = 1
	if !maps.Equal(has.Join(had), kept) || !kept.Covers(had) {
		t.Errorf("the two join to %v", has.Join(had))
	}
}

func TestEveryRiseOfAMarkIsSaved(t *testing.T) {
	store := newMemoryStore()
	l := store.ledger()
	for _, step := range []struct {
		what       string
		raise, now branchmark.Mark
	}{
		{"a branch with no batches", branchmark.Mark{Seen: 1}, branchmark.Mark{Seen: 1}},
		{"a batch", branchmark.Mark{Progress: branchmark.Progress{"p": 2}}, branchmark.Mark{Progress: branchmark.Progress{"p": 2}, Seen: 1}},
		{"less of one producer", branchmark.Mark{Progress: branchmark.Progress{"p": 1, "q": 1}}, branchmark.Mark{Progress: branchmark.Progress{"p": 2, "q": 1}, Seen: 1}},
		{"an accepted loss", branchmark.Mark{Generation: 1}, branchmark.Mark{Generation: 1, Seen: 1}},
		{"a restart", branchmark.Mark{Generation: 1, Epochs: []branchmark.Epoch{{ID: 7}}}, branchmark.Mark{Generation: 1, Epochs: []branchmark.Epoch{{ID: 7}}, Seen: 1}},
	} {
		l.Raise("b1", step.raise)
		save(t, l)
		store.wantStored(t, "after "+step.what, "b1", step.now)
	}
}

func TestSavingAMarkLosesNothing(t *testing.T) {
	store := newMemoryStore()
	one, other := store.ledger(), store.ledger()
	one.Raise("b1", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
	save(t, one)

	store.err = errDown
	other.Raise("b1", branchmark.Mark{Progress: branchmark.Progress{"q": 1}})
	if other.Save(t.Context()) == nil || other.Trouble() == nil {
		t.Error("a failed write is not reported")
	}
	store.err = nil
	save(t, other)
	both := branchmark.Mark{Progress: branchmark.Progress{"p": 1, "q": 1}}
	store.wantStored(t, "after a retry by a coordinator that had not heard", "b1", both)

	elsewhere := newMemoryStore()
	l := started(t, store.clone(), elsewhere)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.Run(stopped)
	elsewhere.wantStored(t, "after an import and a stop", "b1", both)

	_, moving := shardKeys(fleetstate.Shard("b1"))
	store.records[moving] = store.records[moving][1:]
	if err := store.ledger().Load(t.Context()); err == nil {
		t.Error("a damaged record was taken for an empty one")
	}
}

// docs/reference/promises.md gives a mark five seconds to be saved, and the write itself needs one of them.
func TestTheLargestFleetsMarksAreSavedInTime(t *testing.T) {
	t.Parallel()
	store := newMemoryStore()
	l := store.ledger()
	tips := []lineage.Tip{{
		Point: lineage.Point{Run: 9, Seq: 1e8}, Past: slices.Repeat([]lineage.Point{{Run: 8, Seq: 1e7}}, 5),
		Claims: map[string]lineage.Claim{"nginx": {Batch: 1, Sum: 7}, "nginx.k3v9x2ab": {Batch: 1e8, Sum: 7}},
	}}
	for i := range 16384 {
		l.Raise(fmt.Sprintf("b%05d", i), branchmark.Mark{Progress: branchmark.Progress{"nginx": 1, "nginx.k3v9x2ab": 1e8}, Tips: tips, Seen: 1.8e9})
	}
	save(t, l)
	for i := range 16384 {
		l.Raise(fmt.Sprintf("b%05d", i), branchmark.Mark{Progress: branchmark.Progress{"nginx": 2}})
	}
	if rest := save(t, l); rest > 4*time.Second {
		t.Errorf("the ledger rests for %v", rest)
	}
	store.wantStored(t, "packed", "b16383", l.Mark("b16383"))
}

// longest returns progress that takes about so many bytes of JSON, of which the names are a sixth.
func longest(prefix string, bytes int) branchmark.Progress {
	p := branchmark.Progress{}
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, i, strings.Repeat("<", 30))
		bytes -= (branchmark.Progress{name: 1}).Bytes()
		if bytes < 0 {
			return p
		}
		p[name] = math.MaxInt64
	}
}

func TestNoBranchCanMakeARecordTooLargeForEtcd(t *testing.T) {
	t.Parallel()
	const etcdLimit = 1536 << 10
	store := newMemoryStore()
	l, small := store.ledger(), longest("p", largeMarkBytes*9/2)
	// The fullest record of the largest fleet, with every mark as large as it can be there, and then some that are larger.
	var neighbours []string
	for i := range 16384 {
		if name := fmt.Sprintf("a-branch-with-a-long-name-%05d", i); fleetstate.Shard(name) == 0 {
			neighbours = append(neighbours, name)
			l.Raise(name, branchmark.Mark{Generation: math.MaxInt64, Progress: small, Seen: math.MaxInt32})
		}
	}
	save(t, l)
	for _, name := range neighbours[:12] {
		for _, prefix := range []string{"q", "r", "s"} {
			l.Raise(name, branchmark.Mark{Generation: math.MaxInt64, Progress: longest(prefix, branchmark.MaxProgressBytes-small.Bytes())})
		}
		if text, _ := json.Marshal(l.Mark(name).Progress); len(text) > branchmark.MaxProgressBytes || len(text) < branchmark.MaxProgressBytes*9/10 {
			t.Fatalf("a mark takes %d bytes", len(text))
		}
	}
	if len(fleetstate.Under(store.records, largeKey)) > 0 || len(store.records[stillKey+"00"])+len(store.records[movingKey+"00"]) < len(neighbours)*largeMarkBytes*8/10 {
		t.Error("the marks do not fill their shard")
	}
	for _, step := range []func(){func() {}, func() {
		if rest := save(t, l); rest < 11*branchmark.MaxProgressBytes/6*restPerByte {
			t.Errorf("the large marks earn a rest of only %v", rest)
		}
	}} {
		step()
		for key, value := range store.records {
			if len(value) > etcdLimit/2 {
				t.Errorf("%s takes %d bytes", key, len(value))
			}
		}
	}
	store.wantStored(t, "with a large mark", neighbours[0], l.Mark(neighbours[0]))

	clear(store.records)
	check(t, l.startRead().wait(t.Context()))
	save(t, l)
	store.wantStored(t, "after it was emptied", neighbours[0], l.Mark(neighbours[0]))
}
