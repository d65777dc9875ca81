package ship

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func newNginxWorld(t *testing.T) *world {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "nginx", Counters: []string{"requests"}}
	return w
}

func (w *world) logrotate(options ...string) {
	w.t.Helper()
	conf := w.config.Dir + ".conf"
	w.must(os.WriteFile(conf, fmt.Appendf(nil, "%s {\n%s\n}\n", w.config.Log, strings.Join(options, "\n")), 0o600))
	if out, err := exec.Command(launchtest.Need(w.t, "logrotate"), "--force", "--state", conf+".state", conf).CombinedOutput(); err != nil {
		w.t.Fatalf("logrotate: %v\n%s", err, out)
	}
	w.reopen()
}

// age makes the live file look as if nobody had written to it for a while.
func (w *world) age(by time.Duration) {
	w.must(os.Chtimes(w.path(""), time.Time{}, time.Now().Add(-by)))
}

// The shop is closed for weeks. Its machine is off at night, and logrotate runs at boot, before the shipper.
func TestRotatingAnEmptyLogRaisesNoAlarm(t *testing.T) {
	for _, mode := range []string{"create", "copytruncate", "renamecopy"} {
		for _, packing := range []string{"nocompress", "compress", "compress\ndelaycompress"} {
			t.Run(mode+", "+packing, func(t *testing.T) {
				w := newWorld(t)
				w.writeLines("/a", 20)
				for night := range 5 {
					w.age(time.Duration(5-night) * time.Hour)
					w.expectAll()
					w.stop()
					w.logrotate("rotate 2", mode, packing)
				}
				w.expectAll()
				w.expectAdmitted(false)
			})
		}
	}
}

// An operator once lowered logrotate's count, and a file beyond it is never deleted.
func TestAStrayOldFileDoesNotHideThatRotationOutranTheShipper(t *testing.T) {
	for _, mode := range []string{"create", "copytruncate"} {
		w := newWorld(t)
		w.put(".52", []byte(w.line("/last-year", 1, 0)))
		w.must(os.Chtimes(w.path(".52"), time.Time{}, time.Now().AddDate(-1, 0, 0)))
		w.writeLines("/a", 20)
		w.expectAll()
		w.logrotate("rotate 2", mode)
		w.expectAll()
		w.stop()
		for day := range 3 {
			w.writeLines(fmt.Sprint("/", day), 20)
			w.logrotate("rotate 2", mode)
		}
		w.must(w.poll())
		w.expectAdmitted(true)
	}
}

// ext4 gives a new file the inode that was freed last.
func TestAReusedInodeDoesNotHideThatRotationOutranTheShipper(t *testing.T) {
	w := newWorld(t)
	w.expectAll()
	l := w.ship.outbox
	time.Sleep(20 * time.Millisecond) // a file's times move in ticks
	for day := range 3 {
		w.writeLines(fmt.Sprint("/", day), 20)
		w.logrotate("rotate 2", "create")
	}
	info, err := os.Stat(w.path(""))
	w.must(err)
	l.IdleInode = idOf(info).inode
	w.must(l.commit(nil))
	w.stop()
	w.must(w.poll())
	w.expectAdmitted(true)
}

// The server writes between copytruncate's copy and its truncation. The shipper counts those lines, and is killed.
func TestAKillDuringCopytruncateNeedsNoPerson(t *testing.T) {
	t.Run("the copy is made before its first look at the file", func(t *testing.T) {
		w := newWorld(t)
		w.writeLines("/a", 100)
		w.put(".1", w.content(""))
		w.writeLines("/late", 3)
		w.expectAll()
		w.stop()
		w.must(w.writer.Truncate(0))
		w.expectAll()
	})
	t.Run("the copy is still empty when it looks", func(t *testing.T) {
		w := newWorld(t)
		w.writeLines("/a", 100)
		w.expectAll()
		w.write(w.line("/long", 1, chunkBytes*2/3) + w.line("/long", 1, chunkBytes*2/3))
		w.put(".1", nil)
		w.during = func() bool {
			if w.ship.reading != nil && len(w.content(".1")) == 0 {
				w.put(".1", w.content(""))
				w.writeLines("/late", 3)
			}
			return false
		}
		w.expectAll()
		w.stop()
		w.must(w.writer.Truncate(0))
		w.expectAll()
	})
}

// With compress, and no delaycompress, the server may write to the old file after gzip has read it.
func TestAKillAfterReadingAFileThatWasBeingCompressedNeedsNoPerson(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 100)
	w.expectAll()
	w.rename("", ".1")
	w.put(".1.gz", pack(".gz", w.content(".1")))
	w.writeLines("/late", 3)
	w.reopen()
	w.during = func() bool { return w.counted()["/late"] > 0 }
	w.must(w.poll())
	w.during = func() bool { return false }
	w.must(os.Remove(w.path(".1")))
	w.expectAll()
}

