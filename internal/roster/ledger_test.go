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
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lineage"
)

// A memoryStore lets a test say when writes fail, and see what is stored. It is for one goroutine.
type memoryStore struct {
	records map[string][]byte
	err     error
}

func (s *memoryStore) Load(context.Context) (map[string][]byte, error) { return s.records, nil }
func (s *memoryStore) Close() error                                    { return nil }

func (s *memoryStore) Follow(ctx context.Context, _ func(string, []byte)) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s *memoryStore) Update(_ context.Context, keys []string, change func(string, []byte) ([]byte, error)) (err error) {
	for i := 0; i < len(keys) && s.err == nil && err == nil; i++ {
		var value []byte
		value, err = change(keys[i], s.records[keys[i]])
		if err == nil {
			s.records[keys[i]] = value
		}
	}
	return errors.Join(s.err, err)
}

func newMemoryStore() *memoryStore { return &memoryStore{records: map[string][]byte{}} }

func (s *memoryStore) ledger() *Ledger { return NewLedger(s, slog.New(slog.DiscardHandler)) }

// wantStored checks the mark that a new coordinator would find.
func (s *memoryStore) wantStored(t *testing.T, when, branch string, want Mark) {
	t.Helper()
	l := s.ledger()
	check(t, l.Load(t.Context()))
	if got := l.Mark(branch); got.Generation != want.Generation || got.Seen != want.Seen || !maps.Equal(got.Progress, want.Progress) || !slices.Equal(got.Epochs, want.Epochs) {
		t.Errorf("%s, the store has %.200s", when, fmt.Sprintf("%+v", got))
	}
}

func TestProgress(t *testing.T) {
	has := Progress{"short": 4, "level": 5, "ahead": 6, "extra": 1}
	had := Progress{"short": 5, "level": 5, "ahead": 5, "gone": 1}
	if got := has.Lacks(had); !maps.Equal(got, Progress{"short": 5, "gone": 1}) {
		t.Errorf("it lacks %v", got)
	}
	for producer, batch := range had {
		mark := Mark{Progress: Progress{producer: batch}}
		if want := producer == "level" || producer == "ahead"; (Mark{Progress: has}).Covers(mark) != want {
			t.Errorf("%s: want covered to be %t", producer, want)
		}
	}
}

func TestOnlyOldAnonymousNamesAreForgotten(t *testing.T) {
	has := Progress{"~e.10": 1}
	had := Progress{"~a": 1, "~b.2": 1, "~c.3": 1, "~d.10": 1, "named.1": 1}
	kept := Progress{"~c.3": 1, "~d.10": 1, "named.1": 1}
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
		raise, now Mark
	}{
		{"a branch with no batches", Mark{Seen: 1}, Mark{Seen: 1}},
		{"a batch", Mark{Progress: Progress{"p": 2}}, Mark{Progress: Progress{"p": 2}, Seen: 1}},
		{"less of one producer", Mark{Progress: Progress{"p": 1, "q": 1}}, Mark{Progress: Progress{"p": 2, "q": 1}, Seen: 1}},
		{"an accepted loss", Mark{Generation: 1}, Mark{Generation: 1, Seen: 1}},
		{"a restart", Mark{Generation: 1, Epochs: []Epoch{{ID: 7}}}, Mark{Generation: 1, Epochs: []Epoch{{ID: 7}}, Seen: 1}},
	} {
		l.Raise("b1", step.raise)
		l.flush(t.Context())
		store.wantStored(t, "after "+step.what, "b1", step.now)
	}
}

func TestSavingAMarkLosesNothing(t *testing.T) {
	store := newMemoryStore()
	one, other := store.ledger(), store.ledger()
	one.Raise("b1", Mark{Progress: Progress{"p": 1}})
	one.flush(t.Context())

	store.err = errors.New("it is down")
	other.Raise("b1", Mark{Progress: Progress{"q": 1}})
	other.flush(t.Context())
	if other.Trouble() == nil {
		t.Error("a failed write is not reported")
	}
	store.err = nil
	other.flush(t.Context())
	both := Mark{Progress: Progress{"p": 1, "q": 1}}
	store.wantStored(t, "after a retry by a coordinator that had not heard", "b1", both)

	elsewhere := newMemoryStore()
	l := elsewhere.ledger()
	l.KeepCopy(store)
	check(t, l.Load(t.Context()))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.Run(stopped)
	elsewhere.wantStored(t, "after an import and a stop", "b1", both)

	store.records[markKey("b1", both)] = []byte(`{"marks": {"b1"`)
	if err := store.ledger().Load(t.Context()); err == nil {
		t.Error("a damaged record was taken for an empty one")
	}
}

