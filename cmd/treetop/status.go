package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/cli/display"
)

func newStatusCommand() *cobra.Command {
	var f askingFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show which coordinator is active, and how recent its mirror is",
		Long: `Show the coordinators as one of them sees them. No branch is asked anything.

The active one asks the branches. A standby mirrors it, and forwards questions to it. While none
is active, the next that is asked will be. The mirror's age is how long ago the coordinator that
answers this command had all the views of the other.`,
		Example: `  treetop status
  treetop status --server https://standby.example:7070 --output json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := f.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			list, err := c.Coordinators(cmd.Context())
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			switch f.output {
			case outputJSON:
				return display.JSON(out, list, true)
			case outputCSV:
				return display.CSV(out, display.CoordinatorRows(list))
			}
			_, err = io.WriteString(out, pageFor(out).Coordinators(list))
			return err
		},
	}
	f.registerOutput(cmd)
	return cmd
}
