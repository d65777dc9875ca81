package roster

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lineage"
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
	// shared decides between changes. own is on the coordinator's disk, and is shared itself unless KeepCopy was called. sinks lists each once.
	shared, own *sink
	sinks       []*sink
	log         *slog.Logger
	// wake asks for a write, and reread for all of the shared store to be read again.
	wake, reread chan struct{}
	cutOff       atomic.Bool
	apart        atomic.Bool
	copyLags     atomic.Bool
	lacksUnnamed atomic.Bool
	lastRead     atomic.Pointer[time.Time]

	// voiding lets one voidLostReports run at a time, so none returns while another has yet to void. It is taken before every other lock.
	voiding sync.Mutex

	// marks has a *heldMark for each branch. Every call reads a mark and every reply raises one, so they share no lock.
	marks sync.Map
	// writing has the digest of each record that a commit is storing.
	writing sync.Map

	// Nothing logs while it holds mu. The log may be on a disk that hangs, and showLife needs mu just then.
	mu sync.RWMutex
	// all holds everything else that was read from the store or is not yet written to it.
	all record
	// roster is all.Roster, unpacked.
	roster *Roster
	// stamp names the roster and revocations, and revoked has the digest of each serial number.
	stamp   Stamp
	revoked map[uint64]bool
	// doubts has the stamps that the ledger does not cover, each with its first witness.
	doubts map[Evidence]string
	news   chan struct{}
	// lastClosed is the latest Closed of the invitations, and shownClosed the latest that a stamp has shown.
	lastClosed, shownClosed int64
	seat                    tenure
	// notesCall is the call that DoubtNotes made, or 0.
	notesCall int64
	// heard is explained in heard.go, and heardChanges counts its changes.
	heard        Heard
	heardChanges int64
	// revokedAtStart has those of heard that the coordinator's own store had as revoked when it was first read.
	revokedAtStart Heard
}

// A heldMark is one branch's mark in memory. unsaved has the bit of each sink that it has not been copied for since it rose.
type heldMark struct {
	mu      sync.Mutex
	mark    Mark
	unsaved uint8
	// inShard and inLarge say which of its two records are known to have had a copy.
	inShard, inLarge bool
	// met has what each of them is known to hold, in each store.
	met map[place]metTips
	// raised has, for each certificate's serial number, when its holder last raised the mark at this coordinator.
	raised map[string]time.Time
}

// NewLedger returns an empty ledger over store. Call Load, then Run.
func NewLedger(store Store, log *slog.Logger) *Ledger {
	s := &sink{store: store, bit: sharedBit, dirty: map[string]bool{}}
	return &Ledger{
		shared: s, own: s, sinks: []*sink{s}, log: log,
		wake: make(chan struct{}, 1), reread: make(chan struct{}, 1), news: make(chan struct{}),
		roster: &Roster{}, revoked: map[uint64]bool{}, doubts: map[Evidence]string{}, heard: Heard{},
		seat: tenure{id: rand.Text(), due: make(chan struct{}, 1)},
	}
}

// Load catches up with the store. If there is a copy, it gives each of the two what only the other has.
func (l *Ledger) Load(ctx context.Context) error {
	if l.own != l.shared {
		if err := l.checkFirstMerge(ctx); err != nil {
			return err
		}
		if err := l.checkLastSeat(ctx); err != nil {
			return err
		}
	}
	l.dropOvertakenMarks(ctx)
	// The copy comes first, or a roster from the other store would replace its own unseen.
	for _, s := range slices.Backward(l.sinks) {
		if err := l.load(ctx, s); err != nil {
			return err
		}
		if s == l.own && l.revokedAtStart == nil {
			l.revokedAtStart = l.heardWhere(func(id uint64) bool { return l.revoked[id] })
		}
		if s != l.shared {
			l.recallRaised()
		}
	}
	if l.own != l.shared {
		// A fleet.db that is new or a copy names no seat. Its marks cannot say when the last process heard a machine.
		if own, err := l.own.store.Load(ctx); err == nil && len(own[lastSeatKey]) == 0 {
			l.revokedAtStart = l.heardWhere(func(id uint64) bool { return l.revoked[id] })
		}
		l.mend()
		l.flush(ctx)
		// If this fails, the next start only checks again.
		_ = l.own.store.Update(ctx, []string{MergedKey}, func(string, []byte) ([]byte, error) { return []byte("1"), nil })
	}
	return nil
}

