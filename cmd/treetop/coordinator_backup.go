package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/coordinator/roster"
)

func newCoordinatorBackupCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the fleet's roster, revocations, invitations and marks",
		Long: `Save the fleet's roster, revocations, invitations and marks from a running coordinator.

To restore it, stop the coordinator, copy FILE to fleet.db in its data folder, and start it.

FILE appears, or is replaced, only once it is whole, synced and read back. An existing FILE is
replaced only if it is a backup whose changes the fleet still has, or has written off.
"-" is standard output. Whatever you redirect that to has no such protection.`,
		Example: `  treetop coordinator backup /backups/fleet.db`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			data, err := c.BackupFleet(cmd.Context())
			if err != nil {
				return err
			}
			saved, err := roster.ReadBackup(data)
			if err != nil {
				return fmt.Errorf("the backup has arrived damaged: %w", err)
			}
			write := func(w io.Writer) error {
				_, err := w.Write(data)
				return err
			}
			if args[0] == "-" {
				return write(cmd.OutOrStdout())
			}
			if err := replaceChecked(args[0], write, checkFleetBackup); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Saved %s: roster version %d with %s, %s and %s.\n",
				args[0], saved.Roster.Version, counted(len(saved.Roster.Entries), "branch", "branches"),
				counted(saved.Revocations, "revocation", "revocations"), counted(saved.Marks, "mark", "marks"))
			return err
		},
	}
	server.register(cmd, defaultCoordinator)
	return cmd
}

func checkFleetBackup(folder *os.Root, tempName, name string) error {
	read := func(name string) (*roster.Backup, error) {
		data, err := folder.ReadFile(name)
		if err != nil {
			return nil, err
		}
		return roster.ReadBackup(data)
	}
	fresh, err := read(tempName)
	if err != nil {
		return fmt.Errorf("the new backup does not read back, so %s is unchanged: %w", name, err)
	}
	var old *roster.Backup
	info, err := folder.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0:
		return nil
	case err == nil && !info.Mode().IsRegular():
		err = errors.New("it is not a plain file")
	case err == nil:
		old, err = read(name)
		if err == nil && !fresh.Replaces(old) {
			err = errors.New("it has changes that the coordinator lacks, or is another fleet's")
		}
	}
	if err != nil {
		return fmt.Errorf("nothing was saved, in order to keep %s: %w; move it aside, or name another file", name, err)
	}
	return nil
}
