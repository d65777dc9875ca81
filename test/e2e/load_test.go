//go:build e2e

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A branch whose reads hang, say on a dying disk, goes on saying that it is working.
// Having been late once, it must not cost every later question its whole budget.
func TestABranchThatHangsDoesNotHoldEveryQuestion(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	var hung atomic.Bool
	r.relayed("b2", func(ctx context.Context, request *wire.Request, _ *wire.Reply) {
		if hung.Load() && request.GetReads() != nil {
			<-ctx.Done()
		}
	})
	c.await("b1", client.StateUp)
	c.awaitConnected("b2")
	c.want("", "exact /rogue=1000 /a=1")
	hung.Store(true)
	c.wantReply("GET", "/v1/top", "", 200, `"late"`)

	var askers sync.WaitGroup
	var slow, refused atomic.Int64
	const questions = 125 // five a second
	for range questions {
		askers.Go(func() {
			start := time.Now()
			if status, _ := c.do("GET", "/v1/top", ""); status != 200 {
				refused.Add(1)
			} else if time.Since(start) > 20*time.Second {
				slow.Add(1)
			}
		})
		time.Sleep(200 * time.Millisecond)
	}
	askers.Wait()
	if slow.Load()+refused.Load() > 0 {
		t.Errorf("of %d familiar questions, %d waited over 20 s and %d were refused", questions, slow.Load(), refused.Load())
	}
}

