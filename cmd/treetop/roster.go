package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

func newRosterCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	var edit client.RosterEdit
	cmd := &cobra.Command{
		Use:   "roster [FILE]",
		Short: "Print the roster, or replace it without a restart",
		Long: `Print the roster in force as CSV, or replace it with FILE (- is standard input).

The printed copy ends in a line that names its version. Leave that line in: the edited copy is then
refused if someone else has changed the roster meanwhile. A FILE without it may add branches, and
needs --overwrite to change any. To leave branches out, either kind needs --remove.

A change reaches every coordinator that shares etcd. A branch that it removes is cut off, and no
longer counts towards "all branches". Questions under way finish on the version that they began
with. A new kbps is used within seconds.`,
		Example: "  treetop roster > roster.csv\n  treetop roster roster.csv",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if len(args) == 0 {
				text, version, err := c.Roster(cmd.Context())
				if err == nil {
					_, err = cmd.OutOrStdout().Write(roster.WithVersion(text, version))
				}
				return err
			}
			text, err := readInput(cmd, args[0])
			if err != nil {
				return err
			}
			text, edit.IfVersion = roster.CutVersion(text)
			change, err := c.SetRoster(cmd.Context(), text, edit)
			if err != nil {
				return err
			}
			warnIfUnwitnessed(cmd, change.Unwitnessed)
			_, err = fmt.Fprintln(cmd.OutOrStdout(), display.Safe(fmt.Sprintf("Roster version %d has %s. Added: %s. Removed: %s. Changed: %s.",
				change.Version, counted(change.Branches, "branch", "branches"), roster.SomeNames(change.Added), roster.SomeNames(change.Removed), roster.SomeNames(change.Changed))))
			return err
		},
	}
	// client.RosterEdit says what these two gain, why they are off, and when to use them.
	cmd.Flags().BoolVar(&edit.Remove, "remove", false, "remove the branches that FILE leaves out")
	cmd.Flags().BoolVar(&edit.Overwrite, "overwrite", false, "let a FILE that names no version change rates and labels")
	server.register(cmd, defaultCoordinator)
	return cmd
}

func warnIfUnwitnessed(cmd *cobra.Command, unwitnessed bool) {
	if unwitnessed {
		cmd.PrintErrln("No branch has heard of this change yet, so only the coordinator's disk knows of it: back up its fleet.db.")
	}
}
