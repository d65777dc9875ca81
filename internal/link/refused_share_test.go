package link

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// refusedByAll has so many coordinators refuse a branch for a minute. As package enrol does, the branch shows a stamp to each
// process that refuses it. The first coordinator restarts after some time, and heard is how long its stamp then took.
func refusedByAll(t *testing.T, bed *testbed, coordinators int, restart time.Duration) (used float64, heard time.Duration) {
	began := time.Now()
	var shownAt atomic.Int64
	start := func(port int) *Listener {
		l := must(listen(plainSocket{bed.open(port, &bed.down)}, ListenConfig{
			Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))),
			Admit:    func(string, *x509.Certificate) (int, error) { return 0, errors.New("not on the roster") },
			Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
				if port == 1 {
					shownAt.Store(int64(time.Since(began)))
				}
				return make([]byte, 800), false
			},
		}))
		t.Cleanup(func() { l.Close() })
		return l
	}
	var opened atomic.Int32
	open := func() (net.PacketConn, error) { return bed.open(branchPort+int(opened.Add(1)), &bed.up), nil }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var shown sync.Map
	config := DialConfig{Identity: must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), NewHandler: func() Handler { return serveFunc(echo) }}
	config.Dialled = func(addr string, refusal error) {
		if refusal == nil {
			return
		}
		if _, again := shown.LoadOrStore(addr+refusal.Error(), true); !again {
			running.Go(func() {
				_, _ = applicant{openSocket: open}.apply(ctx, addr, config.Identity.Renewal().TLS, make([]byte, 800)) // heard shows a failure
			})
		}
	}
	var listeners []*Listener
	for port := 1; port <= coordinators; port++ {
		listeners, config.Coordinators = append(listeners, start(port)), append(config.Coordinators, fmt.Sprint("127.0.0.1:", port))
	}
	running.Go(func() { must(0, dial(ctx, open, config)) })
	time.Sleep(restart)
	listeners[0].Close()
	start(1)
	time.Sleep(time.Minute - restart)
	cancel()
	running.Wait()
	most := max(bed.up.busiest(began, shareWindow), bed.down.busiest(began, shareWindow))
	return float64(most) / (128 * bytesPerKbit * shareWindow.Seconds()), time.Duration(shownAt.Load()) - restart
}

// Bug 508.
func TestABranchThatSeveralCoordinatorsRefuseKeepsToTheShare(t *testing.T) {
	for coordinators := 3; coordinators <= 4; coordinators++ {
		simulate(t, shape{kbps: 128, delay: 10 * time.Millisecond}, func(t *testing.T, bed *testbed) {
			if used, _ := refusedByAll(t, bed, coordinators, 45*time.Second); used > DefaultShare {
				t.Errorf("refused by %d, it took %.0f%% of its link", coordinators, 100*used)
			}
		})
	}
}

// A coordinator on an old disk awaits witnesses for 25 s, so the dials must not give way for long.
func TestDialsThatGiveWayStillBringTheStampInTime(t *testing.T) {
	for _, restart := range []time.Duration{6 * time.Second, 14 * time.Second} {
		simulate(t, shape{kbps: 128, delay: 10 * time.Millisecond}, func(t *testing.T, bed *testbed) {
			if _, heard := refusedByAll(t, bed, 4, restart); heard < 0 || heard > 25*time.Second {
				t.Errorf("a coordinator that restarted after %v was shown the stamp %v later", restart, heard)
			}
		})
	}
}

// Handshakes on a long link draw more. From four coordinators on, the dials are already as rare as a witness's may be.
func TestABranchThatIsRefusedOverALongLinkKeepsToTheShare(t *testing.T) {
	if knownbug.Open(t, 508) {
		return
	}
	for _, coordinators := range []int{2, 3, 4, 6} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			if used, _ := refusedByAll(t, bed, coordinators, 8*time.Second); used > DefaultShare {
				t.Errorf("refused by %d, it took %.0f%% of its link", coordinators, 100*used)
			}
		})
	}
}

// A rotation has every coordinator refuse every branch once, and must not cost a pause.
func TestANewCertificateEndsThePauseAfterARefusal(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var refused atomic.Pointer[x509.Certificate]
		bed.admit = func(_ string, cert *x509.Certificate) (int, error) {
			refused.CompareAndSwap(nil, cert)
			if cert.Equal(refused.Load()) {
				return 0, errors.New("revoked")
			}
			return 128, nil
		}
		first := bed.listen(1)
		bed.dial(4, func() Handler { return serveFunc(echo) })
		time.Sleep(2 * time.Second)
		must(bed.authority.Issue("b0", time.Hour))
		renewed := time.Now()
		bed.accept(first)
		if took := time.Since(renewed); took > 2*time.Second {
			t.Errorf("it connected after %v", took)
		}
	})
}