// docs/promises.md gives a mark five seconds to be saved, and the write itself needs one of them.
func TestTheLargestFleetsMarksAreSavedInTime(t *testing.T) {
	store := newMemoryStore()
	l := store.ledger()
	tips := []lineage.Tip{{
		Point: lineage.Point{Run: 9, Seq: 1e8}, Past: slices.Repeat([]lineage.Point{{Run: 8, Seq: 1e7}}, 5),
		Claims: map[string]lineage.Claim{"nginx": {Batch: 1, Sum: 7}, "nginx.k3v9x2ab": {Batch: 1e8, Sum: 7}},
	}}
	for i := range 16384 {
		l.Raise(fmt.Sprintf("b%05d", i), Mark{Progress: Progress{"nginx": 1, "nginx.k3v9x2ab": 1e8}, Tips: tips, Seen: 1.8e9})
	}
	if rest := l.flush(t.Context()); rest > 4*time.Second {
		t.Errorf("the ledger rests for %v", rest)
	}
	if n := len(store.records[shardKeys[0]]); n > plainMarksBytes {
		t.Errorf("a record takes %d bytes", n)
	}
	store.wantStored(t, "compressed", "b16383", l.Mark("b16383"))
}

// longest returns progress that takes about so many bytes of JSON, of which the names are a sixth.
func longest(prefix string, bytes int) Progress {
	p := Progress{}
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, i, strings.Repeat("<", 30))
		bytes -= (Progress{name: 1}).Bytes()
		if bytes < 0 {
			return p
		}
		p[name] = math.MaxInt64
	}
}

func TestNoBranchCanMakeARecordTooLargeForEtcd(t *testing.T) {
	const etcdLimit = 1536 << 10
	store := newMemoryStore()
	l, small := store.ledger(), longest("p", largeMarkBytes)
	// The fullest record of the largest fleet, with every mark as large as it can be there, and then some that are larger.
	var neighbours []string
	for i := range 16384 {
		if name := fmt.Sprintf("a-branch-with-a-long-name-%05d", i); markKey(name, Mark{}) == shardKeys[0] {
			neighbours = append(neighbours, name)
			l.Raise(name, Mark{Generation: math.MaxInt64, Progress: small, Seen: math.MaxInt32})
		}
	}
	l.flush(t.Context())
	for _, name := range neighbours[:12] {
		for _, prefix := range []string{"q", "r", "s"} {
			l.Raise(name, Mark{Generation: math.MaxInt64, Progress: longest(prefix, MaxProgressBytes-largeMarkBytes)})
		}
		if text, _ := json.Marshal(l.Mark(name).Progress); len(text) > MaxProgressBytes || len(text) < MaxProgressBytes*9/10 {
			t.Fatalf("a mark takes %d bytes", len(text))
		}
	}
	if rest := l.flush(t.Context()); rest < 11*MaxProgressBytes*restPerByte {
		t.Errorf("the large marks earn a rest of only %v", rest)
	}
	for key, value := range store.records {
		// These marks compress well, and others might not.
		if text, _ := decompress(value, maxRecordBytes); max(len(text), len(value)) > etcdLimit/2 {
			t.Errorf("%s takes %d bytes", key, max(len(text), len(value)))
		}
	}
	t.Logf("%d marks in %d bytes", len(neighbours), len(store.records[shardKeys[0]]))
	store.wantStored(t, "with a large mark", neighbours[0], l.Mark(neighbours[0]))

	clear(store.records)
	l.mend()
	l.flush(t.Context())
	store.wantStored(t, "after mending", neighbours[0], l.Mark(neighbours[0]))
}
