package ship

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestALineFromTheFutureHidesNoneOfTheNextFile(t *testing.T) {
	stories := map[string]func(w *world){
		"a rotation while the shipper is down": func(w *world) { w.kill(); w.rotate(".1") },
		"copytruncate":                         func(w *world) { w.put(".1", w.content("")); w.truncate() },
		"a deletion":                           func(w *world) { w.remove(""); w.reopen() },
	}
	for name, turn := range stories {
		stories[name] = func(w *world) {
			w.clock = time.Now().Add(time.Hour)
			w.serve("/a", 1)
			w.expectExact()
			turn(w)
			w.clock = time.Now()
			for range 2 {
				w.serve("/b", 3)
				w.must(w.poll())
			}
			w.expectCounted()
		}
	}
	play(t, stories)
}

func TestTheNewestDatedFileIsNeverClosed(t *testing.T) {
	for reason, harm := range map[string]func(string) error{
		"truncated":  func(path string) error { return os.Truncate(path, 0) },
		"went while": os.Remove,
	} {
		w := newWorld(t)
		w.rename("", "-20270101")
		w.serve("/a", 20)
		w.closeWriter()
		w.expectExact()
		w.kill()
		w.writeTo(w.path("-20270101"), os.O_APPEND)
		w.serve("/lost", 50)
		w.must(harm(w.path("-20270101")))
		w.writeTo(w.path("-20270101"), os.O_APPEND)
		w.serve("/a", 5)
		w.expectGap(reason)
		delete(w.want, "/lost")
		w.expectCounted()
	}
}

func TestACopyOfAForgottenFileDoesNotCountAgain(t *testing.T) {
	w := newWorld(t)
	for n := 2 * keptMarks; n > 0; n-- {
		w.serve("/old", 3)
		w.rotate(fmt.Sprint(".", n))
		w.expectExact()
	}
	w.kill()
	for n := 2 * keptMarks; n > 0; n-- {
		w.put(".copy", w.content(fmt.Sprint(".", n)))
		w.rename(".copy", fmt.Sprint(".", n))
	}
	w.rotate(".0")
	w.serve("/new", 3)
	w.expectGap("not watching")
	w.expectCounted()
}

func TestLinesWhoseTimesAreEditedDoNotCountAgain(t *testing.T) {
	edited := func(w *world) string {
		w.clock = w.clock.Add(5 * time.Minute)
		w.want["/a"] = 0
		return w.lines("/a", 20) + w.lines("/new", 2)
	}
	check := func(w *world) { w.expectGap("as after an edit"); w.expectCounted() }
	play(t, map[string]func(w *world){
		"in place":                  func(w *world) { w.put("", edited(w)); check(w) },
		"by sed -i":                 func(w *world) { w.put(".new", edited(w)); w.rename(".new", ""); check(w) },
		"while the shipper is down": func(w *world) { w.kill(); w.put(".new", edited(w)); w.rename(".new", ""); check(w) },
	})
}

func TestAnotherPortsLogIsNoRotatedFile(t *testing.T) {
	for _, noLease := range []bool{false, true} {
		w, other := newWorld(t), newWorld(t)
		w.noLease, other.config.Log = noLease, w.path(".8080")
		other.reopen()
		other.serve("/other", 3)
		other.rotate(".1")
		other.serve("/other", 3)
		if noLease {
			other.closeWriter()
			other.expectExact()
		}
		w.serve("/own", 3)
		w.expectExact()
		other.kill() // as at a boot
		other.closeWriter()
		w.kill()
		w.expectExact()
	}
}

func TestAFileThatIsCutShortHoldsBackCatchingUp(t *testing.T) {
	w := newWorld(t)
	w.put(".2.gz", pack(w.lines("/whole", 100)))
	packed := pack(w.lines("/cut", 5000))
	w.put(".1.gz", packed[:len(packed)/2])
	w.must(w.poll())
	f := w.ship.reader.follower
	if w.ship.reader.reachedEnd.Load() != nil || f.CaughtUp != 0 {
		t.Error("the shipper has caught up")
	}
	w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, time.Now().Add(-quietFor)))
	w.expectGap("cannot be read to its end")
	if gap := w.gaps()[0]; gap.Since >= w.clock.Unix() {
		t.Errorf("the gap %v starts after its lines", gap)
	}
}

func TestAPassThatIsPutOffShowsNoNewTime(t *testing.T) {
	w := newWorld(t)
	w.write(pack(w.lines("/a", 100)))
	w.expectExact()
	w.ship.reader.follower.live().notBefore = time.Now().Add(time.Hour)
	written := time.Now()
	w.write(pack(w.lines("/b", 1)))
	w.must(w.poll())
	if at := w.ship.reader.reachedEnd.Load(); at == nil || at.After(written) {
		t.Errorf("it has reached %v, without the line of %v", at, written)
	}
}

func TestAFinishedFileKeepsNoText(t *testing.T) {
	w := newWorld(t)
	w.put(".1.gz", pack(w.lines("/a", 100)))
	w.serve("/b", 1)
	f, err := newFollower(w.config, nil, false)
	w.must(err)
	defer f.close()
	for more := true; more; {
		_, more, err = f.readPart(f.parts[0], f.parts[1:])
		w.must(err)
	}
	if p := f.parts[0]; !p.encoded || p.ahead != nil || p.stream != nil {
		t.Errorf("it keeps %d bytes until the pass ends", cap(p.ahead))
	}
}

func TestADatedFileThatComesAndGoesDuringAPauseIsAGap(t *testing.T) {
	inBubble(func(t *testing.T) {
		w := newWorld(t)
		w.rename("", "-20270101")
		w.serve("/a", 3)
		w.expectExact()
		for _, day := range []string{"-20270102", "-20270103"} {
			time.Sleep(24 * time.Hour)
			w.writeTo(w.path(day), os.O_APPEND)
			w.serve("/a", 3)
		}
		w.remove("-20270101")
		w.remove("-20270102")
		w.expectGap("not watching")
	})(t)
}

func TestAClockThatWasAheadAtFromEndHidesNoLaterFile(t *testing.T) {
	w := newWorld(t)
	w.rename("", "-20270101")
	w.config.FromEnd = true
	w.expectExact()
	w.ship.reader.follower.Forgotten += int64(time.Hour)
	w.must(w.poll())
	w.writeTo(w.path("-20270102"), os.O_APPEND)
	w.serve("/a", 3)
	w.must(os.Chtimes(w.path("-20270102"), time.Time{}, time.Now()))
	w.must(w.poll())
	w.expectCounted()
}

func TestALineFromTheFutureInABacklogHidesNoneOfTheNextFile(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 3)
	w.expectExact()
	w.kill()
	right := w.clock
	w.clock = time.Now().Add(time.Hour)
	w.serve("/a", 1)
	w.rotate(".1")
	w.clock = right
	w.serve("/b", 3)
	w.expectGap("not watching")
	w.expectCounted()
}
