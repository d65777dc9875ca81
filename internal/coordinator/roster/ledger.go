package roster

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

const (
	// readEvery is how soon a coordinator that gets no question learns of another's change, or that its store is back.
	readEvery = 250 * time.Millisecond
	// After a write that no answer has asked for, the ledger rests for restPerMark for each mark, from
	// minRest to maxRest: a small fleet's marks are durable almost at once, and any fleet's in seconds.
	minRest, maxRest = 100 * time.Millisecond, 2400 * time.Millisecond
	restPerMark      = time.Millisecond
	// It rests longer only to keep to half a megabyte a second, or large marks could fill etcd with their history.
	restPerByte = 2 * time.Microsecond
	// seenEvery is how often the marks are written for the sake of Seen alone, but for those of closed branches.
	seenEvery = time.Minute
)

// A Ledger is one coordinator's access to the fleet's store. Its methods that take no context
// use what was last read, and never wait for the store.
type Ledger struct {
	store Store
	// copy is nil unless KeepCopy was called.
	copy *folderCopy
	// notNew is set by AwaitFormerStore.
	notNew bool
	log    *slog.Logger
	// missedRotation is set by WatchRotations.
	missedRotation func() bool
	// process tells this ledger from all others.
	process string

	view  atomic.Pointer[view]
	marks marks
	hints hints
	// unheard is nil unless the store has been restored.
	unheard atomic.Pointer[unheard]
	// saved is marks.changes as of the last write that stored them all.
	saved atomic.Uint64
	// retractions counts the raises that will never be stored, because their certificates were revoked.
	retractions atomic.Uint64
	// absorbed counts the reads that have brought marks.
	absorbed atomic.Uint64
	// readDue and saveDue wake Run.
	readDue, saveDue chan struct{}
	reads, writes    health

	// turn is held by whoever is reading or writing the state or the marks. So a read that shows less
	// than an earlier read or write is proof that the store has gone back. It is taken before mu, and guards the next fields.
	turn chan struct{}
	// stored is the state that the store last had, and storedMarks its records of marks.
	stored      *fleetstate.State
	storedMarks records
	queue       queue
	// wroteMarks is when the marks were last stored, or the start.
	wroteMarks time.Time
	// writeTook is how long the last write of marks took. outpaced means that a slow one has lost a race, and each read since has found new marks.
	writeTook time.Duration
	outpaced  bool
	// isCopy means that the store is a folder's copy of etcd, so that only a recovery can put it in force.
	isCopy bool

	mu sync.Mutex
	// shown has the evidence that the view did not know when it was shown, and who showed it.
	shown map[fleetstate.Evidence]string
	// receipt is what lackingReceipt last returned.
	receipt fleetstate.Receipt
	// nextRead is a reading that has not begun, or nil.
	nextRead *sharedReading
}

// A view is the newest state that a ledger has seen. It is replaced, never changed.
type view struct {
	state  *fleetstate.State
	roster *Roster
	// supplanted counts the invitations that have that field.
	supplanted int
	// outdated is nil, or wraps ErrOutdated. It has not been nil since outdatedSince.
	outdated      error
	outdatedSince time.Time
}

// NewLedger returns an empty ledger over the fleet's store. Call Load, then Run.
func NewLedger(store Store, log *slog.Logger) *Ledger {
	l := &Ledger{
		store: store, log: log, process: rand.Text(), wroteMarks: time.Now(),
		readDue: make(chan struct{}, 1), saveDue: make(chan struct{}, 1), turn: make(chan struct{}, 1),
		reads:  health{what: "read the fleet's store", log: log},
		writes: health{what: "save how far its branches have got", log: log},
		hints:  hints{due: make(chan struct{}, 1), all: map[string]hint{}},
		stored: &fleetstate.State{}, queue: queue{}, shown: map[fleetstate.Evidence]string{},
	}
	l.view.Store(&view{state: l.stored, roster: &Roster{}})
	return l
}

// Load reads the store for the first time. It may be called again if it fails.
func (l *Ledger) Load(ctx context.Context) error {
	return l.inTurn(ctx, func() error {
		if err := l.loadFolder(ctx); err != nil {
			return err
		}
		return l.sync(ctx)
	})
}

// inTurn calls f with the turn.
func (l *Ledger) inTurn(ctx context.Context, f func() error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
		return f()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Run keeps reading the store and saving the marks until ctx ends, and then saves what is left.
func (l *Ledger) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for await(ctx, l.readDue, readEvery) {
			_ = l.startRead().wait(ctx) // l.reads has the failure
		}
	})
	running.Go(func() { l.hints.exchange(ctx, l.store) })
	running.Go(func() {
		for sleep(ctx, seenEvery) {
			l.marks.touchAll()
			signal(l.saveDue)
		}
	})
	copying, stopCopying := context.WithCancel(context.WithoutCancel(ctx))
	defer stopCopying()
	if l.copy != nil {
		running.Go(func() { l.keepCopy(copying) })
	}
	for await(ctx, l.saveDue, seenEvery) {
		rest, _ := l.flush(context.WithValue(context.WithoutCancel(ctx), unawaited{}, true), l.marks.changes.Load())
		sleep(ctx, max(minRest, rest))
	}
	// An etcd that is down must not hold up the stop.
	if l.copy == nil || l.Unverified() == nil {
		l.marks.touchAll() // for their Seen
		_, _ = l.flush(context.WithoutCancel(ctx), l.marks.changes.Load())
	}
}

