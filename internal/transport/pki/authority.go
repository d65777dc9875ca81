// Package pki is a fleet's certificate authority and its nodes' identities.
//
// A node needs one file, its bundle: its certificate and key, the authority's
// certificate, and the fleet's id secret. A coordinator's certificate is valid
// only for a TLS server and a branch's only for a TLS client, under the one name
// that it was issued for, so neither can pass for another node.
//
// The authority's key stays off every node. It signs the coordinators' certificate,
// and an issuer that the coordinators hold. The issuer can sign only for branches,
// which lets them join and renew (issuer.go, application.go). A renewal keeps the
// key and the serial number, so it is safe to repeat, and cannot outrun a revocation.
//
// A rotation makes a new authority, signed by the old one. Coordinators present that
// signature, so a branch can follow it (verify.go). The branch then renews, and
// from there on trusts only the new authority, which revokes the coordinators' old
// certificate. The id secret stays the same, because every data folder depends on it.
package pki

import (
	"cmp"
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
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/durable"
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
	// issuerSuffix follows the authority's name in that of each of its issuers.
	issuerSuffix = " issuer"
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
	folder, err := lock(dir, durable.Lock)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	if all, _ := List(dir); len(all) > 0 {
		return nil, fmt.Errorf("%s already holds a fleet's certificates: use its %s to issue bundles, or choose another folder", dir, AuthorityFile)
	}
	key, template := newKey(), authorityTemplate()
	cert, err := sign(template, template, key.Public().(ed25519.PublicKey), key)
	if err != nil {
		return nil, err
	}
	var secret item.Secret
	rand.Read(secret[:])
	a := &Authority{dir, bundle{cert: cert, key: key, authority: cert, secret: secret}}
	err = save(filepath.Join(dir, AuthorityFile), a.encode(), os.Link, true)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already holds a fleet's authority: use it to issue bundles, or choose another folder", dir)
	}
	if err != nil {
		return nil, err
	}
	if _, err := a.issueCoordinator(DefaultLifetime); err != nil {
		return nil, err
	}
	// The folder itself may be new. Its parent need not be readable.
	if err := durable.Sync(filepath.Join(dir, "..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	return a, nil
}

// lock waits for a lock on an authority's folder, which lasts until the result is closed.
// Whoever changes the authority has it alone, and those who issue share it.
func lock(dir string, take func(*os.File) error) (*os.File, error) {
	folder, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noAuthority(dir)
	}
	if err != nil {
		return nil, err
	}
	if err := take(folder); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), folder.Close())
	}
	return folder, nil
}

func noAuthority(dir string) error {
	return fmt.Errorf("%s holds no authority: run 'treetop pki init --dir %[1]s' first", dir)
}

// Open returns the authority that Init left in dir.
func Open(dir string) (*Authority, error) {
	b, err := readBundle(filepath.Join(dir, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noAuthority(dir)
	}
	if err != nil {
		return nil, err
	}
	if !b.cert.IsCA {
		return nil, fmt.Errorf("%s is a node's bundle, not an authority: restore it from a backup", filepath.Join(dir, AuthorityFile))
	}
	a := &Authority{dir, b}
	if err := a.checkSecret(); err != nil {
		return nil, err
	}
	return a, nil
}

// checkSecret compares a secret that has no checksum with that of a bundle of the same fleet, the coordinators' if it is there.
func (a *Authority) checkSecret() error {
	if a.checksum != nil {
		return nil
	}
	names := []string{Coordinator + ".pem"}
	others, _ := fs.Glob(os.DirFS(a.dir), "*.pem") // the pattern is well formed
	for _, name := range append(names, others...) {
		path := filepath.Join(a.dir, name)
		b, err := readBundle(path)
		if err != nil || !slices.ContainsFunc(a.authorities(), func(ours formerAuthority) bool { return ours.Equal(b.authority) }) {
			continue
		}
		if b.secret != a.secret {
			return fmt.Errorf("%s and %s have different id secrets, so one is damaged: copy the block %q into both from the identity of a running node", filepath.Join(a.dir, AuthorityFile), path, secretBlock)
		}
		break
	}
	return nil
}

// Rotate replaces the authority in dir with a successor, and writes a new bundle for the coordinators.
// With stolen, they will renew only those earlier certificates that are on record: see Identity.CheckRenewal.
func Rotate(dir string, stolen bool) (*Authority, error) {
	folder, err := lock(dir, durable.Lock)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	old, err := Open(dir)
	if err != nil {
		return nil, err
	}
	a := &Authority{dir, bundle{secret: old.secret, former: old.authorities(), vouched: old.vouched}}
	a.formerKeys = append([]ed25519.PrivateKey{old.key}, old.formerKeys...)
	a.cert, a.key, err = old.certify(authorityTemplate())
	if err != nil {
		return nil, err
	}
	a.authority = a.cert
	if stolen {
		issued, err := List(dir)
		if err != nil {
			return nil, err
		}
		a.vouched = nil
		for _, cert := range issued {
			a.vouched = append(a.vouched, fingerprint(cert.Certificate)...)
		}
		for i := range a.former {
			a.former[i].stolen = true
		}
	}
	if err := save(filepath.Join(dir, AuthorityFile), a.encode(), os.Rename, true); err != nil {
		return nil, err
	}
	_, err = a.issueCoordinator(DefaultLifetime)
	return a, err
}

// Issue writes a new bundle for a branch and returns its path. An earlier
// certificate of that name stays valid, and renews itself, until it is revoked.
// A name's first bundle is safe from a power cut only after Sync, so that thousands need not each wait for the disk.
func (a *Authority) Issue(name string, lifetime time.Duration) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	template := branchTemplate(name, lifetime)
	setIssuedAt(template, time.Now())
	return a.unlessRotated(func() (string, error) { return a.issue(template, bundle{afterThefts: a.successorsOfStolen()}) })
}

