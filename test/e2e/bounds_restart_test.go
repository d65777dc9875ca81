//go:build e2e

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// "A missing branch is bounded by its own report, and by none older than the one that the same question last used."
// An upgrade restarts each coordinator, and does so cleanly.
func TestAMissingBranchDoesNotGoBackToAnOlderReportAtACleanRestart(t *testing.T) {
	r := newRigWithLongRoster(t)
	c, a, b := r.coordinator(0), r.branch("xa"), r.branch("xb")
	a.send("p", 1, "/v/old", 10)
	b.send("p", 1, "/v/old", 10)
	c.await("xa", client.StateUp)
	c.await("xb", client.StateUp)
	question := "k=1&where=region=x&since=" + time.Now().UTC().Truncate(24*time.Hour).Format(time.RFC3339)
	c.want(question, "exact /v/old=20")
	time.Sleep(3 * time.Second)

	b.send("p", 2, "/v/new", 1_000_000)
	used := c.want(question, "exact /v/new=1000000").Snapshots["xb"]
	b.stop()
	time.Sleep(time.Second)
	c.stop()

	c = r.coordinator(0)
	c.await("xa", client.StateUp)
	answer := c.want(question, "incomplete xb:unreachable")
	if got, bounded := answer.Snapshots["xb"]; bounded && got.Seq < used.Seq {
		top := answer.Items[0]
		t.Errorf("xb is counted at seq %d, although this question last had it at seq %d, with /v/new at 1000000: %s is certain=%v, and no other key is said to have more than %d",
			got.Seq, used.Seq, top.Key, top.Certain, *answer.UnlistedUpper)
	}
}

// newRigWithLongRoster has xa, xb and 200 more.
// The longer the roster, the longer a view goes unsaved: 40 s here, and 8 minutes with 2,400 branches.
func newRigWithLongRoster(t *testing.T) *rig {
	names := []string{"xa", "xb"}
	for i := range 200 {
		names = append(names, fmt.Sprint("f", i))
	}
	return newRig(t, 1, names...)
}
