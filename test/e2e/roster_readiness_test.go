//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// wipedAfterChanges starts a lone coordinator that has lost a revocation and b2. The witness b1 dials a moment later.
func (r *rig) wipedAfterChanges() node {
	c, b1 := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	must(c.api.Revoke(r.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(r)
	c.want("where=region=b", "incomplete b2:unreachable")
	c.stop()
	b1.stop()

	r.wipe("coordinator0")
	opened := must(branch.Open(r.branchConfig("b1")))(r)
	c = r.coordinator(0)
	c.awaitLoaded()
	r.run(opened.URL(), func(ctx context.Context) error {
		time.Sleep(200 * time.Millisecond)
		return opened.Run(ctx)
	})
	return c
}

func TestACoordinatorHearsItsBranchesBeforeItShowsOrChangesItsState(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(c node){
		"roster":      func(c node) { c.wantReply("GET", "/v1/roster", "", 503, "out of date") },
		"revocations": func(c node) { c.wantReply("GET", "/v1/revocations", "", 503, "out of date") },
		"edit":        func(c node) { c.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b3")), 503, "out of date") },
		"accept":      func(c node) { c.wantReply("POST", "/v1/roster/accept", "", 200, "version") },
	} {
		t.Run(name, func(t *testing.T) { call(newRig(t, 1, "b1").wipedAfterChanges()) })
	}
}

func TestAFirstStartWithNoBranchTakesAnEditAndAnInvitation(t *testing.T) {
	c := newRig(t, 1, "b1").coordinator(0)
	c.awaitLoaded()
	c.wantReply("POST", "/v1/invitations", `{"branch":"b1"}`, 200, "open")
	c.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b2")), 200, "b2")
	c.wantReply("GET", "/v1/roster", "", 200, "b2")
}

func TestACoordinatorThatRefusesQuestionsIsNotReady(t *testing.T) {
	t.Parallel()
	c := newSerialRig(t, 1, "b1").wipedAfterChanges()
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
	c.wantReply("GET", "/readyz", "", 503, "")
}

func TestALoneCoordinatorThatCannotWriteFailsNoQuestion(t *testing.T) {
	t.Parallel()
	r := newSerialRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.awaitTop("", "exact")
	// Nothing can be written under the name of a folder that is not empty.
	r.eventually(func() error { return os.MkdirAll(r.path("coordinator0/"+roster.FileName+".new/full"), 0o700) })
	b.send("p", 1, "/a", 1)
	c.wantReply("GET", "/v1/top?wait=1m", "", 200, "/a")
	c.wantUnverified("")
	// It goes in one step, since the coordinator puts its own file in place of an empty one.
	r.check(os.Rename(r.path("coordinator0/"+roster.FileName+".new"), r.path("obstacle")))
	c.awaitTop("", "exact /a=1")
}

// An answer on the later roster would have been started again, after a round that it does not count.
func TestAnEditElsewhereDoesNotStartAQuestionAgain(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	near, far := r.coordinator(0), r.coordinator(1)
	var cut atomic.Bool
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitReady()
	far.awaitTop("", "exact /a=1")
	cut.Store(true)
	got := far.askMeanwhile(time.Minute)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	far.awaitRoster("b1", "b2")
	cut.Store(false)
	if got := <-got; got != "exact /a=1" {
		t.Errorf("b2 was added after the question began, but the answer is %q", got)
	}
}

func TestAQuestionThatWaitsOutAShortCutGoesByTheNewRoster(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled, cut atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitReady()
	far.awaitTop("", "exact /a=1")
	stalled.Store(true)
	near.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b2")), 200, "b2")
	cut.Store(true)
	var ending sync.WaitGroup
	defer ending.Wait()
	ending.Go(func() {
		for text := ""; !strings.Contains(text, "seconds") && stalled.Load(); time.Sleep(20 * time.Millisecond) {
			_, text = far.do("GET", "/v1/questions", "")
		}
		stalled.Store(false)
	})
	defer stalled.Store(false)
	if got := must(far.api.Top(t.Context(), client.Question{Wait: 5 * time.Second}))(t); got.Unverified != nil || got.RosterVersion != 2 {
		t.Errorf("the answer is of roster version %d, and unverified=%v", got.RosterVersion, got.Unverified)
	}
}

func TestEditsAtBothCoordinatorsAndRestartsFailNoQuestionAndNeedNobody(t *testing.T) {
	r := newRig(t, 3, "b1")
	r.useEtcd()
	r.branch("b1").send("p", 1, "/a", 1)
	asked := r.coordinator(2)
	asked.awaitTop("", "exact /a=1")
	for life := range 2 {
		var editing sync.WaitGroup
		editors := []node{r.coordinator(0), r.coordinator(1)}
		for i, c := range editors {
			c.awaitReady()
			editing.Go(func() {
				for edit := range 8 {
					text := fmt.Sprintf("name,kbps,edit\nb1,100000,e%d-%d-%d\n", life, i, edit)
					if status, reply := c.do("PUT", "/v1/roster?overwrite=true", text); status != 200 {
						t.Errorf("an edit got %d %s", status, reply)
					}
				}
			})
		}
		var edited atomic.Bool
		go func() { editing.Wait(); edited.Store(true) }()
		for !edited.Load() {
			if status, reply := asked.do("GET", "/v1/top?wait=1m", ""); status != 200 {
				t.Errorf("a question got %d %s", status, reply)
			}
		}
		editors[0].stop()
		editors[1].stop()
	}
	asked.want("", "exact /a=1")
}

func TestACoordinatorWithEtcdStartsAndAnswersOnADiskThatTakesNoWrite(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"lately": 0, "for ten minutes": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.useEtcd()
			c, b1 := r.coordinator(0), r.branch("b1")
			b1.send("p", 1, "/a", 1)
			c.awaitTop("", "exact /a=1")
			// Nothing can be written under the name of a folder that is not empty.
			r.eventually(func() error { return os.MkdirAll(r.path("coordinator0/fleet.db.new/full"), 0o700) })
			b1.send("p", 2, "/a", 1)
			c.want("", "exact /a=2")
			c.stop()
			r.check(os.Chtimes(r.path("coordinator0/fleet.db"), time.Time{}, time.Now().Add(-age)))
			r.coordinator(0).awaitTop("", "exact /a=2")
		})
	}
}
