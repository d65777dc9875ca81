package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/display"
)

func newRosterCommand() *cobra.Command {
	var server serverFlags
	cmd := &cobra.Command{
		Use:   "roster [FILE]",
		Short: "Print the roster, or replace it without a restart",
		Long: `Print the roster in force as CSV, or replace it with FILE (- is standard input).

A change reaches every coordinator. A branch that it removes is cut off, and no longer counts
towards "all branches". Questions under way finish on the version that they began with.
A new kbps is used from the branch's next connection.`,
		Example: "  treetop roster > roster.csv\n  treetop roster roster.csv",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			var text []byte
			switch {
			case len(args) == 0:
				if text, err = c.Roster(cmd.Context()); err == nil {
					_, err = cmd.OutOrStdout().Write(text)
				}
				return err
			case args[0] == "-":
				text, err = io.ReadAll(cmd.InOrStdin())
			default:
				text, err = os.ReadFile(args[0])
			}
			if err != nil {
				return err
			}
			change, err := c.SetRoster(cmd.Context(), text)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Roster version %d has %d branches. Added: %s. Removed: %s.\n",
				change.Version, change.Branches, someNames(change.Added), someNames(change.Removed))
			return err
		},
	}
	server.register(cmd, defaultCoordinator)
	return cmd
}

func someNames(names []string) string {
	const most = 10
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > most:
		return fmt.Sprintf("%s and %d more", someNames(names[:most]), len(names)-most)
	}
	return display.Safe(strings.Join(names, ", "))
}
