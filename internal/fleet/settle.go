package fleet

import (
	"context"
	"time"
)

const (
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
func (f *Fleet) Settled() <-chan struct{} { return f.settled }

// A roll counts the roster, those on it that have not connected yet, and those
// of them that were connected shortly before this coordinator started.
type roll struct{ branches, absent, expected int }

// settled decides for a coordinator of some age, at which no branch has arrived for quiet.
func (r roll) settled(age, quiet time.Duration) bool {
	few := float64(r.expected) <= usualOutage*float64(r.branches)
	return r.absent == 0 || quiet >= settleQuiet && (few || age >= settlePatience) || age >= settleLimit
}

func (f *Fleet) settle(ctx context.Context) {
	started := time.Now()
	var lastSeen int64
	for _, mark := range f.ledger.Marks() {
		lastSeen = max(lastSeen, mark.Seen)
	}
	expectedSince := max(time.Unix(lastSeen, 0).Add(-expectedWithin).Unix(), 1)
	var before roll
	for arrived := started; ; {
		now := f.callRoll(expectedSince)
		if now != before {
			before, arrived = now, time.Now()
		}
		if now.settled(time.Since(started), time.Since(arrived)) {
			close(f.settled)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (f *Fleet) callRoll(expectedSince int64) (r roll) {
	for _, b := range f.currentLineup().branches {
		if r.branches++; b.hasConnected() {
			continue
		}
		if r.absent++; f.ledger.Mark(b.name).Seen >= expectedSince {
			r.expected++
		}
	}
	return r
}
