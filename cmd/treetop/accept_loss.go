package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/display"
)

func newAcceptLossCommand() *cobra.Command {
	// The debt of a branch with thousands of producers takes minutes on a slow link.
	server := serverFlags{patience: 10 * time.Minute}
	var reason string
	cmd := &cobra.Command{
		Use:   "accept-loss BRANCH",
		Short: "Write off the data that a branch has lost for good",
		Long: `Write off the data that a branch has lost for good.

A branch that comes back with less than it once had is behind, and no answer that covers it is
exact. The cure is for its producers to replay what it lost. If they cannot, this command makes
the branch count again as it now is: its totals will be short for ever, and windows that overlap
the loss will still list it as missing. The branch must be connected. Both nodes log the act.`,
		Example: `  treetop accept-loss b0417 --reason "disk died; logs had been rotated away"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			loss, err := c.AcceptLoss(cmd.Context(), args[0], reason)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("The loss at %s is accepted, and the branch counts again.\n", display.Safe(loss.Branch))
			if loss.State != client.StateUp {
				text = display.Safe(fmt.Sprintf("The loss at %s is accepted, but the branch is %s and does not count yet: see 'treetop branches'.", loss.Branch, loss.State)) + "\n"
			}
			for _, producer := range slices.Sorted(maps.Keys(loss.LastBatches)) {
				text += fmt.Sprintf("  %s had reached batch %d\n", display.Safe(producer), loss.LastBatches[producer])
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), text)
			return err
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`TEXT` for the log: why the data cannot be replayed")
	server.register(cmd, defaultCoordinator)
	return cmd
}
