package ship

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOrdinaryLifeIsNoGap(t *testing.T) {
	stories := map[string]func(w *world){
		"a renaming": func(w *world) {
			w.serve("/before", 3)
			w.rename("", ".1")
			w.expectExact()
			w.serve("/late", 3)
			w.reopen()
		},
		"five renamings between two looks": func(w *world) {
			for done := range 5 {
				for n := done; n > 0; n-- {
					w.rename(fmt.Sprint(".", n), fmt.Sprint(".", n+1))
				}
				w.rotate(".1")
				w.serve(fmt.Sprint("/", done), 3)
			}
		},
		"renamings into another folder": func(w *world) {
			w.kill()
			w.config.Rotated = []string{"access.log.d/*"}
			w.must(os.Mkdir(w.path(".d"), 0o700))
			w.expectExact()
			for n := range 3 {
				w.rotate(fmt.Sprint(".d/", n))
				w.serve("/b", 3)
			}
		},
		"a renaming to an unknown name": func(w *world) {
			w.rename("", ".elsewhere")
			w.put("", "")
			w.expectExact()
			w.kill()
			w.serve("/late", 3)
			w.expectExact()
			w.reopen()
		},
		"a file that is compressed at once": func(w *world) {
			w.serve("/unread", 3)
			w.rotate(".1")
			w.compress(".1")
		},
		"a file that is deleted at once": func(w *world) {
			w.remove("")
			w.put("", "")
			w.expectExact()
			w.serve("/late", 3)
			w.reopen()
		},
		"a restart beside a file that has grown": func(w *world) { w.kill() },
		"a kill between a rotation and the next request of a busy cache": func(w *world) {
			w.rotate(".1")
			w.expectExact()
			w.clock, w.tick = time.UnixMilli(w.ship.outbox.current().Position.Followed.Looked), 0
			w.kill()
		},
		"a reboot of a closed shop after its rotation": func(w *world) {
			w.rotate(".1")
			w.expectExact()
			w.compress(".1")
			w.kill()
			w.expectExact()
		},
		"a rotation that is abandoned while the shipper is down": func(w *world) {
			w.rotate(".1")
			w.serve("/b", 3)
			w.expectExact()
			w.kill()
			w.compress(".1")
			w.rename(".1.gz", ".2.gz")
		},
		"a closed file that is shredded": func(w *world) {
			w.rotate(".1")
			w.expectExact()
			w.put(".1", strings.Repeat("\x01\xfe", 2048))
			w.expectExact()
			w.remove(".1")
		},
		"unread files that are deleted while the branch is down": func(w *world) {
			w.down = true
			for range 3 {
				w.rotate(".1")
				w.remove(".1")
				w.serve("/b", 3)
				w.expectError(w.poll(), "down")
			}
			w.down = false
		},
		"equal lines on both sides of rotations": func(w *world) {
			w.tick = 0
			for n := range 3 {
				w.rotate(fmt.Sprint(".", n))
				w.compress(fmt.Sprint(".", n))
				w.serve("/same", 30)
				w.expectExact()
			}
		},
		"a person copies lines to rotated names": func(w *world) {
			text := w.content("")
			w.put(".1", text)
			w.put(".2", text[len(text)/2:])
			w.put(".3", text[:len(text)/20])
			w.put(".4.lz4", "\x04\x22\x4d\x18\x01")
			w.kill()
		},
		"a line that is written in two parts": func(w *world) {
			line := w.lines("/b", 1)
			w.write(line[:60])
			w.must(w.poll())
			w.kill()
			w.write(line[60:])
		},
		"a long request that a client repeats around a rotation": func(w *world) {
			for n := range 3 {
				w.write(strings.Replace(w.lines("/b", 1), "curl", strings.Repeat("BZh[04/Jan/2027:09:00:00 +0000]", 250), 1))
				w.expectExact()
				w.rotate(fmt.Sprint(".", n))
			}
		},
		"a slow request that starts the next file": func(w *world) {
			w.serve("/b", 600)
			w.expectExact()
			w.rotate(".1")
			w.clock = w.clock.Add(-5 * time.Minute)
		},
		"the hour that ends summer time": func(w *world) {
			for n, zone := range []string{"+0100", "+0000"} {
				w.rotate(fmt.Sprint(".", n))
				w.clock, w.tick = time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC), time.Minute
				w.write(strings.ReplaceAll(w.lines("/b", 59), "+0000", zone))
				w.expectExact()
			}
		},
		"empty logs that are rotated": func(w *world) {
			for n := range 5 {
				w.rotate(fmt.Sprint(".", n))
				w.expectExact()
				w.compress(fmt.Sprint(".", n))
				w.kill()
				w.expectExact()
			}
		},
		"a rotation while the cache is stopped": func(w *world) {
			w.serve("/b", 3)
			w.closeWriter()
			w.expectExact()
			w.rotate(".1")
			w.serve("/c", 3)
			w.expectExact()
			w.kill()
			w.remove(".1")
		},
		"a year of rotations": func(w *world) {
			for day := range keptMarks + keptOpen + 2 {
				w.rotate(fmt.Sprint(".", day))
				w.serve("/b", 3)
				w.expectExact()
				w.compress(fmt.Sprint(".", day))
				w.kill()
				w.expectExact()
			}
		},
		"no inotify": func(w *world) {
			w.ship.reader.follower.watcher.close()
			w.ship.reader.follower.watcher.fd = -1
			for _, suffix := range []string{".2", ".1"} {
				w.rotate(suffix)
				w.serve("/b", 3)
			}
			w.ship.reader.follower.looked = time.Now().Add(time.Hour)
		},
	}
	for name, story := range stories {
		stories[name] = func(w *world) {
			story(w)
			for range 2 {
				w.serve("/after", 5)
				w.expectExact()
				w.kill()
			}
		}
	}
	play(t, stories)
}

