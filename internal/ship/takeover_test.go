package ship

import (
	"fmt"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAnOutboxThatDoesNotMatchTheBranchTakesOverWithAGap(t *testing.T) {
	// later starts a new batch, so that none has both counted lines and new ones.
	later := func(w *world) { w.clock = w.clock.Add(time.Hour) }
	stories := map[string]func(w *world){
		"the outbox is lost": func(w *world) {
			w.loseOutbox()
			later(w)
			w.serve("/since", 5)
		},
		"the outbox goes back": func(w *world) {
			putBack := w.saveOutbox()
			w.serve("/b", 5)
			w.expectExact()
			putBack()
		},
		"a backup is restored under a new outbox": func(w *world) {
			backup := w.backup()
			w.loseOutbox()
			w.restore(nil)
			later(w)
			w.serve("/since", 5)
			w.expectExact()
			w.restore(backup)
		},
		"a backup is restored under a new outbox, and the old log is gone": func(w *world) {
			backup := w.backup()
			w.loseOutbox()
			w.restore(nil)
			w.remove("")
			w.reopen()
			w.serve("/since", 5)
			w.must(w.poll())
			w.restore(backup)
		},
		"an old outbox is put back after a new one": func(w *world) {
			putBack := w.saveOutbox()
			w.loseOutbox()
			w.must(w.poll())
			w.serve("/b", 5)
			w.must(w.poll())
			putBack()
		},
		"a backup from before a takeover is restored": func(w *world) {
			backup := w.backup()
			later(w)
			w.serve("/b", 5)
			w.expectExact()
			w.loseOutbox()
			w.must(w.poll())
			w.serve("/c", 5)
			w.must(w.poll())
			w.restore(backup)
		},
		"a backup has other lines under the outbox's numbers": func(w *world) {
			early, putBack := w.backup(), w.saveOutbox()
			w.tick = 0
			for _, key := range []string{"/b", "/c"} {
				w.serve(key, 1)
				w.expectExact()
			}
			backup := w.backup()
			putBack()
			w.restore(early)
			for _, key := range []string{"/d", "/e"} {
				later(w)
				w.serve(key, 1)
				w.expectExact()
			}
			w.restore(backup)
		},
		"a backup has no bookmark": func(w *world) {
			w.loseOutbox()
			for i := range w.applied {
				w.applied[i].bookmark = ""
			}
		},
	}
	for name, story := range stories {
		stories[name] = func(w *world) {
			story(w)
			w.expectGap("outbox was lost")
			w.serve("/after", 5)
			w.kill()
			w.must(w.poll())
			w.expectCounted()
		}
	}
	play(t, stories)
}

func TestABackupThatIsRestoredBetweenACheckAndABatchCountsNothingTwice(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	w.expectExact()
	backup := w.backup()
	w.loseOutbox()
	w.restore(nil)
	w.expectExact()
	w.restore(backup)
	w.serve("/b", 5)
	w.must(w.read())
	w.ship.sender.checked = time.Now().Add(time.Hour)
	if err := w.ship.sender.flush(t.Context()); err == nil || isFinal(err) {
		t.Fatalf("the delivery ended with %v", err)
	}
	w.expectGap("outbox was lost")
	w.expectCounted()
}

func TestALikelyMistakeIsRefusedAndNotTakenOver(t *testing.T) {
	play(t, map[string]func(w *world){
		"another log is being shipped under the name": func(w *world) {
			w.loseOutbox()
			w.senders = []string{"another"}
			w.expectError(w.poll(), "a shipper of another log")
		},
		"another shipper takes over from a running one": func(w *world) {
			other := applied{producer: "test.aaaaaaaa", body: "key\trequests\n"}
			w.applied = append(w.applied, other, other)
			w.expectError(w.poll(), "another shipper has taken over")
		},
		"a run with --once has a new outbox": func(w *world) {
			w.loseOutbox()
			w.expectError(w.once(), "give --from-end")
			w.config.FromEnd = true
			w.must(w.once())
			w.expectGap("outbox was lost")
		},
	})
}

func TestAnyOrderOfRestoresCountsNothingTwice(t *testing.T) {
	w := newWorld(t)
	var disks [][]applied
	for n := range 3 {
		if n == 2 {
			w.loseOutbox()
			w.restore(nil)
		}
		w.serve(fmt.Sprint("/disk", n), 30)
		w.expectExact()
		disks = append(disks, w.backup())
	}
	// The older backup, the newer, and the new disk's own folder.
	for n, i := range []int{0, 0, 1, 2, 0, 2} {
		w.kill()
		w.restore(disks[i])
		w.serve(fmt.Sprint("/after", n), 3)
		w.expectGap("outbox was lost")
		if got := w.counted()[fmt.Sprint("/after", n)]; got != 3 {
			t.Fatalf("after restore %d, %d of 3 new lines counted", n, got)
		}
	}
}

func TestALostOutboxSpoilsNoTimeThatTheBranchHas(t *testing.T) {
	for _, spooled := range []bool{false, true} {
		w := newWorld(t)
		if spooled {
			w.useSpool()
		}
		w.serve("/a", 5)
		w.expectExact()
		want := w.clock.Unix() - disorder
		w.fleet.CountedUntil = time.Now().Unix()
		w.loseOutbox()
		w.serve("/b", 5)
		w.ship, _ = newShipper(w.config)
		w.must(w.ship.greet(t.Context()))
		w.expectGap("outbox was lost")
		for _, gap := range w.gaps() {
			if gap.Since != want {
				t.Errorf("the gap %v does not start at %d", gap, want)
			}
		}
	}
}

// The branch's note lists what it took on the empty folder, so only the same producer can pay that debt.
func TestANewMachineReplaysUnderItsOwnNameAfterARestore(t *testing.T) {
	play(t, map[string]func(w *world){"": func(w *world) {
		backup := w.backup()
		w.loseOutbox()
		w.restore(nil)
		w.remove("")
		w.reopen()
		w.clock = w.clock.Add(time.Hour)
		w.serve("/since", 5)
		w.must(w.poll())
		owed := slices.Clone(w.applied)
		w.restore(backup)
		w.expectGap("outbox was lost")
		for _, b := range owed {
			if !slices.ContainsFunc(w.applied, func(a applied) bool { return a.producer == b.producer && a.body == b.body && a.lines == b.lines }) {
				w.t.Errorf("%+v was not replayed", b)
			}
		}
		w.expectCounted()
	}})
}

// serveFuture logs one line that is dated some years ahead.
func (w *world) serveFuture(key string, years int) {
	now := w.clock
	w.clock = now.AddDate(years, 0, 0)
	w.serve(key, 1)
	w.clock = now
}

func TestANewMachineReplaysThoughTheBackupHasALineFromTheFuture(t *testing.T) {
	restoreLate := func(w *world, serve func()) {
		backup := w.backup()
		w.loseOutbox()
		w.restore(nil)
		w.remove("")
		w.reopen()
		w.clock = w.clock.Add(time.Hour)
		serve()
		w.must(w.poll())
		owed := slices.Clone(w.applied)
		w.restore(backup)
		w.expectGap("outbox was lost")
		for _, b := range owed {
			if !slices.ContainsFunc(w.applied, func(a applied) bool { return a.body == b.body && (a.producer == b.producer || b.lines == "") }) {
				w.t.Errorf("%+v was not replayed", b)
			}
		}
	}
	play(t, map[string]func(w *world){
		"two machines die in turn": func(w *world) {
			w.serveFuture("/future", 100)
			w.must(w.poll())
			restoreLate(w, func() { w.serve("/since", 5) })
			restoreLate(w, func() { w.serve("/later", 5) })
		},
		"the new machine has one too": func(w *world) {
			w.serveFuture("/future", 100)
			w.serve("/b", 5)
			w.must(w.poll())
			w.kill()
			w.serve("/c", 5)
			w.must(w.poll())
			restoreLate(w, func() {
				w.serve("/since", 5)
				w.serveFuture("/further", 101)
			})
		},
		"the bookmark is of the first format": func(w *world) {
			w.applied[len(w.applied)-1].bookmark = fmt.Sprintf("1 2048 512 9f3c %d", w.clock.UnixMilli())
			restoreLate(w, func() { w.serve("/since", 5) })
		},
	})
}

func TestALineFromTheFutureThatBothOutboxesHaveReadCountsOnce(t *testing.T) {
	play(t, map[string]func(w *world){"": func(w *world) {
		w.serveFuture("/further", 101)
		w.must(w.poll())
		w.remove("")
		w.reopen()
		w.serveFuture("/future", 100)
		w.must(w.poll())
		w.loseOutbox()
		w.clock = w.clock.Add(time.Hour)
		w.serve("/since", 5)
		w.expectGap("outbox was lost")
		if got := w.counted()["/future"]; got != 1 {
			w.t.Errorf("it counts %d times", got)
		}
	}})
}

// 4b159d91 said only how late its latest line was. A new log's first line may then be one that it had read before its time.
func TestAnOldBookmarkFromTheFutureIsTheTwinOfOneThatHasTheNewLine(t *testing.T) {
	var survives [2]string
	var line string
	for i, wasRead := range []bool{false, true} {
		w := newWorld(t)
		w.clock = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
		w.serveFuture("/further", 2)
		w.must(w.poll())
		w.remove("")
		w.reopen()
		if wasRead {
			w.lines("/a", 1) // so that the world expects one
			w.write(line)
		} else {
			w.serveFuture("/a", 1)
			line = w.lines("/a", 1)
		}
		w.must(w.poll())
		w.loseOutbox()
		w.remove("")
		w.reopen()
		w.write(line)
		theirs, _, _ := parseBookmark(w.namesakes().Bookmark)
		w.applied[len(w.applied)-1].bookmark = fmt.Sprintf(bookmarkFormat, theirs.latest, 1)
		w.expectGap("outbox was lost")
		survives[i] = fmt.Sprint(theirs.latest, w.counted())
		if got := w.counted()["/a"]; wasRead && got != 1 {
			t.Errorf("the line counts %d times", got)
		}
	}
	if survives[0] != survives[1] {
		t.Errorf("the two differ: %q", survives)
	}
}

func TestAStartOnAnEmptyFolderStopsNoReplay(t *testing.T) {
	play(t, map[string]func(w *world){"": func(w *world) {
		w.loseOutbox()
		w.must(w.poll())
		w.tick = 0
		w.serve("/b", 5)
		w.must(w.poll())
		backup := w.backup()
		w.serve("/b", 5)
		w.must(w.poll())
		owed, gaps := w.namesakes().Batches, len(w.gaps())
		for _, disk := range [][]applied{nil, backup} {
			w.restore(disk)
			w.fleet.Lost = owed
			w.must(w.poll())
		}
		if got := w.counted()["/b"]; got != 10 || len(w.gaps()) != gaps || len(w.namesakes().Batches) != len(owed) {
			w.t.Errorf("/b counts %d times, with the gaps %v and the producers %v", got, w.gaps(), w.namesakes().Batches)
		}
	}})
}

func TestAnOutboxKeepsItsCountsForItsOwnBranch(t *testing.T) {
	for name, meet := range map[string]func(w *world) error{
		"at a start":         func(w *world) error { return w.once() },
		"at a check":         func(w *world) error { return w.poll() },
		"between two checks": func(w *world) error { w.must(w.read()); return w.ship.sender.flush(w.t.Context()) },
	} {
		t.Run(name, inBubble(func(t *testing.T) {
			w := newWorld(t)
			for _, w.fleet.Branch = range []string{"", "leeds", ""} { // an upgrade and a rollback, each on a new disk
				w.restore(nil)
				w.serve("/sent", 5)
				w.expectExact()
				w.fleet.Lost = map[string]uint64{w.ship.outbox.current().Producer: 2} // as a coordinator tells a new disk
			}
			w.serve("/unsent", 3)
			w.fleet.Branch = "york"
			w.restore(nil)
			w.expectError(meet(w), `of the branch "leeds", and this branch is "york"`)
			if got := w.counted(); len(got) > 0 {
				t.Fatalf("york has counted %v", got)
			}
			w.kill()
			w.fleet.Branch = "leeds"
			w.restore(nil)
			w.expectExact()
		}))
	}
}

func TestTheOutboxToMoveAwayIsNamedByItsRealPath(t *testing.T) {
	w := newWorld(t)
	w.fleet.Branch = "leeds"
	w.serve("/a", 5)
	w.expectExact()
	w.kill()
	folder, link := w.config.Dir, t.TempDir()+"/link"
	w.must(os.Symlink(folder, link))
	w.config.Dir, w.fleet.Branch = link, "york"
	w.restore(nil)
	w.expectError(w.once(), folder+" has the requests")
}

func TestAnOutboxRemembersItsBranchThroughATakeover(t *testing.T) {
	w := newWorld(t)
	w.fleet.Branch = "leeds"
	w.serve("/a", 5)
	w.expectExact()
	w.loseOutbox()
	w.expectGap("outbox was lost")
	w.fleet.Branch = "york"
	w.restore(nil)
	w.kill()
	w.reports = nil
	w.expectError(Run(t.Context(), w.config), `of the branch "leeds"`)
	if len(w.reports) != 1 || !strings.Contains(w.reports[0].Encode(), "leeds") {
		t.Errorf("york was told %v", w.reports)
	}
}

func TestAStrayShipperLeavesNoFeedAtABranchThatHasItsOwn(t *testing.T) {
	w := newWorld(t)
	w.fleet.Branch = "leeds"
	w.serve("/a", 5)
	w.expectExact()
	w.kill()
	w.restore(nil)
	w.fleet.Branch, w.senders, w.reports = "york", []string{"another"}, nil
	w.expectError(Run(t.Context(), w.config), `of the branch "leeds"`)
	if len(w.reports) > 0 {
		t.Errorf("york was told %v", w.reports)
	}
}

func TestAnOutboxThatNeverHadALineServesAnyBranch(t *testing.T) {
	if knownbug.Open(t, 2302, "has the requests of the branch") {
		return
	}
	w := newWorld(t)
	w.fleet.Branch = "leeds"
	w.expectExact()
	w.fleet.Branch = "york"
	w.restore(nil)
	w.must(w.once())
}

func TestAVisitToABranchWithItsOwnShipperRenamesNoEmptyOutbox(t *testing.T) {
	w := newWorld(t)
	w.fleet.Branch = "york"
	w.expectExact()
	w.fleet.Branch, w.senders = "leeds", []string{"another"}
	w.expectError(w.once(), `of the branch "york"`)
	w.fleet.Branch, w.senders = "york", nil
	w.serve("/a", 5)
	w.must(w.poll())
	w.expectCounted()
}

// Another branch would take a later batch, even one with no lines, for a sign that it has lost those before.
func TestAnOutboxThatHasSentASecondBatchKeepsItsName(t *testing.T) {
	w := newWorld(t)
	w.fleet.Branch = "leeds"
	w.expectExact()
	w.must(w.ship.reader.addGap(t.Context(), gap{reason: "an import ended earlier"}))
	w.must(w.poll())
	w.fleet.Branch = "york"
	w.restore(nil)
	w.expectError(w.poll(), `of the branch "leeds"`)
}

// Nothing says under which name the lines were served, so they wait in the log for a person's choice.
func TestAnEmptyOutboxKeepsItsNameIfTheLogHasGainedLines(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		t.Run(fmt.Sprint("rotated=", rotated), inBubble(func(t *testing.T) {
			w := newWorld(t)
			w.fleet.Branch = "leeds"
			w.expectExact()
			w.kill()
			w.serve("/a", 5)
			if rotated {
				w.rename("", ".1")
				w.reopen()
			}
			w.fleet.Branch = "york"
			w.restore(nil)
			w.expectError(Run(t.Context(), w.config), `of the branch "leeds"`)
			if st, err := loadState(w.config.Dir); err != nil || st.Latest != 0 || len(w.counted()) > 0 {
				t.Errorf("york has counted %v, and the outbox is %+v: %v", w.counted(), st, err)
			}
			w.fleet.Branch = "leeds"
			w.must(w.poll())
			w.expectCounted()
		}))
	}
}
