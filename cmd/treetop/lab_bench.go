package main

import (
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/workload"
)

func newLabBenchCommand() *cobra.Command {
	var config bench.Config
	cmd := &cobra.Command{
		Use:   "bench [PHASE...]",
		Short: "Measure operators' waits on a fleet with live traffic, and check every answer",
		Long: `Starts a fleet, loads it, keeps updates flowing, and runs each phase in turn. As a phase ends, its
answers are checked against the traffic and its results are printed. The command fails if an answer is wrong.

The coordinators start knowing no views, and every question counts. A question is familiar if its view was answered
in the last hour at its k or a larger one, and small up to k = 100. A wait runs from the moment that the question
was due. A refusal counts as an infinite wait, and so does an answer that lacks over 0.1% of the healthy
branches; the other answers are "useful". A p99 of under 1,000 questions is in brackets.
In the table, "healthy in" is the share of healthy
branches that answers took in (a branch has 30 s to reconnect after a fault), "gap" the median distance between
the bounds, "own" the coordinator's own time, "messages" its count of bytes for a mean branch, and "slow link"
the wire bytes, both ways, on one of the slowest links. Dashboards' panels, and all questions that are due during a
rush, have classes of their own. A sliding window is familiar once it has been answered, wherever it has moved since.

A phase is its kind and then any settings, with commas between. The default is: load

` + bench.PhaseHelp() + "\n" + workload.ShapeHelp(),
		Example: `  # A small fleet, in two minutes.
  treetop lab bench --branches 100 --counters 20000 first,times=1 load,speed=10,for=30s

  # The operators' mix, then with 400 operators to gather a p99, and then with 1% of the branches failing.
  treetop lab bench --json mixed.json idle load load,operators=400,for=12m load,operators=160,for=12m,faults=0.01

  # Four dashboards of 16 panels, beside 40 operators.
  treetop lab bench load,dashboards=4,panels=16,poll=30s,rushes=0s,for=30m

  # Hard traffic, and a minute with 20 more first-time questions a second.
  treetop lab bench --shape disjoint,skew=0.5,age=10m load,operators=400,overload=20

  # First-time questions against classic TPUT.
  treetop lab bench --shape disjoint first first,k=1000,times=1 tput,alpha=0.5/0.8

  # Time windows.
  treetop lab bench --hour 1m --today 9h first,window=today load,window=today,speed=10 hour`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := readPhases(cmd, args, &config); err != nil {
				return err
			}
			_, err := bench.Run(cmd.Context(), config)
			return err
		},
	}
	registerBenchFlags(cmd, &config)
	return cmd
}

func registerBenchFlags(cmd *cobra.Command, config *bench.Config) {
	config.RegisterFlags(cmd.Flags())
	cmd.Flags().StringVar(&config.JSON, "json", "", "also write the results, with every question's wait and rounds, to this `FILE`")
}

// readPhases completes a benchmark's config from the command's arguments, and checks it.
func readPhases(cmd *cobra.Command, args []string, config *bench.Config) error {
	if len(args) == 0 {
		args = []string{"load"}
	}
	for _, arg := range args {
		phase, err := bench.ParsePhase(arg)
		if err != nil {
			return usageError{err}
		}
		config.Phases = append(config.Phases, phase)
	}
	if err := config.Validate(); err != nil {
		return usageError{err}
	}
	config.Out = cmd.OutOrStdout()
	return nil
}
