package coordinator

import (
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/console"
	"github.com/fernway/treetop/internal/httpapi"
)

func (n *Node) addRoutes() {
	s := n.http
	s.Handle("GET /readyz", httpapi.Public, n.serveReady)
	s.Mount("GET /{$}", httpapi.Public, console.Handler())
	s.Mount("GET /static/", httpapi.Public, console.Handler())

	s.Handle("GET /v1/top", httpapi.Ask, n.serveTop)
	s.Handle("GET /v1/item", httpapi.Ask, n.serveItem)
	s.Handle("GET /v1/fleet", httpapi.Ask, n.plain(n.serveFleet))
	s.Handle("GET /v1/branches", httpapi.Ask, n.plain(n.serveBranches))
	s.Handle("GET /v1/questions", httpapi.Ask, n.plain(n.serveQuestions))
	s.Handle("GET /v1/roster", httpapi.Ask, n.plain(n.serveRoster))

	s.Handle("PUT /v1/roster", httpapi.Admin, n.plain(n.changeRoster))
	s.Handle("POST /v1/branches/{name}/accept-loss", httpapi.Admin, n.plain(n.acceptLoss))
	s.Handle("GET /v1/revocations", httpapi.Admin, n.plain(n.serveRevocations))
	s.Handle("POST /v1/revocations", httpapi.Admin, n.plain(n.revoke))

	s.Debug("marks", "how far each branch is known to have got", func() any { return n.ledger.Marks() })
}

// plain wraps a route that takes no parameters and needs only the ledger.
func (n *Node) plain(handler httpapi.Handler) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := httpapi.ParseQuery(r).Err(); err != nil {
			return err
		}
		if !n.caughtUp.Load() {
			return n.unready()
		}
		return handler(w, r)
	}
}

// unready says why questions cannot be answered yet, or returns nil.
func (n *Node) unready() error {
	if !n.caughtUp.Load() {
		return httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator has not caught up with its store: ask another, or see that etcd is up")
	}
	select {
	case <-n.fleet.Settled():
		return nil
	default:
		return httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator has just started and branches are still connecting: ask another, or again in a moment")
	}
}

func (n *Node) serveReady(w http.ResponseWriter, _ *http.Request) error {
	if err := n.unready(); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, map[string]string{"status": "ready"})
}

func (n *Node) serveFleet(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, client.Fleet{
		Counters:         n.config.Counters,
		HourSeconds:      int64(n.config.Hour / time.Second),
		RetentionSeconds: int64(n.config.Retention / time.Second),
		Labels:           n.ledger.Roster().Values(),
		Version:          n.config.Build,
	})
}

func (n *Node) serveBranches(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, n.fleet.Branches())
}

func (n *Node) serveQuestions(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, map[string]any{"questions": append([]client.Progress{}, n.engine.Underway()...)})
}
