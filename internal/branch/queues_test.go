package branch

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAQueueKeepsToItsRoomAndItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q readQueue
		var mu sync.Mutex
		running, ends := map[string]bool{}, map[string]context.CancelFunc{}
		set := func(name string, runs bool) {
			mu.Lock()
			defer mu.Unlock()
			running[name] = runs
		}
		join := func(name string, bytes int, rank uint64) {
			var ctx context.Context
			ctx, ends[name] = context.WithCancel(t.Context())
			go func() {
				if leave, err := q.enter(ctx, bytes, rank); err == nil {
					set(name, true)
					<-ctx.Done()
					set(name, false)
					leave()
				}
			}()
		}
		for _, step := range []struct {
			do   func()
			want string
		}{
			{func() { join("a", queueBytes/2, 5) }, "a"},
			{func() { join("b", 3*queueBytes, 5) }, "a"},
			{func() { join("c", 1, 5) }, "a"}, // it fits, but would starve b
			{func() { join("d", queueBytes/2, 5) }, "a"},
			{func() { ends["a"]() }, "b"},
			{func() { join("e", queueBytes, 4) }, "be"}, // b may be waiting for it at another branch
			{func() { join("f", queueBytes, 4) }, "be"},
			{func() { ends["f"]() }, "be"},
			{func() { ends["b"](); ends["e"]() }, "cd"},
		} {
			step.do()
			synctest.Wait()
			got := ""
			for _, name := range strings.Split("abcdef", "") {
				if running[name] {
					got += name
				}
			}
			if got != step.want {
				t.Fatalf("%q run, want %q", got, step.want)
			}
		}
	})
}

// peakHeap returns by how much the live heap grows at most while some work runs.
func peakHeap(work func()) uint64 {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	live := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	runtime.GC()
	before, done := live(), new(atomic.Bool)
	peak := before
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			peak = max(peak, live())
		}
	})
	work()
	done.Store(true)
	watcher.Wait()
	return peak - before
}

//test:heavy
func TestTheCostliestReadsAtOnceKeepToTheirMemory(t *testing.T) {
	tier.Slow(t)
	if tier.Alone(t) {
		return
	}
	const batch, reads = 20_000, 32
	n, keys, long := start(t), tier.Size(batch, 6*batch), strings.Repeat("a", 100)
	for first := 0; first < keys; first += batch {
		b, values := n.store.NewBatch("", 0), make([]uint64, len(n.config.Counters))
		b.NamesOf(item.Statuses, 0b111, 0)
		for i := first; i < first+batch; i++ {
			values[0], values[1], values[2] = uint64(1+1e6/(i+1)), uint64(1+i), 1
			check(t, b.Add(fmt.Appendf(nil, "/%d/a?b", i), values))
			check(t, b.AddOf(item.Statuses, fmt.Appendf(nil, "404/%s/%d", long, i), values))
		}
		_, err := n.store.Apply(t.Context(), b)
		check(t, err)
	}
	for name, selection := range map[string]item.Selection{"path": {Depth: item.ByPath}, "depth": {Depth: 2}, "status": {Space: item.Statuses}} {
		peak := peakHeap(func() {
			var all sync.WaitGroup
			for i := range reads {
				all.Go(func() {
					s, own := n.newSession(), selection
					defer s.Close()
					own.Filter.Exclude = item.NewTexts(fmt.Sprint("tracker", i))
					read := &wire.Read{Pin: 1, Selection: wire.NewSelection(own), Ask: &wire.Ask{Leaders: 10, Also: 0b110}}
					read.Ask.List = &wire.List{Under: report.PackFingerprints([]item.Fingerprint{1})}
					if part := ask(t, s, taking(read)).Parts[0]; part.Tell.GetLeaders() == nil {
						t.Errorf("by %s it tells %v", name, part)
					}
				})
			}
			all.Wait()
		})
		t.Logf("by %s: %d MB", name, peak>>20)
		if peak > 3*queueBytes {
			t.Errorf("%d reads by %s took %d MB", reads, name, peak>>20)
		}
	}
}

func TestSmallReadsAndUpdatesPassAFullQueueOfLargeOnes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	for _, q := range []*readQueue{&n.queues.large, &n.queues.paged} {
		leave, err := q.enter(t.Context(), queueBytes, 0)
		check(t, err)
		defer leave()
	}
	body := []byte("key\trequests\n")
	for i := range 20_000 {
		body = fmt.Appendf(body, "/%d/a\t1\n", i)
	}
	want(t, post(t, n, "", string(body)), "200", "")
	s := n.newSession()
	defer s.Close()
	for _, selection := range []item.Selection{{}, {Depth: 2}} {
		if part := ask(t, s, taking(&wire.Read{Pin: 1, Selection: wire.NewSelection(selection), Ask: &wire.Ask{Leaders: 10}})).Parts[0]; part.Tell.GetLeaders() == nil {
			t.Errorf("it tells %v", part)
		}
	}
}
