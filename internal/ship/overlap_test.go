package ship

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAPieceOfAnotherFileCountsOnceAtAFirstRun(t *testing.T) {
	for name, story := range map[string]func(w *world){
		"from the middle of a compressed file": func(w *world) {
			w.serve("/a", 20)
			piece := w.lines("/b", 5)
			w.write(piece + w.lines("/c", 100))
			w.rotate(".2")
			w.compress(".2")
			w.put(".1", piece+w.lines("/d", 5))
			w.compress(".1")
		},
		"from the live file": func(w *world) {
			w.serve("/a", 20)
			piece := w.lines("/b", 5)
			w.put(".1", piece)
			w.write(piece + w.lines("/c", 5))
		},
		"from within the last second": func(w *world) {
			w.serve("/a", 20)
			w.tick = 0
			piece := w.lines("/b", 1) + w.lines("/c", 4)
			w.write(piece)
			w.rotate(".2")
			w.put(".1", piece+w.lines("/d", 5))
		},
		"from the last two seconds": func(w *world) {
			w.serve("/a", 20)
			piece := w.lines("/b", 1) + w.lines("/c", 1)
			w.tick = 0
			piece += w.lines("/c", 3)
			w.write(piece)
			w.rotate(".2")
			w.put(".1", piece+w.lines("/d", 5))
		},
		"longer than a chunk, and of repeated lines": func(w *world) {
			w.tick = 10 * time.Millisecond
			w.serve("/a", 250)
			piece := w.lines("/a", 300) + w.lines("/"+strings.Repeat("b", 1000), chunkBytes/1000)
			w.write(piece)
			w.rotate(".2")
			w.put(".1", piece+w.lines("/d", 5))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "from within the last second" && knownbug.Open(t, 2122, "has counted (2, of 1|8, of 4) written") {
				return
			}
			w := newWorld(t)
			story(w)
			w.expectGap(repeatsLines)
			w.expectCounted()
		})
	}
}

func TestALoadTestAcrossARotationIsNoCopy(t *testing.T) {
	w := newWorld(t)
	w.serve("/old", 20)
	w.tick = 0
	round := func() string { return w.lines("/a", 1) + w.lines("/b", 1) + w.lines("/c", 1) }
	before, after := round()+round(), round()
	w.clock = w.clock.Add(time.Second) // one worker opens the new file a moment before the other
	w.write(before + round())
	w.rotate(".1")
	w.write(after + round() + round())
	w.expectExact()
}

// These files have the same bytes as those of a piece "from within the last second".
func TestRequestsRepeatedAcrossARotationAreNoCopy(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	w.tick = 0
	round := func() string { return w.lines("/b", 1) + w.lines("/c", 4) }
	w.write(round())
	w.rotate(".2")
	w.write(round() + w.lines("/d", 5))
	w.rotate(".1")
	w.expectExact()
}
