package coordinator

// Key spaces. A selection names its space, so the proof, windows and bounds need to know nothing else of them.

import (
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// mostPersonal is the longest retention of the personal spaces.
const mostPersonal = 30 * 24 * time.Hour

func readSpace(query *httpapi.Query) item.Space {
	of, err := item.ParseSpace(query.Text("of"))
	if err != nil {
		query.Failf("%v", err)
	}
	return of
}

// guardPersonal wraps the route of a question. It comes before any forwarding, since another coordinator does not see the token.
func (n *Node) guardPersonal(handler httpapi.Handler) httpapi.Handler {
	isPersonal := func(name string) bool {
		of, _ := item.ParseSpace(name) // the handler refuses any other name
		return of.Personal()
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		if httpapi.IsForwarded(r) || !slices.ContainsFunc(r.URL.Query()["of"], isPersonal) {
			return handler(w, r)
		}
		if err := n.http.Authorize(r, httpapi.Personal); err != nil {
			return err
		}
		if n.caughtUp.Load() && n.ledger.Settings().PersonalSeconds == 0 {
			// Another coordinator may have turned them on a moment ago.
			if _, err := n.confirm(r.Context()); err != nil {
				return err
			} else if n.ledger.Settings().PersonalSeconds == 0 {
				return errPersonalOff
			}
		}
		return handler(w, r)
	}
}

var errPersonalOff = httpapi.Problemf(http.StatusBadRequest,
	"clients and agents are personal data, which this fleet does not count: 'treetop settings personal=48h' turns that on, and says for how long they are kept")
