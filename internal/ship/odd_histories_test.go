package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// shift moves the numbered files up, as logrotate does first.
func (w *world) shift() {
	for n := 8; n > 0; n-- {
		for _, packed := range []string{"", ".gz"} {
			_ = os.Rename(w.path(fmt.Sprint(".", n, packed)), w.path(fmt.Sprint(".", n+1, packed))) // most are not there
		}
	}
}

func (w *world) create() { w.shift(); w.rotate(".1") }

func (w *world) copytruncate() { w.shift(); w.put(".1", w.content("")); w.truncate() }

// quieten starts an empty log, whose lines will all have one time.
func (w *world) quieten() {
	w.create()
	w.expectExact()
	w.clock, w.tick = w.clock.Add(time.Minute), 0
}

// writeToCompressedLog loses lines to a file that was compressed before the cache had reopened its log.
func (w *world) writeToCompressedLog() {
	w.rename("", ".1")
	w.put("", "")
	w.compress(".1")
	w.expectExact()
	w.kill()
	w.serve("/lost", 20)
	w.reopen()
}

// searchAndPoll is a poll at which the rotated names are due to be checked.
func (w *world) searchAndPoll() error {
	if w.ship != nil && w.ship.reader.follower != nil {
		w.ship.reader.follower.searched = time.Now().Add(-searchEvery)
	}
	return w.poll()
}

func firstLines(text string, n int) string {
	return strings.Join(strings.SplitAfter(text, "\n")[:n], "")
}

