package coordinator

// These are for the routes that show or change the fleet's state. Package question has those that ask the branches.

import (
	"context"
	"crypto/x509"
	"net/http"

	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// current wraps a route that shows the roster, the revocations or the invitations. Its reply has no way to say that it is unverified.
func (n *Node) current(handler httpapi.Handler) httpapi.Handler {
	return n.plain(func(w http.ResponseWriter, r *http.Request) error {
		if err := n.questions.AwaitReady(r.Context(), question.StartPatience); err != nil {
			return err
		}
		unread := n.ledger.Refresh(r.Context())
		if err := n.ledger.Outdated(); err != nil {
			return question.Outdated(err)
		} else if unread != nil {
			return httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator cannot read the fleet's store: ask another, or see that etcd is up")
		}
		return handler(w, r)
	})
}

// publish puts a change that this coordinator has stored in force, and leaves its stamp with the branches. It reports whether none has taken that.
func (n *Node) publish(ctx context.Context) (unwitnessed bool) {
	n.questions.Enforce()
	return !n.fleet.Publish(ctx)
}

// answerApplication has the branches witness a join, and any revocation that it makes, before it is confirmed.
func (n *Node) answerApplication(ctx context.Context, from string, chain []*x509.Certificate, body []byte) (reply []byte, granted bool) {
	before := n.questions.Rules()
	reply, granted = n.desk.Answer(ctx, from, chain, body)
	if granted && n.questions.Rules() != before {
		n.publish(ctx)
	}
	return reply, granted
}
