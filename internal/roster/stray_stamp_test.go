package roster

import (
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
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
