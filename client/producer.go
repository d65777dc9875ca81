package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// keptBytes is how much of its latest batches a Producer keeps for a branch that loses them.
const keptBytes = 32 << 20

// A Producer gathers increments in memory and sends them to a branch in
// numbered batches, each of which counts once however often it is retried.
// It is safe for concurrent use, and Add does not wait for a Flush under way.
//
// Only one Producer at a time may use a name. If the branch comes back with
// less than it acknowledged, the Producer sends its latest batches again, and
// reports older ones as lost (see Deliver).
type Producer struct {
	client   *Client
	name     string
	counters []string

	// flushing is a lock that is held while it has an element, so that a wait for it can end. It comes before adding.
	flushing   chan struct{}
	resumed    bool
	asked      bool     // last is only the branch's word
	last       uint64   // the number of the newest batch cut
	kept       []*Batch // batches last-len(kept)+1 to last
	keptSize   int
	doubtful   bool   // batch last may not have arrived
	confirmed  uint64 // the newest batch that is known to have arrived
	unnumbered *Batch // a batch whose number another had taken
	dropped    error  // says which increments the branch refused or may have mistaken, until a Flush reports it
	goneAs     uint64 // see Delivery.reportedAs
	comparison

	adding sync.Mutex
	open   *Batch
	// calls has each Flush under way, with what another has reported meanwhile. Its increments may be among those.
	calls map[*error]bool
}

// NewProducer returns a Producer of the given counters. It does not connect.
//
// Numbering resumes after last, or after the branch's newest batch from this
// name if that is higher. A program that can should save what Flush returns and
// pass it here. With 0 it cannot tell a branch what that has lost, so a branch that
// comes back with an old disk while the program is down waits for 'treetop accept-loss'.
func (c *Client) NewProducer(name string, last uint64, counters ...string) *Producer {
	return &Producer{client: c, name: name, counters: counters, flushing: make(chan struct{}, 1), last: last, open: NewBatch(counters...), calls: map[*error]bool{}}
}

// Add adds one increment for each counter to key. It is not safe on disk until a later Flush succeeds.
func (p *Producer) Add(key string, values ...uint64) error {
	p.adding.Lock()
	defer p.adding.Unlock()
	return p.open.Add(key, values...)
}

// Flush returns once all that was added before it is on the branch's disk, with
// the number of the newest batch. It tries until ctx ends. After an error
// nothing need be added again: the next Flush carries on. If a key's counter at
// the branch is full, the rest is sent without that key, and the error names each such key.
// Every Flush that is under way when that is first reported returns it, and no later one.
//
// Call it on a timer, even when idle: a branch with an old disk waits to hear from every producer.
func (p *Producer) Flush(ctx context.Context) (last uint64, err error) {
	var dropped error
	p.adding.Lock()
	p.calls[&dropped] = true
	p.adding.Unlock()

	last, err = p.flush(ctx)

	p.adding.Lock()
	defer p.adding.Unlock()
	delete(p.calls, &dropped)
	if dropped != nil {
		err = errors.Join(err, dropped)
	}
	return last, err
}

func (p *Producer) flush(ctx context.Context) (uint64, error) {
	select {
	case p.flushing <- struct{}{}:
		defer func() { <-p.flushing }()
	case <-ctx.Done():
		return 0, fmt.Errorf("waiting for another Flush: %w", ctx.Err())
	}
	defer func() {
		if !p.doubtful { // or the branch may not have seen the newest batch
			p.compare(ctx)
		}
	}()
	for retry := (backoff{}); !p.resumed; {
		expected, err := p.client.ExpectedBatch(ctx, p.name)
		if err == nil {
			p.last, p.asked, p.resumed = max(p.last, expected-1), expected-1 > p.last, true
		} else if err := retry.after(ctx, err); err != nil {
			return 0, err
		}
	}
	if again := p.unnumbered; again != nil || p.doubtful {
		if again != nil {
			p.keep(again)
		}
		if err := p.deliver(ctx, again != nil); err != nil {
			return 0, err
		}
	}
	if err := p.deliver(ctx, p.cut()); err != nil {
		return 0, err
	}
	p.reportDropped()
	return p.last, nil
}

