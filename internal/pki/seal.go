package pki

import (
	"crypto/ed25519"
	"crypto/x509"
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
// A seal outlasts its certificate and a rotation.
func (id *Identity) Unseal(sealed []byte, length int) (message []byte, by Sealer, ok bool) {
	if len(sealed) < length+ed25519.SignatureSize {
		return nil, by, false
	}
	message, signature := sealed[:length], sealed[length:][:ed25519.SignatureSize]
	cert, err := x509.ParseCertificate(sealed[length+ed25519.SignatureSize:])
	if err != nil || !(bundle{cert: cert}).isCoordinator() {
		return nil, by, false
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || !ed25519.Verify(key, slices.Concat([]byte(sealContext), message), signature) {
		return nil, by, false
	}
	for _, authority := range id.latest().authorities() {
		if cert.CheckSignatureFrom(authority.Certificate) == nil {
			return message, Sealer{authority.Subject.CommonName, authority.stolen}, true
		}
	}
	return nil, by, false
}
