package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

// AcceptLoss returns these errors when the request is at fault.
var (
	ErrUnknownBranch = errors.New("no such branch is on the roster")
	ErrNotBehind     = errors.New("there is no loss to accept")
)

// AcceptLoss writes off whatever a connected branch lacks, and returns the last
// batch of each producer that the mark had and the branch has not.
//
// The branch takes a new generation that forgives the mark's epochs, and its replies
// say so. A copy of the mark, at a coordinator that has not heard yet or on an old
// disk, then yields to the branch's word.
func (f *Fleet) AcceptLoss(ctx context.Context, name string) (lost map[string]uint64, err error) {
	return f.accept(ctx, name, false)
}

// AcceptGaps accepts the gaps in a connected branch's logs, as AcceptLoss does, but writes off no batch.
func (f *Fleet) AcceptGaps(ctx context.Context, name string) (lost map[string]uint64, err error) {
	return f.accept(ctx, name, true)
}

func (f *Fleet) accept(ctx context.Context, name string, onlyGaps bool) (lost map[string]uint64, err error) {
	if _, ok := f.ledger.Roster().Find(name); !ok {
		return nil, fmt.Errorf("%w: %q", ErrUnknownBranch, name)
	}
	b := f.branch(name)
	b.mu.Lock()
	v := b.judge()
	b.mu.Unlock()
	if !v.usable && onlyGaps {
		return nil, fmt.Errorf("%w while %s is down (%s): accept its gaps once it is back", ErrNotBehind, name, v.detail)
	} else if !v.usable {
		return nil, fmt.Errorf("%w while %s is down (%s): start it, on an empty folder if need be", ErrNotBehind, name, v.detail)
	}
	s := v.session
	// The branch may have caught up, or fallen behind, since it was last heard from.
	if _, err := s.poll(ctx, link.Urgent); err != nil {
		return nil, fmt.Errorf("ask %s: %w", name, err)
	}
	b.mu.Lock()
	before, behind, gapped := s.basis(time.Now(), f.ledger.Mark(name)), s.behind, s.gaps.count > 0
	b.mu.Unlock()
	if onlyGaps && !gapped {
		return nil, fmt.Errorf("%w: the logs of %s have no gap", ErrNotBehind, name)
	} else if !behind && !gapped {
		return nil, fmt.Errorf("%w: %s is %s", ErrNotBehind, name, client.StateUp)
	}
	mark, lost := before.mark, before.lostBatches()
	now := time.Now()
	if f.majorityTime.Load() == nil { // a clock that is fast would forgive batches that are yet to come
		now = now.Add(min(before.clock.skew, 0))
	}
	debt := &wire.Debt{Generation: mark.Generation, Forgiven: mark.Forgiven, Epochs: mark.ToForgive(now), Progress: before.progress.Lacks(mark.Progress), Tips: wireTips(mark.Tips)}
	request := &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: debt}}
	if onlyGaps || !behind {
		request.Body, lost = &wire.Request_AcceptGaps{AcceptGaps: true}, map[string]uint64{}
	}
	reply, before, err := s.exchange(ctx, request, link.Urgent)
	if err == nil && reply.Refusal != nil {
		err = errors.New(printable(reply.Refusal.Detail))
	}
	if err != nil {
		return nil, fmt.Errorf("tell %s: %w", name, err)
	}
	b.mu.Lock()
	s.observe(reply, before)
	// The generation has risen, so no later question may use the branch's earlier reports.
	b.change(b.absence, b.epoch)
	b.mu.Unlock()
	// A request that left later may have been served first, and its reply would pass for the newest.
	// The loss is accepted even if this poll fails.
	_, _ = s.poll(ctx, link.Urgent)
	return lost, nil
}

// readWrittenOff takes the times of a branch's accepted losses. They change no count, so
// impossible ones are put in range and too many are cut short, and neither is a violation.
func readWrittenOff(c *wire.Coverage) (periods []window.Period) {
	latest := latestMillis / 1000
	for rest := c.GetWrittenOff(); len(rest) >= 2 && len(periods) < window.MaxWrittenOff; rest = rest[2:] {
		since := min(max(rest[0], 0), latest)
		periods = append(periods, window.Period{since, min(max(rest[1], since, 1), latest)})
	}
	return periods
}
