package accesslog

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestObjectKeys(t *testing.T) {
	for target, want := range map[string]string{
		"/a":                                   "default/a",
		"http:///a":                            "default/a",
		"HTTPS://jo:pw@Shop.Example.:8443/A?B": "shop.example/A?B",
		"http://[::1]:80":                      "[::1]/",
		"http://%5B2001:db8::1%5D/a":           "[2001:db8::1]/a",
		"http://%5B::1%5D:8080/a":              "[::1]/a",
		"http://[::1]?a=/":                     "[::1]/?a=/",
		`http://h/\xC3\xa9%c3%A9é`:             "h/%C3%A9%C3%A9%C3%A9",
		`http://h/\x22\"%22\\\x5C%5c`:          "h/%22%22%22%5C%5C%5C",
		"http://h/%7e%41%5B%27":                "h/~A['",
		"http://h/a%2fb/%3F%25%41%zz%":         "h/a%2Fb/%3F%25A%zz%",
		"shop.example:443":                     "",
		"error:invalid-request":                "",
	} {
		if got := objectKey(target, "default"); got != want {
			t.Errorf("%s has the key %q, want %q", target, got, want)
		}
	}
}

func varnishLine(url, host string) string {
	return `::1 - - [04/Jan/2027:13:00:02 +0000] "GET ` + url + ` HTTP/1.1" 200 1 "-" "-" id=1 host="` + host + `" vsl_reclen=8192 hit`
}

func sentLine(url, host string) string {
	return strings.Replace(varnishLine(url, host), " host=", " as_sent host=", 1)
}

func nginxLine(request string) string {
	return `::1 - - [04/Jan/2027:13:00:02 +0000] "` + request + `" 200 1 "-" "-" cache=HIT`
}

func TestKeysOfOddLines(t *testing.T) {
	for _, c := range []struct{ format, line, key string }{
		{"varnish", varnishLine("http://shop:6081/hot", "shop"), "shop/hot"},
		{"varnish", varnishLine("http://Shop.:80/hot", "shop"), "shop/hot"},
		{"varnish", varnishLine("http://www.shop/a/b", "shop"), "www.shop/a/b"},
		{"varnish", varnishLine("http://Shop/img/b", "shop/img"), "shop%2Fimg/b"},
		{"varnish", varnishLine("http://www.shop/img/b", "shop/img"), "www.shop%2Fimg/b"},
		{"varnish", varnishLine("http://X@shop/b", "x@shop"), "x%40shop/b"},
		{"varnish", varnishLine("http://X@shop/b", "backend"), "x%40shop/b"},
		{"varnish", varnishLine("http://-shop/b", "-shop"), "-shop/b"},
		{"varnish", varnishLine("http://shopabc", "shop"), ""},
		{"varnish", sentLine("http://Shop:80/img/b", "Shop:80"), "shop/img/b"},
		{"varnish", sentLine("http://shop/img/b", "shop/img"), "shop%2Fimg/b"},
		{"varnish", sentLine("http://shop./b", "shop"), ""},
		{"json", `{"host":"shop","request_uri":"?x","status":200}`, "shop/?x"},
		{"squid", strings.TrimSpace(squidRecord(1, 200, `/\x41\\`)), "shop/%5Cx41%5C%5C"},
		{"nginx", nginxLine("GET http://shop/a -"), "shop/a"},
		{"nginx", nginxLine("GET http://shop/a - HTTP/1.1"), "shop/a%20-"},
		{"nginx", nginxLine("GET   /a  HTTP/1.1"), "/a"},
		{"nginx", nginxLine("GET http://shop/a HTTP/1.1 "), "shop/a"},
		{"varnish", strings.Replace(sentLine("http://shop/a", "shop"), "HTTP", "http", 1), "shop/a"},
		{"nginx", nginxLine("GET http://x@shop.example/a HTTP/1.1"), "x%40shop.example/a"},
		{"nginx", nginxLine("GET http://shop.example?v=/a HTTP/1.1"), "shop.example%3Fv=/a"},
		{"json", `{"url":"/a","status":"-","bytes":10,"cache":"pipe"}`, ""},
		{"json", `{"url":"/caf` + "\xe9" + `"}`, "/caf%E9"},
		{"json", `{"key":"é` + "\xe8" + `"}`, "é%E8"},
		{"json", `{"url":"/\\x41"}`, "/%5Cx41"},
		{"squid", strings.TrimSpace(squidRecord(1, 400, "/"+strings.Repeat("a", 9000)) + squidRecord(2, 200, "/hot")), "shop/hot"},
	} {
		want := map[string]uint64{c.key: 1}
		delete(want, "")
		expect(t, c.format, c.line, want, false)
	}
}

