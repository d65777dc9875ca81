package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/ship"
)

// shipName leaves room in a producer's name for what the shipper adds to it.
var shipName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func newShipCommand() *cobra.Command {
	var (
		config ship.Config
		server serverFlags
		listen httpapi.Config
	)
	cmd := &cobra.Command{
		Use:   "ship LOG",
		Short: "Follow a cache's access log and send its counts to a branch",
		Long: `Follow a cache's access log and send its counts to a branch.

Each line counts once, whichever of the two crashes, and through rotation. Rotated files are found
beside LOG, as access.log.1, access.log-20270104.gz, access.1.log and the like, or by --rotated.
A branch that was restored is sent what it lacks from them. The first run counts them all, unless
--from-end is given. A file that seems to have been edited is not read until you say what to do.

An object's key is HOST/PATH?QUERY, with no scheme and no port, or /PATH?QUERY if the log has no
host. Errors (status 400 and above), CONNECT and invalid requests are not counted. A line with no
cache status counts as neither a hit nor a miss, and answers say so.

Formats:
  nginx    the combined format, with cache=$upstream_cache_status as the last field, and for the host
           "$request_method $scheme://$host$request_uri $server_protocol" in place of "$request".
  varnish  varnishncsa's format, ending in id=%{Varnish:vxid}x as_sent host="%{VSL:ReqHeader:Host}x" vsl_reclen=8192
           %{Varnish:handling}x, from a varnishd that has -p vsl_reclen=8192
  squid    Squid's native format, with 'strip_query_terms off'
  json     an object on each line, with url (or request_uri, uri), host (or http_host), status,
           method (or request_method), bytes (or body_bytes_sent, bytes_sent) and cache (or
           upstream_cache_status, cache_status). With key in place of url, that is the key as it is.

Counters: ` + strings.Join(ship.Measures, ", ") + `. Any other takes its
increment from the JSON field, or the pattern's group, of its own name.`,
		Example: `  treetop ship --data /var/lib/treetop-ship/nginx /var/log/nginx/access.log
  treetop ship --data outbox --rotated 'old/access.log*' /var/log/nginx/access.log
  treetop ship --data outbox --format squid --drop-query --counters requests,bytes_saved access.log
  treetop ship --data outbox --once --pattern '^\S+ (?P<cache>\w+) (?P<bytes>\d+) (?P<url>\S+)' cache.log`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			config.Log = args[0]
			if config.Name == "" {
				config.Name = filepath.Base(config.Log)
			}
			if !shipName.MatchString(config.Name) {
				return usagef("give a --name of 1 to 64 letters, digits, dots, dashes and underscores, in place of %q", config.Name)
			}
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
			config.Client, err = server.connect()
			if err != nil {
				return err
			}
			defer config.Client.Close()
			config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return runShipper(cmd.Context(), config, listen)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "data", "", "the `DIR` for the record of what has been sent; one for each log (required)")
	flags.StringVar(&config.Name, "name", "", "the `NAME` that tells this log from others at the branch (default: the file's name)")
	flags.StringVar(&config.Rules.Format, "format", "nginx", "the log's `FORMAT`: "+strings.Join(ship.Formats, ", "))
	flags.StringVar(&config.Rules.Pattern, "pattern", "", "a `REGEXP` whose groups are named like the JSON fields (url or key, host, status, method, bytes, cache), in place of --format")
	flags.StringSliceVar(&config.Rules.Counters, "counters", item.DefaultCounters(), "the `NAMES` of the fleet's counters to add to; of the default ones, those that the branch has")
	// This counts an object once, whatever its query, so a branch has fewer keys. It is off because a query may name the object, and what is cut
	// cannot be had back. Turn it on, at every shipper and from the start, if queries carry sessions or signatures. The keys saved were not
	// measured; journal 170 says why it never turns itself on.
	flags.BoolVar(&config.Rules.DropQuery, "drop-query", false, "cut each key at its first question mark")
	flags.StringVar(&config.Rules.Host, "host", "", "the `HOST` of each URL that the log gives none for")
	flags.StringSliceVar(&config.Rotated, "rotated", nil, "`GLOBS` that match every rotated file and no other log, relative to LOG's folder (default: the usual names beside it)")
	flags.StringSliceVar(&config.SkipFiles, "skip-file", nil, "go on from the end of the doubtful files with these `IDS`")
	flags.StringSliceVar(&config.CountFiles, "count-file", nil, "count the doubtful files with these `IDS` from their start")
	// This lets a shipper start again after it has lost its --data, without counting lines twice. It is off because the lines that it skips are
	// never counted. Give it once, when the shipper asks for it or old lines are not wanted. There is no gain to measure (journal 56 and bug-31).
	flags.BoolVar(&config.FromEnd, "from-end", false, "skip what the files hold now, if --data is new or the branch has lines that it does not know of")
	// This lets a script load a finished log. It is off because a live log must be followed, and the branch does not notice if such a run never
	// comes again. Give it for old logs. There is no gain to measure (journal bug-86).
	flags.BoolVar(&config.Once, "once", false, "stop at the end of the log")
	// Metrics show the shipper's lag and its bad lines. They are off because each log's shipper needs a port of its own. Turn them on wherever
	// Prometheus can reach them. The gain was not measured; journal bug-16 has losses that answers do not show.
	flags.StringVar(&listen.Addr, "listen", "", "serve /metrics at this `HOST:PORT`; off loopback it needs the next three")
	flags.StringVar(&listen.TLSCert, "tls-cert", "", "the PEM `FILE` of the certificate for HTTPS")
	flags.StringVar(&listen.TLSKey, "tls-key", "", "the PEM `FILE` of its key")
	flags.StringVar(&listen.Tokens, "tokens", "", "the `FILE` that 'treetop token' writes")
	server.register(cmd, defaultBranch)
	flags.Lookup("server").Usage = "the branch's `URL`"
	cmd.MarkFlagsMutuallyExclusive("format", "pattern")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("data"), cmd.MarkFlagDirname("data"),
		cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(ship.Formats, cobra.ShellCompDirectiveNoFileComp))))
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
		group.Go(func() error { return server.Run(ctx) })
	}
	group.Go(func() error {
		defer stop()
		return ship.Run(ctx, config)
	})
	return group.Wait()
}
