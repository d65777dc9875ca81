// Package mirror joins the coordinators that share a store, so that one of them asks the branches
// and any other can take its place at once.
//
// Each lists its address in the store (directory.go), and dials the others over mutual TLS. From
// each it takes a stream of beats and a stream of views (follow.go). The beats decide who answers a
// question (role.go), and the others forward theirs (forward.go, heads.go). No answer rests on the roles:
// two that are both active are both right, and one that hears nobody answers by itself.
package mirror

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
)

const (
	// A coordinator sends a beat every beatEvery. It counts as gone when its connection ends, or after silentAfter without one.
	// A busy host can stand still for 0.6 s, and a change of roles in a rush costs more than that (journal 3710).
	beatEvery, silentAfter = 50 * time.Millisecond, 700 * time.Millisecond
	// One that has itself stood still for stillAfter takes nobody for gone until it has had catchUp to read their beats.
	stillAfter, catchUp = 150 * time.Millisecond, 300 * time.Millisecond
	// A connection that has brought nothing for hangUpAfter is dialled anew.
	hangUpAfter = 10 * time.Second
	// A start waits up to lookPatience to hear the others, and up to mirrorPatience for the active one's views.
	lookPatience, mirrorPatience = time.Second, 30 * time.Second
	// drainPatience is how long a stop waits for others to read its replies.
	drainPatience = 10 * time.Second
)

// Views are what a coordinator has learned. The Group passes them on without looking inside.
type Views interface {
	// Wanted returns what another's Sender is to be told.
	Wanted() string
	// Sender returns a function that gives the next view to write, or nil if there is none just now.
	Sender(wanted string) (next func() (write func(io.Writer) error), err error)
	// Adopt reads one view.
	Adopt(*bufio.Reader) error
	// HeadsFor returns what writes the heads that have changed since some number, or nil, and the number to give next time.
	HeadsFor(peer string, since uint64) (write func(io.Writer) error, upTo uint64)
	// AdoptHeads takes what a peer's HeadsFor has written, and SaveHeads waits until that is on the disk.
	AdoptHeads(peer string, heads []byte) error
	SaveHeads(context.Context) error
	// SetStandby says whether another coordinator is active.
	SetStandby(bool)
}

