//go:build e2e

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// One branch is started with a retention that is not the fleet's: 35 hours. The coordinator refuses to count it,
// and advises to give both the same. docs/guide/operating.md says that a difference "leaves each branch out of answers
// until it and the coordinators agree again". So once the flag is put right, the branch starts and has all that it had.
func TestARetentionThatTheFleetRefusesForgetsNothing(t *testing.T) {
	t.Parallel()
	for _, fleets := range []time.Duration{0, 35 * day} {
		t.Run(fmt.Sprint("the fleet's is ", fleets), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.retention = fleets
			r.setHour(0)
			c, b := r.coordinator(0), r.branch("b1")
			b.send("p", 1, "/last-week", 1000)
			c.await("b1", client.StateUp)
			r.setHour(7 * 24)
			b.send("p", 2, "/today", 1)
			c.want("", "exact /last-week=1000 /today=1")
			b.stop()
			c.await("b1", client.StateDown)

			mistaken := r.branchConfig("b1")
			mistaken.Retention = 35 * time.Hour
			if opened, err := branch.Open(mistaken); err == nil { // refusing to start would do too
				b = r.run(opened.URL(), opened.Run)
				c.await("b1", client.StateDown, "settings_differ")
				b.send("p", 3, "/empty", 0)
				b.stop()
			}

			opened, err := branch.Open(r.branchConfig("b1"))
			if err != nil {
				t.Fatalf("with the fleet's retention the branch does not start: %v", err)
			}
			r.run(opened.URL(), opened.Run)
			c.await("b1", client.StateUp)
			c.want("", "exact /last-week=1000 /today=1")
		})
	}
}
