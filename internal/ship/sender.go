package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

const (
	// An idle shipper still calls this often, or it would never learn that the branch was restored.
	heartbeatEvery = 5 * time.Second
	retryEvery     = 500 * time.Millisecond
)

// A sender delivers the outbox's batches to the branch, in order. It never parses a line.
type sender struct {
	*shipper
	// branch is what the branch said when it was last found to have no batch that the outbox does
	// not know of, at the time checked.
	branch  client.Namesakes
	checked time.Time
	epoch   string // of the last receipt
	// settled means that the branch has been heard to hold the batch Offered, and nothing has failed since.
	settled   bool
	delivered time.Time
	// idle is the index of an empty batch of this process, which is cheap to repeat.
	idle uint64
}

// run sends until ctx ends, or until all is sent that was committed before read was closed.
func (s *sender) run(ctx context.Context, read <-chan struct{}) error {
	for finished := false; ; {
		reachedEnd := s.reader.reachedEnd.Load()
		err := s.flush(ctx)
		if err == nil && reachedEnd != nil {
			err = s.dropFormerNames(ctx)
		}
		added, pause := s.outbox.added, pollEvery
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isFinal(err), isWait(err) && s.Once, err == nil && finished:
			return err
		case isWait(err): // the flag may be given to another shipper
			s.failed(err)
			added, pause = nil, heartbeatEvery
		case err != nil:
			s.failed(err)
			added, pause = nil, retryEvery
		case reachedEnd != nil:
			s.feed.catchUp(*reachedEnd)
		}
		select {
		case <-added:
		case <-read:
			finished, read = true, nil
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// flush returns once the branch holds every batch. After an error it may be called again.
func (s *sender) flush(ctx context.Context) error {
	if !s.outbox.current().areKnown() {
		if _, err := s.ask(ctx); err != nil {
			return err
		}
	}
	for {
		if err := s.bridgeImport(); err != nil {
			return err
		}
		st := s.outbox.current()
		if st.isBlank() {
			return nil
		} else if s.settled && st.Offered == st.Last && time.Since(s.delivered) < heartbeatEvery {
			s.acknowledged.Set(float64(s.delivered.UnixMilli()) / 1000)
			return nil
		}
		if err := s.sendNext(ctx); err != nil {
			s.settled, s.checked, s.delivered = false, time.Time{}, time.Time{}
			return err
		}
	}
}

// sendNext delivers the oldest batch that the branch is not known to hold, or else an empty one.
func (s *sender) sendNext(ctx context.Context) error {
	// A branch that lacks some counters may have gained them by a restart since the last batch.
	if time.Since(s.checked) >= heartbeatEvery || len(lacking(s.branch.Counters, s.Rules.Counters)) > 0 {
		if err := s.check(ctx); err != nil {
			return err
		}
	}
	st := s.outbox.current()
	if !s.settled {
		// A batch that the branch has needs no repeating. One that is gone is asked for by the next.
		if _, err := s.batch(st, st.Offered-st.Base); s.branch.Batches[st.Producer] != st.Offered-st.Base && !errors.Is(err, client.ErrGone) {
			return s.deliver(ctx, false)
		}
	} else if st.Offered == st.Last && st.Offered == s.idle {
		return s.deliver(ctx, false)
	}
	if st.Offered == st.Last {
		if err := s.outbox.commit(nil, storedBatch{client.NewLogBatch(0, s.Rules.Counters...), label{Earliest: noLines}}); err != nil {
			return s.deliver(ctx, false) // a full disk must not keep a restored branch from being mended
		}
	}
	if err := s.leaveOutImported(s.outbox.current()); err != nil {
		return err
	}
	if err := s.reportDoubts(ctx); err != nil {
		return err
	}
	err := s.outbox.update(func(next *sending) {
		next.Offered++
		if n := len(next.Counters); n == 0 || !slices.Equal(next.Counters[n-1].Names, s.branch.Counters) {
			next.Counters = append(slices.Clip(next.Counters), countersFrom{next.Offered, s.branch.Counters})
		}
	})
	if err == nil {
		err = s.deliver(ctx, true)
	}
	if errors.Is(err, client.ErrGone) && st.Offered < st.Last {
		s.settled, err = false, nil
	} else if isWait(err) {
		// No disk has taken it. If it stayed offered, a restored branch would take it for lost, and then refuse it.
		err = cmp.Or(s.outbox.update(func(next *sending) { next.Offered = st.Offered }), err)
	}
	return err
}

// ask returns what the branch has under the shipper's name, unless it does not suit the settings.
func (s *sender) ask(ctx context.Context) (client.Namesakes, error) {
	branch, err := s.Client.Namesakes(ctx, s.Name)
	if err != nil {
		return branch, err
	}
	if err := s.keepToBranch(branch); err != nil {
		return branch, err
	}
	if unknown := lacking(branch.Counters, s.Rules.Counters); len(unknown) == len(s.Rules.Counters) || len(unknown) > 0 && !s.Optional {
		return branch, refusal{fmt.Errorf("the branch has no counter %q: give --counters from among %s", unknown[0], strings.Join(branch.Counters, ", "))}
	}
	if err := s.shunOthersCounters(&branch); err != nil {
		return branch, err
	}
	s.told.Store(&branch)
	err = s.outbox.hear(branch)
	if err == nil && branch.Importing {
		err = errImporting
	}
	return branch, err
}

func lacking(have, wanted []string) []string {
	return slices.DeleteFunc(slices.Clone(wanted), func(counter string) bool { return slices.Contains(have, counter) })
}

// batch returns one of the producer's batches as it is sent: with the counters that the branch had
// at first, less those that it has dropped since.
func (s *sender) batch(st state, number uint64) (storedBatch, error) {
	if number == 1 {
		return storedBatch{Batch: st.firstBatch(s.branch.Counters[0])}, nil
	}
	b, err := s.outbox.get(st.Base + number)
	if err != nil {
		return b, err
	}
	counters := s.branch.Counters
	for _, then := range slices.Backward(st.Counters) {
		if then.Index <= st.Base+number {
			counters = lacking(lacking(counters, then.Names), then.Names)
			break
		}
	}
	b.Batch = b.Only(counters...)
	b.SetID(b.Tag)
	if b.Tag == 0 && !b.HasGap() { // it is from an old outbox, and may not know its times
		b.MarkDatedLater(time.Unix(b.Earliest, 0), cmp.Or(timeOf(b.Latest), time.Now()))
	}
	return b, nil
}

// deliver sends the batch Offered, after any others that the branch turns out to lack.
func (s *sender) deliver(ctx context.Context, isNew bool) error {
	st := s.outbox.current()
	number := st.Offered - st.Base
	newest, err := s.batch(st, number)
	if err != nil {
		return err
	}
	// After a failure the branch may have another disk, so the next attempt begins with a check.
	attempt, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	r := replay{sender: s, state: st, newest: newest}
	receipt, err := s.Client.Deliver(attempt, client.Delivery{
		Producer: st.Producer, Number: number, Batch: newest.Batch, New: isNew, Final: !isNew,
		Bookmark: r.bookmark(number), EarlierBookmark: r.bookmark, Refused: r.leaveOut, Source: r.source,
		Earlier: func(number uint64) (*client.Batch, error) { return r.earlier(attempt, number) },
		Seen:    func() string { return s.branch.Seen(st.Producer) },
		Retrying: func(err error) {
			if p, ok := errors.AsType[*client.Problem](err); !ok || p.Status != http.StatusTooManyRequests {
				giveUp(err)
			}
		},
	})
	r.conclude(err)
	switch {
	case errors.As(err, new(*client.TakenError)) || receipt.LastBatch > number:
		return s.takeOver(ctx)
	case err != nil:
		return cmp.Or(context.Cause(attempt), err)
	}
	if receipt.Epoch != s.epoch {
		if err := s.announce(ctx); err != nil {
			return err
		}
	}
	s.settled, s.delivered, s.epoch = true, time.Now(), receipt.Epoch
	if newest.Len() == 0 && !newest.HasGap() {
		s.idle = st.Offered
	}
	return nil
}

// announce sends an empty batch under the bare name. A restored branch that waits for it knows
// that the name is a shipper's, and expects its feed.
func (s *sender) announce(ctx context.Context) error {
	s.feed.hinder("") // a new process must hear at once when the shipper has caught up
	_, err := s.Client.Deliver(ctx, client.Delivery{Producer: s.Name, Number: 1, Batch: client.NewLogBatch(0, s.branch.Counters[0]), Retrying: s.failed})
	return err
}
