package ship

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// expectTrueOrTold demands that every line has counted once, unless the shipper doubts a file or has told the branch.
func (w *world) expectTrueOrTold() {
	w.t.Helper()
	if err := w.poll(); !errors.As(err, new(*doubt)) && !maps.Equal(w.counted(), w.want) {
		w.t.Logf("counted %v, and the cache logged %v", w.counted(), w.want)
		w.expectAdmitted(true)
	}
}

func TestAFileThatTheShipperNeverSawIsAdmitted(t *testing.T) {
	t.Run("it comes and goes between two looks", func(t *testing.T) {
		w := newWorld(t)
		w.writeLines("/a", 20)
		w.expectAll()
		w.logrotate("rotate 0", "create")
		w.writeLines("/unseen", 20)
		w.logrotate("rotate 0", "create")
		w.expectTrueOrTold()
	})
	t.Run("the only rotated file that it saw is one that rotation has forgotten", func(t *testing.T) {
		w := newWorld(t)
		w.put(".52", []byte(w.line("/last-year", 1, 0)))
		w.expectAll()
		w.stop()
		for day := range 2 {
			w.writeLines(fmt.Sprint("/", day), 20)
			w.logrotate("rotate 1", "create")
		}
		w.expectTrueOrTold()
	})
	for _, keeps := range []int{0, 1} {
		t.Run(fmt.Sprint("copytruncate outruns a shipper that has seen no file, with rotate ", keeps), func(t *testing.T) {
			w := newWorld(t)
			w.expectAll()
			w.stop()
			for day := range 2 {
				w.writeLines(fmt.Sprint("/", day), 20)
				w.logrotate(fmt.Sprint("rotate ", keeps), "copytruncate")
			}
			w.expectTrueOrTold()
		})
	}
}

func TestASpellThatAPatternDoesNotFitIsAdmitted(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 1)
	w.expectAll()
	w.before = "another format: "
	w.writeLines("/b", 10*mostBadInARow)
	w.before = ""
	w.writeLines("/a", 1)
	w.expectTrueOrTold()
}

// This leaves the files as a day with no loss would.
func TestLossesThatLookLikeAnOrdinaryDayAreAdmitted(t *testing.T) {
	if knownbug.Open(t, 16) {
		return
	}
	t.Run("an empty log is written, truncated with no copy, and written again", func(t *testing.T) {
		w := newWorld(t)
		w.expectAll()
		w.stop()
		w.writeLines("/lost", 20)
		w.logrotate("rotate 0", "copytruncate")
		w.writeLines("/a", 20)
		w.expectTrueOrTold()
	})
	t.Run("that happens between two tries of a shipper that waits", func(t *testing.T) {
		w := newWorld(t)
		w.expectAll()
		w.ship.failed(errors.New("the branch is down"))
		w.writeLines("/lost", 20)
		w.must(w.writer.Truncate(0))
		w.writeLines("/a", 20)
		w.ship.failed(errors.New("the branch is down"))
		w.expectTrueOrTold()
	})
	t.Run("the shipper never saw the log", func(t *testing.T) {
		w := newWorld(t)
		w.writeLines("/a", 20)
		w.expectAll()
		w.stop()
		w.logrotate("rotate 9", "create")
		w.writeLines("/lost", 20)
		w.must(w.writer.Truncate(0))
		w.writeLines("/a", 20)
		w.expectTrueOrTold()
	})
}

func TestAShortSpellInAnotherFormatIsAdmitted(t *testing.T) {
	w := newWorld(t)
	w.before = "another format: "
	w.writeLines("/lost", mostBadInARow-1)
	w.before = ""
	w.writeLines("/a", 1)
	w.expectTrueOrTold()
}

func TestALogWhoseTimesAndAddressesAreRewrittenIsNoticed(t *testing.T) {
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.expectAll()
	w.put("", []byte(strings.NewReplacer("2027:09:", "2027:10:", "10.0.0.17", "10.0.0.0").Replace(string(w.content("")))))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.expectCounted()
	}
}

func TestNarrowerEditsAreNoticed(t *testing.T) {
	retime := func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("2027:09:"), []byte("2027:10:")) }
	for name, c := range map[string]struct {
		lines int
		edit  func(w *world)
	}{
		"the times of a rotated file of under a kilobyte are rewritten": {5, func(w *world) {
			w.rename("", ".1")
			w.reopen()
			w.expectAll()
			w.put(".1", retime(w.content(".1")))
		}},
		"a copy with other times is put beside the original": {100, func(w *world) { w.put(".1", retime(w.content(""))) }},
		"a rotated file is cut, and gains lines within that batch": {100, func(w *world) {
			w.rename("", ".1")
			w.reopen()
			w.expectAll()
			w.put(".1.gz", pack(".gz", slices.Concat(requests(0, 50, 1), requests(100, 130, 1))))
			w.must(os.Remove(w.path(".1")))
			w.want["/a"] += 30
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNginxWorld(t)
			w.write(string(requests(0, c.lines, 1)))
			w.want["/a"] = uint64(c.lines)
			w.expectAll()
			c.edit(w)
			w.expectTrueOrTold()
		})
	}
}

