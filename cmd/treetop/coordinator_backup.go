package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/totals"
)

func newCoordinatorBackupCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the fleet's roster, revocations, invitations and marks",
		Long: `Save the fleet's roster, revocations, invitations and marks from a running coordinator.
The totals that it has stored of past months, if any, are added to those in FILE.totals.

To restore them, stop the coordinator, copy FILE to fleet.db and FILE.totals to totals.db in its
data folder, and start it.

FILE appears, or is replaced, only once it is whole, synced and read back. An existing FILE is
replaced only if it is a backup whose changes the fleet still has, or has written off.
"-" is standard output. Whatever you redirect that to has no such protection, and no totals.`,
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
			if err != nil {
				return err
			}
			return backUpTotals(cmd, c, args[0]+".totals")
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

// backUpTotals saves the coordinator's totals, together with whatever the file that they replace has besides.
func backUpTotals(cmd *cobra.Command, c *client.Client, path string) error {
	body, err := c.BackupTotals(cmd.Context())
	if err != nil {
		return fmt.Errorf("the stored totals were not saved: %w", err)
	}
	defer body.Close()
	reader := bufio.NewReader(body)
	if _, err := reader.Peek(1); err == io.EOF {
		return nil
	}
	var periods, inherited int
	err = replaceChecked(path, func(w io.Writer) error {
		_, err := reader.WriteTo(w)
		return err
	}, func(folder *os.Root, tempName, name string) (err error) {
		periods, inherited, err = completeTotalsBackup(folder, tempName, name)
		return err
	})
	if err != nil {
		return err
	}
	said := fmt.Sprintf("Saved %s: the totals of %s.", path, counted(periods, "period", "periods"))
	if inherited > 0 {
		said += fmt.Sprintf(" It keeps totals of %s that the coordinator lacks: copy it to %s in the coordinator's data folder.",
			counted(inherited, "period", "periods"), totals.FileName)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), said)
	return err
}

// completeTotalsBackup checks a new backup, and adds to it what the old one has besides.
func completeTotalsBackup(folder *os.Root, tempName, name string) (periods, inherited int, _ error) {
	temp, err := folder.OpenFile(tempName, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return 0, 0, err
	}
	defer temp.Close()
	fresh, err := totals.ReadBackup(temp)
	if err == nil && !fresh.Whole {
		err = errors.New("they are cut short")
	}
	if err != nil {
		return 0, 0, fmt.Errorf("the new totals do not read back, so %s is unchanged: %w", name, err)
	}
	file, err := folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fresh.Periods(), 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	old, err := totals.ReadBackup(file)
	if err != nil {
		return 0, 0, fmt.Errorf("the totals were not saved, in order to keep %s: %w; move it aside, or name another file", name, err)
	}
	inherited, err = fresh.Inherit(old, temp)
	return fresh.Periods(), inherited, errors.Join(err, temp.Sync())
}
