package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"slices"
)

// A branch that has missed rotations follows each authority's signature of the next. A hundred of
// those would outgrow a slow link. So the authority keeps its former keys, and each of them signs a
// shortcut: a certificate with the present authority's name and key, and its pin as a DNS name.
//
// A thief of the authority's file gains nothing by the former keys, since whoever trusts one of
// them also trusts its successors.

// longestWalk is how many missed rotations a branch follows one by one.
const longestWalk = 8

// signShortcuts returns a shortcut from each former authority whose key is kept.
func (a *Authority) signShortcuts() (shortcuts []*x509.Certificate, err error) {
	for i, key := range a.formerKeys {
		template := authorityTemplate()
		template.Subject, template.SubjectKeyId = a.cert.Subject, a.cert.SubjectKeyId
		template.NotBefore, template.NotAfter = a.cert.NotBefore, a.cert.NotAfter
		template.DNSNames = []string{pin(a.cert) + pinSuffix}
		shortcut, err := sign(template, a.former[i].Certificate, a.key.Public().(ed25519.PublicKey), key)
		if err != nil {
			return nil, err
		}
		shortcuts = append(shortcuts, shortcut)
	}
	return shortcuts, nil
}

// successors returns what leads a branch to the present authority after it has missed so many
// rotations, newest first.
func (b bundle) successors(missed int) (chain [][]byte) {
	walk := b.authorities()[:missed]
	if skipped := min(missed, len(b.shortcuts)); skipped > longestWalk {
		chain, walk = [][]byte{b.authority.Raw, b.shortcuts[skipped-1].Raw}, walk[skipped:]
	}
	for _, authority := range walk {
		chain = append(chain, authority.Raw)
	}
	return chain
}

// followShortcut returns a verified authority or, if that is a shortcut, the one that it names.
func followShortcut(verified *x509.Certificate, chain []*x509.Certificate) (*x509.Certificate, error) {
	if len(verified.DNSNames) == 0 {
		return verified, nil
	}
	named := func(cert *x509.Certificate) bool { return pin(cert)+pinSuffix == verified.DNSNames[0] }
	if i := slices.IndexFunc(chain, named); i >= 0 {
		return chain[i], nil
	}
	return nil, errors.New("the coordinator has not sent its authority's certificate")
}
