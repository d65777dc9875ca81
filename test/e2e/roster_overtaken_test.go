//go:build e2e

package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The questions wait for b2 while etcd is lost and accepted. Their rounds were spent under a roster that may have been wrong.
func TestAQuestionThatAcceptRosterOvertakesIsRefusedAndTheClientAsksAgain(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.useEtcd()
	var cut atomic.Bool
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	r.branch("b2", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} }).send("p", 1, "/b", 2)
	c.awaitTop("", "exact /b=2 /a=1")
	cut.Store(true)

	var asking sync.WaitGroup
	for _, path := range []string{"/v1/top?k=5&", "/v1/item?key=/b&"} {
		asking.Go(func() {
			status, text := c.do("GET", path+"wait=1m", "")
			if status != 503 || !strings.Contains(text, "recovered") || strings.Contains(text, "accept-roster") {
				t.Errorf("%s got %d %s", path, status, text)
			}
		})
	}
	asking.Go(func() {
		got, err := c.api.Top(t.Context(), client.Question{Prefix: "/", Wait: time.Minute})
		if err != nil || summary(got) != "exact /b=2 /a=1" || got.Rounds > 3 {
			t.Errorf("the client got %+v, %v", got, err)
		}
	})
	r.eventually(func() error {
		if _, text := c.do("GET", "/v1/questions", ""); strings.Count(text, `"seconds"`) < 3 {
			return errors.New(text)
		}
		return nil
	})
	r.restoreEtcd(nil)
	c.awaitReply("/readyz", "outdated")
	c.accept()
	cut.Store(false)
	asking.Wait()
}

func TestARevocationDuringAWaitDoesNotDoubleIt(t *testing.T) {
	const wait = 8 * time.Second
	r := newRig(t, 1, "b1")
	var cut atomic.Bool
	c := r.coordinator(0)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} })
	c.awaitTop("", "exact")
	cut.Store(true)
	asked, got := time.Now(), c.askMeanwhile(wait)
	c.awaitReply("/v1/questions", `"seconds"`)
	c.wantReply("POST", "/v1/revocations", revoking("abc"), 200, "")
	if got, took := <-got, time.Since(asked); took >= 2*wait {
		t.Errorf("got %q after %v", got, took)
	}
}

func TestAQuestionThatARevocationOvertakesHasNoneOfThatMachinesCounts(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	var cut atomic.Bool
	c, b1 := r.coordinator(0), r.branch("b1")
	b1.send("p", 1, "/void", 500)
	r.branch("b2", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} }).send("p", 1, "/b", 2)
	c.awaitTop("", "exact /void=500 /b=2")
	cut.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cut.Store(false)
	asking.Go(func() {
		if status, text := c.do("GET", "/v1/top?k=5&wait=1m", ""); strings.Contains(text, "/void") {
			t.Errorf("got %d %s", status, text)
		}
	})
	c.awaitReply("/v1/questions", `"seconds"`)
	c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("b1")), 200, "")
}

// cuttableBranch starts a branch, and returns what cuts its link.
func (r *rig) cuttableBranch(name string) *atomic.Bool {
	cut := new(atomic.Bool)
	r.branch(name, func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, cut)} })
	return cut
}

// overtake makes a change while a question waits for a link that is cut. Its answer must not have /void.
func (n node) overtake(cut *atomic.Bool, change func()) {
	cut.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cut.Store(false)
	asking.Go(func() {
		if status, text := n.do("GET", "/v1/top?wait=1m", ""); strings.Contains(text, "/void") {
			n.Errorf("got %d %s", status, text)
		}
	})
	n.awaitReply("/v1/questions", `"round":1`)
	change()
}

