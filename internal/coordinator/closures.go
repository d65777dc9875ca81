package coordinator

import (
	"errors"
	"net/http"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// branches describes every branch, with the closure that it is in.
func (n *Node) branches() client.Branches {
	list, now := n.fleet.Branches(), n.config.Now()
	closed := n.ledger.Roster().ClosedThroughout(now, now)
	for i, b := range list.Branches {
		if closure, isClosed := closed[b.Name]; isClosed {
			list.Branches[i].Closed = &closure
		}
	}
	return list
}

func (n *Node) changeClosures(w http.ResponseWriter, r *http.Request) error {
	var request client.ClosureChange
	if err := readJSONUpTo(r, &request, roster.MaxBytes); err != nil {
		return err
	}
	change, err := n.ledger.ChangeClosures(r.Context(), request, n.config.Now())
	switch {
	case errors.Is(err, roster.ErrClosure):
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, roster.ErrTooLarge):
		return httpapi.Problemf(http.StatusRequestEntityTooLarge, "%v; nothing was stored: forget old closures with 'treetop reopen'", err)
	case err != nil:
		return n.unsaved(err)
	}
	n.recordRoster(change, n.http.Caller(r), r.RemoteAddr)
	change.Unwitnessed = n.publish(r.Context())
	return httpapi.WriteJSON(w, change)
}
