package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/httpapi"
)

func newTokenCommand() *cobra.Command {
	var file string
	var names []string
	cmd := &cobra.Command{
		Use:   "token NAME",
		Short: "Make a token for HTTP, and add it to a node's tokens file",
		Long: `Make a token for HTTP, print it, and add its hash to a node's tokens file.

The rights are separate, and none implies another:
  ask     questions, the fleet's state, and /metrics
  ingest  updates, at a branch
  admin   the roster, accept-loss, revocations, backups, /debug/ and the measuring parameters

The token is shown only this once. To withdraw it, delete its line. Nodes need no restart.`,
		Example: "  treetop token --tokens tokens --rights ask dashboards\n  treetop token --tokens tokens --rights ask,admin maria",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rights, err := httpapi.ParseRights(names)
			if err != nil {
				return usagef("--rights: %v", err)
			}
			_, missing := os.Stat(file)
			secret, err := httpapi.AddToken(file, args[0], rights...)
			if err != nil {
				return err
			}
			if missing != nil {
				cmd.PrintErrf("%s is a new file: the token works only at nodes that have it as --tokens.\n", file)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
			return err
		},
	}
	cmd.Flags().StringVar(&file, "tokens", "", "the `FILE` to add it to, made if it does not exist (required)")
	cmd.Flags().StringSliceVar(&names, "rights", nil, "any of ask, ingest and admin (required)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("tokens"), cmd.MarkFlagRequired("rights")))
	return cmd
}
