package roster

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

const (
	// storeTimeout is how long one operation waits for a store that is down.
	storeTimeout = 5 * time.Second
	// After a write the ledger rests for restPerMark for each mark written, from minRest
	// to maxRest: a small fleet's marks are durable almost at once, and any fleet's in seconds.
	minRest, maxRest = 100 * time.Millisecond, 2400 * time.Millisecond
	restPerMark      = time.Millisecond
	// It rests longer only to keep to half a megabyte a second, or large marks could fill etcd with their history.
	restPerByte = 2 * time.Microsecond
	// Every mendEvery the ledger reads and writes everything, in case the store
	// was replaced by an old or empty one.
	mendEvery = time.Minute
)

// A Ledger is one coordinator's copy of the fleet's state. Reading it never
// waits for the store, so questions go on while the store is down.
type Ledger struct {
	store Store
	log   *slog.Logger
	wake  chan struct{}

	// marks has a *heldMark for each branch. Every call reads a mark and every reply raises one, so they share no lock.
	marks sync.Map

	mu sync.RWMutex
	// all holds everything else that was read from the store or is not yet written to it.
	all record
	// roster is all.Roster, unpacked.
	roster *Roster
	// dirty holds the keys of the records that memory may be ahead of.
	dirty   map[string]bool
	trouble error
}

// A heldMark is one branch's mark in memory. It is unsaved if it has risen since it was last copied for the store.
type heldMark struct {
	mu      sync.Mutex
	mark    Mark
	unsaved bool
}

// NewLedger returns an empty ledger over store. Call Load, then Run.
func NewLedger(store Store, log *slog.Logger) *Ledger {
	return &Ledger{
		store:  store,
		log:    log,
		wake:   make(chan struct{}, 1),
		roster: &Roster{},
		dirty:  map[string]bool{},
	}
}

// Load catches up with the store.
func (l *Ledger) Load(ctx context.Context) error { return l.load(ctx, l.store) }

// Import merges in all that another store holds, and saves it. Call it before Run.
func (l *Ledger) Import(ctx context.Context, from Store) error {
	if err := l.load(ctx, from); err != nil {
		return err
	}
	l.mend()
	l.flush(ctx)
	return l.Trouble()
}

func (l *Ledger) load(ctx context.Context, from Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := from.Load(ctx)
	if err != nil {
		return err
	}
	for key, value := range records {
		if err := l.absorb(key, value); err != nil {
			return err
		}
	}
	return nil
}

// Run exchanges changes with the store until ctx ends, and then saves what is left.
func (l *Ledger) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { l.follow(ctx) })
	mend := time.NewTicker(mendEvery)
	defer mend.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-l.wake:
		case <-mend.C:
			l.mend()
		}
		sleep(ctx, max(minRest, l.flush(context.WithoutCancel(ctx))))
	}
	if l.Trouble() == nil {
		l.flush(context.WithoutCancel(ctx))
	}
}

// mend schedules a write of every record but the hints.
func (l *Ledger) mend() {
	marks := l.Marks()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.touch(rosterKey, revocationsKey)
	for branch, mark := range marks {
		l.touch(markKey(branch, mark))
	}
	for branch := range l.all.Invitations {
		l.touch(invitationKey(branch))
	}
}

