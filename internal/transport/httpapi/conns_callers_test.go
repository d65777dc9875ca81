package httpapi

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The test measures the heap, so it runs alone.
func TestTheConnectionsOfOneTokenTakeBoundedMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	var bloated strings.Builder
	for i := 0; bloated.Len() < 60<<10; i++ {
		fmt.Fprintf(&bloated, "%x:\n", i)
	}
	long := strings.Repeat("x", 240<<10)
	for name, flood := range map[string]struct {
		count int
		// If again is set, each connection has had a reply before.
		again      bool
		line, rest string
	}{
		"swollen headers":                      {300, false, "GET /slow", bloated.String() + "\r\n"},
		"a next request that is never whole":   {300, true, "GET /slow", bloated.String()},
		"long targets, and replies never read": {1200, false, "GET /metrics?" + long, "\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, false, func(t *testing.T, n *pipeNet) {
				early := n.dial(1)
				send(early, n.request("GET /slow")+"\r\n")
				before, text := liveMegabytes(), n.request(flood.line)+flood.rest
				for range flood.count {
					c := n.dial(1)
					if flood.again {
						send(c, n.request("GET /healthz")+"\r\n")
						_, err := io.Copy(io.Discard, n.wantOK(c).Body)
						check(t, err)
					}
					send(c, text)
				}
				grown := liveMegabytes() - before
				t.Logf("they take %d MB", grown)
				if grown > (knownLimit/2+anonymousLimit)>>20 {
					t.Error("that is over the limit")
				}
				late := n.dial(2)
				send(late, n.request("GET /slow")+"\r\n")
				n.wantOK(early)
				n.wantOK(late)
			})
		})
	}
}

func TestACallerThatHasSpentItsPartLeavesRoomForOthers(t *testing.T) {
	simulate(t, false, func(t *testing.T, n *pipeNet) {
		l := n.listener
		open := func() *conn { return l.newConn(n.dial(1)) }
		greedy, other := open(), open()
		greedy.setKnown("greedy", knownLimit/2)
		other.setKnown("other", knownLimit/4)
		if greedy.cost != 0 || other.cost != 0 {
			t.Error("a caller within its part may be evicted")
		}
		greedy.Close()
		other.Close()
		synctest.Wait()
		if l.knownSpent != 0 || len(l.callers) != 0 {
			t.Errorf("%d bytes are still counted, for %v", l.knownSpent, l.callers)
		}
	})
}

// Its token has been shown, and whoever reads a body bounds it.
func TestACallerThatHasSpentItsPartCanStillSendALargeBody(t *testing.T) {
	t.Parallel()
	simulate(t, false, func(t *testing.T, n *pipeNet) {
		crowd := n.listener.newConn(n.dial(1))
		crowd.setKnown("honest", knownLimit/2)
		waiting, sender := n.dial(1), n.dial(1)
		send(waiting, n.request("GET /slow")+"\r\n")
		const size = 4 << 20
		send(sender, fmt.Sprint(n.request("POST /slow"), "Content-Length: ", size, "\r\n\r\n", strings.Repeat("x", size)))
		n.wantOK(waiting)
		_, err := io.Copy(io.Discard, n.wantOK(sender).Body)
		check(t, err)

		// The next request has shown nothing yet.
		before := n.spentNow()
		send(sender, "GET /"+strings.Repeat("x", 1000))
		if grown := n.spentNow() - before; grown < 1000*byteCost {
			t.Errorf("its head is charged %d bytes", grown)
		}
	})
}

func (n *pipeNet) spentNow() int {
	synctest.Wait()
	n.listener.mu.Lock()
	defer n.listener.mu.Unlock()
	return n.listener.spent
}
