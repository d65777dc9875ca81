package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/fernway/treetop/internal/item"
)

// Pebble as the store, built far enough to measure. It has no lookup by id, no
// producers and no windows, and it shows batches before they are synced, so
// every figure flatters it.
//
//	k key                  -> the counters
//	v level id             -> bytes saved (only if indexed)
//
// Unindexed, an update is a blind merge and a question scans. Indexed, an
// update reads its row to move it in the index, which only one counter has.
type pebbleSubject struct {
	db      *pebble.DB
	indexed bool
	writing sync.Mutex
}

func BenchmarkPebbleBlind(b *testing.B) {
	measureTargets(b, func(dir string) subject { return openPebble(dir, false) })
}

func BenchmarkPebbleIndexed(b *testing.B) {
	measureTargets(b, func(dir string) subject { return openPebble(dir, true) })
}

type counterPair [2]uint64

func (c *counterPair) MergeNewer(b []byte) error {
	d := decoder{rest: b}
	c[0] += d.uvarint()
	c[1] += d.uvarint()
	return nil
}

func (c *counterPair) MergeOlder(b []byte) error { return c.MergeNewer(b) }

func (c *counterPair) Finish(bool) ([]byte, io.Closer, error) { return c.encode(), nil, nil }

func (c *counterPair) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 16), c[0]), c[1])
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string, indexed bool) *pebbleSubject {
	opts := &pebble.Options{
		CacheSize: 192 << 20, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{pebble.DefaultLogger},
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Merger: &pebble.Merger{Name: "sum", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
			c := new(counterPair)
			return c, c.MergeNewer(value)
		}},
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return &pebbleSubject{db: must(pebble.Open(dir, opts)), indexed: indexed}
}

func indexKey(id item.ID, v uint64) []byte { return id.Append([]byte{'v', byte(item.LevelOf(v))}) }

func (s *pebbleSubject) apply(fill func(adder)) error {
	sums := map[string]counterPair{}
	fill(func(key []byte, values []uint64) error {
		row := "k" + string(key)
		sum := sums[row]
		sums[row] = counterPair{sum[0] + values[0], sum[1] + values[1]}
		return nil
	})
	b := s.db.NewBatch()
	defer b.Close()
	if !s.indexed {
		for row, sum := range sums {
			b.Merge([]byte(row), sum.encode(), nil)
		}
		return b.Commit(pebble.Sync)
	}
	s.writing.Lock()
	for row, sum := range sums {
		var old counterPair
		if value, closer, err := s.db.Get([]byte(row)); err == nil {
			old.MergeNewer(value)
			closer.Close()
		}
		id, sum := testSecret.ID([]byte(row[1:])), counterPair{old[0] + sum[0], old[1] + sum[1]}
		if old[1] > 0 && item.LevelOf(old[1]) != item.LevelOf(sum[1]) {
			b.Delete(indexKey(id, old[1]), nil)
		}
		b.Set([]byte(row), sum.encode(), nil)
		b.Set(indexKey(id, sum[1]), binary.AppendUvarint(nil, sum[1]), nil)
	}
	err := s.db.ApplyNoSyncWait(b, pebble.Sync)
	s.writing.Unlock()
	return errors.Join(err, b.SyncWait())
}

func (s *pebbleSubject) pin() func() {
	snapshot := s.db.NewSnapshot()
	return func() { snapshot.Close() }
}

func (s *pebbleSubject) largest(sel item.Selection, n int) (read int) {
	if s.indexed && sel.Prefix == "" {
		it := must(s.db.NewIter(&pebble.IterOptions{LowerBound: []byte("v")}))
		defer it.Close()
		for it.Last(); it.Valid() && read < n; it.Prev() {
			read += min(len(it.Value()), 1)
		}
		return read
	}
	it := must(s.db.NewIter(&pebble.IterOptions{LowerBound: []byte("k" + sel.Prefix), UpperBound: []byte("k" + sel.Prefix + "\xff")}))
	defer it.Close()
	var best []valued
	var cut uint64
	for it.First(); it.Valid(); it.Next() {
		var c counterPair
		if c.MergeNewer(it.Value()); c[sel.Counter] > cut {
			best = append(best, valued{testSecret.ID(it.Key()[1:]), c[sel.Counter]})
		}
		if len(best) == 2*n {
			slices.SortFunc(best, func(a, b valued) int { return cmp.Compare(b.value, a.value) })
			best, cut = best[:n], best[n].value
		}
	}
	return min(len(best), n)
}

func (s *pebbleSubject) checkpoint() { must(s.db.AsyncFlush()) }
func (s *pebbleSubject) close()      { s.db.Close() }
