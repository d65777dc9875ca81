package ship

import (
	"fmt"
	"strings"
	"testing"
)

func squidRecord(n, status int, path string) string {
	record := fmt.Sprintf("1799211306.%03d      0 127.0.0.1 TCP_MISS/%d 314 GET http://shop%s - HIER_NONE/- text/html\n", n, status, path)
	return record[:min(len(record), 8191)]
}

func TestARecordThatSquidCutsDoesNotTakeTheNextWithIt(t *testing.T) {
	for _, c := range []struct {
		status, length    int
		dropQuery, admits bool
		keys              int
	}{
		{status: 400, length: 9000, keys: 1},
		{status: 200, length: 9000, keys: 1, admits: true},
		{status: 200, length: 9000, keys: 2, dropQuery: true},
		{status: 200, length: 8110, keys: 2}, // the cut comes after the URL
	} {
		w := newWorld(t)
		w.config.Rules = Rules{Format: "squid", Counters: []string{"requests"}, DropQuery: c.dropQuery}
		for n := range 3 {
			w.write(strings.Repeat(squidRecord(n, c.status, "/t?"+strings.Repeat("a", c.length)), n) + squidRecord(n, 200, "/hot"))
		}
		w.must(w.poll())
		if got := w.counted(); got["shop/hot"] != 3 || len(got) != c.keys {
			t.Errorf("%+v: /hot counted %d times, among %d keys", c, got["shop/hot"], len(got))
		}
		w.expectAdmitted(c.admits)
		w.expectTheSameAgain()
	}

	// With log_mime_hdrs a line has a client's headers, and can be longer.
	w := newWorld(t)
	w.config.Rules = Rules{Format: "squid", Counters: []string{"requests"}}
	w.write(fmt.Sprintf("%-8191s", strings.TrimSpace(squidRecord(1, 200, "/a"))+" [X:") + squidRecord(2, 200, "/forged"))
	w.want["shop/a"] = 1
	w.expectAll()
}

func TestACutRecordThatEndsARotatedFileIsAdmittedOnce(t *testing.T) {
	for _, status := range []int{200, 400} {
		for _, ending := range []string{".1", ".1.gz"} {
			for before := range 2 {
				t.Run(fmt.Sprint(status, ending, before), func(t *testing.T) {
					w := newWorld(t)
					w.config.Rules = Rules{Format: "squid", Counters: []string{"requests"}}
					w.write(strings.Repeat(squidRecord(1, 200, "/hot"), before) + squidRecord(2, status, "/"+strings.Repeat("a", 9000)))
					w.must(w.poll())
					w.expectAdmitted(false)
					w.stop()
					if ending == ".1" {
						w.put(ending, w.content(""))
					} else {
						w.put(ending, pack(".gz", w.content("")))
					}
					w.put("", []byte(squidRecord(3, 200, "/hot")))
					w.want["shop/hot"] = uint64(before + 1)
					w.expectAll()
					w.expectAdmitted(status == 200)
					w.expectTheSameAgain()

					sent := len(w.applied)
					w.stop()
					w.expectAll()
					for _, a := range w.applied[sent:] {
						if a.partial != "" {
							t.Error("the record was admitted again")
						}
					}
				})
			}
		}
	}
}

// Bug 425. Squid's stdio module ends a cut record with a zero byte, where its daemon writes nothing.
func TestACutRecordMayEndInAZero(t *testing.T) {
	cut := func(status int) string { return squidRecord(1, status, "/"+strings.Repeat("a", 9000)) + "\x00" }
	w := newWorld(t)
	w.config.Rules = Rules{Format: "squid", Counters: []string{"requests"}}
	w.write(cut(400) + cut(400) + squidRecord(2, 200, "/hot") + cut(200))
	w.want["shop/hot"] = 1
	w.expectAll()
	w.expectAdmitted(false)
	w.stop()
	w.put(".1", w.content(""))
	w.put("", []byte(squidRecord(3, 200, "/hot")))
	w.want["shop/hot"]++
	w.expectAll()
	w.expectAdmitted(true)
	w.expectTheSameAgain()
}

func varnishLine(url, host string) string {
	return `::1 - - [04/Jan/2027:13:00:02 +0000] "GET ` + url + ` HTTP/1.1" 200 1 "-" "-" id=1 host="` + host + `" vsl_reclen=8192 hit`
}

// sentLine is in the format of deploy/caches.
func sentLine(url, host string) string {
	return strings.Replace(varnishLine(url, host), " host=", " as_sent host=", 1)
}

func nginxLine(request string) string {
	return `::1 - - [04/Jan/2027:13:00:02 +0000] "` + request + `" 200 1 "-" "-" cache=HIT`
}

