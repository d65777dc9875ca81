package check

// A question must be answered within patience. But its wait for absent branches is the asker's own
// wish, and begins anew at the next coordinator if one dies. So the part of a wait that died with
// a coordinator which the check has killed is not counted.
// All other time is, and the answer is demanded all the same.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
)

// lostWaits travels in the context of a question. Its key is a nil *lostWaits.
type lostWaits struct {
	wait time.Duration
	// owed is the time that has yet to be added to the patience.
	owed atomic.Int64

	mu       sync.Mutex
	attempts []string
}

// attemptsOf describes the requests that a client which fails over has made, under a context from withPatience.
func attemptsOf(ctx context.Context) []string {
	lost := ctx.Value((*lostWaits)(nil)).(*lostWaits)
	lost.mu.Lock()
	defer lost.mu.Unlock()
	return slices.Clone(lost.attempts)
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

// failingOver notes how much of its wait a question had spent when its coordinator was killed.
type failingOver struct {
	http.RoundTripper
	// kills says how often the check has killed the coordinator at a HOST:PORT.
	kills func(host string) int64
}

func (r *checkRun) killsAt(host string) int64 {
	i := slices.IndexFunc(r.fleet.CoordinatorURLs, func(url string) bool { return strings.HasSuffix(url, "//"+host) })
	return r.coordinators[i].kills.Load()
}

func (f failingOver) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, sent, before := request.Context(), time.Now(), f.kills(request.URL.Host)
	response, err := f.RoundTripper.RoundTrip(request)
	err = launch.FinalFailure(request, err)
	killed := err != nil && f.kills(request.URL.Host) > before
	lost, ok := ctx.Value((*lostWaits)(nil)).(*lostWaits)
	if !ok || request.URL.Path == "/readyz" {
		return response, err
	}
	if killed && ctx.Err() == nil {
		lost.owed.Add(int64(min(time.Since(sent), lost.wait)))
	}
	outcome := fmt.Sprint(err)
	if response != nil {
		outcome = fmt.Sprintf("%d, Retry-After %q", response.StatusCode, response.Header.Get("Retry-After"))
	}
	lost.mu.Lock()
	defer lost.mu.Unlock()
	lost.attempts = append(lost.attempts, fmt.Sprintf("%s at %s for %v: %s", request.URL.Host, sent.UTC().Format(time.TimeOnly), time.Since(sent).Round(time.Millisecond), outcome))
	return response, err
}
