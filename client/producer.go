package client

import (
	"context"
	"fmt"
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
	client *Client
	name   string

	// Lock order: flushing, then adding.
	flushing sync.Mutex
	resumed  bool
	last     uint64   // the number of the newest batch cut
	kept     []*Batch // batches last-len(kept)+1 to last
	keptSize int
	doubtful bool  // batch last may not have arrived
	dropped  error // says which increments the branch refused, until a Flush reports it

	adding sync.Mutex
	open   *Batch
}

// NewProducer returns a Producer of the given counters. It does not connect.
//
// Numbering resumes after last, or after the branch's newest batch from this
// name if that is higher. A program that can should save what Flush returns and
// pass it here: with 0, a branch that lost batches while the program was down
// may take new batches for them, unless a coordinator tells it of the loss first.
func (c *Client) NewProducer(name string, last uint64, counters ...string) *Producer {
	return &Producer{client: c, name: name, last: last, open: NewBatch(counters...)}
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
// the branch is full, the rest is sent without that key, and the error names it.
//
// Call it on a timer, even when idle: a restored branch waits to hear from every producer.
func (p *Producer) Flush(ctx context.Context) (last uint64, err error) {
	p.flushing.Lock()
	defer p.flushing.Unlock()
	for retry := (backoff{}); !p.resumed; {
		expected, err := p.client.ExpectedBatch(ctx, p.name)
		if err == nil {
			p.last, p.resumed = max(p.last, expected-1), true
		} else if err := retry.after(ctx, err); err != nil {
			return 0, err
		}
	}
	if p.doubtful {
		if _, err := p.deliver(ctx, false); err != nil {
			return 0, err
		}
	}
	fresh := p.cut()
	receipt, err := p.deliver(ctx, fresh)
	if err != nil {
		return 0, err
	}
	if fresh && receipt.Duplicate {
		return 0, fmt.Errorf("batch %d was ignored, since another program also sends as producer %q: give each its own name", p.last, p.name)
	}
	err, p.dropped = p.dropped, nil
	return p.last, err
}

// cut numbers the open batch, unless it and the newest one are both empty.
func (p *Producer) cut() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	if p.open.Len() == 0 && len(p.kept) > 0 && p.kept[len(p.kept)-1].Len() == 0 {
		return false
	}
	p.last, p.kept, p.keptSize = p.last+1, append(p.kept, p.open), p.keptSize+p.open.size
	p.open.rows = nil // only Add needs it
	p.open = NewBatch(p.open.counters...)
	for p.keptSize > keptBytes && len(p.kept) > 1 {
		p.keptSize -= p.kept[0].size
		p.kept[0], p.kept = nil, p.kept[1:]
	}
	return true
}

// deliver sends the newest batch.
func (p *Producer) deliver(ctx context.Context, fresh bool) (Receipt, error) {
	oldest := p.last + 1 - uint64(len(p.kept))
	receipt, err := p.client.Deliver(ctx, Delivery{
		Producer: p.name,
		Number:   p.last,
		Batch:    p.kept[len(p.kept)-1],
		New:      fresh,
		Refused: func(batch *Batch, why *Problem) (*Batch, error) {
			if why.FullKey == "" {
				return nil, why
			}
			p.dropped = fmt.Errorf("the increments of %q were left out: %w", why.FullKey, why)
			return batch.Without(why.FullKey), nil
		},
		Earlier: func(number uint64) (*Batch, error) {
			if number < oldest {
				return nil, ErrGone
			}
			return p.kept[number-oldest], nil
		},
	})
	p.doubtful = err != nil
	return receipt, err
}
