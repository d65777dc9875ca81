package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newRetireFeedCommand() *cobra.Command {
	var server serverFlags
	cmd := &cobra.Command{
		Use:   "retire-feed NAME",
		Short: "Tell a branch that one of its shippers is gone for good",
		Long: `Tell a branch that one of its shippers is gone for good.

A branch expects every shipper that has run there, and has the warning not_fed while one is silent.
Stop the shipper first, or it is expected again. What it has counted stays.`,
		Example: `  systemctl disable --now treetop-ship@squid && treetop retire-feed squid`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if err := c.RetireFeed(cmd.Context(), args[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The branch no longer expects %s.\n", args[0])
			return err
		},
	}
	server.register(cmd, defaultBranch)
	cmd.Flags().Lookup("server").Usage = "the branch's `URL`"
	return cmd
}
