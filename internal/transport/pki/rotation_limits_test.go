package pki

import (
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

func TestARotationAfterATheftChangesTheHashSecret(t *testing.T) {
	if knownbug.Open(t, 1365, "the thief still has") {
		return
	}
	dir := t.TempDir()
	stolen := copyOf(t, must(Init(dir)).Path(Coordinator))
	if must(Load(must(Rotate(dir, true)).Path(Coordinator))).Secret() == stolen.Secret() {
		t.Error("the thief still has the fleet's hash secret")
	}
}
