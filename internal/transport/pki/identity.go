package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// An Identity is a node's bundle. Whenever its certificate is needed it looks
// for a renewed one in the same file, so renewal needs no restart. It is safe
// for concurrent use.
type Identity struct {
	path  string
	first bundle // gives the name and secret, which neither a renewal nor a rotation can change
	// superseded has a signal once a branch has met a coordinator with a newer authority.
	superseded chan struct{}
	publish    func(from, to string) error // as for save
	// replaced is the authority of which ShowSuccessor last saw a successor, or nil.
	replaced atomic.Pointer[x509.Certificate]
	// successorPath is set by KeepSuccessorIn.
	successorPath string
	inTrouble     atomic.Bool
	// renewed is the certificate of current, unless that is the first.
	renewed atomic.Pointer[x509.Certificate]

	mu      sync.Mutex
	file    os.FileInfo // of the file as it was last read, if that is still in place
	current bundle
	changed chan struct{} // is closed and replaced when current is
	trouble error         // why the file does not hold current
	unsaved bool          // current is a renewal that has yet to replace that file
	retired retired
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
	return newIdentity(path, b), nil
}

func newIdentity(path string, b bundle) *Identity {
	id := &Identity{path: path, first: b, current: b, publish: publishRenewal, superseded: make(chan struct{}, 1), changed: make(chan struct{})}
	id.retired.note(b, b)
	return id
}

// Path returns where the bundle is.
func (id *Identity) Path() string { return id.path }

// Name returns the branch's name, or Coordinator.
func (id *Identity) Name() string { return id.first.cert.Subject.CommonName }

// IsCoordinator reports whether this is a coordinator's identity and not a branch's.
func (id *Identity) IsCoordinator() bool { return id.first.isCoordinator() }

// Secret returns the fleet's id secret.
func (id *Identity) Secret() item.Secret { return id.first.secret }

// Certificate returns the certificate that the next handshake will present.
func (id *Identity) Certificate() *x509.Certificate { return id.latest().cert }

// NotAfter returns when that certificate expires.
func (id *Identity) NotAfter() time.Time { return id.Certificate().NotAfter }

// Lifetime returns for how long that certificate was issued.
func (id *Identity) Lifetime() time.Duration {
	cert := id.Certificate()
	return cert.NotAfter.Sub(cert.NotBefore) - backdating
}

// Founded returns when the oldest authority in the bundle was made.
func (id *Identity) Founded() time.Time {
	authorities := id.latest().authorities()
	return SignedAt(authorities[len(authorities)-1].Certificate)
}

// Changed returns a channel that is closed once the identity has taken up another certificate.
func (id *Identity) Changed() <-chan struct{} {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.changed
}

// NewAuthority returns a channel that has a signal when a branch has met a coordinator with a newer authority, and should renew.
func (id *Identity) NewAuthority() <-chan struct{} { return id.superseded }

// RenewalError says why the file does not hold the bundle that is in use, or returns nil.
// The identity meanwhile keeps the last good certificate.
func (id *Identity) RenewalError() error {
	id.latest()
	id.mu.Lock()
	defer id.mu.Unlock()
	return cmp.Or(id.trouble, id.retired.save())
}

// InTrouble reports whether LogChanges found a RenewalError at its last look. It never waits for the disk.
func (id *Identity) InTrouble() bool { return id.inTrouble.Load() }

// ExpiresWithin reports whether the certificate that was last taken up expires so soon. It never waits for the disk.
func (id *Identity) ExpiresWithin(d time.Duration) bool {
	return time.Until(cmp.Or(id.renewed.Load(), id.first.cert).NotAfter) < d
}

// LogChanges logs, until ctx ends, each new certificate that the identity takes up and each new RenewalError.
// A node that cannot use a new file goes on with the old, which after a theft must not pass unnoticed.
func (id *Identity) LogChanges(ctx context.Context, log *slog.Logger) {
	logged, complaint := id.first.cert, ""
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		b, err := id.latest(), id.RenewalError()
		id.inTrouble.Store(err != nil)
		if err == nil && id.MissedRotation() {
			err = fmt.Errorf("a branch has shown that %s is from before a rotation, so no question is answered: put the newest in its place", id.path)
		}
		if !b.cert.Equal(logged) {
			logged = b.cert
			log.Info("using a new certificate", "expires", b.cert.NotAfter, "authority", b.authority.Subject.CommonName)
		}
		if err == nil {
			complaint = ""
		} else if err.Error() != complaint {
			complaint = err.Error()
			log.Error("the identity file is not the one in use", "error", err, "authority_in_use", b.authority.Subject.CommonName)
		}
	}
}

func (id *Identity) latest() bundle {
	id.mu.Lock()
	defer id.mu.Unlock()
	file, err := os.Stat(id.path)
	if err != nil {
		id.file, id.trouble = nil, err
		return id.current
	}
	if old := id.file; old != nil && os.SameFile(old, file) && old.ModTime().Equal(file.ModTime()) && old.Size() == file.Size() {
		if id.unsaved && save(id.path, id.current.encode(), id.publish, true) == nil {
			id.unsaved, id.trouble = false, nil
		}
		return id.current
	}
	b, err := readBundle(id.path)
	switch {
	case err != nil:
	case b.secret != id.first.secret:
		err = fmt.Errorf("%s now belongs to another fleet: put back this fleet's bundle", id.path)
	case b.cert.Subject.CommonName != id.Name():
		err = fmt.Errorf("%s now names %q: put back the bundle of %q", id.path, b.cert.Subject.CommonName, id.Name())
	case id.retired.trustedBy(b) && bytes.Equal(fingerprint(b.cert), fingerprint(id.current.cert)):
		// It is what a branch has since renewed. Saving the renewal again loses nothing, and keeps a restart from going back.
		id.file, id.trouble, id.unsaved = file, id.retiredError(), true
		return id.current
	case id.retired.trustedBy(b):
		err = id.retiredError()
	default:
		id.use(b)
	}
	// A refused file is read again each time: mending its mode would change nothing compared above.
	id.file, id.trouble, id.unsaved = file, err, false
	if err != nil {
		id.file = nil
	}
	return id.current
}

// use makes a bundle the current one. The caller holds mu.
func (id *Identity) use(b bundle) {
	id.renewed.Store(b.cert)
	if !b.cert.Equal(id.current.cert) {
		close(id.changed)
		id.changed = make(chan struct{})
	}
	id.retired.note(id.current, b)
	_ = id.retired.save() // RenewalError tries again, and reports it
	id.current = b
}

// replace takes up a renewed bundle and saves it. If the file cannot be written the bundle is used
// all the same, and latest keeps trying. After a restart meanwhile, the file's certificate is renewed again.
func (id *Identity) replace(old, renewed bundle) error {
	id.latest()
	id.mu.Lock()
	defer id.mu.Unlock()
	if !id.current.cert.Equal(old.cert) {
		return fmt.Errorf("%s was replaced during the renewal", id.path)
	}
	id.use(renewed)
	if err := save(id.path, renewed.encode(), id.publish, true); err != nil {
		id.unsaved = true
		id.trouble = fmt.Errorf("the renewed certificate is only in memory: let the branch write to the folder of %s: %w", id.path, err)
	}
	return nil
}

// DeriveKey returns a key for one purpose that only the holders of the present bundle can compute.
func (id *Identity) DeriveKey(purpose string) ([32]byte, error) {
	key, err := hkdf.Key(sha256.New, id.latest().key.Seed(), nil, purpose, 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}
