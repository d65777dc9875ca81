package link

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// With --link-share 0.1, a link of 128 Kb/s is throttled for 15 s, and is then idle and as good as ever.
func TestALinkWithASmallShareCarriesRepliesAgainAfterAThrottle(t *testing.T) {
	healthy := shape{kbps: 128, delay: 200 * time.Millisecond}
	simulate(t, healthy, func(t *testing.T, bed *testbed) {
		config := ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit, Share: 0.1}
		l := must(listen(udp.Plain{PacketConn: bed.open(1, &bed.down)}, config))
		defer l.Close()
		bed.dial(1, func() Handler { return serveFunc(supply) })
		c := bed.accept(l)
		time.Sleep(time.Minute)
		call := func(reply int, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := c.Call(ctx, Request{Body: order(80, 1, reply), Priority: Ordinary}).Next(ctx)
			return err
		}

		bed.set(shape{kbps: 32, delay: healthy.delay})
		_ = call(20_000, 15*time.Second)
		bed.set(healthy)
		time.Sleep(5 * time.Minute)

		if err := call(2000, 10*time.Minute); err != nil {
			kbps, _ := c.Measured()
			t.Errorf("the link has been healthy for 15 minutes, and a reply of 2 KB has not come in the last 10: %v. It is taken to have %.0f Kb/s", err, kbps)
		}
	})
}
