package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
)

// ErrWrongFleet means that a coordinator does not have the authority that an invitation pins.
var ErrWrongFleet = errors.New("the coordinator's authority is not the one in the invitation")

// An Application is a branch's side of one request for a certificate. Make the request under TLS, and give the reply to Accept.
type Application struct {
	TLS *tls.Config
	// authority is the coordinator's, once the handshake has verified it.
	authority *x509.Certificate
	key       ed25519.PrivateKey
	keep      func(bundle) error
}

// newApplication presents own's certificate, and verifies the coordinator under the authority that trust picks.
func newApplication(own bundle, trust func(chain []*x509.Certificate) (*x509.Certificate, error), keep func(bundle) error) *Application {
	a := &Application{key: own.key, keep: keep}
	a.TLS = clientTLS(own.keyPair, func(chain []*x509.Certificate) error {
		trusted, err := trust(chain)
		if err == nil {
			a.authority, err = verifyCoordinator(chain, trusted)
		}
		return err
	})
	return a
}

// Renewal returns an application for a new certificate with the same name, serial number and key.
// If the coordinator's authority is a successor of the branch's, the branch trusts only that one afterwards.
func (id *Identity) Renewal() *Application {
	own := id.latest()
	trust := func([]*x509.Certificate) (*x509.Certificate, error) { return own.authority, nil }
	return newApplication(own, trust, func(renewed bundle) error {
		if !bytes.Equal(fingerprint(renewed.cert), fingerprint(own.cert)) || renewed.secret != own.secret {
			return errors.New("the coordinator's reply is for another identity")
		}
		return id.replace(own, renewed)
	})
}

// FirstApplication returns the application of a branch that has only an invitation's pin. Accept writes its bundle to path.
// The key is made in keyPath unless it is there already, so a branch that is interrupted applies again with the same key.
func FirstApplication(path, keyPath, authorityPin string) (*Application, error) {
	key, err := keepKey(keyPath)
	if err != nil {
		return nil, err
	}
	blank := branchTemplate("", time.Hour)
	cert, err := sign(blank, blank, key.Public().(ed25519.PublicKey), key)
	if err != nil {
		return nil, err
	}
	trust := func(chain []*x509.Certificate) (*x509.Certificate, error) {
		i := slices.IndexFunc(chain, func(cert *x509.Certificate) bool { return pin(cert) == authorityPin })
		if i < 0 {
			return nil, ErrWrongFleet
		}
		return chain[i], nil
	}
	return newApplication(bundle{cert: cert, key: key}, trust, func(first bundle) error { return save(path, first.encode(), os.Rename, true) }), nil
}

func keepKey(path string) (ed25519.PrivateKey, error) {
	err := save(path, pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: marshalKey(newKey())}), os.Link, true)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key: delete it", path)
	}
	return parseKey(block.Bytes)
}

// Accept checks the coordinator's reply, and makes it the branch's bundle.
func (a *Application) Accept(grant Grant) error {
	cert, certErr := x509.ParseCertificate(grant.Certificate)
	issuer, issuerErr := x509.ParseCertificate(grant.Issuer)
	if certErr != nil || issuerErr != nil || len(grant.Secret) != len(item.Secret{}) {
		return errors.New("the coordinator's reply is malformed")
	}
	b := bundle{cert: cert, issuer: issuer, authority: a.authority, key: a.key, secret: item.Secret(grant.Secret)}
	if err := errors.Join(b.check(), verifyBranch([]*x509.Certificate{cert, issuer}, a.authority, time.Now())); err != nil {
		return fmt.Errorf("the new certificate is not valid: %w", err)
	}
	return a.keep(b)
}
