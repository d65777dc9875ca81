package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/oldlogs"
)

func newImportCommand() *cobra.Command {
	var (
		config oldlogs.Config
		server serverFlags
	)
	cmd := &cobra.Command{
		Use:   "import LOG...",
		Short: "Load old access logs into a new branch, at their own times",
		Long: `Load old access logs into a new branch, so that each line counts in the window in which its
request ended. Run it before the branch's shipper first starts: it refuses a branch that has counted
anything newer than the first line.

The files may be compressed, may overlap in time, and may be named in any order. If the import is cut
short, or the branch loses it, run it again with the same files, even if they have grown: no line
counts twice. A line that cannot be read becomes a gap. If $TMPDIR has room for a fifth of the text,
the lines are parsed once and not twice.

` + accesslog.Help,
		Example: `  treetop import /var/log/nginx/access.log.*
  treetop import --host shop.example --drop-query archive/2026-12-*.gz`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			checked := config.Rules
			if checked.Counters == nil {
				checked.Counters = item.DefaultCounters()
			}
			if err := checked.Check(); err != nil {
				return usageError{err}
			}
			if len(server.servers) != 1 {
				return usagef("a log belongs to one branch: give one --server")
			}
			config.Paths = args
			config.Client, err = server.connect()
			if err != nil {
				return err
			}
			defer config.Client.Close()
			awaitListener(cmd.Context(), config.Client)
			return runImport(cmd, config)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	registerImportRules(cmd, &config.Rules)
	flags.StringSliceVar(&config.Rules.Counters, "counters", nil, "the `NAMES` of the fleet's counters to add to (default: those of the branch that a log can give)")
	server.register(cmd, defaultBranch)
	flags.Lookup("server").Usage = "the branch's `URL`"
	return cmd
}

// awaitListener gives a branch that has just been started, as by 'treetop join', time to listen. The import reports any failure.
func awaitListener(ctx context.Context, branch *client.Client) {
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if _, err := branch.Imports(ctx); !errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
}

// registerImportRules adds the flags that say how to read finished logs.
func registerImportRules(cmd *cobra.Command, rules *accesslog.Rules) {
	flags := cmd.Flags()
	flags.StringVar(&rules.Format, "format", "auto", "the logs' `FORMAT`: "+strings.Join(accesslog.Formats, ", "))
	registerLayout(flags, rules)
	flags.StringVar(&rules.Pattern, "pattern", "", "a `REGEXP` with named groups, as for 'treetop ship'; it needs one called time")
	// See the same flag of ship. Both must be given alike, or an object would have two keys.
	flags.BoolVar(&rules.DropQuery, "drop-query", false, "cut each key at its first question mark; give it if the shipper has it")
	registerParams(flags, rules)
	flags.StringVar(&rules.Host, "host", "", "the `HOST` of each URL that a log gives none for")
	cmd.MarkFlagsMutuallyExclusive("format", "pattern")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(accesslog.Formats, cobra.ShellCompDirectiveNoFileComp)))
}

// importLogs shows its progress on standard error.
func importLogs(cmd *cobra.Command, config oldlogs.Config) (oldlogs.Progress, error) {
	config.Progress = func(p oldlogs.Progress) {
		cmd.PrintErrf("%3d%%  %s, up to %s\n", 100*p.Read/max(p.Bytes, p.Read, 1), counted(p.Lines, "line", "lines"), p.Last.UTC().Format(time.RFC3339))
	}
	config.Retrying = func(err error) { cmd.PrintErrf("waiting for the branch: %v\n", err) }
	// Nearly all that an import allocates is garbage, so collecting less often saves a fifth of its time.
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(300))
	}
	return oldlogs.Import(cmd.Context(), config)
}

func linesOf(p oldlogs.Progress) string {
	return fmt.Sprintf("%s, from %s to %s", counted(p.Lines, "line", "lines"), p.First.UTC().Format(time.RFC3339), p.Last.UTC().Format(time.RFC3339))
}

func runImport(cmd *cobra.Command, config oldlogs.Config) error {
	done, err := importLogs(cmd, config)
	if err != nil {
		return err
	}
	verb := "Imported"
	if done.Sent == 0 {
		verb = "The branch already had these"
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", verb, linesOf(done))
	if len(done.Left) > 0 {
		cmd.PrintErrf("The lines that have come since the import are left to the shipper, in %s.\n", strings.Join(done.Left, ", "))
	}
	if done.Misplaced > 0 {
		err = errors.Join(err, fmt.Errorf("%d of them came after newer lines had been imported: they count in the totals, "+
			"but their windows and the one in which that import ended are incomplete", done.Misplaced))
	}
	if done.Unreadable > 0 {
		err = errors.Join(err, fmt.Errorf("%d more could not be counted, so the branch has gaps: see 'treetop accept-loss'. The first was in %w", done.Unreadable, done.Cause))
	} else if done.Cause != nil {
		err = errors.Join(err, fmt.Errorf("the branch has a gap for the time of %w", done.Cause))
	}
	return err
}
