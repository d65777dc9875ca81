package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
func (l *Ledger) LastRead() time.Time { return *cmp.Or(l.lastRead.Load(), new(time.Time)) }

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

// checkFirstMerge keeps a roster with no history from replacing an edited one in the shared store, which it would write off
// unseen. Builds before 0.1.0 kept no history, and left the roster of a coordinator's days without etcd in its folder.
func (l *Ledger) checkFirstMerge(ctx context.Context) error {
	var rosters [2]*storedRoster
	var ids [2]uint64
	for i, s := range []*sink{l.own, l.shared} {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		records, err := s.store.Load(ctx)
		cancel()
		if err != nil || records[mergedKey] != nil {
			return err
		}
		stored, err := decodeRecord(rosterKey, records[rosterKey])
		if err != nil || stored.Roster == nil || stored.Roster.Version == 1 {
			return err
		}
		roster, err := stored.Roster.unpack()
		if err != nil {
			return fmt.Errorf("the stored roster is damaged: %w", err)
		}
		rosters[i], ids[i] = stored.Roster, roster.Digest()
	}
	if own, shared := rosters[0], rosters[1]; ids[0] != ids[1] && (own.writesOff(shared.Version) || own.Version == shared.Version && len(own.Earlier) == 0) {
		return fmt.Errorf("%w, to versions %d and %d", ErrChangedApart, own.Version, shared.Version)
	}
	return nil
}
