package link

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// A branch has two coordinators' addresses. While one coordinator is serviced, its name or its floating address leads to the other.
// Then it is back. The branch must find it, or that coordinator lists the branch as unreachable for good.
func TestAnAddressThatLedToTheOtherCoordinatorForAWhileIsDialledAgain(t *testing.T) {
	if knownbug.Open(t, 74) {
		return
	}
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		// These stand for one process, which keeps only its newest connection to a branch.
		detour, direct := bed.listen(1), bed.listen(2)
		bed.dial(2, func() Handler { return serveFunc(supply) })
		older, newer := bed.accept(detour), bed.accept(direct)
		time.Sleep(time.Second)
		older.Retire()
		time.Sleep(10 * time.Second)

		detour.Close()
		returned := bed.listen(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		c, err := returned.Accept(ctx)
		if err != nil {
			t.Fatalf("the coordinator has been back for an hour, and the branch has not dialled it; the other's connection has the error %v", newer.Err())
		}
		fetch(t, c, familiar())
	})
}
