package setup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// What a Watch learns of a cache's settings must outlast it, and reach the spool's other watcher.
// The spool is the only file that both may write, so their notes are its extended attributes.

// A note is the name of one. Its value is lines of text, compressed since ext4 gives them 4 KB in all.
type note string

const (
	// settingsNote has a cache's name and a file from which it starts, for each that has named the spool.
	settingsNote note = "user.treetop.settings"
	// unloggedNote is the list of unloggedSuffix, where the keeper may not write to the folder.
	unloggedNote note = "user.treetop.unlogged"
	// clearedNote has the version of each file of settings at the keeper's last look that found no bypass.
	clearedNote note = "user.treetop.cleared"
	// mendedNote has the time of a list of accepted bypasses, and then its entries that have been mended since,
	// and the blocks within them that have been counted.
	mendedNote note = "user.treetop.mended"
	// leftNote has the time of the keeper's last look that found some settings left behind.
	leftNote note = "user.treetop.left"
)

// of returns a spool's note, or "" if it has none that can be read.
func (n note) of(path string) string {
	const longestValue, longestText = 64 << 10, 4 << 20
	value := make([]byte, longestValue)
	size, err := unix.Lgetxattr(path, string(n), value)
	if err != nil {
		return ""
	}
	r, err := gzip.NewReader(bytes.NewReader(value[:size]))
	if err != nil {
		return ""
	}
	text, err := io.ReadAll(io.LimitReader(r, longestText))
	if err != nil {
		return ""
	}
	return string(text)
}

// save writes a spool's note if it has changed. A spool that is missing gets it at a later look.
func (n note) save(path, text string) error {
	if n.of(path) == text || !exists(path) {
		return nil
	}
	var value bytes.Buffer
	w := gzip.NewWriter(&value)
	_, err := io.WriteString(w, text)
	if err := errors.Join(err, w.Close(), unix.Lsetxattr(path, string(n), value.Bytes(), 0)); err != nil {
		return fmt.Errorf("a restart will forget the spool's attribute %s: %w", n, err)
	}
	return nil
}
