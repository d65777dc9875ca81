package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newAcceptRosterCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	var reason string
	var dead bool
	cmd := &cobra.Command{
		Use:   "accept-roster",
		Short: "Write off a newer roster or revocations that are gone for good",
		Long: `Write off a newer roster or revocations that are gone for good.

Branches remember the last roster and revocations that a coordinator showed them. A coordinator
that lacks those, because its disk is old or empty, answers no question. The cure is to let it
reach etcd, or to stop it, put back its newest fleet.db and start it.

If no copy is left, this command makes the roster and revocations that it has the fleet's.
Then make the lost changes again: until you do, branches that were added are left out of
exact answers, and certificates that were revoked are admitted.

With --dead-coordinators it writes off coordinators instead: all that do not reach etcd now. One
that was killed and will not come back on its folder otherwise keeps changes from being confirmed
for 14 days, while too few branches are up. One that is only cut off could then miss a change.
At a coordinator that has left etcd for good, it writes off all of the others.`,
		Example: `  treetop accept-roster --reason "the disk died, and there is no backup"`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if dead {
				if _, err := c.AcceptDeadCoordinators(cmd.Context(), reason); err != nil {
					return err
				}
				_, err = fmt.Fprintln(cmd.OutOrStdout(), "Changes no longer wait for the coordinators that gave no sign of life.")
				return err
			}
			now, err := c.AcceptRoster(cmd.Context(), reason)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Roster version %d is in force, with %d branches and %d revocations. Make the lost changes again.\n", now.Version, now.Branches, now.Revocations)
			return err
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`TEXT` for the log: why the newer state cannot be put back")
	// This lets changes be confirmed without waiting 14 days for a dead coordinator's seat. It is off because a coordinator that is only cut off
	// looks the same, and would go on answering without them. Give it when you know that it is gone for good. Nothing was measured (journal
	// bug-199).
	cmd.Flags().BoolVar(&dead, "dead-coordinators", false, "write off the coordinators that do not reach etcd, and no roster")
	server.register(cmd, defaultCoordinator)
	return cmd
}