func TestWhatIsNotProvenContinuousIsAGap(t *testing.T) {
	play(t, map[string]func(w *world){
		"a truncation while the shipper is down": func(w *world) {
			w.kill()
			w.serve("/lost", 500)
			w.truncate()
			w.serve("/b", 50)
			w.expectGap("truncated")
			delete(w.want, "/lost")
			w.expectCounted()
		},
		"an empty log is written and truncated while the shipper is down": func(w *world) {
			w.rotate(".1")
			w.expectExact()
			w.kill()
			w.serve("/lost", 500)
			w.truncate()
			w.serve("/b", 5)
			w.expectGap("was empty")
		},
		"an empty log is written and truncated between two looks": func(w *world) {
			w.rotate(".1")
			w.expectExact()
			w.serve("/lost", 5)
			w.truncate()
			w.expectGap("truncated")
		},
		"lines that were seen but not read are truncated": func(w *world) {
			w.rotate(".1")
			w.serve("/lost", 5)
			w.must(w.ship.reader.follower.look())
			w.truncate()
			w.serve("/b", 50)
			w.expectGap("truncated")
		},
		"a log that the shipper never saw is truncated": func(w *world) {
			w.kill()
			w.rotate(".1")
			w.serve("/lost", 5)
			w.truncate()
			w.expectGap("rotated while")
		},
		"copytruncate": func(w *world) {
			for n := range 3 {
				w.serve("/copied", 7)
				w.put(fmt.Sprint(".", 3-n), w.content(""))
				w.serve("/lost", 2)
				w.truncate()
				w.serve("/b", 20*n)
				w.expectGap("copytruncate")
				delete(w.want, "/lost")
				w.expectCounted()
				w.serve("/b", 1)
				w.must(w.poll())
			}
		},
		"copytruncate with a writer that does not append": func(w *world) {
			w.writeTo(w.config.Log, 0)
			_, err := w.writer.Seek(3*chunkBytes-10, 0)
			w.must(err)
			w.put(".1", w.content(""))
			w.truncate()
			w.serve("/b", 5)
			w.expectGap("copytruncate")
			w.expectCounted()
		},
		"a log is copied, and emptied later while the shipper is down": func(w *world) {
			w.kill()
			w.put(".1", w.content(""))
			w.serve("/lost", 5)
			w.truncate()
			w.expectGap("truncated")
		},
		"equal lines on both sides of copytruncate": func(w *world) {
			w.tick = 0
			w.rotate(".2")
			w.serve("/same", 30)
			w.expectExact()
			w.put(".1", w.content(""))
			w.truncate()
			w.must(w.ship.reader.follower.look())
			w.serve("/same", 40)
			w.expectGap("truncated")
			w.expectCounted()
		},
		"equal lines on both sides of a rotation while the shipper is down": func(w *world) {
			w.tick = 0
			w.rotate(".2")
			w.serve("/same", 30)
			w.expectExact()
			w.kill()
			w.rotate(".1")
			w.compress(".1")
			w.serve("/same", 40)
			w.expectGap("rotated while")
			w.expectCounted()
		},
		"late lines in a rotated file that a new shipper found, and that goes while it is down": func(w *world) {
			w.loseOutbox()
			w.restore(nil)
			w.rename("", ".1")
			w.put("", "")
			w.expectExact()
			w.kill()
			w.serve("/lost", 5)
			w.remove(".1")
			w.reopen()
			w.expectGap("went while")
		},
		"an old worker outlasts the first lines of the next file, and its own goes while the shipper is down": func(w *world) {
			w.serve("/b", 3)
			w.expectExact()
			w.rename("", ".1")
			w.put("", w.lines("/c", 3))
			w.expectExact()
			w.kill()
			w.serve("/lost", 5)
			w.remove(".1")
			w.expectGap("went while")
		},
		"an unread rotated file is deleted": func(w *world) {
			w.kill()
			w.rotate("-20270101")
			w.serve("/lost", 5)
			w.compress("-20270101")
			w.rotate("-20270102")
			w.remove("-20270102")
			w.expectGap("rotated while")
		},
		"the cache writes to a deleted log while the shipper is down": func(w *world) {
			w.remove("")
			w.put("", "")
			w.expectExact()
			w.kill()
			w.serve("/lost", 5)
			w.expectGap("went while")
			w.serve("/lost", 5)
			w.reopen()
			w.serve("/b", 1)
			w.expectGap("deleted or moved away")
		},
		"the log is moved to another folder while the shipper is down": func(w *world) {
			w.kill()
			w.must(os.Rename(w.config.Log, filepath.Join(w.t.TempDir(), "log")))
			w.serve("/lost", 5)
			w.expectGap("went while")
		},
		"the log moves to another disk": func(w *world) {
			w.put(".moved", w.content(""))
			w.rename(".moved", "")
			w.reopen()
			w.serve("/b", 1)
			w.expectGap("repeats lines")
			w.expectCounted()
		},
		"a file comes and goes between two looks": func(w *world) {
			w.rotate(".2")
			w.serve("/b", 5)
			w.rotate(".1")
			w.compress(".1")
			w.expectGap("came and went")
			w.expectCounted()
		},
		"the cache turns to a rotated name": func(w *world) {
			w.kill()
			w.writeTo(w.path(".1"), os.O_APPEND)
			w.serve("/b", 5)
			w.expectGap("never had the live name")
			w.serve("/b", 5)
			w.must(w.poll())
			w.expectCounted()
		},
		"a rotated file is damaged": func(w *world) {
			w.kill()
			w.rotate(".2")
			packed := pack(w.lines("/b", 50))
			w.put(".1.gz", packed[:len(packed)-8]+"checksum")
			w.expectGap("cannot be read to its end")
		},
		"a rotated file ends in a torn line, which is reported once": func(w *world) {
			w.write(w.lines("/torn", 1)[:60])
			w.rotate(".1")
			w.expectGap("could not be understood")
			w.compress(".1")
			w.kill()
			w.must(w.poll())
			if len(w.gaps()) != 1 {
				w.t.Errorf("the gaps are %v", w.gaps())
			}
		},
		"a line is too long": func(w *world) {
			w.write(strings.Repeat("x", 2*chunkBytes+5) + "\n")
			w.serve("/b", 5)
			w.expectGap("over 4 MiB")
			w.expectCounted()
		},
	})
}

