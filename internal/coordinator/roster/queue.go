package roster

// A write of marks fails if another has come since its read, so a coordinator that is far from etcd
// would lose every race with a busy one that is near. One that keeps losing therefore takes a
// ticket, and the others hold back their writes until all earlier tickets are gone.
//
// Tickets decide only who goes first. The conditions of each write keep the marks right, so a
// ticket that is lost or ignored costs nothing but time.

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

const (
	// queueKey is followed by a ticket's number and a random name, so the keys sort in order of turn.
	queueKey = "queue/"
	// lossesBeforeTicket spares a chance collision the write that a ticket takes. A write that takes slowWrite has no chance without one.
	lossesBeforeTicket, slowWrite = 2, 250 * time.Millisecond
	// ticketPatience is how long a ticket is heeded, since its coordinator may have died.
	// Its value may ask for up to longestTicket, which leaves the others time for their own saves.
	ticketPatience, longestTicket = 3 * time.Second, storePatience * 6 / 10
	// lookAtQueueEvery is the pause between the reads of one who waits.
	lookAtQueueEvery = 10 * time.Millisecond
	// yieldFor is how long marks that nobody waits for may stay unsaved, before their write takes a ticket too.
	yieldFor = time.Minute
)

// unawaited is the key that marks the context of such a write. If that gives way, its last read asks for another.
type unawaited struct{}

// A queue has the time until which this process heeds each ticket that is in the store, by its key.
type queue map[string]time.Time

// after returns the queue that a read has found.
func (q queue) after(found records) queue {
	next := queue{}
	for key, value := range fleetstate.Under(found, queueKey) {
		asked, _ := time.ParseDuration(string(value)) // any other value asks for nothing
		next[key] = time.Now().Add(min(max(asked, ticketPatience), longestTicket))
		if until, known := q[key]; known {
			next[key] = until
		}
	}
	return next
}

// newTicket returns a key that sorts after all those of the queue.
func (q queue) newTicket() string {
	var last uint64
	for key := range q {
		var number uint64
		_, _ = fmt.Sscanf(key, queueKey+"%x-", &number) // any other key expires as a ticket does
		last = max(last, number)
	}
	return fmt.Sprintf("%s%016x-%s", queueKey, last+1, rand.Text())
}

// holdsBack reports whether the holder of a ticket must wait. One who has none gives "", and comes last.
func (q queue) holdsBack(ticket string) bool {
	for key, until := range q {
		if (ticket == "" || key < ticket) && time.Now().Before(until) {
			return true
		}
	}
	return false
}

// awaitQueue reads the store until no ticket is ahead. The caller has the turn.
func (l *Ledger) awaitQueue(ctx context.Context, ticket string) error {
	for l.queue.holdsBack(ticket) && sleep(ctx, lookAtQueueEvery) {
		if err := l.sync(ctx); err != nil {
			return err
		}
	}
	return nil
}

// joinQueue stores a new ticket for a turn of some length, and returns it. The caller has the turn.
func (l *Ledger) joinQueue(ctx context.Context, length time.Duration) (string, error) {
	ticket := l.queue.newTicket()
	return ticket, putAll(ctx, l.store, records{ticket: []byte(length.String())})
}

// leaveQueue deletes a ticket, if there is one, and all that have expired. The caller has the turn.
func (l *Ledger) leaveQueue(ctx context.Context, ticket string) {
	deletions := records{}
	if ticket != "" {
		l.queue[ticket] = time.Time{}
	}
	for key, until := range l.queue {
		if !time.Now().Before(until) {
			deletions[key] = nil
		}
	}
	// After a failure they are still expired, so the next write deletes them.
	if putAll(ctx, l.store, deletions) == nil {
		for key := range deletions {
			delete(l.queue, key)
		}
	}
}