// The coordinator has restarted, so it has the machine's report and not its serial number.
func TestAQuestionDoesNotOutliveTheReportOfAnAbsentMachine(t *testing.T) {
	t.Parallel()
	for name, bar := range map[string]func(*rig, node){
		"a forced revocation": func(r *rig, c node) { c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("b1")), 200, "") },
		"a theft":             func(r *rig, _ node) { must(pki.Rotate(r.path("pki"), true))(r) },
		"a join":              func(r *rig, c node) { c.joinAs("b1", r.path("joined.pem")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "far")
			c, b1, cut := r.coordinator(0), r.branch("b1"), r.cuttableBranch("far")
			b1.send("p", 1, "/void", 1)
			// A coordinator that stops before its survey of b1 keeps only a bound, and not the key.
			for try := 1; ; try++ {
				c.awaitTop("", "exact /void=1")
				b1.stop()
				c.stop()
				c = r.coordinator(0)
				c.await("far", client.StateUp)
				c.awaitReady()
				if _, text := c.do("GET", "/v1/top", ""); strings.Contains(text, "/void") {
					break
				} else if try == 4 {
					t.Fatal(text)
				}
				b1 = r.branch("b1")
			}
			c.overtake(cut, func() { bar(r, c) })
		})
	}
}

func TestAQuestionDoesNotOutliveASecondAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"b1", "b2"} {
		t.Run(second, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2", "far", "late")
			c := r.coordinator(0)
			r.acceptTwoLossesInAQuestion(c, c, second)
		})
	}
}

func TestAQuestionDoesNotOutliveASecondLossAcceptedElsewhere(t *testing.T) {
	r := newRig(t, 2, "b1", "b2", "far", "late")
	r.useEtcd()
	r.acceptTwoLossesInAQuestion(r.coordinator(0), r.coordinator(1), "b1")
}

// The first asking waits for far. The second waits for late, which has come meanwhile.
func (r *rig) acceptTwoLossesInAQuestion(c, secondAt node, second string) {
	far := r.cuttableBranch("far")
	lose := func(name string, b node) {
		b.stop()
		r.wipe(name)
	}
	accept := func(c node, name string) node {
		b := r.branch(name)
		c.await(name, client.StateBehind, "behind")
		must(c.api.AcceptLoss(r.Context(), name, "test"))(r)
		return b
	}
	b := r.branch("b1")
	b.send("p", 1, "/void", 1)
	c.await("far", client.StateUp)
	c.awaitReply("/v1/top", "/void")
	lose("b1", b)
	c.await("b1", client.StateDown)
	c.overtake(far, func() {
		b = accept(c, "b1")
		if second != "b1" {
			b.stop()
			b = r.branch(second)
		}
		b.send("q", 1, "/void", 1)
		late := r.cuttableBranch("late")
		c.await("late", client.StateUp)
		c.await(second, client.StateUp)
		late.Store(true)
		defer late.Store(false)
		far.Store(false)
		c.awaitReply("/v1/questions", `"asked":3,"answered":2`)
		lose(second, b)
		accept(secondAt, second)
	})
}

// Each asking takes two seconds, and meets a newly accepted loss. The shops would last for twice the time that the question is promised.
func TestAcceptedLossesDoNotPutOffAQuestionsEnd(t *testing.T) {
	var shops []string
	for i := range 24 {
		shops = append(shops, fmt.Sprint("s", i))
	}
	r := newRig(t, 1, append([]string{"far"}, shops...)...)
	c := r.coordinator(0)
	var slow atomic.Bool
	r.relayed("far", func(ctx context.Context, request *wire.Request, _ *wire.Reply) {
		if slow.Load() && request.GetReads() != nil {
			select {
			case <-time.After(2 * time.Second):
			case <-ctx.Done():
			}
		}
	})
	var running []node
	for _, name := range shops {
		b := r.branch(name)
		b.send("p", 1, "/a", 1)
		running = append(running, b)
	}
	c.awaitTop("", "exact /rogue=1000 /a=24")
	for i, name := range shops {
		running[i].stop()
		r.wipe(name)
		r.branch(name)
	}
	for _, name := range shops {
		c.await(name, client.StateBehind, "behind")
	}
	slow.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	ended := make(chan struct{})
	asking.Go(func() {
		defer close(ended)
		if status, text := c.do("GET", "/v1/top?wait=5s", ""); status != 200 && !strings.Contains(text, "a loss was accepted") {
			t.Errorf("got %d %s", status, text)
		}
	})
	for _, name := range shops {
		select {
		case <-ended:
			return
		case <-time.After(1250 * time.Millisecond):
			must(c.api.AcceptLoss(t.Context(), name, "a bad rollout"))(t)
		}
	}
	t.Error("the question lasted for as long as losses were accepted")
}