func (p *Producer) reportDropped() {
	p.adding.Lock()
	defer p.adding.Unlock()
	for call := range p.calls {
		*call = errors.Join(*call, p.dropped)
	}
	p.dropped = nil
}

// cut numbers the open batch, unless it and the newest one are both empty.
func (p *Producer) cut() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	if p.open.Len() == 0 && len(p.kept) > 0 && p.kept[len(p.kept)-1].Len() == 0 {
		return false
	}
	p.keep(p.open)
	p.open.rows = nil
	p.open = NewBatch(p.open.counters...)
	return true
}

// keep gives a batch the next number, and an id.
func (p *Producer) keep(batch *Batch) {
	p.last, p.kept, p.keptSize, p.unnumbered = p.last+1, append(p.kept, batch), p.keptSize+batch.size, nil
	p.goneAs, batch.id = 0, rand.Uint64()
	for p.keptSize > keptBytes && len(p.kept) > 1 {
		p.keptSize -= p.kept[0].size
		p.kept[0], p.kept = nil, p.kept[1:]
	}
}

// deliver sends the newest batch.
func (p *Producer) deliver(ctx context.Context, fresh bool) error {
	oldest := p.last + 1 - uint64(len(p.kept))
	receipt, err := p.client.Deliver(ctx, Delivery{
		Producer: p.name,
		Number:   p.last,
		Batch:    p.kept[len(p.kept)-1],
		New:      fresh,
		Asked:    p.asked,
		Final:    p.last == p.confirmed,
		Refused: func(batch *Batch, why *Problem) (*Batch, error) {
			if why.FullKey == "" {
				return nil, why
			}
			p.dropped = errors.Join(p.dropped, fmt.Errorf("the increments of %q were left out: %w", why.FullKey, why))
			rest := batch.Without(why.FullKey)
			// A number must always mean the same contents.
			if i := slices.Index(p.kept, batch); i >= 0 {
				p.kept[i], p.keptSize = rest, p.keptSize-batch.size+rest.size
			}
			return rest, nil
		},
		Earlier: func(number uint64) (*Batch, error) {
			if number < oldest {
				return nil, ErrGone
			}
			return p.kept[number-oldest], nil
		},
		reportedAs: &p.goneAs,
		replaying: func(next uint64, epoch string) {
			// The branch compares only recent batches, so this cannot wait for the replay's end.
			if !p.replaying || p.replayEpoch != epoch {
				p.replaying, p.replayEpoch = true, epoch
				if p.dueNumber >= next {
					p.due = nil
				}
				p.suspect(next)
				p.compare(ctx)
			}
		},
	})
	taken, isTaken := errors.AsType[*TakenError](err)
	p.doubtful = err != nil && !isTaken
	if isTaken {
		p.noteEpoch(taken.Epoch, true)
		return p.giveWay()
	} else if err != nil {
		return err
	}
	p.noteEpoch(receipt.Epoch, receipt.LastBatch > p.last)
	// A batch that has later ones after it is not ours, even if it has the same increments.
	if receipt.LastBatch > p.last && p.last != p.confirmed {
		return p.giveWay()
	}
	p.confirmed, p.asked = p.last, false
	if newest := p.kept[len(p.kept)-1]; newest.Len() > 0 {
		p.counted = p.last
		if p.due == nil && p.lost == 0 {
			newest.history = receipt.History
		}
	}
	if fresh && receipt.Duplicate {
		// It may be this very request, repeated on its way, so it must not be sent under another number.
		p.dropped = errors.Join(p.dropped, fmt.Errorf("the branch already had batch %d from producer %q, with the same increments, and has counted them once. "+
			"If another program also sends under the name, give each its own name", p.last, p.name))
	}
	return nil
}

// giveWay leaves the newest number to the batch that the branch has under it. The next Flush sends ours under another.
// The earlier ones are dropped, since they could not be replayed without that batch.
func (p *Producer) giveWay() error {
	if p.last != p.confirmed {
		p.unnumbered = p.kept[len(p.kept)-1]
	}
	p.kept, p.keptSize, p.resumed = nil, 0, false
	return fmt.Errorf("the branch already had a batch %d from producer %q, so the next Flush will use another number. "+
		"Unless that batch is from an earlier run of this program, another also sends under the name: give each its own name", p.last, p.name)
}