// The log has a bare status, as earlier releases advised. For hours its only lines are of a health check that nginx answers itself.
func TestAHealthCheckAfterAnUpgradeDoesNotSpoilTheHitRatio(t *testing.T) {
	checks := func(from, to int) string { return strings.ReplaceAll(string(requests(from, to, 1)), " HIT\n", " -\n") }
	for _, rotated := range []bool{false, true} {
		w := newNginxWorld(t)
		w.config.Rules.Counters = []string{"requests", "misses"}
		w.write(checks(0, 50) + string(requests(50, 60, 1)) + checks(60, 100))
		w.must(w.poll())
		w.expectAdmitted(false)
		if rotated {
			w.put(".1.gz", pack(".gz", w.content("")))
			w.must(w.writer.Truncate(0))
			w.write(checks(100, 150))
			w.must(w.poll())
		}
		l := w.ship.outbox
		l.Version, l.StatusAt, l.Sampled = 3, 0, false
		w.must(l.commit(nil))
		w.stop()
		w.write(checks(150, 151))
		w.must(w.poll())
		w.expectAdmitted(false)
	}
}

// In a container, nginx's errors often go to the same file. Any client can cause one, by asking for a file that is not there.
func TestOtherLinesAmongTheRequestsAreNoSpellInAnotherFormat(t *testing.T) {
	for _, status := range []string{" 200 ", " 404 "} {
		w := newNginxWorld(t)
		for i := range 2 * mostBadInARow {
			w.write("2027/01/04 09:00:00 [error] 7#7: *1 open() failed\n" + strings.Replace(string(requests(i, i+1, 1)), " 200 ", status, 1))
		}
		w.write(string(requests(500, 501, 1)))
		w.must(w.poll())
		w.expectAdmitted(false)
	}
}

// A client makes the first requests of two nights, or the last of one and the first of the next, and puts times in its URLs.
func TestATimeInAURLRaisesNoDoubt(t *testing.T) {
	formats := map[string]Rules{
		`{"url":"%s","time":"2027-01-%02dT00:00:00Z"}`: {Format: "json"},
		`%s 2027-01-%02dT00:00:00Z`:                    {Pattern: `^(?P<url>\S+) `},
		`/a "Mozilla %s" 2027-01-%02dT00:00:00Z`:       {Pattern: `^(?P<url>\S+) `},
	}
	for format, rules := range formats {
		w := newWorld(t)
		w.config.Rules, w.config.Rules.Counters = rules, []string{"requests"}
		serve := func(day int) {
			for second := range 2 {
				w.write(fmt.Sprintf(format+"\n", fmt.Sprint("/?2020-01-01T00:00:0", second), day))
			}
			w.must(w.poll())
		}
		serve(1)
		serve(2)
		for _, suffix := range []string{"-20270102", "-20270103"} {
			w.rename("", suffix)
			w.reopen()
			serve(int(suffix[len(suffix)-1] - '0'))
		}

		// The server's own times still show an edit.
		w.stop()
		counted := w.counted()
		w.put("-20270102", bytes.ReplaceAll(w.content("-20270102"), []byte("/?"), []byte("/?masked")))
		if err := w.poll(); !errors.As(err, new(*doubt)) || !maps.Equal(w.counted(), counted) {
			t.Errorf("%s: poll = %v", format, err)
		}
	}
}

// Somebody runs the shipper by hand while the service is running, with another folder and the service's flags.
func TestASecondShipperOfOneLogCountsNothingTwice(t *testing.T) {
	w := newWorld(t)
	w.config.FromEnd = true
	w.expectAll()
	w.writeLines("/a", 1)
	w.expectAll()
	first := w.ship
	w.ship, w.config.Dir = nil, w.config.Dir+"-second"
	_ = w.poll()
	w.writeLines("/b", 1)
	_ = w.poll()
	w.stop()
	w.ship = first
	w.expectAll()
	w.expectAdmitted(false)
}

// nginx lets ? and @ through in a Host header.
func TestAHostHeaderChoosesNoKeyThroughNginx(t *testing.T) {
	w := newNginxWorld(t)
	for host, key := range map[string]string{"x@shop.example": "x%40shop.example/a", "shop.example?v=": "shop.example%3Fv=/a"} {
		w.write(strings.Replace(string(requests(len(w.want), len(w.want)+1, 1)), "GET /a", "GET http://"+host+"/a", 1))
		w.want[key]++
	}
	w.expectAll()
}
