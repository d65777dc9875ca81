package link

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// Other dials take all the room just after this one has sent its hello.
func TestAnAnsweredDialEndsThoughItsRoomIsGone(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		ctx, stop := context.WithCancel(t.Context())
		d := must(newDialer(fixed(bed.open(branchPort, &bed.up)), DialConfig{Identity: bed.newBranch(), NewHandler: func() Handler { return serveFunc(echo) }}))
		defer d.running.Wait()
		defer stop()
		start := time.Now()
		d.running.Go(func() { d.maintain(ctx, l.Addr().String()) })
		time.Sleep(100 * time.Millisecond)
		d.running.Go(func() {
			for other := (&target{dialer: d}); ctx.Err() == nil && time.Since(start) < 3*time.Second; {
				if !other.dialled(protocol.HandshakeBytes/64, false) {
					time.Sleep(time.Millisecond)
				}
			}
		})
		bed.accept(l)
		if took := time.Since(start); took > 1500*time.Millisecond {
			t.Errorf("the dial took %v", took)
		}
	})
}
