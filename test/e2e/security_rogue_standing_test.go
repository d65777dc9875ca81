//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

// Each reply owes batches of new producers, and is of a new stretch that holds none of the earlier ones.
func TestDebtsAndStretchesWithoutEndFillOnlyTheRoguesOwnMark(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a := r.coordinator(0), r.branch("a")
	var lying atomic.Bool
	var lies atomic.Uint64
	r.rogue("b", func(_ *wire.Request, reply *wire.Reply) {
		if s := reply.Standing; s != nil && lying.Load() {
			s.Owed, s.Stretch, s.Held = &wire.Owed{Id: lies.Add(1), Progress: map[string]uint64{}}, rand.Uint32(), 0
			for range 100 {
				s.Owed.Progress[fmt.Sprintf("%016x%016x%016x", rand.Uint64(), rand.Uint64(), rand.Uint64())] = math.MaxInt64
			}
		}
	})
	c.await("a", client.StateUp)
	// Until its link has been tested it has 128 Kb/s.
	r.eventually(func() error {
		if c.await("b", client.StateUp).MeasuredKbps == 0 {
			return errors.New("the link has not been tested")
		}
		return nil
	})
	lying.Store(true)
	for batch := 1; lies.Load() < 40; batch++ {
		a.send("p", batch, "/a", 2000)
		if top := c.top("k=1").Items[0]; top.Key != "/a" || top.Lower != client.Count(2000*batch) {
			t.Fatalf("after batch %d the first row is %+v", batch, top)
		}
	}
	c.wantReply("GET", "/metrics", "", 200, "treetop_ledger_up 1")
	if _, marks := c.do("GET", "/debug/marks", ""); len(marks) < 100<<10 || len(marks) > 200<<10 {
		t.Errorf("the marks take %d bytes", len(marks))
	}
}
