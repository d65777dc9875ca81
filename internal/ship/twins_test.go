package ship

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A history is what happens to a log at each of some moments. The shipper reads it after the first, and is then stopped.
type history []func(w *world)

// evidence plays a history, and returns all that the folder then shows: the names, the bytes, which
// file is the one that was live, and at which of the moments each was born, written and changed.
func (h history) evidence(t *testing.T) map[string]string {
	w := newWorld(t)
	var ends []int64
	var seen sighting
	for i, happen := range h {
		happen(w)
		if i == 0 {
			w.must(w.poll())
			w.stop()
			seen = sight(w.path(""))
		}
		ends = append(ends, time.Now().UnixNano())
		// The files' clock lags, so wait until it has passed too.
		for probe := filepath.Join(w.config.Dir, "clock"); nanoseconds(sight(probe).modified) <= ends[i]; time.Sleep(time.Millisecond) {
			w.must(os.WriteFile(probe, []byte{0}, 0o600))
		}
	}
	moment := func(at unix.StatxTimestamp) int { i, _ := slices.BinarySearch(ends, nanoseconds(at)); return i }
	shown := map[string]string{}
	paths, _ := filepath.Glob(w.path("*"))
	for _, path := range paths {
		var stat unix.Statx_t
		w.must(unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS, &stat))
		f, name := sight(path), filepath.Base(path)
		shown[name] = fmt.Sprintf("%q, seen: %t, born: %d, written: %d, changed: %d",
			w.content(path[len(w.path("")):]), f.inode == seen.inode && f.born == seen.born, moment(f.born), moment(f.modified), moment(stat.Ctime))
	}
	shown["."] = fmt.Sprint("changed: ", moment(sight(filepath.Dir(w.path(""))).modified))
	return shown
}

func nanoseconds(at unix.StatxTimestamp) int64 { return at.Sec*1e9 + int64(at.Nsec) }

// expectTwins demands that two histories leave the same evidence. No shipper can then be right after both.
func expectTwins(t *testing.T, one, other history) {
	t.Helper()
	if a, b := one.evidence(t), other.evidence(t); !maps.Equal(a, b) {
		t.Errorf("the histories differ:\n%q\n%q", a, b)
	}
}

func nothing(*world) {}

func logs(text string) func(*world) { return func(w *world) { w.write(text) } }

func deletes(suffix string) func(*world) { return func(w *world) { w.remove(suffix) } }

func renamesTo(suffix string) func(*world) {
	return func(w *world) { w.rename("", suffix); w.reopen() }
}

func copiesTo(suffix string) func(*world) {
	return func(w *world) { w.put(suffix, w.content("")); w.must(w.writer.Truncate(0)) }
}

func both(first, second func(*world)) func(*world) {
	return func(w *world) { first(w); second(w) }
}

var (
	logsRead, logsLost, logsKept = logs("1 /read 1\n"), logs("2 /lost 1\n"), logs("3 /kept 1\n")
	movesUp                      = (*world).moveUp
	rotates                      = both(movesUp, renamesTo(".1"))
	copiesAndTruncates           = both(movesUp, copiesTo(".1"))
)

// Bug 474. The first history of each pair loses a file, and the second is ordinary life.
func TestADeletedFileCanLeaveNoTrace(t *testing.T) {
	t.Parallel()
	const first, second, third = "-20270101", "-20270102", "-20270103"
	for name, pair := range map[string][2]history{
		"dated copies, or notifempty skips a day": {
			{logsRead, copiesTo(first), logsLost, copiesTo(second), deletes(second), logsKept, copiesTo(third)},
			{logsRead, copiesTo(first), nothing, nothing, nothing, logsKept, copiesTo(third)},
		},
		"dated files, or nocreate while the server is stopped for a day": {
			{logsRead, renamesTo(first), logsLost, renamesTo(second), deletes(second), logsKept, renamesTo(third)},
			{logsRead, func(w *world) { w.rename("", first) }, nothing, (*world).reopen, nothing, logsKept, renamesTo(third)},
		},
		"the live file, or nocreate while the server is stopped for a day": {
			{logsRead, rotates, logsLost, deletes(""), (*world).reopen, logsKept},
			{logsRead, func(w *world) { w.rename("", ".1") }, nothing, nothing, (*world).reopen, logsKept},
		},
		// The file that ends in ~ stands for any other in the folder.
		"number 1 and then chmod, or a prerotate script is running": {
			{logsRead, rotates, logsLost, rotates, func(w *world) { w.must(os.Chmod(w.path(".2"), 0o600)) }, deletes(".1")},
			{logsRead, nothing, nothing, both(rotates, func(w *world) { w.put("~", nil) }), movesUp, deletes("~")},
		},
		"number 1 of a log that had no numbers, or start 2": {
			{logsRead, rotates, logsLost, both(rotates, deletes(".1"))},
			{logsRead, nothing, nothing, renamesTo(".2")},
		},
		"the first copy beside lines with no times, or a prerotate script is running": {
			{logsRead, copiesAndTruncates, logsLost, copiesAndTruncates, both(logsKept, logsKept), deletes(".1")},
			{logsRead, both(copiesAndTruncates, func(w *world) { w.put("~", nil) }), logsKept, movesUp, logsKept, deletes("~")},
		},
	} {
		t.Run(name, func(t *testing.T) { expectTwins(t, pair[0], pair[1]) })
	}
}

// Bug 486. The first history of each pair loses a file, and in the second a rotation is abandoned.
func TestAnAbandonedRotationCanLookLikeADeletedFile(t *testing.T) {
	t.Parallel()
	expectTwins(t,
		history{logsRead, rotates, logsLost, rotates, deletes(".1"), logsKept, rotates},
		history{logsRead, nothing, nothing, rotates, movesUp, logsKept, rotates})
	expectTwins(t,
		history{logsRead, copiesAndTruncates, logsLost, copiesAndTruncates, deletes(".1"), logsKept, copiesAndTruncates},
		history{logsRead, copiesAndTruncates, nothing, movesUp, nothing, logsKept, copiesAndTruncates})
}

// Bug 475. In the first history of each pair a person copies a line, and in the second the server writes it again.
func TestAPartOfTheLiveFileCanLookLikeNewLines(t *testing.T) {
	t.Parallel()
	copies := func(suffix string) func(*world) {
		return func(w *world) { w.put(suffix, bytes.SplitAfter(w.content(""), newline)[1]) }
	}
	t.Run("a number, or rotatelogs -n", func(t *testing.T) {
		goesOn := func(w *world) { w.put(".1", []byte("3 /kept 1\n")) }
		expectTwins(t, history{both(logsRead, logsKept), copies(".1")}, history{both(logsRead, logsKept), goesOn})
	})
	t.Run("after a rotation that the shipper has not seen, or one rotation more", func(t *testing.T) {
		const first, second = "-20270101", "-20270102"
		today := logs("4 /today 1\n3 /kept 1\n")
		expectTwins(t,
			history{logsRead, copiesTo(first), both(today, copies(second))},
			history{logsRead, copiesTo(first), both(both(logsKept, copiesTo(second)), today)})
	})
}
