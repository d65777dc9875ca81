package cache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/sys/durable"
)

func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// WriteFile replaces a file of settings, durably.
func WriteFile(path, text string) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, []byte(text), 0o644, renameio.IgnoreUmask()); err != nil {
		return err
	}
	return durable.Sync(dir)
}

// RemoveFile deletes a file if it is there, durably.
func RemoveFile(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

// TryFiles writes files of settings, and puts back what was there unless check then passes.
func TryFiles(files map[string]string, check func() error) (err error) {
	for path, text := range files {
		old, missing := os.ReadFile(path)
		defer func() {
			if err != nil && missing != nil {
				err = errors.Join(err, RemoveFile(path))
			} else if err != nil {
				err = errors.Join(err, WriteFile(path, string(old)))
			}
		}()
		if err := WriteFile(path, text); err != nil {
			return err
		}
	}
	return check()
}

func IsEmpty(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() == 0
}

func IsSameFile(a, b string) bool {
	first, _ := os.Stat(a) // nil is the same as nothing
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// FollowLinks follows the links in a log's path. The log itself may be absent, as during its rotation.
func FollowLinks(path string) string {
	const mostLinks = 40 // as in Linux
	for range mostLinks {
		if folder, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
			path = filepath.Join(folder, filepath.Base(path))
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		} else if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(path), target)
		}
		path = target
	}
	return path
}

// Glob is the C library's, which the caches use: no wildcard matches the dot that starts a name.
func Glob(pattern string) ([]string, error) {
	paths, err := filepath.Glob(pattern)
	dots := strings.Count("/"+filepath.Clean(pattern), "/.")
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Count("/"+filepath.Clean(path), "/.") > dots }), err
}
