package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/compare"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

func newLabCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "compare",
		Short:   "Hold Treetop against the methods in common use",
		Example: "  treetop lab compare clickhouse\n  treetop lab compare one-round",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newCompareClickHouseCommand(), newCompareOneRoundCommand())
	return cmd
}

// comparedTraffic is the traffic of `lab bench`.
var comparedTraffic = workload.Spec{Shape: "mixed", Counters: 101_000, Rate: 100, Interval: time.Second}

func newCompareClickHouseCommand() *cobra.Command {
	contest := compare.Contest{Fleet: launch.Spec{Branches: 24, Seed: 1, Links: launch.FixedLinks, Loss: launch.ReferenceLoss}, Traffic: comparedTraffic}
	contest.Load = operators.Reference
	contest.Load.Operators, contest.Load.Dashboards, contest.Load.Rushes, contest.Load.FirstRush = 400, 0, 2*time.Minute, 45*time.Second
	contest.Patience = time.Minute
	cmd := &cobra.Command{
		Use:   "clickhouse",
		Short: "Ask Treetop and a real ClickHouse the same question over the same links",
		Long: `Loads a fleet and a ClickHouse cluster, with a shard for each branch, with the same counts. Asks each for
the top k, and fails unless the exact answers agree. It needs clickhouse-server on the PATH, but not its service.

ClickHouse is asked in these ways, all but the first with zstd. The last two can be wrong.
    plain    GROUP BY key, with the default compression
    zstd     the same
    hashes   GROUP BY a 64-bit hash, and a second query for the winners' keys
    recount  each shard's top 10k as hashes, and a second query for the true totals of the best 1.5k + 10
    leaders  each shard's top 1.5k + 10, added up

"link KB" is on a mean link's wire, both ways. "floor" is the longest that any one link needs for its bytes at its rate.
"missed" counts the true winners that a list lacks, and "short" those whose totals it has too low.
ClickHouse's links have the same rates and delays as Treetop's, but no loss, slow start or acknowledgements.
--uplink, --cross-traffic and --coordinator-port apply to Treetop alone.

--load puts to ClickHouse the questions that 'lab bench' puts to Treetop, with the same seed, in the phase
load,operators=400,dashboards=0,rushes=2m,rush-at=45s. A question is given up if its turn has not come in a minute.`,
		Example: `  treetop lab compare clickhouse --branches 24 --counters 10000

  # The bytes of branches at full size, without the hours of waiting.
  treetop lab compare clickhouse --branches 2 --counters 5100000 --rate 3000 --unshaped`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := contest.Fleet.Validate(); err != nil {
				return usageError{err}
			}
			if contest.Times < 1 {
				return usagef("--times must be at least 1")
			}
			return compare.ClickHouse(cmd.Context(), contest, cmd.OutOrStdout())
		},
	}
	contest.Fleet.RegisterFlags(cmd.Flags())
	contest.Traffic.RegisterFlags(cmd.Flags())
	// This spares a comparison the wait for slow links; by how much was not measured. It is off because its times then mean nothing. Turn it on if
	// only bytes matter, or the hosts' own networks are slowed (journal 70).
	cmd.Flags().BoolVar(&contest.Fleet.Unshaped, "unshaped", false, "do not slow the links, and so measure only bytes")
	cmd.Flags().StringVar(&contest.By, "by", "bytes_saved", "the counter to rank by")
	cmd.Flags().IntVarP(&contest.K, "k", "k", 100, "how many items to ask for")
	cmd.Flags().IntVar(&contest.Times, "times", 3, "how often to ask each, in turn")
	cmd.Flags().StringSliceVar(&contest.Ways, "ways", compare.Ways(), "the ways to ask ClickHouse")
	cmd.Flags().DurationVar(&contest.Load.Duration, "load", 0, "then have operators ask ClickHouse for so long, in the last of the ways")
	return cmd
}

func newCompareOneRoundCommand() *cobra.Command {
	var (
		traffic = comparedTraffic
		shapes  []string
		seeds   uint64
	)
	// Five minutes of live traffic let the drifting shape drift.
	const liveBatches = 300
	ks := []int{10, 100}
	cmd := &cobra.Command{
		Use:   "one-round",
		Short: "Count the errors of adding up each site's top 1.5k + 10",
		Long: `Counts how often the one-round method of Elasticsearch's terms aggregation is wrong on each shape of traffic.
This is a reimplementation of its default rule, with no processes or links. For each seed it asks for the top 10 and
the top 100, by each counter, of all keys and under each of the five widest prefixes.

A list is wrong if it has a key whose true total is below the true k-th; order and ties are forgiven.
Its totals are wrong if any is too low. "wrong keys" is a share of the k, and "worst total" the most that one lacks.`,
		Example: "  treetop lab compare one-round --branches 240 --shapes mixed,buried",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			fmt.Fprintln(out, "shape        k  asked  wrong list  wrong totals  wrong keys mean/worst  worst total")
			for _, traffic.Shape = range shapes {
				var scores []compare.Score
				for traffic.Seed = 1; traffic.Seed <= seeds; traffic.Seed++ {
					w, err := workload.New(traffic)
					if err != nil {
						return usageError{err}
					}
					more, err := compare.OneRound(cmd.Context(), w, liveBatches, compare.Views(w), ks)
					if err != nil {
						return err
					}
					scores = append(scores, more...)
				}
				for _, k := range ks {
					s := compare.Summarize(scores, k)
					fmt.Fprintf(out, "%-9s %4d %6d %11d %13d %15.1f%%/%4.0f%% %11.1f%%\n",
						traffic.Shape, k, s.Asked, s.WrongLists, s.WrongTotals, 100*s.MeanIntruders, 100*s.WorstIntruders, 100*s.Shortfall)
				}
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&traffic.Branches, "branches", 2400, "how many branches the fleet has")
	cmd.Flags().IntVar(&traffic.Counters, "counters", traffic.Counters, "a branch's keys, on average")
	cmd.Flags().StringSliceVar(&shapes, "shapes", workload.Shapes(), "the shapes of traffic")
	cmd.Flags().Uint64Var(&seeds, "seeds", 2, "how many fleets of each shape, from seed 1 up")
	return cmd
}
