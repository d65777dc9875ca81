package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

// monitored returns some minutes of a log in which a monitor asks for its URLs each minute. With visitors, others come in between.
func monitored(from time.Time, minutes, urls int, visitors bool) (text []byte) {
	for minute := range minutes {
		at := from.Add(time.Duration(minute) * time.Minute)
		line := func(path string) {
			text = fmt.Appendf(text, "10.0.0.9 - - [%s] \"GET %s HTTP/1.1\" 200 1 \"-\" \"curl\" HIT\n", at.Format("02/Jan/2006:15:04:05 -0700"), path)
		}
		for url := range urls {
			line(fmt.Sprint("/", url))
		}
		if visitors && minute == minutes/2 {
			line(fmt.Sprint("/visitor-", at.Unix()*at.Unix()%977))
		}
	}
	return text
}

func (w *world) expectLines(want int) {
	w.t.Helper()
	w.must(w.poll())
	for _, n := range w.counted() {
		want -= int(n)
	}
	if want != 0 {
		w.t.Errorf("%d lines are not counted:\n%s", want, &w.log)
	}
}

// Each hour begins and ends as every other does. The outage begins and ends on the half hour.
func TestAnOutageRaisesNoDoubtOfAMonitoredLog(t *testing.T) {
	for _, urls := range []int{1, 5} {
		for _, visitors := range []bool{false, true} {
			for _, keeps := range []int{1, 3} {
				t.Run(fmt.Sprint(urls, visitors, keeps), func(t *testing.T) {
					t.Parallel()
					w := newNginxWorld(t)
					at, lines := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC), 0
					for half := range 11 {
						text := monitored(at.Add(time.Duration(half)*30*time.Minute), 30, urls, visitors)
						w.write(string(text))
						if keeps > 1 || half != 7 { // rotation deletes that half hour unread
							lines += bytes.Count(text, newline)
						}
						if half < 7 {
							w.expectLines(lines)
							w.stop()
						}
						if half%2 == 1 {
							w.logrotate(fmt.Sprint("rotate ", keeps), "create", "compress", "delaycompress")
						}
					}
					w.expectLines(lines)
				})
			}
		}
	}
}

func TestAMonitoredFileThatComesWithoutARotationIsNoEdit(t *testing.T) {
	noon := time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	t.Run("a person puts it back", func(t *testing.T) {
		w := newNginxWorld(t)
		w.put(".1", monitored(noon, 60, 5, false))
		w.write(string(monitored(noon.Add(time.Hour), 60, 5, false)))
		w.expectLines(600)
		w.put(".2", monitored(noon.Add(-time.Hour), 60, 5, false))
		w.expectLines(900)
	})
	t.Run("it was rotated empty, and the server has yet to be told", func(t *testing.T) {
		w := newNginxWorld(t)
		w.put(".2", monitored(noon, 1, 5, false))
		w.must(os.Chtimes(w.path(".2"), time.Time{}, time.Now().Add(-time.Hour)))
		w.rename("", ".1")
		w.put("", nil)
		w.expectLines(5)
		w.write(string(monitored(noon.Add(2*time.Hour), 1, 5, false)))
		w.expectLines(10)
	})
}

// Two files of one log do not cover the same hours, whatever rotation has done meanwhile.
func TestAMaskedLogThatOverlapsItsOldTimesIsNoticedAfterARestart(t *testing.T) {
	day := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	for name, from := range map[string]time.Time{
		"another zone": day.In(time.FixedZone("", 3600)), "later": day.Add(time.Hour), "earlier": day.Add(-5 * time.Hour),
	} {
		for _, suffix := range []string{"", ".1"} {
			t.Run(name+suffix, func(t *testing.T) {
				w := newNginxWorld(t)
				w.write(string(monitored(day, 1440, 2, false)))
				w.expectLines(2880)
				w.want = w.counted()
				w.stop()
				w.put("", nil)
				w.put(suffix, bytes.ReplaceAll(monitored(from, 1440, 2, false), []byte("10.0.0.9"), []byte("5f1c")))
				if err := w.poll(); !errors.As(err, new(*doubt)) {
					t.Errorf("poll = %v", err)
				}
				w.expectCounted()
			})
		}
	}
}

func TestAFileThatIsBeingCopiedBackRaisesNoDoubt(t *testing.T) {
	w := newNginxWorld(t)
	text := requests(0, 9000, 3)
	w.write(string(text))
	w.want["/a"] = 9000
	w.expectAll()
	w.rename("", ".1")
	w.reopen()
	w.expectAll()
	w.stop()
	w.must(os.Rename(w.path(".1"), w.config.Dir+".archive"))
	for _, size := range []int{1 << 16, 1 << 17, len(text)} {
		w.put(".1", text[:size])
		w.expectAll()
	}
	w.expectAdmitted(false)

	// One that stays short is doubted still.
	w.put(".1", append(requests(0, 50, 3), requests(9000, 9030, 3)...))
	w.must(os.Chtimes(w.path(".1"), time.Time{}, time.Now().Add(-keptOpenFor)))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		t.Errorf("poll = %v", err)
	}
}

func TestAShortCopyThatAnEarlierBuildFinishedMayBeMoved(t *testing.T) {
	w := newNginxWorld(t)
	w.write(string(requests(0, 300, 1)))
	w.put(".1.gz", pack(".gz", w.content("")))
	w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, time.Now().Add(-time.Hour)))
	w.write(string(requests(300, 320, 1)))
	w.want["/a"] = 320
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.expectAll()
	c := w.ship.outbox.cursors[0]
	*c = cursor{ID: c.ID, Offset: c.Offset, Head: c.Head, Tail: c.Tail, Inode: c.Inode, Rotated: true, Copied: true, Finished: c.Finished}
	w.must(w.ship.outbox.commit(nil, c))
	w.stop()
	w.expectAll()
	w.stop()
	w.put(".new", w.content(".1.gz"))
	w.rename(".new", ".1.gz")
	w.expectAll()
}