func TestRotatedFilesAreCountedAfterAnOutage(t *testing.T) {
	stories := map[string]func(w *world){}
	for _, days := range []int{1, 2, keptMarks + keptOpen + 2} {
		stories[fmt.Sprint(days, " days")] = func(w *world) {
			day := 100
			for range 3 {
				w.kill()
				for range days {
					w.serve(fmt.Sprint("/", day), 30)
					w.rotate(fmt.Sprint("-2027", day))
					day++
					if day > 101 {
						w.compress(fmt.Sprint("-2027", day-2))
					}
				}
				w.serve("/b", 5)
				w.expectGap("rotated while")
				w.expectCounted()
			}
		}
	}
	play(t, stories)
}

func TestAGapSpansOnlyTheTimeThatIsNotProven(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	w.expectExact()
	last := w.clock
	w.truncate()
	w.expectGap("truncated")
	if g := w.gaps()[0]; g.Since != last.Unix() || g.Until > time.Now().Unix() || g.Until < time.Now().Add(-time.Minute).Unix() {
		t.Errorf("the gap is %+v, and the last line was at %d", g, last.Unix())
	}
}

func TestAGapGoesOnUntilALostCacheIsHeardAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.serve("/a", 20)
		w.expectExact()
		w.kill()
		w.remove("")
		w.put("", "")
		grows := func() bool {
			before := len(w.gaps())
			time.Sleep(astrayEvery)
			w.must(w.poll())
			return len(w.gaps()) > before
		}
		got := []bool{grows(), grows()}
		w.reopen()
		w.serve("/b", 1)
		got = append(got, grows(), grows())
		if fmt.Sprint(got) != "[true true true false]" {
			t.Errorf("a gap came in these minutes: %v", got)
		}
	})
}

func TestTheLiveNameMayBeALinkOrMissing(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]func(from, to string) error{"symbolic": os.Symlink, "hard": os.Link, "none": func(_, _ string) error { return nil }} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for day := 20270101; day < 20270110; day++ {
				dated := w.path(fmt.Sprint("-", day))
				w.writeTo(dated, os.O_APPEND)
				w.must(os.RemoveAll(w.config.Log))
				w.must(link(dated, w.config.Log))
				for range 1 + day%2 {
					w.serve(fmt.Sprint("/", day), 1+day%3)
					w.expectExact()
					w.kill()
				}
				w.expectExact()
				if day > 20270101 {
					w.compress(fmt.Sprint("-", day-1))
				}
			}
			w.expectExact()
		})
	}
}

