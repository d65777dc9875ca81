package roster

import (
	"context"
	"encoding/json"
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
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

var soak = flag.Duration("soak", 0, "have the largest fleet write its marks for this long, such as 1h, and tell what that costs")

// A meteredStore counts the bytes that pass, and notes its slowest update.
type meteredStore struct {
	Store
	written, read, slowest atomic.Int64
}

func (s *meteredStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	defer func(began time.Time) { s.slowest.Store(max(s.slowest.Load(), int64(time.Since(began)))) }(time.Now())
	s.written.Add(bytesOf(txn.Put))
	return s.Store.Commit(ctx, txn)
}

func (s *meteredStore) Read(ctx context.Context, prefixes ...string) (records, error) {
	found, err := s.Store.Read(ctx, prefixes...)
	s.read.Add(bytesOf(found))
	return found, err
}

func bytesOf(all records) (n int64) {
	for _, value := range all {
		n += int64(len(value))
	}
	return n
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
		if len(l.state().Roster.CSV) < maxPackedRoster*95/100 {
			t.Errorf("%d bytes do not test the limit", len(l.state().Roster.CSV))
		}
	})
}

// The stored text has a final newline, so it is longer than the one that was given.
func TestARosterThatGrowsPastTheLimitIsNotStored(t *testing.T) {
	t.Parallel()
	text := []byte("name,kbps,note")
	for i := 0; len(text) < MaxBytes; i++ {
		text = fmt.Appendf(text, "\nb%04d,1,%02000d", i, 0)
	}
	largest, err := Parse(text[:MaxBytes])
	check(t, err)
	store := newMemoryStore()
	l := store.ledger()
	setRosters(t, l, "a")
	if _, err := l.SetRoster(t.Context(), largest, client.RosterEdit{Remove: true}); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
	check(t, store.ledger().Load(t.Context()))

	// Format 1 may have stored it.
	check(t, l.change(t.Context(), func(v *view) (*fleetstate.State, error) {
		return v.state.SetRoster(compress(largest.CSV()), rand.Uint64), nil
	}))
	l = store.ledger()
	check(t, l.Load(t.Context()))
	setRosters(t, l, "a")
}

func TestTheLargestFleetsMarks(t *testing.T) {
	if *soak == 0 {
		t.Skip("it needs -soak")
	}
	t.Run("file", func(t *testing.T) {
		t.Parallel()
		path := filepath.Join(t.TempDir(), FileName)
		soakStores(t, func() string {
			file, err := os.Stat(path)
			check(t, err)
			return fmt.Sprintf("the file has %d MB", file.Size()>>20)
		}, opened(t)(OpenFile(path, quiet)))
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
	epochs, runs := make([][]branchmark.Epoch, len(branches)), make([][]lineage.Point, len(branches))
	for i := range epochs {
		for range 1 + branchmark.KeptEndedEpochs {
			epochs[i] = branchmark.Succeed(epochs[i], rand.Uint64())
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
				l.Raise(branches[i].Name, branchmark.Mark{Progress: branchmark.Progress{producer: batch}, Tips: []lineage.Tip{tip}, Epochs: epochs[i], Seen: time.Now().Unix()})
			}
		}
		if step%600 == 599 {
			next, editing := largestRoster(t, step), time.Now()
			_, err := ledgers[0].SetRoster(t.Context(), next, client.RosterEdit{Overwrite: true})
			check(t, err)
			m := meters[0]
			t.Logf("after %v one coordinator has written %d MB and read %d MB, and the slowest write took %v; an edit took %v; %s", time.Since(began).Round(time.Minute),
				m.written.Load()>>20, m.read.Load()>>20, time.Duration(m.slowest.Swap(0)).Round(time.Millisecond), time.Since(editing).Round(time.Millisecond), describe())
		}
	}
}

// Each time that a branch joins again, its earlier identity is revoked, for good. A fleet of 2,400 that has replaced its
// machines four times, or one of 16,384 that has replaced half, must still be able to bar a thief.
func TestAFleetWithManyRevocationsCanRevokeMore(t *testing.T) {
	t.Parallel()
	store, err := OpenEtcd([]string{etcdtest.Start(t).URL}, "treetop/fleet/", nil, quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	revocation := func(i int) client.Revocation {
		return client.Revocation{Serial: fmt.Sprintf("f%031x", i), Branch: fmt.Sprintf("b%04d", i%2400), Reason: "the branch joined again", At: time.Unix(1_800_000_000, 123456789).UTC()}
	}
	// To save time, the earlier ones are stored at once, in the one record of format 1.
	earlier := map[string]client.Revocation{}
	for size := 0; size < 3<<19-8<<10; {
		r := revocation(len(earlier))
		text, _ := json.Marshal(map[string]client.Revocation{r.Serial: r})
		earlier[r.Serial], size = r, size+len(text)-1
	}
	err = Update(t.Context(), store, "revocations", func([]byte) ([]byte, error) {
		return json.Marshal(map[string]any{"revocations": earlier})
	})
	if err != nil {
		t.Fatal(err)
	}

	ledger := NewLedger(store, slog.New(slog.DiscardHandler))
	if err := ledger.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i := len(earlier); i < len(earlier)+60; i++ {
		if _, err := ledger.Revoke(t.Context(), revocation(i)); err != nil {
			t.Fatalf("revocation %d: %v", i+1, err)
		}
	}
}
