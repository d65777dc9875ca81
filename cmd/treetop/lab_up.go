package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

type labUpCommand struct {
	fleet   launch.Spec
	traffic workload.Spec
	idle    bool
	report  time.Duration
}

func newLabUpCommand() *cobra.Command {
	u := labUpCommand{
		fleet:   launch.Spec{Branches: 24, Seed: 1, Loss: launch.ReferenceLoss},
		traffic: workload.Spec{Shape: "mixed", Counters: 20_000, Rate: 50, Interval: time.Second},
	}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a fleet with live traffic, and keep it up for questions",
		Long: `Start a fleet of real processes on emulated links, feed it live traffic, print its top keys,
and keep it up for questions until Ctrl-C. No node outlives this command.`,
		Example: `  treetop lab up
  treetop lab up --branches 2400 --coordinators 2 --counters 5000 --rate 5 --report 1m
  treetop lab up --links 128kbps/600ms --loss 0.01 --idle`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := u.run(cmd.Context(), cmd.OutOrStdout()); cmd.Context().Err() == nil {
				return err
			}
			return nil // Ctrl-C is the ordinary way out
		},
	}
	flags := cmd.Flags()
	u.fleet.RegisterFlags(flags)
	u.traffic.RegisterFlags(flags)
	// This gives an empty fleet to send your own updates to. It is off because a demo needs something to show. Turn it on to try a producer. It
	// saves memory but hardly any cores: 16.6 GiB and about 4 cores, against 34 GiB and 4 with traffic (journal 41).
	flags.BoolVar(&u.idle, "idle", false, "send no traffic: leave the branches empty for your own")
	flags.DurationVar(&u.report, "report", 0, "print the fleet's use of the machine this often (default: never)")
	return cmd
}

func (u *labUpCommand) run(ctx context.Context, out io.Writer) error {
	if err := u.fleet.Validate(); err != nil {
		return usageError{err}
	}
	u.traffic.Seed, u.traffic.Branches = u.fleet.Seed, u.fleet.Branches
	traffic, err := workload.New(u.traffic)
	if err != nil {
		return usageError{err}
	}
	u.fleet.Names = traffic.Names()

	began := time.Now()
	fleet, err := launch.Start(ctx, u.fleet)
	if err != nil {
		return err
	}
	defer fleet.Stop()
	fmt.Fprintf(out, "Up in %.1f s: %s and %s, as processes on this host.\n", time.Since(began).Seconds(),
		counted(len(fleet.Branches), "branch", "branches"), counted(len(fleet.Coordinators), "coordinator", "coordinators"))

	var targets []workload.Target
	if !u.idle {
		for _, b := range fleet.Branches {
			targets = append(targets, workload.Target{Branch: b.Index, URL: b.URL})
		}
	}
	feed := workload.NewFeed(traffic, targets)
	defer feed.Close()
	if err := feed.Record(filepath.Join(fleet.Dir, "acknowledged")); err != nil {
		return err
	}
	began = time.Now()
	if err := feed.Load(ctx); err != nil {
		return err
	}
	if len(targets) > 0 {
		fmt.Fprintf(out, "Loaded %d counters in %.1f s. Each branch now takes about %g updates a second.\n",
			feed.Counts().Loaded, time.Since(began).Seconds(), u.traffic.Rate)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return feed.Run(ctx) })
	group.Go(func() error {
		if len(targets) > 0 {
			if err := printLabTop(ctx, out, fleet); err != nil {
				return err
			}
		}
		printLabAddresses(out, fleet)
		u.watch(ctx, out, fleet)
		return nil
	})
	return group.Wait()
}

func printLabTop(ctx context.Context, out io.Writer, fleet *launch.Fleet) error {
	c, err := fleet.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	q := client.Question{K: 10, Wait: 5 * time.Minute}
	answer, err := c.Top(ctx, q)
	if err != nil {
		return fmt.Errorf("asking the first question: %w", err)
	}
	_, err = fmt.Fprint(out, "\n", pageFor(out).Top(q, answer, q.K))
	return err
}

func printLabAddresses(out io.Writer, fleet *launch.Fleet) {
	ask := os.Args[0] + " top -k 10 --server " + strings.Join(fleet.CoordinatorURLs, " --server ")
	if strings.Contains(ask, "https://") {
		ask += fmt.Sprintf(" --ca %s --token $(cat %s)", fleet.Access.CAFile, fleet.Access.TokenFile)
	}
	fmt.Fprintf(out, "\nConsole:  %s/\nAsk:      %s\n", fleet.CoordinatorURLs[0], ask)
	if len(fleet.Branches) > 0 {
		b := fleet.Branches[0]
		fmt.Fprintf(out, "A branch: %s is process %d, and takes updates at %s\n", b.Name, b.PID(), b.URL)
	}
	fmt.Fprintf(out, "Logs:     %s\nCtrl-C stops the fleet.\n", filepath.Join(fleet.Dir, "logs"))
}

// watch tells of nodes that die and of links that run late, until ctx ends.
// The fleet stays up: an incomplete answer is worth seeing too.
func (u *labUpCommand) watch(ctx context.Context, out io.Writer, fleet *launch.Fleet) {
	const look = 5 * time.Second
	looks, reports := time.Tick(look), time.Tick(u.report)
	lateness, meter, deaths := fleet.Emulator.Lateness(), fleet.NewMeter(), ""
	for {
		select {
		case <-ctx.Done():
			return
		case <-reports:
			fmt.Fprintf(out, "\n%s\n%s", time.Now().Format(time.TimeOnly), meter.Read())
		case <-looks:
			if err := fleet.Err(); err != nil && err.Error() != deaths {
				deaths = err.Error()
				fmt.Fprintln(out, deaths)
			}
			// A verdict on the slowest 1% takes many packets.
			if now := fleet.Emulator.Lateness(); now.Since(lateness).Packets() >= 10_000 {
				if recent := now.Since(lateness); !recent.KeptTime() && u.report == 0 {
					fmt.Fprintln(out, "The links", recent)
				}
				lateness = now
			}
		}
	}
}
