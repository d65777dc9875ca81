package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/display"
)

func newRevokeCommand() *cobra.Command {
	var server serverFlags
	var reason string
	cmd := &cobra.Command{
		Use:   "revoke SERIAL",
		Short: "Bar a branch's certificate for good",
		Long: `Bar a branch's certificate for good, at every coordinator and without a restart.

'treetop branches --output json' shows the serial number that each branch connected with, and
'treetop pki list' that of each file. To keep the branch in service, first replace its identity
file with a new one: it is cut off, and dials again with that.`,
		Example: `  treetop revoke 5d1f0c9a7be2460183aa90cc21e7f3b4 --reason "the machine was stolen"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			revocation, err := c.Revoke(cmd.Context(), args[0], reason)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Certificate %s is revoked.\n", display.Safe(revocation.Serial))
			return err
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`TEXT` to keep with the revocation")
	server.register(cmd, defaultCoordinator)
	return cmd
}
