package roster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"time"

	"github.com/fernway/treetop/client"
)

// The reasons for which an invitation is refused.
var (
	ErrNotInvited        = errors.New("the invitation is not known, or a newer one has replaced it")
	ErrInvitationUsed    = errors.New("the invitation has been used by another machine")
	ErrInvitationExpired = errors.New("the invitation has expired")
)

// An Invitation is the latest that was made for a branch.
type Invitation struct {
	// Version rises with each change. A new invitation starts from the time, so it replaces those that its store has lost.
	Version int64 `json:"version"`
	// Hash is the SHA-256 of its secret.
	Hash    []byte    `json:"hash"`
	Expires time.Time `json:"expires"`
	Used    bool      `json:"used,omitempty"`
	// Serial is the serial number of the identity that last joined under the branch's name, with this invitation or an earlier one.
	Serial string `json:"serial,omitempty"`
	// Closed is when one of the branch's invitations was last used or withdrawn, in Unix nanoseconds. Whatever
	// the clocks say, it is after that invitation's Version, and after every other Closed that was known.
	Closed int64 `json:"closed,omitempty"`
}

// Open reports whether the invitation can still be used.
func (a Invitation) Open() bool { return !a.Used && time.Now().Before(a.Expires) }

// merge picks the later. Two share a version only if the store once lost one of them.
func (a Invitation) merge(b Invitation) Invitation {
	if cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Serial, b.Serial), bytes.Compare(a.Hash, b.Hash)) < 0 {
		a, b = b, a
	}
	// An invitation that was made without knowing of an earlier identity must still revoke it.
	a.Serial, a.Closed = cmp.Or(a.Serial, b.Serial), max(a.Closed, b.Closed)
	// expireDoubtful leaves the version alone, so that a join which turns up after all still wins.
	if a.Version == b.Version && b.Expires.Before(a.Expires) {
		a.Expires = b.Expires
	}
	return a
}

func invitationKey(branch string) string {
	return fmt.Sprintf("%s%02d", invitationsKey, crc32.ChecksumIEEE([]byte(branch))%markShards)
}

// Invitation returns a branch's latest invitation, or the zero value if it never had one.
func (l *Ledger) Invitation(branch string) Invitation {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.all.Invitations[branch]
}

// Invitations returns each branch's latest invitation.
func (l *Ledger) Invitations() map[string]Invitation {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return maps.Clone(l.all.Invitations)
}

// Invite stores a branch's invitation, in place of any earlier one.
func (l *Ledger) Invite(ctx context.Context, branch string, hash []byte, expires time.Time) error {
	return l.changeInvitation(ctx, branch, func(old Invitation) (Invitation, error) {
		in := Invitation{Version: l.nowAfter(old), Hash: hash, Expires: expires, Serial: old.Serial, Closed: old.Closed}
		if old.Open() {
			in.Closed = in.Version
		}
		return in, nil
	})
}

// nowAfter returns the time in Unix nanoseconds, put after an invitation and every known Closed.
func (l *Ledger) nowAfter(in Invitation) int64 {
	stamp, _ := l.Stamp()
	return max(time.Now().UnixNano(), in.Version+1, stamp.LastClosed+1)
}

// expireDoubtful ends the open invitations that are older than a join or withdrawal which a branch has witnessed and
// the store has lost, since it may have been of any of them. It must come before a later join, which would hide the loss.
func (l *Ledger) expireDoubtful(ctx context.Context) error {
	l.mu.RLock()
	shown, lacks := l.shownClosed, l.shownClosed > l.lastClosed
	l.mu.RUnlock()
	if !lacks {
		return nil
	}
	// It may only be another coordinator's, of which the watch has yet to tell.
	if err := l.load(ctx, l.shared); err != nil {
		return err
	}
	var ended []string
	l.mu.Lock()
	lost := shown > l.lastClosed
	for branch, in := range l.all.Invitations {
		if lost && in.Open() && in.Version < shown {
			ended = append(ended, branch)
			in.Expires = time.Now().UTC()
			l.all.Invitations[branch] = in
			l.touch(invitationKey(branch))
		}
	}
	l.mu.Unlock()
	for _, branch := range ended {
		l.log.Warn("the fleet's store has lost a join or a withdrawal, so an older invitation is ended: invite the branch again", "branch", branch)
	}
	if !lost {
		return nil
	}
	return l.awaitFlush(ctx, l.shared)
}