func TestEditsThatLeaveNoTraceAreNoticed(t *testing.T) {
	edits := map[string]func(w *world){
		"the times are rewritten": func(w *world) {
			w.put(".1", bytes.ReplaceAll(w.content(""), []byte("2027:09:"), []byte("2027:10:")))
		},
		"it is cut, added to and compressed between two looks": func(w *world) {
			w.put(".1.gz", pack(".gz", slices.Concat(requests(0, 50, 1), requests(100, 130, 1))))
			w.want["/a"] += 30
		},
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			w := newNginxWorld(t)
			w.write(string(requests(0, 100, 1)))
			w.want["/a"] = 100
			w.expectAll()
			edit(w)
			w.must(w.writer.Truncate(0))
			if err := w.poll(); !errors.As(err, new(*doubt)) && !maps.Equal(w.counted(), w.want) {
				t.Errorf("counted %v, and the cache logged %v", w.counted(), w.want)
			}
		})
	}
}

// nginx has the same line for the host shop.example?next= and the path /cart.
func TestAQueryWithNoPathHasOneKeyAtNginx(t *testing.T) {
	if knownbug.Open(t, 605) {
		return
	}
	w := newNginxWorld(t)
	w.write(`10.0.0.1 - - [06/Jan/2027:14:29:31 +0000] "GET http://shop.example?next=/cart HTTP/1.1" 200 100 "-" "-" cache=HIT` + "\n")
	w.want["shop.example/?next=/cart"] = 1
	w.expectAll()
}

// varnishncsa's own format has the same line for the host shop.example/img and the path /b.bin.
func TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat(t *testing.T) {
	if knownbug.Open(t, 34) {
		return
	}
	w := newNginxWorld(t)
	w.config.Rules.Format = "varnish"
	w.write(strings.Replace(string(requests(0, 1, 1)), "GET /a", "GET http://shop.example/img/b.bin", 1))
	w.want["shop.example%2Fimg/b.bin"] = 1
	w.expectTrueOrTold()
}

// To tell the branch would not be enough: the other object must not have the request.
func TestAHostHeaderAddsNothingToAnotherObjectInVarnishsOwnFormat(t *testing.T) {
	if knownbug.Open(t, 34) {
		return
	}
	w := newNginxWorld(t)
	w.config.Rules.Format = "varnish"
	w.write(strings.Replace(string(requests(0, 1, 1)), "GET /a", "GET http://shop.example/img/b.bin", 1))
	_ = w.poll()
	if n := w.counted()["shop.example/img/b.bin"]; n > 0 {
		t.Errorf("nobody asked for shop.example/img/b.bin, and it has counted %d", n)
	}
}

// A new disk gets its shipper before its backup. The logs have every line, so none need be given up.
func TestABackupThatIsRestoredUnderANewOutboxNeedsNoPerson(t *testing.T) {
	t.Run("it has a bookmark", func(t *testing.T) { restoreUnderANewOutbox(t, true) })
	t.Run("an earlier build made it", func(t *testing.T) {
		if knownbug.Open(t, 111) {
			return
		}
		restoreUnderANewOutbox(t, false)
	})
}

func restoreUnderANewOutbox(t *testing.T, bookmarks bool) {
	w := newWorld(t)
	w.bookmarks = bookmarks
	w.writeLines("/saved", 1)
	w.expectAll()
	backup := slices.Clone(w.applied)
	w.stop()
	w.must(os.RemoveAll(w.config.Dir))
	w.restore(0)
	w.writeLines("/since", 1)
	w.expectAll()
	w.applied, w.epoch = backup, w.epoch+1
	w.expectAll()
}

// Nothing is lost here, but the files are the same as after two rotations that keep one file.
func TestOneRotationOfAnUnseenFileRaisesNoAlarm(t *testing.T) {
	if knownbug.Open(t, 110) {
		return
	}
	w := newWorld(t)
	w.expectAll()
	w.stop()
	w.writeLines("/a", 20)
	w.logrotate("rotate 14", "create", "compress")
	w.expectAll()
	w.expectAdmitted(false)
}
