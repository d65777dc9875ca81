package fleet

import (
	"crypto/x509"
	"time"

	"github.com/fernway/treetop/internal/pki"
)

// joinedAnother keeps the serial number on record the only one that needs revoking after a theft.
func (f *Fleet) joinedAnother(name string, cert *x509.Certificate) bool {
	return pki.IsOtherJoin(cert, f.ledger.Invitation(name).Serial)
}

// isLostJoin reports whether a certificate shows a join after the one on record. Each join revokes the
// one before, so the store has lost any other that is not revoked. Such a certificate is not renewed
// any more, so it is older than the invitation that mends this. A rotation ends any that a thief made.
func (f *Fleet) isLostJoin(name string, cert *x509.Certificate) bool {
	invitation := f.ledger.Invitation(name)
	mended := invitation.Used && time.Unix(0, invitation.Version).Truncate(time.Second).After(pki.SignedAt(cert))
	return f.joinedAnother(name, cert) && !f.ledger.Revoked(pki.Serial(cert)) && !f.config.Identity.Superseded(cert) && !mended
}

// noteLostJoin cuts off the machine on record, if a certificate shows that it was replaced.
func (f *Fleet) noteLostJoin(name string, cert *x509.Certificate) {
	if f.isLostJoin(name, cert) && f.branch(name).lostJoin.Swap(cert) == nil {
		f.Enforce()
	}
}

// isReplaced reports whether a certificate is on record only because a later join was lost.
// Its machine lacks all that the later one has acknowledged.
func (f *Fleet) isReplaced(name string, cert *x509.Certificate) bool {
	shown := &f.branch(name).lostJoin
	later := shown.Load()
	if later != nil && !f.isLostJoin(name, later) {
		shown.CompareAndSwap(later, nil)
		return false
	}
	return later != nil && pki.Serial(cert) == f.ledger.Invitation(name).Serial
}
