package link

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// A branch pauses for at most 10 s between dials. A coordinator that starts relies on that: after 10 s, and 2 s in
// which no branch has arrived, it is ready, and lists the healthy branches that have yet to dial as unreachable.
func TestABranchIsBackSoonAfterALongOutageOfItsCoordinator(t *testing.T) {
	if knownbug.Open(t, 85) {
		return
	}
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		bed.accept(l)
		var longest time.Duration
		for i := range 200 {
			time.Sleep(10 * time.Second)
			l.Close()
			time.Sleep(2*time.Minute + time.Duration(i)*100*time.Millisecond)
			l = bed.listen(1)
			back := time.Now()
			bed.accept(l)
			longest = max(longest, time.Since(back))
		}
		if longest > 13*time.Second {
			t.Errorf("the branch connected up to %v after its coordinator was back", longest.Round(100*time.Millisecond))
		}
	})
}