func (l *Ledger) load(ctx context.Context, from *sink) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := from.store.Load(ctx)
	if err != nil {
		return err
	}
	for key, value := range records {
		if err := l.learn(ctx, from, key, value); err != nil {
			return err
		}
	}
	return nil
}

// learn absorbs a record that another coordinator may have written.
func (l *Ledger) learn(ctx context.Context, from *sink, key string, value []byte) error {
	_, mine := l.writing.Load(digest(value))
	changed, err := l.absorb(ctx, from, key, value, !mine)
	if changed {
		_ = l.saveCopy(ctx)
	}
	return err
}

// Run exchanges changes with the store until ctx ends, and then saves what is left.
func (l *Ledger) Run(ctx context.Context) {
	// A stop waits for the disk too, and the folder keeps its seat meanwhile.
	running, done := context.WithCancel(context.WithoutCancel(ctx))
	defer done()
	context.AfterFunc(ctx, func() { l.keepShowingLife(running) })
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { l.follow(ctx) })
	following.Go(func() { l.catchUp(ctx) })
	following.Go(func() { l.keepSeat(ctx) })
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
	for _, s := range slices.Backward(l.sinks) {
		// An etcd that is down must not hold up the stop.
		if s == l.own || l.troubleAt(s) == nil {
			_, _ = l.flushTo(context.WithoutCancel(ctx), s)
		}
	}
}

// catchUp reads the store when a stamp shows that the ledger is outdated, since the watch may be stuck.
func (l *Ledger) catchUp(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.reread:
		}
		for sleep(ctx, minRest); ctx.Err() == nil && l.Outdated() != nil; sleep(ctx, storeTimeout) {
			l.cutOff.Store(l.findLosses(ctx) != nil)
		}
		l.cutOff.Store(false)
	}
}

// CutOff reports whether the ledger is outdated, and has failed to read the shared store.
func (l *Ledger) CutOff() bool { return l.cutOff.Load() && l.Outdated() != nil }

