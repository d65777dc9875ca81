package ship

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/testkit/knownbug"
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

// later runs f as if it were an hour from now, since nothing can set the time at which a file was renamed.
func (w *world) later(f func()) {
	outer, then := w.t, time.Now().Add(time.Hour)
	defer func() { w.t = outer }()
	synctest.Test(outer, func(t *testing.T) {
		w.t = t
		time.Sleep(time.Until(then))
		f()
	})
}

// serve writes some lines that have the present time.
func (w *world) serve(key string) {
	for range 20 {
		w.write(strings.TrimSpace(w.line(key, 1, 60)) + time.Now().Format(" 2006-01-02T15:04:05.000Z07:00\n"))
	}
}

func (w *world) remove(glob string) {
	paths, _ := filepath.Glob(w.path(glob))
	for _, path := range paths {
		w.must(os.Remove(path))
	}
}

// awayForThreeDays has the shipper read four rotated files and stop. Three rotations follow.
func awayForThreeDays(t *testing.T, idle bool, before func(w *world), options ...string) *world {
	w := newWorld(t)
	for day := range 7 {
		if day == 4 {
			if !idle {
				w.serve("/read")
			}
			w.expectAll()
			before(w)
			w.expectAll()
			w.stop()
			time.Sleep(20 * time.Millisecond) // for the files' clock to move on
		}
		w.serve(fmt.Sprint("/", day))
		w.logrotate(append(options, "rotate 9")...)
	}
	return w
}

// Bug 474. No new live file shows that the rotation is over, or the numbers had a gap already.
func TestAMissingNumberIsAdmittedHoweverTheLogIsRotated(t *testing.T) {
	for name, c := range map[string]struct {
		options       string
		before, after func(w *world)
		deleted       []int // of which 5 has been read, and 0 is none
	}{
		"copytruncate, and an empty log": {"copytruncate", nothing, nothing, []int{0, 1, 2, 5}},
		"copytruncate, and new lines":    {"copytruncate", nothing, func(w *world) { w.serve("/today") }, []int{0, 1, 2, 5}},
		"copy, which loses nothing":      {"copy", nothing, nothing, []int{0, 1, 2, 5}},
		"no live file":                   {"nocreate", nothing, deletes(""), []int{0, 2, 5}},
		"an old gap":                     {"create", deletes(".3*"), nothing, []int{0, 1, 2, 5}},
		"an old gap at the start":        {"create", deletes(".1*"), nothing, []int{0, 2, 6}},
		"chmod": {"create", nothing, func(w *world) {
			time.Sleep(20 * time.Millisecond)
			paths, _ := filepath.Glob(w.path(".7*"))
			w.must(os.Chmod(paths[0], 0o640))
		}, []int{0, 2, 5}},
	} {
		for _, packing := range []string{"compress", "compress\ndelaycompress"} {
			t.Run(name+", "+packing, func(t *testing.T) {
				t.Parallel()
				for _, idle := range []bool{false, true} {
					for _, n := range c.deleted {
						w := awayForThreeDays(t, idle, c.before, c.options, packing)
						c.after(w)
						w.remove(fmt.Sprint(".", n, "*"))
						t.Logf("idle: %t, deleted: %d", idle, n)
						w.later(func() {
							w.expectTruth()
							w.stop()
							w.must(w.poll())
						})
						if n := strings.Count(w.log.String(), "a numbered file is missing"); n > 1 {
							t.Errorf("the loss was admitted %d times", n)
						}
					}
				}
			})
		}
	}
}

func (w *world) moveUp() {
	for n := 9; n > 0; n-- {
		_ = os.Rename(w.path(fmt.Sprint(".", n)), w.path(fmt.Sprint(".", n+1))) // not every number has a file
	}
}

func TestAGapThatLastsWithNoLossRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	var worlds []*world
	for _, mode := range []string{"create", "copytruncate"} {
		for _, idle := range []bool{false, true} {
			worlds = append(worlds, awayForThreeDays(t, idle, nothing, mode, "start 3"))
			worlds = append(worlds, awayForThreeDays(t, idle, deletes(".1"), mode))
			worlds = append(worlds, awayForThreeDays(t, idle, func(w *world) { w.put(".99", w.content("")) }, mode))
			// A prerotate script runs for an hour.
			w := awayForThreeDays(t, idle, nothing, mode)
			w.serve("/today")
			time.Sleep(time.Second)
			w.moveUp()
			w.serve("/meanwhile")
			worlds = append(worlds, w)
		}
	}
	// The numbers are days of the month, and the shop is closed on some.
	for _, days := range [][]int{{3, 4, 8, 9, 12}, {24, 25, 30, 1, 2}, {24, 25, 28, 30, 1}} {
		w := newWorld(t)
		for i, day := range days {
			w.serve(fmt.Sprint("/", day))
			if i == 2 {
				w.expectAll()
				w.stop()
			}
			time.Sleep(20 * time.Millisecond)
			w.rename("", fmt.Sprint(".", day))
			w.reopen()
		}
		worlds = append(worlds, w)
	}
	for i, w := range worlds {
		t.Log("world", i)
		w.later(func() {
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// Bug 486. The files show that the one below the gap took over from the one above.
func TestAnAbandonedRotationRaisesNoAlarmIfNoFileFitsTheGap(t *testing.T) {
	t.Parallel()
	for _, idle := range []bool{false, true} {
		for _, packing := range []string{"nocompress", "compress\ndelaycompress"} {
			w := newWorld(t)
			if sight(w.path("")).born.Sec == 0 {
				knownbug.Lacks(t, "this file system has no times of birth")
			}
			options := []string{"create", "rotate 9", packing}
			w.serve("/read")
			w.expectAll()
			w.logrotate(options...)
			if idle {
				w.expectAll()
			} else { // the server wrote on for a moment
				w.must(os.Chtimes(w.path(".1"), time.Time{}, time.Unix(0, nanoseconds(sight(w.path("")).born)).Add(10*time.Millisecond)))
			}
			w.stop()
			w.serve("/two-days")
			conf := w.config.Dir + ".conf"
			w.must(os.WriteFile(conf, fmt.Appendf(nil, "%s {\n%s\nprerotate\nfalse\nendscript\n}\n", w.config.Log, strings.Join(options, "\n")), 0o600))
			if exec.Command(launchtest.Need(t, "logrotate"), "--force", "--state", conf+".state", conf).Run() == nil {
				t.Fatal("the rotation was not abandoned")
			}
			w.logrotate(options...)
			w.later(func() {
				w.expectAll()
				w.expectAdmitted(false)
			})
		}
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

// Each of these has a twin that loses nothing, in TestADeletedFileCanLeaveNoTrace.
func TestTheOtherFilesThatAreDeletedOutOfTurnAreAdmitted(t *testing.T) {
	for name, h := range map[string]history{
		"dated":                     {renamesTo("-20270101"), logsLost, renamesTo("-20270102"), deletes("-20270102")},
		"number 1, and chmod":       {rotates, logsLost, rotates, deletes(".1"), func(w *world) { w.must(os.Chmod(w.path(".2"), 0o600)) }},
		"a first copy, and no time": {copiesAndTruncates, logsLost, copiesAndTruncates, logsKept, deletes(".1")},
		"the live file":             {rotates, logsLost, deletes(""), (*world).reopen, logsKept},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 474) {
				return
			}
			w := newWorld(t)
			w.put(".1", []byte(w.line("/old", 1, 0)))
			w.writeLines("/read", 20)
			w.expectAll()
			w.stop()
			for _, happen := range h {
				time.Sleep(20 * time.Millisecond)
				happen(w)
			}
			w.later(func() {
				w.must(w.poll())
				w.expectAdmitted(true)
			})
		})
	}
}

// Bug 474. For its first minute, the gap may be that of a rotation under way. The shipper has read on by then.
func TestAFirstCopyThatIsDeletedJustBeforeTheShipperReturnsIsAdmitted(t *testing.T) {
	w := awayForThreeDays(t, false, nothing, "copytruncate")
	w.serve("/today")
	w.remove(".1")
	w.must(w.poll())
	w.stop()
	w.later(w.expectTruth)
}

// The shipper returns while a prerotate script runs, and an empty log has just gained lines.
func TestAGapThatRotationFillsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve("/old")
	w.logrotate("rotate 9", "copytruncate")
	w.expectAll()
	w.stop()
	time.Sleep(20 * time.Millisecond)
	w.rename(".1", ".2")
	w.serve("/today")
	w.expectAll()
	if w.ship.outbox.Gap.Moved == 0 {
		t.Fatal("the gap was not noted")
	}
	w.put(".1", w.content(""))
	w.must(w.writer.Truncate(0))
	w.stop()
	w.later(func() {
		w.expectAll()
		w.expectAdmitted(false)
	})
}
