package roster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lineage"
)

// A sink is a store that the ledger writes to, and what that store has yet to be given.
type sink struct {
	store Store
	// bit stands for the sink in a heldMark.
	bit uint8
	// dirty holds the keys of the records that memory may be ahead of, and trouble the error of the last write. The ledger's mu guards both.
	dirty   map[string]bool
	trouble error

	// writing lets one write run at a time, and is taken before the ledger's mu. It guards ended.
	writing sync.Mutex
	// begun numbers the writes, and ended is the number of the last that has ended.
	begun atomic.Uint64
	ended uint64
}

const (
	sharedBit uint8 = 1 << iota
	copyBit
)

// savePatience outlasts a write that is under way and the next, if both time out.
const savePatience = 3 * storeTimeout

// KeepCopy has the ledger keep all but its hints in a second store, on the coordinator's own disk.
// The two are merged both ways, so either may come back old or empty. Call it before Load.
func (l *Ledger) KeepCopy(own Store) {
	l.own = &sink{store: own, bit: copyBit, dirty: map[string]bool{}}
	l.sinks = append(l.sinks, l.own)
}

// Save returns once all that the ledger held at the call is on a disk: the coordinator's own or, if that fails, etcd's.
func (l *Ledger) Save(ctx context.Context) error {
	err := l.awaitFlush(ctx, l.own)
	if err != nil && l.own != l.shared {
		err = l.awaitFlush(ctx, l.shared)
	}
	return err
}

// awaitFlush gives up on a disk that hangs. The write goes on, since others may be sharing it.
func (l *Ledger) awaitFlush(ctx context.Context, s *sink) error {
	done := make(chan error, 1)
	go func() {
		_, err := l.flushTo(context.WithoutCancel(ctx), s)
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-time.After(savePatience):
		return errors.New("the store has not finished a write in time")
	}
}

// Trouble returns the errors of the last writes to the stores, if any failed.
func (l *Ledger) Trouble() (err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.sinks {
		err = errors.Join(err, s.trouble)
	}
	return err
}

// mend schedules a write of every record but the hints.
func (l *Ledger) mend() {
	var marks []string
	l.eachMark(func(branch string, held *heldMark) {
		held.copies(branch, func(key string, _ Mark) { marks = append(marks, key) })
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.touch(l.keysOf(l.all)...)
	l.touch(marks...)
}

// keysOf returns the keys under which r's roster, revocations and invitations are written, some more than once. The caller holds mu.
func (l *Ledger) keysOf(r record) (keys []string) {
	if r.Roster != nil {
		keys = append(keys, rosterKey)
	}
	if len(r.Seats) > 0 {
		keys = append(keys, seatsKey)
	}
	if len(r.Revocations) > 0 {
		keyOf := l.revocationKey()
		for serial := range r.Revocations {
			keys = append(keys, keyOf(serial))
		}
	}
	for branch := range r.Invitations {
		keys = append(keys, invitationKey(branch))
	}
	return keys
}

// touch schedules a write of some records to every store. The caller holds mu.
func (l *Ledger) touch(keys ...string) {
	for _, s := range l.sinks {
		l.touchAt(s, keys...)
	}
}

func (l *Ledger) touchAt(s *sink, keys ...string) {
	for _, key := range keys {
		s.dirty[key] = true
	}
	l.nudge()
}

// nudge has Run write what is unsaved.
func (l *Ledger) nudge() { signal(l.wake) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// flush writes to every store, the coordinator's own first, and returns how long to rest before the next write.
func (l *Ledger) flush(ctx context.Context) (rest time.Duration) {
	for _, s := range slices.Backward(l.sinks) {
		earned, _ := l.flushTo(ctx, s)
		rest = max(rest, earned)
	}
	return rest
}

// flushTo writes a sink's dirty records, which stay dirty if it fails. Callers that wait together share one write.
func (l *Ledger) flushTo(ctx context.Context, s *sink) (rest time.Duration, err error) {
	before := s.begun.Load()
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.ended > before {
		return 0, l.troubleAt(s)
	}
	s.ended = s.begun.Add(1)
	records := l.takeDirty(s)
	if len(records) == 0 {
		return 0, nil
	}
	var marks, size int
	for _, r := range records {
		for branch, mark := range r.Marks {
			// Every ordinary mark has a tip. A rest for those would have the largest fleet's marks saved too late.
			if mark.Bytes() <= largeMarkBytes {
				mark.Tips = nil
			}
			marks, size = marks+1, size+len(branch)+len(`"":{"progress":{},"seen":1800000000},`)+mark.Bytes()
		}
	}
	keys := slices.Collect(maps.Keys(records))
	err = update(ctx, s.store, keys, func(key string, stored *record) error {
		if s == l.shared {
			stored.recount(records[key])
		}
		stored.dropMetTips(records[key])
		stored.merge(*records[key])
		return nil
	})
	if err == nil {
		l.noteWritten(s, records)
	}
	l.mu.Lock()
	if seats := records[seatsKey]; err == nil && s == l.own && seats != nil {
		l.seat.saved = seats.Seats[l.seat.id].Renewed
	}
	failedBefore := s.trouble != nil
	s.trouble = err
	if err != nil {
		l.touchAt(s, keys...)
	}
	l.mu.Unlock()
	switch {
	case err != nil && !failedBefore:
		l.log.Error("cannot save the fleet's state", "own_disk", s == l.own, "error", err)
	case err == nil && failedBefore:
		l.log.Info("the fleet's state is being saved again", "own_disk", s == l.own)
	}
	return max(min(time.Duration(marks)*restPerMark, maxRest), time.Duration(size)*restPerByte), err
}

func (l *Ledger) troubleAt(s *sink) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return s.trouble
}

// takeDirty copies a sink's dirty records out of memory.
func (l *Ledger) takeDirty(s *sink) map[string]*record {
	l.mu.Lock()
	records := l.recordsOf(slices.Collect(maps.Keys(s.dirty))...)
	clear(s.dirty)
	l.mu.Unlock()
	marks, met := map[string]map[string]Mark{}, map[string][]lineage.Tip{}
	l.eachMark(func(branch string, held *heldMark) {
		held.copies(branch, func(key string, mark Mark) {
			if marks[key] == nil {
				marks[key] = map[string]Mark{}
			}
			if held.unsaved&s.bit != 0 && records[key] == nil {
				records[key] = &record{}
			}
			marks[key][branch] = mark
		})
		held.unsaved &^= s.bit
		if tips := held.metTips(s, branch); len(tips) > 0 {
			met[branch] = tips
		}
	})
	for key, r := range records {
		r.Marks, r.met = marks[key], met
	}
	return records
}

// recordsOf copies some records out of memory, without their marks. The caller holds mu.
func (l *Ledger) recordsOf(keys ...string) map[string]*record {
	records := make(map[string]*record, len(keys))
	var revocations, invitations bool
	for _, key := range keys {
		r := &record{}
		records[key] = r
		switch {
		case key == rosterKey:
			r.Roster, r.Files, r.Rivals, r.Void = l.all.Roster, maps.Clone(l.all.Files), maps.Clone(l.all.Rivals), maps.Clone(l.all.Void)
			r.Resent = maps.Clone(l.all.Resent)
		case key == seatsKey:
			r.Seats, r.Voters, r.Call = maps.Clone(l.all.Seats), maps.Clone(l.all.Voters), l.all.Call
		case key == begunKey:
			r.Begun, r.Unstamped = l.all.Begun, maps.Clone(l.all.Unstamped)
		case key == hintsKey:
			r.Hints = maps.Clone(l.all.Hints)
		case strings.HasPrefix(key, revocationsKey):
			r.Revocations, revocations = map[string]client.Revocation{}, true
		case strings.HasPrefix(key, invitationsKey):
			r.Invitations, invitations = map[string]Invitation{}, true
		}
	}
	if revocations {
		keyOf := l.revocationKey()
		for serial, revocation := range l.all.Revocations {
			if r := records[keyOf(serial)]; r != nil {
				r.Revocations[serial] = revocation
			}
		}
	}
	if invitations {
		for branch, invitation := range l.all.Invitations {
			if r := records[invitationKey(branch)]; r != nil {
				r.Invitations[branch] = invitation
			}
		}
	}
	return records
}

var errStoreSilent = errors.New("no reply in time")

// A stopwatch sets off its alarm once it has run for a given time. It stands still while any pause lasts.
type stopwatch struct {
	mu     sync.Mutex
	alarm  *time.Timer
	left   time.Duration
	since  time.Time
	pauses int
}

func (w *stopwatch) pause() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pauses == 0 {
		w.alarm.Stop()
		w.left -= time.Since(w.since)
	}
	w.pauses++
}

func (w *stopwatch) resume() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pauses--
	if w.pauses == 0 {
		w.since = time.Now()
		w.alarm.Reset(w.left)
	}
}

