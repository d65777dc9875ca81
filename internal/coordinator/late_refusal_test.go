package coordinator_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/wire"
)

// There are more questions than a branch has pins, and etcd stalls. After waiting for that, it would be too late for a 429.
func TestAQuestionThatHasWaitedForEtcdIsNotRefused(t *testing.T) {
	const questions = wire.MaxPins + 20
	r := newRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	_, far := r.twoWithOneFarFromEtcd(&stalled)
	resume := make(chan struct{})
	r.relayed("b1", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if request.GetReads() != nil && prefixedTell(request, reply) != nil {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	})
	far.awaitConnected("b1")
	far.awaitReady()

	var askers sync.WaitGroup
	defer askers.Wait()
	defer close(resume)
	var refused atomic.Int64
	ask := func(i int) int {
		status, _ := far.do("GET", fmt.Sprintf("/v1/top?wait=2m&prefix=/%d/", i), "")
		return status
	}
	for i := range questions {
		askers.Go(func() {
			if ask(i) == 429 {
				refused.Add(1)
			}
		})
	}
	r.eventually(func() error {
		_, text := far.do("GET", "/v1/questions", "")
		if underWay := strings.Count(text, `"seconds"`); underWay+int(refused.Load()) < questions {
			return fmt.Errorf("%d questions are under way, and %d refused", underWay, refused.Load())
		}
		return nil
	})

	// Only these are timed, since a busy machine takes over a second just to receive the others.
	stalled.Store(true)
	defer stalled.Store(false)
	var timed sync.WaitGroup
	for i := range 8 {
		timed.Go(func() {
			sent := time.Now()
			if status, took := ask(questions+i), time.Since(sent); status != 429 || took > 1900*time.Millisecond {
				t.Errorf("a question got %d after %v", status, took)
			}
		})
	}
	timed.Wait()
}
