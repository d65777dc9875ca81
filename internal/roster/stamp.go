package roster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// A coordinator's disk and etcd can both be old or empty, and a coordinator can be cut off from etcd.
// Nothing that it holds then shows what it lacks. So it leaves a stamp of its roster and revocations
// with each branch, and holds the stamps that branches return against its ledger. While it knows of
// one that the ledger does not cover, the ledger is outdated.

// ErrOutdated means that the fleet has confirmed a roster or a revocation that the ledger lacks.
var ErrOutdated = errors.New("this coordinator's roster or revocations are out of date")

// keptRosters is how many earlier versions a roster can recognise.
const keptRosters = 256

// A Stamp names a roster and a set of revocations that were once stored.
type Stamp struct {
	Version int64
	// Roster is the digest of that version's text.
	Roster uint64
	// Revocations is their number, and Newest has the digests of the last serial numbers, or zeros.
	// A disk that goes back in time loses the newest, so later revocations cannot make up for them.
	Revocations int64
	Newest      [8]uint64
	// LastClosed is the latest Closed of any invitation. A ledger that lacks it is not outdated: see expireDoubtful.
	LastClosed int64
}

// IsOnlyAFile reports whether the stamp names no change since a store was begun with a roster file.
func (s Stamp) IsOnlyAFile() bool { return s.Version == 1 && s.Revocations == 0 && s.LastClosed == 0 }

// Evidence is a stamp with the authority under which it was sealed, if it was.
//
// After a theft every stamp in the fleet is under a stolen authority, just when a disk is likely to be lost.
// So such a stamp still makes a ledger outdated. But a thief can make any number of them, so it changes
// nothing that is stored, and one WriteOff voids them all, with those that are yet to be made.
type Evidence struct {
	Stamp
	Authority string `json:",omitempty"`
	Stolen    bool   `json:",omitempty"`
}

// maxStolenDoubts bounds the doubts that a thief can raise. One is enough to stop the answers.
const maxStolenDoubts = 64

func digest(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.LittleEndian.Uint64(sum[:])
}

// Digest identifies what a roster says, whatever its version.
func (r *Roster) Digest() uint64 { return digest(r.CSV()) }

// restamp brings the stamp and the doubts up to date with l.all. The caller holds mu.
func (l *Ledger) restamp() {
	l.stamp.Version = l.roster.Version
	if int64(len(l.all.Revocations)) != l.stamp.Revocations {
		newestFirst := slices.SortedFunc(maps.Values(l.all.Revocations), func(a, b client.Revocation) int {
			return cmp.Or(b.At.Compare(a.At), strings.Compare(a.Serial, b.Serial))
		})
		l.stamp.Revocations = int64(len(newestFirst))
		for i, r := range newestFirst {
			id := digest([]byte(r.Serial))
			l.revoked[id] = true
			if i < len(l.stamp.Newest) {
				l.stamp.Newest[i] = id
			}
		}
	}
	for s := range l.doubts {
		// The same roster under a later version lacks only its number, as after a start on an empty disk with a true file.
		if !s.Stolen && s.Version > l.roster.Version && s.Roster == l.stamp.Roster && l.hasRevocations(s.Stamp) {
			renumbered := *l.roster
			renumbered.Version, l.stamp.Version = s.Version, s.Version
			l.roster, l.all.Roster = &renumbered, &storedRoster{Version: s.Version, CSV: l.all.Roster.CSV, Unforgiven: -1}
			l.touch(rosterKey)
			l.announce() // the store will have nothing new to tell
		}
	}
	maps.DeleteFunc(l.doubts, func(s Evidence, _ string) bool { return l.all.Void[s.Authority] || l.covers(s.Stamp) })
	if len(l.doubts) == 0 {
		l.lacksUnnamed.Store(false)
	}
}

