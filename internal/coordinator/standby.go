package coordinator

// Coordinators that share etcd mirror each other, and one of them answers for all. Package mirror
// decides which. This file has the questions follow that.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// mostRoutes is how many coordinators a question is taken from before this one keeps it.
	mostRoutes = 3
	// Two coordinators hear a branch for the last time within contactsApart of each other, if it dies.
	contactsApart = 6 * time.Second
	reachEvery    = 100 * time.Millisecond
)

// A reach is how many of the roster's branches the engine can ask.
type reach struct{ reached, of int }

// A standby is the coordinator's part among the others.
type standby struct {
	// peers is nil for a lone coordinator.
	peers *mirror.Group
	// reach is nil until the coordinator is ready. It is measured apart from the beats, which must not wait for the engine.
	reach atomic.Pointer[reach]
}

func (n *Node) openMirror() (err error) {
	if n.shared == nil {
		mirror.RegisterAlone(n.config.Registry)
		return nil
	}
	c := &n.config
	branchHost, _, _ := net.SplitHostPort(c.BranchAddr) // it has been bound
	host, _ := os.Hostname()                            // the folder may have to do
	dir, _ := filepath.Abs(c.Dir)
	n.peers, err = mirror.Open(mirror.Config{
		Addr: cmp.Or(c.CoordinatorAddr, net.JoinHostPort(branchHost, "0")), Advertise: c.Advertise, Name: host + ":" + dir, URL: n.namedURL(),
		Settings: fmt.Sprintf("%q %v %v %s %v", c.Counters, c.Hour, c.Retention, c.Plan, c.Alpha),
		Identity: c.Identity, Update: n.updateShared(), Health: n.health, Views: n.engine.Views(), Logger: n.log, Registerer: c.Registry,
		Answer: func(w http.ResponseWriter, r *http.Request, from mirror.Asker) {
			n.http.ServeForwarded(w, r.WithContext(afterWaiting(r.Context(), from.Waited)), from.Name, from.Admin)
		},
	})
	return err
}

// namedURL is the URL by which people and other coordinators know this one.
func (n *Node) namedURL() string {
	host, _, err := net.SplitHostPort(n.config.Advertise)
	if err != nil {
		host, _ = os.Hostname() // without one the URL stays as it is
	}
	return withHost(n.URL(), host)
}

// withHost puts a host into the URL of a server that listens on all addresses, which nobody could dial.
func withHost(listening, host string) string {
	u, err := url.Parse(listening)
	if err != nil || host == "" || !net.ParseIP(u.Hostname()).IsUnspecified() {
		return listening
	}
	u.Host = net.JoinHostPort(host, u.Port())
	return u.String()
}

func (n *Node) health() mirror.Health {
	h := mirror.Health{Verified: n.ledger.Outdated() == nil && n.ledger.Unverified() == nil}
	if r := n.reach.Load(); r != nil {
		h.Ready, h.Reached, h.Branches = n.awaited() == nil, r.reached, r.of
	}
	return h
}

// measureReach runs until ctx ends.
func (n *Node) measureReach(ctx context.Context) {
	for n.peers != nil && ctx.Err() == nil {
		reached, of := n.engine.Reached()
		n.reach.Store(&reach{reached, of})
		select {
		case <-ctx.Done():
		case <-time.After(reachEvery):
		}
	}
}

// serveHTTP runs until ctx ends. It then hands over to another coordinator, and finishes the questions under way.
func (n *Node) serveHTTP(ctx context.Context) error {
	if n.peers == nil {
		return n.http.Run(ctx)
	}
	drained := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(drained)
		n.peers.StepDown()
		n.peers.Drain()
	})
	err := n.http.Run(ctx)
	if !stop() {
		<-drained
		n.peers.Drain() // for the views of its own last questions
	}
	return err
}

// routed wraps the route of a question, which the active coordinator is to answer.
// If that one fails, falls silent or is cut off, the question goes to the next, and at last is answered here.
func (n *Node) routed(local httpapi.Handler) httpapi.Handler {
	return n.attended(func(w http.ResponseWriter, r *http.Request) error {
		if n.peers == nil {
			return local(w, r)
		} else if httpapi.IsForwarded(r) {
			n.peers.Route() // this one may become active by it
			return local(w, r)
		}
		arrived := time.Now()
		for range mostRoutes {
			route := n.peers.Route()
			served, err := n.tryRoute(w, r.WithContext(afterWaiting(r.Context(), time.Since(arrived))), route, local)
			if served {
				return err
			} else if r.Context().Err() != nil {
				return r.Context().Err()
			} else if route.Lease.Err() == nil {
				break
			}
		}
		n.peers.Route() // the other may have gone by now, and this one is then to be active
		return local(w, r.WithContext(afterWaiting(r.Context(), time.Since(arrived))))
	})
}

// tryRoute gives one coordinator a question, for as long as that one is worth waiting for.
func (n *Node) tryRoute(w http.ResponseWriter, r *http.Request, route mirror.Route, local httpapi.Handler) (served bool, err error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(route.Lease, cancel)()
	if !route.IsLocal() {
		return n.forward(w, r.WithContext(ctx), route)
	}
	err = local(w, r.WithContext(ctx))
	return err == nil || route.Lease.Err() == nil, err
}

type waitedKey struct{}

// afterWaiting notes how long a question has spent at coordinators that did not answer it, if that is worth noting.
func afterWaiting(ctx context.Context, waited time.Duration) context.Context {
	if waited < holdAfter {
		return ctx
	}
	return context.WithValue(ctx, waitedKey{}, waited)
}

// waitedElsewhere returns that time. It does not put off the question's end, and makes it too late for a 429.
func waitedElsewhere(ctx context.Context) time.Duration {
	waited, _ := ctx.Value(waitedKey{}).(time.Duration)
	return waited
}

