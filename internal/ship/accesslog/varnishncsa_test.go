package accesslog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAURLOfVarnishsLengthIsDoubtedUnlessAnotherCacheLoggedIt(t *testing.T) {
	for _, c := range []struct {
		format, host, end string
		length            int
		cut               bool
	}{
		{"", "http://shop", "", stockVarnishURL, true},
		{"", "http://shop", " hit 0.003", stockVarnishURL, true},
		{"", "http://shop", " cache=hit", stockVarnishURL, true},
		{"", "http://shop", "", stockVarnishURL + 1, false},
		{"", "http://shop", " cache=HIT", stockVarnishURL, false},
		{"", "http://shop", " cache=-", stockVarnishURL, false},
		{"", "http://shop", ` "hit"`, stockVarnishURL, true},
		{"nginx", "http://shop", "", stockVarnishURL, false},
		{"", "", "", stockVarnishURL, false},
	} {
		url := c.host + "/" + strings.Repeat("x", c.length-1)
		line := `10.0.0.1 - - [04/Jan/2027:13:00:02 +0000] "GET ` + url + ` HTTP/1.1" 200 512 "-" "curl"` + c.end + "\n"
		if got := countAll(t, Rules{Format: c.format}, line); slices.Contains(got.causes, errCutURL) != c.cut {
			t.Errorf("%+v has the causes %v", c, got.causes)
		}
	}
}

func TestAnExcerptTakesNoTimeFromAnother(t *testing.T) {
	p := newParser(t, Rules{})
	p.Excerpts = true
	for _, minute := range []string{"30", "10"} {
		for r := range p.Records([]byte(`10.0.0.1 - - [04/Jan/2027:13:` + minute + `:00 +0000] "GET http://shop/a HTTP/1.1" 200 5 "-" "-" hit`)) {
			if r.Ended.Format("04") != minute {
				t.Errorf("a line of 13:%s ended at %v", minute, r.Ended)
			}
		}
	}
}

func TestALargeReplyInAnyLogOfVarnishsIsOnlyPartlyCounted(t *testing.T) {
	const combined, object = `10.0.0.1 - - [04/Jan/2027:13:00:02 +0000] "GET http://shop/a HTTP/1.1" 200 SIZE "-" "curl" `, `{"url":"/a","status":200,"bytes":SIZE,`
	for _, c := range []struct {
		format, line string
		isVarnish    bool
	}{
		{"", combined + "hit", true},
		{"", combined + "cache=hit 0.003", true},
		{"", combined + `id=3 as_sent host="shop" vsl_reclen=8192 hit`, true},
		{"varnish", combined + "HIT", true},
		{"", object + `"handling":"hit"}`, true},
		{"", object + `"varnish":{"cache":"hit"}}`, true},
		{"varnish", object + `"cache":"hit"}`, true},
		{"", object + `"cache":"hit"}`, false},
		{"", combined + `"hit"`, true},
		{"", object + `"varnish_id":"7","upstream_cache_status":"HIT"}`, false},
		{"", combined + "HIT", false},
		{"", combined + `"HIT"`, false},
		{"nginx", combined + "hit", false},
	} {
		for _, size := range []uint64{socketBuffer, socketBuffer + 1} {
			got := countAll(t, Rules{Format: c.format}, strings.Replace(c.line, "SIZE", fmt.Sprint(size), 1))
			want := size
			if c.isVarnish {
				want = socketBuffer
			}
			if got.total()[bytesSaved] != want || slices.Contains(got.causes, errOnlyQueued) != (want < size) {
				t.Errorf("%+v with %d bytes gives %+v", c, size, got)
			}
		}
	}
}

func TestAnyFormatThatVarnishncsaWritesIsVarnishs(t *testing.T) {
	const line = `{"time":"2027-01-04T13:00:02Z","request":"GET http://shop/img/b HTTP/1.1","status":200,"bytes":99999}`
	for _, pattern := range []string{"", `time":"(?P<time>.*?)".*GET (?P<url>\S+).*:(?P<status>\d+),.*:(?P<bytes>\d+)`} {
		p := newParser(t, Rules{Pattern: pattern})
		p.ByVarnish, p.OddHosts = true, func() []byte { return []byte(`1799067602 200 "GET http://shop/img/b HTTP/1.1" "shop/img"`) }
		if r := slices.Collect(p.Records([]byte(line)))[0]; r.Key != "shop%2Fimg/b" || r.Values[bytesServed] != socketBuffer {
			t.Errorf("with the pattern %q, got %+v", pattern, r)
		}
	}
}
