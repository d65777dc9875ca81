package pki

// A coordinator whose whole machine is put back forgets a rotation, and so trusts a key that may have
// been stolen. The next authority's certificate is the proof that it lacks: its own authority has signed
// that, and no branch can make one up. Branches keep those certificates, and show the one that fits.

import (
	"crypto/x509"
	"slices"
)

// Successors returns the certificate of each authority in the bundle that has replaced another, by the name of that other.
func (id *Identity) Successors() map[string][]byte {
	all := map[string][]byte{}
	for _, a := range id.latest().authorities() {
		if !slices.Equal(a.RawIssuer, a.RawSubject) {
			all[a.Issuer.CommonName] = a.Raw
		}
	}
	return all
}

// ShowSuccessor notes a rotation, if a certificate is that of a successor of the present authority.
func (id *Identity) ShowSuccessor(der []byte) {
	ours := id.latest().authority
	if next, err := x509.ParseCertificate(der); err == nil && !slices.Equal(next.RawSubject, ours.RawSubject) && succeeds(next, ours) {
		id.replaced.Store(ours)
	}
}

// MissedRotation reports whether the present authority has been shown to have a successor.
func (id *Identity) MissedRotation() bool {
	replaced := id.replaced.Load()
	return replaced != nil && replaced.Equal(id.latest().authority)
}
