package replybudget

// A request that is not a ranking holds memory from its first branch's reply until its own has been read. It gets all
// of that before it is asked, or is refused within a second. Such requests may wait long for their branches, and cannot be
// hung up on meanwhile, so together they get only half of the budget.

import (
	"context"
	"maps"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

const (
	// A request waits workPatience for room, so that its 429 still comes within a second. At most mostWaiting do.
	workPatience, mostWaiting = 300 * time.Millisecond, 256
	// One that is refused has a claim, and goes before later ones if it is asked again within claimLife.
	claimLife, mostClaims = 150 * time.Second, 4096
	// If it was first in line throughout and got no room even so, room is kept for it while it is away: for claimPause, and twice the time between its last askings.
	claimPause = 3 * time.Second
)

type workRoom struct {
	workBytes   int
	workByAsker map[string]int
	claims      map[claimKey]*claim
	// line has the claims that are waiting, or for which room may be kept.
	line map[*claim]bool
}

type claimKey struct {
	asker string
	bytes int
}

// A claim was first made at since, and last refused at last. So many of its requests are waiting now. Room is kept for it until lapses.
type claim struct {
	bytes, waiting      int
	since, last, lapses time.Time
}

// ReserveWork gives the context's request, if it has one, so many bytes until it ends. The error is schedule.ErrBusy.
func ReserveWork(ctx context.Context, bytes int) error {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return nil
	}
	b := v.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	// A request counts for at most three quarters of the room. Otherwise one that needs all of it would wait
	// for every small one with a long wait, and the room that is kept for it would shut out all others meanwhile.
	counted := min(bytes, max(b.limit/2*3/4, 2*smallBytes))
	if v.work > 0 {
		return nil // it is being asked again
	} else if counted > smallBytes && !b.awaitWorkRoom(ctx, v, counted) {
		return schedule.ErrBusy
	}
	v.add(bytes)
	v.answers, v.work = v.answers+bytes, counted
	if v.work > smallBytes {
		b.workBytes, b.workByAsker[v.asker] = b.workBytes+counted, b.workByAsker[v.asker]+counted
	}
	return nil
}

// awaitWorkRoom reports whether a request has come to fit beside the first in line.
// An asker that has others may take as much as it leaves free.
func (b *Budget) awaitWorkRoom(ctx context.Context, v *visit, bytes int) bool {
	key, now := claimKey{v.asker, bytes}, time.Now()
	c := b.claims[key]
	if c == nil || now.Sub(c.last) > claimLife {
		c = &claim{bytes: bytes, since: now, last: now}
	}
	ctx, cancel := context.WithTimeout(ctx, workPatience)
	defer cancel()
	for first := true; ; {
		ahead := b.aheadOf(c)
		first = first && ahead == 0
		if b.workBytes+ahead == 0 || b.workByAsker[v.asker]+bytes <= b.limit/2-b.workBytes-ahead {
			delete(b.claims, key)
			c.lapses = time.Time{}
			if b.line[c] {
				b.wake()
			}
			return true
		}
		b.hangUpFor(v, func(other *visit) bool { return other.work > 0 })
		if ctx.Err() != nil || len(b.line) >= mostWaiting && ahead > 0 {
			if first && b.claims[key] == c {
				c.lapses = time.Now().Add(claimPause + 2*now.Sub(c.last))
			}
			b.noteClaim(key, c)
			return false
		}
		b.line[c] = true
		c.waiting++
		b.pause(ctx)
		c.waiting--
	}
}

// aheadOf returns the bytes of the oldest claim in line, or 0 if none is older than own.
func (b *Budget) aheadOf(own *claim) (bytes int) {
	now, oldest := time.Now(), own.since
	for c := range b.line {
		if c != own && c.waiting == 0 && !now.Before(c.lapses) {
			delete(b.line, c)
		} else if c.since.Before(oldest) {
			oldest, bytes = c.since, c.bytes
		}
	}
	return bytes
}

func (b *Budget) noteClaim(key claimKey, c *claim) {
	c.last = time.Now()
	if len(b.claims) >= mostClaims {
		maps.DeleteFunc(b.claims, func(_ claimKey, c *claim) bool { return time.Since(c.last) > claimLife })
	}
	if b.claims[key] != nil || len(b.claims) < mostClaims {
		b.claims[key] = c
	}
}

func (v *visit) endWork() {
	if b := v.budget; v.work > smallBytes {
		b.workBytes, b.workByAsker[v.asker] = b.workBytes-v.work, b.workByAsker[v.asker]-v.work
		if b.workByAsker[v.asker] == 0 {
			delete(b.workByAsker, v.asker)
		}
		b.wake()
	}
	v.work = 0
}
