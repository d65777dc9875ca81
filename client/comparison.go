package client

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// A comparison finds out whether the branch has come back with a disk that has an earlier run's batches under numbers
// that another disk acknowledged to this one. It holds up no batch: what a Flush has no time for, the next one does.
//
// It repeats the kept batches, newest first. It stops early at one that still has its Receipt.History,
// which after a plain restart is the first.
type comparison struct {
	epoch     string // of the last receipt
	counted   uint64 // the newest acknowledged batch that had increments
	reported  uint64 // a loss of batches up to this one has been reported
	replaying bool   // a replay has begun since the last receipt
	// due is a batch to repeat, and dueNumber its number. lost is the number under which a loss has yet to be reported, or 0.
	due       *Batch
	dueNumber uint64
	lost      uint64
	// notBefore spaces out the attempts that a deadline cuts short.
	notBefore time.Time
	// replayEpoch is that of the skip with which the replay began.
	replayEpoch string
}

// noteEpoch takes the epoch of the reply to the newest batch, and whether the branch has batches that are not ours.
func (p *Producer) noteEpoch(epoch string, hasOthers bool) {
	switch {
	case epoch == p.epoch || p.counted <= p.reported:
	case hasOthers:
		// The disk has got further than we have, so ours may be too old for it to compare.
		p.lost = p.counted
	default:
		p.suspect(p.last)
	}
	p.epoch, p.replaying = epoch, false
}

// suspect chooses the newest acknowledged batch before next that has increments, if one is kept.
func (p *Producer) suspect(next uint64) {
	oldest := p.last + 1 - uint64(len(p.kept))
	for number := min(next-1, p.counted); number >= max(oldest, p.reported+1); number-- {
		if batch := p.kept[number-oldest]; batch.Len() > 0 {
			p.due, p.dueNumber = batch, number
			return
		}
	}
}

// compare repeats the batch that is due and those before it, and reports a loss if the branch has another. What fails stays due.
func (p *Producer) compare(ctx context.Context) {
	began := time.Now()
	if p.lost == 0 && began.Before(p.notBefore) {
		return
	}
	epoch := p.epoch
	if p.replaying {
		epoch = p.replayEpoch
	}
	for retry := (backoff{}); ctx.Err() == nil && (p.lost != 0 || p.due != nil); {
		var err error
		if p.lost != 0 {
			err = p.client.confess(ctx, Delivery{Producer: p.name, Batch: NewBatch(p.counters...)}, p.lost)
			if err == nil {
				p.reported, p.lost, p.due = p.lost, 0, nil
			}
		} else {
			var receipt Receipt
			receipt, err = p.client.post(ctx, p.name, p.dueNumber, p.due, false, NumberRemembered, "", "", epoch, nil)
			taken, isTaken := errors.AsType[*TakenError](err)
			if isTaken && !taken.TooOld {
				p.lost = p.counted
			}
			goOn := err == nil && (receipt.History == "" || receipt.History != p.due.history)
			if err == nil || isTaken {
				p.due, err = nil, nil
			}
			if goOn {
				p.suspect(p.dueNumber)
			}
		}
		// After any other failure the branch may have another disk, which must see the newest batch first.
		why, refused := errors.AsType[*Problem](err)
		mayRetry := p.lost != 0 || refused && why.Status == http.StatusTooManyRequests
		if err != nil && (!mayRetry || retry.after(ctx, err) != nil) {
			if ctx.Err() != nil {
				p.notBefore = time.Now().Add(30 * time.Since(began))
			}
			return
		}
	}
}
