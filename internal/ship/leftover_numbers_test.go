package ship

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// awayBesideALeftover has logrotate pass over a compressed file, since it is not told to compress. The shipper misses files 1 and 2.
func awayBesideALeftover(t *testing.T, leftover, deleted string) {
	w := newWorld(t)
	if sight(w.path("")).born.Sec == 0 {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	w.serve("/old")
	_, _ = z.Write(w.content(""))
	w.must(z.Close())
	w.expectAll()
	w.put(leftover, packed.Bytes())
	w.remove("")
	w.reopen()
	for day := range 5 {
		time.Sleep(20 * time.Millisecond)
		w.serve(fmt.Sprint("/", day))
		if day <= 2 {
			w.expectAll()
		}
		if day == 2 {
			w.stop()
		}
		time.Sleep(20 * time.Millisecond)
		w.logrotate("create", "rotate 9")
	}
	if deleted != "" {
		w.remove(deleted)
	}
	w.later(func() {
		w.must(w.poll())
		w.expectAdmitted(deleted != "")
	})
}

// Bug 474.
func TestALeftoverFileHidesNoOtherNumber(t *testing.T) {
	t.Parallel()
	for _, leftover := range []string{".0.gz", ".2.gz"} {
		for _, deleted := range []string{"", ".1"} {
			t.Run(leftover+" "+deleted, func(t *testing.T) { awayBesideALeftover(t, leftover, deleted) })
		}
	}
}

// Bug 474. The last file that was read is the oldest, so none above it shows that the files move up.
func TestALeftoverZeroHidesNoNumberInAShortSeries(t *testing.T) {
	t.Parallel()
	for _, deleted := range []string{"", ".1"} {
		w := newWorld(t)
		w.put(".0.gz", pack(".gz", []byte(w.line("/old", 1, 0))))
		time.Sleep(20 * time.Millisecond)
		w.serve("/read")
		w.expectAll()
		w.stop()
		for _, key := range []string{"/a", "/hot"} {
			w.serve(key)
			time.Sleep(20 * time.Millisecond)
			w.logrotate("create", "rotate 2")
		}
		if deleted != "" {
			w.remove(deleted)
		}
		w.later(w.expectTruth)
	}
}

// Bug 474.
func TestALeftoverFileHidesNotEvenItsOwnNumber(t *testing.T) {
	awayBesideALeftover(t, ".2.gz", ".2")
}

// Bug 474. Only three files are kept, so the last that was read is the oldest.
func TestDaysThatWrapRoundRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	days := []string{".28", ".29", ".30", ".31", ".01", ".02"}
	for i, day := range days {
		time.Sleep(20 * time.Millisecond)
		w.serve("/" + day)
		if i <= 3 {
			w.expectAll()
		}
		if i == 3 {
			w.stop()
		}
		time.Sleep(20 * time.Millisecond)
		w.rename("", day)
		w.reopen()
		if i >= 3 {
			w.remove(days[i-3])
		}
	}
	w.later(func() {
		w.expectAll()
		w.expectAdmitted(false)
	})
}

// Bug 583. The last file that was read is the oldest, and the numbers did not start at 0 or 1.
func TestAGapIsAdmittedWhateverTheFirstNumber(t *testing.T) {
	t.Parallel()
	for _, start := range []int{1, 2} {
		for _, deletes := range []bool{false, true} {
			w := newWorld(t)
			day := func(key string) {
				time.Sleep(20 * time.Millisecond)
				w.logrotate("create", "rotate 3", fmt.Sprint("start ", start))
				w.serve(key)
			}
			w.serve("/a")
			day("/b")
			day("/read")
			w.expectAll()
			w.remove(".1")
			w.expectAll()
			w.stop()
			day("/hot")
			day("/c")
			day("/d")
			if deletes {
				w.remove(fmt.Sprint(".", start+1))
			}
			w.later(w.expectTruth)
		}
	}
}

// As after a late compression, the last file that was read has changed since newer ones were written, so it seems to have moved up.
func TestDaysThatWrapRoundAndChangeLaterRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 474) {
		return
	}
	w := newWorld(t)
	for _, day := range []string{".29", ".30", ".31", ".01", ".02"} {
		w.serve("/" + day)
		if day == ".31" {
			w.expectAll()
			w.stop()
		}
		time.Sleep(20 * time.Millisecond)
		w.rename("", day)
		w.reopen()
	}
	w.must(os.Chmod(w.path(".31"), 0o640))
	w.later(func() {
		w.expectAll()
		w.expectAdmitted(false)
	})
}

// Hour 0 passes for a leftover, and no other file shows that the numbers are hours.
func TestASkippedHourAfterMidnightRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 474) {
		return
	}
	w := newWorld(t)
	w.serve("/00")
	w.rename("", ".00")
	w.reopen()
	time.Sleep(fileTimeTick + 100*time.Millisecond)
	w.serve("/02")
	w.expectAll()
	w.stop()
	time.Sleep(20 * time.Millisecond)
	w.rename("", ".02")
	w.reopen()
	w.later(w.expectTruth)
}

// The files are as on the third day of a month, if they have days for names and the newest is not yet compressed.
func TestALeftoverHidesNotItsOwnNumberInAShortSeries(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 474) {
		return
	}
	w := newWorld(t)
	w.put(".1.gz", pack(".gz", []byte(w.line("/old", 1, 0))))
	time.Sleep(20 * time.Millisecond)
	w.serve("/read")
	w.expectAll()
	w.stop()
	for _, key := range []string{"/a", "/hot"} {
		w.serve(key)
		time.Sleep(20 * time.Millisecond)
		w.logrotate("create", "rotate 2")
	}
	w.remove(".1")
	w.later(w.expectTruth)
}
