package fleet

import (
	"maps"
	"testing"
	"time"
)

// A puppet's hello, like an earlier build's, does not say how long it has run.
func TestABranchOfAnEarlierBuildIsSteadyOnlyIfItWasConnectedAtTheLastRead(t *testing.T) {
	r := newRig(t, 2)
	r.connect("b0000", 1, r.config.Hello)
	must(0, r.ledger.Reread(t.Context()))
	r.connect("b0001", 1, r.config.Hello)
	stamp, _ := r.ledger.Stamp()
	if all, steady := r.Concurring(time.Time{}, stamp, false); len(all) != 2 || !maps.Equal(steady, map[string]bool{"b0000": true}) {
		t.Errorf("%v concur, and %v are steady", all, steady)
	}
}
