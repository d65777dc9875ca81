package roster

// An answer is exact only if two things hold. A read of the store that began after its question
// arrived has ended, and has brought nothing that its rounds lacked (outset.go). And the marks that it raised
// are in the store. A Footing follows one question through both.
//
// Only a store that fails makes an answer unverified. A question whose rounds turn out to have gone by the
// wrong rules gets ErrOvertaken. It is not begun again, since it could then take over three round trips.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// storePatience is how long an answer waits for the store. It outlasts a call to etcd that is under way, and the next.
const storePatience = 2 * etcdTimeout

// failingPatience is how long it waits while reads are failing. The store may be back, or this process may only have been paused.
const failingPatience = 200 * time.Millisecond

// ErrOvertaken means that something happened during a question which voids its rounds. A new question is not affected.
var ErrOvertaken = errors.New("ask again")

// ErrRevokedMeanwhile is ErrOvertaken for a question that has read a machine which is now barred.
var ErrRevokedMeanwhile = fmt.Errorf("a certificate was revoked while its branch was being read: %w", ErrOvertaken)

var errRecovered = fmt.Errorf("%w for this question, since the fleet's store was recovered while it was under way: %w", ErrOutdated, ErrOvertaken)

var errStoreSilent = errors.New("the store has not replied in time")

// withPatience ends ctx with errStoreSilent once this process has run for so long.
// So a pause of the process is not blamed on the store.
func withPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		uptime.SleepAwake(ctx, patience)
		cancel(errStoreSilent)
	}()
	return ctx, func() { cancel(nil) }
}

// A sharedReading is one read of the store, which all who asked for it before it began share.
type sharedReading struct {
	done chan struct{}
	// err is set before done is closed.
	err error
}

// startRead returns a read of the store that begins after the call.
func (l *Ledger) startRead() *sharedReading {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nextRead != nil {
		return l.nextRead
	}
	r := &sharedReading{done: make(chan struct{})}
	l.nextRead = r
	go func() {
		l.turn <- struct{}{}
		defer func() { <-l.turn }()
		l.mu.Lock()
		l.nextRead = nil
		l.mu.Unlock()
		r.err = l.reads.note(l.sync(context.Background()))
		close(r.done)
	}()
	return r
}

// mayLag reports whether a read could change the rules. Nobody else writes to a lone coordinator's store, so there it takes a receipt.
func (l *Ledger) mayLag() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.copy != nil || l.receipt.ShutsOut()
}

// Refresh returns nil once the ledger has all that the store had at the call.
func (l *Ledger) Refresh(ctx context.Context) error {
	if !l.mayLag() {
		return nil
	}
	return l.startRead().wait(ctx)
}

func (r *sharedReading) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// A Footing is what one question rests on.
type Footing struct {
	ledger *Ledger
	// unread is nil if the store was read for it.
	unread *client.Unverified
	// The rest are the ledger's as that read ended.
	began               *view
	retractions, breaks uint64
}

// Begin is for a question that has just arrived. It has the store read, and returns once that is done
// or has failed. To use the ledger for the question before then takes an Outset.
func (l *Ledger) Begin(ctx context.Context) *Footing {
	f := &Footing{ledger: l}
	if l.mayLag() {
		f.unread = l.readAfresh(ctx)
	}
	f.began, f.retractions, f.breaks = l.view.Load(), l.retractions.Load(), l.Breaks()
	return f
}

// IsRead reports whether the store was read for the question.
func (f *Footing) IsRead() bool { return f.unread == nil }

// Confirm returns nil if the roster and revocations that the question began with had every change
// that was confirmed before it arrived. Otherwise it says why that is not known. The error is ErrOutdated, ErrOvertaken or both.
func (f *Footing) Confirm(ctx context.Context) (*client.Unverified, error) {
	// A stamp that was shown meanwhile may be of a change that the store has lost.
	if l := f.ledger; f.unread == nil && l.copy != nil && len(l.shownSoFar()) > 0 {
		return f.conclude(l.readAfresh(ctx))
	}
	return f.conclude(f.unread)
}

// conclude has the last word. A store that has been recovered since the question began may have gone back by then.
func (f *Footing) conclude(doubt *client.Unverified) (*client.Unverified, error) {
	if err := f.ledger.Outdated(); err != nil || doubt != nil {
		return doubt, err
	}
	now := f.ledger.view.Load()
	if f.began.outdated != nil || !now.outdatedSince.Equal(f.began.outdatedSince) || now.state.Stamp.Era != f.began.state.Stamp.Era {
		return nil, errRecovered
	}
	return nil, nil
}

// readAfresh returns nil once a read that began after the call has succeeded.
func (l *Ledger) readAfresh(ctx context.Context) *client.Unverified {
	doubt := l.reads.await(ctx, l.startRead().wait)
	if doubt == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, failingPatience)
	defer cancel()
	if l.startRead().wait(ctx) == nil {
		return nil
	}
	return doubt
}

// Verify is Confirm for a question whose rounds have ended. It also has the marks that they raised stored.
func (f *Footing) Verify(ctx context.Context) (*client.Unverified, error) {
	l := f.ledger
	doubt, err := f.Confirm(ctx)
	if doubt != nil || err != nil {
		return doubt, err
	}
	if l.marks.changes.Load() != l.saved.Load() {
		doubt = l.writes.await(ctx, l.Save)
	}
	doubt, err = f.conclude(doubt)
	if doubt == nil && err == nil && l.retractions.Load() != f.retractions {
		return nil, ErrRevokedMeanwhile
	}
	return doubt, err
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
	ctx, cancel := withPatience(ctx, storePatience)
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
