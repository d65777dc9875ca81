package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/setup"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// shipName leaves room in a producer's name for what the shipper adds to it.
var shipName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func newShipCommand() *cobra.Command {
	var (
		config    ship.Config
		server    serverFlags
		listen    httpapi.Config
		outboxMiB int64
		receives  bool
		expires   bool
	)
	cmd := &cobra.Command{
		Use:   "ship [LOG]",
		Short: "Follow a cache's access log and send its counts to a branch",
		Long: `Follow a cache's access log and send its counts to a branch.

Each line counts once, whichever of the two crashes. Batches wait in the outbox while the branch is
down, and a branch that was restored is sent what it lacks from there. Where the shipper cannot
prove that it has every line it reports a gap, and the answers that this could change are incomplete.

LOG is a spool (NAME.spool), or a file that somebody else rotates. Renaming that under a running
shipper is no gap. Truncating it is one, and so is rotating it while the shipper is stopped. The
first run counts the rotated files too, unless --from-end is given. They are found beside LOG, as
access.log.1, access.log-20270104.gz, access.1.log and the like, or by --rotated.

A cache can write each request to several logs. So beside a spool or another followed log, a branch
takes a followed log only if one of the two shippers names the other in --apart-from.

` + receiveHelp + accesslog.Help,
		Example: `  treetop ship --data /var/lib/treetop-ship/nginx /var/log/nginx/access.log
  treetop ship --data outbox --rotated 'old/access.log*' /var/log/nginx/access.log
  treetop ship --data outbox --format squid --drop-query --counters requests,bytes_saved access.log
  treetop ship --data outbox --receive --listen 127.0.0.1:4318
  treetop ship --data outbox --once --pattern '^\S+ (?P<cache>\w+) (?P<bytes>\d+) (?P<url>\S+)' cache.log`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if expires {
				return ship.ExpirePersonal(cmd.Context(), config.Dir, func(last string) (*client.Client, error) {
					if last != "" && !cmd.Flags().Changed("server") {
						server.servers = []string{last}
					}
					return server.connect()
				}, daemonLog(cmd, slog.LevelInfo))
			}
			if err := chooseShipInput(&config, args, receives, listen.Addr); err != nil {
				return err
			}
			if config.Name == "" {
				config.Name = filepath.Base(config.Log)
			}
			if !shipName.MatchString(config.Name) {
				return usagef("give a --name of 1 to 64 letters, digits, dots, dashes and underscores, in place of %q", config.Name)
			}
			if len(config.ApartFrom) > client.MaxFeeds || slices.ContainsFunc(config.ApartFrom, func(name string) bool { return !shipName.MatchString(name) }) {
				return usagef("--apart-from takes the --name of up to %d other shippers, not %q", client.MaxFeeds, config.ApartFrom)
			}
			if outboxMiB < 1 || outboxMiB > 1<<30 {
				return usagef("--outbox-size is in MiB, and must be at least 1, not %d", outboxMiB)
			}
			config.OutboxBytes = outboxMiB << 20
			config.Optional = !cmd.Flags().Changed("counters")
			if err := config.Rules.Check(); err != nil {
				return usageError{err}
			}
			for _, glob := range config.Rotated {
				if _, err := filepath.Match(glob, ""); err != nil {
					return usagef("--rotated %q: %v", glob, err)
				}
			}
			if len(server.servers) != 1 {
				return usagef("a log belongs to one branch: give one --server")
			}
			config.Branch = server.servers[0]
			config.Client, err = server.connect()
			if err != nil {
				return err
			}
			defer config.Client.Close()
			config.Logger = daemonLog(cmd, slog.LevelInfo)
			config.Probes = setup.Probes(config.Log, config.Logger)
			return runShipper(cmd.Context(), config, listen)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "data", "", "the `DIR` of the outbox; one for each log (required)")
	flags.Int64Var(&outboxMiB, "outbox-size", ship.DefaultOutboxBytes>>20, "the `MiB` of batches to keep for a branch that is down or is restored")
	flags.StringVar(&config.Name, "name", "", "the `NAME` that tells this log from others at the branch (default: the file's name)")
	flags.StringSliceVar(&config.ApartFrom, "apart-from", nil, "the `NAMES` of the branch's shippers that have none of this log's requests; needed between a followed log and any other")
	flags.StringVar(&config.Rules.Format, "format", "auto", "the log's `FORMAT`: "+strings.Join(accesslog.Formats, ", "))
	registerLayout(flags, &config.Rules)
	flags.StringVar(&config.Rules.Pattern, "pattern", "", "a `REGEXP` whose groups are named as for --fields, in place of --format")
	flags.StringSliceVar(&config.Rules.Counters, "counters", item.DefaultCounters(), "the `NAMES` of the fleet's counters to add to; of the default ones, those that the branch has")
	// This counts an object once, whatever its query, so a branch has fewer keys. It is off because a query may name the object, and what is cut
	// cannot be had back. Turn it on, at every shipper and from the start, if queries carry sessions or signatures. The keys saved were not
	// measured; journal 170 says why it never turns itself on.
	flags.BoolVar(&config.Rules.DropQuery, "drop-query", false, "cut each key at its first question mark")
	registerParams(flags, &config.Rules)
	flags.StringVar(&config.Rules.Host, "host", "", "the `HOST` of each URL that the log gives none for")
	flags.StringSliceVar(&config.Rotated, "rotated", nil, "`GLOBS` that match every rotated file and no other log, relative to LOG's folder (default: the usual names beside it)")
	flags.StringVar(&config.MovedFrom, "moved-from", "", "the `LOG` that an earlier release followed with this --data, if LOG is now a spool")
	flags.StringVar(&config.SentTo, "sent-to", "", "the `NAME` of the branch that an earlier release sent this --data to, if that branch has forgotten it")
	// This saves a first run from reading old lines. It is off because the lines that it skips are never counted.
	// Give it when they are not wanted. There is no gain to measure (journal 56).
	flags.BoolVar(&config.FromEnd, "from-end", false, "skip what the files hold now, if --data is new and LOG is no spool")
	// This lets a script load a finished log. It is off because a live log must be followed, and the branch does not notice if such a run never
	// comes again. Give it for old logs. There is no gain to measure (journal bug-86).
	flags.BoolVar(&config.Once, "once", false, "stop at the end of the log, and fail if no line could be counted")
	// The packages' timer gives this. A running shipper does the same by itself (journal 4106).
	flags.BoolVar(&expires, "expire", false, "only delete the expired clients and agents in the outbox of a stopped shipper")
	registerReceive(cmd, &receives)
	// Metrics show the shipper's lag and its bad lines. They are off because each log's shipper needs a port of its own. Turn them on wherever
	// Prometheus can reach them. The gain was not measured; journal bug-16 has losses that answers do not show.
	flags.StringVar(&listen.Addr, "listen", "", "serve /metrics, and take records with --receive, at this `HOST:PORT`; off loopback it needs the next three")
	flags.StringVar(&listen.TLSCert, "tls-cert", "", "the PEM `FILE` of the certificate for HTTPS")
	flags.StringVar(&listen.TLSKey, "tls-key", "", "the PEM `FILE` of its key")
	flags.StringVar(&listen.Tokens, "tokens", "", "the `FILE` that 'treetop token' writes")
	server.register(cmd, defaultBranch)
	flags.Lookup("server").Usage = "the branch's `URL`"
	cmd.MarkFlagsMutuallyExclusive("format", "pattern")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("data"), cmd.MarkFlagDirname("data"),
		cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(accesslog.Formats, cobra.ShellCompDirectiveNoFileComp))))
	return cmd
}

// runShipper ships the log, and meanwhile serves its metrics if listen has an address.
func runShipper(ctx context.Context, config ship.Config, listen httpapi.Config) error {
	registry := prometheus.NewRegistry()
	config.Registerer = registry
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	if listen.Addr != "" {
		server, err := httpapi.Listen(listen, config.Logger, registry)
		if err != nil {
			return err
		}
		if config.Inbox != nil {
			config.Inbox.Mount(server)
			config.Logger.Info("receiving", "url", server.URL())
		}
		group.Go(func() error { return server.Run(ctx) })
	}
	group.Go(func() error {
		defer stop()
		return ship.Run(ctx, config)
	})
	return group.Wait()
}
