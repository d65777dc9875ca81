package fleet

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/wire"
)

// Branches are the witnesses of the roster and revocations: roster/stamp.go says why. A branch keeps one
// stamp, which is sealed so that it cannot make one up. Every reply shows it if the coordinator has not seen it.

// publishPatience bounds how long a confirmation waits for branches, so that none can hold it up.
const publishPatience = 3 * time.Second

// A sealedStamp is a stamp as it travels. The stamp is zero if the seal is not a coordinator's, or there is none.
// So it is if the authority was stolen: such a stamp proves nothing good of a branch, and is only evidence against the ledger.
type sealedStamp struct {
	roster.Stamp
	evidence roster.Evidence
	sealed   []byte
	// id is 0 until the branch has said what it keeps.
	id uint32
}

// seals remembers the last stamp that was sealed and the last that was opened, since all branches have the same.
type seals struct {
	mu           sync.Mutex
	made, opened sealedStamp
	// authority is the one under which both were valid.
	authority string
}

// under forgets the stamps after a rotation. The caller holds mu.
func (s *seals) under(authority string) {
	if s.authority != authority {
		s.made, s.opened, s.authority = sealedStamp{}, sealedStamp{}, authority
	}
}

func (f *Fleet) seal(stamp roster.Stamp) []byte {
	f.seals.mu.Lock()
	defer f.seals.mu.Unlock()
	f.seals.under(f.config.Identity.Authority())
	if f.seals.made.Stamp != stamp {
		message, _ := binary.Append(nil, binary.LittleEndian, stamp) // its size is fixed
		f.seals.made = sealedStamp{Stamp: stamp, sealed: f.config.Identity.Seal(message)}
	}
	return f.seals.made.sealed
}

func (f *Fleet) unseal(sealed []byte) sealedStamp {
	got := sealedStamp{id: wire.StampID(sealed)}
	if len(sealed) == 0 || len(sealed) > wire.MaxStampBytes {
		return got
	}
	f.seals.mu.Lock()
	defer f.seals.mu.Unlock()
	f.seals.under(f.config.Identity.Authority())
	if bytes.Equal(f.seals.opened.sealed, sealed) {
		return f.seals.opened
	}
	if message, by, ok := f.config.Identity.Unseal(sealed); ok {
		_, _ = binary.Decode(message, binary.LittleEndian, &got.evidence.Stamp) // its length is right
		got.evidence.Authority, got.evidence.Stolen = by.Authority, by.Stolen
		if !by.Stolen {
			got.Stamp = got.evidence.Stamp
		}
		got.sealed = bytes.Clone(sealed)
		f.seals.opened = got
	}
	return got
}

// hearStamp holds the stamp in a standing, if there is one, against the ledger. The caller holds the branch's mu.
func (s *session) hearStamp(standing *wire.Standing) {
	if standing == nil || standing.Stamp == nil {
		return
	}
	b := s.branch
	s.stamp = b.fleet.unseal(standing.Stamp)
	// A branch that came without a stamp and dials again has the one that it got since, which shows no past.
	if !b.hasSaidStamp {
		b.fleet.noteFirstStamp(b.name, s.stamp.evidence.Version != 0)
	}
	b.hasSaidStamp = true
	if s.stamp.Version < b.shown.Version || s.stamp.Revocations < b.shown.Revocations {
		b.forgot = time.Now()
	}
	b.shown = s.stamp.Stamp
	s.witness()
}

// Witness holds a stamp that has come by no session against the ledger, if a coordinator has sealed it. It returns any that should replace it.
func (f *Fleet) Witness(sealed []byte, by string) (newer []byte) {
	got := f.unseal(sealed)
	if got.evidence.Version == 0 {
		return nil
	}
	f.ledger.Witness(got.evidence, by)
	if ours, current := f.ledger.Stamp(); current && !got.evidence.Stolen && ours != got.Stamp {
		return f.seal(ours)
	}
	return nil
}

func (s *session) witness() {
	if s.stamp.evidence.Version != 0 {
		s.branch.fleet.ledger.Witness(s.stamp.evidence, "the branch "+s.branch.name)
	}
}

