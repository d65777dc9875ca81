// Package fleet is a coordinator's live picture of its branches: who is
// connected, how far each has got, and whether its snapshots may be counted.
//
// One rule keeps a branch that has lost data out of exact answers. Everything in
// a branch's mark was seen in an earlier snapshot, by this coordinator or another,
// so it had been acknowledged before the mark was read. A snapshot pinned after
// that must cover the mark. Each call therefore reads the mark first, and each reply
// is checked against the mark of that moment. The rule needs no clocks, and it does
// not matter in what order replies or other coordinators' marks arrive.
//
// A branch that fails the test is told what it owes, and keeps that on its own
// disk, so it is then behind at every coordinator, even one that has no marks.
package fleet

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/machine"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Config sets up a Fleet.
type Config struct {
	// Addr is the UDP address that branches dial.
	Addr     string
	Identity *pki.Identity
	// Ledger must be loaded before Run.
	Ledger *roster.Ledger
	// MayBeOld reports whether the ledger's store may have gone back in time. The fleet then settles
	// only after 25 s, or once a branch has shown that it has. It may be nil.
	MayBeOld func() bool
	// Note is the file in which this coordinator keeps a stamp, or "" for none. Store is the absolute path of its fleet.db.
	Note, Store string
	// Hello holds the settings that every branch must share.
	Hello *wire.Hello
	// Applications answers the requests of branches for certificates. It may be nil.
	Applications link.ApplicationHandler
	// Share is the part of each link to take; 0 means link.DefaultShare.
	Share float64
	// PortPackets, PortKbps and Memory are as in link.ListenConfig, but see Port for the default.
	PortPackets, PortKbps, Memory int
	// Now is the wall clock, by which branches are told the time; nil means time.Now.
	Now func() time.Time
	// Uptime shows how far that has been set; nil means uptime.Now. ClockFile keeps that over a boot, unless it is "".
	ClockFile  string
	Uptime     func() uptime.Reading
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Fleet accepts the connections of branches and keeps track of them.
type Fleet struct {
	// onceNotFed has the name of each branch that has ever been NotFed. Every answer asks that of all its branches.
	onceNotFed sync.Map
	// shownTags has the tag of each revoked machine's stamp that has been shown.
	shownTags sync.Map

	config Config
	ledger *roster.Ledger
	log    *slog.Logger
	// interfaceKbps is the rate of the host's fastest interface, or 0.
	interfaceKbps int
	listener      *link.Listener
	closing       sync.Once
	clockSteps    atomic.Pointer[clockSteps]
	// origin is where pollGrid starts.
	origin time.Time
	// Run closes running, and Close closes closed.
	running, closed chan struct{}
	// lostJoins wakes recordLostJoins.
	lostJoins chan struct{}
	// noting lets one write of the note run at a time, and guards noteFailed.
	noting     chan struct{}
	noteFailed bool
	// enforcing lets one Enforce run at a time, so none returns while another has yet to end a session. It is taken before every other lock.
	enforcing sync.Mutex
	changes   atomic.Uint64
	// voidings is how many of the ledger's Voidings have been counted in changes.
	voidings atomic.Uint64
	// arrivals counts first connections, as soon as their handshakes end. On a long link the hello comes a second later.
	arrivals atomic.Int64
	vigil    vigil
	// majorityTime is the last count of clocks, or nil if most did not agree with ours.
	majorityTime atomic.Pointer[majority]
	// clockDoubted means that the clocks have been counted, and that there was no such majority.
	clockDoubted atomic.Bool
	rollbacks    atomic.Pointer[map[string]uint64]
	seals        seals
	receipts     ownReceipts

	// mu is never held together with a branch's.
	mu sync.Mutex
	// branches outlives changes to the roster.
	branches map[string]*branch
	// all has the same branches, and is only appended to.
	all []*branch
	// earlyStamps has the stamps that were shown before Run, with their holders. It is nil after.
	earlyStamps map[shownStamp]string
	// members are those under rules.
	rules   roster.Rules
	members *Members
	// settled is replaced after a stall. resumed is when that was noticed, and ticked when watch last ran.
	settled         chan struct{}
	resumed, ticked time.Time
}

// New opens the address to branches. Call Run to serve them.
func New(config Config) (*Fleet, error) {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Uptime == nil {
		config.Uptime = uptime.Now
	}
	if config.MayBeOld == nil {
		config.MayBeOld = func() bool { return false }
	}
	if config.Share == 0 {
		config.Share = link.DefaultShare
	}
	f := &Fleet{
		config:   config,
		ledger:   config.Ledger,
		log:      config.Logger,
		origin:   time.Now(),
		running:  make(chan struct{}),
		closed:   make(chan struct{}),
		settled:  make(chan struct{}),
		branches: map[string]*branch{},

		lostJoins:   make(chan struct{}, 1),
		noting:      make(chan struct{}, 1),
		earlyStamps: map[shownStamp]string{},
	}
	f.interfaceKbps = machine.FastestKbps()
	f.clockSteps.Store(loadClockSteps(config.ClockFile))
	var err error
	f.listener, err = link.Listen(config.Addr, link.ListenConfig{
		Identity: config.Identity, Admit: f.admitOnceRunning, Share: config.Share, Logger: config.Logger, Registerer: config.Registerer,
		PortPackets: config.PortPackets, PortKbps: config.PortKbps, Memory: config.Memory,
		Outdated:     func(name string, why error) { f.branch(name).turnAway(warnSettings, why) },
		Applications: config.Applications, Witness: f.hearDial, RefusalStamp: f.refusalStamp,
		Invitations: func() (hashes [][]byte) {
			for _, invitation := range config.Ledger.Invitations() {
				hashes = append(hashes, invitation.Hash)
			}
			return hashes
		},
	})
	if err != nil {
		return nil, fmt.Errorf("listen for branches: %w", err)
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(collector{f})
	}
	return f, nil
}

// Addr returns the address that branches dial, with its port chosen.
func (f *Fleet) Addr() string { return f.listener.Addr().String() }

// Troubled returns how many links are overdue, delayed or losing packets.
func (f *Fleet) Troubled() int { return f.listener.Troubled() }

// Backlog returns how long packets now wait in the coordinator's own host.
func (f *Fleet) Backlog() time.Duration { return f.listener.Backlog() }

// Close frees the address of a fleet that may not have been run.
func (f *Fleet) Close() {
	f.closing.Do(func() {
		close(f.closed)
		_ = f.listener.Close()
	})
}

// Run serves branches until ctx ends, and then closes every connection.
func (f *Fleet) Run(ctx context.Context) error {
	f.hearEarlyDials()
	var running sync.WaitGroup
	defer running.Wait()
	defer f.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started := time.Now()
	close(f.running)
	running.Go(func() { f.vigil.keep(ctx) })
	running.Go(func() { f.watch(ctx, started) })
	running.Go(func() { f.sweep(ctx) })
	running.Go(func() { f.followClockSteps(ctx) })
	running.Go(func() { f.recordLostJoins(ctx) })
	for {
		conn, err := f.listener.Accept(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept a branch: %w", err)
		}
		b := f.branch(conn.Name())
		s := newSession(b, conn)
		if b.arrive(s) {
			f.arrivals.Add(1)
		}
		running.Go(func() { s.run(ctx) })
	}
}

// ShareViews offers hints about the views in use to other coordinators, and to
// this one after a restart. It never blocks, and they may be lost.
func (f *Fleet) ShareViews(hints map[string][]byte) { f.ledger.ShareHints(hints) }

// SharedViews returns what any coordinator has shared in the last hour.
func (f *Fleet) SharedViews() map[string][]byte { return f.ledger.Hints() }

// loadPatience is how long a branch is kept waiting while the coordinator reads its files and its store.
const loadPatience = 10 * time.Second

// refreshPatience is how long it is kept waiting for a fresh read of that store.
const refreshPatience = time.Second

// admitOnceRunning waits for the ledger. A branch that was refused instead would dial again only after its back-off.
func (f *Fleet) admitOnceRunning(name string, cert *x509.Certificate) (kbps int, err error) {
	select {
	case <-f.running:
		f.revokeIfTagged(cert)
		if f.joinedAnother(name, cert) {
			// It may have joined a moment ago, at another coordinator.
			ctx, cancel := context.WithTimeout(context.Background(), refreshPatience)
			defer cancel()
			_ = f.ledger.Refresh(ctx) // if that fails, the branch is refused and dials again
			f.noteLostJoin(name, cert)
		} else if pki.IsJoin(cert) && f.ledger.Invitation(name).JoinedAt() == 0 && !f.ledger.Revoked(pki.Serial(cert)) && !f.config.Identity.Superseded(cert) {
			f.branch(name).lostFirstJoin.Store(cert)
			signal(f.lostJoins)
		}
		kbps, err = f.admit(name, cert)
		if err == nil {
			f.noteAdmitted(f.branch(name), cert)
		}
		if err == nil && !f.branch(name).connections.Allow() {
			err = errors.New("this identity connects too often")
		}
		return kbps, err
	case <-f.closed:
	case <-time.After(loadPatience):
	}
	return 0, errors.New("the coordinator has not read its roster yet")
}

func (f *Fleet) admit(name string, cert *x509.Certificate) (kbps int, err error) {
	entry, listed := f.ledger.Roster().Find(name)
	switch {
	case !listed:
		return 0, fmt.Errorf("%s is not on the roster: add it with 'treetop roster'", name)
	case f.isReplaced(name, cert):
		err = errors.New("a later join, which the fleet's store has lost, replaced this identity: let the right machine join again with 'treetop invite'")
	case f.ledger.Revoked(pki.Serial(cert)):
		err = errors.New("the branch's certificate is revoked: let it join again with 'treetop invite'")
	case f.joinedAnother(name, cert):
		err = errors.New("another machine's join is on record for this branch: let it join again with 'treetop invite'")
	case pki.PredatesJoin(cert, f.ledger.Invitation(name).JoinedAt()):
		err = errors.New("another machine has joined as this branch since this identity was issued: let it join with 'treetop invite'")
	case time.Now().After(cert.NotAfter):
		err = errors.New("the branch's certificate has expired: if it does not renew itself, its log says why")
	case f.config.Identity.Superseded(cert):
		err = errors.New("the branch's certificate is from a former authority: if it does not renew itself, its log says why")
	default:
		return entry.Kbps, nil
	}
	f.branch(name).turnAway(warnRefused, err)
	return 0, err
}

// Enforce cuts off every branch that the ledger would no longer admit, and announces those that have gone
// silent or been heard again. Run does so every second; call it to have a change in force before it is confirmed.
func (f *Fleet) Enforce() {
	f.enforcing.Lock()
	defer f.enforcing.Unlock()
	tag := f.theftTag()
	f.mu.Lock()
	if f.members != nil && f.members.Revoked.Tag != tag {
		f.members = nil
	}
	branches := f.all
	f.mu.Unlock()
	rules, now := f.ledger.Rules(f.config.Identity.Authority()), time.Now()
	for _, b := range branches {
		for _, s := range b.review(rules, now) {
			kbps, err := f.admit(b.name, s.conn.Certificate())
			if err != nil {
				s.end(err.Error())
			} else {
				s.conn.SetRoster(kbps)
			}
		}
	}
}

func (f *Fleet) branch(name string) *branch {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.branchLocked(name)
}

func (f *Fleet) branchLocked(name string) *branch {
	b := f.branches[name]
	if b == nil {
		b = &branch{fleet: f, name: name, state: client.StateDown, connections: rate.NewLimiter(connectionsPerSecond, connectionsAtOnce)}
		b.account.Open(f.ledger, name)
		f.branches[name], f.all = b, append(f.all, b)
	}
	return b
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
