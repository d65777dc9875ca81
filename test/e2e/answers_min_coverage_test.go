//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

//test:fleet
func TestIncompleteAnswersCarryTheFleetsMinCoverageAndWhatEachMissingBranchCovers(t *testing.T) {
	r := newRig(t, 1, "here", "never", "went")
	// The branch goes half way through the window.
	r.clock.Store(time.Now().Truncate(time.Hour).Add(90 * time.Minute).Unix())
	c, went := r.coordinator(0), r.branch("went")
	r.branch("here").send("p", 1, "/a", 1)
	went.send("p", 1, "/a", 10)
	c.awaitReady()
	c.wantReply("PUT", "/v1/settings", `{"min_coverage": "99"}`, 400, "with its sign")
	must(c.api.SetSettings(t.Context(), client.Settings{MinCoverage: "30%"}))(t)
	c.await("here", client.StateUp)
	c.await("went", client.StateUp)
	since := "since=" + r.now().Add(-30*time.Minute).UTC().Format(time.RFC3339)
	c.awaitReply("/v1/top?"+since, `"lower":"11"`)
	went.stop()
	c.await("went", client.StateDown)
	r.clock.Add(30 * 60)

	a := c.top(since)
	if a.Status != client.Incomplete || a.MinCoverage != "30%" || len(a.Missing) != 2 {
		t.Fatalf("the answer is %s, with min-coverage %q", summary(a), a.MinCoverage)
	}
	for i, want := range []float64{0, 0.5} {
		if got := *a.Missing[i].WindowShare; got < want-0.05 || got > want+0.05 {
			t.Errorf("%s covers %v of the window, want %v", a.Missing[i].Branch, got, want)
		}
	}
	for _, path := range []string{"/v1/item?key=/a", "/v1/traffic", "/v1/history?points=1"} {
		c.wantReply("GET", path, "", 200, `"min_coverage":"30%"`)
	}
}