// await waits for a signal or a pause, whichever is first, and reports whether ctx has outlasted it.
func await(ctx context.Context, due <-chan struct{}, pause time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-due:
	case <-time.After(pause):
	}
	return ctx.Err() == nil
}

func sleep(ctx context.Context, pause time.Duration) bool { return await(ctx, nil, pause) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *Ledger) state() *fleetstate.State { return l.view.Load().state }

// Roster returns the newest roster. It has version 0 and no entries if none was ever stored.
func (l *Ledger) Roster() *Roster { return l.view.Load().roster }

// Rules identify a certificate authority and a state of the fleet. Equal rules admit the same certificates.
type Rules struct {
	authority string
	stamp     fleetstate.Stamp
	// barred counts the revocations, and the joins that stand for one. That identifies them, since none is ever dropped.
	barred int
}

// TrustAlike reports whether both have the same authority and revocations, whatever their rosters.
func (r Rules) TrustAlike(other Rules) bool {
	return r.authority == other.authority && r.barred == other.barred
}

// Rules returns the rules in force, under the named authority.
func (l *Ledger) Rules(authority string) Rules {
	v := l.view.Load()
	return Rules{authority, v.state.Stamp, len(v.state.Revocations) + v.supplanted}
}

// Revoked reports whether the certificate with this serial number is barred.
func (l *Ledger) Revoked(serial string) bool { return l.state().Revoked(serial) }

// Revocations lists the barred certificates by serial number.
func (l *Ledger) Revocations() []client.Revocation {
	return slices.SortedFunc(maps.Values(l.state().Revocations), func(a, b client.Revocation) int { return strings.Compare(a.Serial, b.Serial) })
}

// Invitation returns a branch's latest invitation, or the zero value if it never had one.
func (l *Ledger) Invitation(branch string) fleetstate.Invitation {
	return l.state().Invitations[branch]
}

// Invitations returns each branch's latest invitation. The caller must not change the map.
func (l *Ledger) Invitations() map[string]fleetstate.Invitation { return l.state().Invitations }

// Mark returns how far a branch is known to have got.
func (l *Ledger) Mark(branch string) branchmark.Mark { return l.marks.placeOf(branch).get() }

// Voidings rises whenever the ledger learns, from a branch or from the store, of an accepted loss that voids reports.
func (l *Ledger) Voidings() uint64 { return l.marks.voidings.Load() }

// Marks returns every branch's mark.
func (l *Ledger) Marks() map[string]branchmark.Mark {
	all := map[string]branchmark.Mark{}
	l.marks.each(func(_ *markShard, held *heldMark) { all[held.branch] = held.mark })
	return all
}

// Voided returns the Since of each mark that has one.
func (l *Ledger) Voided() map[string]uint64 {
	since := map[string]uint64{}
	l.marks.each(func(_ *markShard, held *heldMark) {
		if held.mark.Since > 0 {
			since[held.branch] = held.mark.Since
		}
	})
	return since
}

// WrittenOff returns that field of each mark that has any.
func (l *Ledger) WrittenOff() map[string][]window.Period {
	periods := map[string][]window.Period{}
	l.marks.each(func(_ *markShard, held *heldMark) {
		if len(held.mark.WrittenOff) > 0 {
			periods[held.branch] = held.mark.WrittenOff
		}
	})
	return periods
}

// Raise is RaiseBy on a word that cannot be revoked.
func (l *Ledger) Raise(branch string, mark branchmark.Mark) { l.RaiseBy(branch, "", mark) }

// RaiseBy merges mark into the branch's, on the word of the holder of a certificate. It reaches the
// store soon after, unless that turns out to have the certificate as revoked.
//
// Progress that would take the mark past MaxProgressBytes is left out. A branch
// may not have that many producers, so it lacks some of the mark's, and is behind
// until it has them or its loss is accepted.
func (l *Ledger) RaiseBy(branch, serial string, mark branchmark.Mark) {
	l.raise(l.marks.placeOf(branch), serial, mark)
}

func (l *Ledger) raise(p *markPlace, serial string, mark branchmark.Mark) {
	switch adds, refused := l.marks.raise(p, serial, mark, l.Revoked); {
	case refused:
		l.retractions.Add(1)
	case adds:
		signal(l.saveDue)
	case l.Roster().isClosed(p.branch, time.Unix(mark.Seen, 0)):
		// Questions leave a closed branch out unless it has been seen, so every coordinator must learn that at once.
		l.marks.with(p, func(s *markShard, _ *heldMark) { l.marks.touch(s) })
		signal(l.saveDue)
	}
}

// An Account reaches one branch's mark without looking up its name, which takes longer than raising the mark.
type Account struct {
	ledger *Ledger
	place  markPlace
}

// Open makes an empty account that of a branch.
func (a *Account) Open(l *Ledger, branch string) {
	a.ledger, a.place.branch, a.place.shard = l, branch, l.marks.placeOf(branch).shard
}

// Mark is Ledger.Mark.
func (a *Account) Mark() branchmark.Mark { return a.place.get() }

// RaiseBy is Ledger.RaiseBy.
func (a *Account) RaiseBy(serial string, mark branchmark.Mark) {
	a.ledger.raise(&a.place, serial, mark)
}

// Prefetch asks the processor for the mark.
func (a *Account) Prefetch() { prefetch.Of(a.place.held.Load()) }
