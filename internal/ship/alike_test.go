package ship

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// newQuietWorld has an nginx whose log has been read and rotated, and is empty.
func newQuietWorld(t *testing.T, options ...string) *world {
	w := newNginxWorld(t)
	if sight(w.path("")).born.Sec == 0 {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
	w.ask(0, 1)
	w.expectAll()
	w.rotateAfterATick(options...)
	w.expectAll()
	return w
}

// ask logs n equal requests in one second.
func (w *world) ask(second, n int) {
	w.write(string(bytes.Repeat(requests(second, second+1, 1), n)))
	w.want["/a"] += uint64(n)
}

// rotateAfterATick gives the rotation its own tick of the files' clock.
func (w *world) rotateAfterATick(options ...string) {
	time.Sleep(20 * time.Millisecond)
	w.logrotate(append(options, "rotate 9")...)
}

// Bug 580.
func TestEqualRequestsOnBothSidesOfARotationAreCounted(t *testing.T) {
	t.Parallel()
	looks := (*world).expectAll
	for _, packing := range []string{"compress\ndelaycompress", "compress"} {
		for _, n := range [][2]int{{1, 1}, {2, 100}, {100, 150}, {150, 100}} {
			for name, steps := range map[string][2]func(*world){
				"no look": {nothing, nothing}, "a look before": {looks, nothing}, "a look after": {nothing, looks}, "stopped": {(*world).stop, nothing},
			} {
				t.Run(fmt.Sprint(packing, ", ", n, ", ", name), func(t *testing.T) {
					t.Parallel()
					w := newQuietWorld(t, "create", packing)
					w.ask(60, n[0])
					steps[0](w)
					w.rotateAfterATick("create", packing)
					steps[1](w)
					w.ask(60, n[1])
					w.expectAll()
					for second := 61; second < 64; second++ {
						w.stop()
						w.expectAll()
						w.ask(second, 20)
						w.expectAll()
						w.rotateAfterATick("create", packing)
					}
					w.restore(0)
					w.expectAll()
					w.expectAdmitted(false)
				})
			}
		}
	}
}

// Bug 580. The server has not yet opened the new file, or one of its workers has not.
func TestLateEqualRequestsInARotatedFileAreCounted(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, "create")
	w.rename("", ".0")
	w.put("", bytes.Repeat(requests(60, 61, 1), 100))
	w.want["/a"] += 100
	for range 3 {
		w.expectAll()
		w.ask(60, 10)
	}
	w.expectAll()
}

func TestACopyOfOneSecondsRequestsIsNoTwin(t *testing.T) {
	t.Parallel()
	for _, packing := range []string{"nocompress", "compress"} {
		w := newQuietWorld(t, "create", packing)
		w.ask(60, 100)
		w.rotateAfterATick("copy", packing)
		w.ask(60, 50)
		w.expectAll()
		w.expectAll()
	}
}

// Bug 580. The shipper is away until both files have been rotated, and is killed at each of its calls in turn.
func TestEqualRequestsInTwoRotatedFilesAreCounted(t *testing.T) {
	t.Parallel()
	for _, packing := range []string{"nocompress", "compress\ndelaycompress"} {
		for _, n := range [][2]int{{1, 1}, {2, 100}, {100, 150}} {
			for name, before := range map[string]func(*world){"no look": nothing, "a look before": (*world).expectAll} {
				for _, olderFirst := range []bool{false, true} {
					t.Run(fmt.Sprint(packing, ", ", n, ", ", name, ", ", olderFirst), func(t *testing.T) {
						t.Parallel()
						w := newQuietWorld(t, "create", packing)
						if olderFirst {
							w.config.Rotated = []string{"access.log.2*", "access.log.*"}
						}
						w.stop()
						w.ask(60, n[0])
						before(w)
						w.stop()
						w.rotateAfterATick("create", packing)
						w.ask(60, n[1])
						w.ask(61, 20)
						if packing != "nocompress" {
							w.must(os.Chtimes(w.path(""), time.Time{}, time.Now().Add(fileTimeTick)))
						}
						w.rotateAfterATick("create", packing)
						for kill := range 12 {
							w.during = func() bool { kill--; return kill == -1 }
							w.must(w.poll())
						}
						w.during = func() bool { return false }
						for second := 62; second < 65; second++ {
							w.expectAll()
							w.stop()
							w.ask(second, 20)
							w.expectAll()
							w.rotateAfterATick("create", packing)
						}
						w.restore(0)
						w.expectAll()
						w.expectAdmitted(false)
					})
				}
			}
		}
	}
}

