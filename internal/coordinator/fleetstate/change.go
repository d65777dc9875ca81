package fleetstate

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// keptFiles bounds State.Files.
const keptFiles = 256

// with returns a copy of m that has one more entry.
func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		return map[K]V{key: value}
	}
	m = maps.Clone(m)
	m[key] = value
	return m
}

// SetRoster returns s with a compressed CSV as the next version of the roster.
func (s *State) SetRoster(csv []byte, random Random) *State {
	next := *s
	next.Roster = Roster{Version: s.Roster.Version + 1, CSV: csv}
	return next.stamped(random)
}

// NoteFile returns s with the note that the roster in force is that of a file.
func (s *State) NoteFile(digest uint64) *State {
	if s.Files[digest] == s.Roster.Version {
		return s
	}
	next := *s
	next.Files = with(s.Files, digest, s.Roster.Version)
	if len(next.Files) > keptFiles {
		oldest := slices.Min(slices.Collect(maps.Values(next.Files)))
		maps.DeleteFunc(next.Files, func(_ uint64, version int64) bool { return version == oldest })
	}
	return &next
}

// Revoke returns s with a certificate barred, or s itself if it already is. It is the one change that a
// vetoed store takes, so that a thief need not wait for the recovery, which then stamps it.
func (s *State) Revoke(r client.Revocation, random Random) *State {
	if s.Revoked(r.Serial) {
		return s
	}
	next := s.RevokeUnstamped(r)
	if len(s.Vetoes) > 0 {
		return next
	}
	return next.stamped(random)
}

// RevokeUnstamped is Revoke for a state that is not in force, and so must confirm nothing.
func (s *State) RevokeUnstamped(r client.Revocation) *State {
	next := *s
	next.Revocations = with(s.Revocations, r.Serial, r)
	return &next
}

// Revoked reports whether the certificate with this serial number is barred.
func (s *State) Revoked(serial string) bool {
	_, ok := s.Revocations[serial]
	return ok
}

// The reasons for which an invitation is refused.
var (
	ErrNotInvited        = errors.New("the invitation is not known, or a newer one has replaced it")
	ErrInvitationUsed    = errors.New("the invitation has been used by another machine")
	ErrInvitationExpired = errors.New("the invitation has expired")
)

// An Invitation is the latest that was made for a branch.
type Invitation struct {
	// Version rises with each change. A new invitation starts from the time in Unix nanoseconds, so it is above any that a store has lost.
	Version int64 `json:"version"`
	// Hash is the SHA-256 of its secret.
	Hash    []byte    `json:"hash"`
	Expires time.Time `json:"expires"`
	Used    bool      `json:"used,omitempty"`
	// Serial is the serial number of the identity that last joined under the branch's name, with this invitation or an earlier one.
	Serial string `json:"serial,omitempty"`
	// Joined is when that identity joined, in Unix nanoseconds, or 0 if its coordinator did not record that.
	Joined int64 `json:"joined,omitempty"`
	// Beside has the serial numbers of other identities that have been admitted since: those issued by hand later, or that of a join which the store has lost.
	Beside []string `json:"beside,omitempty"`
	// Supplanted is when the first join took the name from a machine whose identity was issued by hand, in Unix nanoseconds.
	// No record has that machine's serial number, so a receipt has this time in place of a revocation.
	Supplanted int64 `json:"supplanted,omitempty"`
	// Closed is when format 1 last had one of the branch's invitations used or withdrawn, in Unix nanoseconds.
	Closed int64 `json:"closed,omitempty"`
}

// OpenAt reports whether the invitation can be used at some time.
func (a Invitation) OpenAt(now time.Time) bool { return !a.Used && now.Before(a.Expires) }

// JoinedAt returns the earliest that the last join can have been, in Unix nanoseconds, or 0 if none is known.
func (a Invitation) JoinedAt() int64 {
	if a.Joined == 0 && a.Used {
		return a.Version
	}
	return a.Joined
}

// HasJoin reports whether any machine is known to have joined under the name.
func (a Invitation) HasJoin() bool { return a.Serial != "" || a.JoinedAt() != 0 }

func (a Invitation) equal(b Invitation) bool {
	return a.Version == b.Version && bytes.Equal(a.Hash, b.Hash) && a.Expires.Equal(b.Expires) && a.Used == b.Used && a.Serial == b.Serial && a.Joined == b.Joined &&
		a.Supplanted == b.Supplanted && slices.Equal(a.Beside, b.Beside)
}

// Invite returns s with a branch's invitation in place of any earlier one. Only the withdrawal of
// an open one is stamped, since a store that loses an invitation admits nobody that it should not.
func (s *State) Invite(branch string, hash []byte, now, expires time.Time, random Random) *State {
	old, next := s.Invitations[branch], *s
	next.Invitations = with(s.Invitations, branch, Invitation{Version: max(now.UnixNano(), old.Version+1), Hash: hash, Expires: expires, Serial: old.Serial, Joined: old.JoinedAt(), Beside: old.Beside, Supplanted: old.Supplanted})
	if old.OpenAt(now) {
		return next.stamped(random)
	}
	return &next
}

// Redeem returns s with an invitation used up by the identity with a serial number, and with any that
// joined under that name before revoked. That identity may repeat it, in case it missed the reply.
// heard means that some machine has been heard under the name.
func (s *State) Redeem(branch string, hash []byte, serial string, heard bool, now time.Time, random Random) (*State, error) {
	in, next := s.Invitations[branch], *s
	switch {
	case !bytes.Equal(in.Hash, hash):
		return nil, ErrNotInvited
	case in.Used && in.Serial != serial:
		return nil, ErrInvitationUsed
	case in.Used:
		return s, nil
	case !in.OpenAt(now):
		return nil, ErrInvitationExpired
	}
	for _, earlier := range append([]string{in.Serial}, in.Beside...) {
		if earlier != "" && earlier != serial && !s.Revoked(earlier) {
			next.Revocations = with(next.Revocations, earlier, client.Revocation{Serial: earlier, Branch: branch, Reason: "the branch joined again", At: now.UTC()})
		}
	}
	if heard && !in.HasJoin() {
		in.Supplanted = now.UnixNano()
	}
	in.Beside = nil
	in.Version, in.Used, in.Serial, in.Joined = in.Version+1, true, serial, now.UnixNano()
	next.Invitations = with(s.Invitations, branch, in)
	return next.stamped(random), nil
}

// NoteLostJoin returns s with the time of a join that the store has lost, if it has none for that branch. That shuts out
// the identities which the join replaced. The serial number stays off the record, where it would vouch for a forged certificate.
func (s *State) NoteLostJoin(branch string, at time.Time, random Random) *State {
	in, next := s.Invitations[branch], *s
	if in.JoinedAt() != 0 {
		return s
	}
	in.Joined, in.Supplanted, in.Beside = at.UnixNano(), at.UnixNano(), nil
	next.Invitations = with(s.Invitations, branch, in)
	return next.stamped(random)
}

// NoteBeside returns s with one more identity beside a branch's join, or s itself if another join has followed. A store that loses this admits nobody more.
func (s *State) NoteBeside(branch string, join Invitation, serial string) *State {
	in, next := s.Invitations[branch], *s
	if in.Serial != join.Serial || in.JoinedAt() != join.JoinedAt() || slices.Contains(in.Beside, serial) {
		return s
	}
	in.Beside = append(slices.Clip(in.Beside), serial)
	next.Invitations = with(s.Invitations, branch, in)
	return &next
}
