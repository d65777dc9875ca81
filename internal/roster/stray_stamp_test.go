package roster

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 576. The branch z was tried out with a coordinator whose folder is gone. The ledger sees just what it does in bug 511.
func TestAStrayCoordinatorsFileStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576) {
		return
	}
	stray, l := newMemoryStore().ledger(), newMemoryStore().ledger()
	setRosters(t, stray, "z")
	setRosters(t, l, "a", "a z")
	stamp, _ := stray.Stamp()
	l.Witness(Evidence{Stamp: stamp}, "z")
	check(t, l.Outdated())
}

func TestAStampThatMayBeAStrayCoordinatorsIsCalledSo(t *testing.T) {
	for edited, rosters := range [][]string{{"z"}, {"z", "y z"}} {
		stray, l := newMemoryStore().ledger(), newMemoryStore().ledger()
		setRosters(t, stray, rosters...)
		setRosters(t, l, "a", "a z")
		stamp, _ := stray.Stamp()
		l.Witness(Evidence{Stamp: stamp}, "z")
		if err := l.Outdated(); err == nil || strings.Contains(err.Error(), "stray") != (edited == 0) {
			t.Errorf("after %q: %v", rosters, err)
		}
	}
}
