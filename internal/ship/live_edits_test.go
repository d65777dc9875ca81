package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 475. The shipper looks after each command.
func TestAnEditOfTheLiveFileThroughARotatedNameIsDoubted(t *testing.T) {
	for name, commands := range map[string][]string{
		"a dated copy, then sed": {"cp access.log access.log.20270106; sed -i /secret/d access.log"},
		"the same, slowly":       {"cp access.log access.log.20270106", "sed -i /secret/d access.log"},
		"tail":                   {"tail -n 250 access.log >access.log.tmp", "mv access.log.tmp access.log"},
		"grep":                   {"grep secret access.log >access.log.tmp"},
	} {
		for _, perSecond := range []int{1, 100} {
			t.Run(fmt.Sprint(name, ", ", perSecond), func(t *testing.T) {
				w := newNginxWorld(t)
				var text bytes.Buffer
				for i := range 1000 {
					key, second := "/a", i/perSecond
					if i%100 == 99 {
						key = "/secret"
					}
					w.want[key]++
					fmt.Fprintf(&text, "10.0.0.%d - - [06/Jan/2027:04:%02d:%02d +0000] \"GET %s HTTP/1.1\" 200 1 \"-\" \"-\" HIT\n", i%200, second/60, second%60, key)
				}
				w.write(text.String())
				w.expectAll()
				var err error
				for _, command := range commands {
					cmd := exec.Command("sh", "-c", command)
					cmd.Dir = filepath.Dir(w.config.Log)
					w.must(cmd.Run())
					err = w.poll()
					w.expectCounted()
				}
				d, ok := errors.AsType[*doubt](err)
				if !ok {
					t.Fatalf("poll = %v", err)
				}
				w.stop()
				w.config.SkipFiles = []string{d.id}
				w.reopen()
				w.expectAll()
				w.write(string(requests(0, 10, 1)))
				w.want["/a"] += 10
				w.expectAll()
			})
		}
	}
}

// Bug 475. The part has too few times to tell by, but has come while there was no rotation.
func TestAFewLinesOfTheLiveFileUnderARotatedNameAreDoubted(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][]string{
		"the last line":           {"tail -n 1 access.log >access.log.tmp"},
		"three lines":             {"sed -n '20p;50p;80p' access.log >access.log.20270106"},
		"backwards":               {"tac access.log >access.log.tmp"},
		"the file is first empty": {"sleep 0.05; : >access.log.tmp", "tail -n 2 access.log >access.log.tmp"},
		"a number":                {"tail -n 1 access.log >access.log.1; touch -d '1 minute ago' access.log.1"},
	} {
		for _, timed := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", ", timed), func(t *testing.T) {
				w := newWorld(t)
				if timed {
					w.config.Rules, w.want["/a"] = Rules{Format: "nginx", Counters: []string{"requests"}}, 100
					w.write(string(requests(0, 100, 1)))
				} else {
					w.writeLines("/a", 100)
				}
				if len(commands) > 1 && sight(w.path("")).born.Sec == 0 {
					knownbug.Lacks(t, "this file system has no times of birth")
				}
				w.expectAll()
				for _, command := range commands {
					cmd := exec.Command("sh", "-c", command)
					cmd.Dir = filepath.Dir(w.config.Log)
					w.must(cmd.Run())
					_ = w.poll()
				}
				// The doubt outlasts a restart and a rotation.
				w.stop()
				w.rename("", "-20270107")
				w.reopen()
				d, ok := errors.AsType[*doubt](w.poll())
				w.expectCounted()
				if !ok {
					t.Fatal("there is no doubt")
				}
				w.stop()
				w.config.SkipFiles = []string{d.id}
				w.expectAll()
				w.expectAdmitted(false)
			})
		}
	}
}

