package ship

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestOneLineThatMayBeARequestIsAdmitted(t *testing.T) {
	request := string(requests(1, 2, 1))
	for line, admitted := range map[string]bool{
		"shop.example:443 [04/Jan/2027:09:00:01 +0000] GET /a 200\n":              true,
		strings.Replace(request, " 200 1 ", " 200 99999999999999999 ", 1):         true,
		strings.Replace(request, "curl", strings.Repeat("x", chunkBytes), 1):      true,
		"2027/01/04 09:00:00 [notice] 1#1: nginx/1.26.0\n":                        false,
		"2027/01/04 09:00:00 kid1| Logfile: opening log stdio:/dev/stdout\n":      false,
		"/docker-entrypoint.sh: Looking for shell scripts in /entrypoint.d/\n":    false,
		"10-listen-on-ipv6-by-default.sh: info: Enabled IPv6 in /etc/nginx/a.c\n": false,
		"#Software: Server/1.0\n": false,
		"a few odd words\n":       false,
	} {
		w := newNginxWorld(t)
		w.write(string(requests(0, 1, 1)))
		w.must(w.poll())
		w.write(line + string(requests(2, 3, 1)))
		w.must(w.poll())
		w.must(w.poll())
		t.Logf("%.80q", line)
		w.expectAdmitted(admitted)
	}
}

func TestASpellOfJSONWithOtherFieldsIsAdmitted(t *testing.T) {
	for lines, admitted := range map[int]bool{3: false, mostBadInARow: true} {
		w := newNginxWorld(t)
		w.config.Rules.Format = "json"
		w.write(`{"url":"/a"}` + "\n")
		w.must(w.poll())
		w.write(strings.Repeat(`{"path":"/a"}`+"\n", lines))
		w.must(w.poll())
		w.expectAdmitted(admitted)
	}
}

func TestALogThatIsAlwaysEmptiedWithNoCopyIsNotTrustedAfterAStop(t *testing.T) {
	w := newWorld(t)
	w.writeLines("/a", 20)
	w.expectAll()
	w.logrotate("rotate 0", "copytruncate")
	w.age(time.Hour)
	w.expectAll()
	w.stop()
	earlier := len(w.applied) // that truncation has been admitted, but in an earlier window
	w.writeLines("/lost", 20)
	w.logrotate("rotate 0", "copytruncate")
	w.writeLines("/a", 20)
	w.must(w.poll())
	w.applied = w.applied[earlier:]
	w.expectAdmitted(true)
}

// A trace is all that the file system tells of a log, but for the times of changes, which each history is free to choose.
type trace struct {
	files    int
	sameFile bool
	content  string
}

func traceAfter(t *testing.T, history func(w *world)) trace {
	w := newWorld(t)
	w.expectAll()
	w.stop()
	seen, err := os.Open(w.config.Log)
	w.must(err)
	defer seen.Close()
	history(w)
	names, _, err := newSource(w.config.Log, nil).list()
	w.must(err)
	return trace{len(names), deleted(seen) == nil, string(w.content(""))}
}

// No shipper can admit the second history of a pair without a false alarm for the first.
func TestALossInAnEmptyLogCanLeaveNoTrace(t *testing.T) {
	for name, day := range map[string]func(w *world){
		"the shop opens":     func(w *world) { w.write("2 /a 1\n") },
		"the log is touched": func(w *world) { w.must(os.Chtimes(w.config.Log, time.Now(), time.Now())) },
	} {
		lossy := func(w *world) { w.write("1 /lost 1\n"); w.must(w.writer.Truncate(0)); day(w) }
		if a, b := traceAfter(t, day), traceAfter(t, lossy); !reflect.DeepEqual(a, b) {
			t.Errorf("%s: %v differs from %v", name, a, b)
		}
	}
}

// shopping returns a line for each second from 09:00 on, for many objects.
func shopping(from, to int) (text []byte) {
	for i := from; i < to; i++ {
		text = append(text, bytes.Replace(requests(i, i+1, 1), []byte("/a"), fmt.Appendf(nil, "/%d", i*i%37), 1)...)
	}
	return text
}

