package link

import (
	"crypto/tls"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

// A slow or busy branch takes a while over the coordinator's certificate. Its last flight is then late, but no repeat.
// The coordinator may start after some hellos have gone unanswered, which makes QUIC wait much longer before it repeats.
func TestABranchThatIsSlowToFinishItsHandshakeLosesNoMoreThanThatTime(t *testing.T) {
	t.Parallel()
	for _, absent := range []time.Duration{0, time.Second, 2500 * time.Millisecond} {
		t.Run(fmt.Sprint(absent), func(t *testing.T) {
			const busy = 300 * time.Millisecond
			if quick, slow := timeToConnect(t, absent, 0), timeToConnect(t, absent, busy); slow > quick+busy+10*time.Millisecond {
				t.Errorf("a branch connects in %v, but in %v if it is busy for %v", quick, slow, busy)
			}
		})
	}
}

func timeToConnect(t *testing.T, absent, busy time.Duration) (took time.Duration) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		d := must(newDialer(fixed(bed.open(branchPort, &bed.up)), DialConfig{
			Identity:   must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))),
			NewHandler: func() Handler { return serveFunc(echo) },
		}))
		verify := d.tls.VerifyConnection
		d.tls.VerifyConnection = func(state tls.ConnectionState) error {
			time.Sleep(busy)
			return verify(state)
		}
		var branch sync.WaitGroup
		branch.Go(func() {
			d.maintain(t.Context(), "127.0.0.1:1")
			d.running.Wait()
		})
		t.Cleanup(branch.Wait)
		time.Sleep(absent)
		began := time.Now()
		bed.accept(bed.listen(1))
		took = time.Since(began)
	})
	return took
}
