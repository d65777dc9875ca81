package link

import (
	"context"
	"crypto/x509"
	"net"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/pki"
)

// longestTestimony is more than a stamp with all of a branch's authorities takes in a request.
const longestTestimony = 9 << 10

// listenForTestimony starts a coordinator that replies with its port to a whole request.
func (bed *testbed) listenForTestimony(port int) {
	l := must(listen(plainSocket{bed.open(port, &bed.down)}, ListenConfig{
		Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit,
		Applications: func(_ context.Context, _ string, _ []*x509.Certificate, request []byte) ([]byte, bool) {
			if len(request) != longestTestimony {
				return nil, false
			}
			return []byte{byte(port)}, false
		},
	}))
	bed.t.Cleanup(func() { l.Close() })
}

// wantTestimonyHeard testifies to port 1, and wants the coordinator at some port to hear it in time. It calls opened with each of the branch's sockets.
func (bed *testbed) wantTestimonyHeard(port int, within time.Duration, opened func(*socket)) {
	identity, next := must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), branchPort
	a := applicant{keys: fleetKeys(identity), openSocket: func() (net.PacketConn, error) {
		next++
		own := bed.open(next, &bed.up)
		opened(own)
		return own, nil
	}}
	for range 10 {
		_, config := identity.Testimony(nil, nil)
		began := time.Now()
		reply, err := a.testify(bed.t.Context(), "127.0.0.1:1", config, make([]byte, longestTestimony))
		if took := time.Since(began); err != nil || len(reply) != 1 || int(reply[0]) != port || took > within {
			bed.t.Errorf("after %v the reply is %v, %v; want that of port %d", took, reply, err, port)
		}
		time.Sleep(time.Minute)
	}
}

// Bug 297.
func TestATestimonyPassesARelayThatAnswersFromAnotherAddress(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		bed.listenForTestimony(2)
		bed.mu.Lock()
		bed.sockets[1] = bed.sockets[2]
		bed.mu.Unlock()
		bed.wantTestimonyHeard(2, 13*time.Second, func(*socket) {})
	})
}

// The stranger forges nothing. It sends a copy of each packet to another coordinator, and passes on the replies.
func TestAStrangerCannotCarryOffATestimony(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		bed.listenForTestimony(1)
		bed.listenForTestimony(2)
		bed.mu.Lock()
		other := bed.sockets[2]
		bed.mu.Unlock()
		bed.wantTestimonyHeard(1, 8*time.Second, func(own *socket) {
			own.watch(func(data []byte) { other.inbox <- packet{append([]byte(nil), data...), own.addr} })
		})
	})
}
