//go:build e2e

package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

func TestAStandingAnswerEndsWithAnAcceptedLoss(t *testing.T) {
	r := newRig(t, 1, "b")
	b := r.branch("b")
	b.send("p", 1, "/lost", 500)
	c := r.coordinator(0, r.standing("hot k=2&wait=1m"), func(c *coordinator.Config) { c.StandingEvery = time.Hour })
	c.awaitStanding("exact /lost=500")
	b.stop()
	r.wipe("b")
	r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	c.wantReply("GET", "/v1/standing/hot", "", http.StatusOK, `"items":[]`)
	if kept, err := c.api.StandingAnswer(t.Context(), "hot"); err == nil && len(kept.Items) > 0 {
		t.Errorf("the answer is still %s", summary(kept))
	}
	c.awaitStanding("exact")
}

func TestALookupHasTheCounterThatItNamesAndIsCounted(t *testing.T) {
	r := newRig(t, 1, "b")
	r.branch("b").send("", 0, "/a", 1)
	c := r.coordinator(0)
	c.await("b", client.StateUp)
	found := must(c.api.Item(t.Context(), "/a", client.Question{By: "errors_5xx", Wait: time.Minute}))(t)
	history := must(c.api.History(t.Context(), client.HistoryQuestion{Key: "/a", Also: "errors_5xx", Points: 2, Wait: time.Minute}))(t)
	for _, counts := range []map[string]client.Count{found.Lower, history.Points[1].Lower} {
		if _, has := counts["errors_5xx"]; !has {
			t.Errorf("got %v", counts)
		}
	}
	c.wantReply("GET", "/metrics", "", http.StatusOK, `treetop_questions_total{outcome="exact"} 2`)
}

func TestAnUnverifiedRosterRefusesNoQuestionForGood(t *testing.T) {
	r := newRig(t, 2, "b")
	r.branch("b")
	near, far, cut := r.twoWithOneLineToEtcd()
	far.awaitReady()
	far.wantReply("GET", "/v1/top?where=name=new", "", http.StatusBadRequest, "no branch")
	cut()
	r.eventually(func() error {
		if must(far.api.Branches(t.Context()))(t).Unverified == nil {
			return errors.New("the list of branches has no mark")
		}
		return nil
	})
	far.wantReply("GET", "/v1/top?where=name=new", "", http.StatusBadRequest, `"unverified":true`)
	must(near.api.SetRoster(t.Context(), rosterOf("b", "new"), client.RosterEdit{}))(t)
	both := must(client.New(client.Config{Servers: []string{far.url, near.url}}))(t)
	defer both.Close()
	if a := must(both.Top(t.Context(), client.Question{Where: []string{"name=new"}}))(t); a.Branches != 1 {
		t.Errorf("got %s", summary(a))
	}
}

func TestAHeaderThatIsTrueOrFalseIsUnderstoodOrRefused(t *testing.T) {
	r := newRig(t, 1, "b")
	b, c := r.branch("b"), r.coordinator(0)
	const body = `{"updates":[{"key":"/a","bytes_saved":1}]}`
	b.wantReply("POST", "/v1/updates", body, http.StatusBadRequest, "true or false", "Content-Type", "application/json", client.LacksKeysHeader, "yes")
	b.wantReply("POST", "/v1/updates", body, http.StatusOK, "", "Content-Type", "application/json", client.LacksKeysHeader, "True")
	if a := c.top("k=1"); len(a.Missing) != 1 || !a.Missing[0].Full {
		t.Errorf("got %s", summary(a))
	}
}
