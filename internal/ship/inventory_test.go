package ship

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

// cronolog --symlink and Apache's rotatelogs -L write to a dated file, and keep the live name as a link to it.
func TestALiveNameThatLinksToADatedFile(t *testing.T) {
	for name, link := range map[string]func(from, to string) error{"symbolic": os.Symlink, "hard": os.Link} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for _, day := range []string{".2027-01-04", ".2027-01-05"} {
				w.must(os.Remove(w.path("")))
				w.put(day, nil)
				w.must(link(w.path(day), w.path("")))
				w.reopen()
				for range 3 {
					w.write(w.line("/a", 1, 0))
					w.expectAll()
				}
			}
		})
	}
}

// A writer without O_APPEND (a shell's >, or varnishncsa without -a) leaves a hole at the start of
// the file after each truncation. Every stretch but the first then starts with zeros.
// The rotation is logrotate's with copytruncate, compress and delaycompress.
func TestCopytruncateWithAWriterThatDoesNotAppend(t *testing.T) {
	w := newWorld(t)
	w.writer.Close()
	var err error
	w.writer, err = os.OpenFile(w.config.Log, os.O_WRONLY, 0)
	w.must(err)
	for day := range 5 {
		for range 50 {
			w.write(w.line(fmt.Sprint("/day", day), 1, 60))
		}
		w.expectAll()

		for age := day; age > 1; age-- {
			w.rename(fmt.Sprintf(".%d.gz", age), fmt.Sprintf(".%d.gz", age+1))
		}
		if day > 0 {
			w.put(".2.gz", pack(".gz", w.content(".1")))
		}
		w.put(".new", w.content(""))
		w.rename(".new", ".1")
		w.must(w.writer.Truncate(0))
	}
	w.expectAll()
}

// A writer without O_APPEND leaves a hole after a truncation. Its first line
// here starts ten bytes before the end of a chunk that holds nothing else.
func TestTheFirstLineAfterAHoleMayStraddleAChunk(t *testing.T) {
	w := newWorld(t)
	w.must(w.writer.Truncate(chunkBytes - 10))
	w.write(w.line("/first", 1, 60))
	w.write(w.line("/second", 1, 60))
	w.expectAll()
	// The same, after a hole in the middle, as a power cut can leave.
	w.must(w.writer.Truncate(int64(len(w.content(""))) + chunkBytes - 10))
	w.write(w.line("/third", 1, 60))
	w.expectAll()
}

// The copy that copytruncate makes need not have the name that sorts last: here one dated file
// is left over from the time before the rotation went by count.
func TestACopyIsKnownWhateverElseIsInTheFolder(t *testing.T) {
	w := newWorld(t)
	w.put("-20260101.gz", pack(".gz", []byte(w.line("/old", 1, 0))))
	w.write(w.line("/a", 1, 0))
	w.expectAll()
	w.put(".1", w.content("")) // the copy is made; the truncation is a moment away
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.expectAll()
}

// gzip -c access.log > access.log.1.gz && : > access.log
func TestACopyThatIsCompressedAsItIsMade(t *testing.T) {
	w := newWorld(t)
	for range 400 {
		w.write(w.line("/a", 1, 10_000))
	}
	w.expectAll()
	packed := pack(".gz", w.content(""))
	w.put(".1.gz", packed[:len(packed)*3/4])
	_ = w.poll() // the file is cut short, which is a reason to look again
	w.put(".1.gz", packed)
	w.must(w.writer.Truncate(0))
	w.expectAll()
}

func (w *world) writeLines(key string, n int) {
	for range n {
		w.write(w.line(key, 1, 60))
	}
}

