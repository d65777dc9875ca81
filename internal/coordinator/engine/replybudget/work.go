package replybudget

// A request that is not a ranking holds memory from its first branch's reply until its own has been read. It gets all
// of that before it is asked, or is refused at once. Such requests may wait long for their branches, and cannot be
// hung up on meanwhile, so together they get only half of the budget.

import (
	"context"
	"maps"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// A request that is refused and asked again within claimLife has a claim. Later requests leave room for the oldest claim, so
// it gets in once those under way have ended. It holds that room for claimPause, and twice the time between its last askings.
const claimLife, claimPause, mostClaims = 150 * time.Second, 3 * time.Second, 4096

type workRoom struct {
	workBytes   int
	workByAsker map[string]int
	claims      map[claimKey]*claim
}

type claimKey struct {
	asker string
	bytes int
}

// A claim was first refused at since, and last at last. It holds room until lapses.
type claim struct{ since, last, lapses time.Time }

// ReserveWork gives the context's request, if it has one, so many bytes until it ends. The error is schedule.ErrBusy.
func ReserveWork(ctx context.Context, bytes int) error {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return nil
	}
	b := v.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if v.work > 0 {
		return nil // it is being asked again
	}
	key := claimKey{v.asker, bytes}
	if bytes > smallBytes && !b.hasWorkRoom(key) {
		b.noteClaim(key)
		b.hangUpFor(v, func(other *visit) bool { return other.work > 0 })
		return schedule.ErrBusy
	}
	delete(b.claims, key)
	v.add(bytes)
	v.answers, v.work = v.answers+bytes, bytes
	if v.work > smallBytes {
		b.workBytes, b.workByAsker[v.asker] = b.workBytes+bytes, b.workByAsker[v.asker]+bytes
	}
	return nil
}

// hasWorkRoom reports whether a request fits beside the oldest claim. One alone may take any amount, and an asker that has others as much as it leaves free.
func (b *Budget) hasWorkRoom(key claimKey) bool {
	now, ahead := time.Now(), 0
	oldest := now
	if own := b.claims[key]; own != nil {
		oldest = own.since
	}
	for other, c := range b.claims {
		if c.since.Before(oldest) && now.Before(c.lapses) {
			oldest, ahead = c.since, other.bytes
		}
	}
	return b.workBytes+ahead == 0 || b.workByAsker[key.asker]+key.bytes <= b.limit/2-b.workBytes-ahead
}

func (b *Budget) noteClaim(key claimKey) {
	now := time.Now()
	if c := b.claims[key]; c != nil && now.Sub(c.last) <= claimLife {
		c.last, c.lapses = now, now.Add(claimPause+2*now.Sub(c.last))
		return
	}
	maps.DeleteFunc(b.claims, func(_ claimKey, c *claim) bool { return now.Sub(c.last) > claimLife })
	if len(b.claims) < mostClaims {
		b.claims[key] = &claim{since: now, last: now}
	}
}

func (v *visit) endWork() {
	if b := v.budget; v.work > smallBytes {
		b.workBytes, b.workByAsker[v.asker] = b.workBytes-v.work, b.workByAsker[v.asker]-v.work
		if b.workByAsker[v.asker] == 0 {
			delete(b.workByAsker, v.asker)
		}
	}
	v.work = 0
}
