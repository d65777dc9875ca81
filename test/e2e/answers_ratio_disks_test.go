//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// What one disk has counted says nothing of a snapshot of another. A branch that is set up anew may have
// other counters than before, and a shipper then replays each batch with those that the branch has.
// Here every request was a miss, so the hit ratio is 0 or else unknown.
func TestASnapshotIsNotHeldAgainstTheCoverageOfAnotherDisk(t *testing.T) {
	t.Parallel()
	type disk struct {
		change func(*branch.Config)
		batch  string
	}
	four := disk{func(*branch.Config) {}, allCounters + "/a\t1000\t0\t1000\t5000\n"}
	two := disk{withTwoCounters, "key\trequests\tbytes_saved\n/a\t1000\t0\n"}
	const query = "by=requests&also=misses&prefix=/a"

	// fill starts the branch on an empty disk, and sends it the one batch that it ever gets.
	fill := func(c node, d disk, replay bool) node {
		c.wipe("b1")
		b := c.branch("b1", d.change)
		if replay {
			c.eventually(b.knowsItIsBehind)
		}
		b.wantReply("POST", "/v1/updates?producer=p&batch=1", d.batch, 200, `"duplicate":false`, client.NumberingHeader, client.NumberRemembered)
		c.await("b1", client.StateUp)
		c.awaitSeq("b1", 1)
		return b
	}
	stop := func(c, b node) {
		b.stop()
		c.await("b1", client.StateDown)
	}
	check := func(t *testing.T, answer *client.Answer) {
		t.Helper()
		for _, it := range answer.Items {
			if it.HitRatio != nil && *it.HitRatio != 0 {
				t.Errorf("the answer is %s, and gives %s the hit ratio %v from a snapshot that did not count misses; partly_counted is %v",
					answer.Status, it.Key, *it.HitRatio, answer.PartlyCounted)
			}
		}
	}
	start := func(t *testing.T) node {
		c := newRig(t, 1, "a1", "b1").coordinator(0)
		c.branch("a1").post(allCounters + "/a\t1\t0\t1\t5\n")
		return c
	}

	t.Run("the new disk has fewer counters, and the branch goes away", func(t *testing.T) {
		c := start(t)
		stop(c, fill(c, four, false))
		b := fill(c, two, true)
		check(t, c.awaitTop(query, "exact /a=1001"))
		stop(c, b)
		check(t, c.want(query, "incomplete b1:unreachable"))
	})
	t.Run("the new disk has more counters, and max_age serves the old one's answer", func(t *testing.T) {
		c := start(t)
		b := fill(c, two, false)
		check(t, c.awaitTop(query, "exact /a=1001"))
		stop(c, b)
		fill(c, four, true)
		check(t, c.top(query+"&max_age=1h"))
	})
}
