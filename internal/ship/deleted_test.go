package ship

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// deletions leave the server writing to a deleted file, beside a new and empty one.
var deletions = map[string]func(*world){
	"rm": func(w *world) { w.remove(""); w.put("", nil) },
	"compress": func(w *world) {
		w.rename("", ".1")
		w.put("", nil)
		w.put(".1.gz", pack(".gz", w.content(".1")))
		w.remove(".1")
	},
}

// staysQuiet has the shipper look before and after a pause in which no file changes.
func (w *world) staysQuiet() {
	w.must(w.poll())
	time.Sleep(fileTimeTick)
	w.must(w.poll())
}

// Bug 550.
func TestADeletedLogIsFollowedThroughAQuietMinute(t *testing.T) {
	t.Parallel()
	for _, deletion := range deletions {
		w := newWorld(t)
		quietMinute := func() {
			w.expectAll()
			for _, k := range w.ship.source.kept {
				k.until = time.Time{}
			}
			w.expectAll()
		}
		w.writeLines("/a", 20)
		w.expectAll()
		deletion(w)
		quietMinute()
		w.writeLines("/hot", 20)
		quietMinute()
		w.expectAdmitted(false)
		w.reopen()
		quietMinute()
		if n := len(w.ship.source.kept); n != 1 {
			t.Errorf("%d files are open after the server has closed the deleted one", n)
		}
	}
}

// Bug 550.
func TestWritesToADeletedLogAreAdmittedAfterARestart(t *testing.T) {
	t.Parallel()
	for name, deletion := range deletions {
		for _, reopens := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", ", reopens), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				w.writeLines("/a", 20)
				w.expectAll()
				deletion(w)
				w.expectAll()
				w.stop()
				if reopens {
					w.reopen()
				}
				w.staysQuiet()
				w.expectAdmitted(false)
				w.writeLines("/hot", 20)
				w.expectTruth()
			})
		}
	}
}

func TestOtherWritesInTheFolderRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*world){
		"another log":               func(w *world) { w.put("~", []byte("an error\n")) },
		"half a line":               logs("9 /half"),
		"a slow compression":        func(w *world) { w.put(".1.gz", pack(".gz", w.content(".1"))[:20]) },
		"a file that came and went": func(w *world) { w.put(".2", []byte("noise")); w.must(os.Remove(w.path(".2"))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.config.Rotated = []string{"old/*", "access.log.*"}
			w.writeLines("/a", 20)
			renamesTo(".1")(w)
			w.put("~", nil)
			w.put(".1.gz", nil)
			w.staysQuiet()
			write(w)
			w.expectAll()
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// Nothing is left of such lines once the server has closed the file.
func TestWritesToADeletedLogWhileTheShipperIsDownAreAdmitted(t *testing.T) {
	if knownbug.Open(t, 550) {
		return
	}
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	deletions["compress"](w)
	w.expectAll()
	w.stop()
	w.writeLines("/hot", 20)
	w.reopen()
	w.expectTruth()
}

// Bug 551. The shipper runs, but waits for its branch. Each file is as new as the rotation.
func TestAWholeFileThatIsDeletedWhileTheShipperWaitsIsAdmitted(t *testing.T) {
	for _, packing := range []string{"nocompress", "compress", "compress\ndelaycompress"} {
		t.Run(packing, func(t *testing.T) {
			t.Parallel()
			for _, header := range []string{"", fileHeader} {
				for _, seen := range []int{0, 1, 20} {
					for _, deleted := range []string{"", ".1*", ".none"} {
						w := newWorld(t)
						w.writeLines("/a-moment-ago", 20)
						w.expectAll()
						w.logrotate("rotate 9", "create", packing)
						w.write(header)
						w.writeLines("/a", seen)
						w.expectAll()
						w.ship.looked = w.ship.looked.Add(-time.Hour)
						w.writeLines("/a", 5)
						w.logrotate("rotate 9", "create", packing)
						w.write(header)
						w.writeLines("/hot", 20)
						if deleted != "" {
							w.logrotate("rotate 9", "create", packing)
						}
						w.remove(deleted)
						w.reopen()
						w.writeLines("/c", 20)
						w.expectTruth()
						w.stop()
					}
				}
			}
		})
	}
}

// Bug 551. The branch fails at the live file's first batch. Meanwhile the next file comes, and is deleted.
func TestAFileThatIsDeletedDuringTheFirstBatchOfTheOneBeforeIsAdmitted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	options := []string{"rotate 9", "create", "compress"}
	w.writeLines("/old", 20)
	w.age(2 * time.Hour)
	w.expectAll()
	w.logrotate(options...)
	w.expectAll()
	w.writeLines("/a", 20)
	w.age(time.Hour) // the wait is that long, so the shipper lets go of the file
	last := w.ship.outbox.Last
	w.during = func() bool {
		if w.ship.outbox.Last > last {
			w.during = func() bool { return false }
			w.logrotate(options...)
			w.ship.letGo()
			w.writeLines("/hot", 20)
			w.logrotate(options...)
			w.remove(".1.gz")
			w.writeLines("/c", 20)
		}
		return false
	}
	if err := w.poll(); !errors.Is(err, errRotating) {
		t.Fatalf("the look during which the log was rotated gave %v", err)
	}
	w.ship.looked = w.ship.looked.Add(-time.Hour - time.Minute)
	w.ship.arrivals.since = w.ship.looked
	w.expectTruth()
}

// waitsAtAnEmptyLog has the shipper see an empty live file. While it waits, that gains text, and the next file comes and is deleted.
func waitsAtAnEmptyLog(t *testing.T, write func(*world), options ...string) {
	w := newWorld(t)
	options = append(options, "rotate 9", "create", "compress")
	w.writeLines("/old", 20)
	w.age(2 * time.Hour)
	w.expectAll()
	w.logrotate(options...)
	w.expectAll()
	w.ship.looked = w.ship.looked.Add(-time.Hour)
	write(w)
	w.logrotate(options...)
	w.writeLines("/hot", 20)
	w.logrotate(options...)
	w.remove(".1.gz")
	w.writeLines("/c", 20)
	w.expectTruth()
}

// Bug 551. No line of the earlier file counts, so only its time tells its compressed copy.
func TestAFileThatIsDeletedAfterOneWithNoRequestsIsAdmitted(t *testing.T) {
	t.Parallel()
	waitsAtAnEmptyLog(t, func(w *world) { w.write(fileHeader) })
}

func TestShreddingWhileTheShipperWaitsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for _, packing := range []string{"compress", "compress\ndelaycompress"} {
		for _, lines := range []int{0, 3} {
			w := newWorld(t)
			options := []string{"rotate 9", "create", "shred", packing}
			w.writeLines("/old", 20)
			w.expectAll()
			w.logrotate(options...)
			w.age(2 * time.Hour)
			w.expectAll()
			w.ship.looked = w.ship.looked.Add(-time.Hour)
			for _, n := range []int{lines, 20, 0} {
				time.Sleep(20 * time.Millisecond) // so that each rotation has its own tick of the files' clock
				w.writeLines("/a", n)
				w.logrotate(options...)
			}
			w.expectAll()
			w.expectAdmitted(false)
			w.stop()
		}
	}
}

// Bug 551. The file that the shipper has open is wiped, so only the moment of that tells its compressed copy from the deleted file.
func TestAFileThatIsDeletedAfterAShreddedOneIsAdmitted(t *testing.T) {
	t.Parallel()
	waitsAtAnEmptyLog(t, func(w *world) { w.writeLines("/a", 3) }, "shred")
}

// Bug 553. logrotate's copy leaves the live file as it is.
func TestAnEarlyCopyDoesNotExplainALaterTruncation(t *testing.T) {
	for name, next := range map[string]func(*world){
		"truncate":     func(w *world) { w.must(w.writer.Truncate(0)) },
		"rm":           both(deletes(""), (*world).reopen),
		"copy":         func(w *world) { w.logrotate("rotate 9", "copy", "compress", "delaycompress") },
		"copytruncate": func(w *world) { w.logrotate("rotate 9", "copytruncate", "compress") },
		"create":       func(w *world) { w.logrotate("rotate 9", "create", "compress") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, stopped := range []bool{false, true} {
				w := newWorld(t)
				w.writeLines("/a", 20)
				w.logrotate("rotate 9", "copy")
				w.must(os.Chtimes(w.path(".1"), time.Time{}, time.Now().Add(-time.Hour)))
				w.expectAll()
				w.ship.looked = w.ship.looked.Add(-time.Hour)
				if stopped {
					w.stop()
				}
				w.writeLines("/hot", 20)
				next(w)
				w.writeLines("/c", 20)
				w.expectTruth()
			}
		})
	}
}

