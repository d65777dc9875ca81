package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/check"
	"github.com/fernway/treetop/internal/lab/launch"
)

func newLabCheckCommand() *cobra.Command {
	var (
		config      = check.Config{Fleet: launch.Spec{Branches: 12, Seed: rand.Uint64N(1e9), Loss: launch.ReferenceLoss}}
		kinds, runs []string
		save, judge string
		show        int
	)
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Hold a fleet to its promises while its nodes fail under load",
		Long: `Check starts a fleet, and records what producers and askers send and get back while
nodes are killed, paused, cut off, slowed, wiped, rolled back, restored, cloned and given
wrong clocks, disks that hang and bad links, singly and by the region. Smaller fleets then go
through months of logs and reports, personal data, closures, gentle stops, a dashboard's rises and
the questions that take the most memory. It holds the record against each promise in
docs/reference/promises.md, and exits with 1 if any was broken. Give --dir to keep the nodes' logs.`,
		Example: `  treetop lab check
  treetop lab check --branches 36 --coordinators 3 --faults 1000 --answers 10000
  treetop lab check --runs faults --only wipe,roll-back --dir /tmp/fleet --save run.json.gz
  treetop lab check --runs months,personal
  treetop lab check --runs faults --sequences
  treetop lab check --rogue
  treetop lab check --crowds --links 20000kbps/40ms --hour 12s
  treetop lab check --judge run.json.gz --show 50`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for _, kind := range kinds {
				if !slices.Contains(check.Kinds(), check.Kind(kind)) {
					return usagef("--only takes some of %v, not %q", check.Kinds(), kind)
				}
				config.Kinds = append(config.Kinds, check.Kind(kind))
			}
			for _, run := range runs {
				if !slices.Contains(check.Runs(), run) {
					return usagef("--runs takes some of %v, not %q", check.Runs(), run)
				}
			}
			if err := config.Validate(); err != nil {
				return usageError{err}
			}
			var record *check.Record
			if judge != "" {
				save = judge
				record, err = check.Load(judge)
			} else {
				config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
				record, err = check.RunEach(cmd.Context(), config, runs)
				if record != nil {
					err = errors.Join(err, record.Save(save))
				}
			}
			if err != nil {
				return err
			}
			verdict := check.Judge(record)
			verdict.Print(cmd.OutOrStdout(), show)
			if n := len(verdict.Violations); n > 0 {
				return fmt.Errorf("promises were broken %d times with seed %d; the record is %s", n, record.Seed, save)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nEvery promise was kept with seed %d; the record is %s.\n", record.Seed, save)
			return nil
		},
	}
	flags := cmd.Flags()
	config.Fleet.RegisterFlags(flags)
	flags.Lookup("seed").DefValue = "a new one"
	flags.StringSliceVar(&runs, "runs", check.Runs(), "the runs to make, each on a fleet of its own; the flags for faults and links concern only the first")
	flags.IntVar(&config.Faults, "faults", 60, "go on until there have been this many faults")
	flags.IntVar(&config.Answers, "answers", 1000, "and this many answers")
	flags.StringSliceVar(&kinds, "only", nil, fmt.Sprint("the kinds of fault to draw from, of ", check.Kinds(), " (default: all but the sequences, which begin at lost-change)"))
	// This is off so that a seed keeps its faults. Turn it on after a change to the ledger, to marks or to the roster file. Journal 260 has the bugs that it finds.
	flags.BoolVar(&config.Sequences, "sequences", false, "also lose a disk, a node or etcd's leader just after a roster change or an answer")
	flags.DurationVar(&config.Hour, "hour", check.ShortHour, "the length of the fleet's hour; 12s has twelve steps, as a real one does")
	// Each of the next five adds a hard case to the check. They are off because the plain run stands for a fleet with default settings, honest
	// branches and ordinary load. Turn on --spaces after a change to those (journal 3520),
	// --full to the key limit (journal 162), --forgetful to time or retention (66), --rogue to
	// what a coordinator believes (34), and --crowds to the scheduler (151). Those entries have their runs; how many more bugs each finds was not
	// measured.
	flags.BoolVar(&config.Spaces, "spaces", false, "count every update in a second key space too, and ask half of the questions about that")
	flags.BoolVar(&config.Full, "full", false, "have every branch at its key limit, so that some keys are counted without their names")
	flags.BoolVar(&config.Forgetful, "forgetful", false, "give the fleet a retention, so that branches forget idle keys")
	flags.BoolVar(&config.Rogue, "rogue", false, "have one branch taken over: it changes any field of its replies at random")
	flags.BoolVar(&config.Crowds, "crowds", false, "besides a dashboard's bursts, ask many questions at once, at times more than a coordinator admits")
	// These two are off so that a seed's plain run stays what it was. Turn them on after a change to
	// closures or to TCP. Journal 3600 has their runs.
	flags.BoolVar(&config.Closures, "closures", false, "mark branches as closed for a while, whether they are off, cut off or counting")
	flags.BoolVar(&config.Proxy, "proxy", false, "send the branches' TCP through a proxy that at times ends their tunnels; give --no-udp too")
	flags.StringVar(&save, "save", "check.json.gz", "where to write the record")
	flags.StringVar(&judge, "judge", "", "judge this saved record again, and start no fleet")
	flags.IntVar(&show, "show", 3, "how many violations of each promise to print")
	return cmd
}
