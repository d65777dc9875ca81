package main

import (
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
)

func newLabSliceCommand() *cobra.Command {
	var setup bench.Setup
	var listen string
	cmd := &cobra.Command{
		Use:   "slice",
		Short: "Run one host's part of a benchmark that spans many hosts",
		Long: `Starts the nodes that --run names, loads the branches and keeps updates flowing, until it is interrupted.
'treetop lab bench --slices' can then measure the fleet any number of times. Give every host the same flags, but
for --run, --dir, --record and --listen.

At --listen the slice tells what its links carried and what its branches were sent, so that answers can be
checked. That is open to all who can reach it: keep it to a test network.

With --dir and --record, a slice that is started again carries on from its data. It first checks that every batch
acknowledged before is there, and fails if one is not.

The benchmark also sets each phase's faults there, with a token that is derived from --pki. All hosts draw the
same faults, and each inflicts those that fall on its own nodes.`,
		Example: `  treetop pki init --dir pki   # once; copy it to every host
  fleet="--pki pki --coordinators-at a:7070 --branches 16 --counters 5000000 --rate 3000 --interval 100ms"
  treetop lab slice $fleet --listen :7100 --run coordinator:0                                 # on a
  treetop lab slice $fleet --listen :7100 --run branches:0-7 --dir data --record /mnt/acks    # on b
  treetop lab slice $fleet --listen :7100 --run branches:8-15 --dir data --record /mnt/acks   # on c
  treetop lab bench $fleet --slices a:7100,b:7100,c:7100 load,speed=10`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := setup.Validate(); err != nil {
				return usageError{err}
			}
			return bench.Serve(cmd.Context(), setup, listen, cmd.OutOrStdout())
		},
	}
	setup.RegisterFlags(cmd.Flags())
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7100", "the `HOST:PORT` at which the benchmark reads this slice")
	cmd.Flags().StringVar(&setup.Record, "record", "", "note acknowledgements in this `FOLDER`, on a disk that tests of power loss spare")
	return cmd
}
