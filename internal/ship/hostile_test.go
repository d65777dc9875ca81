package ship

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/accesslog"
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
	for _, text := range []string{`/%00\x09"\`, pack("a line\n"), "\x16\x03\x01\x00\r\n\x00", "{\"url\":\"/caf\xe9\",\"status\":404}"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		w := newWorld(t)
		w.write(string(text) + "\n")
		w.must(w.poll())
		before := w.counted()["/good"]
		w.serve("/good", 1)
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
	})
}
