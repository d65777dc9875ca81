package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/transport/httpapi"
)

func newTokenCommand() *cobra.Command {
	var file, out string
	var life time.Duration
	var names []string
	cmd := &cobra.Command{
		Use:   "token NAME",
		Short: "Make a token for HTTP, and add it to a node's tokens file",
		Long: `Make a token for HTTP, print it, and add its hash to a node's tokens file.

The rights are separate, and none implies another:
  ask       questions, the fleet's state, and /metrics
  personal  beside ask, questions about clients and agents
  ingest    updates, at a branch
  admin     the roster, accept-loss, revocations, backups, /debug/ and the measuring parameters

The token is shown only this once. To withdraw it, delete its line. Nodes need no restart.`,
		Example: "  treetop token --tokens tokens --rights ask dashboards\n  treetop token --tokens tokens --rights ask,admin --expires-in 2160h --out maria.token maria",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rights, err := httpapi.ParseRights(names)
			if err != nil {
				return usagef("--rights: %v", err)
			}
			token := httpapi.Token{Name: args[0], Rights: rights}
			if life < 0 {
				return usagef("--expires-in must be a duration such as 720h, not %v", life)
			}
			if life > 0 {
				token.Expires = time.Now().Add(life)
			}
			add := func(w io.Writer) error {
				_, missing := os.Stat(file)
				secret, err := httpapi.AddToken(file, token)
				if err != nil {
					return err
				}
				if missing != nil {
					cmd.PrintErrf("%s is a new file: the token works only at nodes that have it as --tokens.\n", file)
				}
				_, err = fmt.Fprintln(w, secret)
				return err
			}
			if out != "" {
				return writePrivate(out, add)
			}
			return add(cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&file, "tokens", "", "the `FILE` to add it to, made if it does not exist (required)")
	cmd.Flags().StringSliceVar(&names, "rights", nil, "any of ask, personal, ingest and admin (required)")
	// An expiry limits the use of a leaked token. It is off because nothing renews a token, so a shipper would stop. Give it for a person or a
	// passing job. The gain was not measured, and no journal entry covers it.
	cmd.Flags().DurationVar(&life, "expires-in", 0, "how long the token works, such as 720h (default: until its line is deleted)")
	cmd.Flags().StringVar(&out, "out", "", "write the token to this `FILE`, which only you can read, instead of printing it")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("tokens"), cmd.MarkFlagRequired("rights")))
	return cmd
}

// writePrivate replaces a file with one that only its owner can read. It does not call write unless it can make the file.
func writePrivate(path string, write func(io.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	if err := write(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