// dueStamp returns the ledger's stamp if the branch should get it. An outdated ledger
// replaces no stamp, so the evidence against it lasts. The caller holds the branch's mu.
func (s *session) dueStamp() (_ roster.Stamp, due bool) {
	ledger, held := s.branch.fleet.ledger, s.stamp.Stamp
	ours, current := ledger.Stamp()
	// Coordinators may order the same revocations differently, and must not take turns at replacing the stamp.
	if !current || s.stamp.id == 0 || held.Version == ours.Version && held.Roster == ours.Roster && held.Revocations == ours.Revocations && held.LastClosed >= ours.LastClosed {
		return ours, false
	}
	// The ledger has changed since the branch showed its stamp, perhaps to a roster that was made without knowing of that one.
	s.witness()
	return ledger.Stamp()
}

// tellStamp adds to a request which stamp the branch is known to keep, and any that should replace it. The caller holds the branch's mu.
func (s *session) tellStamp(request *wire.Request) *wire.Request {
	request.KnownStamp = s.stamp.id
	if ours, due := s.dueStamp(); due {
		request.Stamp = s.branch.fleet.seal(ours)
	}
	return request
}

// Publish leaves the ledger's stamp with the branches that are connected. Call it before confirming a change:
// any coordinator that asks one of them afterwards learns of the change, even without etcd.
func (f *Fleet) Publish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, publishPatience)
	defer cancel()
	f.mu.Lock()
	waiting := slices.Clone(f.all)
	f.mu.Unlock()
	for {
		waiting = slices.DeleteFunc(waiting, func(b *branch) bool { return !b.offerStamp() })
		if len(waiting) == 0 || !sleep(ctx, rollEvery) {
			return
		}
	}
}

// offerStamp has the branch polled if it lacks the ledger's stamp, and reports whether that is worth waiting for.
func (b *branch) offerStamp() (awaited bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.sessions {
		if ours, due := s.dueStamp(); due {
			if s.offered != ours {
				s.offered = ours
				signal(s.wake)
			}
			_, silent := s.conn.Pulse()
			awaited = awaited || !silent
		}
	}
	return awaited || len(b.greeting) > 0
}

// Witnesses returns the branches that hold the stamp of a change that the ledger has, or a later one.
func (f *Fleet) Witnesses(change roster.Stamp) map[string]bool {
	ours, current := f.ledger.Stamp()
	return f.branchesWith(func(s *session) bool {
		// As many revocations are the same ones only if the ledger covers the stamp, and has no more.
		return current && s.stamp.Version >= change.Version && s.stamp.Revocations == ours.Revocations
	})
}

// Concurring returns the branches that have answered a request sent since t, and have shown nothing later than a stamp.
// Unless forgetfulToo, it leaves out those that have come back with an old or empty disk since the ledger last read its store, as they may have lost a later one.
// steady has those of them whose process has run since that read. Any other may have an old disk that nothing has shown up.
func (f *Fleet) Concurring(t time.Time, with roster.Stamp, forgetfulToo bool) (all, steady map[string]bool) {
	read, steady := f.ledger.LastRead(), map[string]bool{}
	all = f.branchesWith(func(s *session) bool {
		if !forgetfulToo && s.branch.forgot.After(read) {
			return false
		}
		concurs := !s.answered.Before(t) && s.stamp.Version <= with.Version && s.stamp.Revocations <= with.Revocations
		if concurs && (forgetfulToo || !s.started.After(read)) {
			steady[s.branch.name] = true
		}
		return concurs
	})
	return all, steady
}

// Canvass has the branches polled that have not been since t.
func (f *Fleet) Canvass(t time.Time) {
	f.branchesWith(func(s *session) bool {
		if s.answered.Before(t) && s.canvassed.Before(t) {
			s.canvassed = t
			signal(s.wake)
		}
		return false
	})
}

// branchesWith returns the names of the branches that have a session which passes a test. The test is run under the branch's mu.
func (f *Fleet) branchesWith(test func(*session) bool) map[string]bool {
	f.mu.Lock()
	all := f.all
	f.mu.Unlock()
	names := map[string]bool{}
	for _, b := range all {
		b.mu.Lock()
		if slices.ContainsFunc(b.sessions, test) {
			names[b.name] = true
		}
		b.mu.Unlock()
	}
	return names
}
