// Package branch is the node that runs beside each cache. It takes updates over
// HTTP, keeps them in a store, and answers coordinators from pinned snapshots.
package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/branch/fetching"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/datafolder"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Config sets up a branch. Only Dir, Identity and HTTP.Addr are required.
type Config struct {
	Dir      string
	Identity *pki.Identity
	HTTP     httpapi.Config
	// ProgressFile, if set, is a path outside Dir at which the branch notes how far each producer has got. See note.go.
	ProgressFile string
	// Coordinators are addresses, as HOST:PORT.
	Coordinators []string
	// Hour and Retention must be the same on every node of the fleet, and Counters but for any that are being added.
	// Their zero values mean the default counters, an hour, and forget nothing.
	Counters        []string
	Hour, Retention time.Duration
	// Shorten lets the folder forget by Retention, even if it has kept more so far.
	Shorten bool
	// KeyLimit is how many keys make the branch full. Zero means store.DefaultKeyLimit.
	KeyLimit int
	// MemoryKeys is how many keys stay in memory. Zero means store.DefaultMemoryKeys.
	MemoryKeys int
	// Sockets lists the machine's, for the samples of what its cache is fetching. It may be nil.
	Sockets func() ([]fetching.Socket, error)
	// BackupDir, if set, is a folder that gets a backup every BackupEvery.
	BackupDir   string
	BackupEvery time.Duration
	// Build is the version of the binary.
	Build    string
	Now      func() time.Time
	Uptime   func() uptime.Reading
	Logger   *slog.Logger
	Registry *prometheus.Registry
}

// A Node is a running branch.
type Node struct {
	config   Config
	log      *slog.Logger
	hello    *wire.Hello
	store    *store.Store
	losses   *losses
	note     *noteFile
	feeds    *feeds
	fetching fetching.Sampler
	imports  importPlans
	shippers *shippers
	witness  *witness
	settings *settings
	backups  *timedBackups
	reporter *report.Reporter
	http     *httpapi.Server
	// intake is the bytes of the bodies in progress.
	intake         atomic.Int64
	intakeRefusals atomic.Int64
	// disagreements says, for each session whose coordinator has other settings, how they differ.
	disagreements sync.Map
	// sessions counts the connections to coordinators. clockOffset is the wall clock less the time in the last request.
	sessions, clockOffset atomic.Int64
	// inReserve counts the addresses that lead to a coordinator which another has reached.
	inReserve atomic.Int64
	pinSets   pinSets
	queues    readQueues
	knocker   knocker
	// stretch is as in lineage.Tip.
	stretch atomic.Uint32

	reads       *prometheus.CounterVec
	pins        prometheus.Gauge
	callSeconds prometheus.Histogram
}

