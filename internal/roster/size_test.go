package roster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/roster/etcdtest"
)

var soak = flag.Duration("soak", 0, "have the largest fleet write its marks for this long, such as 1h, and tell what that costs")

// A meteredStore counts the bytes that pass, and notes its slowest update.
type meteredStore struct {
	Store
	written, watched, slowest atomic.Int64
}

func (s *meteredStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	defer func(began time.Time) { s.slowest.Store(max(s.slowest.Load(), int64(time.Since(began)))) }(time.Now())
	return s.Store.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		value, err := change(key, old)
		s.written.Add(int64(len(value)))
		return value, err
	})
}

func (s *meteredStore) Follow(ctx context.Context, seen func(string, []byte)) error {
	return s.Store.Follow(ctx, func(key string, value []byte) {
		s.watched.Add(int64(len(value)))
		seen(key, value)
	})
}

// largestRoster has a region, and a host name and a street that compress badly, for each branch.
func largestRoster(t *testing.T, kbps int) *Roster {
	text, random := []byte("name,kbps,region,host,street\n"), rand.New(rand.NewPCG(1, 2))
	for i := range item.MaxBranches {
		text = fmt.Appendf(text, "store-%05d,%d,r%02d,cache-%08x.example.net,%x %x Street\n", i, kbps+i%2000, i%48, random.Uint32(), random.Uint32(), random.Uint64())
	}
	r, err := Parse(text)
	check(t, err)
	return r
}

// Either store takes the rosters that etcd can hold, and refuses the others for a reason that says what to change.
func TestTheLargestRoster(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	noisy := func(branches int) *Roster {
		r := &Roster{Labels: []string{"note"}}
		for i := range branches {
			note := make([]byte, 2000)
			for j := range note {
				note[j] = '0' + byte(random.IntN(64))
			}
			r.Entries = append(r.Entries, Entry{Name: fmt.Sprintf("b%04d", i), Kbps: 1, Labels: map[string]string{"note": string(note)}})
		}
		return r
	}
	fits, over := noisy(680), noisy(720)
	forEachStore(t, func(t *testing.T, open func() Store) {
		l := NewLedger(open(), slog.New(slog.DiscardHandler))
		if _, err := l.SetRoster(t.Context(), over, client.RosterEdit{}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("got %v", err)
		}
		_, err := l.SetRoster(t.Context(), fits, client.RosterEdit{})
		check(t, err)
		if len(l.all.Roster.CSV) < maxPackedRoster*95/100 {
			t.Errorf("%d bytes do not test the limit", len(l.all.Roster.CSV))
		}
	})
}

// The stored text has a final newline, so it is longer than the one that was given.
func TestARosterThatGrowsPastTheLimitIsNotStored(t *testing.T) {
	text := []byte("name,kbps,note")
	for i := 0; len(text) < MaxBytes; i++ {
		text = fmt.Appendf(text, "\nb%04d,1,%02000d", i, 0)
	}
	largest, err := Parse(text[:MaxBytes])
	check(t, err)
	store := newMemoryStore()
	l := store.ledger()
	setNames(t, l, "a")
	if _, err := l.SetRoster(t.Context(), largest, client.RosterEdit{Remove: true}); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
	check(t, store.ledger().Load(t.Context()))

	// An earlier build may have stored it.
	check(t, update(t.Context(), store, []string{rosterKey}, func(_ string, stored *record) error {
		stored.Roster = packRoster(largest, 2)
		return nil
	}))
	l = store.ledger()
	check(t, l.Load(t.Context()))
	setNames(t, l, "a")
}

func TestTheLargestFleetsMarks(t *testing.T) {
	if *soak == 0 {
		t.Skip("it needs -soak")
	}
	t.Run("bolt", func(t *testing.T) {
		t.Parallel()
		path := filepath.Join(t.TempDir(), BoltFile)
		soakStores(t, func() string {
			file, err := os.Stat(path)
			check(t, err)
			return fmt.Sprintf("the file has %d MB", file.Size()>>20)
		}, opened(t)(OpenBolt(path)))
	})
	t.Run("etcd", func(t *testing.T) {
		t.Parallel()
		server := etcdtest.Start(t)
		soakStores(t, func() string {
			reply, err := http.Get(server.URL + "/metrics")
			check(t, err)
			defer reply.Body.Close()
			parser := expfmt.NewTextParser(model.UTF8Validation)
			metrics, err := parser.TextToMetricFamilies(reply.Body)
			check(t, err)
			mb := func(name string) float64 { return metrics[name].Metric[0].Gauge.GetValue() / 1e6 }
			return fmt.Sprintf("etcd has %.0f MB on disk and %.0f MB of memory, and has taken %.0f s of a core", mb("etcd_mvcc_db_total_size_in_bytes"),
				mb("process_resident_memory_bytes"), metrics["process_cpu_seconds_total"].Metric[0].Counter.GetValue())
		}, openEtcd(t, server), openEtcd(t, server))
	})
}

// soakStores has a coordinator on each store hear every 4 s of a new batch at every branch. Each minute the roster is edited.
func soakStores(t *testing.T, describe func() string, stores ...Store) {
	var ledgers []*Ledger
	var meters []*meteredStore
	for _, store := range stores {
		meter := &meteredStore{Store: store}
		l, _ := run(t, meter)
		ledgers, meters = append(ledgers, l), append(meters, meter)
	}
	branches, began := largestRoster(t, 128).Entries, time.Now()
	// Every branch has been restarted a few times.
	epochs, runs := make([][]Epoch, len(branches)), make([][]lineage.Point, len(branches))
	for i := range epochs {
		for range 1 + keptEndedEpochs {
			epochs[i] = succeed(epochs[i], rand.Uint64())
			runs[i] = append(runs[i], lineage.Point{Run: rand.Uint64(), Seq: rand.Uint64N(1e7)})
		}
	}
	for step := 0; time.Since(began) < *soak; step++ {
		const stepsInATurn = 40
		time.Sleep(time.Until(began.Add(time.Duration(step) * 100 * time.Millisecond)))
		for n, l := range ledgers {
			for i := (step + n*stepsInATurn/2) % stepsInATurn; i < len(branches); i += stepsInATurn {
				producer := fmt.Sprintf("nginx.%08x", uint32(i)*0x9e3779b1)
				batch := uint64(i*7919%1e7 + step/10 + 1)
				tip := lineage.Tip{
					Point: lineage.Point{Run: runs[i][0].Run, Seq: batch}, Digest: rand.Uint64(), Past: runs[i][1:],
					Claims: map[string]lineage.Claim{producer: {Batch: batch, Sum: rand.Uint64()}},
				}
				l.Raise(branches[i].Name, Mark{Progress: Progress{producer: batch}, Tips: []lineage.Tip{tip}, Epochs: epochs[i], Seen: time.Now().Unix()})
			}
		}
		if step%600 == 599 {
			next, editing := largestRoster(t, step), time.Now()
			_, err := ledgers[0].SetRoster(t.Context(), next, client.RosterEdit{Overwrite: true})
			check(t, err)
			m := meters[0]
			t.Logf("after %v one coordinator has written %d MB and watched %d MB, and the slowest write took %v; an edit took %v; %s", time.Since(began).Round(time.Minute),
				m.written.Load()>>20, m.watched.Load()>>20, time.Duration(m.slowest.Swap(0)).Round(time.Millisecond), time.Since(editing).Round(time.Millisecond), describe())
		}
	}
}