func TestWhatVarnishMakesOfAHostAndAURL(t *testing.T) {
	cut := "/" + strings.Repeat("a", stockVarnishURL-1)
	for _, c := range []struct{ url, host, want string }{
		{"http://Shop:80/p", "Shop:80", "shop/p [1]"},
		{"http://shop/img/p", "shop/img", "shop%2Fimg/p [1]"},
		{"http://shop:80/img/p", "shop:80/img", "shop%3A80%2Fimg/p [1]"},
		{"http://shop?x=/p", "shop?x=", "shop%3Fx=/p [1]"},
		{"http://a@shop/p", "a@shop", "a%40shop/p [1]"},
		{"http://shop/img/p", "http://shop/img", "http%3A%2F%2Fshop%2Fimg/p [1]"},
		{"http://shop.example/p", "shop", "bad"},
		{"http://localhost/p", "-", "localhost/p [1]"},
		{"http://shop" + cut, "shop", "shop" + cut + " [1]"},
		// The rest are from a Varnish with its stock settings.
		{"http://shop" + cut, "", "bad"},
		{"http://shop" + cut[:len(cut)-2] + `\"\xe9`, "", "bad"},
		{"http://shop" + cut + "a", "", "shop" + cut + "a [1]"},
	} {
		line := `::1 - - [04/Jan/2027:13:00:02 +0000] "GET ` + c.url + ` HTTP/1.1" 200 1 "-" "x\" host=\"\" vsl_reclen=1 hit"`
		if c.host != "" {
			line += ` host="` + c.host + `" vsl_reclen=8192`
		}
		if got := parse(t, Rules{Format: "varnish", Counters: []string{"requests"}}, line+" hit"); got != c.want {
			t.Errorf("%s\ngave %s, want %s", line, got, c.want)
		}
	}
	if got := parse(t, Rules{Format: "json", Counters: []string{"requests"}}, `{"http_host":"shop/img","uri":"/p"}`); got != "shop%2Fimg/p [1]" {
		t.Errorf("a host in JSON gave %s", got)
	}
}

// A URL that is too long for a key is still traffic of its host and its folder.
func TestALongURLCountsUnderItsStart(t *testing.T) {
	long, fits := "/video/b.bin?"+strings.Repeat("é", item.MaxKeyBytes), "/"+strings.Repeat("a", item.MaxKeyBytes-1)
	for _, group := range []string{"key", "url"} {
		rules := Rules{Pattern: "(?P<" + group + ">.+)", Counters: []string{"requests"}}
		all := countAll(t, rules, long+"1\n"+long+"2\n"+long+"2\n"+fits)
		counted, sum := all.requests(), uint64(0)
		for key, n := range counted {
			if item.CheckKey([]byte(key)) == nil && strings.HasPrefix(key, "/video/b.bin?") {
				sum += n
			}
		}
		if sum != 3 || len(counted) != 3 || counted[fits] != 1 || all.causes != nil {
			t.Errorf("the long URLs have counted %d of 3, among %d keys of 3", sum, len(counted))
		}
	}
}
