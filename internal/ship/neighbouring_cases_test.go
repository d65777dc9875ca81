package ship

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"
)

// The shipper's last look is in the middle of a rotation. It comes back after the next.
func TestAFileOnItsWayOutRaisesNoAlarm(t *testing.T) {
	looks := map[string]func(w *world) (leaving string){
		"the server writes into a file that has been shredded": func(w *world) string {
			w.writeLines("/a", 20)
			w.put(".1.gz", pack(".gz", w.content("")))
			w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, time.Now().Add(-time.Second)))
			w.rename("", ".1")
			w.must(w.writer.Truncate(0))
			w.writeLines("/late", 1)
			return ".1"
		},
		"an empty file is being compressed": func(w *world) string {
			w.age(time.Hour)
			w.rename("", ".1")
			w.put(".1.gz", nil)
			return ".1"
		},
	}
	for name, look := range looks {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			leaving := look(w)
			w.reopen()
			w.age(time.Minute)
			w.expectAll()
			w.stop()
			if len(w.content(".1.gz")) == 0 {
				info, err := os.Stat(w.path(leaving))
				w.must(err)
				w.put(".1.gz", pack(".gz", nil))
				w.must(os.Chtimes(w.path(".1.gz"), time.Time{}, info.ModTime()))
			}
			w.must(os.Remove(w.path(leaving)))
			w.writeLines("/b", 20)
			w.logrotate("rotate 2", "create", "compress")
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// The log has been empty for two days. The server writes its first lines between the renaming and being told of it.
func TestLateLinesInAnEmptyRotatedFileRaiseNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.put(".3", []byte(w.line("/a", 1, 0)))
	w.put(".2", nil)
	for _, suffix := range []string{".3", ".2"} {
		w.must(os.Chtimes(w.path(suffix), time.Time{}, time.Now().Add(-time.Hour)))
	}
	w.rename("", ".1")
	w.put("", nil)
	w.expectAll()
	w.stop()
	w.must(os.Remove(w.path(".3")))
	w.writeLines("/late", 1)
	w.expectAll()
	w.expectAdmitted(false)
}

// Twice, renamecopy drops the one line that came after its copy. The shipper is killed before there is a new live file.
func TestFilesWithOnlyAHeaderRaiseNoSecondAlarm(t *testing.T) {
	w := newWorld(t)
	for _, suffix := range []string{".2", ".1"} {
		w.reopen()
		w.write(fileHeader + w.line("/late", 1, 0))
		w.expectAll()
		w.must(os.Remove(w.path("")))
		w.put(suffix, []byte(fileHeader))
	}
	w.stop()
	w.expectAll()
	w.stop()
	w.expectAll()
	if bytes.Contains(w.log.Bytes(), []byte("have vanished")) {
		t.Error(&w.log)
	}
}

func TestAMaskedLogIsNoticedWhereverItsTimeIs(t *testing.T) {
	for _, format := range []string{
		`{"client":"10.0.0.17","url":"/a","logged_at":"2027-01-04T09:00:%02dZ"}`,
		`{"client":"10.0.0.17","url":"/a","event":{"time":"2027-01-04T09:00:%02dZ"}}`,
		`/a 10.0.0.17 "[04/Jan/2027:09:00:%02d +0000]"`,
	} {
		w := newWorld(t)
		w.config.Rules = Rules{Format: "json", Counters: []string{"requests"}}
		if format[0] != '{' {
			w.config.Rules.Pattern = `^(?P<url>\S+) `
		}
		for second := range 50 {
			w.write(fmt.Sprintf(format+"\n", second))
		}
		w.want["/a"] = 50
		w.expectAll()
		w.put(".1", bytes.ReplaceAll(w.content(""), []byte("10.0.0.17"), []byte("5f1c")))
		w.must(w.writer.Truncate(0))
		if err := w.poll(); !errors.As(err, new(*doubt)) || !maps.Equal(w.counted(), w.want) {
			t.Errorf("%s: poll = %v, with %v counted", format, err, w.counted())
		}
	}
}

func TestATimeInAHeaderIsNotTheServers(t *testing.T) {
	for _, name := range []string{"http_date", "arg_time", "cookie_updated", "agent"} {
		for _, ours := range []string{"time", "when"} {
			line := fmt.Sprintf(`{%q:"2020-01-01T00:00:00Z",%q:"2027-01-04T09:00:00Z"}`, name, ours)
			if at := timeOf([]byte(line)); at != "2027-01-04T09:00:00" {
				t.Errorf("the time of %s is %q", line, at)
			}
		}
	}
}

// The service starts just after a shipper that was run by hand has taken up the log, and before the branch can tell of that one.
func TestAShipperThatReturnsBesideANewOneCountsNothingTwice(t *testing.T) {
	w := newWorld(t)
	w.config.FromEnd = true
	w.expectAll()
	w.writeLines("/a", 1)
	w.expectAll()
	w.stop()
	config := w.config
	config.Dir += "-second"
	second, err := newShipper(config)
	w.must(err)
	defer second.close()
	w.must(second.start(t.Context()))
	w.writeLines("/b", 1)
	_ = w.poll()
	w.must(second.poll(t.Context()))
	if !maps.Equal(w.counted(), w.want) {
		t.Errorf("counted %v, want %v", w.counted(), w.want)
	}
}

// The shop has been closed, so the only file with lines is one that rotation has forgotten.
func TestAStrayFileBehindEmptyOnesDoesNotHideALoss(t *testing.T) {
	for _, mode := range []string{"create", "copytruncate"} {
		w := newWorld(t)
		w.put(".52", []byte(w.line("/last-year", 1, 0)))
		w.must(os.Chtimes(w.path(".52"), time.Time{}, time.Now().AddDate(-1, 0, 0)))
		w.logrotate("rotate 2", mode)
		w.age(2 * keptOpenFor)
		w.expectAll()
		w.stop()
		for day := range 3 {
			w.writeLines(fmt.Sprint("/", day), 20)
			w.logrotate("rotate 2", mode)
		}
		w.must(w.poll())
		w.expectAdmitted(true)
	}
}

// The server writes one line after its header has been compressed. The shipper's last look comes before logrotate has given the compressed file its time.
func TestAFileThatIsStillBeingCompressedRaisesNoAlarm(t *testing.T) {
	w := newWorld(t)
	w.config.Rotated = []string{"access.log?*"}
	w.put("-20270101", []byte(fileHeader+w.line("/a", 1, 0)))
	w.put("-20270102", []byte(fileHeader+w.line("/b", 1, 0)))
	w.must(os.Chtimes(w.path("-20270101"), time.Time{}, time.Now().Add(-2*time.Hour)))
	w.must(os.Chtimes(w.path("-20270102"), time.Time{}, time.Now().Add(-time.Hour)))
	w.expectAll()
	w.write(fileHeader)
	w.expectAll()
	w.rename("", "-20270103")
	w.put("-20270103.packed", pack(".gz", []byte(fileHeader)))
	w.expectAll()
	w.writeLines("/late", 1)
	w.expectAll()
	w.stop()
	w.must(os.Chtimes(w.path("-20270103.packed"), time.Time{}, time.Now().Add(-time.Minute)))
	w.must(os.Remove(w.path("-20270103")))
	w.reopen()
	w.expectAll()
	if bytes.Contains(w.log.Bytes(), []byte("have vanished")) {
		t.Error(&w.log)
	}
}
