package main

import "github.com/spf13/cobra"

func newLabCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "lab",
		Short:   "Run, measure and check a fleet of real processes on emulated links",
		Example: "  treetop lab up --branches 24",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	// Starting a fleet.
	cmd.AddCommand(newLabDemoCommand(), newLabUpCommand())

	// Measuring it.
	cmd.AddCommand(newLabBenchCommand(), newLabSimCommand(), newLabTargetsCommand(), newLabSearchCommand(), newLabCompareCommand())

	// Checking its promises.
	cmd.AddCommand(newLabCheckCommand())

	return cmd
}
