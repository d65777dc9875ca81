package fleet

import (
	"cmp"
	"context"
	"crypto/x509"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/pki"
)

// revokeAgain is the pause after the store has failed to take a lost join's revocation.
const revokeAgain = time.Second

// joinedAnother keeps the serial number on record the only one that needs revoking after a theft.
func (f *Fleet) joinedAnother(name string, cert *x509.Certificate) bool {
	return pki.IsOtherJoin(cert, f.ledger.Invitation(name).Serial)
}

// isLostJoin reports whether a certificate shows a join after the one on record. Each join revokes the
// one before, so the store has lost any other that is not revoked. Such a certificate is not renewed
// any more, so it is older than the join that mends this. A rotation ends any that a thief made.
func (f *Fleet) isLostJoin(name string, cert *x509.Certificate) bool {
	mended := time.Unix(0, f.ledger.Invitation(name).JoinedAt()).After(cmp.Or(pki.IssuedAt(cert), pki.SignedAt(cert).Add(time.Second)))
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
		if f.revokeReplaced(ctx) != nil && uptime.Sleep(ctx, revokeAgain) {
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

// noteAdmitted remembers an identity that is not the join on record: it was issued by hand, or its join was lost.
func (f *Fleet) noteAdmitted(b *branch, cert *x509.Certificate) {
	in, serial := f.ledger.Invitation(b.name), pki.Serial(cert)
	if serial == in.Serial {
		return
	}
	if _, known := b.offRecord.Swap(serial, cert); !known && in.HasJoin() && !slices.Contains(in.Beside, serial) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.members = nil
		signal(f.lostJoins)
	}
}

// sortOffRecord returns the serial numbers of those identities: the ones that a join has replaced, and the ones that are admitted beside it.
func (b *branch) sortOffRecord(join fleetstate.Invitation) (replaced, beside []string) {
	for _, value := range b.offRecord.Range {
		if cert := value.(*x509.Certificate); pki.PredatesJoin(cert, join.JoinedAt()) {
			replaced = append(replaced, pki.Serial(cert))
		} else if !pki.IsJoin(cert) || join.Serial == "" {
			beside = append(beside, pki.Serial(cert))
		}
	}
	return replaced, beside
}

// revokeIssued revokes those identities that a join has replaced. Any that is admitted beside a join goes on record, for the next join to revoke.
func (f *Fleet) revokeIssued(ctx context.Context, b *branch) error {
	if joined := b.lostFirstJoin.Load(); joined != nil {
		if err := f.ledger.Outdated(); err != nil {
			return err
		} else if err := f.ledger.NoteLostJoin(ctx, b.name, cmp.Or(pki.IssuedAt(joined), pki.SignedAt(joined))); err != nil {
			return err
		}
		b.lostFirstJoin.CompareAndSwap(joined, nil)
	}
	join := f.ledger.Invitation(b.name)
	if !join.HasJoin() {
		return nil
	}
	replaced, beside := b.sortOffRecord(join)
	for _, serial := range slices.DeleteFunc(replaced, f.ledger.Revoked) {
		if _, err := f.ledger.Revoke(ctx, client.Revocation{Serial: serial, Branch: b.name, Reason: "another machine joined as the branch", At: time.Now().UTC()}); err != nil {
			return err
		}
	}
	for _, serial := range beside {
		if slices.Contains(join.Beside, serial) {
			continue
		} else if err := f.ledger.NoteBeside(ctx, b.name, join, serial); err != nil {
			return err
		}
	}
	return nil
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
