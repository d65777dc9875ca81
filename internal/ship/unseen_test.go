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
	"time"
)

// expectTruth demands that the branch is told of missing lines if, and only if, some are missing.
func (w *world) expectTruth() {
	w.t.Helper()
	w.must(w.poll())
	w.expectAdmitted(!maps.Equal(w.counted(), w.want))
}

// The shipper is running, but does not look for a while: a second, or the hours for which its branch is down.
func TestARunningShipperCountsTheRotationsBetweenItsLooks(t *testing.T) {
	for _, packing := range []string{"nocompress", "compress"} {
		for _, away := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(packing, ", ", away), func(t *testing.T) {
				t.Parallel()
				for keeps := range 3 {
					for rotations := 1; rotations <= keeps+2; rotations++ {
						for _, lines := range []int{0, 20} {
							w := newWorld(t)
							w.put(".52", []byte(w.line("/last-year", 1, 0)))
							w.must(os.Chtimes(w.path(".52"), time.Time{}, time.Now().AddDate(-1, 0, 0)))
							w.writeLines("/seen", lines)
							w.expectAll()
							w.ship.looked = w.ship.looked.Add(-away)
							for day := range rotations {
								w.writeLines(fmt.Sprint("/", day), 20)
								w.logrotate(fmt.Sprint("rotate ", keeps), "create", packing)
							}
							w.expectTruth()
							w.stop()
						}
					}
				}
			})
		}
	}
}

func TestAnEmptyLogThatIsWrittenAndTruncatedIsAdmitted(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		w := newWorld(t)
		w.age(time.Hour)
		w.expectAll()
		if stopped {
			w.stop()
		}
		w.writeLines("/a", 20)
		w.must(w.writer.Truncate(0))
		w.expectTruth()
	}
}

// Friday's lines are followed by a weekend with none.
func TestEmptyCopiesDoNotHideThatCopytruncateOutranTheShipper(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/thursday", 20)
	w.logrotate("rotate 2", "copytruncate")
	w.age(time.Hour)
	w.expectAll()
	w.stop()
	w.writeLines("/friday", 20)
	for range 3 {
		w.logrotate("rotate 2", "copytruncate")
	}
	w.expectTruth()
}

func TestOnlyAFileThatRotationStillKeepsShowsThatNothingIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		seen, next string
		alarm      bool
	}{
		"a date":              {"-20270131.gz", "-20270201.gz", false},
		"a date, day first":   {".31-01-27", ".01-02-27", false},
		"a count that rises":  {".9", ".10", false},
		"the count before it": {".2.gz", ".1", false},
		"a count far off":     {".52.gz", ".1.gz", true},
		"its own, packed":     {".1", ".1.packed", false},
		"another scheme":      {".1", "-20270201", true},
	} {
		for _, lines := range []int{0, 20} {
			t.Run(fmt.Sprint(name, ", with lines: ", lines), func(t *testing.T) {
				w := newWorld(t)
				w.config.Rotated = []string{"access.log?*"}
				put := func(suffix string, lines int) {
					var text []byte
					for range lines {
						text = append(text, w.line("/a", 1, 0)...)
					}
					if strings.HasSuffix(suffix, ".gz") {
						text = pack(".gz", text)
					}
					w.put(suffix, text)
				}
				put(c.seen, lines)
				w.age(-time.Second)
				w.expectAll()
				w.stop()
				time.Sleep(20 * time.Millisecond) // a file's times move in ticks
				put(c.next, 20)
				w.must(os.Remove(w.path("")))
				w.reopen()
				w.expectAll()
				w.expectAdmitted(c.alarm)
			})
		}
	}
}

func TestASpellIsAdmittedWhileItLastsAndWhereverItIsRead(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		w := newWorld(t)
		w.writeLines("/a", 1)
		w.expectAll()
		w.stop()
		if rotated {
			w.logrotate("rotate 5", "create")
		}
		w.before = "another format: "
		w.writeLines("/b", mostBadInARow)
		if rotated {
			w.logrotate("rotate 5", "create")
		}
		w.expectTruth()
	}
}

