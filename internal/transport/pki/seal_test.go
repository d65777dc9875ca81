package pki

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestOnlyACoordinatorsSealOpens(t *testing.T) {
	dir, otherDir := t.TempDir(), t.TempDir()
	load := func(path string, err error) *Identity {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		id, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	coordinator := func(a *Authority, err error) *Identity {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return load(a.Path(Coordinator), nil)
	}
	const message = "message"
	want := func(what string, id *Identity, sealed []byte, opens, stolen bool) {
		t.Helper()
		if got, by, ok := id.Unseal(sealed); ok != opens || by.Stolen != stolen || ok && string(got) != message {
			t.Errorf("%s: got %q, %t, %+v", what, got, ok, by)
		}
	}
	authority, err := Init(dir)
	first := coordinator(authority, err)
	sealed := first.Seal([]byte(message))
	want("its own", first, sealed, true, false)
	want("changed", first, bytes.Replace(sealed, []byte(message), []byte("Message"), 1), false, false)
	held := first.latest()
	signature := ed25519.Sign(held.key, slices.Concat([]byte("treetop seal 1\x00"), make([]byte, 96)))
	if got, _, ok := first.Unseal(slices.Concat(make([]byte, 96), signature, held.cert.Raw)); !ok || len(got) != 96 {
		t.Errorf("format 1: got %q, %t", got, ok)
	}
	for n := range len(sealed) {
		want("a beginning", first, sealed[:n], false, false)
	}
	want("cut", first, sealed[:20], false, false)
	want("a branch's", first, load(authority.Issue("b1", DefaultLifetime)).Seal([]byte(message)), false, false)
	want("another fleet's", first, coordinator(Init(otherDir)).Seal([]byte(message)), false, false)
	want("after a renewal", load(authority.IssueCoordinator(DefaultLifetime)), sealed, true, false)
	want("after a rotation", coordinator(Rotate(dir, false)), sealed, true, false)
	want("after a theft", coordinator(Rotate(dir, true)), sealed, true, true)
}

func TestASealOpensAtACoordinatorThatHasMissedAnyNumberOfRotations(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	authority := must(Init(dir))
	var olds []*Identity
	for range 20 {
		olds = append(olds, copyOf(t, authority.Path(Coordinator)))
		authority = must(Rotate(dir, false))
	}
	sealed := must(Load(authority.Path(Coordinator))).Seal([]byte("message"))
	for i, old := range olds {
		if got, by, _ := old.Unseal(sealed); string(got) != "message" || by != (Sealer{Authority: olds[0].Authority()}) {
			t.Errorf("after %d rotations, the seal opens as %q by %+v", len(olds)-i, got, by)
		}
	}
	if len(sealed) > 600 {
		t.Errorf("the seal takes %d bytes", len(sealed))
	}
}

func TestOnlyAnAuthoritysKeyCanLeadToALaterSeal(t *testing.T) {
	dir := t.TempDir()
	first := must(Init(dir))
	hq := must(Load(first.Path(Coordinator)))
	// forge makes a seal under another authority, and endorses that with a key.
	forge := func(key ed25519.PrivateKey) []byte {
		b := must(Load(must(Init(t.TempDir())).Path(Coordinator))).latest()
		b.endorsement = (&Authority{bundle: bundle{formerKeys: []ed25519.PrivateKey{key}}}).endorse(b.cert)
		return newIdentity("", b).Seal([]byte("message"))
	}
	for whose, key := range map[string]ed25519.PrivateKey{
		"the issuer's":      hq.latest().issuerKey,
		"the coordinators'": hq.latest().key,
		"a branch's":        branch(first, "b0", time.Hour).latest().key,
	} {
		if _, _, ok := hq.Unseal(forge(key)); ok {
			t.Errorf("%s key has endorsed a seal", whose)
		}
	}
	must(Rotate(dir, false))
	hq = must(Load(must(Rotate(dir, true)).Path(Coordinator)))
	if _, by, ok := hq.Unseal(forge(first.key)); !ok || by != (Sealer{first.cert.Subject.CommonName, true}) {
		t.Errorf("a seal that a stolen former key has endorsed passes for %+v, %t", by, ok)
	}
}

// rotateKeepingNoKey rotates as the last release did.
func rotateKeepingNoKey(dir string) *Authority {
	a := must(Rotate(dir, false))
	a.formerKeys = nil
	must(0, save(filepath.Join(dir, AuthorityFile), a.encode(), os.Rename, false))
	must(a.IssueCoordinator(DefaultLifetime))
	return a
}

// This is a limit of stamps. The coordinator's bundle is from before a rotation that kept no key, so
// nothing that it trusts can sign a later seal. In the twin history the new key is that of a stranger's
// own authority, whose stamps must stop no answer. Both send the coordinator the same bytes.
func TestASealFromAfterARotationThatKeptNoKeyLooksLikeAStrangers(t *testing.T) {
	dir := t.TempDir()
	restored := copyOf(t, must(Init(dir)).Path(Coordinator))
	rotated := rotateKeepingNoKey(dir)
	hq := must(Load(rotated.Path(Coordinator)))
	sealed := hq.Seal([]byte("message"))

	root := must(sign(rotated.cert, rotated.cert, rotated.key.Public().(ed25519.PublicKey), rotated.key))
	key := hq.latest().key
	cert := must(sign(hq.latest().cert, root, key.Public().(ed25519.PublicKey), rotated.key))
	stranger := newIdentity("", bundle{cert: cert, key: key, authority: root})
	if !bytes.Equal(sealed, stranger.Seal([]byte("message"))) {
		t.Error("the seal has something that a stranger's lacks")
	}
	if _, _, ok := restored.Unseal(sealed); ok {
		t.Error("a stranger's seal opens")
	}
}

// A seal goes in the first packets of a dial, so it is heard even if the chain is too long for the link.
func TestASealFromBeforeRotationsThatKeptNoKeyOpensWithoutAChain(t *testing.T) {
	dir := t.TempDir()
	sealed := must(Load(must(Init(dir)).Path(Coordinator))).Seal([]byte("message"))
	for range tier.Size(10, 100) {
		rotateKeepingNoKey(dir)
	}
	last := copyOf(t, must(Open(dir)).Path(Coordinator))
	hq := must(Load(must(Rotate(dir, false)).Path(Coordinator)))
	if _, _, ok := hq.Unseal(sealed); !ok {
		t.Error("the first seal does not open")
	}
	if _, _, ok := last.Unseal(hq.Seal([]byte("message"))); !ok {
		t.Error("the last bundle from before the upgrade does not open a later seal")
	}
}