func TestRotatedCopiesOfOneSecondsRequestsAreNoTwins(t *testing.T) {
	t.Parallel()
	for _, ways := range []string{"copy copy", "copy copytruncate", "copy create", "copy copy create", "copy renamecopy", "copy create create", "create spare create"} {
		for _, packing := range []string{"nocompress", "compress\ndelaycompress"} {
			t.Run(ways+", "+packing, func(t *testing.T) {
				t.Parallel()
				w := newQuietWorld(t, "create", packing)
				w.stop()
				second := 60
				for way := range strings.FieldsSeq(ways) {
					if way == "spare" {
						w.put("-20270101", w.content(".1"))
						continue
					}
					w.ask(second, 30)
					w.rotateAfterATick(way, packing)
					if way == "create" {
						second++
					}
				}
				w.expectAll()
				w.expectAll()
			})
		}
	}
}

// A file that is no longer than the one before it may be a copy of that, and a compressed one has no birth of its own.
func TestEqualRequestsInAShorterOrCompressedRotatedFileAreCounted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 580) {
		return
	}
	for packing, n := range map[string]int{"nocompress": 100, "compress": 150} {
		t.Run(packing, func(t *testing.T) {
			w := newQuietWorld(t, "create", packing)
			w.stop()
			for _, n := range []int{100, n} {
				w.ask(60, n)
				w.rotateAfterATick("create", packing)
			}
			w.expectTruth()
		})
	}
}

func TestAStoppedShipperCountsEqualRequestsWithNoTimesOfBirth(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 580) {
		return
	}
	w := newQuietWorld(t, "create")
	hideBirths(t)
	w.expectAll()
	w.stop()
	w.ask(60, 100)
	w.rotateAfterATick("create")
	w.ask(60, 150)
	w.expectTruth()
}

// The files are as after logrotate's copy, which leaves the lines in the live file.
func TestEqualRequestsAroundCopytruncateOrBeforeASecondRotationAreCounted(t *testing.T) {
	t.Parallel()
	for way, rotations := range map[string]int{"copytruncate": 1, "create": 2} {
		t.Run(way, func(t *testing.T) {
			if way == "copytruncate" && knownbug.Open(t, 580) {
				return
			}
			w := newQuietWorld(t, way)
			w.ask(60, 100)
			w.rotateAfterATick(way)
			w.ask(60, 150)
			if rotations > 1 {
				w.rotateAfterATick(way)
			}
			w.expectTruth()
		})
	}
}

// Bug 581.
func TestARotatedLogThatIsPutBackIsDoubted(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(*world){
		"cp":   func(w *world) { w.put("", w.content(".1")) },
		"cat":  func(w *world) { w.put("~", append(w.content(".1"), w.content("")...)); w.rename("~", ""); w.reopen() },
		"head": func(w *world) { w.put("", w.content(".1")[:len(w.content(".1"))/2]) },
	} {
		for _, way := range []string{"create", "copytruncate"} {
			for _, lines := range []int{6, 60} {
				if name == "head" && lines == 6 {
					continue // a few lines are a case of bug 475
				}
				t.Run(fmt.Sprint(name, ", ", way, ", ", lines), func(t *testing.T) {
					t.Parallel()
					w := newNginxWorld(t)
					w.write(string(requests(0, lines, 1)))
					w.want["/a"] = uint64(lines)
					w.expectAll()
					w.logrotate("rotate 9", way)
					w.expectAll()
					putBack(w)
					for range 2 {
						if err := w.poll(); !errors.As(err, new(*doubt)) {
							t.Fatalf("poll = %v, with %v counted", err, w.counted())
						}
						w.expectCounted()
						w.stop()
						w.write(string(requests(100, 200, 1)))
					}
					skipDoubtedFile(t, w)
					w.expectAll()
					w.ask(300, 5)
					w.expectAll()
					w.logrotate("rotate 9", way)
					w.expectAll()
				})
			}
		}
	}
}