func TestAPatternCanPassOverLinesOnPurpose(t *testing.T) {
	w := newWorld(t)
	w.config.Rules.Pattern += `|^# `
	w.write(strings.Repeat("# a remark\n", 2*mostBadInARow))
	w.must(w.poll())
	w.must(w.ship.logError())
	w.writeLines("/a", 1)
	w.expectAll()
	w.expectAdmitted(false)
}

// A file is put in the place of one that has been read. It is shorter, and either an early copy or one that has gained other lines.
func TestAShortFileIsACopyOnlyIfItEndsWithCountedLines(t *testing.T) {
	histories := map[string]func(w *world){
		"the shipper has read it":       func(*world) {},
		"it has been restarted since":   func(w *world) { w.stop(); w.expectAll() },
		"it has seen the file rotated":  func(w *world) { w.rename("", ".1"); w.reopen(); w.expectAll(); w.stop() },
		"it has seen a copy being made": func(w *world) { w.put(".1", requests(0, 20, 1)); w.expectAll(); w.stop() },
	}
	for name, history := range histories {
		for _, added := range []int{0, 30} {
			for _, ending := range []string{"", ".gz"} {
				t.Run(fmt.Sprint(name, ", ", added, ending), func(t *testing.T) {
					w := newNginxWorld(t)
					for from := 0; from < 100; from += 20 {
						w.write(string(requests(from, from+20, 1)))
						w.want["/a"] += 20
						w.expectAll()
					}
					history(w)
					text := slices.Concat(requests(0, 50, 1), requests(100, 100+added, 1))
					if ending != "" {
						text = pack(ending, text)
					}
					w.put(".2"+ending, text)
					_ = os.Remove(w.path(".1"))
					w.must(w.writer.Truncate(0))
					if err := w.poll(); errors.As(err, new(*doubt)) != (added > 0) {
						t.Errorf("poll = %v", err)
					}
					w.expectCounted()
				})
			}
		}
	}
}

// visits returns a line for each second from some time on, of which as many as kinds differ in more than their times.
func visits(from string, lines, kinds int) (text []byte) {
	at, _ := time.Parse(time.RFC3339, from)
	for i := range lines {
		text = fmt.Appendf(text, "10.0.0.%d - - [%s] \"GET /a HTTP/1.1\" 200 1 \"-\" \"curl\" HIT\n", i%kinds, at.Add(time.Duration(i)*time.Second).Format("02/Jan/2006:15:04:05 -0700"))
	}
	return text
}

func TestALogInAnotherZoneIsNoNewTraffic(t *testing.T) {
	const monday, tuesday, wednesday = "2027-01-04T09:00:00Z", "2027-01-05T09:00:00Z", "2027-01-06T09:00:00Z"
	for name, c := range map[string]struct {
		kinds   int
		suffix  string
		text    func(kinds int) []byte
		doubted bool
	}{
		"the live file, which has grown": {50, "", func(kinds int) []byte { return visits("2027-01-05T10:00:00+01:00", 120, kinds) }, true},
		"a rotated file":                 {50, ".1", func(kinds int) []byte { return visits("2027-01-04T04:00:00-05:00", 100, kinds) }, true},
		"one of a monitor's requests":    {1, ".1", func(kinds int) []byte { return visits("2027-01-04T10:00:00+01:00", 100, kinds) }, true},
		"the monitor's next day":         {1, ".1", func(kinds int) []byte { return visits(wednesday, 100, kinds) }, false},
		"the same, in the live file":     {2, "", func(kinds int) []byte { return visits(wednesday, 120, kinds) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNginxWorld(t)
			w.put(".1", visits(monday, 100, c.kinds))
			w.put("", visits(tuesday, 100, c.kinds))
			w.want["/a"] = 200
			w.expectAll()
			w.stop()
			text := c.text(c.kinds)
			w.put(c.suffix, text)
			if !c.doubted {
				w.want["/a"] += uint64(bytes.Count(text, newline))
			}
			if err := w.poll(); errors.As(err, new(*doubt)) != c.doubted {
				t.Errorf("poll = %v", err)
			}
			w.expectCounted()
		})
	}
}

