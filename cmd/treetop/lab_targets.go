package main

import (
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/targets"
)

// layoutFlags are the flags of a benchmark that lay out one fleet.
var layoutFlags = []string{"coordinators", "coordinators-at", "etcd-at", "run", "tbf"}

func newLabTargetsCommand() *cobra.Command {
	var config targets.Config
	var settings bench.Simulation
	var simulate bool
	cmd := &cobra.Command{
		Use:   "targets [ROW...]",
		Short: "Run the cases for which Treetop has targets, and print each figure beside its target",
		Long: `Runs each row as a phase of 'treetop lab bench', or of 'treetop lab sim' with --simulate, and ends with a table.
It fails if an answer is wrong, but not for a missed target. The first five rows share one fleet, which the flags
describe, and each of the others has its own. The default is every row that can run:

` + targets.Help() + `
On many hosts, run the same command on each, but for --this-host. The first has the coordinator, asks the questions
and prints the table. The others divide the branches among them. All end together.`,
		Example: `  treetop lab targets --simulate --branches 600 --counters 20000 --rate 20 ordinary rush
  treetop lab targets --branches 160 --length 0.5 --binary old/treetop panels
  treetop lab targets --pki pki --hosts hq,a,b,c --this-host 2 --out results`,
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
			if err := config.Validate(); err != nil {
				return usageError{err}
			}
			return targets.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	config.RegisterFlags(flags)
	settings.RegisterFlags(flags)
	flags.BoolVar(&simulate, "simulate", false, "simulate the fleets, instead of running real processes")
	flags.Float64Var(&config.Length, "length", 1, "a factor on the phases' lengths; at 1, the familiar classes with a target have the 1,000 questions of a p99")
	flags.IntVar(&config.Large, "large-branches", 10_000, "how many branches the row large has")
	flags.StringVar(&config.Folder, "out", "", "keep each fleet's results, with every question, as JSON in this `FOLDER`")
	flags.StringSliceVar(&config.Hosts, "hosts", nil, "the `NAMES` of all hosts, the coordinator's first (default: only this one)")
	flags.IntVar(&config.ThisHost, "this-host", 0, "this host's place in --hosts, from 0")
	flags.IntVar(&config.Port, "port", 7070, "with --hosts: the first of the 10 ports that they listen on")
	for _, name := range layoutFlags {
		flags.Lookup(name).Hidden = true
	}
	return cmd
}
