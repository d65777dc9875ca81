package ship

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestAFirstRunCountsEveryFileOnce(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(w *world){
		"plain and compressed files": func(w *world) {
			for n := 3 * keptMarks; n > 0; n-- {
				w.serve(fmt.Sprint("/", n), 30)
				w.rotate(fmt.Sprint(".", n))
				if n%3 > 0 {
					w.compress(fmt.Sprint(".", n))
				}
			}
		},
		"a compressed file of several chunks": func(w *world) { w.put(".1.gz", pack(w.lines("/a", 30000))) },
		"files of equal lines": func(w *world) {
			w.tick = 0
			w.put(".2.gz", pack(w.lines("/live", 5)))
			w.put(".1", w.lines("/live", 5))
		},
		"a file that is being compressed": func(w *world) {
			w.put(".1", w.lines("/a", 50))
			w.put(".1.gz", pack(w.content(".1"))[:900])
		},
		"an older compressed file of the same name": func(w *world) {
			w.put(".1.gz", pack(w.lines("/older", 50)))
			w.put(".1", w.lines("/a", 50))
		},
		"copies of the live file": func(w *world) {
			for _, suffix := range []string{".2", ".1"} {
				w.serve("/a", 30)
				w.put(suffix, w.content(""))
			}
		},
		"files that start with one header": func(w *world) {
			w.put(".2", "#Version: 1.0\n")
			w.put(".1", "#Version: 1.0\n"+w.lines("/a", 5))
			w.write("#Version: 1.0\n")
		},
		"a rotated file with no last newline": func(w *world) { w.put(".1", strings.TrimSuffix(w.lines("/a", 5), "\n")) },
		"another server's log": func(w *world) {
			w.must(os.WriteFile(strings.Replace(w.config.Log, "access.log", "access-8080.log", 1), []byte(w.lines("/other", 5)), 0o600))
			delete(w.want, "/other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			before(w)
			for range 2 {
				w.serve("/live", 5)
				w.expectExact()
				w.kill()
			}
		})
	}
}

func TestAFirstRunGoesOnAfterAKill(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.put(".2.gz", pack(w.lines("/a", 30000)))
	w.put(".1", w.lines("/b", 15000))
	for range 4 {
		w.serve("/live", 5)
		var err error
		w.ship, err = newShipper(w.config)
		w.must(err)
		_, err = w.ship.reader.step()
		w.must(err)
		w.kill()
	}
	w.expectExact()
}

func TestFromEndSkipsWhatTheFilesHoldOnlyOnce(t *testing.T) {
	w := newWorld(t)
	w.config.FromEnd = true
	w.put(".2.gz", pack(w.lines("/old", 30)))
	w.put(".1", w.lines("/old", 30))
	w.serve("/old", 30)
	clear(w.want)
	w.expectExact()
	w.kill()
	w.serve("/new", 5)
	w.expectExact()
	w.kill()
	w.serve("/new", 5)
	w.compress(".1")
	w.rotate(".0")
	w.compress(".0")
	w.expectGap("rotated while")
	w.expectCounted()
}

func TestALiveFileMayBeCompressed(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		member := pack(w.lines("/a", 30))
		w.write(member[:len(member)/2])
		w.must(w.poll())
		w.write(member[len(member)/2:])
		w.ship.reader.follower.live().notBefore = time.Time{}
		w.expectExact()
		w.kill()
	}
}

func TestAnEditIsAGapAndCountsNothingTwice(t *testing.T) {
	stories := map[string]func(w *world){}
	for what, edit := range map[string]func(string) string{
		"masked":            func(text string) string { return strings.ReplaceAll(text, "10.0.0.17", "10.0.0.0") },
		"trimmed":           func(text string) string { return text[len(text)/2:] },
		"trimmed in a line": func(text string) string { return text[len(text)/2+50:] },
		"cut":               func(text string) string { return text[:len(text)/2] },
		"picked from":       func(text string) string { return text[len(text)/4 : len(text)/2] },
	} {
		for how, save := range map[string]func(w *world, text string){
			"in place":    func(w *world, text string) { w.put("", text) },
			"by renaming": func(w *world, text string) { w.put("~", text); w.rename("~", ""); w.reopen() },
			"while down":  func(w *world, text string) { w.kill(); w.put("", text) },
		} {
			stories[what+" "+how] = func(w *world) {
				save(w, edit(w.content("")))
				w.serve("/b", 5)
				w.expectGap("repeats lines")
				w.expectCounted()
			}
		}
	}
	stories["a rotated file is copied back"] = func(w *world) {
		w.rotate(".1")
		w.expectExact()
		w.put("", w.content(".1"))
		w.serve("/b", 5)
		w.expectGap("repeats lines")
		w.expectCounted()
	}
	stories["its times are moved by a day, so that only the gap can be had"] = func(w *world) {
		w.clock = w.clock.Add(-24 * time.Hour)
		w.put("", w.lines("/a", 20))
		w.expectGap("rewritten")
	}
	play(t, stories)
}

func TestACopyThatIsFoundBeforeTheTruncationCountsNothingTwice(t *testing.T) {
	copyAfterAGap := func(w *world, lines int) {
		w.truncate()
		w.serve("/b", lines)
		w.expectGap("truncated")
		w.serve("/c", lines)
		w.put(".1", w.content(""))
		w.ship.reader.follower.report("some other gap")
		w.expectGap("other")
	}
	play(t, map[string]func(w *world){
		"of two lines": func(w *world) { copyAfterAGap(w, 1) },
		"and compressed later": func(w *world) {
			copyAfterAGap(w, 5)
			w.serve("/d", 5)
			w.must(w.poll())
			w.truncate()
			w.compress(".1")
			w.expectGap("truncated")
			w.expectCounted()
		},
	})
}
