package branch

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/sys/durable"
)

// sumSuffix names the checksums of a small file: those of its old and of its new contents, since a crash may leave either.
const sumSuffix = ".sum"

func sumOf(data []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) }

// replaceSummed replaces a file that Verify can check.
func replaceSummed(path string, data []byte) error {
	old, _ := os.ReadFile(path) // there may be none
	if err := durable.Replace(path+sumSuffix, fmt.Appendln(nil, sumOf(old), sumOf(data))); err != nil {
		return err
	}
	return durable.Replace(path, data)
}

// Verify checks the files of a data folder that are the branch's own, and not its store's. It changes nothing.
func Verify(dir string) error {
	_, all := openLosses(dir, nil, nil)
	for _, name := range []string{stampFile, receiptsFile, feedsFile, settingsFile, importsFile, heardFile, BirthmarkFile} {
		path := filepath.Join(dir, name)
		if sound, err := isSound(path); err == nil && !sound {
			all = errors.Join(all, fmt.Errorf("%s is damaged: it has no counts, so delete it", path))
		} else if !errors.Is(err, fs.ErrNotExist) { // a file of an earlier release has no checksums
			all = errors.Join(all, err)
		}
	}
	return all
}

func isSound(path string) (bool, error) {
	data, err := os.ReadFile(path)
	if err != nil || filepath.Base(path) == BirthmarkFile {
		return isSoundBirthmark(string(data)), err
	}
	if filepath.Base(path) == heardFile {
		return readHeard(filepath.Dir(path), true) != nil || json.Valid(data), nil // see readHeard
	}
	sums, err := os.ReadFile(path + sumSuffix)
	return slices.Contains(strings.Fields(string(sums)), sumOf(data)), err
}
