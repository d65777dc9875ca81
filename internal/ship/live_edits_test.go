package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// Bug 475. The shipper looks after each command.
func TestAnEditOfTheLiveFileThroughARotatedNameIsDoubted(t *testing.T) {
	for name, commands := range map[string][]string{
		"a dated copy, then sed": {"cp access.log access.log.20270106; sed -i /secret/d access.log"},
		"the same, slowly":       {"cp access.log access.log.20270106", "sed -i /secret/d access.log"},
		"tail":                   {"tail -n 250 access.log >access.log.tmp", "mv access.log.tmp access.log"},
		"grep":                   {"grep secret access.log >access.log.tmp"},
	} {
		for _, perSecond := range []int{1, 100} {
			t.Run(fmt.Sprint(name, ", ", perSecond), func(t *testing.T) {
				w := newNginxWorld(t)
				var text bytes.Buffer
				for i := range 1000 {
					key, second := "/a", i/perSecond
					if i%100 == 99 {
						key = "/secret"
					}
					w.want[key]++
					fmt.Fprintf(&text, "10.0.0.%d - - [06/Jan/2027:04:%02d:%02d +0000] \"GET %s HTTP/1.1\" 200 1 \"-\" \"-\" HIT\n", i%200, second/60, second%60, key)
				}
				w.write(text.String())
				w.expectAll()
				var err error
				for _, command := range commands {
					cmd := exec.Command("sh", "-c", command)
					cmd.Dir = filepath.Dir(w.config.Log)
					w.must(cmd.Run())
					err = w.poll()
					w.expectCounted()
				}
				d, ok := errors.AsType[*doubt](err)
				if !ok {
					t.Fatalf("poll = %v", err)
				}
				w.stop()
				w.config.SkipFiles = []string{d.id}
				w.reopen()
				w.expectAll()
				w.write(string(requests(0, 10, 1)))
				w.want["/a"] += 10
				w.expectAll()
			})
		}
	}
}

// A server that is asked for one URL several times in a second, and is rotated twice in it, leaves the same files.
func TestOneSecondOfTheLiveFileUnderARotatedNameIsDoubted(t *testing.T) {
	if knownbug.Open(t, 475) {
		return
	}
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.expectAll()
	w.put(".tmp", requests(99, 100, 1))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.expectCounted()
	}
}

// Bug 479. The log is rotated hourly, and has only a monitor's requests. The shipper meets either file first.
func TestTheHourThatEndsSummerTimeIsNoEdit(t *testing.T) {
	for _, between := range []bool{true, false} {
		w := newNginxWorld(t)
		hour := func(zone string) {
			for minute := range 60 {
				w.write(fmt.Sprintf("10.0.0.1 - - [25/Oct/2026:01:%02d:05 %s] \"GET /a HTTP/1.1\" 200 1 \"-\" \"-\" HIT\n", minute, zone))
			}
			w.want["/a"] += 60
		}
		hour("+0100")
		if between {
			w.expectAll()
			w.stop()
		}
		w.rename("", ".1")
		w.reopen()
		hour("+0000")
		w.expectAll()
	}
}
