package main

import (
	"os"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
)

// processFlags are the flags of a benchmark that mean nothing without real processes.
var processFlags = []string{"dir", "binary", "tbf", "branch-arg", "coordinator-arg", "env", "coordinators-at", "profiles"}

func newLabSimCommand() *cobra.Command {
	var config bench.Config
	var settings bench.Simulation
	var profile string
	cmd := &cobra.Command{
		Use:   "sim [PHASE...]",
		Short: "Run the benchmark on a simulated fleet, many times faster",
		Long: `Does what 'treetop lab bench' does, with the same flags, phases and results, on a virtual clock. The scheduler,
the plans and both halves of the protocol are the real ones. Links, stores and processes are models. The same
seed gives the same run. See 'treetop lab bench --help' for the phases and for how to read the table.

A coordinator's work is counted, priced by --costs, and queued for its --cores. A branch's first reads
take the times measured on a real store. 80 branches of 5,000,000 counters need about 12 GB of memory.`,
		Example: `  # Two minutes to learn the catalogue, and then an hour of the operators' mix.
  treetop lab sim idle,for=2m load,for=1h

  # A small fleet with 1% of its branches failing.
  treetop lab sim --branches 160 --json faults.json idle,for=2m load,operators=400,for=12m,faults=0.01`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := prepareSimulation(cmd); err != nil {
				return err
			}
			if err := readPhases(cmd, args, &config); err != nil {
				return err
			}
			if profile != "" {
				file, err := os.Create(profile)
				if err != nil {
					return err
				}
				defer file.Close()
				if err := pprof.StartCPUProfile(file); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			_, err := bench.Simulate(cmd.Context(), config, settings)
			return err
		},
	}
	registerBenchFlags(cmd, &config)
	settings.RegisterFlags(cmd.Flags())
	cmd.Flags().StringVar(&profile, "cpu-profile", "", "write a profile of the run to this `FILE`, for 'go tool pprof'")
	for _, name := range processFlags {
		cmd.Flags().Lookup(name).Hidden = true
	}
	return cmd
}

// prepareSimulation refuses the flags of real processes, and tunes the garbage collector.
func prepareSimulation(cmd *cobra.Command) error {
	// Most of the heap is the branches' counts, which never become garbage.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(25)
	}
	return refuseFlags(cmd, processFlags, "is for real processes, which a simulation does not have")
}

func refuseFlags(cmd *cobra.Command, names []string, why string) error {
	for _, name := range names {
		if cmd.Flags().Changed(name) {
			return usagef("--%s %s", name, why)
		}
	}
	return nil
}
