package fleetstate

// Format 1 had no head and no era. Its stamps were digests of the roster and of the newest
// revocations, and each running coordinator held a seat in etcd. Its other records are read as they are.

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

const (
	// v1Era is the era in which all stamps of format 1 are placed.
	v1Era    = 1
	seatsKey = "seats"
	// noSeats replaces the seats when a store gets its head. It is not JSON, so no coordinator of format 1 can start on that store.
	noSeats = "this store has format 2: upgrade this coordinator"
)

// A V1Stamp is a stamp of format 1.
type V1Stamp struct {
	Version int64
	// Roster is the digest of that version's text.
	Roster uint64
	// Revocations is their number, and Newest has the digests of the last serial numbers, or zeros.
	Revocations int64
	Newest      [8]uint64
	// LastClosed is the latest Closed of any invitation.
	LastClosed int64
}

// Evidence numbers the stamp by the changes that it counts.
func (v V1Stamp) Evidence() Evidence {
	return Evidence{Stamp: Stamp{Era: v1Era, Number: uint64(v.Version + v.Revocations), Version: v.Version}, V1: v}
}

// v1Past is what a store had when it was upgraded.
type v1Past struct {
	Last V1Stamp `json:"last"`
	// Earlier has the digests of the rosters before that one, newest first. Any before those were written off.
	Earlier []uint64 `json:"earlier,omitempty"`
	// Unforgiven is one more than the most revocations that were written off, or 0 for any number.
	Unforgiven int64 `json:"unforgiven,omitempty"`
	// OldestOpen is the least Version of an open invitation, or 0.
	OldestOpen int64 `json:"oldest_open,omitempty"`
}

// Digest identifies a roster's text or a serial number.
func Digest(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.LittleEndian.Uint64(sum[:])
}

// first returns the stamp of the upgraded store. It follows from the contents, so a backup from just before the upgrade gets the same.
func (p *v1Past) first() Stamp {
	id := Digest(encode(p.Last))
	return Stamp{Era: max(id, v1Era+1), Number: 1, ID: id, Version: p.Last.Version}
}

// covers reports whether the upgraded store had all that a stamp names, or had written it off.
func (p *v1Past) covers(v V1Stamp, revocations map[string]client.Revocation) bool {
	switch {
	case p == nil || v.Version > p.Last.Version:
		return false
	case v == p.Last:
		return true
	case v.LastClosed > p.Last.LastClosed && p.OldestOpen != 0 && p.OldestOpen < v.LastClosed:
		return false // that invitation may have been used
	}
	lacking := slices.DeleteFunc(v.Newest[:], func(id uint64) bool { return id == 0 })
	for serial := range revocations {
		lacking = slices.DeleteFunc(lacking, func(id uint64) bool { return id == Digest([]byte(serial)) })
	}
	hasRevocations := v.Revocations <= p.Last.Revocations && len(lacking) == 0
	if v.Version < p.Last.Version-int64(len(p.Earlier)) {
		return p.Unforgiven == 0 || v.Revocations < p.Unforgiven || hasRevocations
	}
	return hasRevocations && (v.Roster == p.Last.Roster || slices.Contains(p.Earlier[:p.Last.Version-v.Version], v.Roster))
}

// IsV1 reports whether the store still has format 1. Any transaction of Replace upgrades it.
func (s *State) IsV1() bool { return s.head == nil && s.Roster.Version > 0 }

// fromV1 gives a state that is being decoded its era.
func (s *State) fromV1(rosterRecord []byte, now time.Time) (*State, error) {
	var old struct {
		Roster v1Past
		// Rivals has the version of each roster that was changed apart from this one, by its digest.
		Rivals map[uint64]int64
		Void   map[string]bool
	}
	var text []byte
	reader, err := gzip.NewReader(bytes.NewReader(s.Roster.CSV))
	if err == nil {
		text, err = io.ReadAll(reader)
	}
	err = cmp.Or(err, json.Unmarshal(rosterRecord, &old))
	if err != nil {
		return nil, damaged(rosterKey, err)
	}
	p := &old.Roster
	p.Last = V1Stamp{Version: s.Roster.Version, Roster: Digest(text), Revocations: int64(len(s.Revocations))}
	newestFirst := slices.SortedFunc(maps.Values(s.Revocations), func(a, b client.Revocation) int {
		return cmp.Or(b.At.Compare(a.At), strings.Compare(a.Serial, b.Serial))
	})
	for i := range min(len(newestFirst), len(p.Last.Newest)) {
		p.Last.Newest[i] = Digest([]byte(newestFirst[i].Serial))
	}
	for _, in := range s.Invitations {
		p.Last.LastClosed = max(p.Last.LastClosed, in.Closed)
		if in.OpenAt(now) {
			p.OldestOpen = min(cmp.Or(p.OldestOpen, in.Version), in.Version)
		}
	}
	s.Stamp, s.past = p.first(), past{Void: old.Void, V1: p}
	s.ids = []uint64{s.Stamp.ID}
	for id, version := range old.Rivals {
		s = s.Veto(Veto{V1Stamp{Version: version, Roster: id}.Evidence(), "a coordinator before the upgrade"})
	}
	return s, nil
}

// Seats returns the ids of the coordinators of format 1 that were running when the store was saved.
func (s *State) Seats() (held []string) {
	var all struct {
		Seats map[string]struct{ Left bool }
	}
	if s.IsV1() {
		_ = json.Unmarshal(s.seats, &all) // no coordinator of format 1 runs on a damaged record
	}
	for id, seat := range all.Seats {
		if !seat.Left {
			held = append(held, id)
		}
	}
	return held
}

// A fenced record stops the earliest coordinators of format 1, which took no seat. They want an object in Marks.
type fenced struct {
	jsonRecord
	Marks string `json:"marks"`
}

// fence returns a stored record, which may be nil, as a fenced one. One that is damaged stays so.
func fence(stored []byte) []byte {
	fields := map[string]json.RawMessage{}
	if stored != nil && (json.Unmarshal(stored, &fields) != nil || fields == nil) {
		return stored
	}
	fields["marks"] = encode(noSeats)
	return encode(fields)
}

// Move returns the transactions that copy a store of format 1 into an empty one, and the one that closes the
// old store, which comes first. It returns none if the records have no roster.
func Move(old Records) (closing Txn, copying []Txn) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(old[rosterKey], &fields) != nil || fields == nil {
		return Txn{}, nil
	}
	closing = Txn{If: Records{}, Put: Records{}}
	for _, key := range []string{rosterKey, revocationsKey} {
		closing.If[key], closing.Put[key] = old[key], fence(old[key])
	}
	delete(fields, "marks")
	rest := maps.Clone(old)
	delete(rest, rosterKey)
	// The roster comes last, since it shows that the copy is whole.
	for _, put := range append(Batches(rest), Records{rosterKey: encode(fields)}) {
		copying = append(copying, Txn{If: Records{HeadKey: nil, rosterKey: nil}, Put: put})
	}
	return closing, copying
}
