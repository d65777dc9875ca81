package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/workload"
)

// searchedFaults has no fault as often as it has one.
var searchedFaults = []string{
	"", "", "", "", "", "", "faults=0.01,outage=1m", "faults=0.05,outage=20s", "cut=r07", "loss=0.01,burst=3",
	"slow=r00/r04/r12,return=1m", "throttle=r00/r04/r12,return=1m", "flap=r00/r04/r12", "kill=r00/r04/r12,return=20s",
}

func newLabSearchCommand() *cobra.Command {
	var config bench.Config
	var search bench.Search
	// Flags that 'lab bench' shares are passed on to the commands that repeat bad cases.
	shared := pflag.NewFlagSet("", pflag.ContinueOnError)
	cmd := &cobra.Command{
		Use:   "search [PHASE]",
		Short: "Search traffic and faults for the worst waits, and print commands that repeat them",
		Long: `Runs 'treetop lab bench' again and again, each time on a fresh fleet with a new seed, a shape of traffic drawn
from the parameters' ranges, and one of --faults. Later trials also vary the worst cases so far. The default
PHASE is: ` + searchedPhase + `

A case is bad if a wait is infinite, or is over 1.5 s (familiar, small), 3 s (familiar and large, or first-time and
small) or 10 s (first-time, large). Each is printed as a command that repeats it, and the five worst again at the
end or on Ctrl-C. The command fails if an answer is wrong, but not for slowness.

With --shape or --data the traffic stays as given. --seed is the search's own, and is fresh unless given.`,
		Example: `  treetop lab search --branches 160 --trials 40
  treetop lab search --branches 160 --traffic ordinary --faults "" load,operators=400,for=2m`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if config.Fleet.Dir != "" {
				return usagef("each trial needs a fresh fleet on this host: leave out --dir")
			}
			search.Phase, search.Seed = append(args, searchedPhase)[0], config.Fleet.Seed
			if !shared.Changed("seed") {
				search.Seed = rand.Uint64N(1e9)
			}
			if shared.Changed("shape") || shared.Changed("data") {
				search.Kinds = nil
			}
			search.Command = func(t bench.Trial) string { return benchCommand(shared, t) }
			for _, err := range []error{search.Validate(), config.Validate()} {
				if err != nil {
					return usageError{err}
				}
			}
			config.Out = cmd.OutOrStdout()
			fmt.Fprintf(config.Out, "Searching with seed %d.\n", search.Seed)
			return search.Run(cmd.Context(), config)
		},
	}
	config.RegisterFlags(shared)
	cmd.Flags().AddFlagSet(shared)
	cmd.Flags().IntVar(&search.Trials, "trials", 20, "how many cases to try")
	cmd.Flags().StringSliceVar(&search.Kinds, "traffic", []string{workload.Ordinary, workload.Hard}, "the kinds of traffic to draw from")
	cmd.Flags().StringArrayVar(&search.Faults, "faults", searchedFaults, "settings of which each trial adds one to its phase; \"\" adds none (repeatable)")
	return cmd
}

const searchedPhase = "load,operators=160,incidents=1m,for=90s"

// benchCommand returns the command line that repeats a trial.
func benchCommand(flags *pflag.FlagSet, t bench.Trial) string {
	words := []string{"treetop", "lab", "bench"}
	flags.VisitAll(func(f *pflag.Flag) {
		values := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			if f.Changed && f.Name != "seed" {
				words = append(words, "--"+f.Name+"="+value)
			}
		}
	})
	words = append(words, fmt.Sprint("--seed=", t.Seed), "--shape="+t.Shape, t.Phase)
	words = slices.DeleteFunc(words, func(word string) bool { return word == "--shape=" })
	plain := regexp.MustCompile(`^[\w=,./:-]+$`)
	for i, word := range words {
		if !plain.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
