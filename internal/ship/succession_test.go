package ship

import (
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
