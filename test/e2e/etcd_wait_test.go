//go:build e2e

package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// There are more questions than a branch has pins, and etcd stalls. After waiting for that, it would be too late for a 429.
//
//test:alone
func TestARefusalComesWithinASecondWhileEtcdStalls(t *testing.T) {
	r := newSerialRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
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
	near.stop() // or it may become the active one, and answer without waiting for etcd

	var askers sync.WaitGroup
	defer askers.Wait()
	defer close(resume)
	var asked, ended, refused, soon, late atomic.Int64
	ask := func(timed bool) {
		prefix := asked.Add(1)
		askers.Go(func() {
			defer ended.Add(1)
			sent := time.Now()
			if status, _ := far.do("GET", fmt.Sprintf("/v1/top?wait=2m&prefix=/%d/", prefix), ""); status == 429 {
				refused.Add(1)
				if timed && time.Since(sent) > time.Second {
					late.Add(1)
				} else if timed {
					soon.Add(1)
				}
			}
		})
	}
	r.eventually(func() error {
		if refused.Load() > 0 {
			return nil
		}
		ask(false)
		ask(false)
		return errors.New("no question was refused")
	})
	r.eventually(func() error {
		unanswered := asked.Load() - ended.Load()
		underway, err := far.api.Underway(t.Context())
		if err == nil && int64(len(underway)) < unanswered {
			err = fmt.Errorf("only %d of %d unanswered questions are in the queue", len(underway), unanswered)
		}
		return err
	})

	// Only these are timed, since a busy machine takes over a second just to receive the others.
	stalled.Store(true)
	defer stalled.Store(false)
	for range 8 {
		ask(true)
	}
	time.Sleep(4 * time.Second)
	if late.Load() > 0 || soon.Load() == 0 {
		t.Errorf("%d questions got 429 after waiting for etcd, and %d at once", late.Load(), soon.Load())
	}
}

// Questions that waited for the coordinator to catch up would only then meet the full queue.
//
//test:alone
func TestAQuestionThatHasWaitedForAcceptRosterIsNotRefused(t *testing.T) {
	r := newSerialRig(t, 1, "b1", "b2") // beside other tests, the questions may not have arrived by the acceptance
	loseAnEdit(r)
	c := r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	var askers sync.WaitGroup
	var late atomic.Int64
	for i := range 400 {
		askers.Go(func() {
			sent := time.Now()
			if status, _ := c.do("GET", fmt.Sprintf("/v1/top?k=10000&prefix=/%d/", i), ""); status == 429 && time.Since(sent) > time.Second {
				late.Add(1)
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	c.wantReply("POST", "/v1/roster/accept", `{"reason":"the disk is gone"}`, 200, "")
	askers.Wait()
	if late.Load() > 0 {
		t.Errorf("%d questions got 429 after over a second", late.Load())
	}
}
