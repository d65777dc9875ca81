//go:build e2e

package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
)

// A branch loses its disk. While its link is down, a producer asks it for the expected batch and replays from there,
// so the branch is never shown a gap. The coordinator has counted those batches in their own hours. Afterwards
// a window may be refused, but no batch may leave its hour, or count in a second one.
func TestAReplayThatShowsNoGapMovesNoBatchToAnotherWindow(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "restored"} {
		t.Run(disk, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setHour(0)
			c, b := r.coordinator(0), r.branch("b1")
			keys, backup := []string{"/first", "/second", "/third"}, ""
			for i, key := range keys {
				r.setHour(i)
				b.send("p", i+1, key, 1)
				if i == 0 {
					_, backup = b.do("GET", "/v1/backup", "")
				}
			}
			c.awaitSeq("b1", 3)
			c.want(window(2, 3), "exact /third=1")
			b.stop()
			c.await("b1", client.StateDown)
			r.wipe("b1")
			if disk == "restored" {
				must(store.Restore(vfs.Default, r.path("b1"), strings.NewReader(backup)))(t)
			}

			b = r.branch("b1", func(c *branch.Config) { c.Coordinators = nil })
			var next struct {
				Batch int `json:"expected_batch"`
			}
			_, text := b.do("GET", "/v1/producers/p", "")
			r.check(json.Unmarshal([]byte(text), &next))
			for n := next.Batch; n <= len(keys); n++ {
				r.setHour(3 + n) // the last is replayed in hour 6
				b.send("p", n, keys[n-1], 1)
			}
			b.stop()

			b = r.branch("b1")
			c.await("b1", client.StateBehind, "behind") // nothing has shown this process that the replay is over
			b.wantReply("POST", "/v1/updates?producer=p&batch=4", "key\trequests\n", 200, "", client.NewBatchHeader, "true")
			c.await("b1", client.StateUp)
			c.want("", "exact /first=1 /second=1 /third=1")
			for query, truth := range map[string]string{window(2, 3): "exact /third=1", window(6, 7): "exact"} {
				if answer := c.top(query); answer.Status == "exact" && summary(answer) != truth {
					t.Errorf("%s: got %q, want %q or an incomplete answer", query, summary(answer), truth)
				}
			}
		})
	}
}
