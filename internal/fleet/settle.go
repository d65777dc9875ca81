package fleet

import (
	"context"
	"math"
	"time"
)

const (
	sweepEvery = time.Second
	tickEvery  = 500 * time.Millisecond
	// The roll is called less often in a large fleet, whose handshakes need the processors.
	rollEvery, rollPerBranch = 50 * time.Millisecond, 15 * time.Microsecond
	// stallLimit is about when branches begin to doubt a coordinator that has stopped running.
	stallLimit = 4 * time.Second
	// settleQuiet without an arrival means that the rush is over.
	settleQuiet = 2 * time.Second
	// settlePatience is how long branches get to notice a restart and dial again.
	settlePatience = 10 * time.Second
	settleLimit    = 30 * time.Second
	// usualOutage is the part of a fleet that may be down on an ordinary day.
	usualOutage = 0.02
	// A branch is expected if it was seen within expectedWithin of the last that was.
	expectedWithin = 2 * time.Minute
)

// Settled is closed once branches have had their chance to connect. Before that,
// an answer would be incomplete for no better reason than this coordinator's youth.
// After a stall, such as a paused machine's, it returns a new channel, since the
// branches may have hung up meanwhile.
func (f *Fleet) Settled() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.settledLocked()
}

func (f *Fleet) settledLocked() chan struct{} {
	if isClosed(f.settled) && time.Since(f.ticked) > stallLimit {
		f.settled, f.resumed = make(chan struct{}), time.Now()
	}
	return f.settled
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// A roll counts the roster, those on it that have not connected yet, and those
// of them that were connected shortly before this coordinator started.
type roll struct{ branches, absent, expected int }

// settled decides for a coordinator of some age, at which no branch has arrived for quiet.
func (r roll) settled(age, quiet time.Duration) bool {
	switch {
	case r.absent == 0 || age >= settleLimit:
		return true
	case r.expected == 0 && r.absent == r.branches:
		// Nobody has come yet, and on a long link the first handshake and hello take that long.
		return quiet >= 2*settleQuiet
	case r.expected == 0 || age >= settlePatience:
		return quiet >= settleQuiet
	}
	// A straggler's handshake may have lost a packet or two.
	return float64(r.expected) <= usualOutage*float64(r.branches) && quiet >= 2*settleQuiet
}

// sweep notices what no message announces: silence, expiry, and other coordinators' changes.
func (f *Fleet) sweep(ctx context.Context) {
	for sleep(ctx, sweepEvery) {
		f.Enforce()
		f.countClocks()
	}
}

// watch settles at the start, and after each stall of this process. Otherwise it
// touches no branch, so that a large and busy fleet cannot make it late and pass for a stall.
func (f *Fleet) watch(ctx context.Context, started time.Time) {
	for f.settle(ctx, started); sleep(ctx, tickEvery); {
		f.mu.Lock()
		stalled, stall := !isClosed(f.settledLocked()), time.Since(f.ticked)
		resumed := f.resumed
		f.ticked = time.Now()
		f.mu.Unlock()
		if stalled {
			f.log.Warn("the coordinator was stalled, and holds questions until its branches have answered again", "for", stall)
			for _, m := range f.Members().All {
				m.branch.pollUnlessPolledSince(resumed)
			}
			f.settle(ctx, resumed)
		}
	}
}

// settle calls the roll until it is time to answer questions, and says so.
func (f *Fleet) settle(ctx context.Context, started time.Time) {
	var lastSeen int64
	for _, mark := range f.ledger.Marks() {
		lastSeen = max(lastSeen, mark.Seen)
	}
	expectedSince := max(time.Unix(lastSeen, 0).Add(-expectedWithin).Unix(), 1)
	fewest, accepted := math.MaxInt, int64(0)
	for arrived := started; sleep(ctx, rollEvery+time.Duration(len(f.Members().All))*rollPerBranch); {
		now := f.callRoll(started, expectedSince)
		// A branch that comes and goes has arrived only once.
		if n := f.accepted.Load(); now.absent < fewest || n != accepted {
			fewest, accepted, arrived = min(fewest, now.absent), n, time.Now()
		}
		if now.settled(time.Since(started), time.Since(arrived)) {
			f.countClocks()
			f.mu.Lock()
			defer f.mu.Unlock()
			close(f.settled)
			f.ticked = time.Now()
			return
		}
	}
}

func (f *Fleet) callRoll(started time.Time, expectedSince int64) (r roll) {
	for _, m := range f.Members().All {
		if r.branches++; m.branch.answeredSince(started) {
			continue
		}
		if r.absent++; f.ledger.Mark(m.Name).Seen >= expectedSince {
			r.expected++
		}
	}
	return r
}

// sleep reports whether ctx outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}
