package main

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/store"
)

func newRestoreCommand() *cobra.Command {
	var folder folderFlags
	cmd := &cobra.Command{
		Use:   "restore FILE --data DIR",
		Short: "Make a branch's data folder from a backup",
		Long: `Make a branch's data folder from a backup, and verify it. "-" is standard input.

DIR must hold no branch's data. Started on it, the branch is behind, and no answer that covers it
is exact, until each producer in the backup has called and replayed what came after it, and
it has met a coordinator that knew it before. If the producers cannot replay, or the coordinators
have lost their marks too, use 'treetop accept-loss'.`,
		Example: `  treetop restore b0417.tar --data /var/lib/treetop
  zstd -d < b0417.tar.zst | treetop restore - --data /var/lib/treetop`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return folder.run(cmd, "is restored", func() (*store.Report, error) {
				if args[0] == "-" {
					return store.Restore(vfs.Default, folder.dir, cmd.InOrStdin())
				}
				backup, err := os.Open(args[0])
				if err != nil {
					return nil, err
				}
				defer backup.Close()
				return store.Restore(vfs.Default, folder.dir, backup)
			})
		},
	}
	folder.register(cmd)
	return cmd
}
