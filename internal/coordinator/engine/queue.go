package engine

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/sys/cores"
)

// A queue passes work to a few goroutines in batches. Waking a goroutine costs more
// than a small call's work, so another is woken only when those at work are behind.
type queue[T any] struct {
	batch int
	wake  chan struct{} // has room for every worker
	// pause, in nanoseconds, is how long the last worker lets items gather after a batch that was not full.
	pause atomic.Int64

	mu sync.Mutex
	// Those from first on are waiting.
	items   []queued[T]
	first   int
	working int
}

type queued[T any] struct {
	item   T
	pushed time.Time
}

func newQueue[T any](batch int) *queue[T] {
	return &queue[T]{batch: batch, wake: make(chan struct{}, cores.Count())}
}

// push does not block.
func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, item := range items {
		q.items = append(q.items, queued[T]{item, now})
		if q.working < cap(q.wake) && (q.working == 0 || len(q.items)-q.first >= q.batch) {
			q.working++
			q.wake <- struct{}{}
		}
	}
}

// take appends the next batch. If there is none, the worker must go back to sleep.
func (q *queue[T]) take(batch []T) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.items[q.first:min(q.first+q.batch, len(q.items))]
	for i := range taken {
		batch = append(batch, taken[i].item)
	}
	clear(taken)
	if len(taken) == 0 {
		q.working--
	}
	q.first += len(taken)
	// The array is used again, once half of it has been taken.
	if 2*q.first >= len(q.items) {
		q.items, q.first = slices.Delete(q.items, 0, q.first), 0
	}
	return batch
}

// gather lets items gather, unless there are enough, or another worker will see to them.
func (q *queue[T]) gather() {
	q.mu.Lock()
	pauses := q.working == 1 && len(q.items)-q.first < q.batch
	q.mu.Unlock()
	if pauses {
		time.Sleep(time.Duration(q.pause.Load()))
	}
}

// wait returns how long the oldest item has waited for a core.
func (q *queue[T]) wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) == 0 {
		return 0
	}
	return max(0, time.Since(q.items[q.first].pushed)-time.Duration(q.pause.Load()))
}

// serve starts the workers, which call handle until ctx ends.
func (q *queue[T]) serve(ctx context.Context, workers *sync.WaitGroup, handle func([]T)) {
	for range cap(q.wake) {
		workers.Go(func() {
			var batch []T
			for {
				select {
				case <-ctx.Done():
					return
				case <-q.wake:
				}
				for batch = q.take(batch[:0]); len(batch) > 0 && ctx.Err() == nil; batch = q.take(batch[:0]) {
					handle(batch)
					clear(batch)
					q.gather()
				}
			}
		})
	}
}
