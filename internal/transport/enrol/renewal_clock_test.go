package enrol_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
)

// renewWithBothClocksAt has a branch renew while its clock and the coordinator's both say the given time.
func renewWithBothClocksAt(t *testing.T, at time.Time, branchFile, coordinatorFile string) (err error) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(at))
		branch, hq := must(pki.Load(branchFile)), must(pki.Load(coordinatorFile))
		application := branch.Renewal()
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		server, done := tls.Server(far, hq.ApplicationTLS()), make(chan error)
		go func() { done <- server.Handshake() }()
		err = errors.Join(tls.Client(near, application.TLS).Handshake(), <-done)
		if err != nil {
			return
		}
		chain := server.ConnectionState().PeerCertificates
		err = hq.CheckRenewal(chain, "")
		if err != nil {
			return
		}
		var grant pki.Grant
		grant, err = hq.Certify(chain[0], branch.Name(), pki.Serial(chain[0]), pki.RenewedLifetime)
		if err == nil {
			err = application.Accept(grant)
		}
	})
	return err
}

// The fleet's time server is two months fast for a minute, which makes a renewal due. Once the clocks
// are right again, the branch must come back without anybody going to it.
func TestABranchThatRenewedWhileTheFleetsClockWasFastComesBack(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.join("leeds")
	t.Log("the renewal under the wrong clocks:", renewWithBothClocksAt(t, time.Now().AddDate(0, 2, 0), b.path("leeds.pem"), b.path("hq0.pem")))

	b.branch("leeds")
	var err error
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var all *client.Branches
		all, err = b.api[0].Branches(t.Context())
		if err == nil && all.Branches[0].State == client.StateUp {
			return
		} else if err == nil {
			err = fmt.Errorf("leeds is %s, with %v", all.Branches[0].State, all.Branches[0].Warnings)
		}
	}
	t.Fatalf("with every clock right, %v; its certificate starts on %s", err, b.identity("leeds").Certificate().NotBefore.Format(time.DateOnly))
}
