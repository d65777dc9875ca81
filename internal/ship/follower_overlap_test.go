package ship

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"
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
		"of many lines from within the last second": func(w *world) {
			w.serve("/a", 20)
			w.tick = 0
			var piece string
			for i := range tellingLines {
				piece += w.lines(fmt.Sprint("/b", i), 1)
			}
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

// A person who copies a few lines of one second leaves the files of a client that asks twice.
func TestRequestsRepeatedAcrossARotationAreTheTwinOfACopy(t *testing.T) {
	start := time.Now().Add(-time.Hour)
	history := func(isCopied bool) *world {
		w := newWorld(t)
		w.clock = start
		w.serve("/a", 20)
		w.tick = 0
		round := func() string { return w.lines("/b", 1) + w.lines("/c", 4) }
		piece := round()
		w.write(piece)
		w.rotate(".2")
		if !isCopied {
			piece = round()
		}
		w.write(piece + w.lines("/d", 5))
		w.rotate(".1")
		return w
	}
	copied, honest := history(true), history(false)
	for _, suffix := range []string{".2", ".1", ""} {
		if copied.content(suffix) != honest.content(suffix) {
			t.Errorf("the two histories differ in access.log%s", suffix)
		}
	}
	if copied.want["/b"] == honest.want["/b"] {
		t.Error("the two histories have the same requests")
	}
	honest.expectExact()
}

// undated returns a line with no time for each letter of some keys.
func (w *world) undated(keys string) (text string) {
	for _, key := range keys {
		text += fmt.Sprintf(`{"url":"/%c","status":200,"bytes":1,"cache":"HIT"}`+"\n", key)
	}
	return text
}

func TestFilesWithNoTimesAtAFirstRun(t *testing.T) {
	for name, c := range map[string]struct {
		oldest, older, live string
		// requests is "" if no file is a copy.
		requests string
	}{
		"a copy of the start":        {"", "abcd", "abcdefg", "abcdefg"},
		"a whole copy":               {"", "abcd", "abcd", "abcd"},
		"a copy of each day":         {"abc", "abcde", "abcdefg", "abcdefg"},
		"a live file that was cut":   {"", "abcdefg", "abcd", "abcdefg"},
		"a copy with repeated lines": {"", "aabaacab", "aabaacabde", "aabaacabde"},
		"a piece of a later file":    {"cde", "xyz", "abcdefg", "xyzabcdefg"},
		"a piece of an earlier file": {"abcdefg", "xyz", "cde", "xyzabcdefg"},
		"an overlap":                 {"", "cabcde", "cdefg", "cabcdefg"},
		"other requests":             {"abc", "abd", "acbd", ""},
		"one request":                {"aaa", "aaaa", "aaaaa", ""},
		"a retry":                    {"", "abcd", "cdef", ""},
		"a poller":                   {"", "abcabc", "abcabcabc", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.put(".2.gz", pack(w.undated(c.oldest)))
			w.put(".1", w.undated(c.older))
			w.write(w.undated(c.live))
			for _, key := range cmp.Or(c.requests, c.oldest+c.older+c.live) {
				w.want["/"+string(key)]++
			}
			if c.requests == "" {
				w.expectExact()
				return
			}
			w.expectGap(repeatsLines)
			w.expectCounted()
		})
	}
}

func TestAPieceThatStartsAmongEqualLinesCountsOnce(t *testing.T) {
	for _, equal := range []int{leastCopiedLines, tellingLines} {
		w := newWorld(t)
		w.serve("/a", 5)
		w.tick = 0
		w.serve("/b", 1)
		piece := w.lines("/b", equal)
		w.tick = time.Second
		piece += w.lines("/c", 5)
		w.write(piece)
		w.rotate(".2")
		w.put(".1", piece+w.lines("/d", 5))
		w.expectGap(repeatsLines)
		w.expectCounted()
	}
}
