package link

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// "A stranger who relays packets while the link is cut can thus carry the connection, but loses it again when it stops relaying."
// This one stops relaying, and replays one recorded packet from a second address of its own.
func TestAStrangerWithTwoAddressesCannotKeepAConnectionThatItTookDuringACut(t *testing.T) {
	if knownbug.Open(t, 56) {
		return
	}
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c, recorded := bed.connect(supply), make(chan []byte, 100)
		bed.branch.watch(func(packet []byte) { recorded <- packet })
		packet := <-recorded
		th := bed.newThief(c, 0)
		bed.set(fastest.losing(1))
		until(t, func() bool { return c.RemoteAddr().String() == th.LocalAddr().String() })
		bed.set(fastest)
		th.relays.Store(false)
		th.copies.Store(false)

		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		second := bed.open(branchPort+77, &line{random: rand.New(rand.NewPCG(3, 3))})
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				must(second.WriteTo(packet, c.mux.socket.LocalAddr()))
			}
		}()
		if _, err := c.Call(ctx, familiar()).Next(ctx); err != nil {
			t.Errorf("the link is sound again, but a call ends with %q, and the coordinator sends to %v", err, c.RemoteAddr())
		}
		cancel()
		time.Sleep(time.Second)
	})
}
