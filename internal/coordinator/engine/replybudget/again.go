package replybudget

import (
	"context"
	"errors"
	"time"
)

// Persist runs ask, which gets an outcome and reserves room for its answer. If there was no memory for the outcome
// to wait in, ask must have let it go. Unless the asker has been slow, it is then run again once there is, until longPatience ends.
// One request at a time does that, so that outcomes are not fetched only to be dropped again.
func Persist(ctx context.Context, ask func(ctx context.Context, again bool) error) error {
	err := ask(ctx, false)
	v, _ := ctx.Value(visitKey{}).(*visit)
	if !errors.Is(err, errCrowded) {
		return err
	}
	patient, cancel := context.WithDeadline(ctx, v.came.Add(longPatience))
	defer cancel()
	for errors.Is(err, errCrowded) && v.awaitAgain(patient) {
		func() {
			defer v.budget.endAgain()
			err = ask(patient, true)
		}()
	}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return ErrUnread
	}
	return err
}

// awaitAgain reports whether a visit that was dropped has got the turn to ask again.
func (v *visit) awaitAgain(ctx context.Context) bool {
	b := v.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	v.outcome = nil
	b.crowdedOut++
	defer func() { b.crowdedOut-- }()
	for ctx.Err() == nil && b.mayWaitOn(v) {
		if !b.askingAgain && (b.keptByWaiting()+v.keeps <= b.limit || len(b.large)+len(b.waiting) == 0) {
			b.askingAgain, v.dropped = true, false
			return true
		}
		b.hangUpFor(v, anyVisit)
		b.pause(ctx)
	}
	return false
}

func (b *Budget) endAgain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.askingAgain = false
	b.wake()
}

// pause lets go of mu until there may be more room.
func (b *Budget) pause(ctx context.Context) {
	freed := b.freed
	b.mu.Unlock()
	defer b.mu.Lock()
	select {
	case <-freed:
	case <-ctx.Done():
	case <-time.After(slowReader / 8):
	}
}
