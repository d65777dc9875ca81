package link

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// besidesEchoes returns the bytes since some time, without the long echoes of a look, whose number is left to chance.
func (l *line) besidesEchoes(since time.Time) (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.log {
		if p.at.After(since) && p.size != maxPacket+protocol.IPv4Bytes {
			bytes += p.size
		}
	}
	return bytes
}

// What a branch sends to find a coordinator again is missing for the other one's questions. The link is busy,
// as in a rush, and the new process asks for proof of the address, as it does when a whole fleet dials.
func TestACoordinatorsRestartTakesLittleOfALongLink(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, time.Second, 3 * time.Second, 8 * time.Second, 12 * time.Second} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			active, standby := bed.listen(1), bed.listen(2)
			bed.dial(2, func() Handler { return serveFunc(supply) })
			c := bed.accept(active)
			bed.accept(standby)
			time.Sleep(time.Minute)
			fetch(t, c, Request{Body: order(80, 1, 50_000)})

			stopped := time.Now()
			standby.Close()
			time.Sleep(away)
			standby, started := bed.listen(2), time.Now()
			standby.handshakes.mu.Lock()
			standby.handshakes.most = 3
			standby.handshakes.mu.Unlock()
			bed.accept(standby)
			took := time.Since(started)
			time.Sleep(2 * time.Second)

			up, down := bed.up.besidesEchoes(stopped), bed.down.besidesEchoes(stopped)
			t.Logf("after %v away it was found in %v, for %d bytes up and %d down", away, took.Round(100*time.Millisecond), up, down)
			if took > 5*time.Second || up > 11_000 || down > 6_000 {
				t.Error("that is too much")
			}
		})
	}
}
