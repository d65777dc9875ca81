package pki

import (
	"crypto/ed25519"
	"os"
	"testing"
	"time"
)

// It cannot open a later stamp until it has the newest identity, and so must not answer until then.
func TestACoordinatorFromBeforeARotationThatKeptNoKeyIsShownThat(t *testing.T) {
	dir := t.TempDir()
	restored := copyOf(t, must(Init(dir)).Path(Coordinator))
	rotateKeepingNoKey(dir)
	newest := must(Load(rotateKeepingNoKey(dir).Path(Coordinator)))
	sealed := newest.Seal([]byte("stamp"))
	restored.ShowSuccessor(newest.Successors()[restored.Authority()])
	if !restored.MissedRotation() {
		t.Fatal("the restored coordinator notices nothing")
	}
	must(0, os.Rename(newest.Path(), restored.Path()))
	if _, _, opens := restored.Unseal(sealed); !opens || restored.MissedRotation() {
		t.Error("the newest identity does not mend it")
	}
}

func TestNothingThatANodeHoldsPassesForASuccessor(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	a := must(Init(dir))
	must(Init(other))
	for range 2 {
		hq := must(Load(a.Path(Coordinator)))
		b := hq.latest()
		forged := must(sign(authorityTemplate(), b.issuer, b.key.Public().(ed25519.PublicKey), b.issuerKey))
		for _, cert := range append(b.shortcuts, b.authority, b.issuer, b.cert, forged, must(Rotate(other, false)).cert) {
			hq.ShowSuccessor(cert.Raw)
			if hq.MissedRotation() {
				t.Fatalf("%s passes", cert.Subject)
			}
		}
		a = must(Rotate(dir, false))
	}
}

func TestAnIdentityIssuedAfterATheftShowsTheRotation(t *testing.T) {
	dir := t.TempDir()
	restored := copyOf(t, must(Init(dir)).Path(Coordinator))
	issued := branch(must(Rotate(dir, true)), "shop", time.Hour)
	restored.ShowSuccessor(issued.Successors()[restored.Authority()])
	if !restored.MissedRotation() {
		t.Error("the restored coordinator notices nothing")
	}
}

func TestAnIssuedIdentityStopsOnlyTheCoordinatorsThatTrustAStolenAuthority(t *testing.T) {
	dir := t.TempDir()
	a := must(Init(dir))
	var restored []*Identity
	for _, stolen := range []bool{false, true, true, false, false} {
		restored = append(restored, copyOf(t, a.Path(Coordinator)))
		a = must(Rotate(dir, stolen))
	}
	issued := branch(a, "shop", time.Hour)
	for i, hq := range restored {
		hq.ShowSuccessor(issued.Successors()[hq.Authority()])
		if hq.MissedRotation() != (i < 3) {
			t.Errorf("after %d rotations, a coordinator is stopped: %v", i, hq.MissedRotation())
		}
	}
}