// covers reports whether the ledger has all that a stamp names, or has written it off. The caller holds mu.
func (l *Ledger) covers(s Stamp) bool {
	if l.all.Roster.writesOff(s.Version) {
		// A revocation does not raise the version, so the stamp may be later than all that were written off.
		return l.all.Roster.Unforgiven == 0 || s.Revocations < l.all.Roster.Unforgiven || l.hasRevocations(s)
	}
	return l.hasRoster(s) && l.hasRevocations(s)
}

// writesOff reports whether a version is from before the oldest that the roster recognises.
func (s *storedRoster) writesOff(version int64) bool {
	return s != nil && version < s.Version-int64(len(s.Earlier))
}

// noteRivals is given the roster that has just given way in a merge, if any. One that was changed apart from the roster that stands
// was confirmed too, so a person must decide. It is stored as a rival, since the merge leaves no other trace of it. The caller holds mu.
func (l *Ledger) noteRivals(beaten Stamp) {
	// If the file that a later build began a store with has served, the stamps show it.
	onlyAFile := beaten.Version == 1 && (l.stamp.Version == 1 || l.all.Files[beaten.Roster] != 0)
	if !onlyAFile && beaten.Version > l.all.Rivals[beaten.Roster] && !l.covers(beaten) {
		l.all.merge(record{Rivals: map[uint64]int64{beaten.Roster: beaten.Version}})
		l.touch(rosterKey)
	}
	for id, version := range l.all.Rivals {
		l.witness(Evidence{Stamp: Stamp{Version: version, Roster: id}}, "a store of the fleet")
	}
}

// hasRoster reports whether the roster has been the stamp's, at that version or since.
func (l *Ledger) hasRoster(s Stamp) bool {
	r := l.all.Roster
	if r == nil || s.Version > r.Version {
		return false
	}
	// Another version 1 may be only a stray coordinator's file, but it may as well be the fleet's lost roster.
	return s.Roster == l.stamp.Roster || r.had(s.Version, s.Roster)
}

func (l *Ledger) hasRevocations(s Stamp) bool {
	lacks := func(id uint64) bool { return id != 0 && !l.revoked[id] }
	return s.Revocations <= l.stamp.Revocations && !slices.ContainsFunc(s.Newest[:], lacks)
}

// Stamp returns the stamp to leave with branches, and false while the ledger is outdated.
func (l *Ledger) Stamp() (_ Stamp, current bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	stamp := l.stamp
	stamp.LastClosed = max(l.lastClosed, l.shownClosed)
	return stamp, len(l.doubts) == 0 && l.stamp.Version > 0
}

// Witness holds a stamp, which the caller knows a coordinator to have made, against the ledger. by says who has it.
func (l *Ledger) Witness(s Evidence, by string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Only a thief's stamp is near an overflow.
	if s.LastClosed < 3<<61 && !s.Stolen {
		l.shownClosed = max(l.shownClosed, s.LastClosed)
	}
	s.LastClosed = 0
	l.witness(s, by)
}

func (l *Ledger) witness(s Evidence, by string) {
	// Only the thief of a coordinator's key can be that far ahead, and must not use up the version numbers.
	if _, known := l.doubts[s]; known || l.covers(s.Stamp) || s.Version > l.stamp.Version+1<<32 {
		return
	} else if l.all.Void[s.Authority] || s.Stolen && len(l.doubts) >= maxStolenDoubts {
		return
	}
	l.doubts[s] = by
	l.restamp()
	if len(l.doubts) > 0 {
		// The caller holds mu, and may be the watch. Neither may wait for the log.
		go l.log.Warn("the fleet has a roster or revocations that this coordinator lacks; it answers no question until it has them",
			"witness", by, "roster_version", s.Version, "revocations", s.Revocations)
		l.announce()
		signal(l.reread)
	}
}

