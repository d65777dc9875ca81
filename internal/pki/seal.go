package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
)

// sealContext keeps a seal from passing for any other signature by the same key.
const sealContext = "treetop seal 1\x00"

// Seal returns a message followed by a coordinator's signature and certificate, so that a branch can keep it but not forge it.
func (id *Identity) Seal(message []byte) []byte {
	b := id.latest()
	return slices.Concat(message, ed25519.Sign(b.key, slices.Concat([]byte(sealContext), message)), b.cert.Raw)
}

// A Sealer is the authority under which a seal was made.
type Sealer struct {
	Authority string
	// Stolen means that a thief may have made the seal.
	Stolen bool
}

// StolenAuthorities returns the names of the authorities that were declared stolen.
func (id *Identity) StolenAuthorities() (names []string) {
	for _, former := range id.latest().former {
		if former.stolen {
			names = append(names, former.Subject.CommonName)
		}
	}
	return names
}

// Unseal returns the message, of the given length, if a coordinator of this fleet has sealed it.
// A seal outlasts its certificate and a rotation. One from after a rotation that this coordinator has missed opens if the authorities since then follow it,
// as from Testimony. It counts as made under the known authority whose key has begun them, since that key can make any seal.
func (id *Identity) Unseal(sealed []byte, length int) (message []byte, by Sealer, ok bool) {
	if len(sealed) < length+ed25519.SignatureSize {
		return nil, by, false
	}
	message, signature := sealed[:length], sealed[length:][:ed25519.SignatureSize]
	certs, err := x509.ParseCertificates(sealed[length+ed25519.SignatureSize:])
	if err != nil || len(certs) == 0 || len(certs) > 2+maxEarlier || !(bundle{cert: certs[0]}).isCoordinator() {
		return nil, by, false
	}
	cert := certs[0]
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || !ed25519.Verify(key, slices.Concat([]byte(sealContext), message), signature) {
		return nil, by, false
	}
	for _, authority := range id.latest().authorities() {
		if signedUnder(authority.Certificate, cert, certs[1:]) {
			return message, Sealer{authority.Subject.CommonName, authority.stolen}, true
		}
	}
	return nil, by, false
}

// signedUnder reports whether cert is signed by the authority, or by a successor of it among others, which are newest first.
func signedUnder(authority, cert *x509.Certificate, others []*x509.Certificate) bool {
	if cert.CheckSignatureFrom(authority) == nil {
		return true
	}
	i := slices.IndexFunc(others, func(next *x509.Certificate) bool { return succeeds(next, authority) })
	return i >= 0 && signedUnder(others[i], cert, others[:i])
}

// maxEarlier is how many authorities a branch keeps from before its own. With that one and a stamp they fit in an application.
// It shows more than usualEarlier only to a coordinator that needs them, since one of an earlier build reads no more.
// The handshake of an application carries that many too, and a Grant has the rest.
const maxEarlier, usualEarlier = 15, 4

// LacksAuthorities reports whether a Grant could add to the earlier authorities that the branch keeps, as after an upgrade.
func (id *Identity) LacksAuthorities() bool { return id.latest().lacksAuthorities() }

func (b bundle) lacksAuthorities() bool {
	oldest := b.authority
	if len(b.earlier) > 0 {
		oldest = b.earlier[len(b.earlier)-1]
	}
	return oldest == nil || len(b.earlier) < maxEarlier && !bytes.Equal(oldest.RawIssuer, oldest.RawSubject)
}

// Testimony returns what a branch needs to show a seal to a coordinator that has missed a rotation: the seal followed by the
// branch's authorities, and a configuration that accepts any peer, since the branch no longer trusts that one. Believe nothing that it replies.
// The error is that of the dial, and names the coordinator's authority.
func (id *Identity) Testimony(sealed []byte, refusal error) ([]byte, *tls.Config) {
	b, needed := id.latest(), 0
	if unknown, _ := errors.AsType[x509.UnknownAuthorityError](refusal); unknown.Cert != nil {
		needed = 1 + slices.IndexFunc(b.earlier, func(a *x509.Certificate) bool { return bytes.Equal(a.RawIssuer, unknown.Cert.RawIssuer) })
	}
	sealed = slices.Concat(sealed, b.authority.Raw)
	for _, authority := range b.earlier[:min(max(needed, usualEarlier), len(b.earlier))] {
		sealed = append(sealed, authority.Raw...)
	}
	return sealed, clientTLS(pin(b.authority), b.keyPair, func([]*x509.Certificate) error { return nil })
}
