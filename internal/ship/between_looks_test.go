package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Each night's file starts with health checks. The shipper misses a whole day, and rotation deletes a file that began just like it.
func TestADayThatWasMissedIsNotAnOldDayWithOtherTimes(t *testing.T) {
	day := func(n int) []byte {
		midnight := fmt.Sprintf("2027-01-%02dT00:00:00Z", n)
		return append(visits(midnight, 30, 1), visits(fmt.Sprintf("2027-01-%02dT23:00:00Z", n), 40+n, 7+n)...)
	}
	for _, keeps := range []int{1, 3} {
		w := newNginxWorld(t)
		for n := 1; n <= 6; n++ {
			w.write(string(day(n)))
			w.want["/a"] += uint64(70 + n)
			if n != 5 {
				w.expectAll()
			}
			w.logrotate(fmt.Sprint("rotate ", keeps), "create")
			w.stop()
		}
		w.expectAdmitted(keeps == 1) // which deletes day 4 before it is seen rotated
	}
}

// rotatelogs and cronolog make their link again whenever the server is reloaded.
func TestALinkThatIsMadeAgainIsNoLostFile(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Link, os.Symlink} {
		w := newWorld(t)
		w.rename("", ".20270104")
		reload := func() {
			w.must(link(w.path(".20270104"), w.path(".new")))
			_ = os.Remove(w.path(""))
			w.rename(".new", "")
			w.writeLines("/a", 20)
		}
		reload()
		w.expectAll()
		reload()
		reload()
		w.expectAll()
		w.expectAdmitted(false)
	}
}

// The kernel gives a file its new time before its new size.
func TestAFirstLineThatIsBeingWrittenIsNoTruncation(t *testing.T) {
	w := newWorld(t)
	w.age(time.Hour)
	w.expectAll()
	w.must(unix.Futimes(int(w.writer.Fd()), nil))
	inventory, err := w.ship.look()
	w.must(err)
	w.writeLines("/a", 1)
	if err := w.ship.noteOutrun(inventory); !errors.Is(err, errRotating) {
		w.must(err)
	}
	inventory.close()
	w.expectAll()
	w.expectAdmitted(false)
}

// renamecopy has copied and compressed a file that had only its header, and the server then writes a line to the original.
func TestACopyOfOnlyTheHeaderIsNoWitnessForALateLine(t *testing.T) {
	for _, looksBefore := range []bool{false, true} {
		w := newWorld(t)
		for _, days := range []int{3, 2} {
			w.write(fileHeader + w.line("/earlier", 1, 0))
			w.age(time.Duration(days) * 24 * time.Hour)
			w.expectAll()
			w.rename("", fmt.Sprint(".", days))
			w.reopen()
		}
		w.write(fileHeader)
		w.expectAll()
		w.must(os.Remove(w.path("")))
		w.put(".1.gz", pack(".gz", []byte(fileHeader)))
		if looksBefore {
			w.expectAll()
		}
		w.writeLines("/late", 1)
		w.expectAll()
		w.stop()
		w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, time.Now().Add(-time.Second))) // logrotate's last step
		w.reopen()
		w.expectAll()
		w.expectAdmitted(false)
	}
}

// The kernel merges events that are alike and in a row, as the new live files are when the old ones leave the folder.
func TestRotationsIntoAnotherFolderAreAllCounted(t *testing.T) {
	for _, lines := range []int{0, 20} {
		for rotations := 1; rotations <= 3; rotations++ {
			w := newWorld(t)
			old := t.TempDir()
			w.config.Rotated = []string{filepath.Join(old, "*")}
			w.writeLines("/seen", lines)
			w.expectAll()
			w.ship.looked = w.ship.looked.Add(-time.Hour) // its branch has been down
			for day := range rotations {
				w.writeLines(fmt.Sprint("/", day), 20)
				w.must(os.Rename(w.path(""), filepath.Join(old, "access.log.1")))
				w.reopen()
			}
			w.expectTruth()
		}
	}
}

// The shipper counts the rotations and still has the first file open, but shred has destroyed what was written to that.
func TestAShreddedFileIsNotAccountedForByBeingOpen(t *testing.T) {
	for rotations := 1; rotations <= 2; rotations++ {
		w := newWorld(t)
		w.age(time.Hour)
		w.expectAll()
		w.ship.looked = w.ship.looked.Add(-time.Hour) // its branch has been down
		for day := range rotations {
			w.writeLines(fmt.Sprint("/", day), 20)
			w.logrotate("rotate 1", "create", "shred")
		}
		w.expectTruth()
	}
}

// A file is edited as it is rotated, with lines that have not been read. Nobody settles the doubt before rotation deletes it.
func TestADoubtedRotatedFileThatGoesUnsettledIsAdmitted(t *testing.T) {
	for _, settled := range []bool{false, true} {
		w := newNginxWorld(t)
		w.write(string(requests(0, 100, 1)))
		w.want["/a"] = 100
		w.expectAll()
		w.put(".1", requests(0, 100, 1))
		w.put(".2", bytes.ReplaceAll(requests(0, 130, 1), []byte("10.0.0.17"), []byte("5f1c")))
		w.must(w.writer.Truncate(0))
		if settled {
			skipDoubtedFile(t, w)
			w.expectAll()
		} else if err := w.poll(); !errors.As(err, new(*doubt)) {
			t.Fatalf("poll = %v", err)
		}
		w.stop()
		w.must(os.Remove(w.path(".2")))
		w.expectAll()
		w.expectAdmitted(!settled)
	}
}