func TestVarnishsOwnFormatIsWarnedOfAndKeepsItsHitRatio(t *testing.T) {
	line := func(second int, url, ending string) string {
		return strings.NewReplacer("GET /a", "GET "+url, "HIT", ending).Replace(string(requests(second, second+1, 1)))
	}
	w := newNginxWorld(t)
	w.config.Rules.Format = "varnish"
	w.write(line(0, "http://shop/b.bin", "hit") + line(1, "http://shop/img/b.bin", `id=7 host="shop" vsl_reclen=8192 hit`))
	w.want["shop/b.bin"], w.want["shop/img/b.bin"] = 1, 1
	w.expectAll()
	if strings.Contains(w.log.String(), "Host header") {
		t.Errorf("no host was in doubt, but the shipper said:\n%s", &w.log)
	}
	w.write(line(2, "http://shop/img/b.bin", "hit"))
	w.want["shop/img/b.bin"]++
	w.expectAll()
	w.expectAdmitted(false)
	w.expectLogged("Host header")
	w.expectTheSameAgain()
}

// The shipper comes back to a backlog, and is killed in the middle of it. Rotation then deletes the oldest file.
func TestABacklogThatRotationOvertakesIsAdmitted(t *testing.T) {
	for batches := 1; batches <= 4; batches++ {
		w := newWorld(t)
		w.writeLines("/read", 20)
		w.logrotate("rotate 2", "create")
		w.expectAll()
		w.stop()
		w.write(w.line("/long", 1, chunkBytes*2/3) + w.line("/long", 1, chunkBytes*2/3))
		w.logrotate("rotate 2", "create")
		w.writeLines("/live", 20)
		before := len(w.applied)
		w.during = func() bool { return len(w.applied) >= before+batches }
		w.must(w.poll())
		w.stop()
		w.during = func() bool { return false }
		w.logrotate("rotate 2", "create")
		w.logrotate("rotate 2", "create")
		w.expectTruth()
	}
}

// Caddy logs each header of a request, under the name that the client gave it.
func TestATimeAmongNestedHeadersIsNotTheServers(t *testing.T) {
	line := `{"request":{"uri":"/a","headers":{"Date":["2020-01-01T00:00:00Z"]}},"ts":"2027-01-04T09:00:00Z"}`
	if at := timeOf([]byte(line)); at != "2027-01-04T09:00:00" {
		t.Errorf("the time is %q", at)
	}
}

// Neither file is a copy that has been made since the shipper saw it empty.
func TestARotatedFileThatWasAlreadyThereRaisesNoAlarm(t *testing.T) {
	for _, late := range []int{0, 1} {
		w := newWorld(t)
		w.age(time.Hour)
		w.put(".1", nil)
		w.expectAll()
		w.stop()
		if late > 0 {
			w.put(".1", []byte(w.line("/late", 1, 0)))
		}
		w.writeLines("/a", 20)
		w.expectAll()
		w.expectAdmitted(false)
	}
}

// The shipper last looked before there was a new live file. It comes back as renamecopy has moved that aside, and has made no copy yet.
func TestARotationThatHasOnlyBegunRaisesNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.put("-20270101", w.content(""))
	w.must(os.Remove(w.path("")))
	w.expectAll()
	w.stop()
	time.Sleep(20 * time.Millisecond) // a file's times move in ticks
	w.put(".tmp", []byte(w.line("/b", 1, 0)))
	w.expectAll()
	w.expectAdmitted(false)
}

// The server's late line has the same tick of the clock as the last change that the shipper saw.
func TestALateLineInTheSameTickRaisesNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.put("-20270101", []byte(w.line("/a", 1, 0)))
	w.put("-20270102", nil)
	w.expectAll()
	time.Sleep(20 * time.Millisecond)
	w.put("-20270102", []byte(w.line("/late", 1, 0)))
	w.ship.outbox.IdleChanged = time.Now().UnixNano()
	w.must(w.ship.outbox.commit(nil))
	w.stop()
	w.expectAll()
	w.expectAdmitted(false)
}
