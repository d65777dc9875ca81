package link

// A branch keeps a stamp, by which it can show a coordinator that its roster has gone back in time
// (docs/internals/fleet-state.md). Such a coordinator may refuse that very branch, or not even verify its
// certificate. So the stamp goes in the hello of every dial, before either end has checked anything.
//
// It travels as extra names in TLS's list of protocols, and fits in the padding of the hello's two
// packets. It is sealed under the fleet's secret, so a stranger can neither read one nor have the
// coordinator check one. A refusal may bring a newer stamp, which makes the branch a witness of its
// own removal or revocation.

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

const (
	// stampPrefix starts each name that holds a piece of the stamp, and successorPrefix each with a piece of an authority's certificate.
	stampPrefix, successorPrefix = "stamp/", "successor/"
	maxProtocolName              = 255
	// newerStamp follows the reason of a refusal, and is followed by a stamp in base64.
	newerStamp = "\nstamp: "
)

// A Witness keeps a branch's stamp.
type Witness interface {
	// Stamp is empty if the branch has none.
	Stamp() []byte
	// Replace does nothing if the stamp is no longer old.
	Replace(old, newer []byte)
	// Successor returns the certificate of the authority that has replaced the named one, if a coordinator has served under that or a later one.
	Successor(authority string) []byte
}

// showStamp adds the branch's stamp to the hello of a dial, and returns it. A coordinator that has missed a rotation is shown that too.
func (t *target) showStamp(config *tls.Config) (shown []byte) {
	if t.config.Witness == nil {
		return nil
	}
	shown = t.config.Witness.Stamp()
	t.addToHello(config, stampPrefix, shown)
	if t.strangeAuthority != "" {
		successor := t.config.Identity.Successors()[t.strangeAuthority]
		if successor == nil {
			successor = t.config.Witness.Successor(t.strangeAuthority)
		}
		t.addToHello(config, successorPrefix, successor)
	}
	return shown
}

func (t *target) addToHello(config *tls.Config, prefix string, message []byte) {
	if len(message) == 0 {
		return
	}
	config.NextProtos = slices.Clone(config.NextProtos)
	for piece := range slices.Chunk(t.mux.envelopes.seal(0, message, 0, []byte(prefix)), maxProtocolName-len(prefix)) {
		config.NextProtos = append(config.NextProtos, prefix+string(piece))
	}
}

func (l *Listener) findInHello(hello *tls.ClientHelloInfo, prefix string) (message []byte, genuine bool) {
	var sealed []byte
	for _, name := range hello.SupportedProtos {
		if piece, ok := strings.CutPrefix(name, prefix); ok {
			sealed = append(sealed, piece...)
		}
	}
	_, message, genuine = l.mux.envelopes.open(sealed, []byte(prefix))
	return message, genuine
}

// hearStamp passes on the stamp in a hello, and keeps any newer one in case of a refusal.
func (l *Listener) hearStamp(hello *tls.ClientHelloInfo) {
	if successor, genuine := l.findInHello(hello, successorPrefix); genuine {
		l.config.Identity.ShowSuccessor(successor)
	}
	if stamp, genuine := l.findInHello(hello, stampPrefix); genuine && l.config.Witness != nil {
		slot := slotIn(hello.Context())
		slot.newerStamp = l.config.Witness(stamp, slot.peer.String())
	}
}

// refuse ends a handshake with a reason, and with any stamp that should replace the branch's.
func (l *Listener) refuse(q *quic.Conn, cert *x509.Certificate, why error) {
	reason := why.Error()
	if stamp := slotOf(q).newerStamp; stamp != nil {
		if l.config.RefusalStamp != nil {
			stamp = l.config.RefusalStamp(stamp, cert)
		}
		reason += newerStamp + base64.StdEncoding.EncodeToString(stamp)
	}
	q.CloseWithError(protocol.CodeRefused, reason)
}

// takeStamp keeps the stamp that a refusal has brought, and returns the dial's error without it.
// QUIC carries such a refusal only after the handshake, so it is from a verified coordinator.
func (t *target) takeStamp(shown []byte, err error) error {
	e, ok := errors.AsType[*quic.ApplicationError](err)
	if !ok || !e.Remote || e.ErrorCode != protocol.CodeRefused || shown == nil {
		return err
	}
	reason, text, found := strings.Cut(e.ErrorMessage, newerStamp)
	if newer, err := base64.StdEncoding.DecodeString(text); found && err == nil {
		t.config.Witness.Replace(shown, newer)
	}
	return &quic.ApplicationError{Remote: true, ErrorCode: e.ErrorCode, ErrorMessage: reason}
}
