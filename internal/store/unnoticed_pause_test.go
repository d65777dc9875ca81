package store

import (
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// The machine is paused for three hours, which stops both of its clocks. It takes a batch, and boots before anything corrects them.
func TestAPauseThatStopsBothClocksMovesNoBatchAtTheNextBoot(t *testing.T) {
	if knownbug.Open(t, 29) {
		return
	}
	m := startMachine(t, 0)
	m.meet(0)
	m.add(0, 1)
	m.pause(3 * hour)
	m.add(4, 10)
	m.wallError.Store(0) // the next boot reads the host's clock
	m.reboot(hour)
	m.meet(0)
	for since, want := range map[int64]uint64{1: 0, 4: 10} {
		if got, err := m.value(at(since), at(since+1)); err == nil && got != want {
			t.Errorf("hour %d has %d, want %d or a refusal", since, got, want)
		}
	}
}