// Each line has the key that it gives now, and the one that a batch of an earlier build must still give.
func TestKeysOfOddLines(t *testing.T) {
	for _, c := range []struct{ format, line, key, earlier string }{
		{"varnish", varnishLine("http://shop:6081/hot", "shop"), "shop/hot", ""},
		{"varnish", varnishLine("http://Shop.:80/hot", "shop"), "shop/hot", "shop/hot"},
		{"varnish", varnishLine("http://www.shop/a/b", "shop"), "www.shop/a/b", "www.shop/a/b"},
		{"varnish", varnishLine("http://Shop/img/b", "shop/img"), "shop%2Fimg/b", "shop/img/b"},
		{"varnish", varnishLine("http://www.shop/img/b", "shop/img"), "www.shop%2Fimg/b", "www.shop/img/b"},
		{"varnish", varnishLine("http://X@shop/b", "x@shop"), "x%40shop/b", "shop/b"},
		{"varnish", varnishLine("http://X@shop/b", "backend"), "x%40shop/b", "shop/b"},
		{"varnish", varnishLine("http://-shop/b", "-shop"), "-shop/b", "shop/b"},
		{"varnish", varnishLine("http://shopabc", "shop"), "", ""},
		{"varnish", sentLine("http://Shop:80/img/b", "Shop:80"), "shop/img/b", "shop/img/b"},
		{"varnish", sentLine("http://shop/img/b", "shop/img"), "shop%2Fimg/b", "shop%2Fimg/b"},
		{"varnish", sentLine("http://shop./b", "shop"), "", ""},
		{"json", `{"host":"shop","request_uri":"?x","status":200}`, "shop/?x", ""},
		{"squid", strings.TrimSpace(squidRecord(1, 200, `/\x41\\`)), "shop/%5Cx41%5C%5C", "shop/A%5C"},
		{"nginx", nginxLine("GET http://shop/a -"), "shop/a", "shop/a%20-"},
		{"nginx", nginxLine("GET http://shop/a - HTTP/1.1"), "shop/a%20-", "shop/a%20-"},
		{"nginx", nginxLine("GET   /a  HTTP/1.1"), "/a", ""},
		{"json", `{"url":"/caf` + "\xe9" + `"}`, "/caf%E9", "/caf%EF%BF%BD"},
		{"json", `{"key":"é` + "\xe8" + `"}`, "é%E8", "é\uFFFD"},
		{"json", `{"url":"/\\x41"}`, "/%5Cx41", "/A"},
		{"squid", strings.TrimSpace(squidRecord(1, 400, "/"+strings.Repeat("a", 9000)) + squidRecord(2, 200, "/hot")), "shop/hot", ""},
	} {
		earlier := Rules{Format: c.format, Counters: []string{"requests"}, Shortens: true}
		w := newWorld(t)
		w.config.Rules = earlier
		w.write(c.line + "\n")
		if c.key != "" {
			w.want[c.key] = 1
		}
		w.must(w.poll())
		if got := w.counted(); fmt.Sprint(got) != fmt.Sprint(w.want) {
			t.Errorf("%.150q\ngave %v, want %q", c.line, got, c.key)
		}
		w.expectAdmitted(false)

		p, err := earlier.compile()
		w.must(err)
		if batch, _ := p.batch(chunk{data: []byte(c.line + "\n")}); batch.Without(c.earlier).Len() > 0 || batch.Len() != min(1, len(c.earlier)) {
			t.Errorf("%.150q\nno longer gives %q in a replay", c.line, c.earlier)
		}
	}
}

// One such line is enough, since others that count or are errors may stand between them.
func TestAServedLineThatGivesNoKeyIsAdmitted(t *testing.T) {
	for _, c := range []struct {
		format, line string
		times        int
		admits       bool
	}{
		{"nginx", nginxLine("GET shop.example/hot HTTP/1.1"), 1, true},
		{"json", `{"url":"shop.example:8080/hot","status":200}`, 1, true},
		{"json", `{"path":"/hot","status":200}`, 1, true},
		{"json", `{"url":"shop.example/hot"}`, mostBadInARow, true},
		{"varnish", varnishLine("http://shop.local/hot", "shop"), 1, true},
		// A web client can bring about the rest.
		{"json", `{"url":"abc","status":400}`, mostBadInARow, false},
		{"nginx", nginxLine("OPTIONS * HTTP/1.1"), mostBadInARow, false},
		{"nginx", nginxLine("GET ftp://shop/a HTTP/1.1"), mostBadInARow, false},
		{"varnish", varnishLine("http://shopabc", "shop"), mostBadInARow, false},
		{"varnish", varnishLine("http://shopftp://x/y", "shop"), mostBadInARow, false},
		{"varnish", sentLine("http://shopftp://x/y", "shop"), mostBadInARow, false},
		{"varnish", sentLine("http://shopa/b", "shop"), mostBadInARow, false},
	} {
		t.Run(c.line, func(t *testing.T) {
			w := newWorld(t)
			w.config.Rules = Rules{Format: c.format, Counters: []string{"requests"}}
			w.expectAll()
			w.write(strings.Repeat(c.line+"\n", c.times))
			w.expectAll()
			w.expectAdmitted(c.admits)
		})
	}
}
