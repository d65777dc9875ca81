package main

import (
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/branch/store"
)

func newRestoreCommand() *cobra.Command {
	var folder folderFlags
	var noNewProducers bool
	cmd := &cobra.Command{
		Use:   "restore FILE --data DIR",
		Short: "Make a branch's data folder from a backup",
		Long: `Make a branch's data folder from a backup, and verify it. "-" is standard input.

DIR must hold no branch's data. Started on it, the branch is behind, and no answer that covers it
is exact, until its producers have replayed what came after the backup. The note beside its
identity, IDENTITY.progress, says what that is, and the branch then counts again by itself.

On a new machine there is no note, and a producer may have begun that neither the backup nor a
coordinator knows of. So run 'treetop accept-loss' once all the producers have replayed. With
--no-new-producers you say now that none has begun. The branch then counts again by itself, once
each producer has shown how far it had got, and it has met a coordinator that knew it before.

` + strings.TrimSpace(replayText),
		Example: `  treetop restore b0417.tar --data /var/lib/treetop/branch
  zstd -d < b0417.tar.zst | treetop restore - --data /var/lib/treetop/branch`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return folder.run(cmd, "is restored", func() (*store.Report, error) {
				restore := store.RestoreUnconfirmed
				if noNewProducers {
					restore = store.Restore
				}
				if args[0] == "-" {
					return restore(foldersOwn{vfs.Default}, folder.dir, input(cmd))
				}
				backup, err := os.Open(args[0])
				if err != nil {
					return nil, err
				}
				defer backup.Close()
				return restore(foldersOwn{vfs.Default}, folder.dir, backup)
			})
		},
	}
	folder.register(cmd)
	// This saves the 'treetop accept-loss' that a branch otherwise waits for if it is restored without its note. It is off because no disk can know it, and if it is untrue,
	// exact answers lack batches. Give it only if you know every producer. The time saved was not measured (journal bug-23).
	cmd.Flags().BoolVar(&noNewProducers, "no-new-producers", false, "no producer began, and no anonymous batch was sent, after the backup was made")
	return cmd
}