func TestEditsOfTimesAndAddressesAreNoticedAfterARestart(t *testing.T) {
	edit := func(text []byte) []byte {
		return []byte(strings.NewReplacer("2027:09:", "2027:10:", "10.0.0.17", "5f1c").Replace(string(text)))
	}
	for name, history := range map[string]func(w *world){
		"the live file, which has grown": func(w *world) { w.put("", edit(shopping(0, 150))) },
		"it is edited as it is rotated":  func(w *world) { w.put(".1.gz", pack(".gz", edit(shopping(0, 120)))); w.put("", nil) },
		"an early copy beside it":        func(w *world) { w.put(".1", edit(shopping(0, 30))) },
	} {
		t.Run(name, func(t *testing.T) {
			// A monitor could have written these two during an outage in which rotation deleted the known file.
			if name != "an early copy beside it" && knownbug.Open(t, 33) {
				return
			}
			w := newNginxWorld(t)
			w.write(string(shopping(0, 100)))
			w.must(w.poll())
			w.want = w.counted()
			w.stop()
			history(w)
			if err := w.poll(); !errors.As(err, new(*doubt)) {
				t.Errorf("poll = %v", err)
			}
			w.expectCounted()
		})
	}
}

// The file is much longer than what is known of it line by line.
func TestARotatedFileThatIsCutEarlyAndGainsLinesIsDoubted(t *testing.T) {
	w := newNginxWorld(t)
	w.write(string(requests(0, 9000, 3)))
	w.want["/a"] = 9000
	w.expectAll()
	w.rename("", ".1")
	w.reopen()
	w.expectAll()
	w.stop()
	w.put(".1", slices.Concat(requests(0, 50, 3), requests(9000, 9030, 3)))
	w.put(".1.gz", pack(".gz", w.content(".1")))
	w.must(os.Remove(w.path(".1")))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		t.Errorf("poll = %v", err)
	}
}

// The file that is left is byte for byte what the same monitor writes on the next day, after a rotation that keeps nothing.
func TestALogThatIsMovedByADayAndMaskedIsNoticed(t *testing.T) {
	if knownbug.Open(t, 33) {
		return
	}
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.want["/a"] = 100
	w.expectAll()
	w.put("", []byte(strings.NewReplacer("04/Jan", "05/Jan", "10.0.0.17", "10.0.0.0").Replace(string(w.content("")))))
	if err := w.poll(); !errors.As(err, new(*doubt)) {
		w.expectCounted()
	}
}

// A copy that was made early could end there too, and the outbox has only one sum for the batch in which the file was cut.
func TestAFileThatIsCutAndGainsLinesWhileItIsRotatedIsNoticed(t *testing.T) {
	if knownbug.Open(t, 33) {
		return
	}
	w := newNginxWorld(t)
	w.write(string(requests(0, 100, 1)))
	w.put(".1", w.content(""))
	w.want["/a"] = 130
	w.must(w.poll())
	w.stop()
	w.put(".1", slices.Concat(requests(0, 50, 1), requests(100, 130, 1)))
	w.must(w.writer.Truncate(0))
	w.expectTrueOrTold()
}

// renamecopy has copied a log that was only its header. The server then adds a line to the deleted original, and the shipper is killed once it has read that.
func TestACopyOfOnlyTheHeaderStaysAWitnessWhenItsStretchGrows(t *testing.T) {
	w := newWorld(t)
	w.put(".2", []byte(fileHeader+w.line("/old", 1, 0)))
	w.must(os.Chtimes(w.path(".2"), time.Time{}, time.Now().Add(-time.Hour)))
	w.expectAll()
	w.rename("", ".1")
	w.reopen()
	w.write(fileHeader + w.line("/a", 1, 0))
	w.expectAll()
	w.rename("", ".1")
	w.must(os.Chtimes(w.path(".1"), time.Time{}, time.Now().Add(-time.Minute)))
	w.reopen()
	w.write(fileHeader)
	w.expectAll()
	w.rename("", ".tmp")
	w.put(".0", w.content(".tmp"))
	w.must(os.Remove(w.path(".tmp")))
	w.expectAll()
	l := w.ship.outbox
	noted := l.idleness
	w.writeLines("/late", 1)
	w.expectAll()
	l.idleness = noted // as if it had been killed before the end of that look
	w.must(l.commit(nil))
	w.stop()
	w.expectAll()
	if strings.Contains(w.log.String(), "have vanished") {
		t.Errorf("a false alarm:\n%s", &w.log)
	}
}
