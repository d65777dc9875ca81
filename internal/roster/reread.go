package roster

import (
	"context"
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
		err = errors.Join(err, l.learn(ctx, key, value))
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

// mergedKey, in the copy, says that it has been merged with a shared store before.
const mergedKey = "merged"

// leftoverKey, in the copy, keeps the record of a roster that checkFirstMerge has put out of force. Nothing reads it.
const leftoverKey = "leftover-roster"

// leftoverAfter is how long the fleet must have gone on without a folder for that to be taken as left over. No upgrade takes as long.
const leftoverAfter = 24 * time.Hour

// checkFirstMerge keeps a roster with no history from replacing the one in the shared store, which it would write off
// unseen. Builds before 0.1.0 kept no history, and left the roster of a coordinator's days without etcd in its folder.
func (l *Ledger) checkFirstMerge(ctx context.Context) error {
	own, err := loadSide(ctx, l.own.store)
	if err != nil || own.roster == nil {
		return err
	}
	shared, err := loadSide(ctx, l.shared.store)
	if err != nil || shared.roster == nil || own.roster.Digest() == shared.roster.Digest() {
		return err
	}
	ours, theirs := own.roster.Version, shared.roster.Version
	if !own.Roster.writesOff(theirs) && (ours != theirs || len(own.Roster.Earlier) > 0) {
		return nil
	}
	// A build with a history notes the file that began a store. That version 1 yields to any change, and the stamps guard it otherwise.
	begunLately := slices.Contains(slices.Collect(maps.Values(shared.Files)), 1)
	if begunLately && theirs == 1 {
		return nil
	} else if begunLately || !shared.outlived(own) {
		return fmt.Errorf("%w, to versions %d and %d", ErrChangedApart, ours, theirs)
	}
	l.log.Warn("the roster in this folder is left over from before etcd; etcd's stays in force",
		"leftover_version", ours, "roster_version", theirs, "only_in_leftover", SomeNames(own.roster.without(shared.roster)))
	values := map[string][]byte{leftoverKey: own.value, rosterKey: shared.value}
	return l.own.store.Update(ctx, []string{leftoverKey, rosterKey}, func(key string, _ []byte) ([]byte, error) { return values[key], nil })
}

// A side is the roster and the marks of one store before the first merge.
type side struct {
	record
	// roster is nil if the store has none, or has been merged before. value is its record as it is stored.
	roster *Roster
	value  []byte
	// seen is the latest Seen of the marks.
	seen int64
}

func loadSide(ctx context.Context, from Store) (s side, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := from.Load(ctx)
	if err != nil || records[mergedKey] != nil {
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
	return s, nil
}

// outlived reports whether the fleet has gone on with s and without old: for a long time, or with all of old's branches and one that old never knew.
func (s side) outlived(old side) bool {
	isNew := func(branch string) bool { return s.Marks[branch].Seen != 0 && old.Marks[branch].Seen == 0 }
	grown := len(old.roster.without(s.roster)) == 0 && slices.ContainsFunc(s.roster.without(old.roster), isNew)
	return s.seen-old.seen > int64(leftoverAfter.Seconds()) || s.seen >= old.seen && grown
}
