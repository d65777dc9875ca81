package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 611. The shipper has a rotated file's first lines, and shred wipes it before the rest is read.
// With a compressed copy nothing is lost. Without one, the loss must be admitted.
func TestAFileThatIsWipedDuringALookHasNotBeenRead(t *testing.T) {
	t.Parallel()
	const older, newer = "-20270101", "-20270102"
	for name, wiped := range map[string][]byte{"noise with no newline": bytes.Repeat([]byte{0x81, 0x01}, 100), "truncated": nil} {
		for _, copied := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", copied: ", copied), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				w.writeLines("/a", 2)
				w.rename("", older)
				w.reopen()
				w.writeLines("/b", 2)
				w.rename("", newer)
				if copied {
					time.Sleep(20 * time.Millisecond) // a tick of the files' clock
					w.put(newer+".gz", pack(".gz", w.content(newer)))
				} else {
					delete(w.want, "/b")
				}
				w.during = func() bool {
					if w.ship.reading != nil { // the older file's lines are being sent
						w.put(newer, wiped)
					}
					return false
				}
				if err := w.poll(); !errors.Is(err, errRotating) {
					w.must(err)
				}
				w.during = func() bool { return false }
				w.stop()
				w.must(os.Remove(w.path(newer)))
				if copied {
					w.must(os.Remove(w.path(older)))
				}
				w.reopen()
				w.expectAll()
				w.expectAdmitted(!copied)
			})
		}
	}
}

// Bug 611. With no times of birth, the oldest file seems new while it is being shredded, and no longer seems compressed.
func TestAnOldFileThatIsBeingShreddedRaisesNoAlarm(t *testing.T) {
	if knownbug.Open(t, 110) {
		return
	}
	t.Parallel()
	hideBirths(t)
	w := newWorld(t)
	w.put(".3.gz", pack(".gz", []byte(w.line("/a", 1, 0))))
	w.put(".2.gz", pack(".gz", []byte(w.line("/b", 1, 0))))
	w.writeLines("/c", 2)
	w.expectAll()
	w.put(".1.gz", pack(".gz", w.content("")))
	w.must(os.Remove(w.path("")))
	w.expectAll()
	w.stop()
	time.Sleep(20 * time.Millisecond) // a tick of the files' clock
	w.put(".3.gz", nil)
	w.expectAll()
	w.expectAdmitted(false)
}
