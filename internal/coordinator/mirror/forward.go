package mirror

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// An Asker is whose question is forwarded. The coordinator that was asked has checked the token, and the other takes its word.
type Asker struct {
	// Name is that of the token or the person, or else the address.
	Name string
	// Admin means that the question needs that right, and has it.
	Admin bool
	// Waited is how long the question has spent at coordinators that did not answer it.
	Waited time.Duration
}

const askerHeader, adminHeader, waitedHeader = "Treetop-Asker", "Treetop-Admin", "Treetop-Waited"

// A Route says who is to answer one question.
type Route struct {
	// Lease ends when that coordinator is no longer worth waiting for: it has gone silent, or is cut off from the branches.
	Lease context.Context
	group *Group
	// to is nil for this coordinator.
	to *peer
}

// Route decides who answers a question that has just come. If that is this coordinator, it becomes the active one if it can.
func (g *Group) Route() (route Route) {
	g.locked(func(now time.Time) {
		g.review(now)
		route = Route{Lease: g.own.Context, group: g}
		if !g.hasLooked(now) {
			return
		}
		if b := g.role.route(now); b != nil {
			route.to = g.peers[b.ID]
			route.Lease = route.to.lease.Context
		}
		g.announce()
	})
	return route
}

// HasUpkeep reports whether this coordinator is to fetch what nobody has asked for: the active one, or else the one that reaches most branches.
func (g *Group) HasUpkeep() (has bool) {
	g.locked(func(now time.Time) {
		g.review(now)
		has = !g.hasLooked(now) || g.role.hasUpkeep(now)
		g.announce()
	})
	return has
}

// ToActive returns the route to the active coordinator, if that is another. It changes no role.
func (g *Group) ToActive() (route Route, found bool) {
	g.locked(func(time.Time) {
		if b := g.role.activeOther(); b != nil && !g.role.self.Active {
			route, found = Route{g.peers[b.ID].lease.Context, g, g.peers[b.ID]}, true
		}
	})
	return route, found
}

// IsLocal reports whether this coordinator is to answer.
func (r Route) IsLocal() bool { return r.to == nil }

// Forward sends a question to the other coordinator. The caller closes the reply.
func (r Route) Forward(ctx context.Context, pathAndQuery string, from Asker) (*http.Response, error) {
	path, query, _ := strings.Cut(pathAndQuery, "?")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, urlOf(r.to, path), nil)
	if err != nil {
		return nil, err
	}
	// The query travels as the guards have read it. Parsed as part of a URL, it would end at a #.
	request.URL.RawQuery = query
	request.Header.Set(askerHeader, url.QueryEscape(from.Name))
	request.Header.Set(waitedHeader, from.Waited.String())
	if from.Admin {
		request.Header.Set(adminHeader, "true")
	}
	r.group.metrics.forwarded.Inc()
	return r.group.http.Do(request)
}

// serving keeps a stop waiting until done is called.
func (g *Group) serving() (done func()) {
	g.locked(func(time.Time) { g.answering++ })
	return func() { g.locked(func(time.Time) { g.answering-- }) }
}

// answer serves a forwarded request. It is never passed on again, so no question can go round.
func (g *Group) answer(w http.ResponseWriter, r *http.Request) {
	defer g.serving()()
	name, _ := url.QueryUnescape(r.Header.Get(askerHeader)) // Forward has written both
	waited, _ := time.ParseDuration(r.Header.Get(waitedHeader))
	w.Header().Set(client.AnsweredByHeader, g.config.URL)
	g.config.Answer(w, r, Asker{Name: name, Admin: r.Header.Get(adminHeader) != "", Waited: waited})
}
