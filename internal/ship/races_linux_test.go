package ship

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// copytruncate copies an empty log. Lines come, the shipper reads them, and the truncation drops them.
func TestATruncationAfterAnEmptyCopyIsAdmittedOnce(t *testing.T) {
	w := newWorld(t)
	w.put(".1", nil)
	w.writeLines("/a", 1)
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.age(time.Second)
	w.expectAll()
	w.expectAdmitted(true)
	w.stop()
	w.writeLines("/b", 1)
	w.expectAll()
	if n := strings.Count(w.log.String(), "vanished"); n != 1 {
		t.Errorf("one stretch vanished, but the shipper said:\n%s", &w.log)
	}
}

// The shipper is held up as it opens the live file. Meanwhile rotation compresses that, begins to shred it, and makes no new one.
func TestALiveFileThatIsShreddedAsItIsOpenedIsNoStretch(t *testing.T) {
	for name, lines := range map[string]int{"all of it": 20, "its start": 200} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.writeLines("/a", lines)
			w.expectAll()
			w.ship.source.close() // a lease needs the file to itself
			clear(w.ship.source.kept)
			text := w.content("")
			noise := append(bytes.Repeat([]byte("\xf3\x01\x99\n"), 1024), text[min(len(text), 4096):]...)
			lease := func(command, kind int) (int, error) { return unix.FcntlInt(w.writer.Fd(), command, kind) }
			// A child of another test may still share a file that the shipper has closed.
			_, err := lease(unix.F_SETLEASE, unix.F_WRLCK)
			for end := time.Now().Add(time.Minute); errors.Is(err, unix.EAGAIN) && time.Now().Before(end); time.Sleep(time.Millisecond) {
				_, err = lease(unix.F_SETLEASE, unix.F_WRLCK)
			}
			if errors.Is(err, unix.EINVAL) {
				knownbug.Lacks(t, "this file system has no leases")
			}
			w.must(err)
			rotated := make(chan error, 1)
			go func() {
				for kind, _ := lease(unix.F_GETLEASE, 0); kind == unix.F_WRLCK; kind, _ = lease(unix.F_GETLEASE, 0) {
					time.Sleep(time.Millisecond)
				}
				err := errors.Join(os.Rename(w.path(""), w.path(".1")), os.WriteFile(w.path(".1.gz"), pack(".gz", text), 0o600), w.writer.Truncate(0))
				_, wrote := w.writer.Write(noise)
				_, released := lease(unix.F_SETLEASE, unix.F_UNLCK)
				rotated <- errors.Join(err, wrote, released)
			}()
			if err := w.poll(); !errors.Is(err, errRotating) || errors.As(err, new(*doubt)) {
				t.Errorf("the poll ended with: %v", err)
			}
			w.must(<-rotated)
			w.must(os.Remove(w.path(".1")))
			w.reopen()
			w.expectAll()
			w.expectAdmitted(false)
			if strings.Contains(w.log.String(), "vanished") {
				t.Errorf("no file vanished, but the shipper said:\n%s", &w.log)
			}
		})
	}
}
