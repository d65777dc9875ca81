package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/lab/bench"
)

func newLabSliceCommand() *cobra.Command {
	var setup bench.Setup
	var listen, conditions string
	cmd := &cobra.Command{
		Use:   "slice",
		Short: "Run one host's part of a benchmark that spans many hosts",
		Long: `Starts the nodes that --run names, loads the branches and keeps updates flowing, until it is interrupted.
'treetop lab bench --slices' can then measure the fleet any number of times. Give every host the same flags, but
for --run, --dir, --record and --listen.

At --listen the slice tells what its links carried and what its branches were sent, so that answers can be
checked. That changes nothing, but is open to all who can reach it: keep it to a test network.

With --dir and --record, a slice that is started again carries on from its data. It first checks that every batch
acknowledged before is there, and fails if one is not.

Faults are set in the --conditions file, which is read at the start and on SIGHUP. Hosts with the same settings
draw the same faults, and each inflicts those that fall on its own nodes. The settings, with commas between:

` + bench.ConditionsHelp(),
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
			hangups := make(chan os.Signal, 1)
			signal.Notify(hangups, syscall.SIGHUP)
			defer signal.Stop(hangups)
			host, err := bench.StartHost(cmd.Context(), setup, cmd.OutOrStdout())
			if err != nil {
				return err
			}
			defer host.Stop()
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			server := &http.Server{Handler: host.Handler(), ReadHeaderTimeout: time.Minute}
			defer server.Close()
			failed := make(chan error, 1)
			go func() { failed <- server.Serve(listener) }()
			fmt.Fprintf(cmd.OutOrStdout(), "Ready at %s.\n", listener.Addr())
			for {
				if err := applyConditions(cmd, host, conditions); err != nil {
					cmd.PrintErrf("The conditions are unchanged: %v\n", err)
				}
				select {
				case <-hangups:
				case err := <-failed:
					return err
				case <-cmd.Context().Done():
					return nil
				}
			}
		},
	}
	setup.RegisterFlags(cmd.Flags())
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7100", "the `HOST:PORT` at which the benchmark reads this slice")
	cmd.Flags().StringVar(&setup.Record, "record", "", "note acknowledgements in this `FOLDER`, on a disk that tests of power loss spare")
	cmd.Flags().StringVar(&conditions, "conditions", "", "a `FILE` with the faults to be under; none while it is empty or absent")
	return cmd
}

func applyConditions(cmd *cobra.Command, host *bench.Host, path string) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	conditions, err := bench.ParseConditions(string(text))
	if err != nil {
		return err
	}
	host.SetConditions(conditions)
	fmt.Fprintf(cmd.OutOrStdout(), "Conditions: %q\n", strings.TrimSpace(string(text)))
	return nil
}