// The shipper stops between copytruncate's two steps, and comes back an hour later.
func TestACopyThatHadJustBeenMadeExplainsATruncation(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.put(".1", w.content(""))
	w.must(os.Chtimes(w.path(".1"), time.Time{}, time.Now().Add(time.Hour))) // so that it is new however slow the look is
	w.expectAll()
	w.stop()
	w.must(w.writer.Truncate(0))
	w.writeLines("/c", 20)
	w.age(-2 * time.Hour)
	w.expectAll()
	w.expectAdmitted(false)
}

// The files are as after copytruncate.
func TestATruncationAfterACopyThatTheShipperNeverSawIsAdmitted(t *testing.T) {
	if knownbug.Open(t, 553) {
		return
	}
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.stop()
	w.logrotate("rotate 9", "copy")
	w.writeLines("/hot", 20)
	w.must(w.writer.Truncate(0))
	w.writeLines("/c", 20)
	w.expectTruth()
}

// The new live file's lines explain the write.
func TestWritesToADeletedLogJustBeforeTheServerReopensAreAdmitted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 550) {
		return
	}
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	deletions["compress"](w)
	w.expectAll()
	w.stop()
	w.staysQuiet()
	w.writeLines("/hot", 20)
	w.reopen()
	w.writeLines("/c", 20)
	w.expectTruth()
}

// Bug 550. A failed delivery closes the deleted file, which so leaves the sum of the open files.
func TestWritesToADeletedLogWhileTheBranchIsDownAreAdmitted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.age(time.Hour)
	deletions["rm"](w)
	w.staysQuiet()
	w.ship.letGo()
	w.writeLines("/hot", 20)
	w.expectTruth()
}

func TestClosingADeletedLogRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.age(time.Hour)
	deletions["rm"](w)
	w.staysQuiet()
	w.ship.letGo()
	w.expectAll()
	w.reopen()
	w.writeLines("/c", 20)
	w.expectAll()
	w.expectAdmitted(false)
}

// The second file has the inode of the log, but other lines.
func TestOtherWritesBesideALogUnderAnUnknownNameRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.rename("", ".old")
	w.put("", nil)
	w.put("~", nil)
	w.expectAll()
	w.stop()
	w.staysQuiet()
	for _, ending := range []string{"~", ".old"} {
		w.must(os.WriteFile(w.path(ending), []byte("an error\n"), 0o600))
		w.expectAll()
	}
	w.expectAdmitted(false)
}

// Bug 550. Nothing has been read from the file, so no cursor stands for it.
func TestWritesToAnEmptyLogUnderAnUnknownNameAreAdmittedAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	renamesTo(".1")(w)
	w.expectAll()
	w.rename("", ".old")
	w.put("", nil)
	w.expectAll()
	w.stop()
	w.staysQuiet()
	w.writeLines("/hot", 20)
	w.expectTruth()
}

// Bug 550.
func TestWritesToALogUnderAnUnknownNameAreAdmittedAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.rename("", ".old")
	w.put("", nil)
	w.expectAll()
	w.stop()
	w.staysQuiet()
	w.writeLines("/hot", 20)
	w.expectTruth()
}

// The kernel reports a write after it has changed the file, so a look can fall between the two.
func TestAWriteThatIsReportedLateRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.writeLines("/a", 20)
	// The look finds another queue, which is empty, and the next finds the report.
	queue := w.ship.writes.fd
	w.ship.writes.fd = -1
	w.expectAll()
	w.ship.writes.close()
	w.ship.writes.fd = queue
	w.expectAll()
	w.expectAdmitted(false)
}

