package coordinator

// Coordinators that share etcd mirror each other, and one of them answers for all. Package mirror
// decides which. Package question has the questions follow that.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const reachEvery = 100 * time.Millisecond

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
		Settings: fmt.Sprintf("%q %v %v %s %v %s", c.Counters, c.Hour, c.Retention, c.Plan, c.Alpha, question.Format()),
		Identity: c.Identity, Update: n.updateShared(), Health: n.health, Views: n.engine.Views(), Logger: n.log, Registerer: c.Registry,
		Answer: n.http.ServeForwarded,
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
	h := mirror.Health{Verified: n.ledger.Outdated() == nil && n.ledger.Unverified() == nil, Changes: n.ledger.Changes()}
	if r := n.reach.Load(); r != nil {
		h.Ready, h.Reached, h.Branches = n.questions.IsReady(), r.reached, r.of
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
		n.questions.Finish()
		n.peers.Drain()
	})
	err := n.http.Run(ctx)
	if !stop() {
		<-drained
		n.peers.Drain() // for the views of its own last questions
	}
	return err
}

// underway is the reply to GET /v1/questions.
type underway struct {
	Questions []client.Progress `json:"questions"`
}

// underwayElsewhere returns the questions under way at the active coordinator, if that is another and says so in time.
func (n *Node) underwayElsewhere(r *http.Request) []client.Progress {
	if n.peers == nil {
		return nil
	}
	route, found := n.peers.ToActive()
	if !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	reply, err := route.Forward(ctx, r.URL.Path, nil)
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
	if n.questions.IsReady() {
		self.Reached, _ = n.engine.Reached()
	}
	return httpapi.WriteJSON(w, client.Coordinators{Coordinators: []client.Coordinator{self}})
}
