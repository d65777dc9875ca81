package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fernway/treetop/client"
)

// Joined to the refusal, these end a delivery whose own batch has been amended, since its retries would send the batch as it was.
var errAmended, errGivenUp = errors.New("a key is left out of the batch"), errors.New("the batch is given up")

// send records a new batch and delivers it.
func (s *shipper) send(ctx context.Context, batch *client.Batch, e extent, moved ...*cursor) error {
	if err := s.outbox.record(e, moved...); err != nil {
		return err
	}
	receipt, err := s.deliver(ctx, batch, true)
	if err == nil && receipt.Duplicate {
		s.settled = false
		return refusal{fmt.Errorf("the branch already had batch %d of %s: another shipper is using a copy of the outbox in %s", s.outbox.Last, s.outbox.Producer, s.Dir)}
	}
	return err
}

// sendEmpty sends a new batch with no lines. If some have been missed, it makes answers say that their counters are partly counted.
func (s *shipper) sendEmpty(ctx context.Context) error {
	e := extent{Rules: s.rules, Missed: s.outbox.Missed}
	s.outbox.Missed = false
	return s.send(ctx, e.batch(s.parser, nil), e)
}

// settle makes sure that the branch holds every batch, by delivering the newest again.
func (s *shipper) settle(ctx context.Context) error {
	if !s.settled || s.idle {
		if done, err := s.repeatLast(ctx); done || err != nil {
			return err
		}
	}
	// A new, empty batch serves as well. It is cheap to repeat, and it needs no
	// lines, which are a loss only if the branch lacks them too.
	return s.sendEmpty(ctx)
}

// repeatLast delivers the newest batch if it can be made, and reports whether it may stay the newest.
//
// One of earlier rules may not: it is made with the counters that the branch has now, so it could
// differ from what the branch took. It is sent only if the branch lacks it.
func (s *shipper) repeatLast(ctx context.Context) (done bool, _ error) {
	e, _, err := s.outbox.lookUp(s.outbox.Last)
	if err != nil {
		return false, err
	}
	if e.Rules != s.rules {
		if expected, err := s.Client.ExpectedBatch(ctx, s.outbox.Producer); err != nil || expected > s.outbox.Last {
			return false, err
		}
	}
	r := s.newReplay(ctx)
	batch, err := r.batch(s.outbox.Last)
	r.close()
	if err != nil {
		return false, nil
	}
	_, err = s.deliver(ctx, batch, false)
	return e.Rules == s.rules, err
}

func (s *shipper) newReplay(ctx context.Context) *replay {
	return &replay{
		source: s.source, outbox: s.outbox, counters: s.parser.Counters, parsers: map[uint32]*parser{s.rules: s.parser},
		parserFor: func(rules Rules) (*parser, error) { return s.parserFor(ctx, rules) },
	}
}

// leaveOut records what to leave out of a batch that the branch will never take, so that later ones can follow. It returns the rest, or client.ErrGone.
func (s *shipper) leaveOut(ctx context.Context, number uint64, batch *client.Batch, why *client.Problem) (*client.Batch, error) {
	// A branch that was set up anew may have fewer counters. The next poll makes the batch again, without the others.
	if changed, err := s.fitCounters(ctx); changed || err != nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: %w", errFewerCounters, why))
	}
	if batch.Len() == 0 {
		return nil, why // the fault is in the settings
	}
	a := amendment{why.FullKey, s.parser.Counters}
	if why.FullKey != "" {
		s.warn("a key's counter is full, so its lines are left out", "key", why.FullKey)
		if batch.Without(why.FullKey).Len() == batch.Len() {
			return nil, why
		}
	} else if err := s.announce(ctx); err != nil {
		return nil, err // the fault is in the settings, and no lines are given up for that
	} else {
		s.Logger.Error("the branch refuses a batch, so it is reported as lost; the branch stays behind until you run 'treetop accept-loss'", "error", why)
	}
	s.refused.Inc()
	if err := s.outbox.amend(number, a); err != nil {
		return nil, err
	}
	return a.apply(batch)
}

// deliver sends the newest batch, after any others that the branch turns out to lack.
func (s *shipper) deliver(ctx context.Context, batch *client.Batch, isNew bool) (client.Receipt, error) {
	r := s.newReplay(ctx)
	defer r.close()
	var replayed, lost int
	var previous uint64
	earlier := func(number uint64) (*client.Batch, error) {
		// A replay that begins, or begins again, may be to a branch that has just been restored.
		if previous == 0 || number != previous+1 {
			if err := s.checkAlone(ctx); err != nil {
				return nil, err
			}
		}
		if previous == 0 {
			s.Logger.Warn("the branch lacks earlier batches; sending them again from the logs", "from", number, "to", s.outbox.Last-1)
		}
		batch, err := r.batch(number)
		if number != previous && err == nil {
			replayed++
			s.replayed.Inc()
		} else if number != previous && errors.Is(err, client.ErrGone) {
			lost++
			s.lost.Inc()
		}
		previous = number
		return batch, err
	}
	s.settled = false
	refused := func(sent *client.Batch, why *client.Problem) (*client.Batch, error) {
		if sent != batch {
			return s.leaveOut(ctx, previous, sent, why)
		}
		rest, err := s.leaveOut(ctx, s.outbox.Last, sent, why)
		if errors.Is(err, client.ErrGone) {
			return nil, errors.Join(errGivenUp, why)
		} else if err == nil {
			batch, err = rest, errors.Join(errAmended, why)
		}
		return nil, err
	}
	receipt, err := client.Receipt{}, errAmended
	for ; errors.Is(err, errAmended); isNew = false {
		receipt, err = s.Client.Deliver(ctx, client.Delivery{
			Producer: s.outbox.Producer, Number: s.outbox.Last, Batch: batch, Bookmark: func(uint64) string { return s.bookmark() }, New: isNew, Final: !isNew, Earlier: earlier, Refused: refused,
			Seen: func() string { return s.seen }, Retrying: func(err error) { s.failed(err); r.letGo(); s.alone = time.Time{} },
		})
	}
	if errors.Is(err, errGivenUp) {
		return client.Receipt{}, s.sendEmpty(ctx) // the branch asks for the batch before it, and is told of the loss
	}
	if lost > 0 {
		s.Logger.Error("some batches could not be replayed, because their logs are gone; the branch stays behind until you run 'treetop accept-loss'",
			"lost", lost, "replayed", replayed)
	} else if replayed > 0 && err == nil {
		s.Logger.Info("the branch has caught up", "replayed", replayed)
	}
	if errors.As(err, new(*client.TakenError)) {
		s.warn("the branch has other lines under the number of the newest batch", "batch", s.outbox.Last)
	}
	if receipt.OwedBatch > s.outbox.Last {
		s.warn("the branch has lost batches that the outbox has lost too; it stays behind until you run 'treetop accept-loss'",
			"last_batch", s.outbox.Last, "owed_batch", receipt.OwedBatch)
	}
	if err == nil && receipt.Epoch != s.epoch {
		err = s.announce(ctx)
	}
	if err == nil {
		s.settled, s.idle, s.delivered = true, batch.Len() == 0, time.Now()
		s.acknowledged.SetToCurrentTime()
	}
	return receipt, err
}
