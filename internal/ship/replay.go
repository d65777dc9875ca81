package ship

import (
	"context"
	"errors"
	"fmt"

	"github.com/fernway/treetop/client"
)

// A replay serves one delivery with the earlier batches that the branch lacks, and with stand-ins
// for those that it refuses.
type replay struct {
	*sender
	state state
	// newest is the batch Offered. previous is the one last asked for, whose number is last.
	newest, previous storedBatch
	last             uint64
	again, missing   int
}

func (r *replay) earlier(ctx context.Context, number uint64) (*client.Batch, error) {
	if r.last == 0 {
		// Another branch may have taken the address since the last check. Only a refusal ends the
		// replay: behind a limit on the rate, this call could fail every time.
		if _, err := r.ask(ctx); isFinal(err) {
			return nil, err
		}
		r.Logger.Warn("the branch lacks earlier batches; sending them again", "from", number, "to", r.state.Offered-r.state.Base-1)
	}
	b, err := r.batch(r.state, number)
	if number != r.last && err == nil {
		r.again++
		r.replayed.Inc()
	} else if number != r.last && errors.Is(err, client.ErrGone) {
		r.missing++
		r.lost.Inc()
	}
	r.last, r.previous = number, b
	return b.Batch, err
}

func (r *replay) bookmark(number uint64) string {
	if number == r.last {
		return r.state.bookmark(r.previous.label)
	}
	return r.state.bookmark(r.newest.label)
}

// leaveOut stores and returns what can be sent of a batch, if the branch has named lines that it will
// never take, so that later ones can follow.
func (r *replay) leaveOut(batch *client.Batch, why *client.Problem) (*client.Batch, error) {
	var rest *client.Batch
	refused, number := &r.previous, r.last
	if batch == r.newest.Batch {
		refused, number = &r.newest, r.state.Offered-r.state.Base
	}
	switch {
	case why.FullKey != "":
		r.warn("a key's counter is full, so its lines are left out", "key", why.FullKey)
		rest = batch.Without(why.FullKey)
		rest.MarkPartial(r.branch.Counters...)
		rest.MarkKeysLeftOut()
	case why.Rival != "":
		var err error
		rest, err = r.yield(number, refused.label, why.Rival)
		if err != nil {
			return nil, err
		}
	default:
		// The branch may be of another release, or have just dropped a counter. The lines are kept until it takes them.
		return nil, fmt.Errorf("the branch refuses batch %d, which waits in the outbox (are both of one release?): %v", number, why)
	}
	if rest.Len() == batch.Len() {
		return nil, why // the fault is not in the lines
	}
	r.refused.Inc()
	refused.Batch = rest
	return rest, r.outbox.replace(r.state.Base+number, rest)
}

func (r *replay) conclude(err error) {
	if r.missing > 0 {
		r.Logger.Error("some batches could not be replayed, because the outbox no longer has them; the branch stays behind until you run 'treetop accept-loss'",
			"lost", r.missing, "replayed", r.again)
	} else if r.again > 0 && err == nil {
		r.Logger.Info("the branch has caught up", "replayed", r.again)
	}
}