// oddHistories once gave a wrong count or a false alarm. Each name starts with its bug's number.
var oddHistories = map[string]func(w *world){
	"580 equal lines in two rotated files": func(w *world) {
		w.quieten()
		w.kill()
		for range 2 {
			w.serve("/same", 100)
			w.create()
		}
	},
	"580 equal lines in two compressed files": func(w *world) {
		w.quieten()
		w.kill()
		for _, n := range []int{100, 150} {
			w.serve("/same", n)
			w.create()
			w.compress(".1")
		}
	},
	"580 equal lines around an unseen rotation": func(w *world) {
		w.quieten()
		w.kill()
		w.serve("/same", 100)
		w.create()
		w.serve("/same", 150)
	},
	"580 equal lines around a rotation that keeps nothing": func(w *world) {
		w.quieten()
		w.serve("/same", 12)
		w.create()
		w.remove(".1")
		w.serve("/same", 20)
	},
	"580 equal lines around a move to another folder": func(w *world) {
		w.quieten()
		w.serve("/same", 12)
		w.must(os.Rename(w.config.Log, filepath.Join(w.t.TempDir(), "log")))
		w.reopen()
		w.serve("/same", 20)
	},
	"580 equal lines around renamecopy": func(w *world) {
		w.quieten()
		w.serve("/same", 12)
		w.shift()
		w.rotate(".tmp")
		w.put(".1", w.content(".tmp"))
		w.remove(".tmp")
		w.serve("/same", 20)
	},
	"475 a few lines of a rotated log are put back": func(w *world) {
		w.serve("/a", 40)
		w.create()
		w.expectExact()
		w.put("", firstLines(w.content(".1"), 3)+w.lines("/b", 100))
	},
	"475 the last line under a rotated name": func(w *world) {
		line := w.lines("/b", 1)
		w.write(line)
		w.expectExact()
		w.put(".1", line)
	},
	"475 an unread last line under a rotated name": func(w *world) {
		line := w.lines("/b", 1)
		w.write(line)
		w.put(".tmp", line)
	},
	"1900 a part with other lines comes with a rotation": func(w *world) {
		w.kill()
		part := w.lines("/b", 5)
		w.write(part)
		w.rotate(".2")
		w.put(".1", part+w.lines("/b", 45))
	},
	"550 writes to a compressed log": func(w *world) {
		w.writeToCompressedLog()
	},
	"550 writes to a compressed log, and to the next": func(w *world) {
		w.writeToCompressedLog()
		w.serve("/b", 20)
	},
	"550 writes to an empty log that has left the folder": func(w *world) {
		w.create()
		w.expectExact()
		w.kill()
		w.must(os.Rename(w.config.Log, filepath.Join(w.t.TempDir(), "log")))
		w.put("", "")
		w.must(w.poll())
		w.serve("/lost", 20)
	},
	"553 a truncation after an unseen copy": func(w *world) {
		w.kill()
		w.put(".1", w.content(""))
		w.serve("/lost", 20)
		w.truncate()
		w.serve("/b", 20)
	},
	"553 a truncation after a copy with an old time": func(w *world) {
		w.put(".1", w.content(""))
		w.must(os.Chtimes(w.path(".1"), time.Time{}, w.clock))
		w.expectExact()
		w.truncate()
		w.serve("/b", 20)
	},
	"474 days wrap round": func(w *world) {
		for _, day := range []string{".29", ".30", ".31", ".01", ".02"} {
			w.serve("/"+day, 5)
			if day == ".31" {
				w.expectExact()
				w.kill()
			}
			w.rotate(day)
		}
		w.must(os.Chmod(w.path(".31"), 0o640))
	},
	"474 an hour is skipped": func(w *world) {
		w.rotate(".00")
		w.serve("/b", 5)
		w.expectExact()
		w.kill()
		w.rotate(".02")
	},
	"474 number 1 is deleted": func(w *world) {
		w.kill()
		w.create()
		w.serve("/lost", 5)
		w.create()
		w.remove(".1")
		w.must(os.Chmod(w.path(".2"), 0o640))
	},
	"474 a copy is deleted": func(w *world) {
		w.kill()
		w.copytruncate()
		w.serve("/lost", 5)
		w.copytruncate()
		w.serve("/b", 5)
		w.remove(".1")
	},
	"474 an unseen live file is deleted": func(w *world) {
		w.kill()
		w.create()
		w.serve("/lost", 5)
		w.remove("")
		w.reopen()
		w.serve("/b", 5)
	},
	"33 times and addresses are edited in a log that has grown": func(w *world) {
		w.kill()
		w.serve("/b", 50)
		w.put("", w.moved(time.Hour, "5f1c"))
	},
	"33 times and addresses are edited in a rotation": func(w *world) {
		w.kill()
		w.serve("/b", 20)
		w.put(".1.gz", pack(w.moved(time.Hour, "5f1c")))
		w.put("", "")
	},
	"1901 copytruncate of a log that was last seen empty": func(w *world) {
		w.quieten()
		w.tick = time.Second
		w.serve("/c", 100)
		w.copytruncate()
		w.serve("/b", 150)
	},
	"551 a wiped file had late lines, and the next is deleted": func(w *world) {
		w.kill()
		w.rename("", ".1")
		w.serve("/late", 5)
		w.reopen()
		w.serve("/lost", 20)
		w.create()
		w.put(".2.gz", pack(w.content(".2")))
		w.put(".2", strings.Repeat("\x01\xfe", 2048))
		w.remove(".2")
		w.serve("/b", 20)
		w.remove(".1")
	},
	"486 a rotation follows one that was abandoned": func(w *world) {
		w.kill()
		for range 2 {
			w.create()
			w.serve("/b", 5)
		}
		w.shift()
		w.create()
	},
	"486 a start during a long prerotate script": func(w *world) {
		w.create()
		w.serve("/b", 1)
		w.expectExact()
		w.kill()
		w.shift()
		w.serve("/b", 5)
		w.expectExact()
	},
	"110 an old file is being shredded": func(w *world) {
		for range 3 {
			w.create()
			w.serve("/b", 2)
			w.expectExact()
			w.compress(".1")
		}
		w.expectExact()
		w.kill()
		w.put(".3.gz", "")
		w.expectExact()
	},
	"110 one unseen rotation": func(w *world) {
		w.create()
		w.expectExact()
		w.kill()
		w.serve("/b", 20)
		w.create()
		w.compress(".1")
	},
	"1903 a closed file is emptied, and written once": func(w *world) {
		w.create()
		w.serve("/b", 3)
		w.expectExact()
		w.put(".1", w.lines("/c", 5))
	},
	"33 a log is moved by hours and masked":     func(w *world) { w.put("", w.moved(12*time.Hour, "10.0.0.0")) },
	"111 a new outbox starts after the restore": func(w *world) { w.loseOutbox(); w.serve("/b", 30) },
	"111 a new outbox's batch straddles a backup's bookmark": func(w *world) {
		backup := w.backup()
		w.loseOutbox()
		w.restore(nil)
		w.serve("/b", 5)
		w.expectExact()
		w.restore(backup)
	},
	"111 a backup from within a backlog": func(w *world) {
		w.kill()
		for range 2 {
			w.serve("/b", 400)
			w.create()
		}
		w.serve("/c", 400)
		w.must(w.poll())
		all := w.backup()
		w.loseOutbox()
		w.restore(all[:len(all)-2])
	},
	"1903 a closed copy is masked in place": func(w *world) {
		w.quieten()
		w.serve("/b", 10)
		w.expectExact()
		w.copytruncate()
		w.must(w.poll())
		w.tick = time.Second
		w.serve("/c", 10)
		w.must(w.poll())
		w.put(".1", strings.ReplaceAll(w.content(".1"), "10.0.0.17", "10.0.0.0"))
		w.must(w.poll())
		w.copytruncate()
	},
	"357 late lines in a file that goes": func(w *world) {
		w.rename("", ".1")
		w.put("", "")
		w.expectExact()
		w.kill()
		w.serve("/lost", 20)
		w.reopen()
		w.remove(".1")
	},
}

// moved returns the live file with later times and another address.
func (w *world) moved(by time.Duration, address string) (edited string) {
	for line := range strings.Lines(w.content("")) {
		_, rest, _ := strings.Cut(line, "[")
		at, err := time.Parse(lineTime, rest[:len(lineTime)])
		w.must(err)
		edited += address + " - - [" + at.Add(by).Format(lineTime) + rest[len(lineTime):]
	}
	return edited
}

func TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss(t *testing.T) {
	stories := map[string]func(w *world){}
	for name, history := range oddHistories {
		stories[name] = func(w *world) {
			history(w)
			w.must(w.poll())
			w.must(w.searchAndPoll())
			w.expectNoneTwice()
			if len(w.gaps()) == 0 {
				w.expectExact()
			}
		}
	}
	play(t, stories)
}

func TestOverlappingFilesCountOnceAtAFirstRun(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	shared := w.lines("/b", 5)
	w.write(shared)
	w.rotate(".2")
	w.put(".1", shared+w.lines("/b", 45))
	w.must(w.poll())
	w.expectNoneTwice()
}

func TestASlowRequestAndARepeatedLineAreNoOverlapAtAFirstRun(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	slow := w.lines("/slow", 1)
	w.serve("/a", 5)
	w.rotate(".1")
	w.tick = 0
	w.write(slow + w.lines("/a", 1))
	w.expectExact()
}
