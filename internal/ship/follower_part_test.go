package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// secondWriter opens the live file as a program does that is never told of a rotation.
func (w *world) secondWriter() (serve func(key string)) {
	second, err := os.OpenFile(w.config.Log, os.O_WRONLY|os.O_APPEND, 0)
	w.must(err)
	w.t.Cleanup(func() { second.Close() })
	return func(key string) {
		_, err := second.WriteString(w.lines(key, 5))
		w.must(err)
	}
}

func TestASecondWritersLinesAreCountedOrInAGap(t *testing.T) {
	for name, story := range map[string]func(w *world){
		"deleted": func(w *world) { w.rotate(".1"); w.remove(".1") },
		"rotated often": func(w *world) {
			for n := range keptOpen + 2 {
				w.rotate(fmt.Sprint(".", n))
				w.serve("/b", 3)
				w.expectExact()
			}
		},
	} {
		for _, noLease := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/noLease=%t", name, noLease), inBubble(func(t *testing.T) {
				w := newWorld(t)
				w.noLease = noLease
				serveLate := w.secondWriter()
				w.serve("/a", 20)
				w.expectExact()
				story(w)
				for range 2 {
					time.Sleep(time.Hour)
					w.expectExact()
				}
				serveLate("/late")
				time.Sleep(searchEvery)
				w.must(w.poll())
				if !noLease || len(w.gaps()) == 0 {
					w.expectExact()
				}
				w.expectNoneTwice()
			}))
		}
	}
}

// With no lease, one writer's closing looks like the last one's. What another then writes to the
// deleted file is in no file that a restarted shipper can open.
func TestASecondWriterOfADeletedFileLeavesNothingForAStoppedShipper(t *testing.T) {
	var left [2]string
	for i := range left {
		w := newWorld(t)
		w.noLease, w.clock = true, time.Unix(1e9, 0)
		serveLate := func(string) {}
		if i == 1 {
			serveLate = w.secondWriter()
		}
		w.serve("/a", 20)
		w.expectExact()
		w.rotate(".1")
		w.remove(".1")
		w.serve("/b", 5)
		w.expectExact()
		w.kill()
		serveLate("/lost")
		files, _ := filepath.Glob(w.path(".*"))
		left[i] = fmt.Sprint(files, w.content(""), w.counted())
		if i == 0 {
			w.expectExact()
		}
	}
	if left[0] != left[1] {
		t.Error("the histories are no twins")
	}
}
