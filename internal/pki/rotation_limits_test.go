package pki

import (
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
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

func TestAStampOpensAtACoordinatorFromBeforeARotationThatKeptNoKey(t *testing.T) {
	if knownbug.Open(t, 1366, "cannot open") {
		return
	}
	dir := t.TempDir()
	restored := copyOf(t, must(Init(dir)).Path(Coordinator))
	sealed := must(Load(rotateKeepingNoKey(dir).Path(Coordinator))).Seal([]byte("stamp"))
	if _, _, ok := restored.Unseal(sealed); !ok {
		t.Error("the restored coordinator cannot open what a witness shows")
	}
}
