package bench

import (
	"io"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// hubOfOne returns a hub whose only host is ready, and that host's bulletin.
func hubOfOne() (*hub, bulletin) {
	h := &hub{log: io.Discard, hosts: make([]remoteHost, 1), acked: make([][]int64, 1)}
	b := bulletin{Started: time.Now(), Now: time.Now(), Ready: true, Branches: []acknowledgements{{}}}
	h.take(b, time.Now())
	return h, b
}

func TestAPhaseWaitsForAHostThatIsLateWithItsFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const late = notice + notice/4
	h, b := hubOfOne()
	b.Change = 1
	began := time.Now()
	defer time.AfterFunc(late, func() { h.take(b, time.Now()) }).Stop()
	h.inflict(Conditions{Loss: .1})
	if took := time.Since(began); took < late {
		t.Errorf("the phase began after %v, and its faults after %v", took, late)
	}
}

func TestTheEndOfARunWaitsForAHostThatIsStartingAgain(t *testing.T) {
	const patience = 200 * time.Millisecond
	h, b := hubOfOne()
	h.take(bulletin{Started: b.Started.Add(time.Second), Now: time.Now()}, time.Now())
	began := time.Now()
	h.confirm(t.Context(), patience)
	if took := time.Since(began); took < patience {
		t.Errorf("the run ended after %v, before the host's branches could show what they had lost", took)
	}
}