// Open recovers the data folder and binds the address. Run must follow.
func Open(config Config) (_ *Node, err error) {
	if config.Identity.IsCoordinator() {
		return nil, errors.New("--identity is a coordinator's: give the branch its own, from 'treetop pki issue'")
	}
	if datafolder.OfCoordinator(config.Dir) {
		return nil, fmt.Errorf("%s belongs to a coordinator: give this branch its own --data", config.Dir)
	}
	if len(config.Counters) == 0 {
		config.Counters = item.DefaultCounters()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Hour = cmp.Or(config.Hour, time.Hour)
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	secret := config.Identity.Secret()
	n := &Node{
		config:   config,
		fetching: fetching.Sampler{Sockets: config.Sockets},
		log:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		hello:    wire.NewHello(config.Build, secret, config.Counters, config.Hour, config.Retention),
		reporter: report.NewReporter(secret, report.PageBytes),
	}
	// The address comes first, so that a mistake in it leaves the folder untouched.
	n.http, err = httpapi.Listen(config.HTTP, n.log, config.Registry)
	if err != nil {
		return nil, err
	}
	n.store, err = store.Open(store.Options{
		Dir: config.Dir, Branch: config.Identity.Name(), Secret: secret, Counters: config.Counters,
		Hour: config.Hour, Retention: config.Retention, Shorten: config.Shorten, AwaitFleet: true, KeyLimit: config.KeyLimit, MemoryKeys: config.MemoryKeys,
		Now: config.Now, Uptime: config.Uptime, Logger: n.log, Registerer: config.Registry,
	})
	if err != nil {
		return nil, errors.Join(err, n.http.Close())
	}
	awaited := n.store.Health().Unheard
	n.losses, err = openLosses(config.Dir, n.store, n.log)
	if err == nil {
		n.note, err = keepNote(n.store, config.ProgressFile, config.Dir, config.Identity, n.log)
	}
	if err != nil {
		return nil, errors.Join(err, n.store.Close(), n.http.Close())
	}
	n.feeds, err = openFeeds(config.Dir, n.store, awaited, config.Now, config.Uptime)
	if err != nil {
		defer n.note.close()
		return nil, errors.Join(err, n.store.Close(), n.http.Close())
	}
	n.losses.feeds = n.feeds
	n.feeds.pass(n.store)
	n.readImportPlans()
	n.witness = openWitness(config.Dir, config.Identity.JoinStamp(), n.log)
	n.settings = openSettings(config.Dir, n.store, config.Coordinators, n.log)
	n.hello.Place = placeOf(config.Dir, secret)
	n.shippers = awaitShippers(n.feeds.list())
	n.backups = n.newTimedBackups()
	n.registerMetrics()
	n.addRoutes()
	return n, nil
}

// placeOf returns a number that two running branches cannot share, since each holds the lock on its folder, or else 0.
func placeOf(dir string, secret item.Secret) uint64 {
	info, err := os.Stat(dir)
	if err != nil {
		return 0
	}
	file, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return 0
	}
	return secret.ID(fmt.Appendf(nil, "\x00place %s %d %d %s", uptime.Now().Boot, file.Dev, file.Ino, dir)).Hi
}

func (n *Node) registerMetrics() {
	metrics := promauto.With(n.config.Registry)
	n.pins = metrics.NewGauge(prometheus.GaugeOpts{Name: "treetop_branch_pins", Help: "Snapshots pinned for questions."})
	n.reads = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "treetop_branch_reads_total", Help: "Reads of pinned snapshots, by their order under the pin.",
	}, []string{"round"})
	n.callSeconds = metrics.NewHistogram(prometheus.HistogramOpts{
		Name: "treetop_branch_call_seconds", Help: "The time to answer the reads of one call, unless it is paged and so waits for its link.",
		Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 1},
	})
	for _, round := range roundLabels {
		n.reads.WithLabelValues(round)
	}
	httpapi.ExportExpiry(n.config.Registry, "link", n.config.Identity.NotAfter)
}

// URL returns where the branch takes updates.
func (n *Node) URL() string { return n.http.URL() }

// Run serves until ctx ends, finishes the updates under way, shows them to a coordinator, and closes the store.
func (n *Node) Run(ctx context.Context) error {
	n.log.Info("the branch is ready", "branch", n.config.Identity.Name(), "url", n.URL(), "version", n.config.Build)
	group, ctx := errgroup.WithContext(ctx)
	linked, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer hangUp()
		defer n.dateLastBatch()
		defer n.showLastBatch()
		return n.http.Run(ctx)
	})
	group.Go(func() error {
		return link.Dial(linked, link.DialConfig{
			Identity: n.config.Identity, Coordinators: n.config.Coordinators, TrafficFile: filepath.Join(n.config.Dir, "traffic"),
			AddressFile: filepath.Join(n.config.Dir, "addresses.json"),
			Learned:     n.settings.learned, LearnedChanged: n.settings.changed, InReserve: &n.inReserve,
			Renew:      func(ctx context.Context) { enrol.KeepRenewed(ctx, n.config.Identity, n.settings.coordinators, n.log) },
			NewHandler: n.newSession, Witness: n.witness, Logger: n.log, Registerer: n.config.Registry,
		})
	})
	group.Go(func() error {
		n.config.Identity.LogChanges(ctx, n.log)
		return nil
	})
	group.Go(func() error {
		n.backups.run(ctx)
		return nil
	})
	httpapi.WarnOfExpiry(ctx, n.log, "link", n.config.Identity.NotAfter)
	err := group.Wait()
	defer n.note.close()
	return errors.Join(err, n.store.Close())
}