// update gives the store storeTimeout. The coordinator's own work on the records, which takes seconds on a busy machine, does not count.
func update(ctx context.Context, store Store, keys []string, change func(key string, stored *record) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	wait := &stopwatch{left: storeTimeout, since: time.Now(), alarm: time.AfterFunc(storeTimeout, func() { cancel(errStoreSilent) })}
	defer wait.alarm.Stop()
	return store.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		wait.pause()
		defer wait.resume()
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

// commit changes one record in the shared store, and only then in memory and in the copy.
// The change is given the record with memory merged in, since the store may have come back old.
func (l *Ledger) commit(ctx context.Context, key string, change func(stored *record) error) (result record, err error) {
	if l.IsApart() && key != seatsKey {
		return result, ErrApart
	}
	l.mu.RLock()
	known := l.recordsOf(key)[key]
	l.mu.RUnlock()
	var found []byte
	var mine uint64
	defer func() { l.writing.Delete(mine) }()
	err = update(ctx, l.shared.store, []string{key}, func(_ string, stored *record) (err error) {
		found, err = json.Marshal(stored)
		if err != nil {
			return err
		}
		stored.recount(known)
		stored.merge(*known)
		err = change(stored)
		result = *stored
		if err != nil || l.own == l.shared {
			return err
		}
		// The watch may bring this write back before it has returned. Only what it was built on can be news.
		if _, err := l.absorb(ctx, l.shared, key, found, true); err != nil {
			return err
		}
		value, err := stored.encode()
		l.writing.Delete(mine)
		mine = digest(value)
		l.writing.Store(mine, true)
		return err
	})
	// What another coordinator has stored holds even if this change is refused.
	if found != nil {
		err = cmp.Or(l.learn(ctx, l.shared, key, found), err)
	}
	if err != nil {
		return result, err
	}
	value, err := json.Marshal(result)
	if err == nil {
		_, err = l.absorb(ctx, l.shared, key, value, false)
	}
	// Seats reach the copy in the background, so that a slow disk holds up no confirmation.
	if key != seatsKey {
		_ = l.saveCopy(ctx)
	}
	return result, err
}

// saveCopy writes to the copy what the shared store already has, so a failure undoes nothing. It sets copyLags.
func (l *Ledger) saveCopy(ctx context.Context) (err error) {
	if l.own != l.shared {
		defer l.keepShowingLife(ctx)()
		err = l.awaitFlush(ctx, l.own)
		l.copyLags.Store(err != nil)
	}
	return err
}
