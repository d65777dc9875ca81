package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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
archive; it appears, or is replaced, only once it is whole, synced and read back.

An existing FILE is replaced only if it is a backup whose batches the branch still has. After the
loss of a disk the command therefore fails, and keeps FILE, until you move that aside.
"-" is standard output. Whatever you redirect that to has no such protection.`,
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
			if err := saveBackup(args[0], copyTo); err != nil {
				return err
			}
			text := fmt.Sprintf("Saved %s.\n", args[0])
			if saved, err := readBackup(args[0]); err == nil && saved.KeysWithoutText > 0 {
				text += describeLostText(saved.KeysWithoutText)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), text)
			return err
		},
	}
	server.register(cmd, defaultBranch)
	return cmd
}

// saveBackup leaves a file as it was unless the new one is on disk, is sound, and has all that the old one has.
func saveBackup(path string, write func(io.Writer) error) error {
	path, err := followLinks(path)
	if err != nil {
		return err
	}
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
	fresh, err := readBackup(temp.Name())
	if err != nil {
		return fmt.Errorf("the new backup does not read back, so %s is unchanged: %w", path, err)
	}
	if err := mayReplace(path, fresh); err != nil {
		return fmt.Errorf("nothing was saved, in order to keep %s: %w; move it aside, or name another file", path, err)
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	return dir.Sync()
}

// followLinks returns the file that a path leads to, which need not exist yet.
func followLinks(path string) (string, error) {
	for range 40 {
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		info, err := os.Lstat(path)
		if err != nil || info.Mode()&fs.ModeSymlink == 0 {
			return path, nil
		}
		// Otherwise anyone could leave a link in /tmp that has root make a file anywhere, with keys that they chose in it.
		if uid := int(info.Sys().(*syscall.Stat_t).Uid); uid != 0 && uid != os.Geteuid() {
			return "", fmt.Errorf("%s is another user's link: name the file itself", path)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", err
		}
		path = target
		if !filepath.IsAbs(target) {
			path = dir + string(filepath.Separator) + target
		}
	}
	return "", fmt.Errorf("%s is a loop of links", path)
}

func mayReplace(path string, fresh *store.Archive) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return store.ErrNoBackup
	case info.Size() == 0:
		return nil
	}
	old, err := readBackup(path)
	switch {
	case old != nil: // even if it is damaged, it may be the last trace of those batches
		return fresh.Lacks(old)
	case errors.As(err, new(*store.DamageError)):
		return nil
	}
	return err
}

func readBackup(path string) (*store.Archive, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return store.ReadArchive(io.NewSectionReader(file, 0, info.Size()))
}
