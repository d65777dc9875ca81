package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newAcceptRosterCommand() *cobra.Command {
	var server serverFlags
	var reason string
	cmd := &cobra.Command{
		Use:   "accept-roster",
		Short: "Write off a newer roster or revocations that are gone for good",
		Long: `Write off a newer roster or revocations that are gone for good.

Branches remember the last roster and revocations that a coordinator showed them. A coordinator
that lacks those, because its disk is old or empty, answers no question. The cure is to let it
reach etcd, or to put back its newest fleet.db. If no copy is left, this command makes the roster
and revocations that it has the fleet's. Then make the lost changes again: until you do, branches
that were added are left out of exact answers, and certificates that were revoked are admitted.`,
		Example: `  treetop accept-roster --reason "the disk died, and there is no backup"`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			now, err := c.AcceptRoster(cmd.Context(), reason)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Roster version %d is in force, with %d branches and %d revocations. Make the lost changes again.\n", now.Version, now.Branches, now.Revocations)
			return err
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`TEXT` for the log: why the newer state cannot be put back")
	server.register(cmd, defaultCoordinator)
	return cmd
}
