package roster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Reread returns nil once the ledger has every change of the roster or revocations that the shared store had at the call.
func (l *Ledger) Reread(ctx context.Context) error {
	began := time.Now()
	err := l.readRules(ctx)
	if err == nil {
		l.lastRead.Store(&began)
	}
	return err
}

// LastRead returns when a recent Reread that succeeded began, or the zero time.
// It goes by whichever clock makes that longer ago: the monotonic one stands still while the machine is suspended.
func (l *Ledger) LastRead() time.Time {
	read, now := l.lastRead.Load(), time.Now()
	if read == nil {
		return time.Time{}
	}
	return now.Add(-max(now.Sub(*read), now.Round(0).Sub(*read)))
}

func (l *Ledger) readRules(ctx context.Context) error {
	if err := l.learnAll(ctx, rosterKey, revocationsKey); err != nil {
		return err
	}
	// No coordinator writes to the shards until the one record is full. Half of that leaves room for what only it has.
	l.mu.RLock()
	sharded := l.revocationsExceed(oneRecordBytes / 2)
	l.mu.RUnlock()
	if !sharded {
		return nil
	}
	var shards []string
	for shard := range markShards {
		shards = append(shards, revocationShard(uint32(shard)))
	}
	return l.learnAll(ctx, shards...)
}

func (l *Ledger) learnAll(ctx context.Context, keys ...string) error {
	records, err := read(ctx, l.shared.store, keys...)
	for key, value := range records {
		err = errors.Join(err, l.learn(ctx, l.shared, key, value))
	}
	return err
}

// read returns those of some records that exist. It is an update that changes nothing.
func read(ctx context.Context, from Store, keys ...string) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var mu sync.Mutex
	records := map[string][]byte{}
	err := from.Update(ctx, keys, func(key string, value []byte) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if value != nil {
			records[key] = value
		}
		return value, nil
	})
	return records, err
}

// ErrChangedApart means that the two stores have rosters of which neither is known to have replaced the other.
var ErrChangedApart = errors.New("the rosters in this coordinator's folder and in etcd were changed apart")

// MergedKey, in the copy, says that it has been merged with a shared store before.
const MergedKey = "merged"

// leftoverKey, in the copy, keeps the record of a roster that checkFirstMerge has put out of force. Nothing reads it.
const leftoverKey = "leftover-roster"

// leftoverAfter is how long the fleet must have gone on without a folder for that to be taken as left over. No upgrade takes as long.
const leftoverAfter = 24 * time.Hour

// checkFirstMerge keeps a roster that has served from giving way unseen to one that does not descend from it. The merge would allow that
// for a version 1, and for a roster with no history. Builds before 0.1.0 kept none, and left the roster of a coordinator's days without etcd in its folder.
func (l *Ledger) checkFirstMerge(ctx context.Context) error {
	own, err := loadSide(ctx, l.own.store)
	if err != nil || own.roster == nil {
		return err
	}
	shared, err := loadSide(ctx, l.shared.store)
	if err != nil {
		return err
	} else if shared.roster == nil {
		return l.beginShared(ctx, own)
	}
	ours, theirs := own.roster.Version, shared.roster.Version
	hasHistory := len(own.Roster.Earlier) > 0 && !own.Roster.writesOff(theirs)
	switch {
	case own.roster.Digest() == shared.roster.Digest(), own.descendsFrom(shared), shared.descendsFrom(own), shared.Roster.writesOff(ours):
		return nil
	case hasHistory && theirs > 1:
		return nil // the merge keeps one as the other's rival
	case ours == 1 && (own.seen == 0 || theirs > 1 && (shared.knows(own) || shared.outlasted(own))):
		// The folder's is only a file.
		if own.seen != 0 && len(own.roster.without(shared.roster)) == 0 {
			if err := l.adoptFirst(ctx, own, shared); err != nil {
				return err
			}
		}
	case theirs == 1 && shared.begunLately() && own.knows(shared) && !shared.outlasted(own):
		// So is etcd's.
		if ours > 1 {
			return nil
		} else if own.refuted {
			// A version 2 would cover the very stamps that speak against it.
			return fmt.Errorf("%w, and a branch has shown this coordinator that its own may be a stale file", ErrChangedApart)
		}
		// Between two of version 1 the merge would choose by their bytes.
		l.log.Warn("the roster in this folder has served, and replaces the file that began etcd", "only_in_etcd", SomeNames(shared.roster.without(own.roster)))
		return update(ctx, l.own.store, []string{rosterKey}, func(_ string, stored *record) error {
			stored.Roster = &storedRoster{Version: 2, CSV: own.Roster.CSV, Earlier: []uint64{shared.roster.Digest()}}
			return nil
		})
	case hasHistory || !shared.outgrew(own) && (shared.begunLately() || !shared.outlasted(own)):
		// A store that was begun lately may have outlasted the folder only because its coordinator was down.
		return fmt.Errorf("%w, to versions %d and %d", ErrChangedApart, ours, theirs)
	}
	l.log.Warn("the roster in this folder is left over from before etcd; etcd's stays in force",
		"leftover_version", ours, "roster_version", theirs, "only_in_leftover", SomeNames(own.roster.without(shared.roster)))
	values := map[string][]byte{leftoverKey: own.value, rosterKey: shared.value}
	return l.own.store.Update(ctx, []string{leftoverKey, rosterKey}, func(key string, _ []byte) ([]byte, error) { return values[key], nil })
}

