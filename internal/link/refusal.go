package link

// A coordinator that has just started may be on an old disk, and has seen no stamp. So a branch that is refused must be able to tell one
// process from the next. An alert of TLS has no words, but the coordinator's certificate comes before it. The time of the
// process's start therefore goes with that, in the place of a stapled OCSP response, for which every branch asks and has no other use.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/link/protocol"
)

// A Refusal is the error of a dial that has reached a coordinator which will not have the branch as it is.
type Refusal struct {
	Err error
	// Process differs for each start of the coordinator, or is empty if that runs an earlier build. Nobody vouches for it.
	Process string
	// ours is the certificate that was refused.
	ours *x509.Certificate
}

func (r Refusal) Error() string { return r.Err.Error() }
func (r Refusal) Unwrap() error { return r.Err }

// nameProcess has a coordinator's handshakes carry the name of its process.
func nameProcess(config *tls.Config, process string) {
	get := config.GetCertificate
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, err := get(hello)
		if err == nil {
			pair.OCSPStaple = []byte(process)
		}
		return pair, err
	}
}

// hearProcess returns a function that gives the name which a branch's handshake has brought, even if that then failed.
func hearProcess(config *tls.Config) (process func() string) {
	var heard atomic.Value
	heard.Store("")
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		heard.Store(string(state.OCSPResponse))
		return verify(state)
	}
	return func() string { return heard.Load().(string) }
}

// refusedRoom is about what a coordinator that goes on refusing a branch costs in one window: the showing of a stamp, and a dial every maxBackoff.
// The share counts what they send, and they draw up to twice as much.
const refusedRoom = 8 * protocol.HandshakeBytes

// leaveRoomForStamps holds back the dial after a refusal while the share lacks refusedRoom for each other coordinator. The branch shows its stamp to
// each by a handshake that cannot wait for the share, so the dials give way instead. They wait no later than they would in a long outage, or the stamp
// would be late for a coordinator that has restarted. A new certificate ends the wait, since it may be admitted.
func (d *dialer) leaveRoomForStamps(ctx context.Context, refusal Refusal, latest time.Time) {
	needed := (len(d.config.Coordinators) - 1) * refusedRoom
	for ctx.Err() == nil && time.Now().Before(latest) && d.room() < needed && d.config.Identity.Certificate().Equal(refusal.ours) {
		select {
		case <-time.After(min(minBackoff, time.Until(latest))):
		case <-ctx.Done():
		}
	}
}
