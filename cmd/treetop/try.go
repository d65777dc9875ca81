package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/oldlogs"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

const (
	trialBranch  = "local"
	usualAddress = "127.0.0.1:7070"
	anyLocalPort = "127.0.0.1:0"
)

// A trial is a fleet of one branch in this process, which has counted some logs.
type trial struct {
	logs   oldlogs.Config
	top    topCommand
	listen string
	once   bool
}

func newTryCommand() *cobra.Command {
	var t trial
	cmd := &cobra.Command{
		Use:   "try LOG...",
		Short: "Show the top objects of some access logs, with nothing to set up",
		Long: `Count some access logs, print their top objects, and serve the console until Ctrl-C.

It ranks by the bytes that the cache saved, or by the bytes served if the logs have no cache status.
Meanwhile 'treetop top' and the other questions work too. The logs may be compressed, and are read
once. The counts are kept in a temporary folder, which is deleted at the end.
If some lines cannot be read, the figures are lower bounds, and --once exits with 3.`,
		Example: `  treetop try /var/log/nginx/access.log*
  treetop try --once --by requests -k 50 -o csv access.log > top.csv`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			t.logs.Paths = args
			ctx := cmd.Context()
			err := t.run(cmd)
			if err != nil && ctx.Err() != nil {
				return context.Cause(ctx) // the import's advice is for a fleet that lasts
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	t.top.output = outputTable
	flags.IntVarP(&t.top.question.K, "k", "k", 20, "how many keys, 1 to 10,000")
	flags.StringVar(&t.top.question.By, "by", "", "the `counter` to rank by, such as requests, bytes or errors_5xx")
	flags.VarP(&t.top.output, "output", "o", "table, json or csv")
	flags.BoolVar(&t.once, "once", false, "exit after printing")
	flags.StringVar(&t.listen, "listen", "", "the console's loopback `HOST:PORT` (default "+usualAddress+", or a free port)")
	registerImportRules(cmd, &t.logs.Rules)
	return cmd
}

func (t *trial) run(cmd *cobra.Command) error {
	if err := t.chooseCounters(cmd.Context()); err != nil {
		return err
	}
	// The folder must go even if the terminal closes, or the reader of the output does.
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	dir, err := os.MkdirTemp("", "treetop-try-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	nodes, ctx := errgroup.WithContext(ctx)
	cmd.SetContext(ctx)
	hqURL, branchURL, err := t.start(ctx, nodes, dir, daemonLog(cmd, slog.LevelError))
	if err == nil {
		err = t.show(cmd, hqURL, branchURL)
	}
	stop()
	return errors.Join(err, nodes.Wait())
}

// chooseCounters leaves out those that the logs cannot give. The first is what a question ranks by.
func (t *trial) chooseCounters(ctx context.Context) (err error) {
	rules, q := &t.logs.Rules, &t.top.question
	if q.K < 1 || q.K > largestK {
		return usagef("-k must be from 1 to %d, not %d", largestK, q.K)
	}
	rules.Counters = append([]string{"bytes"}, item.DefaultCounters()...)
	if err := rules.Check(); err != nil {
		return usageError{err}
	}
	rules.Counters = oldlogs.CountersIn(ctx, t.logs.Paths, *rules)
	q.By, err = chooseCounter(q.By, rules.Counters)
	if q.By != "requests" && slices.Contains(rules.Counters, "requests") {
		q.Also = []string{"requests"}
	}
	return err
}

// start makes a fleet in a folder, and runs its two nodes until ctx ends.
func (t *trial) start(ctx context.Context, nodes *errgroup.Group, dir string, log *slog.Logger) (hqURL, branchURL string, _ error) {
	authority, err := pki.Init(filepath.Join(dir, "pki"))
	if err != nil {
		return "", "", err
	}
	_, err = authority.Issue(trialBranch, pki.DefaultLifetime)
	hqIdentity, noHQ := pki.Load(authority.Path(pki.Coordinator))
	branchIdentity, noBranch := pki.Load(authority.Path(trialBranch))
	roster := filepath.Join(dir, "roster.csv")
	if err := errors.Join(err, noHQ, noBranch, os.WriteFile(roster, []byte("name,kbps\n"+trialBranch+",100000\n"), 0o600)); err != nil {
		return "", "", err
	}
	counters := slices.Clone(t.logs.Rules.Counters)
	hq, err := coordinator.Open(coordinator.Config{
		Dir: filepath.Join(dir, "coordinator"), Identity: hqIdentity, HTTP: httpapi.Config{Addr: t.address()}, BranchAddr: anyLocalPort,
		RosterFile: roster, Counters: counters, TotalsEvery: time.Second, Build: buildVersion(), Logger: log,
	})
	if err != nil {
		return "", "", err
	}
	nodes.Go(func() error { return hq.Run(ctx) })
	shop, err := branch.Open(branch.Config{
		Dir: filepath.Join(dir, "branch"), Identity: branchIdentity, HTTP: httpapi.Config{Addr: anyLocalPort},
		Coordinators: []string{hq.BranchAddr()}, Counters: counters, Build: buildVersion(), Logger: log,
	})
	if err != nil {
		return "", "", err
	}
	nodes.Go(func() error { return shop.Run(ctx) })
	return hq.URL(), shop.URL(), nil
}

// address prefers the one at which other commands look for a coordinator.
func (t *trial) address() string {
	if t.listen != "" {
		return t.listen
	} else if t.once {
		return anyLocalPort
	}
	listener, err := net.Listen("tcp", usualAddress)
	if err != nil || listener.Close() != nil {
		return anyLocalPort
	}
	return usualAddress
}

// show imports the logs, prints the top objects, and then waits unless it is to run once.
func (t *trial) show(cmd *cobra.Command, hqURL, branchURL string) (err error) {
	hq, err := client.New(client.Config{Servers: []string{hqURL}})
	if err != nil {
		return err
	}
	defer hq.Close()
	t.logs.Client, err = client.New(client.Config{Servers: []string{branchURL}})
	if err != nil {
		return err
	}
	defer t.logs.Client.Close()
	// A branch hears the fleet's settings as it first answers, and no line with a query counts before that.
	t.top.question.Wait = time.Minute
	if _, err := hq.Top(cmd.Context(), t.top.question); err != nil {
		return err
	}
	done, err := importLogs(cmd, t.logs)
	if err != nil {
		return err
	}
	cmd.PrintErrf("Counted %s.\n", linesOf(done))
	if done.Cause != nil {
		cmd.PrintErrln(display.Safe(fmt.Sprintf("%s could not be read. The first was in %v", counted(done.Unreadable, "line", "lines"), done.Cause)))
	}
	err = t.top.ask(cmd, hq)
	if t.once || err != nil && !errors.Is(err, errIncomplete) {
		return err
	}
	server := ""
	if hqURL != defaultCoordinator {
		server = " --server " + hqURL
	}
	cmd.PrintErrf("\nThe console is at %s/?period=all until Ctrl-C.\nOr ask in another terminal: treetop top%s --depth 2 -k 10\n", hqURL, server)
	<-cmd.Context().Done()
	return nil
}