// Outdated returns nil, or ErrOutdated with the evidence.
func (l *Ledger) Outdated() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.doubts) == 0 {
		return nil
	}
	s, caveat := l.newestDoubt(), ""
	if s.Stolen {
		caveat = " (by a stamp under a stolen authority, which the thief may have made up)"
	} else if s.IsOnlyAFile() {
		caveat = " (the fleet's first roster, or else only the file of a stray coordinator that the witness has met: then nothing is lost, and it is safe to accept)"
	}
	return fmt.Errorf("%w: it has roster version %d and %d revocations, and %s knows of a version %d and %d revocations that are not all among them%s",
		ErrOutdated, l.stamp.Version, l.stamp.Revocations, l.doubts[s], s.Version, s.Revocations, caveat)
}

// Doubts returns the stamps that make the ledger outdated, oldest first.
func (l *Ledger) Doubts() []Evidence {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.SortedFunc(maps.Keys(l.doubts), func(a, b Evidence) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Revocations, b.Revocations), cmp.Compare(a.Roster, b.Roster), slices.Compare(a.Newest[:], b.Newest[:]),
			strings.Compare(a.Authority, b.Authority))
	})
}

// newestDoubt returns the zero value if there is none. The caller holds mu.
func (l *Ledger) newestDoubt() (newest Evidence) {
	for s := range l.doubts {
		if cmp.Or(cmp.Compare(s.Version, newest.Version), cmp.Compare(s.Revocations, newest.Revocations)) > 0 {
			newest = s
		}
	}
	return newest
}

// forks reports whether storing next would build on a state that is known to have been replaced, so that putting the newer one back would undo it.
// Storing the very roster that is lacking does not, nor does keeping one that no stamp speaks against.
func (l *Ledger) forks(next *Roster, isChange bool) bool {
	id := next.Digest()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for s := range l.doubts {
		if !l.hasRoster(s.Stamp) {
			return l.newestDoubt().Roster != id
		}
	}
	return isChange && len(l.doubts) > 0
}

// MayLose reports whether the ledger is outdated, and no stamp shows that the newer state has revoked a certificate too.
func (l *Ledger) MayLose(serial string) bool {
	id := digest([]byte(serial))
	l.mu.RLock()
	defer l.mu.RUnlock()
	for s := range l.doubts {
		if slices.Contains(s.Newest[:], id) {
			return false
		}
	}
	return len(l.doubts) > 0
}

// News returns a channel that is closed when the ledger next learns that another coordinator has changed the roster or revocations.
func (l *Ledger) News() <-chan struct{} {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.news
}

// announce closes the channel of News. The caller holds mu.
func (l *Ledger) announce() {
	close(l.news)
	l.news = make(chan struct{})
}

// WriteOff declares that what the ledger is known to lack is gone for good, and reports whether there was any such thing.
// The roster gets a version above every stamp that is known, and recognises no earlier one. So a branch
// that returns later with a stamp of a lower version does not stop the answers again, unless it has more revocations. If a stamp under
// one of the stolen authorities is among those written off, no stamp under them does again.
func (l *Ledger) WriteOff(ctx context.Context, stolen ...string) (lost bool, err error) {
	// What the store still has is not lost.
	if err := l.findLosses(ctx); err != nil {
		return false, err
	}
	l.mu.RLock()
	newest := l.newestDoubt()
	if !slices.ContainsFunc(slices.Collect(maps.Keys(l.doubts)), func(s Evidence) bool { return slices.Contains(stolen, s.Authority) }) {
		stolen = nil
	}
	unforgiven := int64(1)
	for s := range l.doubts {
		if !slices.Contains(stolen, s.Authority) {
			unforgiven = max(unforgiven, min(s.Revocations, 1<<62)+1)
		}
	}
	l.mu.RUnlock()
	if newest.Version == 0 {
		return false, nil
	}
	_, err = l.commit(ctx, rosterKey, func(stored *record) error {
		if stored.Roster == nil {
			return errors.New("no roster is stored")
		}
		stored.Roster = &storedRoster{Version: max(stored.Roster.Version, newest.Version) + 1, CSV: stored.Roster.CSV, Unforgiven: unforgiven}
		for _, authority := range stolen {
			stored.merge(record{Void: map[string]bool{authority: true}})
		}
		return nil
	})
	return true, err
}
