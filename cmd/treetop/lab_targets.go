package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/targets"
)

// layoutFlags are the flags of a benchmark that lay out one fleet.
var layoutFlags = []string{"coordinators", "coordinators-at", "tbf"}

func newLabTargetsCommand() *cobra.Command {
	var config targets.Config
	var settings bench.Simulation
	var simulate, check bool
	cmd := &cobra.Command{
		Use:   "targets [ROW...]",
		Short: "Run the cases for which Treetop has targets, and print each figure beside its target",
		Long: `Runs each row as a phase of 'treetop lab bench', or of 'treetop lab sim' with --simulate, and ends with a table.
It fails if an answer is wrong, but not for a missed target. The first six rows share one fleet, which the flags
describe, and the six at full size share another. The default is every row that can run, but for those and the stand-ins:

` + targets.Help() + `
On many hosts, run the same command on each, but for --this-host. Host 0 asks the questions, prints the waits and
writes a record in --out as it goes. The hosts after --headquarters divide the branches among them. All end together.
After a power loss, run the host's command again. --check then checks every answer in the record, on one machine.`,
		Example: `  treetop lab targets --simulate --branches 600 --counters 20000 --rate 20 ordinary rush
  treetop lab targets --seed 770113 stand-ins stand-ins-away
  treetop lab targets --branches 160 --length 0.5 --binary old/treetop panels
  treetop lab targets --pki pki --headquarters hq0,hq1,hq2 --hosts 83 --this-host 7 --dir /srv/lab --out results full full-faults
  treetop lab targets --check --out results`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := refuseFlags(cmd, layoutFlags, "is for one fleet, and this command lays out several: see --hosts"); err != nil {
				return err
			}
			if simulate {
				if err := prepareSimulation(cmd); err != nil {
					return err
				}
				config.Simulation = &settings
			}
			config.Rows, config.Out = args, cmd.OutOrStdout()
			if check {
				return targets.Check(cmd.Context(), config)
			}
			if err := config.Validate(); err != nil {
				return usageError{err}
			}
			return targets.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	config.RegisterFlags(flags)
	settings.RegisterFlags(flags)
	// A simulation lets one machine try a fleet that it could not run. It is off because it flatters: 17 of 24 figures were within 15% of real
	// processes, and nearly all were faster (journal 90). Turn it on to compare designs, not to report a result.
	flags.BoolVar(&simulate, "simulate", false, "simulate the fleets, instead of running real processes")
	flags.Float64Var(&config.Length, "length", 1, "a factor on the phases' lengths; at 1, the familiar classes with a target have the 1,000 questions of a p99")
	flags.IntVar(&config.Large, "large-branches", 10_000, "how many branches the row large has")
	flags.StringVar(&config.Folder, "out", "", "keep each fleet's results, with every question, as JSON in this `FOLDER`")
	flags.Float64Var(&config.FullScale, "full-scale", 1, "a factor on the counters and the rate of the rows at full size and on stand-ins, to rehearse them")
	flags.IntVar(&config.Hosts, "hosts", 0, "how many hosts share the fleet, headquarters included (default: only this one)")
	flags.IntVar(&config.ThisHost, "this-host", 0, "with --hosts: this host's number, from 0")
	flags.StringSliceVar(&config.Headquarters, "headquarters", nil, "with --hosts: the `NAMES` of the first one to three. All run etcd. Host 0 asks; the others, or else it, run the coordinators")
	flags.StringVar(&config.Fleet.PKI, "pki", "", "with --hosts: this host's copy of one `FOLDER` made by 'treetop pki init'")
	flags.StringVar(&config.Fleet.SecondDir, "second-dir", "", "with --hosts: a `FOLDER` on another disk, for the data of the branches that --dir does not hold")
	flags.IntVar(&config.Fleet.DirHolds, "dir-holds", 0, "with --second-dir: how many of a host's branches keep their data in --dir")
	flags.IntVar(&config.Port, "port", 7070, "with --hosts: the first of the 63 ports that headquarters listens on")
	flags.DurationVar(&config.Patience, "patience", 2*time.Minute, "with --hosts: how long to wait for the rest once half are loaded; the run leaves out the branches of any that are not")
	// This checks the answers of a run on many hosts. It is off because a run on one host checks its own. Give it after each run with --hosts.
	// There is no gain to measure (journal 220).
	flags.BoolVar(&check, "check", false, "run nothing, but check the records that a run on many hosts has left in --out")
	for _, name := range layoutFlags {
		flags.Lookup(name).Hidden = true
	}
	return cmd
}
