package fleet

import (
	"cmp"
	"context"
	"crypto/x509"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/pki"
)

// revokeAgain is the pause after the store has failed to take a lost join's revocation.
const revokeAgain = time.Second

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
	if !f.isLostJoin(name, cert) {
		return
	}
	if f.branch(name).lostJoin.Swap(cert) == nil {
		f.Enforce()
	}
	signal(f.lostJoins)
}

// recordLostJoins makes again the revocation that each lost join had made, so that the replaced
// machine is refused by every coordinator, and after a restart. Until then only this process refuses it.
func (f *Fleet) recordLostJoins(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.lostJoins:
		}
		if f.revokeReplaced(ctx) != nil && sleep(ctx, revokeAgain) {
			signal(f.lostJoins)
		}
	}
}

func (f *Fleet) revokeReplaced(ctx context.Context) (failed error) {
	f.mu.Lock()
	branches := f.all
	f.mu.Unlock()
	for _, b := range branches {
		if err := f.revokeIssued(ctx, b); err != nil {
			failed = err
		}
		// The serial number is read first, so that it is never that of a join which has mended the loss meanwhile.
		serial, later := f.ledger.Invitation(b.name).Serial, b.lostJoin.Load()
		if later == nil || !pki.IsOtherJoin(later, serial) || f.ledger.Revoked(serial) || !f.isLostJoin(b.name, later) {
			continue
		}
		r := client.Revocation{Serial: serial, Branch: b.name, Reason: "the branch joined again, and the fleet's store lost that join", At: time.Now().UTC()}
		if _, err := f.ledger.Revoke(ctx, r); err != nil {
			failed = err
		}
	}
	return failed
}

// revokeIssued revokes the identity that was issued by hand and last admitted, if a join has replaced it.
// It is refused in any case, but only a revocation voids its reports.
func (f *Fleet) revokeIssued(ctx context.Context, b *branch) error {
	if joined := b.lostFirstJoin.Load(); joined != nil {
		if err := f.ledger.Outdated(); err != nil {
			return err
		} else if err := f.ledger.NoteLostJoin(ctx, b.name, cmp.Or(pki.IssuedAt(joined), pki.SignedAt(joined))); err != nil {
			return err
		}
		b.lostFirstJoin.CompareAndSwap(joined, nil)
	}
	cert := b.issued.Load()
	if cert == nil || !pki.PredatesJoin(cert, f.ledger.Invitation(b.name).JoinedAt()) || f.ledger.Revoked(pki.Serial(cert)) {
		return nil
	}
	_, err := f.ledger.Revoke(ctx, client.Revocation{Serial: pki.Serial(cert), Branch: b.name, Reason: "another machine joined as the branch", At: time.Now().UTC()})
	return err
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