// The server could have written the lines of one second, or with no times, again. A few first lines are too little to know the file by.
func TestALittleOfARotatedLogThatIsPutBackIsDoubted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 475) {
		return
	}
	untimed := bytes.ReplaceAll(requests(0, 60, 1), []byte("[04/Jan/2027:09"), nil)
	for name, c := range map[string]struct{ rotated, back []byte }{
		"one second":  {requests(0, 60, 60), requests(0, 60, 60)},
		"a few lines": {requests(0, 60, 1), requests(0, 3, 1)},
		"no times":    {untimed, untimed},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNginxWorld(t)
			w.config.Rules = Rules{Pattern: `GET (?P<key>\S+)`, Counters: []string{"requests"}}
			w.write(string(c.rotated))
			w.want["/a"] = 60
			w.expectAll()
			renamesTo(".1")(w)
			w.expectAll()
			w.put("", append(c.back, requests(100, 200, 1)...))
			w.want["/a"] += 100
			if err := w.poll(); !errors.As(err, new(*doubt)) {
				w.expectCounted()
			}
		})
	}
}

// Bug 582. The shipper does not look while it waits, but is told of each failure.
func TestALogThatIsEmptiedWhileTheShipperWaitsIsAdmitted(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(*world){
		"nothing":      nothing,
		"truncate":     func(w *world) { w.must(w.writer.Truncate(0)) },
		"and restart":  func(w *world) { w.stop(); w.must(w.writer.Truncate(0)) },
		"copytruncate": func(w *world) { w.logrotate("rotate 9", "copytruncate", "compress") },
		"create":       func(w *world) { w.logrotate("rotate 9", "create", "compress") },
	} {
		for _, header := range []string{"", fileHeader} {
			for _, idle := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", ", len(header), ", ", idle), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t)
					w.write(header)
					w.writeLines("/a", 20)
					w.expectAll()
					w.logrotate("rotate 9", "create")
					w.write(header)
					if idle {
						w.expectAll()
					}
					for range 3 {
						w.ship.failed(io.ErrUnexpectedEOF)
						w.writeLines("/hot", 10)
					}
					next(w)
					w.write(header)
					w.writeLines("/c", 20)
					w.expectTruth()
					if backlog := w.ship.outbox.Backlog; len(backlog) > 0 {
						t.Errorf("the backlog still has %v", backlog)
					}
				})
			}
		}
	}
}

// Bug 551. The wait begins just after a rotation, so the file before the last live one is as new as the deleted one.
func TestAFileThatWasRotatedJustBeforeAWaitHidesNoDeletedOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	rotate := func(key string) {
		w.rotateAfterATick("create", "compress", "delaycompress")
		w.writeLines(key, 20)
	}
	w.writeLines("/a", 20)
	w.expectAll()
	rotate("/b")
	w.expectAll()
	rotate("/hot")
	rotate("/c")
	w.remove(".1")
	w.later(w.ship.letGo)
	w.ship.looked = w.ship.looked.Add(-time.Hour)
	w.expectTruth()
}

// Bug 584. The shipper has no count of the files that came: it has started during the wait, or they are copies.
func TestADatedFileThatIsDeletedDuringAnyWaitIsAdmitted(t *testing.T) {
	t.Parallel()
	for name, rotate := range map[string]func(string) func(*world){"a restart": renamesTo, "copytruncate": copiesTo} {
		for _, deleted := range []string{"-20270102", ".none"} {
			w := newWorld(t)
			w.writeLines("/a", 20)
			w.expectAll()
			if name == "a restart" {
				w.stop()
				var err error
				w.ship, err = newShipper(w.config)
				w.must(err)
			}
			for _, day := range []string{"-20270101", "-20270102"} {
				rotate(day)(w)
				w.writeLines("/after"+day, 20)
				w.ship.failed(io.ErrUnexpectedEOF)
			}
			w.remove(deleted)
			w.expectTruth()
		}
	}
}