// forward passes on another coordinator's reply, unless there is none or this one may do better. Nothing is written before all has come.
func (n *Node) forward(w http.ResponseWriter, r *http.Request, route mirror.Route) (served bool, _ error) {
	query, from := r.URL.Query(), mirror.Asker{Name: n.http.Asker(r), Waited: waitedElsewhere(r.Context())}
	if query.Has("plan") || query.Has("alpha") || query.Has("cold") {
		from.Admin = n.http.Authorize(r, httpapi.Admin) == nil
	}
	isCurrent := n.confirmMeanwhile(r.Context())
	// Only a ranking bounds a missing branch.
	ranks := r.URL.Path == "/v1/top"
	if ranks && route.GiveHeads(r.Context()) != nil {
		return false, nil
	}
	reply, err := route.Forward(r.Context(), r.URL.RequestURI(), from)
	if err != nil {
		return false, nil
	}
	defer reply.Body.Close()
	// Any other refusal may be the other's own trouble, or has to name this coordinator's socket.
	if reply.StatusCode != http.StatusOK && reply.StatusCode != http.StatusTooManyRequests || reply.ContentLength < 0 {
		return false, nil
	}
	if err := engine.Reserve(r.Context(), int(reply.ContentLength)); err != nil {
		return r.Context().Err() == nil, err
	}
	body := make([]byte, reply.ContentLength)
	if _, err := io.ReadFull(reply.Body, body); err != nil || n.mayDoBetter(body) {
		return false, nil
	}
	if reply.StatusCode == http.StatusOK && (!isCurrent() || ranks && route.TakeHeads(r.Context()) != nil) {
		return false, nil
	}
	httpapi.Relay(w, reply, body)
	return true, nil
}

// confirmMeanwhile has the store read while another coordinator answers. Only that shows that a rotation has not shut the other out.
func (n *Node) confirmMeanwhile(ctx context.Context) (isCurrent func() bool) {
	current := make(chan bool, 1)
	go func() {
		var doubt *client.Unverified
		footing, err := n.begin(ctx)
		if err == nil {
			doubt, err = footing.Confirm(ctx)
		}
		current <- doubt == nil && err == nil
	}()
	return func() bool { return <-current }
}

// mayDoBetter reports whether another coordinator's answer is unverified, or lacks more branches than this one's would.
// One that is unverified is never passed on, since it may count a branch that this coordinator knows to be revoked.
func (n *Node) mayDoBetter(body []byte) bool {
	var answer turnout
	if !bytes.Contains(body, []byte(`"status":"incomplete"`)) || json.Unmarshal(body, &answer) != nil {
		return false
	}
	return n.mayOutdo(answer) || slices.ContainsFunc(answer.Points, n.mayOutdo)
}

// A turnout is what any kind of answer says of its branches. A history has one for each point.
type turnout struct {
	Unverified *client.Unverified
	Missing    []client.Missing
	Snapshots  map[string]struct{}
	Points     []turnout
}

func (n *Node) mayOutdo(answer turnout) bool {
	own := n.health()
	if answer.Unverified != nil || !own.Ready || !own.Verified {
		return answer.Unverified != nil
	}
	lastContacts := map[string]time.Time{}
	for _, m := range answer.Missing {
		delete(answer.Snapshots, m.Branch)
		if m.Reason == client.Unreachable || m.Reason == client.Late {
			lastContacts[m.Branch] = *cmp.Or(m.LastContact, new(time.Time))
		}
	}
	if len(lastContacts) == 0 {
		return false
	}
	// To lose most branches at once is more likely the other's trouble than theirs.
	cutOff, gained := 2*len(lastContacts) > own.Branches, 0
	for _, b := range n.fleet.Branches().Branches {
		theirs, unreached := lastContacts[b.Name]
		if _, answered := answer.Snapshots[b.Name]; answered && b.State == client.StateDown {
			gained--
		} else if unreached && b.State == client.StateUp && (cutOff || b.LastContact != nil && b.LastContact.Sub(theirs) > contactsApart) {
			gained++
		}
	}
	return gained > 0
}

// underway is the reply to GET /v1/questions.
type underway struct {
	Questions []client.Progress `json:"questions"`
}

// underwayElsewhere returns the questions under way at the active coordinator, if that is another and says so in time.
func (n *Node) underwayElsewhere(r *http.Request) []client.Progress {
	if n.peers == nil || httpapi.IsForwarded(r) {
		return nil
	}
	route, found := n.peers.ToActive()
	if !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	reply, err := route.Forward(ctx, r.URL.Path, mirror.Asker{Name: n.http.Asker(r)})
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	var theirs underway
	_ = json.NewDecoder(reply.Body).Decode(&theirs) // progress is only shown
	return theirs.Questions
}

var errMirroring = httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator is still fetching the views of the active one: ask another, or again in a moment")

// awaitMirror gives a coordinator that has started a moment to find the others.
func (n *Node) awaitMirror() error {
	for limit := time.Now().Add(probePatience); n.peers != nil && (n.reach.Load() == nil || !n.peers.IsPrepared()); time.Sleep(probePatience / 10) {
		if time.Now().After(limit) {
			return errMirroring
		}
	}
	return nil
}

func (n *Node) serveCoordinators(w http.ResponseWriter, _ *http.Request) error {
	if n.peers != nil {
		return httpapi.WriteJSON(w, client.Coordinators{Coordinators: n.peers.Status()})
	}
	self := client.Coordinator{URL: n.namedURL(), Role: client.RoleActive, Self: true}
	if n.awaited() == nil {
		self.Reached, _ = n.engine.Reached()
	}
	return httpapi.WriteJSON(w, client.Coordinators{Coordinators: []client.Coordinator{self}})
}
