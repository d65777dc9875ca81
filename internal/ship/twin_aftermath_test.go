package ship

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// newTwinWorld has read a live file, and its twin, which is longer.
func newTwinWorld(t *testing.T) *world {
	w := newQuietWorld(t, "create")
	w.bookmarks = true
	w.ask(60, 20)
	w.expectAll()
	w.rotateAfterATick("create")
	w.ask(60, 12)
	w.expectAll()
	return w
}

// Bug 606. As after cp -r, each file has a new inode, and the rotated one is the older.
func TestACopiedFolderWithTwinsDoesNotCountTwice(t *testing.T) {
	t.Parallel()
	w := newTwinWorld(t)
	w.stop()
	for _, suffix := range []string{".2", ".1", ""} {
		time.Sleep(20 * time.Millisecond)
		w.put("~", w.content(suffix))
		w.rename(suffix, "~old"+suffix)
		w.rename("~", suffix)
	}
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.must(err)
	}
	w.expectCounted()
}

// Bug 607.
func TestOnlyTheNewestEmptyFilesAreKeptOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for n := 1; n <= 3*mostKeptEmpty; n++ {
		w.put(fmt.Sprint(".", n), nil)
		w.must(os.Chtimes(w.path(fmt.Sprint(".", n)), time.Time{}, time.Now().Add(-time.Duration(n)*time.Hour)))
	}
	w.expectAll()
	info, err := os.Stat(w.path(".1"))
	w.must(err)
	if kept := w.ship.source.kept; len(kept) != mostKeptEmpty+1 || kept[idOf(info)] == nil {
		t.Errorf("%d files are kept open, want the live one and the newest %d", len(kept), mostKeptEmpty)
	}
}

// Bug 608.
func TestABookmarkThatFitsBothTwinsCountsNothingTwice(t *testing.T) {
	t.Parallel()
	w := newTwinWorld(t)
	backup := slices.Clone(w.applied)
	w.stop()
	w.must(os.RemoveAll(w.config.Dir))
	w.restore(0)
	w.expectAll()
	w.applied, w.epoch = backup, w.epoch+1
	err := w.poll()
	w.expectCounted()
	if !knownbug.Open(t, 111) {
		w.must(err)
	}
}

// Bug 609.
func TestAGapThatIsRotatedInItsFirstMinuteIsAdmitted(t *testing.T) {
	t.Parallel()
	w := awayForThreeDays(t, false, nothing, "copytruncate")
	w.remove(".1")
	w.must(w.poll())
	if w.ship.outbox.Gap.Moved == 0 {
		t.Fatal("no gap is open")
	}
	w.rotateAfterATick("copytruncate")
	w.must(w.poll())
	w.later(w.expectTruth)
}

// An edit also leaves the old file deleted or under another name, and a new one that begins like it.
func TestEqualRequestsAroundARotationThatLeavesNoOriginalAreCounted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 580) {
		return
	}
	for name, rotate := range map[string]func(*world){
		"rotate 0": func(w *world) { w.logrotate("rotate 0", "create") },
		"olddir":   func(w *world) { w.logrotate("rotate 9", "create", "olddir old", "createolddir") },
		"renamecopy": func(w *world) {
			w.rename(".1", ".2")
			renamesTo(".tmp")(w)
			time.Sleep(20 * time.Millisecond)
			w.put(".1", w.content(".tmp"))
			w.remove(".tmp")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newQuietWorld(t, "create")
			w.ask(60, 12)
			rotate(w)
			w.ask(60, 20)
			w.expectTruth()
		})
	}
}

// logrotate has moved the files up, and its prerotate script has run for over a minute.
func TestAStartDuringALongPrerotateScriptRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 486) {
		return
	}
	w := newWorld(t)
	w.serve("/old")
	w.logrotate("rotate 9", "copytruncate")
	w.expectAll()
	w.stop()
	time.Sleep(20 * time.Millisecond)
	w.rename(".1", ".2")
	w.serve("/today")
	w.must(w.poll())
	w.later(w.expectTruth)
}

// Bug 475. After a reload the old workers end their requests in the old file, and some equal the first of each second in the new one.
func TestARotationByReloadIsNotDoubted(t *testing.T) {
	t.Parallel()
	w := newNginxWorld(t)
	w.write(string(requests(0, 20, 1)))
	w.want["/a"] = 20
	w.expectAll()
	w.stop()
	w.write(string(requests(20, 25, 1)))
	w.logrotate("rotate 9", "create")
	w.write(string(requests(20, 70, 1)))
	w.logrotate("rotate 9", "create")
	w.want["/a"] += 55
	w.expectAll()
}

// The files are as in TestARotationByReloadIsNotDoubted.
func TestAPartWithOtherLinesThatComesWithARotationIsDoubted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 475) {
		return
	}
	w := newNginxWorld(t)
	w.write(string(requests(0, 20, 1)))
	w.want["/a"] = 20
	w.expectAll()
	w.stop()
	w.write(string(requests(20, 25, 1)))
	w.logrotate("rotate 9", "create")
	w.rename(".1", ".2")
	w.put(".1", requests(20, 70, 1))
	w.want["/a"] += 50
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.expectCounted()
	}
}
