package check

// A question must be answered within patience. But its wait for absent branches is the asker's own
// wish, and begins anew at the next coordinator if one dies. So the part of a wait that died with
// a coordinator is not counted. All other time is, and the answer is demanded all the same.

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// lostWaits travels in the context of a question. Its key is a nil *lostWaits.
type lostWaits struct {
	wait time.Duration
	// owed is the time that has yet to be added to the patience.
	owed atomic.Int64
}

// withPatience limits a question that has the given wait.
func withPatience(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	lost := &lostWaits{wait: wait}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, (*lostWaits)(nil), lost))
	go func() {
		for left := patience; left > 0 && sleep(ctx, left); {
			left = time.Duration(lost.owed.Swap(0))
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

// failingOver notes how much of its wait a question had spent when its connection broke.
type failingOver struct{ http.RoundTripper }

func (f failingOver) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, sent := request.Context(), time.Now()
	response, err := f.RoundTripper.RoundTrip(request)
	if lost, ok := ctx.Value((*lostWaits)(nil)).(*lostWaits); ok && err != nil && ctx.Err() == nil && request.URL.Path != "/readyz" {
		lost.owed.Add(int64(min(time.Since(sent), lost.wait)))
	}
	return response, err
}
