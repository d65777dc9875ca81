package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// moveAway gives the live file a name that the shipper does not list, and does not tell the server.
func (w *world) moveAway(to string) string {
	to = filepath.Join(filepath.Dir(w.config.Log), to)
	w.must(os.MkdirAll(filepath.Dir(to), 0o700))
	w.must(os.Rename(w.config.Log, to))
	w.put("", nil)
	return to
}

// newRotatedWorld has a rotated file, and a live one with some lines or none. The shipper has read both.
func newRotatedWorld(t *testing.T, lines int) *world {
	w := newWorld(t)
	w.writeLines("/old", 20)
	renamesTo(".1")(w)
	w.writeLines("/a", lines)
	w.expectAll()
	return w
}

// expectAlarms looks twice, and demands that the branch is told of so many losses.
func (w *world) expectAlarms(want int) {
	w.t.Helper()
	before := len(w.applied)
	w.must(w.poll())
	w.must(w.poll())
	var got int
	for _, a := range w.applied[before:] {
		if a.partial != "" {
			got++
		}
	}
	if got != want {
		w.t.Fatalf("the branch was told of %d losses, want %d\n%s", got, want, &w.log)
	}
}

// Bug 550.
func TestEachWriteToAMovedLogIsAdmittedOnce(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"access.log.old", "elsewhere/access.log"} {
		for _, lines := range []int{0, 20} {
			t.Run(fmt.Sprint(to, ", ", lines), func(t *testing.T) {
				w := newRotatedWorld(t, lines)
				path := w.moveAway(to)
				w.expectAll()
				w.stop()
				w.expectAlarms(0)
				w.writeLines("/hot", 20)
				w.expectAlarms(1)
				w.stop()
				w.expectAlarms(0)

				// While the shipper is down the file is renamed again, and written, and the server then opens its log.
				w.stop()
				w.must(os.Rename(path, path+"er"))
				w.writeLines("/hot", 20)
				w.reopen()
				w.writeLines("/c", 20)
				w.expectAlarms(1)
				w.later(func() { w.expectAlarms(0) })
				if moved := w.ship.outbox.Moved; len(moved) > 0 {
					t.Errorf("the outbox still has %v", moved)
				}
			})
		}
	}
}

// Bug 550. The shipper closes an empty file after a quiet minute.
func TestWritesToAnEmptyLogThatWasMovedAreAdmittedAfterAQuietMinute(t *testing.T) {
	t.Parallel()
	w := newRotatedWorld(t, 0)
	w.moveAway("elsewhere/access.log")
	w.expectAll()
	for _, k := range w.ship.source.kept {
		k.until = time.Time{}
	}
	w.expectAlarms(0)
	w.writeLines("/hot", 20)
	w.expectTruth()
}

// Bug 550.
func TestWritesToALogThatWasRenamedWhileTheShipperWasDownAreAdmitted(t *testing.T) {
	t.Parallel()
	for _, lines := range []int{20, 0} {
		w := newRotatedWorld(t, lines)
		if lines == 0 && sight(w.path("")).born.Sec == 0 {
			knownbug.Lacks(t, "this file system has no times of birth")
		}
		w.stop()
		w.moveAway("access.log.old")
		w.must(w.poll())
		w.writeLines("/hot", 20)
		w.expectAlarms(1)
	}
}

// The shipper does not search the disk for the file.
func TestWritesToAnEmptyLogThatLeftTheFolderWhileTheShipperWasDownAreAdmitted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 550) {
		return
	}
	w := newRotatedWorld(t, 0)
	w.stop()
	w.moveAway("elsewhere/access.log")
	w.must(w.poll())
	w.writeLines("/hot", 20)
	w.expectTruth()
}

// Bug 550.
func TestAnUnreadableMovedLogRaisesTheAlarmOnlyWhenItGrows(t *testing.T) {
	t.Parallel()
	for name, seen := range map[string]func(*world){
		"seen":       (*world).expectAll,
		"late lines": func(w *world) { w.writeLines("/late", 3); w.expectAll() },
		"unseen":     nothing,
	} {
		for _, lines := range []int{0, 3, 200} {
			t.Run(fmt.Sprint(name, ", ", lines), func(t *testing.T) {
				w := newRotatedWorld(t, lines)
				if name == "unseen" && sight(w.path("")).born.Sec == 0 {
					knownbug.Lacks(t, "this file system has no times of birth")
				}
				path := w.moveAway("access.log.old")
				seen(w)
				w.stop()
				w.must(os.Chmod(path, 0))
				runtime.LockOSThread() // the thread ends with the test
				w.must(unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
				if name == "unseen" {
					w.expectAlarms(1) // the file has vanished from the log, as a readable one would have
				}
				for range 2 {
					w.expectAlarms(0)
					w.writeLines("/hot", 1)
					w.expectAlarms(1)
					w.stop()
				}
			})
		}
	}
}

// The shipper cannot even see the file's size.
func TestWritesToALogInAFolderThatTheShipperMayNotEnterAreAdmitted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 550) {
		return
	}
	w := newRotatedWorld(t, 20)
	dir := filepath.Dir(w.moveAway("elsewhere/access.log"))
	w.expectAll()
	w.stop()
	w.must(os.Chmod(dir, 0))
	defer func() { w.must(os.Chmod(dir, 0o700)) }()
	w.writeLines("/hot", 20)
	w.must(withoutPrivileges(w.poll))
	w.expectAdmitted(true)
}

// Bug 550.
func TestWritesToAMovedLogThatTheShipperMayNotReadAreAdmitted(t *testing.T) {
	t.Parallel()
	w := newRotatedWorld(t, 20)
	path := w.moveAway("access.log.old")
	w.expectAll()
	w.stop()
	w.must(os.Chmod(path, 0))
	w.writeLines("/hot", 20)
	w.must(withoutPrivileges(w.poll))
	w.expectAdmitted(true)
}

// Bug 550.
func TestAMovedLogThatLosesNothingRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*world){
		"touch -m": func(w *world) {
			w.staysQuiet()
			w.must(os.Chtimes(w.path(".old"), time.Time{}, time.Now()))
		},
		"half a line":         logs("9 /half"),
		"it is deleted":       both(deletes(".old"), func(w *world) { w.reopen(); w.put("~", []byte("another log\n")) }),
		"it gets a good name": func(w *world) { w.writeLines("/late", 20); w.rename(".old", ".2") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRotatedWorld(t, 20)
			w.moveAway("access.log.old")
			w.writeLines("/late", 20)
			w.expectAll()
			w.stop()
			happen(w)
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// An editor leaves the old file as a backup. The lines that the shipper had not read are in the new one too.
func TestABackupOfTheLiveFileRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newRotatedWorld(t, 20)
	w.stop()
	w.writeLines("/b", 20)
	w.moveAway("access.log~")
	w.put("", w.content("~"))
	w.reopen()
	w.expectAll()
	w.expectAdmitted(false)
}