// Each file starts with the same header, or has nothing but one line again and again.
func TestStretchesThatBeginAlike(t *testing.T) {
	days := map[string]func(w *world){
		"header": func(w *world) {
			w.write(fileHeader)
			_ = w.poll()
			w.writeLines("/a", 30)
		},
		"one line": func(w *world) {
			w.write(strings.Repeat("1 /same 1\n", 200))
			w.want["/same"] += 200
		},
	}
	rotations := map[string]func(w *world, to string){
		"rename": func(w *world, to string) { w.rename("", to); w.reopen() },
		"compress": func(w *world, to string) {
			w.put(to+".gz", pack(".gz", w.content("")))
			w.must(os.Remove(w.path("")))
			w.reopen()
		},
		"copytruncate": func(w *world, to string) { w.put(to, w.content("")); w.must(w.writer.Truncate(0)) },
	}
	for content, write := range days {
		for way, rotate := range rotations {
			t.Run(content+"/"+way, func(t *testing.T) {
				w := newWorld(t)
				for day := range 4 {
					write(w)
					w.expectAll()
					rotate(w, fmt.Sprint("-2027010", day))
					w.expectAll()
				}
			})
		}
	}
}

func TestTruncationBetweenTheHeadAndTheFirstChunk(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/before", 1)
	series, err := newSource(w.config.Log, nil).open()
	w.must(err)
	defer series.close()
	w.put("", []byte(w.line("/after", 1, 0)))
	if _, err := newCursor(series.files[0]).next(series.files[0]); !errors.Is(err, errRotating) {
		t.Errorf("next = %v, want it to notice the rotation", err)
	}
}

func TestTheLastLinesOfADeletedFileAreRead(t *testing.T) {
	w := newWorld(t)
	w.expectAll()
	w.must(os.Remove(w.path("")))
	w.put("", []byte(w.line("/new", 1, 0)))
	for range 2 {
		w.write(w.line("/late", 1, 0))
		w.expectAll()
	}
}

func TestAFileThatIsHalfShreddedIsNotRead(t *testing.T) {
	for _, shredded := range []int{30, 200, 4096} {
		w := newWorld(t)
		w.writeLines("/a", 100)
		text := w.content("")
		w.put(".1.gz", pack(".gz", text))
		_, _ = rand.NewChaCha8([32]byte{}).Read(text[:shredded])
		w.put(".1", text)
		w.must(w.writer.Truncate(0))
		if err := w.poll(); err == nil || !maps.Equal(w.counted(), w.want) {
			t.Fatalf("with %d bytes shredded, poll = %v; counted %v, want %v", shredded, err, w.counted(), w.want)
		}
	}
}

func TestALogThatMovesToAnotherDiskGoesOn(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 30)
	w.expectAll()
	w.put(".moved", w.content(""))
	w.rename(".moved", "")
	w.reopen()
	w.writeLines("/b", 1)
	w.expectAll()
}

// cat access.log.2 access.log.1 > access.log.202701
func TestFilesThatAreJoinedAreNotCountedAgain(t *testing.T) {
	w := newWorld(t)
	for _, suffix := range []string{".2", ".1"} {
		w.writeLines("/a", 30)
		w.rename("", suffix)
		w.reopen()
		w.expectAll()
	}
	w.put(".202701", append(w.content(".2"), w.content(".1")...))
	skipDoubtedFile(t, w)
	w.expectAll()
	w.expectAll()
}

func TestADoubtStopsItsFileUntilAPersonDecides(t *testing.T) {
	without := func(text []byte, from, to int) []byte {
		lines := bytes.SplitAfter(text, []byte("\n"))
		return bytes.Join(append(lines[:from], lines[to:]...), nil)
	}
	edits := map[string]func(w *world){
		"a line is cut from the middle": func(w *world) { w.put("", without(w.content(""), 50, 51)) },
		"the start is trimmed":          func(w *world) { w.put("", without(w.content(""), 0, 50)) },
		"the end is cut off":            func(w *world) { w.put("", without(w.content(""), 50, 100)) },
		"it is cut while it is away": func(w *world) {
			w.rename("", ".away")
			w.stop()
			w.put("", nil)
			w.expectAll()
			w.put("", without(w.content(".away"), 50, 100))
			w.reopen()
		},
		"sed -i": func(w *world) {
			w.put(".sed", without(w.content(""), 50, 51))
			w.rename(".sed", "")
			w.reopen()
		},
		"it is replaced by a copy, and another copy is beside it": func(w *world) {
			w.put(".1", w.content(""))
			w.put(".moved", w.content(""))
			w.rename(".moved", "")
			w.reopen()
		},
	}
	for name, edit := range edits {
		for _, skip := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", skip=", skip), func(t *testing.T) {
				w := newWorld(t)
				w.writeLines("/old", 100)
				w.expectAll()
				edit(w)
				w.writeLines("/meanwhile", 3)
				w.put("-20260101", []byte(w.line("/other", 1, 0)))
				var d *doubt
				for range 2 {
					if err := w.poll(); !errors.As(err, &d) || !maps.Equal(w.counted(), map[string]uint64{"/old": 100, "/other": 1}) {
						t.Fatalf("poll = %v, with %v counted", err, w.counted())
					}
					w.stop()
				}
				w.expectLogged("--skip-file " + d.id)
				if skip {
					w.config.SkipFiles = []string{d.id}
					delete(w.want, "/meanwhile")
				} else {
					w.config.CountFiles = []string{d.id}
					w.want["/old"] += uint64(bytes.Count(w.content(""), []byte("/old")))
				}
				w.expectAll()
				w.writeLines("/new", 100)
				w.stop()
				w.expectAll()

				// The decision is not taken for the next doubt.
				w.put("", without(w.content(""), 40, 41))
				w.writeLines("/newer", 3)
				if err := w.poll(); !errors.As(err, &d) {
					t.Fatalf("after another edit, poll = %v", err)
				}
			})
		}
	}
}

