//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// A missing branch is named at the newest snapshot that the coordinator knows enough about.
// In each case the coordinator has itself shown /v/new in the lead, in an exact answer, before b goes away.

// wantNewestKnownSnapshot fails if an answer counts b at an older snapshot than an earlier answer did.
func wantNewestKnownSnapshot(t *testing.T, earlier, answer *client.Answer) {
	t.Helper()
	known, got, top := earlier.Snapshots["b"], answer.Snapshots["b"], answer.Items[0]
	if got.Seq < known.Seq {
		t.Errorf("b is named at seq %d, although the coordinator has its report of seq %d, where %s has %d: now %s leads with at least %d, certain=%v, and no other key is said to have more than %v",
			got.Seq, known.Seq, earlier.Items[0].Key, earlier.Items[0].Lower, top.Key, top.Lower, top.Certain, *answer.UnlistedUpper)
	}
}

func TestAMissingBranchCountsAtANewerReportOnMoreKeys(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/old", 10)
	b.send("p", 1, "/v/old", 10)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("k=1&prefix=/v/", "exact /v/old=20")

	b.send("p", 2, "/v/new", 1_000_000)
	earlier := c.want("k=1", "exact /v/new=1000000")
	b.stop()
	c.await("b", client.StateDown)

	wantNewestKnownSnapshot(t, earlier, c.want("k=1&prefix=/v/", "incomplete b:unreachable"))
}

// Here both reports are on the very same keys. The older is for a larger k, and makes more rows certain.
func TestAMissingBranchIsNotTakenBackToAnOlderReportToMakeRowsCertain(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	var body strings.Builder
	body.WriteString("key\trequests\tbytes_saved\n")
	for i := range 20_000 {
		fmt.Fprintf(&body, "/v/%05d\t1\t%d\n", i, 10_000_000/(1+i))
	}
	a.wantReply("POST", "/v1/updates?producer=p&batch=1", body.String(), 200, "")
	b.wantReply("POST", "/v1/updates?producer=p&batch=1", body.String(), 200, "")
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	if got := c.top("k=1&prefix=/v/"); got.Status != client.Exact {
		t.Fatal(summary(got))
	}
	if got := c.top("k=1000&prefix=/v/"); got.Status != client.Exact {
		t.Fatal(summary(got))
	}

	b.send("p", 2, "/v/new", 30_000_000)
	earlier := c.want("k=1&prefix=/v/", "exact /v/new=30000000")
	b.stop()
	c.await("b", client.StateDown)

	wantNewestKnownSnapshot(t, earlier, c.want("k=1000&prefix=/v/", "incomplete b:unreachable"))
}
