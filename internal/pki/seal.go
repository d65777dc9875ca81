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

// Unseal returns the message, of the given length, if a coordinator of this fleet has sealed it.
// A seal outlasts its certificate and a rotation, unless that authority was declared stolen.
func (id *Identity) Unseal(sealed []byte, length int) (message []byte, ok bool) {
	if len(sealed) < length+ed25519.SignatureSize {
		return nil, false
	}
	message, signature := sealed[:length], sealed[length:][:ed25519.SignatureSize]
	cert, err := x509.ParseCertificate(sealed[length+ed25519.SignatureSize:])
	if err != nil || !(bundle{cert: cert}).isCoordinator() {
		return nil, false
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || !ed25519.Verify(key, slices.Concat([]byte(sealContext), message), signature) {
		return nil, false
	}
	for _, authority := range id.latest().authorities() {
		if !authority.stolen && cert.CheckSignatureFrom(authority.Certificate) == nil {
			return message, true
		}
	}
	return nil, false
}
