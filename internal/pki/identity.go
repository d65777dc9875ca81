package pki

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/item"
)

// An Identity is a node's bundle. Whenever its certificate is needed it looks
// for a renewed one in the same file, so renewal needs no restart. It is safe
// for concurrent use.
type Identity struct {
	path  string
	first bundle // gives the name, authority and secret, which a renewal cannot change
	roots *x509.CertPool

	mu      sync.Mutex
	file    os.FileInfo // of the file that current came from, if that is still in place
	current bundle
	refusal error // why the file in place was not accepted
}

// Load reads a node's bundle. An expired one loads, so that a branch goes on
// counting while it waits for a renewal, but no peer will accept it.
func Load(path string) (*Identity, error) {
	b, err := readBundle(path)
	if err != nil {
		return nil, err
	}
	if b.cert.IsCA {
		return nil, fmt.Errorf("%s is the fleet's authority, which no node should hold: use a .pem bundle from 'treetop pki'", path)
	}
	roots := x509.NewCertPool()
	roots.AddCert(b.authority)
	return &Identity{path: path, first: b, current: b, roots: roots}, nil
}

// Name returns the branch's name, or Coordinator.
func (id *Identity) Name() string { return id.first.cert.Subject.CommonName }

// IsCoordinator reports whether this is a coordinator's identity and not a branch's.
func (id *Identity) IsCoordinator() bool {
	return slices.Contains(id.first.cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

// Secret returns the fleet's id secret.
func (id *Identity) Secret() item.Secret { return id.first.secret }

// Certificate returns the certificate that the next handshake will present.
func (id *Identity) Certificate() *x509.Certificate { return id.latest().cert }

// NotAfter returns when that certificate expires.
func (id *Identity) NotAfter() time.Time { return id.Certificate().NotAfter }

// RenewalError says why the file as it now stands is not in use, or returns nil.
// The identity meanwhile keeps the last good certificate.
func (id *Identity) RenewalError() error {
	id.latest()
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.refusal
}

func (id *Identity) latest() bundle {
	id.mu.Lock()
	defer id.mu.Unlock()
	file, err := os.Stat(id.path)
	if err != nil {
		id.file, id.refusal = nil, err
		return id.current
	}
	if old := id.file; old != nil && os.SameFile(old, file) && old.ModTime().Equal(file.ModTime()) && old.Size() == file.Size() {
		return id.current
	}
	b, err := readBundle(id.path)
	switch {
	case err != nil:
	case !b.authority.Equal(id.first.authority) || b.secret != id.first.secret:
		err = fmt.Errorf("%s now belongs to another fleet: put back this fleet's bundle", id.path)
	case b.cert.Subject.CommonName != id.Name():
		err = fmt.Errorf("%s now names %q: put back the bundle of %q", id.path, b.cert.Subject.CommonName, id.Name())
	default:
		id.current = b
	}
	// A refused file is read again each time: mending its mode would change nothing compared above.
	if id.file, id.refusal = file, err; err != nil {
		id.file = nil
	}
	return id.current
}

func (id *Identity) keyPair() *tls.Certificate {
	b := id.latest()
	return &tls.Certificate{Certificate: [][]byte{b.cert.Raw}, PrivateKey: b.key, Leaf: b.cert}
}

// ServerTLS returns a coordinator's configuration, which accepts only this fleet's branches.
func (id *Identity) ServerTLS() (*tls.Config, error) {
	if !id.IsCoordinator() {
		return nil, fmt.Errorf("%s is the identity of branch %q: a coordinator needs %s.pem", id.path, id.Name(), Coordinator)
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.keyPair(), nil },
		ClientAuth:     tls.RequireAndVerifyClientCert,
		ClientCAs:      id.roots,
		// A resumed session would carry on under the certificate that a renewal replaced.
		SessionTicketsDisabled: true,
	}, nil
}

// ClientTLS returns a branch's configuration, which accepts only this fleet's
// coordinators, at whatever address.
func (id *Identity) ClientTLS() (*tls.Config, error) {
	if id.IsCoordinator() {
		return nil, errors.New(id.path + " is a coordinator's identity: a branch needs its own, from 'treetop pki issue'")
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.keyPair(), nil },
		RootCAs:              id.roots,
		ServerName:           serverName,
	}, nil
}

// Key returns a secret for one purpose that only the holders of the present bundle can compute.
func (id *Identity) Key(purpose string) []byte {
	mac := hmac.New(sha256.New, id.latest().key.Seed())
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// DeriveKey returns a key for one purpose that only this identity's holder can
// compute, and that is the same after a restart with the same bundle.
func (id *Identity) DeriveKey(purpose string) ([32]byte, error) {
	key, err := hkdf.Key(sha256.New, id.first.key.Seed(), nil, purpose, 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}
