package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// One page is held up for three quarters of the wait, which leaves time for the rest.
func TestASlowListIsNotGivenUpBeforeTheWaitHasEnded(t *testing.T) {
	if knownbug.Open(t, 2160, "gave up after") {
		return
	}
	w, page := flatWorld(), 0
	w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) time.Duration {
		if ask.Paged {
			page++
			if page == 2 {
				return 75 * time.Second
			}
		}
		return 0
	}
	q := &Question{K: 3, TPUT: true, Alpha: 0.5, Wait: 100 * time.Second}
	if a, took := w.await(t, q); len(a.Missing) > 0 && took < q.Wait {
		t.Errorf("it gave up after %v of a wait of %v: %+v", took, q.Wait, a.Missing)
	}
}
