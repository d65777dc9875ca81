//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A beatlessCoordinator speaks the packets of docs/internals/link.md to one branch. It makes calls, and never sends a beat.
type beatlessCoordinator struct {
	*testing.T
	transport          *quic.Transport
	branch             net.Addr
	id                 []byte
	ours, theirs       cipher.AEAD
	sent, heard, calls uint32
}

func acceptWithoutBeats(t *testing.T, transport *quic.Transport, listener *quic.Listener) *beatlessCoordinator {
	conn := must(listener.Accept(t.Context()))(t)
	state := conn.ConnectionState().TLS
	secret := must(state.ExportKeyingMaterial("EXPERIMENTAL treetop link", nil, 72))(t)
	aead := func(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key))(t)))(t) }
	return &beatlessCoordinator{T: t, transport: transport, branch: conn.RemoteAddr(), id: secret[1:8], ours: aead(secret[8:40]), theirs: aead(secret[40:])}
}

// reads asks for the branch's leaders twice a second, and reports whether a key is among them within three seconds.
func (c *beatlessCoordinator) reads(key string) bool {
	request, _, err := wire.NewCaller(0).Ask(&wire.Request{Body: &wire.Request_Reads{Reads: &wire.Reads{
		Take: true, Reads: []*wire.Read{{Pin: 1, Ask: &wire.Ask{Leaders: 10, WholeKeys: true}}},
	}}})
	if err != nil {
		c.Fatal(err)
	}
	for range 6 {
		const tracked, wholeMessage = 5, 1
		c.sent, c.calls = c.sent+1, c.calls+1
		header := binary.BigEndian.AppendUint32(append([]byte{tracked}, c.id...), c.sent)
		body := append(binary.AppendUvarint(nil, uint64(c.heard)), 0, 0, 0, 0, wholeMessage)
		body = append(append(binary.AppendUvarint(body, uint64(c.calls)), 0), request...)
		must(c.transport.WriteTo(append(header, c.ours.Seal(nil, header, body, nil)...), c.branch))(c)

		ctx, cancel := context.WithTimeout(c.Context(), 500*time.Millisecond)
		defer cancel()
		for packet := make([]byte, 1500); ctx.Err() == nil; {
			n, _, _ := c.transport.ReadNonQUICPacket(ctx, packet)
			if n < 28 {
				continue
			}
			body, err := c.theirs.Open(nil, packet[:12], packet[12:n], nil)
			if err == nil && packet[0] >= tracked {
				c.heard = max(c.heard, binary.BigEndian.Uint32(packet[8:]))
			}
			if bytes.Contains(body, []byte(key)) {
				return true
			}
		}
	}
	return false
}

// After a rotation a branch "drops every coordinator that is still under" its old authority, says docs/reference/security.md.
// One of this branch's two addresses has led it to a thief, once.
func TestARotationDropsAThiefWhoNeverSentABeat(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.check(os.WriteFile(r.path("stolen.pem"), must(os.ReadFile(r.authority.Path(pki.Coordinator)))(t), 0o600))
	stolen := must(must(pki.Load(r.path("stolen.pem")))(t).ServerTLS())(t)
	stolen.NextProtos = []string{"treetop/7"}
	socket := must(net.ListenPacket("udp", "127.0.0.1:0"))(t)
	defer socket.Close()
	transport := &quic.Transport{Conn: socket}
	defer transport.Close()
	listener := must(transport.Listen(stolen, &quic.Config{KeepAlivePeriod: time.Second}))(t)

	c := r.coordinator(0)
	b := r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.addrs[0], socket.LocalAddr().String()} })
	thief := acceptWithoutBeats(t, transport, listener)
	// From now on that address answers nobody new, so the branch's renewal does not wait for it.
	r.check(listener.Close())
	b.send("p", 1, "/before", 1)
	c.await("b1", client.StateUp)
	t.Log("the thief reads the branch before the rotation:", thief.reads("/before"))

	must(pki.Rotate(r.path("pki"), true))(t)
	authority := must(pki.Load(r.authority.Path(pki.Coordinator)))(t).Authority()
	r.eventually(func() error {
		thief.reads("/before")
		if must(pki.Load(r.authority.Path("b1")))(t).Authority() != authority || summary(c.top("")) != "exact /before=1" {
			return errors.New("the branch has not moved to the new authority")
		}
		return nil
	})
	thief.reads("a key that nobody has, so that some seconds pass")

	b.send("p", 2, "/after-the-rotation", 2)
	if thief.reads("/after-the-rotation") {
		t.Error("the branch has moved to the new authority and is up, yet the holder of the old coordinator.pem still reads its new counts")
	}
}
