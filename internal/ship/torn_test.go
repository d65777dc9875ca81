package ship

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/spool"
)

func TestAPieceOfALineIsAGapOnlyIfAWholeLineFollowsIt(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	whole := w.content("")
	for cut := 1; cut < len(whole); cut++ {
		line := w.lines("/a", 1)
		w.write(line[:cut])
		w.must(w.poll())
		w.write(line[cut:])
		w.expectExact()
	}
	// After one byte, the joined line starts with another valid address.
	for cut := 2; cut < len(whole); cut++ {
		before := len(w.gaps())
		w.write(whole[:cut])
		w.must(w.poll())
		if cut%10 == 0 {
			w.kill()
		}
		w.serve("/a", 2)
		w.must(w.poll())
		if len(w.gaps()) == before {
			t.Errorf("a line after %q is no gap", whole[:cut])
		}
	}
}

func TestAWholeLineOfASpoolThatDoesNotFitIsAGap(t *testing.T) {
	w := newWorld(t)
	w.useSpool()
	w.expectExact()
	w.write(spool.LineStart + "nginx1 other fields .\n")
	w.expectGap("could not be understood")
}

func TestAPowerCutUnderAFollowedLogIsAGap(t *testing.T) {
	reboot := func(w *world) {
		w.kill()
		st, err := loadState(w.config.Dir)
		w.must(err)
		st.Position.Followed.Boot = strings.ReplaceAll(st.Position.Followed.Boot, "-", "+")
		w.must(saveState(w.config.Dir, st))
	}
	play(t, map[string]func(w *world){
		"it leaves zeros": func(w *world) {
			w.write(strings.Repeat("\x00", 500))
			w.serve("/b", 5)
			w.expectGap("zeros")
			w.expectCounted()
		},
		"it leaves nothing": func(w *world) {
			reboot(w)
			w.expectGap("machine went down")
		},
		"an orderly reboot is none": func(w *world) {
			w.ship.reader.stopping.Store(true)
			w.must(w.read())
			reboot(w)
			w.expectExact()
		},
	})
}