// More questions come than a branch has pins. One honest branch is slow for some
// seconds, so that they pile up in their first round.
func TestAdmittedQuestionsKeepTheirPins(t *testing.T) {
	const questions = wire.MaxPins * 3 / 2
	r := newRig(t, 1, "b1", "b2")
	c, body := r.coordinator(0), "key\tbytes_saved\n"
	for i := range questions {
		body += fmt.Sprintf("/%d/x\t2000\n", i)
	}
	r.branch("b1").wantReply("POST", "/v1/updates", body, 200, "seq")
	var slow atomic.Bool
	resume := make(chan struct{})
	r.relayed("b2", func(ctx context.Context, request *wire.Request, _ *wire.Reply) {
		if slow.Load() && request.GetReads() != nil {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	})
	c.await("b1", client.StateUp)
	c.awaitConnected("b2")
	// A third of them are familiar, a third large, and a third cold, which takes more than one round.
	kinds := []string{"", "&k=200", "&cold=true"}
	for i := 0; i < questions; i += len(kinds) {
		c.top(fmt.Sprintf("prefix=/%d/", i))
	}

	slow.Store(true)
	var askers sync.WaitGroup
	var admitted atomic.Int64
	for i := range questions {
		askers.Go(func() {
			status, text := c.do("GET", fmt.Sprintf("/v1/top?wait=1m&prefix=/%d/%s", i, kinds[i%len(kinds)]), "")
			if status == 200 && strings.Contains(text, `"status":"exact"`) {
				admitted.Add(1)
			} else if status != 429 {
				t.Errorf("nothing was done to any branch, yet question %d got %d %s", i, status, text)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(time.Second)
	close(resume)
	askers.Wait()
	t.Logf("%d of %d were admitted", admitted.Load(), questions)
	if admitted.Load() < wire.MaxPins/2 {
		t.Error("that is too few to put the pins to the test")
	}
}

// A coordinator that has started, or has stood still, holds questions for its branches. It is then too late to refuse them.
func TestAQuestionThatHasWaitedForReadinessIsNotRefused(t *testing.T) {
	const questions = wire.MaxPins + 20
	r := newRig(t, 1, "b1", "b2")
	c, b1 := r.coordinator(0), r.branch("b1")
	resume := make(chan struct{})
	r.relayed("b2", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if request.GetReads() != nil && prefixedTell(request, reply) != nil {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	})
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	c.stop()
	// The next one expects b1, and waits ten seconds for it.
	b1.stop()
	c = r.coordinator(0)
	c.awaitConnected("b2")

	var askers sync.WaitGroup
	var refused atomic.Int64
	for i := range questions {
		askers.Go(func() {
			if status, text := c.do("GET", fmt.Sprintf("/v1/top?wait=1m&prefix=/%d/", i), ""); status == 429 {
				refused.Add(1)
			} else if status != 200 {
				t.Errorf("question %d got %d %s", i, status, text)
			}
		})
	}
	c.awaitReady()
	early := refused.Load()
	time.Sleep(time.Second)
	close(resume)
	askers.Wait()
	if refused.Load() > early || early == questions {
		t.Errorf("of %d questions, %d were refused before the coordinator was ready and %d after", questions, early, refused.Load()-early)
	}
}

var viewScale = flag.Int("view-scale", 1, "multiplies the branches and the memory of the tests that weigh views")

// gauge returns the value of a metric that has no labels.
func (n node) gauge(name string) float64 {
	_, text := n.do("GET", "/metrics", "")
	return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindStringSubmatch(text)[1], 64))(n)
}

// engineBytes estimates from the heap's profile what is left of all that engines have
// allocated. The heap's own figure would include the branches, which share the process.
func engineBytes() int {
	runtime.GC()
	runtime.GC() // the profile lags by one collection
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*n+100)
	n, _ = runtime.MemProfile(records, false)
	isEngine := regexp.MustCompile(`treetop/internal/coordinator/(engine|schedule|plan)\.`)
	var sum float64
	for _, r := range records[:n] {
		for frames, more := runtime.CallersFrames(r.Stack()), r.InUseObjects() > 0; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			if isEngine.MatchString(frame.Function) {
				// An object is sampled with a chance that grows with its size.
				size := float64(r.InUseBytes()) / float64(r.InUseObjects())
				sum, more = sum+float64(r.InUseBytes())/-math.Expm1(-size/float64(runtime.MemProfileRate)), false
			}
		}
	}
	return int(sum)
}

// weighViews has a coordinator with some memory remember many large views. It
// returns the bytes that it counts for them, and by how much its heap has grown.
func weighViews(t *testing.T, memory int) (counted, grown int) {
	var names []string
	for i := range 4 * *viewScale {
		names = append(names, fmt.Sprint("b", i))
	}
	r, prefix := newSerialRig(t, 1, names...), "/"+strings.Repeat("a", 64)
	before := engineBytes()
	c := r.coordinator(0, func(c *coordinator.Config) { c.Memory = memory })
	for i, name := range names {
		body := []byte("key\tbytes_saved\n")
		for k := 1; k <= 4000; k++ {
			body = fmt.Appendf(body, "%s/%d\t%d\n", prefix, k, 1e8/k*(50+(k*31+i*57)%100)/100)
		}
		r.branch(name).wantReply("POST", "/v1/updates", string(body), 200, "seq")
		c.await(name, client.StateUp)
	}
	for n := 1; n <= 40; n++ {
		// The second question makes the view one that is worth keeping whole.
		for range 2 {
			if answer := c.top("k=1000&prefix=" + prefix[:n]); answer.Status != client.Exact {
				t.Fatalf("missing: %+v", answer.Missing)
			}
		}
	}
	// Upkeep goes on, and what a job holds for a moment is not a view's.
	for settled := false; !settled; {
		rounds, busy := c.gauge("treetop_upkeep_rounds_total"), c.gauge("treetop_question_bytes") > 0
		counted, grown = int(c.gauge("treetop_view_bytes")), engineBytes()-before
		settled = !busy && c.gauge("treetop_upkeep_rounds_total") == rounds
	}
	t.Logf("%v views are counted as %d KB, and the heap has grown by %d KB", c.gauge("treetop_views"), counted>>10, grown>>10)
	return counted, grown
}

// The usual rate is too coarse for engineBytes, and it may be set only once.
func init() { runtime.MemProfileRate = 16 << 10 }

func TestViewsAreCountedInFullAndKeepToTheLimitOnMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	// The limited run is first, since a stopped engine may stay in the heap for a moment.
	limit := *viewScale * 2 << 20
	t.Run("limited", func(t *testing.T) {
		if _, grown := weighViews(t, limit); grown > limit {
			t.Errorf("the limit is %d KB", limit>>10)
		}
	})
	t.Run("unlimited", func(t *testing.T) {
		// A key that a view shares with the catalogue counts in both, since either may outlive the other.
		if counted, grown := weighViews(t, 0); counted < grown || counted > 2*grown {
			t.Error("those are too far apart")
		} else if grown < limit*5/4 {
			t.Error("that is too little to have put the limit to the test")
		}
	})
}
