package ship

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
)

// Earlier builds left out the lines of a key whose counter was full, and did not mark the batch. An audit finds out whether that can have happened.
//
// The branch refuses an increment only if it is more than the key has room for, and room only shrinks. So no key was left out
// unless an old batch has an increment of more than the least room that the branch has now. The audit makes each old batch again to see.
// If some counter is over half full it does not rely on the logs, which may be gone, and takes the loss for granted.
//
// A branch of an earlier build ignores the mark, and does not tell its room. So the audit also reports the keys that this outbox left out before it.

// auditTakes is how long a poll may spend on the audit, so that new lines do not wait for it.
const auditTakes = 200 * time.Millisecond

// unmarking reports whether batches of these rules may have lacked keys without saying so.
func (r Rules) unmarking() bool { return !r.Shortens }

// audit goes on with the audit, and tells the branch if it finds that keys may have been left out.
func (s *shipper) audit(ctx context.Context) error {
	l := s.outbox
	if s.room == nil && l.Audited {
		l.Audited = false // the branch is of an earlier build again
		return l.commit(nil)
	} else if s.room == nil || l.Audited {
		return nil
	}
	lacked, err := l.hasLeftKeysOut()
	if err != nil {
		return err
	}
	// An outbox that this one has replaced may have been of an earlier build too. One that has sent lines unaudited may have forgotten what it left out.
	if slices.ContainsFunc(l.Rules, Rules.unmarking) || l.Last > 1 && len(l.cursors) > 0 || len(l.Others)+len(l.OthersUpTo) > 0 {
		lacked = lacked || *s.room <= item.MaxValue/2
	}
	if s.auditing == nil {
		s.auditing = s.newReplay(ctx)
	}
	s.auditing.letGo()
	defer s.auditing.dropBorrowed()
	var gone uint64 // a cursor whose lines are gone
	for began := time.Now(); !lacked; {
		number, e, err := l.firstAfter(l.AuditedTo)
		if err != nil {
			return err
		} else if number == 0 || !l.Rules[e.Rules].unmarking() {
			break
		}
		if e.Size > 0 && e.Cursor != gone {
			if ctx.Err() != nil || !s.Once && time.Since(began) > auditTakes {
				return ctx.Err()
			}
			lacked, err = s.exceedsRoom(e)
			if errors.Is(err, client.ErrGone) {
				gone = e.Cursor
			} else if err != nil {
				s.auditing.close()
				s.auditing = nil
				return nil // the poll reports a file that cannot be read, and the next one tries again
			}
		}
		if !lacked {
			l.AuditedTo = number
		}
	}
	s.auditing.close()
	s.auditing, l.Audited = nil, true
	if !lacked {
		return l.commit(nil)
	}
	s.Logger.Warn("an earlier build may have left out the lines of a key whose counter was full, so answers about any time until now are incomplete")
	e := extent{Rules: s.rules, Lacked: true}
	return s.send(ctx, e.batch(s.parser, nil), e)
}

// exceedsRoom reports whether an extent's lines add more to some counter than the branch's fullest has room for.
func (s *shipper) exceedsRoom(e extent) (bool, error) {
	data, err := s.auditing.find(e)
	if err != nil || sumOfNumbers(data) <= *s.room {
		return false, err
	}
	p, err := s.outbox.Rules[e.Rules].compile()
	if err != nil {
		return false, err
	}
	return e.batch(p, data).Largest() > *s.room, nil
}

// sumOfNumbers bounds what some lines can add to a counter. It is much quicker than parsing them.
func sumOfNumbers(text []byte) uint64 {
	sum, number := uint64(len(text)), uint64(0)
	for _, b := range text {
		if '0' <= b && b <= '9' {
			number = min(10*number+uint64(b-'0'), maxLineValue)
		} else {
			sum, number = sum+number, 0
		}
	}
	return sum + number
}
