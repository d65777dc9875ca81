package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/store"
)

func newBackupCommand() *cobra.Command {
	var server serverFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of a running branch",
		Long: `Save a consistent copy of a running branch, with every update acknowledged so far.

The branch checks each block first, and goes on taking updates and questions. FILE is a tar
archive; it appears, or is replaced, only once it is whole and synced. "-" is standard output.`,
		Example: `  treetop backup b0417.tar
  treetop backup --server https://b0417:7071 - | zstd > b0417.tar.zst`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(server.servers) != 1 {
				return usagef("--server must name one branch")
			}
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			backup, err := c.Backup(cmd.Context())
			if err != nil {
				return err
			}
			defer backup.Close()
			copyTo := func(w io.Writer) error { return store.CheckBackup(io.TeeReader(backup, w)) }
			if args[0] == "-" {
				return copyTo(cmd.OutOrStdout())
			}
			if err := writeWhole(args[0], copyTo); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Saved %s.\n", args[0])
			return err
		},
	}
	server.register(cmd, "http://127.0.0.1:7071")
	return cmd
}

// writeWhole leaves a file as it was unless all of the new one is on disk.
func writeWhole(path string, write func(io.Writer) error) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	temp, err := os.CreateTemp(dir.Name(), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	if err := errors.Join(write(temp), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	return dir.Sync()
}
