package ship

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// hostileTexts are what a web client might put in a field of its line, again and again.
var hostileTexts = []string{
	"", "/caf\xe9", "\xff\xfe\xfd\xfc", "BZh91AY&SY", "\xfd7zXZ", "\x28\xb5\x2f\xfd",
	strings.Repeat("0123456789abcdef", 40), strings.Repeat("a", headBytes), strings.Repeat("\xe9", 5*headBytes),
}

// beHostile has a client choose the fields on both sides of each line's number, which stands for its time.
// The server escapes control characters and the separator.
func (w *world) beHostile(before, after string) {
	escape := func(text string) string {
		var out []byte
		for _, b := range []byte(text) {
			if b < ' ' || b == '|' {
				out = fmt.Appendf(out, `\x%02X`, b)
			} else {
				out = append(out, b)
			}
		}
		return string(out)
	}
	w.before, w.after = escape(before)+"|", escape(after)
	w.config.Rules.Pattern = `^[^|]*\|\d+ (?P<key>\S+) (?P<bytes>\d+)`
}

// FuzzHostileClient logs a client's text for a week, in which rotation keeps two files.
// Each day's bit of awake says whether the shipper runs on it.
func FuzzHostileClient(f *testing.F) {
	for i, text := range hostileTexts {
		f.Add(text, "", uint8(0xff), i%2 == 0)
		f.Add(text, text, uint8(0xaa), i%2 == 1)
		f.Add("", text, uint8(0x55), i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, before, after string, awake uint8, truncates bool) {
		if len(before)+len(after) > chunkBytes/8 {
			t.Skip("no server takes such a request")
		}
		w := newWorld(t)
		w.beHostile(before, after)
		var slept bool
		for day := range 7 {
			slept = !slept && awake>>day&1 == 0
			for range 1 + day%3 {
				w.writeLines("/a", 1+day%2*20)
				if !slept {
					w.expectAll()
				}
			}
			if day > 0 {
				w.put(".2.gz", pack(".gz", w.content(".1")))
			}
			if truncates {
				w.put(".1", w.content(""))
				w.must(w.writer.Truncate(0))
			} else {
				w.rename("", ".1")
				w.reopen()
			}
		}
		w.expectAll()
	})
}

// FuzzALineCostsOnlyItself puts any bytes at all at the start of a log, as a server that escapes nothing would.
func FuzzALineCostsOnlyItself(f *testing.F) {
	good := []struct{ format, line string }{
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET /good HTTP/1.1" 200 1 HIT`},
		{"squid", `1799067602.123 4 192.0.2.1 TCP_HIT/200 1 GET /good - HIER_NONE/- -`},
		{"json", `{"url":"/good","bytes":1}`},
	}
	for i, c := range good {
		f.Add([]byte(strings.Replace(c.line, "/good", `/%00\x09"\`, 1)), uint8(i))
		f.Add(pack(".gz", []byte(c.line)), uint8(i))
		f.Add([]byte("\x16\x03\x01\x00\r\n\x00"), uint8(i))
	}
	f.Fuzz(func(t *testing.T, text []byte, format uint8) {
		w, c := newWorld(t), good[int(format)%len(good)]
		w.config.Rules = Rules{Format: c.format, Counters: []string{"requests"}}
		w.write(string(text) + "\n")
		w.must(w.poll())
		before := w.counted()["/good"]
		w.write(c.line + "\n")
		w.must(w.poll())
		if got := w.counted()["/good"]; got != before+1 || w.confessed {
			t.Errorf("the next line counted %d times\n%s", got-before, &w.log)
		}
		for _, a := range w.applied {
			for row := range bytes.Lines([]byte(a.body)) {
				if bytes.Count(row, []byte("\t")) != 1 {
					t.Errorf("a branch would refuse the row %q", row)
				}
			}
		}
	})
}

// With escape=json, nginx writes the bytes above 127 of a request as they came. If the URL is the first
// field, the first client after a rotation chooses how the file starts. That may cost its line, but not the file.
func TestAClientCannotMakeALogPassForBinary(t *testing.T) {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "json", Counters: []string{"bytes"}}
	w.write("{\"url\":\"/caf\xe9\",\"time\":\"2027-01-04T00:00:00Z\",\"status\":404,\"bytes\":0}\n")
	for second := range 50 {
		w.write(fmt.Sprintf(`{"url":"/a","time":"2027-01-04T00:00:%02dZ","status":200,"bytes":1}`+"\n", second))
		w.want["/a"]++
	}
	w.expectAll()
}

// A monitor, or anyone who wishes, asks for one long URL again and again. Its line has the time at the
// start, so the last 512 bytes are the same each time. Nobody edits anything: logrotate renames
// the log each day, keeps three, and deletes the oldest.
func TestALongRequestThatRepeatsDoesNotStopTheLog(t *testing.T) {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "nginx", Counters: []string{"bytes"}, DropQuery: true}
	token := strings.Repeat("0123456789abcdef", 28)
	for day := 1; day <= 9; day++ {
		for second := range 20 {
			w.write(fmt.Sprintf(`10.0.0.7 - - [%02d/Jan/2027:00:00:%02d +0000] "GET /status?token=%s HTTP/1.1" 200 1 "-" "Monitor/1.0 (+https://monitor.example/about)" HIT`+"\n",
				day, second, token))
			w.want["/status"]++
			if err := w.poll(); err != nil {
				t.Fatalf("on day %d: %v", day, err)
			}
		}
		w.expectAll()
		_ = os.Remove(w.path(".3"))
		for _, move := range [][2]string{{".2", ".3"}, {".1", ".2"}, {"", ".1"}} {
			_ = os.Rename(w.path(move[0]), w.path(move[1]))
		}
		w.reopen()
	}
}
