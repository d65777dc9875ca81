package roster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

// fill gives every stored field a value of its own, and each list and map two entries.
func fill(v reflect.Value, next *uint64) {
	*next++
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(fmt.Sprint("text", *next))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range 2 {
			key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			fill(key, next)
			fill(value, next)
			v.SetMapIndex(key, value)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Tag.Get("json") != "-" {
				fill(v.Field(i), next)
			}
		}
	default:
		v.Set(reflect.ValueOf(*next * 0x9e3779b97f4a7c15).Convert(v.Type()))
	}
}

func TestPackingKeepsEveryFieldOfAMark(t *testing.T) {
	var want branchmark.Mark
	var p packer
	fill(reflect.ValueOf(&want).Elem(), new(uint64))
	p.mark(new("b1"), &want)
	var lost, revised packer
	revised.revisions(new("b1"), &want.Revisions)
	lost.writtenOff(new("b1"), &want.WrittenOff)
	still, moving := shardKeys(0)
	got, err := storedIn(0, records{still: p.still.bytes, moving: p.moving.bytes, writtenOffKey(0): lost.still.bytes, revisionsKey(0): revised.still.bytes}, nil)
	if err != nil || len(got) != 1 || got[0].branch != "b1" || !reflect.DeepEqual(got[0].mark, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
	for n := range len(p.still.bytes) {
		if _, err := unpackShard("key", p.still.bytes[:n], p.moving.bytes); err == nil {
			t.Fatalf("%d bytes of the still part pass for all", n)
		}
	}
	for n := range len(p.moving.bytes) {
		if _, err := unpackShard("key", p.still.bytes, p.moving.bytes[:n]); err == nil {
			t.Fatalf("%d bytes of the moving part pass for all", n)
		}
	}
}

// fedMarks returns a function that gives the marks of a fleet after so many more batches. Each
// branch has one shipper and four counters, and has been restarted three times.
func fedMarks(branches int) func(batches uint64) map[string]branchmark.Mark {
	return func(batches uint64) map[string]branchmark.Mark {
		all, still := map[string]branchmark.Mark{}, rand.New(rand.NewPCG(1, 2))
		moving := rand.New(rand.NewPCG(batches, 3))
		for i := range branches {
			batch, producer := 1e7+still.Uint64N(1e7)+batches, fmt.Sprintf("nginx.%08x", still.Uint32())
			tip := lineage.Tip{Point: lineage.Point{Run: still.Uint64(), Seq: batch}, Digest: moving.Uint64(), Stretch: still.Uint32()}
			tip.Claims = map[string]lineage.Claim{producer: {Batch: batch, Sum: moving.Uint64(), Later: fmt.Sprintf("%014x", moving.Uint64()>>8)}}
			mark := branchmark.Mark{Progress: branchmark.Progress{producer: batch}, Epochs: branchmark.Succeed(nil, still.Uint64()), Seen: 1.8e9 + int64(batches)}
			for n := range uint64(branchmark.KeptEndedEpochs) {
				mark.Epochs = branchmark.Succeed(mark.Epochs, still.Uint64())
				tip.Past = append(tip.Past, lineage.Point{Run: still.Uint64(), Seq: 1e7 - n})
				tip.Follows = append(tip.Follows, lineage.Sighting{Stretch: still.Uint32(), Seq: 1e7 - n})
			}
			mark.Tips, mark.Coverage = []lineage.Tip{tip}, &item.Coverage{Seq: batch, Epoch: mark.Epochs[0].ID, Counters: 4}
			all[fmt.Sprintf("b%05d", i)] = mark
		}
		return all
	}
}

func raiseAll(l *Ledger, all map[string]branchmark.Mark) {
	for branch, mark := range all {
		l.RaiseBy(branch, branch, mark)
	}
}

func TestNewBatchesRewriteOnlyTheMovingPartOfTheMarks(t *testing.T) {
	const branches = 500
	store, after := &meteredStore{Store: newMemoryStore()}, fedMarks(branches)
	writer, reader := started(t, newMemoryStore(), store), started(t, newMemoryStore(), store)
	setRosters(t, writer, "a")
	for batches := range uint64(2) {
		store.written.Store(0)
		store.read.Store(0)
		raiseAll(writer, after(batches))
		check(t, errors.Join(writer.Save(t.Context()), reader.Refresh(t.Context()), reader.Save(t.Context())))
	}
	if written, read := store.written.Load()/branches, store.read.Load()/branches; written > 60 || read > 60 || !reflect.DeepEqual(reader.Marks(), after(1)) {
		t.Errorf("%d bytes were written for each branch and %d read, or the marks differ", written, read)
	}
}

// A save of more than one transaction can stop after any of them.
func TestASaveThatIsCutShortLeavesEveryMarkReadable(t *testing.T) {
	t.Parallel()
	store := &checkedStore{memoryStore: newMemoryStore()}
	l, writes := NewLedger(store, quiet), 0
	for round := range uint64(3) {
		store.after = func() {
			next := store.clone().ledger()
			check(t, next.Load(t.Context()))
			for branch := range l.Marks() {
				if next.Mark(branch).Progress["p"] < round {
					t.Fatalf("in round %d the store has %+v for %s", round, next.Mark(branch), branch)
				}
			}
			writes++
		}
		for i := range 700 {
			progress := producers("q", []int{1, 3, 3 + i%2*largeMarkBytes/4}[round])
			l.Raise(fmt.Sprint("b", i), branchmark.Mark{Progress: progress.Join(branchmark.Progress{"p": round + 1})})
		}
		save(t, l)
	}
	if writes < 6 {
		t.Errorf("three saves took only %d transactions", writes)
	}
}

type checkedStore struct {
	*memoryStore
	after func()
}

func (s *checkedStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	defer s.after()
	return s.memoryStore.Commit(ctx, txn)
}

// BenchmarkSaveMarks times what a fresh answer waits for, after every branch has taken a batch. With
// a rival, another coordinator has just saved its own, so those are read and merged first.
func BenchmarkSaveMarks(b *testing.B) {
	for _, name := range []string{"file", "etcd", "etcd+rival"} {
		for _, branches := range []int{1, 2400, 16384} {
			b.Run(fmt.Sprint(name, "/", branches), func(b *testing.B) {
				var store Store
				if name == "file" {
					store = opened(b)(OpenFile(filepath.Join(b.TempDir(), FileName), quiet))
				} else {
					store = opened(b)(OpenEtcd([]string{etcdtest.Start(b).URL}, "test/", nil, quiet))
				}
				meter, after, batches := &meteredStore{Store: store}, fedMarks(branches), uint64(0)
				l, rival := NewLedger(meter, quiet), NewLedger(store, quiet)
				_, err := l.Revoke(b.Context(), client.Revocation{Serial: "ab"})
				check(b, err)
				raiseAll(l, after(0))
				save(b, l)
				var took []time.Duration
				for b.Loop() {
					b.StopTimer()
					batches += 2
					if name == "etcd+rival" {
						raiseAll(rival, after(batches-1))
						save(b, rival)
					}
					raiseAll(l, after(batches))
					meter.written.Store(0)
					runtime.GC() // of what making the marks has left
					b.StartTimer()
					began := time.Now()
					check(b, l.Save(b.Context()))
					took = append(took, time.Since(began))
				}
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
				b.ReportMetric(float64(meter.written.Load()), "bytes/save")
			})
		}
	}
}
