package engine

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// None of the askers has been seen before, so the outbox learns which of them reads only by giving each its turn.
func TestANewAskerIsAnsweredDuringACrowdsFirstTurn(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 51) {
		return
	}
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.pester(12, 900*time.Millisecond, time.Hour)
		time.Sleep(100 * time.Millisecond)
		if err := c.ask("newcomer", 50*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}
