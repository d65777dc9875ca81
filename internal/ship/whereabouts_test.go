package ship

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
)

// expectAdmitted demands that the branch has, or has not, been told that lines are missing.
func (w *world) expectAdmitted(want bool) {
	w.t.Helper()
	if slices.ContainsFunc(w.applied, func(a applied) bool { return a.partial != "" }) != want {
		w.t.Fatalf("the branch should have been told of missing lines: %t\n%s", want, &w.log)
	}
}

func TestAnswersAdmitLinesThatRotationTookAndNoOthers(t *testing.T) {
	rotations := map[string]func(w *world){
		"rename":       func(w *world) { w.rename("", ".1"); w.reopen() },
		"copytruncate": func(w *world) { w.put(".1", w.content("")); w.must(w.writer.Truncate(0)) },
	}
	for way, rotate := range rotations {
		for _, idle := range []bool{false, true} {
			for away := range 5 {
				t.Run(fmt.Sprintf("%s, idle=%t, away=%d", way, idle, away), func(t *testing.T) {
					w := newWorld(t)
					night := func() { _ = os.Rename(w.path(".1"), w.path(".2")); rotate(w) } // two files are kept
					w.writeLines("/first", 20)
					w.expectAll()
					if idle {
						night()
						w.expectAll()
					}
					w.stop()
					for day := range away {
						w.writeLines(fmt.Sprint("/", day), 20)
						night()
					}
					w.must(w.poll())
					// With nothing left that it knows, by its lines or its inode, it cannot tell two nights from more.
					known := way == "rename" && w.ship.outbox.IdleBorn != 0
					w.expectAdmitted(!maps.Equal(w.counted(), w.want) || idle && away == 2 && !known)
				})
			}
		}
	}
}

func TestALogThatIsDeletedUnderARunningShipperLosesNothing(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		w.writeLines("/a", 20)
		w.expectAll()
		w.writeLines("/last", 1)
		w.must(os.Remove(w.path("")))
		w.reopen()
		w.expectAll()
	}
	w.expectAdmitted(false)
}

func TestADoubtThatNobodySettlesIsAdmittedWhenItsFileGoes(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/old", 100)
	w.expectAll()
	w.put("", w.content("")[:2000])
	w.writeLines("/new", 3)
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		t.Fatalf("poll = %v", err)
	}
	w.must(os.Remove(w.path("")))
	w.reopen()
	w.must(w.poll())
	w.expectAdmitted(true)
}

// requests returns lines of nginx for the key /a, of which perSecond have each time.
func requests(from, to, perSecond int) (text []byte) {
	for i := from; i < to; i++ {
		text = fmt.Appendf(text, "10.0.0.17 - - [04/Jan/2027:09:%02d:%02d +0000] \"GET /a HTTP/1.1\" 200 1 \"-\" \"curl\" HIT\n", i/perSecond/60, i/perSecond%60)
	}
	return text
}

func TestEditsThatMakeCountedLinesLookNew(t *testing.T) {
	mask := func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("10.0.0.17"), []byte("5f1c")) }
	edits := map[string]func(w *world, perSecond int){
		"the live file is masked": func(w *world, _ int) { w.put("", mask(w.content(""))) },
		"it is masked as it is rotated": func(w *world, _ int) {
			w.put(".1.gz", pack(".gz", mask(w.content(""))))
			w.put("", nil)
		},
		"it is trimmed to lines that were not yet counted": func(w *world, perSecond int) {
			w.put(".1", requests(0, 300, perSecond))
			w.put("", requests(150, 300, perSecond))
			w.want["/a"] = 300
		},
		"it is trimmed, and rotated again": func(w *world, perSecond int) {
			w.put(".2.gz", pack(".gz", requests(0, 300, perSecond)))
			w.put(".1", requests(150, 300, perSecond))
			w.put("", requests(1000, 1001, perSecond))
			w.want["/a"] = 301
		},
	}
	for name, edit := range edits {
		for _, perSecond := range []int{1, 50} {
			t.Run(fmt.Sprint(name, ", ", perSecond, " a second"), func(t *testing.T) {
				w := newWorld(t)
				w.config.Rules = Rules{Format: "nginx", Counters: []string{"requests"}}
				w.write(string(requests(0, 100, perSecond)))
				w.want["/a"] = 100
				w.expectAll()
				w.stop()
				edit(w, perSecond)
				if err := w.poll(); !errors.As(err, new(*doubt)) || !maps.Equal(w.counted(), w.want) {
					t.Errorf("poll = %v, with %v counted", err, w.counted())
				}
			})
		}
	}
}

// One client asks for one object many times a second, also while the log is rotated.
func TestTheSameLinesOnBothSidesOfARotationAreNoEdit(t *testing.T) {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "nginx", Counters: []string{"requests"}}
	w.write(string(requests(0, 150, 100)))
	w.want["/a"] = 150
	w.expectAll()
	w.rename("", ".1")
	w.reopen()
	w.write(string(requests(150, 400, 100)))
	w.want["/a"] = 400
	w.expectAll()
}

func TestASpellInAnotherFormatIsAdmitted(t *testing.T) {
	tooLong := bytes.Replace(requests(1, 2, 1), []byte("/a"), bytes.Repeat([]byte("/a"), 2000), 1)
	for line, admitted := range map[string]bool{"another format\n": true, string(tooLong): false} {
		w := newWorld(t)
		w.config.Rules = Rules{Format: "nginx", Counters: []string{"requests"}}
		w.write(string(requests(0, 1, 1)))
		w.must(w.poll())
		w.write(string(bytes.Repeat([]byte(line), mostBadInARow)))
		w.must(w.poll())
		w.stop()
		w.write(string(requests(2, 3, 1)))
		w.must(w.poll())
		w.expectAdmitted(admitted)
	}
}
