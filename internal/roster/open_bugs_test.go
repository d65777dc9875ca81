package roster

import (
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAStrayCoordinatorsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	fleet, trial := live(t, newMemoryStore(), "a"), live(t, newMemoryStore(), "b")
	show(fleet, trial)
	if err := fleet.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}

func TestAThiefsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	l := live(t, newMemoryStore(), "a")
	forge(l, 1, "first", true)
	if err := l.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}
