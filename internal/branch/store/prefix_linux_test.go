package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/core/item"
)

// BenchmarkNewPrefix times the steps of a full-size branch's first question
// about a prefix, with the key files in the page cache and without. A fleet
// waits for the slowest of its branches, so the second is the one that counts.
func BenchmarkNewPrefix(b *testing.B) {
	dir, t := b.TempDir(), traffic{*benchKeys}
	s := openSubject(dir, newClock())
	defer s.Close()
	t.pass(b, s.apply, 24, 1)
	time.Sleep(3 * time.Second) // for the last checkpoint
	s.warm()

	for _, c := range []struct {
		what, format string
		cold         bool
	}{
		{"a fifth of the keys, cached", "/assets/site-%d", false},
		{"a fifth of the keys, from disk", "/assets/site-%d/", true},
		{"an 80th of the keys, cached", "/assets/site-%d/v1", false},
		{"an 80th of the keys, from disk", "/assets/site-%d/v2", true},
	} {
		var steps [3][]time.Duration
		for i := range 5 {
			if c.cold {
				uncache(dir)
			}
			p := s.Pin()
			sel := item.Selection{Counter: 1, Prefix: fmt.Sprintf(c.format, i)}
			table := must(p.Select(sel))
			steps[0] = append(steps[0], timed(func() { table.ready() }))
			steps[1] = append(steps[1], timed(func() { table.Histogram() }))
			steps[2] = append(steps[2], timed(func() { s.largest(sel, 500) }))
			p.Close()
		}
		median := func(step int) float64 { return millis(slices.Sorted(slices.Values(steps[step]))[2]) }
		report(c.what, "keys %.1f ms, histogram %.1f ms, 500 largest %.1f ms", median(0), median(1), median(2))
	}
}

// BenchmarkByDirectory times a full-size branch's part in an outline of the most directories.
func BenchmarkByDirectory(b *testing.B) {
	dir, t := b.TempDir(), traffic{*benchKeys}
	s := openSubject(dir, newClock())
	defer s.Close()
	t.pass(b, s.apply, 24, 1)
	time.Sleep(3 * time.Second) // for the last checkpoint
	p := s.Pin()
	defer p.Close()
	table, dirs := must(p.Select(item.Selection{})), item.Directories{""}
	for id := range table.Above(0) {
		if key, _ := table.Key(id); len(dirs) < item.MaxDirectories {
			dirs = append(dirs, key[:len(key)/2])
		} else {
			break
		}
	}
	dirs = slices.Compact(slices.Sorted(slices.Values(dirs)))
	for _, from := range []string{"cached", "from disk"} {
		items := 0
		took := timed(func() { table.ByDirectory(dirs, func(int, item.ID, uint64) { items++ }) })
		if items != table.Histogram().Above(0) {
			b.Fatalf("it gave %d items: %v", items, table.Err())
		}
		report(from, "%d items in %d directories, %.0f ms", items, len(dirs), millis(took))
		uncache(dir)
	}
}

func uncache(dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "keys-*"))) {
		file := must(os.Open(path))
		must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		file.Close()
	}
}