func (l *Ledger) follow(ctx context.Context) {
	for ctx.Err() == nil {
		// Each watch is renewed after mendEvery. One on a store that has come back with an older disk stays silent, and a proxy can hide that restart.
		watch, cancel := context.WithTimeout(ctx, mendEvery)
		err := l.store.Follow(watch, func(key string, value []byte) {
			if err := l.absorb(key, value); err != nil {
				l.log.Error("cannot read what another coordinator stored", "error", err)
			}
		})
		if watch.Err() == nil {
			l.log.Debug("lost the watch on the fleet's store", "error", err)
			sleep(ctx, time.Second)
		}
		cancel()
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// absorb merges a stored record into memory.
func (l *Ledger) absorb(key string, value []byte) error {
	if key != rosterKey && key != revocationsKey && key != hintsKey && !strings.HasPrefix(key, marksKey) && !strings.HasPrefix(key, invitationsKey) {
		return nil // a newer version's, or not a ledger's at all
	}
	stored, err := decodeRecord(key, value)
	if err != nil {
		return err
	}
	var roster *Roster
	if stored.Roster != nil {
		roster, err = stored.Roster.unpack()
		if err != nil {
			return fmt.Errorf("the stored roster is damaged: %w", err)
		}
	}
	for branch, mark := range stored.Marks {
		l.withMark(branch, func(held *heldMark) { held.mark = held.mark.Merge(mark) })
	}
	stored.Marks = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.all.Roster
	l.all.merge(stored)
	if l.all.Roster != old {
		l.roster = roster
	}
	return nil
}

// touch schedules a write of some records. The caller holds mu.
func (l *Ledger) touch(keys ...string) {
	for _, key := range keys {
		l.dirty[key] = true
	}
	l.nudge()
}

// nudge has Run write what is unsaved.
func (l *Ledger) nudge() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// flush writes the dirty records, which stay dirty if it fails, and returns how long to rest before the next write.
func (l *Ledger) flush(ctx context.Context) (rest time.Duration) {
	records := l.takeDirty()
	if len(records) == 0 {
		return 0
	}
	var marks, size int
	for _, r := range records {
		for branch, mark := range r.Marks {
			marks, size = marks+1, size+len(branch)+len(`"":{"progress":{},"seen":1800000000},`)+mark.Bytes()
		}
	}
	keys := slices.Collect(maps.Keys(records))
	err := l.update(ctx, keys, func(key string, stored *record) error {
		stored.merge(*records[key])
		return nil
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err != nil && l.trouble == nil:
		l.log.Error("cannot save the fleet's state; questions go on, but changes to the roster are refused", "error", err)
	case err == nil && l.trouble != nil:
		l.log.Info("the fleet's state is being saved again")
	}
	l.trouble = err
	if err != nil {
		l.touch(keys...)
	}
	return max(min(time.Duration(marks)*restPerMark, maxRest), time.Duration(size)*restPerByte)
}

// takeDirty copies the dirty records out of memory.
func (l *Ledger) takeDirty() map[string]*record {
	marks, risen := map[string]Mark{}, []string(nil)
	l.eachMark(func(branch string, held *heldMark) {
		if held.unsaved {
			risen = append(risen, markKey(branch, held.mark))
		}
		marks[branch], held.unsaved = held.mark, false
	})
	l.mu.Lock()
	for _, key := range risen {
		l.dirty[key] = true
	}
	records := make(map[string]*record, len(l.dirty))
	var invitations map[string]Invitation
	for key := range l.dirty {
		switch {
		case key == rosterKey:
			records[key] = &record{Roster: l.all.Roster}
		case key == revocationsKey:
			records[key] = &record{Revocations: maps.Clone(l.all.Revocations)}
		case strings.HasPrefix(key, invitationsKey):
			records[key] = &record{Invitations: map[string]Invitation{}}
			if invitations == nil {
				invitations = maps.Clone(l.all.Invitations)
			}
		case key == hintsKey:
			records[key] = &record{Hints: maps.Clone(l.all.Hints)}
		default:
			records[key] = &record{Marks: map[string]Mark{}}
		}
	}
	clear(l.dirty)
	l.mu.Unlock()
	for branch, mark := range marks {
		if r := records[markKey(branch, mark)]; r != nil {
			r.Marks[branch] = mark
		}
	}
	for branch, invitation := range invitations {
		if r := records[invitationKey(branch)]; r != nil {
			r.Invitations[branch] = invitation
		}
	}
	return records
}

func (l *Ledger) update(ctx context.Context, keys []string, change func(key string, stored *record) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return l.store.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		stored, err := decodeRecord(key, old)
		if err == nil {
			err = change(key, &stored)
		}
		if err != nil {
			return nil, err
		}
		return stored.encode()
	})
}

// commit changes one record in the store, and only then in memory.
func (l *Ledger) commit(ctx context.Context, key string, change func(stored *record) error) (result record, err error) {
	err = l.update(ctx, []string{key}, func(_ string, stored *record) error {
		err := change(stored)
		result = *stored
		return err
	})
	if err != nil {
		return result, err
	}
	value, err := json.Marshal(result)
	if err != nil {
		return result, err
	}
	return result, l.absorb(key, value)
}

// Trouble returns the error of the last write to the store, if it failed.
func (l *Ledger) Trouble() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.trouble
}

// Roster returns the newest roster. It has version 0 and no entries if none was ever stored.
func (l *Ledger) Roster() *Roster {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.roster
}

// SetRoster stores a roster, and returns how it differs from the one that it replaced.
// The version is new unless nothing changed. The edit's conditions are checked
// against the store, in the same atomic step as the write, and not against memory,
// which may lag behind another coordinator.
func (l *Ledger) SetRoster(ctx context.Context, roster *Roster, edit client.RosterEdit) (change client.RosterChange, err error) {
	l.mu.RLock()
	known := record{Roster: l.all.Roster}
	l.mu.RUnlock()
	_, err = l.commit(ctx, rosterKey, func(stored *record) (err error) {
		stored.merge(known)
		old := &Roster{}
		if stored.Roster != nil {
			old, err = stored.Roster.unpack()
			if err != nil {
				return fmt.Errorf("the stored roster is damaged: %w", err)
			}
		}
		change = old.compare(roster)
		change.Version = old.Version
		// An edit that changes nothing needs no permission, so a request whose reply was lost may be sent again.
		if bytes.Equal(old.CSV(), roster.CSV()) {
			return nil
		}
		change.Version++
		stored.Roster = packRoster(roster, change.Version)
		if n := len(stored.Roster.CSV); n > maxPackedRoster {
			return fmt.Errorf("%w: compressed, it takes %d KiB, and may take %d", ErrTooLarge, n>>10, maxPackedRoster>>10)
		}
		return permit(edit, old.Version, change)
	})
	return change, err
}

