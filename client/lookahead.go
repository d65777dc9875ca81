package client

import (
	"errors"
	"time"
)

// lookaheadTime bounds one search, so that a slow Earlier leaves time for the request.
const lookaheadTime = 100 * time.Millisecond

// A lookahead finds how many of a Delivery's batches in a row are gone, so that one request can stand in
// for them all. It remembers what it has found, so Earlier is still called with rising numbers.
type lookahead struct {
	// The batches from first to last are gone.
	first, last uint64
	// next or err is what Earlier has returned for last+1, until that is taken.
	next *Batch
	err  error
}

func (l *lookahead) knowsGone(number uint64) bool { return l.first <= number && number <= l.last }

// batch returns a Delivery's batch, or ErrGone.
func (l *lookahead) batch(d *Delivery, number uint64) (*Batch, error) {
	if l.knowsGone(number) {
		return nil, ErrGone
	}
	found := *l
	*l = lookahead{}
	if number == found.last+1 && (found.next != nil || found.err != nil) {
		return found.next, found.err
	}
	return d.batch(number)
}

// goneThrough takes a batch that is gone, and returns a number up to which the later ones are gone too.
func (l *lookahead) goneThrough(d *Delivery, number uint64) uint64 {
	if l.knowsGone(number) {
		return l.last
	}
	*l = lookahead{first: number, last: number}
	for began := time.Now(); l.last+1 < min(d.Number, number+MaxStandIns) && time.Since(began) < lookaheadTime; l.last++ {
		if next, err := d.batch(l.last + 1); !errors.Is(err, ErrGone) {
			l.next, l.err = next, err
			break
		}
	}
	return l.last
}
