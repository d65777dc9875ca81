package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

const witnessed = "message"

// wantTestimonyHeard has a coordinator miss some rotations. Branches that were issued, renewed and perhaps joined since then show it a new seal.
func wantTestimonyHeard(t *testing.T, rotations int, joined bool) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		authority := must(Init(dir))
		old, renewed := copyOf(t, authority.Path(Coordinator)), copyOf(t, must(authority.Issue("b0", time.Hour)))
		hq, away := must(Load(authority.Path(Coordinator))), copyOf(t, renewed.path)
		for range rotations {
			authority = must(Rotate(dir, false))
			must(0, renew(renewed, hq, ""))
		}
		must(0, renew(away, hq, ""))
		must(0, renew(away, hq, ""))
		branches := []*Identity{must(Load(renewed.path)), away, branch(authority, "b1", time.Hour)}
		if joined {
			branches = append(branches, join(t, hq, "b2", ""))
		}
		for _, b := range branches {
			refusal := connect(b, old)
			wantError(t, "a dial", refusal, ErrMissedRotation.Error())
			shown, config := b.Testimony(hq.Seal([]byte(witnessed)), refusal)
			must(handshake(old.ApplicationTLS(), config))
			if got, by, _ := old.Unseal(shown, len(witnessed)); string(got) != witnessed || by != (Sealer{Authority: old.Authority()}) {
				t.Errorf("after %d rotations, the seal of %s opens as %q by %+v", rotations, b.Name(), got, by)
			}
		}
	})
}

// Bug 297.
func TestASealOpensAtACoordinatorThatHasMissedRotations(t *testing.T) {
	for rotations := 1; rotations <= 5; rotations++ {
		wantTestimonyHeard(t, rotations, true)
	}
	wantTestimonyHeard(t, 6, false)
	wantTestimonyHeard(t, 16, false)
}

func TestASealOpensAtACoordinatorThatHasMissedSixRotations(t *testing.T) {
	wantTestimonyHeard(t, 6, true)
	wantTestimonyHeard(t, 16, true)
}

func TestASealOpensAtACoordinatorThatHasMissedSeventeenRotations(t *testing.T) {
	if knownbug.Open(t, 297) {
		return
	}
	wantTestimonyHeard(t, 17, false)
}

// A branch of an earlier build keeps four earlier authorities, and can show no more until it has been upgraded and has renewed.
func TestASealOpensWithTheBundleOfAnEarlierBuild(t *testing.T) {
	if knownbug.Open(t, 297) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		authority := must(Init(dir))
		old := copyOf(t, authority.Path(Coordinator))
		for range 6 {
			authority = must(Rotate(dir, false))
		}
		written := branch(authority, "b0", time.Hour).latest()
		written.earlier = written.earlier[:usualEarlier]
		b := newIdentity("", written)
		shown, _ := b.Testimony(must(Load(authority.Path(Coordinator))).Seal([]byte(witnessed)), connect(b, old))
		if _, _, ok := old.Unseal(shown, len(witnessed)); !ok {
			t.Error("the seal does not open")
		}
	})
}

// A coordinator of an earlier build reads a seal with at most five authorities.
func TestATestimonyIsLongOnlyForACoordinatorThatNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		authority := must(Init(dir))
		var olds []*Identity
		for range 20 {
			olds = append(olds, copyOf(t, authority.Path(Coordinator)))
			authority = must(Rotate(dir, false))
		}
		b := branch(authority, "b0", time.Hour)
		for missed, want := range map[int]int{1: 5, 5: 5, 6: 6, 16: 16, 17: 5} {
			shown, _ := b.Testimony(nil, connect(b, olds[len(olds)-missed]))
			if got := len(must(x509.ParseCertificates(shown))); got != want {
				t.Errorf("one that has missed %d rotations is shown %d authorities, want %d", missed, got, want)
			}
		}
	})
}

func TestOnlyAnAuthoritysKeyCanLeadToALaterSeal(t *testing.T) {
	dir := t.TempDir()
	first := must(Init(dir))
	hq, b0 := must(Load(first.Path(Coordinator))), branch(first, "b0", time.Hour).latest()
	// forge makes a successor of parent, and a seal under that.
	forge := func(parent *x509.Certificate, key ed25519.PrivateKey, between ...byte) []byte {
		thief := &Authority{t.TempDir(), bundle{key: newKey(), secret: first.secret}}
		thief.cert = must(sign(authorityTemplate(), parent, thief.key.Public().(ed25519.PublicKey), key))
		return slices.Concat(must(Load(must(thief.issueCoordinator(time.Hour)))).Seal([]byte(witnessed)), thief.cert.Raw, between)
	}
	held, namesake := hq.latest(), *first.cert
	namesake.PublicKey = b0.key.Public()
	for key, sealed := range map[string][]byte{
		"the issuer's":      forge(held.issuer, held.issuerKey, held.issuer.Raw...),
		"the coordinators'": forge(held.cert, held.key, held.cert.Raw...),
		"a branch's":        forge(b0.cert, b0.key, b0.cert.Raw...),
		"a namesake's":      forge(&namesake, b0.key),
	} {
		if _, _, ok := hq.Unseal(sealed, len(witnessed)); ok {
			t.Errorf("%s key has made a seal under a successor", key)
		}
	}
	must(Rotate(dir, true))
	if _, by, ok := hq.Unseal(forge(first.cert, first.key), len(witnessed)); !ok || by != (Sealer{first.cert.Subject.CommonName, true}) {
		t.Errorf("a thief's successor of a stolen authority passes for %+v, %t", by, ok)
	}
}