// cp -p gives a new copy the time of a log that has long been quiet.
func TestACopyThatKeepsTheLogsTimeExplainsATruncation(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 553) {
		return
	}
	w := newWorld(t)
	w.writeLines("/a", 20)
	then := time.Now().Add(-time.Hour)
	w.must(os.Chtimes(w.path(""), time.Time{}, then))
	w.expectAll()
	w.put(".1", w.content(""))
	w.must(os.Chtimes(w.path(".1"), time.Time{}, then))
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.writeLines("/c", 20)
	w.expectAll()
	w.expectAdmitted(false)
}

// With delaycompress, logrotate makes the new live file just after it has wiped an old one, so the two may have one time.
func TestAnEmptyLogWithTheTimeOfAShreddedOneRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	rotate := func() {
		time.Sleep(20 * time.Millisecond) // so that each rotation has its own tick of the files' clock
		w.logrotate("rotate 9", "create", "shred", "compress", "delaycompress")
	}
	w.writeLines("/a", 20)
	w.expectAll()
	rotate()
	w.writeLines("/a", 20)
	rotate()
	for _, k := range w.ship.source.kept {
		w.must(os.Chtimes(w.path(""), time.Time{}, deleted(k.disk).ModTime()))
	}
	rotate()
	rotate()
	w.expectAll()
	w.expectAdmitted(false)
}

// Bug 551. The server goes on writing to a rotated file that the restarted shipper never had open, so that file is as new as the deleted one.
func TestLateLinesInAnOlderFileHideNoDeletedOne(t *testing.T) {
	t.Parallel()
	for _, packing := range []string{"nocompress", "compress\ndelaycompress", "shred\ncompress\ndelaycompress"} {
		for older, begin := range map[string]func(*world){"lines": func(w *world) { w.writeLines("/old", 20) }, "empty": nothing, "a header": logs(fileHeader)} {
			for _, idle := range []bool{false, true} {
				t.Run(fmt.Sprint(packing, ", ", older, ", ", idle), func(t *testing.T) {
					w := newWorld(t)
					begin(w)
					w.expectAll()
					w.rename("", ".1")
					w.put("", nil)
					if !idle {
						w.put("", []byte(w.line("/a", 1, 0)))
					}
					w.expectAll()
					w.stop()
					w.expectAll()
					w.writeLines("/late", 5)
					time.Sleep(20 * time.Millisecond)
					w.reopen()
					w.writeLines("/a", 5)
					for _, key := range []string{"/hot", "/c"} {
						time.Sleep(20 * time.Millisecond) // so that each rotation has its own tick of the files' clock
						w.logrotate("rotate 9", "create", packing)
						w.writeLines(key, 20)
					}
					w.remove(".1")
					w.expectTruth()
				})
			}
		}
	}
}

// When rotation later shreds such a copy, the compressed files that are older than the wiping would all pass for its own.
func TestACompressedCopyThatHasJustBeenBegunIsNotKeptOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.rename("", ".1")
	w.put(".1.packed", nil)
	w.reopen()
	w.config.Rotated = []string{"access.log.*"}
	w.expectAll()
	if n := len(w.ship.source.kept); n != 1 {
		t.Errorf("%d files are kept open, want only the live one", n)
	}
}

// Bug 553. The files, and the kernel's reports, are as in TestACopyThatKeepsTheLogsTimeExplainsATruncation.
func TestLinesBetweenACopyThatKeepsTheLogsTimeAndATruncationAreAdmitted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.writeLines("/a", 20)
	then := time.Now().Add(-time.Hour)
	w.must(os.Chtimes(w.path(""), time.Time{}, then))
	w.expectAll()
	w.put(".1", w.content(""))
	w.must(os.Chtimes(w.path(".1"), time.Time{}, then))
	w.expectAll()
	w.writeLines("/hot", 20)
	w.must(w.writer.Truncate(0))
	w.writeLines("/c", 20)
	w.expectTruth()
}