// Sync makes the named nodes' bundles, and the record of them, survive a power cut.
func (a *Authority) Sync(names ...string) error {
	err := durable.Sync(filepath.Join(a.dir, IssuedFile))
	for _, name := range names {
		err = errors.Join(err, durable.Sync(a.Path(name)))
	}
	return errors.Join(err, durable.Sync(a.dir))
}

// unlessRotated issues a bundle while no rotation can run, and only if none has run since the authority was opened.
func (a *Authority) unlessRotated(issue func() (string, error)) (string, error) {
	folder, err := lock(a.dir, durable.LockShared)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	if now, err := readBundle(filepath.Join(a.dir, AuthorityFile)); err == nil && !now.cert.Equal(a.cert) {
		return "", fmt.Errorf("the authority in %s has just been rotated: run this again", a.dir)
	}
	return issue()
}

// IssueCoordinator writes a new bundle for the coordinators and returns its path.
func (a *Authority) IssueCoordinator(lifetime time.Duration) (string, error) {
	return a.unlessRotated(func() (string, error) { return a.issueCoordinator(lifetime) })
}

func (a *Authority) issueCoordinator(lifetime time.Duration) (path string, err error) {
	// The issuer outlasts every certificate that it signs. Its usage binds them too, so none can be a coordinator's.
	issuer := branchTemplate(a.cert.Subject.CommonName+issuerSuffix, lifetime+MaxRenewedLifetime)
	issuer.KeyUsage, issuer.BasicConstraintsValid, issuer.IsCA, issuer.MaxPathLenZero = x509.KeyUsageCertSign, true, true, true
	b := bundle{former: a.former, vouched: a.vouched}
	b.issuer, b.issuerKey, err = a.certify(issuer)
	if err != nil {
		return "", err
	}
	b.shortcuts, err = a.signShortcuts()
	if err != nil {
		return "", err
	}
	template := newTemplate(Coordinator, lifetime)
	template.ExtKeyUsage, template.DNSNames = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, []string{serverName}
	return a.issue(template, b)
}

// NotAfter returns when the authority expires. No certificate outlives it.
func (a *Authority) NotAfter() time.Time { return a.cert.NotAfter }

// Path returns where the bundle of the named node is, or would be.
func (a *Authority) Path(name string) string { return filepath.Join(a.dir, name+".pem") }

// issue completes a node's bundle with a new key and certificate, and writes it.
func (a *Authority) issue(template *x509.Certificate, b bundle) (path string, err error) {
	b.authority, b.secret = a.cert, a.secret
	b.cert, b.key, err = a.certify(template)
	if err != nil {
		return "", err
	}
	if b.isCoordinator() {
		b.endorsement = a.endorse(b.cert)
	}
	path = a.Path(template.Subject.CommonName)
	_, absent := os.Lstat(path)
	synced := absent == nil || b.isCoordinator()
	if err := a.record(b.cert, synced); err != nil {
		return "", err
	}
	return path, save(path, b.encode(), os.Rename, synced)
}

// certify makes a key, and signs a certificate for it.
func (a *Authority) certify(template *x509.Certificate) (*x509.Certificate, ed25519.PrivateKey, error) {
	if !template.IsCA && template.NotAfter.After(a.cert.NotAfter) {
		template.NotAfter = a.cert.NotAfter
	}
	key := newKey()
	cert, err := sign(template, a.cert, key.Public().(ed25519.PublicKey), a.key)
	return cert, key, err
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return key
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: now.Add(-backdating), NotAfter: now.Add(lifetime), KeyUsage: x509.KeyUsageDigitalSignature}
}

func branchTemplate(name string, lifetime time.Duration) *x509.Certificate {
	template := newTemplate(name, lifetime)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	return template
}

func authorityTemplate() *x509.Certificate {
	template := newTemplate("Treetop fleet "+rand.Text()[:12], authorityLifetime)
	template.KeyUsage, template.BasicConstraintsValid, template.IsCA = x509.KeyUsageCertSign, true, true
	return template
}

func sign(template, parent *x509.Certificate, public ed25519.PublicKey, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		return nil, fmt.Errorf("signing a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// Serial returns a certificate's serial number as commands print it and revocations name it.
// A coordinator puts the number in the subject, where it can stay the same through renewals.
func Serial(cert *x509.Certificate) string {
	return cmp.Or(cert.Subject.SerialNumber, cert.SerialNumber.Text(16))
}