// adoptFirst has the shared roster cover the stamps of the folder's version 1, by a new version that has it in its history.
func (l *Ledger) adoptFirst(ctx context.Context, own, shared side) error {
	return update(ctx, l.shared.store, []string{rosterKey}, func(_ string, stored *record) error {
		if stored.Roster == nil || stored.Roster.Version != shared.Roster.Version {
			return errors.New("another coordinator has just stored a roster") // the next Load compares the two
		}
		next := *stored.Roster
		next.Version++
		next.Earlier = append([]uint64{own.roster.Digest()}, next.Earlier[:min(len(next.Earlier), keptRosters-1)]...)
		stored.Roster = &next
		return nil
	})
}

// beginShared brings the folder's roster to a shared store, if that still has none. That store may have lost the fleet's, so the roster of a
// build before 0.1.0 gets a history of unknown versions. It then writes off no stamp, and the roster of another coordinator becomes its rival.
func (l *Ledger) beginShared(ctx context.Context, own side) error {
	first := *own.Roster
	if first.Version > 1 && len(first.Earlier) == 0 && len(own.Files) == 0 {
		first.Earlier = make([]uint64, min(first.Version-1, keptRosters))
	}
	return update(ctx, l.shared.store, []string{rosterKey}, func(_ string, stored *record) error {
		if stored.Roster != nil {
			return errors.New("another coordinator has just stored a roster") // the next Load compares the two
		}
		stored.merge(record{Roster: &first, Files: own.Files, Rivals: own.Rivals, Void: own.Void})
		return nil
	})
}

// A side is the roster and the marks of one store before the first merge.
type side struct {
	record
	// roster is nil if the store has none, or has been merged before. value is its record as it is stored.
	roster *Roster
	value  []byte
	// seen is the latest Seen of the marks.
	seen int64
	// refuted means that the store's coordinator was outdated by a stamp of another roster.
	refuted bool
}

func loadSide(ctx context.Context, from Store) (s side, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := from.Load(ctx)
	if err != nil || records[MergedKey] != nil {
		return s, err
	}
	for key, value := range records {
		if key == rosterKey || strings.HasPrefix(key, marksKey) {
			stored, err := decodeRecord(key, value)
			if err != nil {
				return s, err
			}
			s.merge(stored)
		}
	}
	for _, mark := range s.Marks {
		s.seen = max(s.seen, mark.Seen)
	}
	if s.Roster == nil {
		return s, nil
	}
	s.value = records[rosterKey]
	s.roster, err = s.Roster.unpack()
	if err != nil {
		return s, fmt.Errorf("the stored roster is damaged: %w", err)
	}
	var doubts struct{ Stamps []Evidence }
	if json.Unmarshal(records[DoubtsKey], &doubts) == nil {
		id := s.roster.Digest()
		s.refuted = slices.ContainsFunc(doubts.Stamps, func(e Evidence) bool { return e.Roster != id })
	}
	return s, nil
}

func (s side) descendsFrom(old side) bool {
	return s.Roster.had(old.roster.Version, old.roster.Digest())
}

// begunLately reports whether a build with a history began the store, since that notes the file.
func (s side) begunLately() bool {
	first := s.roster.Digest()
	if n := len(s.Roster.Earlier); n > 0 {
		first = s.Roster.Earlier[n-1]
	}
	return slices.Contains(slices.Collect(maps.Values(s.Files)), 1) || !s.Roster.writesOff(1) && s.Files[first] != 0
}

// knows reports whether s lists, or has once heard, every branch that other lists and has heard.
func (s side) knows(other side) bool {
	return !slices.ContainsFunc(other.roster.without(s.roster), func(branch string) bool {
		return other.Marks[branch].Seen != 0 && s.Marks[branch].Seen == 0
	})
}

// outlasted reports whether the fleet has gone on for a long time with s and without old.
func (s side) outlasted(old side) bool { return s.seen-old.seen > int64(leftoverAfter.Seconds()) }

// outgrew reports whether the fleet has gone on with s, which has all of old's branches and one that old never knew.
func (s side) outgrew(old side) bool {
	return s.seen >= old.seen && len(old.roster.without(s.roster)) == 0 && !old.knows(s)
}
