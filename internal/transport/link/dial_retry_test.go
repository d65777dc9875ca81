package link

import (
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// The branch has been refused for a while, so its pauses are long. The coordinator is killed after a handshake and before its verdict,
// and the next process awaits witnesses for 25 s. Of those, 2 s are needed to show the stamp.
func TestADialThatACoordinatorDiedInIsRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		began, killed, dialled := time.Now(), make(chan struct{}), make(chan struct{}, 10)
		var dying atomic.Bool
		bed.admit = func(string, *x509.Certificate) (int, error) {
			if dying.Load() {
				dialled <- struct{}{}
			} else if time.Since(began) > time.Minute {
				dying.Store(true)
				time.Sleep(time.Second) // until the handshake's last packets have been acknowledged
				bed.open(1, &bed.down)
				close(killed)
			}
			return 0, errors.New("not on the roster")
		}
		bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(echo) })
		<-killed
		restarted := time.Now()
		bed.listen(1)
		<-dialled
		if took := time.Since(restarted); took > 22*time.Second {
			t.Errorf("the branch reached the next process after %v", took)
		}
	})
}
