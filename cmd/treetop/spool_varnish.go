package main

import (
	"context"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/ship/cache/varnish"
)

// newVarnishStepCommand has the steps of deploy/caches/varnish-steps.conf.
func newVarnishStepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "varnish-step",
		Short:   "Run one of the steps that a spool adds to Varnish's unit",
		Example: "  treetop spool varnish-step starting /var/spool/treetop/varnish.spool",
		Hidden:  true,
	}
	var patience time.Duration
	cmd.AddCommand(&cobra.Command{
		Use:     "starting SPOOL",
		Short:   "Note that Varnish is about to start, so that a run that nobody logs is a gap",
		Example: cmd.Example,
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return varnish.NoteStart(args[0]) },
	}, &cobra.Command{
		Use:     "stop SPOOL [PID]",
		Short:   "Have Varnish log the requests that are under way, and then stop it",
		Example: "  treetop spool varnish-step stop /var/spool/treetop/varnish.spool 1234",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 { // systemd gives no process once that has ended
				return nil
			}
			main, err := strconv.Atoi(args[1])
			if err != nil || main < 1 {
				return usagef("%q is not a process id", args[1])
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), patience)
			defer cancel()
			return varnish.Stop(ctx, main, args[0])
		},
	}, &cobra.Command{
		Use:     "stopped SPOOL",
		Short:   "Note that Varnish has ended, or has failed to start",
		Example: "  treetop spool varnish-step stopped /var/spool/treetop/varnish.spool",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return varnish.NoteEnd(args[0], varnish.MayHaveServed(os.Getenv))
		},
	})
	cmd.PersistentFlags().DurationVar(&patience, "patience", 3*time.Second, "how long a stop waits for Varnish to finish its log")
	return cmd
}
