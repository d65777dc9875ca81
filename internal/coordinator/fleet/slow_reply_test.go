package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/transport/link"
)

// A slowCall's reply is whole after takes. Its branch falls silent after silentAfter, or works on it for ever.
type slowCall struct {
	began              time.Time
	takes, silentAfter time.Duration
	works, cancelled   bool
}

func (c *slowCall) Cancel() { c.cancelled = true }

func (c *slowCall) Next(ctx context.Context) ([]byte, error) {
	select {
	case <-time.After(c.takes - time.Since(c.began)):
		return []byte("reply"), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *slowCall) Progress() link.Progress {
	if c.works {
		return link.Progress{Work: time.Since(c.began)}
	}
	return link.Progress{Silence: max(0, time.Since(c.began)-c.silentAfter)}
}

func TestALongReplyIsAwaitedWhileItMoves(t *testing.T) {
	const never = 1000 * time.Hour
	for name, c := range map[string]struct {
		call   slowCall
		yields bool
		ends   time.Duration
	}{
		"a long hello on a slow link": {slowCall{takes: 100 * time.Second, silentAfter: never}, false, 100 * time.Second},
		"a branch that says nothing":  {slowCall{takes: never}, false, 30 * time.Second},
		"a branch that hangs":         {slowCall{takes: never, works: true}, false, 30 * time.Second},
		"a reply that stops halfway":  {slowCall{takes: never, silentAfter: 50 * time.Second}, false, 80 * time.Second},
		"a rogue that trickles":       {slowCall{takes: never, silentAfter: never}, false, 20 * time.Minute},
		"a poll that holds up a debt": {slowCall{takes: never, silentAfter: never}, true, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.call.began = time.Now()
			_, err := awaitReply(t.Context(), &c.call, func() bool { return c.yields })
			if took, fails := time.Since(c.call.began), c.call.takes == never; took != c.ends || (err != nil) != fails || c.call.cancelled != fails {
				t.Errorf("%s: after %v it gave %v, and cancelled is %t", name, took, err, c.call.cancelled)
			}
		})
	}
}
