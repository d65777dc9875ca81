package engine

import (
	"context"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/sys/cores"
)

// A queue passes work to a few goroutines in batches. Waking a goroutine costs more
// than a small call's work, so another is woken only when those at work are behind.
type queue[T any] struct {
	batch int
	wake  chan struct{} // has room for every worker

	mu    sync.Mutex
	items []T
	// pushed has when each item came.
	pushed  []time.Time
	working int
}

func newQueue[T any](batch int) *queue[T] {
	return &queue[T]{batch: batch, wake: make(chan struct{}, cores.Count())}
}

// push does not block.
func (q *queue[T]) push(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items, q.pushed = append(q.items, item), append(q.pushed, time.Now())
	if q.working < cap(q.wake) && (q.working == 0 || len(q.items) >= q.batch) {
		q.working++
		q.wake <- struct{}{}
	}
}

// take appends the next batch. If there is none, the worker must go back to sleep.
func (q *queue[T]) take(batch []T) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := min(len(q.items), q.batch)
	batch = append(batch, q.items[:n]...)
	clear(q.items[:n])
	if n == 0 {
		q.working--
	}
	q.items, q.pushed = q.items[n:], q.pushed[n:]
	return batch
}

// wait returns how long the oldest item has waited.
func (q *queue[T]) wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.pushed) == 0 {
		return 0
	}
	return time.Since(q.pushed[0])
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
				}
			}
		})
	}
}
