package ship

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestANeighboursRotatedFilesAreNotRead(t *testing.T) {
	w := newWorld(t)
	put := func(name, text string) {
		w.must(os.WriteFile(filepath.Join(filepath.Dir(w.config.Log), name), []byte(text), 0o600))
	}
	for _, part := range []string{"-8080", "-8080.1", "-8080-20270106", "_18080.12", "-8080-2027-01-06", "-2083.1", "-2083.10", "-2020.1", "-2020-20270106"} {
		put("access"+part+".log", "1 /neighbour"+part+" 1\n")
	}
	for _, part := range []string{".1", "-20270104", "-2027010412", "-2027-01", "_2027-01-04T12:00", ".2027-01-04-12_00_00", "-1799211306", "-04012027", "-270104.1"} {
		put("access"+part+".log", w.line("/"+part, 1, 0))
	}
	w.expectAll()
}

// An earlier build has counted a neighbour's file, and the branch then loses that batch.
func TestABatchOfANeighboursFileCanStillBeReplayed(t *testing.T) {
	w := newWorld(t)
	w.config.Rotated = []string{"access-*"}
	w.must(os.WriteFile(filepath.Join(filepath.Dir(w.config.Log), "access-8080.1.log"), []byte(w.line("/other", 1, 0)), 0o600))
	w.expectAll()
	w.config.Rotated = nil
	w.expectTheSameAgain()
	w.expectCounted()
}

// The shipper's last look was a moment ago, and found the log empty.
func TestARunningShipperCountsTheCopiesBetweenItsLooks(t *testing.T) {
	for _, option := range []string{"nocompress", "compress", "olddir old\ncreateolddir"} {
		for keeps := 1; keeps <= 2; keeps++ {
			for rotations := 1; rotations <= 3; rotations++ {
				t.Run(fmt.Sprint(option, ", ", keeps, ", ", rotations), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t)
					if option[0] == 'o' {
						w.config.Rotated = []string{"old/access.log*"}
					}
					for day := range 1 + rotations {
						w.writeLines(fmt.Sprint("/", day), 20)
						w.logrotate(fmt.Sprint("rotate ", keeps), "copytruncate", option)
						if day == 0 {
							w.expectAll()
						}
					}
					w.expectTruth()
				})
			}
		}
	}
}

// lateLines has the shipper stop after it has seen a rotation. The server may then write on to the rotated file, which the next rotation deletes.
func lateLines(w *world, late, restarts bool) {
	w.writeLines("/a", 20)
	w.expectAll()
	if restarts {
		w.stop()
	}
	w.rename("", ".1")
	w.put("", nil)
	if !late {
		w.reopen()
	}
	w.expectAll()
	w.stop()
	if late {
		w.writeLines("/late", 5)
		w.reopen()
	}
	w.writeLines("/b", 20)
	w.rename("", ".1")
	w.reopen()
	w.expectTruth()
}

func TestLateLinesInARotatedFileThatIsDeletedAreAdmitted(t *testing.T) {
	lateLines(newWorld(t), true, false)
	lateLines(newWorld(t), false, false)
	lateLines(newWorld(t), false, true)
}

func TestLateLinesAreAdmittedByAShipperThatStartedAfterTheRotation(t *testing.T) {
	lateLines(newWorld(t), true, true)
}

// The packaged shipper does not own the log, and has no capabilities.
func TestLateLinesAreAdmittedByAShipperThatMayTakeNoLease(t *testing.T) {
	if knownbug.Open(t, 357) {
		return
	}
	w := newWorld(t)
	if err := os.Chown(w.path(""), os.Getuid()+1, -1); err != nil {
		knownbug.Lacks(t, err)
	}
	runtime.LockOSThread() // the thread ends with the test
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	w.must(unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	w.must(unix.Capset(&header, &capabilities[0]))
	lateLines(w, true, true)
}

// shred fills a file of a few bytes with noise, which may happen to have a newline and no control character.
func TestASmallFileThatIsBeingShreddedIsNoStretch(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.age(time.Second)
	w.expectAll()
	w.rename("", ".1")
	w.put(".2", []byte("k\xf3/\x99 q\xc0\xe1Z\xfe8\x87w)\xb2\n\xd4x\xaa0\xff"))
	w.expectAll()
	w.stop()
	w.must(os.Remove(w.path(".2")))
	w.expectAll()
	w.expectAdmitted(false)

	// A client may choose such a start for a line that counts.
	w.beHostile("\xf3\x99", "")
	w.stop()
	w.put(".0", []byte(w.line("/b", 1, 0)))
	w.expectAll()
}

// renamecopy is compressing a copy of only the header. The shipper reads a late line of the deleted original, and is killed.
func TestAStretchThatOutgrowsItsCopyIsAdmittedOnce(t *testing.T) {
	w := newWorld(t)
	w.put(".2", []byte(fileHeader+w.line("/earlier", 1, 0)))
	w.must(os.Chtimes(w.path(".2"), time.Time{}, time.Now().Add(-time.Hour)))
	w.write(fileHeader)
	w.expectAll()
	w.must(os.Remove(w.path("")))
	w.put(".1", []byte(fileHeader))
	w.put(".1.gz", nil)
	w.expectAll()
	w.writeLines("/late", 1)
	w.readAndDie()
	w.must(os.Remove(w.path(".1")))
	w.put(".1.gz", pack(".gz", []byte(fileHeader)))
	w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, time.Now().Add(-time.Second)))
	w.must(os.Remove(w.path(".2")))
	w.reopen()
	w.expectAll()
	w.expectAdmitted(true)
	if strings.Count(w.log.String(), "vanished") != 1 {
		t.Error(&w.log)
	}
}

// Compression drops a late line itself, if the shipper has not read it by then. Here it has.
func TestAFileThatIsCompressedAtOnceIsNotHeld(t *testing.T) {
	for _, header := range []string{"", fileHeader} {
		w := newWorld(t)
		w.write(header)
		w.expectAll()
		w.rename("", ".1")
		w.put("", nil)
		w.expectAll()
		w.put(".1.gz", pack(".gz", []byte(header)))
		w.writeLines("/late", 1)
		if header == "" {
			w.expectAll()
			w.stop()
		} else {
			w.readAndDie()
		}
		w.must(os.Remove(w.path(".1")))
		w.expectAll()
		if strings.Contains(w.log.String(), "seen to close") {
			t.Error(&w.log)
		}
	}
}

// readAndDie kills the shipper as soon as all lines have counted, before the end of its look.
func (w *world) readAndDie() {
	w.during = func() bool { return maps.Equal(w.counted(), w.want) }
	w.must(w.poll())
	w.during = func() bool { return false }
}

// A file with only a header passes for an early copy of any stretch. That the server holds it says nothing of an older one.
func TestAHeaderThatIsHeldDoesNotHoldAnOlderStretch(t *testing.T) {
	w := newWorld(t)
	w.write(fileHeader + w.line("/a", 1, 0))
	w.expectAll()
	w.rename("", ".2")
	w.reopen()
	w.expectAll()
	w.write(fileHeader)
	w.rename("", ".1")
	w.expectAll()
	w.stop()
	w.writeLines("/late", 1)
	w.must(os.Remove(w.path(".2")))
	w.reopen()
	w.expectAll()
	w.expectAdmitted(false)
}