// The server starts each file with the same header, and on a day when the shop is closed that is all
// that the file gets. Rotation compresses it at once. Nobody edits anything, so there is nothing to doubt.
func TestADayWithNothingButAHeaderDoesNotStopTheLog(t *testing.T) {
	w := newWorld(t)
	w.write(fileHeader)
	w.expectAll()

	w.put(".1.gz", pack(".gz", w.content("")))
	w.must(os.Remove(w.path("")))
	w.reopen()
	w.write(fileHeader)
	w.writeLines("/a", 30)
	w.expectAll()
}

// The end of the live file is cut off, and a person settles the doubt with --skip-file.
// The lines that come after that must count, also those that are first seen after a rotation.
func TestLinesAfterASkipAreReadFromTheRotatedFile(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/old", 200)
	w.expectAll()
	w.put("", bytes.Join(bytes.SplitAfter(w.content(""), []byte("\n"))[:50], nil))
	skipDoubtedFile(t, w)
	w.expectAll()
	w.writeLines("/new", 10)
	w.expectAll()

	w.writeLines("/last", 60)
	w.rename("", ".1")
	w.reopen()
	w.expectAll()
}

// Nobody is on site to settle a doubt, and the night's rotation comes. The file is then shorter
// than what was counted, as a copy may be, but its last lines are still uncounted.
func TestADoubtOutlastsRotation(t *testing.T) {
	for _, seenLive := range []bool{true, false} {
		w := newWorld(t)
		w.writeLines("/old", 200)
		w.expectAll()
		w.put("", bytes.Join(bytes.SplitAfter(w.content(""), newline)[:50], nil))
		w.writeLines("/new", 10)
		expectDoubt := func(when string) {
			if err := w.poll(); !errors.As(err, new(*doubt)) {
				t.Fatalf("%s, poll = %v; the edit was seen in the live file: %t", when, err, seenLive)
			}
			w.stop()
		}
		if seenLive {
			expectDoubt("after the edit")
		} else {
			w.rename("", ".1")
			w.reopen()
			expectDoubt("after the renaming")
			w.rename(".1", "")
		}
		w.put(".2.gz", pack(".gz", w.content("")))
		w.must(os.Remove(w.path("")))
		w.reopen()
		expectDoubt("after the compression")
	}
}

func TestAFileWithOnlyAHeaderDoesNotHideOneThatVanished(t *testing.T) {
	w := newWorld(t)
	w.put(".1", []byte(fileHeader))
	w.put(".2", []byte(fileHeader+w.line("/old", 1, 0)))
	w.write(fileHeader + w.line("/a", 1, 0))
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.expectAll()
	w.expectLogged("vanished")
}

// skipDoubtedFile expects the next poll to stop at a file in doubt, and has the next start skip that file.
func skipDoubtedFile(t *testing.T, w *world) {
	t.Helper()
	var d *doubt
	if err := w.poll(); !errors.As(err, &d) {
		t.Fatalf("poll = %v", err)
	}
	w.stop()
	w.config.SkipFiles = []string{d.id}
}
