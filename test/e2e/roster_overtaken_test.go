//go:build e2e

package e2e

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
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
