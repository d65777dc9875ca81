//go:build e2e

package e2e

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
)

// During an upgrade every branch of an older protocol dials like this. The advice for
// certificate_refused is to renew the identity, which would not help.
func TestABranchOfAnOlderProtocolIsNotSaidToHaveABadCertificate(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	c.awaitRoster("b1", "b2")
	config := must(must(pki.Load(r.authority.Path("b1")))(t).ClientTLS())(t)
	config.NextProtos = []string{"treetop/1"}
	socket := must(net.ListenPacket("udp", "127.0.0.1:0"))(t)
	defer socket.Close()
	if conn, err := quic.Dial(t.Context(), socket, must(net.ResolveUDPAddr("udp", r.addrs[0]))(t), config, nil); err == nil {
		defer conn.CloseWithError(0, "")
	}
	var warnings []client.Warning
	r.eventually(func() error {
		warnings = must(c.api.Branches(t.Context()))(t).Branches[0].Warnings
		if len(warnings) == 0 {
			return errors.New("b1 has no warning")
		}
		return nil
	})
	if warnings[0].Code != "settings_differ" {
		t.Errorf("the warning is %+v", warnings[0])
	}
	// It has been heard, so no answer may leave it out as closed.
	r.branch("b2")
	c.await("b2", client.StateUp)
	c.closeBranch("b1", time.Now().Add(-24*time.Hour), time.Time{})
	c.wantClosed("last=10m", "incomplete b1:unreachable", "", "")
}
