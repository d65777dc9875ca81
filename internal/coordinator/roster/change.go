package roster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// change replaces the store's state with what edit makes of a fresh read, and calls it again if
// another coordinator came between. After an error of the store, the change may or may not be stored.
func (l *Ledger) change(ctx context.Context, edit func(*view) (*fleetstate.State, error)) error {
	waiting, cancel := withPatience(ctx, 2*storePatience)
	defer cancel()
	err := l.inTurn(waiting, func() error {
		// sent is a stamped change that may have been applied although Commit did not say so.
		var sent *fleetstate.State
		for {
			if err := cmp.Or(l.sync(ctx), l.Outdated()); err != nil {
				return err
			} else if sent != nil && l.state().Knows(sent.Evidence()) && !l.state().WroteOff(sent) {
				return nil
			}
			next, err := edit(l.view.Load())
			if err != nil || next == l.state() {
				return err
			}
			// What a machine has shown until its revocation must not be retracted with it.
			if before := l.stored; len(next.Revocations) > len(before.Revocations) {
				if _, err := l.writeMarks(ctx); err != nil {
					return err
				} else if l.stored != before {
					continue
				}
			}
			if applied, err := l.replace(ctx, next); err != nil {
				return err
			} else if applied {
				return l.adopt(l.stored)
			} else if next.Stamp != l.stored.Stamp {
				sent = next
			}
		}
	})
	if err == nil {
		l.awaitCopy(ctx)
	}
	return err
}

// Revoke bars a certificate, and returns the revocation in force: the first, if there were several.
// With ErrOutdated it may be stored all the same, but putting back a newer store would lift it.
func (l *Ledger) Revoke(ctx context.Context, r client.Revocation) (client.Revocation, error) {
	err := l.change(ctx, func(v *view) (*fleetstate.State, error) { return v.state.Revoke(r, rand.Uint64), nil })
	if errors.Is(err, ErrOutdated) {
		_ = l.inTurn(ctx, func() (err error) {
			for err == nil && !l.stored.Revoked(r.Serial) {
				switch {
				case len(l.stored.Vetoes) > 0 || l.isCopy || l.awaitsFormer(l.stored):
					_, err = l.replace(ctx, l.stored.RevokeUnstamped(r))
				case l.view.Load().outdated == nil && errors.Is(l.Outdated(), ErrMissedRotation):
					_, err = l.replace(ctx, l.stored.Revoke(r, rand.Uint64)) // no recovery will stamp it
				default:
					return nil
				}
				if err == nil {
					err = l.sync(ctx)
				}
			}
			return err
		})
	}
	return l.state().Revocations[r.Serial], err
}

// Invite stores a branch's invitation, in place of any earlier one.
func (l *Ledger) Invite(ctx context.Context, branch string, hash []byte, expires time.Time) error {
	return l.change(ctx, func(v *view) (*fleetstate.State, error) {
		return v.state.Invite(branch, hash, time.Now(), expires, rand.Uint64), nil
	})
}

// Redeem uses up an invitation for the identity with a serial number, and revokes any that joined under that name before.
// Only one identity can succeed, whichever coordinators are asked. That one may repeat it, in case it missed the reply.
func (l *Ledger) Redeem(ctx context.Context, branch string, hash []byte, serial string) error {
	return l.change(ctx, func(v *view) (*fleetstate.State, error) {
		return v.state.Redeem(branch, hash, serial, l.Mark(branch).Seen != 0, time.Now(), rand.Uint64)
	})
}

// NoteLostJoin records when a branch joined, unless a join of it is on record.
func (l *Ledger) NoteLostJoin(ctx context.Context, branch string, at time.Time) error {
	return l.change(ctx, func(v *view) (*fleetstate.State, error) { return v.state.NoteLostJoin(branch, at, rand.Uint64), nil })
}

// NoteBeside records that an identity was admitted beside a branch's join, if that is still the one on record.
func (l *Ledger) NoteBeside(ctx context.Context, branch string, join fleetstate.Invitation, serial string) error {
	return l.change(ctx, func(v *view) (*fleetstate.State, error) { return v.state.NoteBeside(branch, join, serial), nil })
}

// Settings returns the newest of those that branches are told.
func (l *Ledger) Settings() client.Settings { return l.state().Settings }

// SetSettings replaces them, and returns those in force.
func (l *Ledger) SetSettings(ctx context.Context, to client.Settings) (client.Settings, error) {
	err := l.change(ctx, func(v *view) (*fleetstate.State, error) { return v.state.SetSettings(to, time.Now(), rand.Uint64) })
	return l.Settings(), err
}
