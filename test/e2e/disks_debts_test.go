//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// No coordinator saw the lost batches. A gap shows the loss, and the disk goes back again before any replay.
func TestALossThatOnlyAGapHasShownOutlivesTheDisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := lostAboveTheMark(r)
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	c.want("", "incomplete b1:behind")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("b1", "old")
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("the coordinator has listed b1 as behind, and nothing was replayed or accepted since, but the answer is %q", summary(answer))
	}
}

// awaitInMark waits, without asking a question, until a coordinator's marks have some text.
func (n node) awaitInMark(text string) {
	n.Helper()
	n.eventually(func() error {
		if _, marks := n.do("GET", "/debug/marks", ""); !strings.Contains(strings.ReplaceAll(marks, " ", ""), text) {
			return fmt.Errorf("the marks lack %s: %s", text, marks)
		}
		return nil
	})
}

// goBackAgain stops b1, and puts back the disk that lostAboveTheMark kept.
func goBackAgain(c, b node) {
	b.stop()
	c.await("b1", client.StateDown)
	c.copyDir("b1", "old")
}

func TestADebtOfAProducerThatNoDiskKnowsOutlivesTheDiskAndTheCoordinator(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := lostAboveTheMark(r)
	b.wantReply("POST", "/v1/updates?producer=late&batch=2", emptyBatchAboveTheMark, 409, `"expected_batch":1`)
	c.awaitInMark(`"late":1`)
	goBackAgain(c, b)
	c.stop()

	c, b = r.coordinator(0), r.branch("b1")
	r.eventually(b.owes("late"))
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	b.send("q", 2, "/b", 1000)
	c.want("", "incomplete b1:behind")
	b.send("late", 1, "/c", 5)
	c.awaitTop("", "exact /b=1001 /a=21 /c=5")
}

// The producer has been told where to resume, so the second disk sees no gap.
func TestAReplayIntoAnotherOldDiskDoesNotHideTheLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := lostAboveTheMark(r)
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	c.awaitInMark(`"p":3`)
	goBackAgain(c, b)
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	b.stop()

	b = r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	c.want("", "incomplete b1:behind")
	b.send("q", 2, "/b", 1000)
	c.want("", "incomplete b1:behind") // this process has not heard that p's replay had ended
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 200, "", client.NewBatchHeader, "true")
	c.awaitTop("", "exact /b=1001 /a=21")
}

// q starts from 0, so its lost batch is gone for good. Only the disk that it asked knows that.
func TestAForgetfulProducerOutlivesTheDisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := lostAboveTheMark(r)
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	request := must(http.NewRequest("POST", b.url+"/v1/updates?producer=q&batch=2", strings.NewReader(emptyBatchAboveTheMark)))(t)
	request.Header, request.Close = http.Header{"Content-Type": {"text/tab-separated-values"}, client.NumberingHeader: {client.NumberAsked}}, true
	r.check(must(http.DefaultClient.Do(request))(t).Body.Close())
	c.awaitInMark("~forgetful")
	goBackAgain(c, b)

	b = r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 10)
	b.wantReply("POST", "/v1/updates?producer=q&batch=2", emptyBatchAboveTheMark, 200, "")
	c.want("", "incomplete b1:behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
	c.awaitTop("", "exact /a=21 /b=1")
}

// One coordinator is down while the loss is accepted, and comes back with the debt in its mark.
func TestOneAcceptanceEndsAMistakenGapAtEveryCoordinator(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	first, second, b := r.coordinator(0), r.coordinator(1), r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.wantReply("POST", "/v1/updates?producer=typo&batch=100", emptyBatchAboveTheMark, 409, `"expected_batch":1`)
	first.await("b1", client.StateBehind, "behind")
	first.awaitInMark(`"typo":99`)
	second.awaitInMark(`"typo":99`)
	second.stop()
	must(first.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
	first.awaitTop("", "exact /a=1")
	b.stop()
	r.branch("b1")
	r.coordinator(1).awaitTop("", "exact /a=1")
	first.awaitTop("", "exact /a=1")
}

// The note beside the identity shows the loss before the gap does. The second disk has no note, and sees no gap.
func TestAGapInADebtOfTheNoteSpoilsTheWindowsOfAnotherDisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	cut := func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} }
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", noted)
	b.send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	r.setHour(1)
	b = r.branch("b1", noted, cut)
	b.send("p", 2, "/b", 1000)
	b.stop()

	r.setHour(2)
	r.copyDir("b1", "old")
	b = r.branch("b1", noted, cut)
	b.wantReply("POST", "/v1/updates?producer=p&batch=3", "key\trequests\n", 409, `"expected_batch":2`)
	b.stop()
	b = r.branch("b1", noted)
	c.awaitInMark(`"p":2`)
	goBackAgain(c, b)

	b = r.branch("b1", cut)
	b.send("p", 2, "/b", 1000)
	b.stop()
	b = r.branch("b1")
	b.wantReply("POST", "/v1/updates?producer=p&batch=3", "key\trequests\n", 200, "", client.NewBatchHeader, "true")
	c.awaitTop("", "exact /b=1000 /a=1")
	c.want(window(1, 2), "incomplete b1:behind")
}
