package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// awayForTwoDays has the shipper read three rotated files and stop, with or without lines in the live one. Two rotations follow.
func awayForTwoDays(t *testing.T, idle bool, options ...string) *world {
	w := newWorld(t)
	if sight(w.path("")).born.Sec == 0 {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
	for day := range 5 {
		if day == 3 && !idle {
			w.writeLines("/read", 20)
		}
		if day == 3 {
			w.expectAll()
			w.stop()
		}
		w.writeLines(fmt.Sprint("/", day), 20)
		w.logrotate(append(options, "rotate 9")...)
	}
	w.writeLines("/today", 20)
	return w
}

// Bug 474.
func TestANumberedFileThatIsDeletedOutOfTurnIsAdmittedIfUnread(t *testing.T) {
	t.Parallel()
	var worlds []*world
	for _, idle := range []bool{false, true} {
		for _, packing := range []string{"nocompress", "compress", "compress\ndelaycompress"} {
			for start := range 2 {
				for _, age := range []int{0, 1, 3, 9} { // two with unread lines, one that was read, and none
					w := awayForTwoDays(t, idle, "create", packing, fmt.Sprint("start ", start))
					paths, _ := filepath.Glob(w.path(fmt.Sprint(".", start+age, "*")))
					for _, path := range paths {
						w.must(os.Remove(path))
					}
					worlds = append(worlds, w)
				}
			}
		}
	}
	time.Sleep(fileTimeTick)
	for _, w := range worlds {
		w.expectTruth()
		w.stop()
		w.must(w.poll())
		if n := strings.Count(w.log.String(), "a numbered file is missing"); n > 1 {
			t.Errorf("the loss was admitted %d times", n)
		}
	}
}

func TestNumbersThatRotationLeavesOutRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	var worlds []*world
	for _, idle := range []bool{false, true} {
		worlds = append(worlds, awayForTwoDays(t, idle, "create", "start 3"))
		// logrotate moves the files up, and then runs a script before it moves the live one.
		w := awayForTwoDays(t, idle, "create")
		time.Sleep(50 * time.Millisecond)
		for n := 5; n > 0; n-- {
			w.rename(fmt.Sprint(".", n), fmt.Sprint(".", n+1))
		}
		worlds = append(worlds, w)
	}
	time.Sleep(fileTimeTick)
	for _, w := range worlds {
		w.expectAll()
		w.expectAdmitted(false)
	}
}

// logrotate moves the files up, and leaves the live one if its script fails.
func TestAnAbandonedRotationRaisesNoAlarm(t *testing.T) {
	if knownbug.Open(t, 486) {
		return
	}
	w := awayForTwoDays(t, false, "create")
	for n := 5; n > 0; n-- {
		w.rename(fmt.Sprint(".", n), fmt.Sprint(".", n+1))
	}
	w.logrotate("create", "rotate 9")
	time.Sleep(fileTimeTick)
	w.expectTruth()
}

// With dates for names, nothing is left to show the file: logrotate also skips a day that has no lines.
func TestADatedFileThatIsDeletedOutOfTurnIsAdmitted(t *testing.T) {
	if knownbug.Open(t, 474) {
		return
	}
	w := newWorld(t)
	w.writeLines("/read", 20)
	w.expectAll()
	w.stop()
	for _, date := range []string{"-20270101", "-20270102"} {
		w.rename("", date)
		w.reopen()
		w.writeLines("/after"+date, 20)
	}
	w.must(os.Remove(w.path("-20270102")))
	w.expectTruth()
}
