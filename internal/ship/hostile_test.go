package ship

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// hostileTexts are what a web client might put in a field of its line, again and again.
var hostileTexts = []string{
	"", "/caf\xe9", "\xff\xfe\xfd\xfc", "BZh91AY&SY", "\xfd7zXZ", "\x28\xb5\x2f\xfd",
	strings.Repeat("0123456789abcdef", 40), strings.Repeat("\xe9", 5<<10),
}

// escaped is text as a server logs it, whose separator is a bar.
func escaped(text string) string {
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

// FuzzHostileClient logs a client's text on both sides of each line for a week, in which rotation
// keeps two files. Each day's bit of awake says whether the shipper runs on it.
func FuzzHostileClient(f *testing.F) {
	for i, text := range hostileTexts {
		f.Add(text, "", uint8(0xff), false)
		f.Add(text, text, uint8(0xaa), i%2 == 1)
		f.Add("", text, uint8(0x55), i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, before, after string, awake uint8, truncates bool) {
		if len(before)+len(after) > chunkBytes/8 {
			t.Skip("no server takes such a request")
		}
		w := newWorld(t)
		w.config.Rules.Pattern = `^[^|]*\|\d+ (?P<key>\S+) (?P<bytes>\d+)`
		var slept bool
		for day := range 7 {
			slept = !slept && awake>>day&1 == 0
			if slept {
				w.kill()
			}
			for range 1 + day%3 {
				for range 1 + day%2*20 {
					w.want["/a"]++
					w.write(fmt.Sprintf("%s|%d /a 1 %s\n", escaped(before), w.want["/a"], escaped(after)))
				}
				if !slept {
					w.must(w.poll())
					w.expectCounted()
				}
			}
			if day > 0 {
				w.rename(".1", ".2")
				w.compress(".2")
			}
			if truncates {
				w.put(".1", w.content(""))
				w.truncate()
			} else {
				w.rotate(".1")
			}
		}
		w.must(w.poll())
		w.expectCounted()
		if awake == 0xff && !truncates {
			w.expectExact()
		}
	})
}

// FuzzALineCostsOnlyItself puts any bytes at the start of a log, as a server that escapes nothing
// would. If they make it a compressed log, the plain lines that follow are a gap.
func FuzzALineCostsOnlyItself(f *testing.F) {
	good := []struct{ format, line string }{
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET /good HTTP/1.1" 200 1 HIT`},
		{"squid", `1799067602.123 4 192.0.2.1 TCP_HIT/200 1 GET /good - HIER_NONE/- -`},
		{"json", `{"url":"/good","bytes":1}`},
	}
	for i, c := range good {
		for _, text := range []string{strings.Replace(c.line, "/good", `/%00\x09"\`, 1), pack(c.line), "\x16\x03\x01\x00\r\n\x00"} {
			f.Add([]byte(text), uint8(i))
		}
	}
	f.Fuzz(func(t *testing.T, text []byte, format uint8) {
		w, c := newWorld(t), good[int(format)%len(good)]
		w.config.Rules = accesslog.Rules{Format: c.format, Counters: []string{"requests"}}
		w.write(string(text) + "\n")
		w.must(w.poll())
		before := w.counted()["/good"]
		w.write(c.line + "\n")
		if accesslog.Encoded(text) {
			_ = w.once() // it fails if it counts nothing
			if len(w.gaps()) == 0 {
				t.Errorf("there is no gap\n%s", &w.said)
			}
			return
		}
		w.must(w.poll())
		if got := w.counted()["/good"]; got != before+1 || w.confessed {
			t.Errorf("the next line counted %d times\n%s", got-before, &w.said)
		}
		for _, a := range w.applied {
			for row := range strings.Lines(a.body) {
				if strings.Count(row, "\t") != 1 {
					t.Errorf("a branch would refuse the row %q", row)
				}
			}
		}
	})
}

// With escape=json, nginx writes the bytes above 127 of a request as they came. If the URL is the first
// field, the first client after a rotation chooses how the file starts.
func TestAClientCannotMakeALogPassForBinary(t *testing.T) {
	w := newWorld(t)
	w.write("{\"url\":\"/caf\xe9\",\"time\":\"2027-01-04T00:00:00Z\",\"status\":404,\"bytes\":0}\n")
	for second := range 50 {
		w.write(fmt.Sprintf(`{"url":"/a","time":"2027-01-04T00:00:%02dZ","status":200,"bytes":1}`+"\n", second))
		w.want["/a"]++
	}
	w.expectExact()
}

// A monitor asks for one long URL again and again, so every file ends with the same 512 bytes.
func TestALongRequestThatRepeatsDoesNotStopTheLog(t *testing.T) {
	w := newWorld(t)
	w.config.Rules.DropQuery = true
	for day := 1; day <= 9; day++ {
		for second := range 20 {
			w.write(fmt.Sprintf(`10.0.0.7 - - [%02d/Jan/2026:00:00:%02d +0000] "GET /status?token=%s HTTP/1.1" 200 1 "-" "Monitor/1.0 (+https://monitor.example/about)" HIT`+"\n",
				day, second, strings.Repeat("0123456789abcdef", 28)))
			w.want["/status"]++
			w.expectExact()
		}
		_, _ = os.Rename(w.path(".2"), w.path(".3")), os.Rename(w.path(".1"), w.path(".2"))
		w.rotate(".1")
	}
}

// Varnish's own log has the time at which a request began. So a client with slow requests can end
// one file and begin the next with the same times, and even with the time of the first file's start.
func TestSlowRequestsAroundARotationAreNoGap(t *testing.T) {
	for _, first := range []int{10, 55} {
		w := newWorld(t)
		w.config.Rules.Format = "varnish"
		serve := func(seconds ...int) {
			for _, second := range seconds {
				w.want["shop/a"]++
				w.write(fmt.Sprintf(`::1 - - [04/Jan/2027:23:59:%d +0000] "GET http://shop/a HTTP/1.1" 200 2 "-" "-" id=%d as_sent host="shop" vsl_reclen=8192 hit`+"\n",
					second, w.want["shop/a"]))
			}
			w.expectExact()
		}
		serve(first, 55, 58)
		w.rotate(".1")
		serve(55, 58)
	}
}
