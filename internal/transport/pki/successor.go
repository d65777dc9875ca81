package pki

// A coordinator whose whole machine is put back forgets a rotation, and so trusts a key that may have
// been stolen. The next authority's certificate is the proof that it lacks: its own authority has signed
// that, and no branch can make one up. Branches keep those certificates, and show the one that fits.

import (
	"crypto/x509"
	"os"
	"slices"
	"strings"
)

// Successors returns the certificate of each authority in the bundle that has replaced another, by the name of that other.
// A branch's bundle that was issued by hand gives only those of stolen ones, since a routine rotation may have reached no coordinator yet.
func (id *Identity) Successors() map[string][]byte {
	b, all := id.latest(), map[string][]byte{}
	for _, a := range b.authorities() {
		if b.issuer != nil && !slices.Equal(a.RawIssuer, a.RawSubject) {
			all[a.Issuer.CommonName] = a.Raw
		}
	}
	for _, a := range b.afterThefts {
		all[a.Issuer.CommonName] = a.Raw
	}
	return all
}

func (b bundle) successorsOfStolen() (successors []*x509.Certificate) {
	newer := b.authorities()
	for i, former := range b.former {
		if former.stolen {
			successors = append(successors, newer[i].Certificate)
		}
	}
	return successors
}

// KeepSuccessorIn has a coordinator remember in a file what it is shown. Call it before any dial can come.
func (id *Identity) KeepSuccessorIn(path string) {
	kept, _ := os.ReadFile(path) // as a rule there is none
	id.ShowSuccessor(kept)
	id.successorPath = path
}

// ShowSuccessor notes a rotation, if a certificate is that of a successor of the present authority.
func (id *Identity) ShowSuccessor(der []byte) {
	ours := id.latest().authority
	if next, err := x509.ParseCertificate(der); err == nil && !slices.Equal(next.RawSubject, ours.RawSubject) && succeeds(next, ours) {
		if kept, _ := os.ReadFile(id.successorPath); id.successorPath != "" && !slices.Equal(kept, der) {
			_ = save(id.successorPath, der, os.Rename, true) // the next dial tries again
		}
		id.replaced.Store(ours)
	}
}

// MissedRotation reports whether the present authority has been shown to have a successor.
func (id *Identity) MissedRotation() bool {
	replaced := id.replaced.Load()
	return replaced != nil && replaced.Equal(id.latest().authority)
}

// PredatesMissedRotation reports whether a verified certificate is from such an authority, also once the bundle has been replaced.
func (id *Identity) PredatesMissedRotation(cert *x509.Certificate) bool {
	replaced := id.replaced.Load()
	return replaced != nil && strings.HasPrefix(cert.Issuer.CommonName, replaced.Subject.CommonName)
}