// follow never waits for the log, which may be on a disk that hangs. It would miss the call of a write-off.
func (l *Ledger) follow(ctx context.Context) {
	var logging atomic.Bool
	for ctx.Err() == nil {
		// Each watch is renewed after mendEvery. One on a store that has come back with an older disk stays silent, and a proxy can hide that restart.
		watch, cancel := context.WithTimeout(ctx, mendEvery)
		err := l.shared.store.Follow(watch, func(key string, value []byte) {
			if err := l.learn(ctx, l.shared, key, value); err != nil {
				go l.log.Error("cannot read what another coordinator stored", "error", err)
			}
		})
		if watch.Err() == nil {
			// These come each second, and must not pile up.
			if logging.CompareAndSwap(false, true) {
				go func() {
					defer logging.Store(false)
					l.log.Debug("lost the watch on the fleet's store", "error", err)
				}()
			}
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

// absorb merges a stored record into memory, and reports whether that changed the roster or added a revocation.
func (l *Ledger) absorb(ctx context.Context, from *sink, key string, value []byte, isNews bool) (changed bool, err error) {
	if key != rosterKey && key != hintsKey && key != begunKey && key != seatsKey && !strings.HasPrefix(key, revocationsKey) && !strings.HasPrefix(key, marksKey) && !strings.HasPrefix(key, invitationsKey) {
		return false, nil // a newer version's, or not a ledger's at all
	}
	stored, err := decodeRecord(key, value)
	if err != nil {
		return false, err
	}
	var other Stamp
	var roster *Roster
	if stored.Roster != nil {
		roster, err = stored.Roster.unpack()
		if err != nil {
			return false, fmt.Errorf("the stored roster is damaged: %w", err)
		}
		other = Stamp{Version: roster.Version, Roster: roster.Digest()}
	}
	if isNews && from != l.own {
		l.voidLateReports(ctx, stored.Revocations)
	}
	for branch, mark := range stored.Marks {
		l.withMark(branch, func(held *heldMark) {
			held.mark, held.unsaved = held.mark.mergeStored(held.unmet(place{from, key}, mark)), held.unsaved|copyBit
			held.noteRecord(key)
			held.met[place{from, key}] = tipsOf(mark)
		})
	}
	stored.Marks = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	old, before := l.all.Roster, l.stamp
	if from == l.shared {
		stored.recount(&l.all)
	}
	l.all.merge(stored)
	for _, in := range stored.Invitations {
		l.lastClosed = max(l.lastClosed, in.Closed)
	}
	if l.all.Roster != old {
		l.roster, l.stamp.Roster, other = roster, other.Roster, Stamp{Version: before.Version, Roster: before.Roster}
	}
	l.restamp()
	l.noteRivals(other)
	switch {
	case l.own == l.shared:
	case l.stamp.Revocations != before.Revocations:
		// One more revocation can move them all to other records.
		l.touchAt(l.own, l.keysOf(record{Revocations: l.all.Revocations})...)
	default:
		l.touchAt(l.own, l.keysOf(stored)...)
	}
	if l.seatIsStale() {
		signal(l.seat.due)
	}
	changed = l.stamp != before
	if changed && isNews {
		l.announce()
	}
	return changed, nil
}

// Roster returns the newest roster. It has version 0 and no entries if none was ever stored.
func (l *Ledger) Roster() *Roster {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.roster
}

// Rules identify an authority, a roster and a set of revocations. Equal rules admit the same certificates.
type Rules struct {
	authority string
	roster    *Roster
	// revocations is their number, which identifies them since none is ever dropped.
	revocations int
}

// TrustAlike reports whether both have the same authority and revocations, whatever their rosters.
func (r Rules) TrustAlike(other Rules) bool {
	return r.authority == other.authority && r.revocations == other.revocations
}

// Rules returns the rules in force, under the named authority.
func (l *Ledger) Rules(authority string) Rules {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return Rules{authority, l.roster, len(l.all.Revocations)}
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
		found, _ = l.marks.LoadOrStore(branch, &heldMark{met: map[place]metTips{}, raised: map[string]time.Time{}})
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
func (l *Ledger) Raise(branch string, mark Mark) { l.RaiseBy(branch, beforeStart, mark) }

// RaiseBy is Raise on the word of the holder of a certificate.
func (l *Ledger) RaiseBy(branch, serial string, mark Mark) {
	isNew := false
	l.withMark(branch, func(held *heldMark) {
		old := held.mark
		mark = old.Merge(mark)
		if !mark.forgives(old) && len(mark.Progress) > len(old.Progress) && mark.Progress.Bytes() > MaxProgressBytes {
			mark.Progress = old.Progress.Join(Progress{untraced: 1})
		}
		held.mark = mark
		// A change of Seen alone is not worth a write. It is saved by the next mend.
		if !old.Covers(mark) || old.Generation != mark.Generation || !slices.Equal(old.Epochs, mark.Epochs) || old.Coverage != mark.Coverage || old.Seen == 0 ||
			!slices.EqualFunc(old.Tips, mark.Tips, lineage.Tip.Same) {
			isNew = held.raised[serial].IsZero()
			held.unsaved, held.raised[serial] = sharedBit|copyBit, time.Now()
			l.nudge()
		}
	})
	if isNew && serial != beforeStart {
		l.noteHeard(branch, serial)
	}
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
	l.touchAt(l.shared, hintsKey)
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
