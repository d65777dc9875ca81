package ship

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// withoutPrivileges runs f on a thread that files' modes bind, even if the test runs as root.
func withoutPrivileges(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			panic(err)
		}
		done <- f()
	}()
	return <-done
}

// Bug 472. The shipper runs throughout, and two files are kept.
func TestAnUnreadableLogThatIsRotatedAwayIsAdmitted(t *testing.T) {
	for _, days := range []int{1, 4} {
		w := newWorld(t)
		w.expectAll()
		for day := range days {
			_ = os.Rename(w.path(".1"), w.path(".2"))
			w.rename("", ".1")
			w.reopen()
			w.must(os.Chmod(w.path(""), 0))
			w.writeLines(fmt.Sprint("/", day), 20)
			w.ship.looked = w.ship.looked.Add(-24 * time.Hour)
			for _, k := range w.ship.source.kept {
				k.until = time.Time{}
			}
			if withoutPrivileges(w.poll) == nil {
				t.Fatal("the log could be read")
			}
		}
		for _, suffix := range []string{"", ".1", ".2"} {
			_ = os.Chmod(w.path(suffix), 0o600)
		}
		w.expectTruth()
	}
}

// Bug 473.
func TestALineWithoutACountersFieldSaysNothingOfIt(t *testing.T) {
	for _, rules := range []Rules{{Format: "json"}, {Pattern: `"key":"(?P<key>[^"]+)"(?:,"length":(?P<length>\d+))?`}} {
		rules.Counters = []string{"requests", "length"}
		w := newWorld(t)
		w.config.Rules = rules
		w.write(`{"key":"/new","length":0}` + "\n")
		w.must(w.poll())
		w.expectAdmitted(false)
		w.write(`{"key":"/old"}` + "\n" + `{"key":"/new","length":7}` + "\n")
		w.must(w.poll())
		if got := w.applied[len(w.applied)-1].partial; got != "length" {
			t.Errorf("the partly counted are %q", got)
		}
		w.expectTheSameAgain()

		p, err := rules.compile()
		w.must(err)
		if _, n := p.batch(chunk{data: w.content("")}); len(n.uncounted) > 0 {
			t.Errorf("a replay of an earlier build's batch has changed: %+v", n)
		}
	}
}

// Bug 476.
func TestLinesThatDoNotFitAreAdmittedWhereThereIsNoLiveFile(t *testing.T) {
	w := newWorld(t)
	w.must(os.Remove(w.path("")))
	unfit := strings.Repeat("GET /a\n", mostBadInARow)
	w.put("-20270101", []byte("in an earlier format\n"+unfit))
	w.expectAll()
	w.expectAdmitted(false)
	w.must(w.ship.logError())

	w.put("-20270102", []byte(unfit))
	w.expectAll()
	w.expectAdmitted(true)
	if w.ship.logError() == nil {
		t.Error("the shipper says that it has caught up")
	}
	w.put("-20270103", []byte(w.line("/a", 1, 0)))
	w.expectAll()
	w.must(w.ship.logError())
}

// Bug 477. Each letter is a day's file, with lines or empty. The shipper sees the first two, the second gains lines while it is away, and the oldest are deleted.
func TestDatedFilesThatOutrunAShipperAreAdmitted(t *testing.T) {
	for _, days := range []string{"llee", "eell", "eeee", "lell", "llll", "-ell", "-eee"} {
		for deleted := range 3 {
			t.Run(fmt.Sprint(days, deleted), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				if sight(w.path("")).born.Sec == 0 {
					knownbug.Lacks(t, "this file system has no times of birth")
				}
				w.must(os.Remove(w.path("")))
				date := func(day int) string { return fmt.Sprint("-", 20270101+day) }
				for day, kind := range days {
					if day == 2 {
						w.expectAll()
						w.stop()
						time.Sleep(20 * time.Millisecond) // for the files' times
						w.put(date(1), append(w.content(date(1)), w.line("/away", 1, 0)...))
					}
					if kind == 'l' {
						w.put(date(day), []byte(w.line("/a", 1, 0)))
					} else if kind == 'e' {
						w.put(date(day), nil)
					}
				}
				for day := range deleted {
					_ = os.Remove(w.path(date(day)))
				}
				// The alarm is false here, but the second file may have been emptied and used again, as in bug 484.
				if days == "lell" && deleted == 1 {
					w.expectAll()
					if knownbug.Open(t, 110) {
						return
					}
				}
				w.expectTruth()
			})
		}
	}
}

// Bug 484. The server empties each of a ring of files when its day comes again.
func TestARingOfFilesThatOutrunsAShipperIsAdmitted(t *testing.T) {
	// After three days nothing is lost yet, but the files are as after six.
	for _, away := range []int{1, 2, 4, 6} {
		w := newWorld(t)
		w.must(os.Remove(w.path("")))
		w.config.Rotated = []string{"access.log-*"}
		for day := range 3 + away {
			if day == 3 {
				w.expectAll()
				w.stop()
			}
			time.Sleep(20 * time.Millisecond) // for the files' times
			w.put([]string{"-Mon", "-Tue", "-Wed"}[day%3], []byte(w.line(fmt.Sprint("/", day), 1, 0)))
		}
		w.expectTruth()
	}
}

// Bug 478.
func TestAFolderThatCannotBeListedIsNotEmpty(t *testing.T) {
	for _, glob := range []string{"old/1/access.log", "old/1/*", "*/*/access.log"} {
		for _, closed := range []string{"old", "old/1"} {
			w := newWorld(t)
			dir := t.TempDir()
			w.config.Rotated = []string{filepath.Join(dir, glob), filepath.Join(dir, "absent/*")}
			w.must(errors.Join(os.MkdirAll(filepath.Join(dir, "old/1"), 0o700), os.Mkdir(filepath.Join(dir, "lost+found"), 0),
				os.WriteFile(filepath.Join(dir, "old/1/access.log"), []byte(w.line("/a", 1, 0)), 0o600), os.WriteFile(filepath.Join(dir, "plain"), nil, 0)))
			w.must(withoutPrivileges(w.poll))

			w.must(os.Chmod(filepath.Join(dir, closed), 0))
			looking := withoutPrivileges(w.poll)
			w.restore(0)
			replaying := withoutPrivileges(w.poll)
			w.must(os.Chmod(filepath.Join(dir, closed), 0o700))
			if !errors.Is(looking, os.ErrPermission) || replaying == nil {
				t.Errorf("with %s closed, %s gave %v, and in a replay %v", closed, glob, looking, replaying)
			}
			w.expectAll()
			w.expectAdmitted(false)
		}
	}
}
