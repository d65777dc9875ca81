package roster

// An answer is exact only if two things hold. A read of the store that began after its question
// arrived has shown the roster, revocations and marks that it used. And the marks that it raised
// are in the store. A Footing follows one question through both.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleetstate"
)

// storePatience is how long an answer waits for the store. It outlasts a call to etcd that is under way, and the next.
const storePatience = 2 * etcdTimeout

var errStoreSilent = errors.New("the store has not replied in time")

// A reading is one read of the store, which all who asked for it before it began share.
type reading struct {
	done chan struct{}
	// The rest is set before done is closed. stamp is the view's after the read.
	err   error
	stamp fleetstate.Stamp
}

func (r *reading) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// startRead returns a read of the store that begins after the call.
func (l *Ledger) startRead() *reading {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nextRead != nil {
		return l.nextRead
	}
	r := &reading{done: make(chan struct{})}
	l.nextRead = r
	go func() {
		l.turn <- struct{}{}
		defer func() { <-l.turn }()
		l.mu.Lock()
		l.nextRead = nil
		l.mu.Unlock()
		r.err = l.reads.note(l.sync(context.Background()))
		r.stamp = l.state().Stamp
		close(r.done)
	}()
	return r
}

// Refresh returns nil once the ledger has all that the store had at the call.
func (l *Ledger) Refresh(ctx context.Context) error {
	// Nobody else writes to a lone coordinator's store.
	if l.copy == nil {
		return nil
	}
	return l.startRead().wait(ctx)
}

func (r *reading) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// A Footing is what one question rests on.
type Footing struct {
	ledger  *Ledger
	arrived time.Time
	// late is the read that the question has gone ahead of, or nil.
	late               *reading
	began              *view
	retractions, reads uint64
}

// Begin is for a question that has just arrived. It has the store read, and returns once that is done
// or ctx ends. It does not wait while reads are failing. Use the ledger for the question only after it.
func (l *Ledger) Begin(ctx context.Context) *Footing {
	f := &Footing{ledger: l, arrived: time.Now()}
	// Nobody else writes to a lone coordinator's store.
	if l.copy != nil {
		f.late = l.startRead()
		if l.reads.trouble() == nil && f.late.wait(ctx) == nil {
			f.late = nil
		}
	}
	f.reads, f.began, f.retractions = l.marks.reads.Load(), l.view.Load(), l.retractions.Load()
	return f
}

// Confirm returns nil if the roster and revocations that the question began with had every change
// that was confirmed before it arrived. Otherwise it says why that is not known. The error is ErrOutdated.
func (f *Footing) Confirm(ctx context.Context) (*client.Unverified, error) {
	l := f.ledger
	// A stamp that was shown meanwhile may be of a change that the store has lost.
	if l.copy != nil && len(l.shownSoFar()) > 0 {
		if doubt := l.awaitRead(ctx, l.startRead()); doubt != nil {
			return doubt, l.Outdated()
		}
	}
	var doubt *client.Unverified
	if f.late != nil {
		if f.late.isDone() && f.late.err != nil {
			f.late = l.startRead() // the store may be back
		}
		doubt = l.awaitRead(ctx, f.late)
		if doubt == nil && f.late.stamp != f.began.state.Stamp {
			doubt = f.askAgain("the roster or revocations changed while this coordinator was waiting for the fleet's store")
		}
	}
	return f.conclude(doubt)
}

// conclude has the last word. A store that has been recovered since the question began may have gone back by then.
func (f *Footing) conclude(doubt *client.Unverified) (*client.Unverified, error) {
	if err := f.ledger.Outdated(); err != nil || doubt != nil {
		return doubt, err
	}
	now := f.ledger.view.Load()
	if f.began.outdated != nil || !now.outdatedSince.Equal(f.began.outdatedSince) || now.state.Stamp.Era != f.began.state.Stamp.Era {
		return f.askAgain("the fleet's store was recovered during the question"), nil
	}
	return nil, nil
}

func (f *Footing) askAgain(why string) *client.Unverified {
	return &client.Unverified{Since: f.arrived.UTC(), Reason: why + ": ask again"}
}

// awaitRead returns nil once a read has succeeded. It does not wait while reads are failing.
func (l *Ledger) awaitRead(ctx context.Context, r *reading) *client.Unverified {
	if r.isDone() && r.err == nil {
		return nil
	}
	return l.reads.await(ctx, r.wait)
}

// Verify is Confirm for a question whose rounds have ended. It also has the marks that they raised stored.
// counted yields the branches whose fresh snapshots are in the answer.
func (f *Footing) Verify(ctx context.Context, counted iter.Seq[string]) (*client.Unverified, error) {
	l := f.ledger
	doubt, err := f.Confirm(ctx)
	if doubt != nil || err != nil {
		return doubt, err
	}
	// The snapshots of a question that went ahead were held against older marks than the store's.
	if f.late != nil {
		for branch := range counted {
			if l.marks.mayHaveLost(branch, f.reads) {
				return f.askAgain("this coordinator read too late how far " + branch + " had got"), nil
			}
		}
	}
	if l.marks.changes.Load() != l.saved.Load() {
		doubt = l.writes.await(ctx, l.Save)
	}
	if doubt == nil && l.retractions.Load() != f.retractions {
		doubt = f.askAgain("a certificate was revoked while its branch was being read")
	}
	return f.conclude(doubt)
}

// Unverified says why an answer that was given now would be unverified, or is nil.
func (l *Ledger) Unverified() *client.Unverified {
	return cmp.Or(l.reads.trouble(), l.writes.trouble())
}

// Trouble returns nil if the last reads and writes of the store and the copy have succeeded.
func (l *Ledger) Trouble() error {
	trouble := l.Unverified()
	if trouble == nil && l.copy != nil {
		trouble = l.copy.writes.trouble()
	}
	if trouble != nil {
		return errors.New(trouble.Reason)
	}
	return nil
}

// A health is whether one kind of operation is failing.
type health struct {
	// what completes "this coordinator cannot".
	what    string
	log     *slog.Logger
	failing atomic.Pointer[client.Unverified]
	// waiting has the cancel function of each call of await, by its context.
	waiting sync.Map
}

func (h *health) trouble() *client.Unverified { return h.failing.Load() }

// describe leaves out the store's own error, which is for the log and not for whoever asks.
func (h *health) describe() *client.Unverified {
	return &client.Unverified{Since: time.Now().UTC(), Reason: "this coordinator cannot " + h.what}
}

// note takes the outcome of an operation, and returns it. It does not wait for the log, which may be on the disk that fails.
func (h *health) note(err error) error {
	if err == nil && h.failing.Swap(nil) != nil {
		go h.log.Info("this coordinator can again " + h.what)
	} else if err != nil && h.failing.CompareAndSwap(nil, h.describe()) {
		go h.log.Error("this coordinator cannot "+h.what, "error", err)
		for _, cancel := range h.waiting.Range {
			cancel.(context.CancelFunc)()
		}
	}
	return err
}

// await returns nil once an operation has succeeded. It gives up as soon as any of its kind has failed, and leaves the next try to Run.
func (h *health) await(ctx context.Context, operation func(context.Context) error) *client.Unverified {
	ctx, cancel := context.WithTimeoutCause(ctx, storePatience, errStoreSilent)
	defer cancel()
	h.waiting.Store(ctx, cancel)
	defer h.waiting.Delete(ctx)
	if trouble := h.trouble(); trouble != nil {
		return trouble
	}
	switch err := operation(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, errStoreSilent):
		_ = h.note(err)
	}
	return cmp.Or(h.trouble(), h.describe())
}
