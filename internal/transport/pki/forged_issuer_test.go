package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
)

// Coordinators get the new bundle one after another, and the first tells anyone the new authority's name.
// The thief of authority.key names an issuer after that, and connects to one that has yet to get it.
func TestAThiefsConnectionDoesNotOutlastARotation(t *testing.T) {
	dir := t.TempDir()
	stolen := must(Init(dir))
	late := copyOf(t, stolen.Path(Coordinator))
	rotated := must(Rotate(dir, true))

	template := branchTemplate(rotated.cert.Subject.CommonName+" issuer", day)
	template.KeyUsage, template.BasicConstraintsValid, template.IsCA = x509.KeyUsageCertSign, true, true
	issuer, issuerKey, err := stolen.certify(template)
	must(0, err)
	key := newKey()
	cert := must(sign(branchTemplate("b0", day), issuer, key.Public().(ed25519.PublicKey), issuerKey))
	thief := clientTLS(late.Pin(), func() *tls.Certificate { return bundle{cert: cert, key: key, issuer: issuer}.keyPair() }, func([]*x509.Certificate) error { return nil })
	_, refused := handshake(must(late.ServerTLS()), thief)

	put(late.path, must(os.ReadFile(rotated.Path(Coordinator))))
	if refused == nil && !late.Superseded(cert) {
		t.Error("the thief was admitted, and goes on speaking as b0 after the rotation")
	}
}
