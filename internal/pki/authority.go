// Package pki is a fleet's certificate authority and its nodes' identities.
//
// A node needs one file, its bundle: its certificate and key, the authority's
// certificate, and the fleet's id secret. A coordinator's certificate is valid
// only for a TLS server and a branch's only for a TLS client, under the one name
// that it was issued for, so neither can pass for another node.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/item"
)

const (
	// Coordinator is the name that all of a fleet's coordinators go by.
	Coordinator = "coordinator"
	// DefaultLifetime is how long a node's certificate is valid unless asked otherwise.
	DefaultLifetime = 2 * 365 * 24 * time.Hour
	// AuthorityFile holds the authority's key. It does not end in .pem, so no
	// branch's name can overwrite it and no copy of *.pem carries it away.
	AuthorityFile = "authority.key"

	authorityLifetime = 30 * 365 * 24 * time.Hour
	// backdating lets a node whose clock is slow accept a fresh certificate.
	backdating = 7 * 24 * time.Hour
	// serverName stands in for the coordinator's address, which a relay may hide.
	serverName = "coordinator.treetop.invalid"
)

var branchName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckName says why name cannot be a branch's, or returns nil.
func CheckName(name string) error {
	if !branchName.MatchString(name) {
		return fmt.Errorf("%q cannot name a branch: use 1 to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	if strings.EqualFold(name, Coordinator) {
		return fmt.Errorf("%q is reserved for coordinators: give the branch another name", name)
	}
	return nil
}

// An Authority issues the bundles of one fleet into its folder. It is safe for concurrent use.
type Authority struct {
	dir string
	bundle
}

// Init creates a fleet's authority in dir, and the coordinators' bundle. It never
// replaces an authority, nor the bundles of one whose key is kept elsewhere.
func Init(dir string) (*Authority, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if all, _ := List(dir); len(all) > 0 {
		return nil, fmt.Errorf("%s already holds a fleet's certificates: use its %s to issue bundles, or choose another folder", dir, AuthorityFile)
	}
	public, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Treetop fleet " + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	cert, err := sign(template, template, public, key)
	if err != nil {
		return nil, err
	}
	var secret item.Secret
	rand.Read(secret[:])
	a := &Authority{dir, bundle{cert: cert, key: key, authority: cert, secret: secret}}
	err = a.write(filepath.Join(dir, AuthorityFile), os.Link)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already holds a fleet's authority: use it to issue bundles, or choose another folder", dir)
	}
	if err != nil {
		return nil, err
	}
	if _, err := a.IssueCoordinator(DefaultLifetime); err != nil {
		return nil, err
	}
	return a, nil
}

// Open returns the authority that Init left in dir.
func Open(dir string) (*Authority, error) {
	b, err := readBundle(filepath.Join(dir, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no authority: run 'treetop pki init --dir %[1]s' first", dir)
	}
	if err != nil {
		return nil, err
	}
	if !b.cert.IsCA {
		return nil, fmt.Errorf("%s is a node's bundle, not an authority: restore it from a backup", filepath.Join(dir, AuthorityFile))
	}
	return &Authority{dir, b}, nil
}

// Issue writes a new bundle for a branch and returns its path. An earlier
// certificate of that name stays valid until it expires or is revoked.
func (a *Authority) Issue(name string, lifetime time.Duration) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	return a.issue(name, lifetime, &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

// IssueCoordinator writes a new bundle for the coordinators and returns its path.
func (a *Authority) IssueCoordinator(lifetime time.Duration) (string, error) {
	return a.issue(Coordinator, lifetime, &x509.Certificate{
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{serverName},
	})
}

// NotAfter returns when the authority expires. No certificate outlives it.
func (a *Authority) NotAfter() time.Time { return a.cert.NotAfter }

// Path returns where the bundle of the named node is, or would be.
func (a *Authority) Path(name string) string { return filepath.Join(a.dir, name+".pem") }

func (a *Authority) issue(name string, lifetime time.Duration, template *x509.Certificate) (string, error) {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return "", err
	}
	template.Subject = pkix.Name{CommonName: name}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
	if template.NotAfter.After(a.cert.NotAfter) {
		template.NotAfter = a.cert.NotAfter
	}
	cert, err := sign(template, a.cert, public, a.key)
	if err != nil {
		return "", err
	}
	if err := a.record(cert); err != nil {
		return "", err
	}
	b := bundle{cert: cert, key: key, authority: a.cert, secret: a.secret}
	return a.Path(name), b.write(a.Path(name), os.Rename)
}

func sign(template, parent *x509.Certificate, public ed25519.PublicKey, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		return nil, fmt.Errorf("signing a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// Serial returns a certificate's serial number as commands print it and revocations name it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }
