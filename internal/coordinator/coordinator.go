// Package coordinator is the node that operators ask. It wires a ledger, a fleet
// and an engine together, and puts them behind HTTP.
package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/coordinator/desk"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/datafolder"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Config sets up a coordinator. Dir, Identity and the two addresses are required.
type Config struct {
	Dir      string
	Identity *pki.Identity
	HTTP     httpapi.Config
	// Note is a file outside Dir that keeps the last stamp, or "" for none.
	Note string
	// BranchAddr is the address that branches dial, by UDP or TCP.
	BranchAddr string
	// CoordinatorAddr is the TCP address that other coordinators dial, if there is an etcd; "" means any port of BranchAddr's host.
	// They are told Advertise in its place, unless that is "".
	CoordinatorAddr, Advertise string
	// RosterFile may be empty once a roster is stored. See Node.ReloadRoster.
	RosterFile string
	// StandingFile, if set, names the standing questions, and may be edited while the node runs. Each is asked every StandingEvery; 0 means DefaultStandingEvery.
	StandingFile  string
	StandingEvery time.Duration
	// TotalsEvery is how often it looks for totals to store; 0 means never.
	TotalsEvery time.Duration
	// TotalsShare is the part of the slowest link that fetching them may take; 0 means 2%.
	TotalsShare float64
	// Etcd holds the URLs of the store that coordinators share. With or without it, the
	// fleet's state is kept in Dir. EtcdTLS may be nil.
	Etcd    []string
	EtcdTLS func() (*tls.Config, error)
	// Hour and Retention must be the same on every node of the fleet, and Counters but for any that are being added.
	// Their zero values mean the default counters, an hour, and forget nothing.
	Counters        []string
	Hour, Retention time.Duration
	// Plan, Alpha and LinkShare take the engine's and the link's defaults when zero.
	Plan             string
	Alpha, LinkShare float64
	// TPUTWholeLink is as in schedule.Config.
	TPUTWholeLink bool
	// PortPackets and PortKbps are as in link.ListenConfig.
	PortPackets, PortKbps int
	// CertificateLifetime is that of the certificates that it signs for branches; 0 means pki.RenewedLifetime.
	CertificateLifetime time.Duration
	// Memory and LimitMemory are as in engine.Config.
	Memory      int
	LimitMemory func(bytes int)
	// PrepareFor, if not nil, is told the size of the fleet before any view is loaded or branch greeted.
	PrepareFor func(branches int)
	// Build is the version of the binary.
	Build    string
	Now      func() time.Time
	Uptime   func() uptime.Reading
	Logger   *slog.Logger
	Registry *prometheus.Registry
}

// A Node is a running coordinator.
type Node struct {
	config Config
	log    *slog.Logger
	http   *httpapi.Server
	// local is in Dir, and shared is etcd or nil.
	local, shared roster.Store
	ledger        *roster.Ledger
	fleet         *fleet.Fleet
	engine        *engine.Engine
	standing      atomic.Pointer[standingFile]
	desk          *desk.Desk
	questions     *question.Service
	// doubted means that fleet.db was new, a copy or stale at the start, in a fleet that is not new.
	doubted bool
	// restored is zero, or when a lone coordinator's fleet.db was put back from a copy.
	restored time.Time
	// readingFile is held from reading the roster file until that is noted.
	readingFile sync.Mutex
	// tickets numbers the rosters that arrive over HTTP, and lastPut is the highest that was taken, changed or not.
	// Each holds putting for reading until that is noted. A reload takes it after readingFile.
	tickets, lastPut atomic.Int64
	putting          sync.RWMutex
	// signalled is from the latest NoteSignal, or nil.
	signalled atomic.Pointer[puts]
	// caughtUp is set once the ledger holds all that was stored before this node started.
	caughtUp atomic.Bool
	// foundOpen means that the ledger had open invitations then.
	foundOpen atomic.Bool
	// loaded is closed once the engine has read its files.
	loaded chan struct{}
	// retaining guards retentionFile.
	retaining sync.Mutex
	// accepting lets one saveAccepted run at a time, and accepted is the text that it last wrote.
	accepting sync.Mutex
	accepted  string
	// rollbacks is as in acceptances. It is set before the coordinator has caught up, and never changes after.
	rollbacks map[string]uint64

	standby
	storedTotals
}

// Open locks the data folder and binds both addresses. It does not wait for etcd. Run must follow.
func Open(config Config) (_ *Node, err error) {
	if !config.Identity.IsCoordinator() {
		return nil, fmt.Errorf("--identity is that of the branch %s: use coordinator.pem from 'treetop pki init'", config.Identity.Name())
	}
	if len(config.Counters) == 0 {
		config.Counters = item.DefaultCounters()
	}
	if config.Uptime == nil {
		config.Uptime = uptime.Now
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Hour = cmp.Or(config.Hour, time.Hour)
	config.StandingEvery = cmp.Or(config.StandingEvery, DefaultStandingEvery)
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	n := &Node{config: config, log: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), loaded: make(chan struct{})}
	defer func() {
		if err != nil {
			n.close()
		}
	}()
	if config.RosterFile != "" {
		if _, _, err := n.readRosterFile(); err != nil {
			return nil, err
		}
	}
	config.HTTP.SignIn.Key = func() ([32]byte, error) { return config.Identity.DeriveKey("console sessions") }
	config.HTTP.Memory = config.Memory
	n.http, err = httpapi.Listen(config.HTTP, n.log, config.Registry)
	if err != nil {
		return nil, err
	}
	if err := n.openLedger(); err != nil {
		return nil, err
	}
	n.openTotals()
	config.Identity.KeepSuccessorIn(filepath.Join(config.Dir, "next-authority"))
	n.ledger.WatchRotations(config.Identity.MissedRotation)
	if err := config.Identity.KeepStolenIn(filepath.Join(config.Dir, "stolen-authorities")); err != nil {
		return nil, err
	}
	n.desk = &desk.Desk{
		Identity: config.Identity, Ledger: n.ledger, Ready: n.caughtUp.Load, Audit: n.http,
		AwaitWitnesses: n.awaitWitnessesOfJoins,
		Lifetime:       cmp.Or(config.CertificateLifetime, pki.RenewedLifetime),
		Settings:       enrol.Settings{Counters: config.Counters, Hour: config.Hour},
		Retention:      n.retentionForJoins,
	}
	storePath, err := filepath.Abs(filepath.Join(config.Dir, roster.FileName))
	if err != nil {
		return nil, err
	}
	secret := config.Identity.Secret()
	n.fleet, err = fleet.New(fleet.Config{
		Addr: config.BranchAddr, Identity: config.Identity, Ledger: n.ledger, Applications: n.answerApplication, Share: config.LinkShare,
		PortPackets: config.PortPackets, PortKbps: config.PortKbps, Memory: config.Memory, MayBeOld: n.mayBeOld, Note: config.Note, Store: storePath,
		Hello: wire.NewHello(config.Build, secret, config.Counters, config.Hour, config.Retention),
		Now:   config.Now, Uptime: config.Uptime, ClockFile: filepath.Join(config.Dir, "clock.json"), Logger: n.log, Registerer: config.Registry,
	})
	if err != nil {
		return nil, err
	}
	n.acceptStreams()
	n.keepRetention(false)
	n.engine, err = engine.New(engine.Config{
		Fleet: n.fleet, Dir: config.Dir, Shared: n.updateShared(), Secret: secret, Counters: config.Counters, Hour: config.Hour, Plan: config.Plan, Alpha: config.Alpha,
		TPUTWholeLink: config.TPUTWholeLink, Memory: config.Memory, LimitMemory: config.LimitMemory, Logger: n.log, Registerer: config.Registry,
	})
	if err != nil {
		return nil, err
	}
	if err := n.openMirror(); err != nil {
		return nil, err
	}
	n.questions = question.New(question.Config{
		HTTP: n.http, Ledger: n.ledger, Fleet: n.fleet, Engine: n.engine, Totals: n.totals, Peers: n.peers, Health: n.health,
		Authority: config.Identity.Authority, CaughtUp: n.caughtUp.Load, Loaded: n.loaded, Restored: n.restored, KeepTotals: n.keepSoon, NoteTotals: n.noteTotals,
		AwaitTotals: n.awaitStoredTotals,
		Counters:    config.Counters, Hour: config.Hour, Retention: config.Retention, Plan: config.Plan, Now: config.Now, Uptime: config.Uptime,
	})
	n.http.Finish = n.questions.Finish
	if err := n.loadStanding(); err != nil {
		return nil, err
	}
	n.registerMetrics()
	n.addRoutes()
	return n, nil
}

func (n *Node) openLedger() (err error) {
	if datafolder.OfBranch(n.config.Dir) {
		return fmt.Errorf("%s belongs to a branch: give this coordinator its own --data", n.config.Dir)
	}
	if err := os.MkdirAll(n.config.Dir, 0o700); err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	n.local, err = roster.OpenFile(filepath.Join(n.config.Dir, roster.FileName), n.log)
	if err != nil {
		return err
	}
	records, err := n.local.Read(context.Background(), roster.DoubtsKey, roster.FleetKey, roster.RestoredKey)
	if err != nil {
		return err
	}
	n.doubted = len(records[roster.DoubtsKey]) > 0 && (records[roster.FleetKey] != nil || n.fleetIsOlderThan(unwitnessedWithin))
	// Another fleet's marks would put every branch of the same name in debt.
	fleetID := n.fleetID()
	err = roster.Update(context.Background(), n.local, roster.FleetKey, func(old []byte) ([]byte, error) {
		if old != nil && string(old) != fleetID {
			return nil, fmt.Errorf("%s belongs to another fleet: give this coordinator its own --data", n.config.Dir)
		}
		return []byte(fleetID), nil
	})
	if err != nil {
		return err
	}
	if len(n.config.Etcd) == 0 {
		n.restored, _ = time.Parse(time.RFC3339, string(records[roster.RestoredKey])) // most have none
		n.ledger = roster.NewLedger(n.local, n.log)
		return nil
	}
	n.shared, err = roster.OpenEtcd(n.config.Etcd, "treetop/"+fleetID+"/", n.config.EtcdTLS, n.log)
	if err != nil {
		return err
	}
	n.ledger = roster.NewLedger(n.shared, n.log)
	n.ledger.KeepCopy(n.local, n.setRosterAside)
	if n.fleetIsOlderThan(setUpWithin) {
		n.ledger.AwaitFormerStore()
	}
	return nil
}

func (n *Node) fleetID() string {
	return pki.FleetDigest(n.config.Identity.Secret())
}

// updateShared returns the engine's access to etcd, or nil.
func (n *Node) updateShared() func(context.Context, string, func([]byte) ([]byte, error)) error {
	if n.shared == nil {
		return nil
	}
	return func(ctx context.Context, key string, change func([]byte) ([]byte, error)) error {
		return roster.Update(ctx, n.shared, key, change)
	}
}

func (n *Node) registerMetrics() {
	httpapi.ExportExpiry(n.config.Registry, "link", n.config.Identity.NotAfter)
	promauto.With(n.config.Registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treetop_ledger_up", Help: "1 if the last reads and writes of the fleet's state, in etcd and the data folder, succeeded, and that state is not known to be out of date.",
	}, func() float64 {
		if n.caughtUp.Load() && n.ledger.Trouble() == nil && n.ledger.Outdated() == nil {
			return 1
		}
		return 0
	})
	if etcd, ok := n.shared.(interface{ Trouble() error }); ok {
		promauto.With(n.config.Registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "treetop_etcd_compacted", Help: "1 unless etcd's history is growing because nothing compacts it.",
		}, func() float64 { return oneIf(etcd.Trouble() == nil) })
	}
}

// close frees all that Open has acquired, also if Open failed halfway.
func (n *Node) close() {
	for _, store := range []roster.Store{n.shared, n.local} {
		if store != nil {
			_ = store.Close() // every write has been synced or reported
		}
	}
	n.saving.Wait()
	if n.fleet != nil {
		n.fleet.Close()
	}
	if n.peers != nil {
		n.peers.Close()
	}
	if n.http != nil {
		_ = n.http.Close()
	}
}

// URL returns where the coordinator takes questions.
func (n *Node) URL() string { return n.http.URL() }

// BranchAddr returns the address that branches dial, with its port chosen.
func (n *Node) BranchAddr() string { return n.fleet.Addr() }

// Run serves until ctx ends. Then it finishes the questions under way, and saves its marks.
func (n *Node) Run(ctx context.Context) error {
	defer n.close()
	group, ctx := errgroup.WithContext(ctx)
	// The parts stop from the outside in, since each needs the next until it has finished.
	working, stopWorking := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopWorking()
		return n.serveHTTP(ctx)
	})
	group.Go(func() error {
		if err := n.catchUp(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		if n.config.PrepareFor != nil {
			n.config.PrepareFor(len(n.ledger.Roster().Entries))
		}
		return n.work(working)
	})
	group.Go(func() error {
		n.config.Identity.LogChanges(ctx, n.log)
		return nil
	})
	group.Go(func() error {
		n.tendTotals(ctx)
		return nil
	})
	httpapi.WarnOfExpiry(ctx, n.log, "link", n.config.Identity.NotAfter)
	return group.Wait()
}

var errOtherFirstRoster = errors.New("this coordinator's note is of another store, whose roster had a branch or a label that etcd lacks")

// catchUp loads the ledger and applies the roster file, waiting for etcd if need be.
// No branch is greeted before that, since its reply could not be held against its mark.
func (n *Node) catchUp(ctx context.Context) error {
	for {
		err := n.load(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil && n.ledger.Roster().Version == 0 && n.ledger.Outdated() == nil:
			return errors.New("no roster is stored yet: give one with --roster")
		case err == nil:
			if err := n.voidForgottenReports(); err != nil {
				return err
			}
			n.foundOpen.Store(n.hasOpenInvitations())
			n.caughtUp.Store(true)
			return nil
		case errors.Is(err, roster.ErrOtherEra):
			return fmt.Errorf("%w. To keep etcd's, move %s and the note %s* away. To keep the folder's, stop the other coordinators, empty their folders, delete their notes, "+
				"run 'etcdctl del --prefix treetop/%s/', and start this one first", err, filepath.Join(n.config.Dir, roster.FileName), n.config.Note, n.fleetID())
		case errors.Is(err, errOtherFirstRoster):
			return fmt.Errorf("%w. If this etcd is the fleet's, and its roster is right, delete %s*", err, n.config.Note)
		case n.shared == nil:
			return err
		}
		n.log.Warn("cannot answer before catching up with etcd", "etcd", n.config.Etcd, "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func (n *Node) load(ctx context.Context) error {
	if n.shared != nil {
		earliest := fmt.Sprintf("treetop/%016x/", n.config.Identity.Secret().ID([]byte("\x00etcd")).Hi)
		if err := roster.MoveEarliest(ctx, roster.Beside(n.shared, earliest), n.shared); err != nil {
			return err
		}
	}
	if err := n.ledger.Load(ctx); err != nil {
		return err
	}
	_ = n.ledger.PartFromOriginal(ctx)     // a disk that takes no write must not stop the start
	_ = n.ledger.NoteRestore(ctx, n.local) // nor here
	// A veto in etcd would stop every coordinator for what may be this one's false start.
	if n.ledger.Roster().Version > 0 && n.fleet.DropFalseStart() && n.shared != nil && n.ledger.Outdated() == nil {
		return errOtherFirstRoster
	}
	// The file may begin a lost folder before the note's veto, so that branches are admitted and show their receipts.
	if n.shared != nil || n.ledger.Roster().Version > 0 {
		n.fleet.HearNote()
	}
	defer n.fleet.HearNote()
	return n.applyRosterFile(ctx, 0, nil)
}

func (n *Node) work(ctx context.Context) error {
	n.log.Info("waiting for branches", "address", n.BranchAddr(), "branches", len(n.ledger.Roster().Entries), "version", n.config.Build)
	if n.shared == nil && n.config.Note != "" {
		defer n.fleet.WatchRehearsals()()
	}
	saving, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		n.ledger.Run(saving)
		return nil
	})
	group.Go(func() error {
		n.clearDoubts(ctx)
		return nil
	})
	group.Go(func() error {
		n.followRosterFile(saving)
		return nil
	})
	group.Go(func() error {
		defer stopSaving()
		return n.fleet.Run(ctx)
	})
	group.Go(func() error {
		// The branches connect meanwhile.
		group.Go(func() error {
			n.followAccepted(saving)
			return nil
		})
		if err := n.engine.Load(); err != nil {
			return fmt.Errorf("read saved views: %w", err)
		}
		close(n.loaded)
		if n.peers != nil {
			group.Go(func() error {
				n.peers.Run(ctx)
				return nil
			})
		}
		select {
		case <-n.fleet.Settled():
			n.log.Info("the coordinator is ready", "url", n.URL())
		case <-ctx.Done():
		}
		group.Go(func() error {
			n.askStanding(ctx)
			return nil
		})
		group.Go(func() error {
			n.measureReach(ctx)
			return nil
		})
		group.Go(func() error {
			n.keepTotals(ctx)
			return nil
		})
		group.Go(func() error {
			n.mirrorTotals(ctx)
			return nil
		})
		// Views are warmed only now, or they would be planned for the first few branches.
		n.engine.Run(ctx)
		return nil
	})
	return group.Wait()
}
