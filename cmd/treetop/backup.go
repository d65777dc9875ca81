package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
)

func newBackupCommand() *cobra.Command {
	var server serverFlags
	var force bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of a running branch",
		Long: `Save a consistent copy of a running branch, with every update acknowledged so far.

The branch checks each block first, and goes on taking updates and questions. FILE is a tar
archive; it appears, or is replaced, only once it is whole, synced and read back.

An existing FILE is replaced only if it is a backup whose batches the branch still has. After the
loss of a disk the command therefore fails, and keeps FILE, until you move that aside.
So it does while other batches stand in for lost ones, until 'treetop accept-loss'.
"-" is standard output. There is then no older file to compare with, so the command writes the
backup and fails if the branch is behind or has lost a baseline to damage, unless you give --force.`,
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
			contents, err := c.Backup(cmd.Context())
			if err != nil {
				return err
			}
			defer contents.Close()
			copyTo := func(w io.Writer) error {
				switch err := store.CheckBackup(io.TeeReader(contents, w)); {
				case !errors.Is(err, backup.ErrPartial):
					return err
				case args[0] == "-" && !force:
					return fmt.Errorf("%w; keep the older backup, and add --force to take this one as well", err)
				}
				return nil
			}
			if args[0] == "-" {
				return copyTo(cmd.OutOrStdout())
			}
			saved, err := saveBackup(args[0], copyTo)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Saved %s.\n", args[0])
			if lacks := saved.Shortfall(); lacks != "" {
				text += fmt.Sprintf("Keep the older backups: %s.\n", lacks)
			}
			if saved.KeysWithoutText > 0 {
				text += describeLostText(saved.KeysWithoutText)
			}
			if saved.LacksBaseline {
				text += lostBaselineText
			}
			if saved.LacksCounts {
				text += lostCountsText
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), text)
			return err
		},
	}
	cmd.Flags().BoolVar(&force, "force", false, "succeed though the backup on standard output is partial")
	server.register(cmd, defaultBranch)
	return cmd
}

// saveBackup leaves a file as it was unless the new one is on disk, is sound, and has all that the old one has.
func saveBackup(path string, write func(io.Writer) error) (fresh *store.Archive, err error) {
	err = replaceChecked(path, write, func(folder *os.Root, tempName, name string) (err error) {
		path := filepath.Join(folder.Name(), name)
		fresh, err = readBackup(folder, tempName)
		if err != nil {
			return fmt.Errorf("the new backup does not read back, so %s is unchanged: %w", path, err)
		}
		if err := mayReplace(folder, name, fresh); err != nil {
			return fmt.Errorf("nothing was saved, in order to keep %s: %w; move it aside, or name another file", path, err)
		}
		return nil
	})
	return fresh, err
}

// replaceChecked writes and syncs a file under a temporary name, and gives it its own only if check agrees.
func replaceChecked(path string, write func(io.Writer) error, check func(folder *os.Root, tempName, name string) error) error {
	path, err := followLinks(path)
	if err != nil {
		return err
	}
	folder, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	dir, err := folder.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	if !isAt(dir, folder.Name()) {
		return fmt.Errorf("%s has just been swapped for a link, so nothing was saved", folder.Name())
	}
	name := filepath.Base(path)
	tempName := name + "." + rand.Text()[:10] + ".tmp"
	temp, err := folder.OpenFile(tempName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("%s: %w", folder.Name(), err)
	}
	defer folder.Remove(tempName)
	if err := errors.Join(write(temp), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := check(folder, tempName, name); err != nil {
		return err
	}
	if err := folder.Rename(tempName, name); err != nil {
		return err
	}
	return dir.Sync()
}

// followLinks returns the path, without links, of the file that a path leads to. That need not exist yet.
func followLinks(path string) (string, error) {
	done, rest := ".", strings.Split(path, "/")
	if filepath.IsAbs(path) {
		done = "/"
	}
	// others has the links that are neither root's nor the caller's.
	others := map[string]int{}
	for links := 0; len(rest) > 0; {
		next := filepath.Join(done, rest[0])
		rest = rest[1:]
		info, err := os.Lstat(next)
		if err != nil && len(rest) > 0 {
			return "", err
		} else if err != nil || info.Mode()&fs.ModeSymlink == 0 {
			done = next
			continue
		}
		links++
		if links > 40 {
			return "", fmt.Errorf("%s is a loop of links", path)
		}
		target, err := os.Readlink(next)
		if err != nil {
			return "", err
		}
		if uid := ownerOf(info); uid != 0 && uid != os.Geteuid() {
			others[next] = uid
		}
		if filepath.IsAbs(target) {
			done = "/"
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	// Otherwise anyone could leave a link in /tmp that has root make a file anywhere, with keys that they chose in it.
	for link, uid := range others {
		if folder, err := os.Lstat(filepath.Dir(done)); err != nil || ownerOf(folder) != uid {
			return "", fmt.Errorf("%s is another user's link, and leads out of their folders: name the file itself", link)
		}
	}
	return done, nil
}

// isAt reports whether a folder was opened without following a link, or true if the system cannot tell.
func isAt(dir *os.File, path string) bool {
	opened, err := os.Readlink(fmt.Sprint("/proc/self/fd/", dir.Fd()))
	if err == nil && !filepath.IsAbs(path) {
		var here string
		here, err = os.Readlink("/proc/self/cwd")
		path = filepath.Join(here, path)
	}
	// Some file systems ignore case.
	return err != nil || strings.EqualFold(opened, path)
}

func ownerOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

func mayReplace(folder *os.Root, name string, fresh *store.Archive) error {
	switch info, err := folder.Lstat(name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return backup.ErrNoBackup
	case info.Size() == 0:
		return nil
	}
	old, err := readBackup(folder, name)
	switch {
	case old != nil: // even if it is damaged, it may be the last trace of those batches
		return fresh.Lacks(old)
	case disk.IsDamage(err):
		return nil
	}
	return err
}

func readBackup(folder *os.Root, name string) (*store.Archive, error) {
	file, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return store.ReadArchiveFile(file)
}
