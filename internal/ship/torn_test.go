package ship

import (
	"fmt"
	"strings"
	"testing"
)

const recordTime = "[06/Jan/2027:10:00:00 +0000]"

// endings are those of the formats in deploy/caches.
var endings = map[string]string{"nginx": "cache=HIT", "varnish": `id=7 as_sent host="shop" vsl_reclen=8192 hit`}

// record has text in each field that a web client chooses freely.
func record(format string, status int, path, text string) string {
	return fmt.Sprintf(`10.0.0.1 - %[1]s %[2]s "GET http://shop%[3]s HTTP/1.1" %[4]d 10 "%[1]s" "%[1]s" %[5]s`+"\n", text, recordTime, path, status, endings[format])
}

// Bug 552.
func TestATornRecordOfNginxOrVarnishHidesNoOther(t *testing.T) {
	t.Parallel()
	for format := range endings {
		rules := Rules{Format: format, Counters: []string{"requests"}}
		p, err := rules.current().compile()
		if err != nil {
			t.Fatal(err)
		}
		for _, status := range []int{200, 404} {
			first := record(format, status, "/a", "-")
			for tear := 1; tear < len(first); tear++ {
				line := first[:tear] + record(format, 200, "/hot", "-")
				_, n := p.batch(chunk{data: []byte(line)})
				if key, _ := p.key(); n.counted > 0 && key != "shop/hot" || n.counted == 0 && n.cut == 0 {
					t.Errorf("%q gives %q, and %+v", line, key, n)
				}
			}
		}
		line := strings.TrimSpace(record(format, 200, "/a", "-")) + record(format, 200, "/hot", "-")
		w := newWorld(t)
		w.config.Rules = rules
		w.write(line)
		w.expectAll()
		w.expectAdmitted(true)
		w.expectTheSameAgain()

		p, err = rules.compile()
		w.must(err)
		if _, n := p.batch(chunk{data: []byte(line)}); n.counted != 1 || n.cut > 0 {
			t.Errorf("a replay of an earlier build's batch has changed: %+v", n)
		}
	}
}

func TestAVisitorCannotMakeARecordLookTorn(t *testing.T) {
	t.Parallel()
	for format, quote := range map[string]string{"nginx": `\x22`, "varnish": `\"`} {
		p, err := Rules{Format: format, Counters: []string{"requests"}}.current().compile()
		if err != nil {
			t.Fatal(err)
		}
		forged := strings.ReplaceAll(strings.TrimSpace(record(format, 200, "/forged", "-")), `"`, quote)
		for from := range len(forged) {
			for _, text := range []string{forged[from:], forged[:from], forged[from:] + " " + recordTime + " "} {
				text = strings.TrimSuffix(text, `\`)
				if strings.HasPrefix(text, `"`) {
					continue
				}
				lines := record(format, 200, "/a", text) + `10.0.0.1 - - ` + recordTime + ` "` + text + `" 400 0 "-" "-"` + "\n"
				if _, n := p.batch(chunk{data: []byte(lines)}); n.counted != 1 || n.ignored != 1 || n.cut > 0 {
					t.Errorf("%q gives %+v", lines, n)
				}
			}
		}
	}
}

// Bug 573.
func TestOddProtocolsAndADashForAStatus(t *testing.T) {
	protocol := func(format, text string) string {
		return strings.Replace(record(format, 200, "/a", "-"), "HTTP/1.1", text, 1)
	}
	for _, c := range []struct{ format, line, want, earlier string }{
		{"nginx", protocol("nginx", "HTTP/1.1 "), "shop/a []", "shop/a%20HTTP/1.1 []"},
		{"varnish", protocol("varnish", "http/1.1"), "shop/a []", "shop/a%20http/1.1 []"},
		{"json", `{"url":"/a","status":"-","bytes":10,"cache":"pipe"}` + "\n", " []", "/a []"},
	} {
		rules := Rules{Format: c.format, Counters: []string{"requests", "misses", "bytes"}}.current()
		for careful, want := range map[bool]string{true: c.want, false: c.earlier} {
			rules.Careful = careful
			p, err := rules.compile()
			if err != nil {
				t.Fatal(err)
			}
			_, n := p.batch(chunk{data: []byte(c.line)})
			if key, _ := p.key(); fmt.Sprint(key, " ", n.uncounted) != want {
				t.Errorf("with Careful %t, %q gives %q and %+v", careful, c.line, key, n)
			}
		}
	}
}
