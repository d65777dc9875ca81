package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// ErrWrongFleet means that a coordinator does not have the authority that an invitation pins.
var ErrWrongFleet = errors.New("the coordinator's authority is not the one in the invitation")

// ErrOtherFleet means that joining would replace the machine's identity in another fleet.
var ErrOtherFleet = errors.New("this machine is a branch of another fleet than the invitation's")

// An Application is a branch's side of one request for a certificate. Make the request under TLS, and give the reply to Accept.
type Application struct {
	TLS *tls.Config
	// Fleet, if not empty, is the FleetDigest of an identity that the grant would replace. A coordinator of another fleet should refuse.
	Fleet string
	// authority is the coordinator's, once the handshake has verified it.
	authority *x509.Certificate
	own       bundle
	keep      func(bundle) error
}

// newApplication presents own's certificate, and verifies the coordinator under the authority that trust picks, which has that pin.
func newApplication(own bundle, trustedPin string, trust func(chain []*x509.Certificate) (*x509.Certificate, error), keep func(bundle) error) *Application {
	a := &Application{own: own, keep: keep}
	a.TLS = clientTLS(trustedPin, own.keyPair, func(chain []*x509.Certificate) error {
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
	return newApplication(own, pin(own.authority), trust, func(renewed bundle) error {
		if !bytes.Equal(fingerprint(renewed.cert), fingerprint(own.cert)) || renewed.secret != own.secret {
			return errors.New("the coordinator's reply is for another identity")
		}
		return id.replace(own, renewed)
	})
}

// A Joining is a branch that has only an invitation.
type Joining struct {
	// Path is where its bundle goes. Pin is that of the fleet's authority.
	Name, Path, Pin string
	// Invitation tells this invitation from any other, and is no secret.
	Invitation string
}

// KeyPath is where the branch's key is kept until it is in the bundle.
func (j Joining) KeyPath() string { return j.Path + ".joining-" + j.Invitation }

// Application returns an application whose Accept writes the bundle. One invitation always applies with
// the same key, so a join can be repeated whether or not it got to the end. It never replaces another node's bundle, nor another fleet's.
func (j Joining) Application() (*Application, error) {
	// A file that is missing or damaged is what joining mends.
	old, unreadable := readBundle(j.Path)
	switch {
	case unreadable != nil:
	case old.cert.Subject.CommonName != j.Name:
		return nil, fmt.Errorf("%s is the identity of %q, and this invitation is for %s. If the machine is really to change its name, "+
			"first move away that file, its data folder, and each shipper's outbox with its spool or logs",
			j.Path, old.cert.Subject.CommonName, j.Name)
	case old.invitation == j.Invitation:
		return newIdentity(j.Path, old).Renewal(), nil
	}
	key, err := keepKey(j.KeyPath())
	if err != nil {
		return nil, err
	}
	blank := branchTemplate("", time.Hour)
	cert, err := sign(blank, blank, key.Public().(ed25519.PublicKey), key)
	if err != nil {
		return nil, err
	}
	trust := func(chain []*x509.Certificate) (*x509.Certificate, error) {
		i := slices.IndexFunc(chain, func(cert *x509.Certificate) bool { return pin(cert) == j.Pin })
		if i < 0 {
			return nil, ErrWrongFleet
		}
		return chain[i], nil
	}
	keep := func(first bundle) error {
		switch {
		// Authorities change, so only the secret in the reply shows which fleet this is.
		case unreadable == nil && first.secret != old.secret && !first.authority.Equal(old.authority):
			return j.OtherFleet()
		// What cannot be read may yet be somebody's only key.
		case unreadable != nil && !errors.Is(unreadable, fs.ErrNotExist):
			if info, err := os.Stat(j.Path); err != nil || !info.Mode().IsRegular() {
				return unreadable
			}
			if err := os.Rename(j.Path, j.Path+".replaced-"+rand.Text()[:8]); err != nil {
				return err
			}
		}
		return save(j.Path, first.encode(), publishJoin, true)
	}
	a := newApplication(bundle{cert: cert, key: key, invitation: j.Invitation}, j.Pin, trust, keep)
	if unreadable == nil && pin(old.authority) != j.Pin {
		a.Fleet = FleetDigest(old.secret)
	}
	return a, nil
}

// FleetDigest tells one fleet's secret from another's, without giving it away.
func FleetDigest(secret item.Secret) string {
	return fmt.Sprintf("%016x", secret.ID([]byte("\x00fleet")).Hi)
}

// OtherFleet returns ErrOtherFleet with advice.
func (j Joining) OtherFleet() error {
	return fmt.Errorf("%w. If it is really to change fleets, move %s and its data folder away, and run this again", ErrOtherFleet, j.Path)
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
	b := bundle{cert: cert, issuer: issuer, authority: a.authority, key: a.own.key, invitation: a.own.invitation, secret: item.Secret(grant.Secret)}
	b.stamp = grant.Stamp
	if err := errors.Join(b.check(), verifyBranch([]*x509.Certificate{cert, issuer}, a.authority, time.Now())); err != nil {
		return fmt.Errorf("the new certificate is not valid: %w", err)
	}
	return a.keep(b)
}