// Each pair of histories leaves the same bytes in the same files at each of the shipper's looks. The
// first is honest traffic and must be exact, so nothing can notice the second.
func TestSomeChangesLeaveTheBytesOfHonestTraffic(t *testing.T) {
	t.Parallel()
	for name, twins := range map[string][2]func(w *world){
		"an empty log is written, truncated and written between two looks": {
			func(w *world) { w.serve("/b", 5) },
			func(w *world) { w.serve("/lost", 5); w.truncate(); w.serve("/b", 5) },
		},
		"that happens in the second of a killed shipper's last look": {
			func(w *world) { w.kill(); w.clock = time.Now(); w.serve("/b", 5) },
			func(w *world) { w.kill(); w.clock = time.Now(); w.serve("/lost", 5); w.truncate(); w.serve("/b", 5) },
		},
		"a truncated log grows the same bytes again between two looks": {
			func(w *world) { w.serve("/same", 5); w.must(w.poll()); w.serve("/same", 3) },
			func(w *world) { w.serve("/same", 5); w.must(w.poll()); w.truncate(); w.serve("/same", 8) },
		},
		"a person appends lines of the same second to the live file": {
			func(w *world) { w.serve("/a", 20) },
			func(w *world) { w.write(w.content(".1")) },
		},
		"a person puts one second of a rotated file back": {
			func(w *world) { w.serve("/a", 20); w.serve("/b", 5) },
			func(w *world) { w.put("", w.content(".1")+w.lines("/b", 5)) },
		},
		"an empty log has the same lines on both sides of copytruncate": {
			func(w *world) { w.serve("/same", 10); w.put(".2", w.content("")); w.serve("/same", 5) },
			func(w *world) { w.serve("/same", 10); w.put(".2", w.content("")); w.truncate(); w.serve("/same", 15) },
		},
		"a person appends old lines with new times": {
			func(w *world) { w.clock = w.clock.Add(time.Hour); w.serve("/a", 20) },
			func(w *world) { w.write(strings.ReplaceAll(w.content(".1"), "1999:09", "1999:10")) },
		},
	} {
		t.Run(name, inBubble(func(t *testing.T) {
			var worlds [2]*world
			for i, history := range twins {
				w := newWorld(t)
				w.clock, w.tick, worlds[i] = time.Date(1999, 1, 4, 9, 0, 0, 0, time.UTC), 0, w
				w.serve("/a", 20)
				w.rotate(".1")
				w.expectExact()
				history(w)
				w.must(w.poll())
			}
			honest, harmful := worlds[0], worlds[1]
			honest.expectExact()
			if honest.content("") != harmful.content("") || honest.content(".1") != harmful.content(".1") || maps.Equal(honest.want, harmful.want) {
				t.Error("the histories are no twins")
			}
		}))
	}
}

// These pairs also leave the same bytes, and the second loses lines. So the first must be a gap too.
func TestAHarmlessHistoryIsAGapIfALossLeavesTheSameBytes(t *testing.T) {
	for name, twins := range map[string][2]func(w *world){
		"an empty log is touched": {
			func(w *world) { w.must(os.Chtimes(w.config.Log, time.Time{}, time.Now())) },
			func(w *world) { w.serve("/lost", 5); w.truncate() },
		},
		"rotation takes every file that a stopped shipper knew": {
			func(w *world) { w.serve("/a", 5); w.rotate(".1"); w.compress(".1") },
			func(w *world) {
				w.serve("/lost", 5)
				w.rotate(".1")
				w.serve("/a", 5)
				w.rotate(".1")
				w.compress(".1")
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var left [2]string
			for i, history := range twins {
				w := newWorld(t)
				w.clock, w.tick = time.Unix(1e9, 0), 0
				w.expectExact()
				w.kill()
				history(w)
				w.expectGap("")
				files, _ := filepath.Glob(w.path("*"))
				for _, path := range files {
					left[i] += filepath.Base(path) + w.content(strings.TrimPrefix(path, w.config.Log))
				}
			}
			if left[0] != left[1] {
				t.Error("the histories are no twins")
			}
		})
	}
}

// A shipper can be paused between any two readings.
func TestAnOldFileIsReadToItsEndBeforeTheNext(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 5)
	w.expectExact()
	w.put(".2", w.content(""))
	w.kill()
	w.expectExact()
	w.serve("/a", 5)
	_, err := w.ship.reader.step()
	w.must(err)
	w.serve("/old", 5)
	w.rotate(".1")
	w.serve("/new", 5)
	w.expectExact()
}