// A server can write the live file's lines to another that is new to the shipper, while the live file stays.
func TestTheSameLinesInTwoFilesOfOneServerAreCounted(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*world){"a worker is late": renamesTo(".1"), "rotatelogs -n": nothing} {
		t.Run(name, func(t *testing.T) {
			w := newNginxWorld(t)
			before(w)
			w.write(string(requests(0, 2, 1)))
			w.want["/a"] = 2
			w.expectAll()
			w.put(".1", requests(1, 2, 1))
			w.want["/a"]++
			if name == "a worker is late" {
				w.age(-time.Second)
			}
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// A day had only a header, after the hole of a writer that does not append. shred kept that file out of sight while it was compressed.
func TestAHeaderThatComesIntoSightIsNoPartOfTheLiveFile(t *testing.T) {
	w := newWorld(t)
	w.write(fileHeader)
	w.writeLines("/a", 20)
	w.expectAll()
	w.put("-20270101.gz", pack(".gz", []byte("\x00\x00"+fileHeader)))
	w.expectAll()
	w.expectAdmitted(false)
}

// Each of these has a twin, in TestAPartOfTheLiveFileCanLookLikeNewLines.
func TestOneSecondOfTheLiveFileUnderARotatedNameIsDoubted(t *testing.T) {
	for name, h := range map[string]history{
		"a number":                 {func(w *world) { w.must(w.poll()) }, func(w *world) { w.put(".1", requests(99, 100, 1)) }},
		"before the shipper looks": {func(w *world) { w.put(".tmp", requests(99, 100, 1)) }},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 475) {
				return
			}
			w := newNginxWorld(t)
			w.write(string(requests(0, 100, 1)))
			w.want["/a"] = 100
			for _, happen := range h {
				happen(w)
			}
			if err := w.poll(); !errors.As(err, new(*doubt)) {
				w.expectCounted()
			}
		})
	}
}

// tail -c begins in the middle of a line, so not every line of the part is one of the live file.
func TestAPartOfTheLiveFileThatBeginsInMidLineIsDoubted(t *testing.T) {
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.expectAll()
	w.put(".tmp", requests(98, 100, 1)[len(requests(98, 99, 1))-10:])
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.expectCounted()
	}
}

// Bug 475. The shipper sees only the outcome, so the part comes together with a rotation.
func TestALogThatIsTrimmedInMidLineBesideItsCopyIsDoubted(t *testing.T) {
	t.Parallel()
	for _, torn := range []int{1, 10, len(requests(0, 1, 1)) - 1} {
		w := newNginxWorld(t)
		w.write(string(requests(0, 100, 1)))
		w.want["/a"] = 100
		w.expectAll()
		w.put(".1", w.content(""))
		w.put("", requests(50, 100, 1)[torn:])
		if err := w.poll(); !errors.As(err, new(*doubt)) {
			t.Errorf("without its first %d bytes, poll = %v", torn, err)
		}
		w.expectCounted()
	}
}

// The part is doubted for its times, which the next live file does not have.
func TestTheDoubtOfALargerPartOutlastsTheNextRotation(t *testing.T) {
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.put(".tmp", slices.Concat(requests(20, 21, 1), requests(30, 31, 1), requests(40, 41, 1), requests(50, 80, 1)))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		t.Fatalf("poll = %v", err)
	}
	w.stop()
	renamesTo("-20270107")(w)
	_ = w.poll()
	w.expectCounted()
}

// Bug 475. The shipper first sees the part when the file that it was picked from has been rotated.
func TestALargerPartThatComesWithARotationIsDoubted(t *testing.T) {
	t.Parallel()
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.expectAll()
	w.stop()
	w.put(".tmp", slices.Concat(requests(20, 21, 1), requests(30, 31, 1), requests(40, 41, 1), requests(50, 80, 1)))
	w.logrotate("rotate 9", "create", "compress")
	w.write(string(requests(100, 110, 1)))
	w.want["/a"] += 10
	err := w.poll()
	w.expectCounted()
	if !errors.As(err, new(*doubt)) {
		t.Fatalf("poll = %v", err)
	}
}

// Bug 479. The log is rotated hourly, and has only a monitor's requests. The shipper meets either file first.
func TestTheHourThatEndsSummerTimeIsNoEdit(t *testing.T) {
	for _, between := range []bool{true, false} {
		w := newNginxWorld(t)
		hour := func(zone string) {
			for minute := range 60 {
				w.write(fmt.Sprintf("10.0.0.1 - - [25/Oct/2026:01:%02d:05 %s] \"GET /a HTTP/1.1\" 200 1 \"-\" \"-\" HIT\n", minute, zone))
			}
			w.want["/a"] += 60
		}
		hour("+0100")
		if between {
			w.expectAll()
			w.stop()
		}
		w.rename("", ".1")
		w.reopen()
		hour("+0000")
		w.expectAll()
	}
}