// Config sets up a Group.
type Config struct {
	// Addr is the TCP address to listen on. The others are told to dial Advertise, or else the address that it gets.
	Addr, Advertise string
	// Name stays the same when this coordinator starts again. URL is where it takes questions.
	Name, URL string
	// Settings are those that shape an answer.
	Settings string
	Identity *pki.Identity
	// Update replaces a record of the shared store.
	Update func(ctx context.Context, key string, change func(old []byte) ([]byte, error)) error
	// Health is called for each beat.
	Health func() Health
	Views  Views
	// Answer serves what another coordinator has sent with Route.Forward.
	Answer     http.HandlerFunc
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Group is one coordinator's part among the others. It is safe for concurrent use.
type Group struct {
	config   Config
	id       string
	listener *listener
	http     *http.Client
	metrics  metrics

	// mu guards the rest, and each peer's state.
	mu    sync.Mutex
	role  role
	peers map[string]*peer
	// changed is closed and replaced when this coordinator's beat has news.
	changed chan struct{}
	// own ends when this coordinator is cut off or still starting, and hears another that can take its questions.
	own lease
	// It began to run at began. Listed means that the store has been read since, or has failed.
	began  time.Time
	listed bool
	// ticked is when it last looked for silence, and resumed when it last ran again after standing still.
	ticked, resumed time.Time
	// answering counts the forwarded questions under way here.
	answering int
	// logged is the ID of the active coordinator as the log has it.
	logged string
}

// A lease lasts while a coordinator is worth waiting for.
type lease struct {
	context.Context
	end context.CancelFunc
}

// keep ends the lease, or renews one that has ended.
func (l *lease) keep(worthIt bool) {
	if l.Context == nil || worthIt && l.Err() != nil {
		l.Context, l.end = context.WithCancel(context.Background())
	}
	if !worthIt {
		l.end()
	}
}

// Open binds the address. Run or Close must follow.
func Open(config Config) (*Group, error) {
	tcp, err := net.Listen("tcp", config.Addr)
	if err != nil {
		return nil, fmt.Errorf("--listen-coordinators: %w", err)
	}
	g := &Group{config: config, id: rand.Text(), peers: map[string]*peer{}, changed: make(chan struct{})}
	g.listener = newListener(tcp, config.Identity.PeerTLS())
	g.http = &http.Client{Transport: &http.Transport{DialTLSContext: g.dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true}}
	g.role.self = beat{ID: g.id, URL: config.URL, Settings: config.Settings}
	g.own.keep(true)
	g.metrics = newMetrics(g)
	return g, nil
}

// Close frees the address.
func (g *Group) Close() { _ = g.listener.Close() }

// Run serves and follows the other coordinators until ctx ends.
func (g *Group) Run(ctx context.Context) {
	g.locked(func(now time.Time) { g.began, g.ticked = now, now })
	routes := http.NewServeMux()
	routes.HandleFunc("GET /beats", g.sendBeats)
	routes.HandleFunc("GET /views", g.sendViews)
	routes.HandleFunc("POST /heads", g.serveTrade)
	routes.HandleFunc("GET /v1/", g.answer)
	routes.HandleFunc("POST /v1/", g.answer)
	server := &http.Server{
		ReadHeaderTimeout: hangUpAfter, IdleTimeout: 2 * time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// An address in the store may have passed to another coordinator.
			if r.Host != g.id {
				http.Error(w, "this is another coordinator", http.StatusMisdirectedRequest)
				return
			}
			routes.ServeHTTP(w, r)
		}),
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer g.http.CloseIdleConnections()
	defer server.Close()
	running.Go(func() { _ = server.Serve(g.listener) }) // it returns only once it is closed
	running.Go(func() { g.followDirectory(ctx) })
	ticker, authority, standby := time.NewTicker(beatEvery), g.config.Identity.Authority(), false
	defer ticker.Stop()
	renewed := g.config.Identity.Changed()
	for {
		health, wasStandby := g.config.Health(), standby
		g.locked(func(now time.Time) {
			if health.Changes != g.role.self.Changes {
				g.beatNow()
			}
			g.role.self.Health = health
			g.review(now)
			g.ticked, standby = now, !g.role.self.Active && g.role.activeOther() != nil
		})
		if standby != wasStandby {
			g.config.Views.SetStandby(standby)
		}
		select {
		case <-ticker.C:
		case <-renewed:
			// A connection from before a rotation may be a thief's.
			renewed = g.config.Identity.Changed()
			if now := g.config.Identity.Authority(); now != authority {
				authority = now
				g.listener.hangUp()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (g *Group) locked(f func(now time.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f(time.Now())
}

// review brings the role up to date with who is heard. It is called with mu.
func (g *Group) review(now time.Time) {
	// While this process stood still it could hear nobody.
	if now.Sub(g.ticked) > stillAfter {
		g.resumed = now
	}
	g.role.heard = g.role.heard[:0]
	for _, p := range g.peers {
		p.alive = p.beat != nil && (now.Sub(p.heard) < silentAfter || p.alive && now.Sub(g.resumed) < catchUp)
		if p.alive && p.beat.Settings == g.config.Settings {
			g.role.heard = append(g.role.heard, p.beat)
		}
	}
	g.role.review(now)
	for _, p := range g.peers {
		p.lease.keep(p.alive && !(g.role.self.canServe() && (!p.beat.Verified || p.beat.isCutOff(&g.role.self))))
	}
	outdone := g.role.isCutOff() || !g.role.self.Ready && g.role.bestOther() != nil
	g.own.keep(!outdone || !g.role.self.Verified || !g.hasLooked(now))
	g.announce()
}

// announce tells the others and the log if another coordinator is active than before. It is called with mu.
func (g *Group) announce() {
	active := g.role.activeOther()
	if g.role.self.Active {
		active = &g.role.self
	} else if active == nil {
		active = new(beat)
	}
	if active.ID == g.logged {
		return
	}
	g.logged = active.ID
	g.beatNow()
	switch active.ID {
	case g.id:
		g.metrics.takeovers.Inc()
		g.config.Logger.Info("this coordinator is now the active one")
	case "":
		g.config.Logger.Info("no coordinator is active: the next that is asked will be")
	default:
		g.config.Logger.Info("this coordinator is now a standby", "active", active.URL)
	}
}

// beatNow has the next beat sent at once. It is called with mu.
func (g *Group) beatNow() {
	close(g.changed)
	g.changed = make(chan struct{})
}

// MostChanges returns the highest Changes among the other coordinators that are heard.
func (g *Group) MostChanges() (most uint64) {
	g.locked(func(time.Time) {
		for _, p := range g.peers {
			if p.beat != nil {
				most = max(most, p.beat.Changes)
			}
		}
	})
	return most
}

// hasLooked reports whether a coordinator that has started has had its chance to hear the others. It is called with mu.
func (g *Group) hasLooked(now time.Time) bool {
	looked := g.listed
	for _, p := range g.peers {
		looked = looked && p.tried
	}
	return looked || !g.began.IsZero() && now.Sub(g.began) > lookPatience
}

// IsPrepared reports whether a coordinator that has started has the active one's views, or has waited long enough for them.
// An upgrade that waits for this before it stops the next coordinator loses none.
func (g *Group) IsPrepared() (prepared bool) {
	g.locked(func(now time.Time) {
		prepared = g.hasLooked(now)
		if active := g.role.activeOther(); active != nil && !g.role.self.Active && now.Sub(g.began) < mirrorPatience {
			p := g.peers[active.ID]
			prepared = prepared && p != nil && (!p.current.IsZero() || p.unreadable)
		}
	})
	return prepared
}

// StepDown has the others take all new questions.
func (g *Group) StepDown() {
	g.locked(func(now time.Time) {
		g.role.self.Stopping = true
		g.review(now)
	})
}

// Drain follows StepDown. It waits for the requests that others have forwarded, and gives the last views time to leave.
func (g *Group) Drain() {
	for limit, quiet := time.Now().Add(drainPatience), 0; quiet < 3 && time.Now().Before(limit); time.Sleep(beatEvery) {
		g.locked(func(time.Time) {
			quiet++
			if g.answering > 0 {
				quiet = 0
			} else if len(g.role.heard) == 0 {
				quiet = 3
			}
		})
	}
}

// Status describes this coordinator and the others that it has heard.
func (g *Group) Status() (all []client.Coordinator) {
	describe := func(b *beat) client.Coordinator {
		c := client.Coordinator{URL: b.URL, Role: client.RoleStandby, Reached: b.Reached}
		if b.Active {
			c.Role = client.RoleActive
		}
		return c
	}
	g.locked(func(now time.Time) {
		self := describe(&g.role.self)
		self.Self = true
		all = append(all, self)
		for _, p := range g.sortedPeers() {
			c := client.Coordinator{URL: p.entry.URL, Role: client.RoleUnreachable}
			if p.alive {
				c = describe(p.beat)
			}
			if !p.current.IsZero() {
				c.MirrorAgeSeconds = new(now.Sub(p.current).Seconds())
			}
			all = append(all, c)
		}
	})
	return all
}