// Revoke bars a certificate, and returns the revocation in force: the first, if there were several.
func (l *Ledger) Revoke(ctx context.Context, r client.Revocation) (client.Revocation, error) {
	result, err := l.commit(ctx, revocationsKey, func(stored *record) error {
		stored.merge(record{Revocations: map[string]client.Revocation{r.Serial: r}})
		return nil
	})
	return result.Revocations[r.Serial], err
}

// Revoked reports whether the certificate with this serial number is barred.
func (l *Ledger) Revoked(serial string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, ok := l.all.Revocations[serial]
	return ok
}

// Rules identify an authority, a roster and a set of revocations. Equal rules admit the same certificates.
type Rules struct {
	authority string
	roster    *Roster
	// revocations is their number, which identifies them since none is ever dropped.
	revocations int
}

// Rules returns the rules in force, under the named authority.
func (l *Ledger) Rules(authority string) Rules {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return Rules{authority, l.roster, len(l.all.Revocations)}
}

// Revocations lists the barred certificates by serial number.
func (l *Ledger) Revocations() []client.Revocation {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.SortedFunc(maps.Values(l.all.Revocations), func(a, b client.Revocation) int { return strings.Compare(a.Serial, b.Serial) })
}

// Mark returns how far a branch is known to have got.
func (l *Ledger) Mark(branch string) Mark {
	found, known := l.marks.Load(branch)
	if !known {
		return Mark{}
	}
	held := found.(*heldMark)
	held.mu.Lock()
	defer held.mu.Unlock()
	return held.mark
}

// Marks returns every branch's mark.
func (l *Ledger) Marks() map[string]Mark {
	marks := map[string]Mark{}
	l.eachMark(func(branch string, held *heldMark) { marks[branch] = held.mark })
	return marks
}

// withMark calls f under the lock of a branch's mark, which it adds if there is none.
func (l *Ledger) withMark(branch string, f func(*heldMark)) {
	found, known := l.marks.Load(branch)
	if !known {
		found, _ = l.marks.LoadOrStore(branch, &heldMark{})
	}
	held := found.(*heldMark)
	held.mu.Lock()
	defer held.mu.Unlock()
	f(held)
}

// eachMark is withMark for every branch that has one.
func (l *Ledger) eachMark(f func(branch string, held *heldMark)) {
	for key := range l.marks.Range {
		branch := key.(string)
		l.withMark(branch, func(held *heldMark) { f(branch, held) })
	}
}

// Raise merges mark into the branch's. It reaches the store soon after.
//
// Progress that would take the mark past MaxProgressBytes is left out. A branch
// may not have that many producers, so it lacks some of the mark's, and is behind
// until it has them or its loss is accepted.
func (l *Ledger) Raise(branch string, mark Mark) {
	l.withMark(branch, func(held *heldMark) {
		old := held.mark
		mark = old.Merge(mark)
		if !mark.forgives(old) && len(mark.Progress) > len(old.Progress) && mark.Progress.Bytes() > MaxProgressBytes {
			mark.Progress = old.Progress
		}
		held.mark = mark
		// A change of Seen alone is not worth a write. It is saved by the next mend.
		if !old.Covers(mark) || old.Generation != mark.Generation || !slices.Equal(old.Epochs, mark.Epochs) || old.Coverage != mark.Coverage || old.Seen == 0 {
			held.unsaved = true
			l.nudge()
		}
	})
}

// ShareHints offers other coordinators, and this one after a restart, some opaque values.
func (l *Ledger) ShareHints(values map[string][]byte) {
	hints := make(map[string]hint, len(values))
	for key, value := range values {
		// JSON would mangle a key that is not UTF-8.
		hints[hex.EncodeToString([]byte(key))] = hint{Value: value, Shared: time.Now().Unix()}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all.merge(record{Hints: hints})
	l.touch(hintsKey)
}

// Hints returns what any coordinator has shared in the last hour.
func (l *Ledger) Hints() map[string][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	pruneHints(l.all.Hints, time.Now())
	values := make(map[string][]byte, len(l.all.Hints))
	for encoded, hint := range l.all.Hints {
		if key, err := hex.DecodeString(encoded); err == nil {
			values[string(key)] = hint.Value
		}
	}
	return values
}