// WitnessJoin holds the certificate of a branch that has joined against its invitation. One that was signed after an
// invitation which the store has as unused shows that the join was lost. The invitation then ends, and the identity that it was to replace is revoked.
// The certificate is not put on record, since that would let one that a thief has signed outlast a rotation.
func (l *Ledger) WitnessJoin(ctx context.Context, branch, serial string, issued time.Time) {
	isLost := func(in Invitation) bool {
		return in.Version != 0 && !in.Used && in.Serial != serial && issued.Unix() >= in.Version/int64(time.Second) && issued.Before(in.Expires) &&
			!l.Revoked(serial) && (in.Open() || in.Serial != "" && !l.Revoked(in.Serial))
	}
	if !isLost(l.Invitation(branch)) {
		return
	}
	// It may only be another coordinator's, of which the watch has yet to tell.
	err := l.learnAll(ctx, invitationKey(branch))
	in := l.Invitation(branch)
	if err != nil || !isLost(in) {
		return
	}
	l.log.Warn("a branch's certificate shows that the fleet's store has lost its join, so that invitation is ended", "branch", branch, "serial", serial)
	if in.Serial != "" {
		_, err = l.Revoke(ctx, client.Revocation{Serial: in.Serial, Branch: branch, Reason: "the branch joined again", At: time.Now().UTC()})
	}
	if err == nil && in.Open() {
		in.Expires = time.Now().UTC()
		err = l.changeInvitation(ctx, branch, func(Invitation) (Invitation, error) { return in, nil })
	}
	if err != nil {
		l.log.Error("cannot store what a lost join had changed", "branch", branch, "error", err)
	}
}

// errRevokeFirst stops a change that would forget a serial number that still works.
var errRevokeFirst = errors.New("the branch's earlier identity is not revoked")

// Redeem uses up an invitation for the identity with a serial number, and revokes any that joined under that name before.
// Only one identity can succeed, whichever coordinators are asked. That one may repeat it, in case it missed the reply.
func (l *Ledger) Redeem(ctx context.Context, branch string, hash []byte, serial string) error {
	if err := l.expireDoubtful(ctx); err != nil {
		return err
	}
	for {
		var earlier string
		err := l.changeInvitation(ctx, branch, func(in Invitation) (Invitation, error) {
			earlier = in.Serial
			switch {
			case !bytes.Equal(in.Hash, hash):
				return in, ErrNotInvited
			case in.Used && in.Serial != serial:
				return in, ErrInvitationUsed
			case in.Used:
				return in, nil
			case time.Now().After(in.Expires):
				return in, ErrInvitationExpired
			case earlier != "" && earlier != serial && !l.Revoked(earlier):
				return in, errRevokeFirst
			}
			in.Version, in.Used, in.Serial, in.Closed = in.Version+1, true, serial, l.nowAfter(in)
			return in, nil
		})
		if !errors.Is(err, errRevokeFirst) {
			return err
		}
		_, err = l.Revoke(ctx, client.Revocation{Serial: earlier, Branch: branch, Reason: "the branch joined again", At: time.Now().UTC()})
		if err != nil {
			return err
		}
	}
}

// changeInvitation reads and writes the store in one atomic step, since memory may lag behind another coordinator.
func (l *Ledger) changeInvitation(ctx context.Context, branch string, change func(Invitation) (Invitation, error)) error {
	_, err := l.commit(ctx, invitationKey(branch), func(stored *record) error {
		changed, err := change(stored.Invitations[branch])
		stored.merge(record{Invitations: map[string]Invitation{branch: changed}})
		return err
	})
	return err
}
