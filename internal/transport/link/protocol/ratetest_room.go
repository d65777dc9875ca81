package protocol

import (
	"slices"
	"time"
)

// This file decides when a link that is in use may have a long test. One can take over half of the
// slowest link's allowance, and every question on the whole fleet waits for that link. So a test
// takes only room that questions have left, and none is kept from a question that it could carry.

// A test is taken to cost at most mostTestRoom of an allowance. So much is kept for one that is owed.
const mostTestRoom = 0.6

// longTestCost returns the most bytes that a long test takes of a link which has its usual rate.
func (w *way) longTestCost() int {
	return largestBucket + int(w.usual*(testTime+unansweredAfter).Seconds())
}

// spareAfterLongTest returns how many bytes the fullest window would have left, if such a test were made now.
func (e *End) spareAfterLongTest(now time.Duration) float64 {
	w := e.way
	all := e.share * w.rate * ShareWindow.Seconds()
	room := max(quotas[briefQuota].limit*all-handshakeReserve, 2*all/3) - w.odometer.fullest(now, 0)
	return room - min(float64(w.longTestCost()), mostTestRoom*all)
}

// affordsLongTest reports whether a long test that is due may begin. None does after a fall.
//
// A test that is not owed most likely shows the same rate again. If it would leave less than the slowest
// link's allowance, it is made only on a link whose rate has held a question up since the last.
// It also waits for a pause in the questions, but for at most retestAfter.
func (e *End) affordsLongTest(now time.Duration) bool {
	w := e.way
	switch spare := e.spareAfterLongTest(now); {
	case !w.tested && !w.owed:
		return true
	case spare < 0 || w.hasFallen():
		return false
	case w.owed:
		return true
	case spare < e.share*slowestRate*ShareWindow.Seconds() && !w.wanted:
		return false
	}
	return now-w.longTestAt >= retestAfter || !slices.ContainsFunc(w.ends, func(e *End) bool { return now-e.askedAt < askingLasts })
}

// A booking keeps mostTestRoom free for a test, in the windows that close after some time.
// The zero value keeps nothing.
type booking struct {
	from time.Duration
	// Background messages must leave that room, or all must.
	background, all bool
}

// kept returns how much of a window that closes at some time a quota must leave.
func (b booking) kept(q quota, closes time.Duration) float64 {
	return mostTestRoom * float64(bit(closes > b.from && (b.all || b.background && q == quotas[backgroundQuota])))
}

// booking returns the room that is kept for a test that is owed. Questions leave it only on a link
// that is overloaded, where they wait in any case, and the test could wait for ever.
func (e *End) booking(now time.Duration) booking {
	switch w := e.way; {
	case !w.owed || w.hasFallen() || e.onStream():
		return booking{}
	case w.isOverloaded(now):
		return booking{from: max(w.longTestAt, w.heldSince+2*ShareWindow), all: true}
	default:
		return booking{from: w.longTestAt, background: true}
	}
}

// noteHeld notes that a question is waiting for the share.
func (w *way) noteHeld(now time.Duration) {
	if now-w.heldAt >= ShareWindow {
		w.heldSince = now
	}
	w.heldAt, w.wanted = now, true
}

// isOverloaded reports whether questions have waited for the share in one window after another.
// A rush that fits the allowance is over sooner.
func (w *way) isOverloaded(now time.Duration) bool {
	return now-w.heldAt < ShareWindow && w.heldAt-w.heldSince >= ShareWindow
}

// hasFallen reports whether the way has less than its tests have shown.
func (w *way) hasFallen() bool { return w.tested && w.rate < w.usual }

// isFull reports whether some connection has no room even for a brief message.
func (w *way) isFull(now time.Duration) bool {
	return slices.ContainsFunc(w.ends, func(e *End) bool {
		room, _ := e.account.room(now, quotas[briefQuota])
		return room <= 0
	})
}
