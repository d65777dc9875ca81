package accesslog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestEmptyingACacheIsNoRequest(t *testing.T) {
	for want, methods := range map[string]string{
		"ignored": "PURGE SOFTPURGE PURGEKEYS BAN FULLBAN XKEY REFRESH INVALIDATE FLUSH EVICT EXPIRE",
		"/a [1]":  "GET HEAD POST PUT DELETE PATCH OPTIONS PROPFIND REPORT QUERY",
	} {
		for method := range strings.FieldsSeq(methods) {
			if got := parse(t, Rules{Counters: []string{"requests"}}, `192.0.2.1 - - `+recordTime+` "`+method+` /a HTTP/1.1" 200 1`); got != want {
				t.Errorf("%s gave %s, want %s", method, got, want)
			}
		}
	}
}

func TestErrorsCountByClass(t *testing.T) {
	all := []string{"requests", "errors_4xx", "errors_5xx"}
	for _, c := range []struct {
		counters        []string
		request, status string
		want            string
	}{
		{all, "GET /a", "200", "/a [1 0 0]"},
		{all, "GET /a", "404", "/a [0 1 0]"},
		{all, "POST /a", "503", "/a [0 0 1]"},
		{all, `\x16\x03\x01`, "400", "(no URL) [0 1 0]"},
		{all, "GET /a", "999", "ignored"},
		{all, "PURGE /a", "404", "ignored"},
		{all[:2], "GET /a", "503", "ignored"},
		{all[:1], "GET /a", "404", "ignored"},
	} {
		if got := parse(t, Rules{Counters: c.counters}, `192.0.2.1 - - `+recordTime+` "`+c.request+` HTTP/1.1" `+c.status+` 1`); got != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
	if got := parse(t, Rules{Counters: all}, `{"url": "/a"}`); got != "/a [1 ? ?]" {
		t.Errorf("a line with no status gave %s, as if it were known to be no error", got)
	}
	if got := parse(t, Rules{Counters: all, Pattern: `(?P<url>\S+)`}, "/a"); got != "/a [1 ? ?]" {
		t.Errorf("a pattern with no status gave %s", got)
	}
}

// Anyone can cause errors, so counting them must cost the other counters nothing.
func FuzzCountingErrorsChangesNoOtherCounter(f *testing.F) {
	for _, line := range samples {
		failed := strings.Replace(line, "200", "404", 1)
		for _, path := range []string{"/a.png", "", "*", `\x16\x03`, "http://a.example:80http://b.example/", "/a?", "/" + strings.Repeat("a", 3000)} {
			f.Add(strings.Replace(failed, "/a.png", path, 1) + "\n" + line)
		}
	}
	others := append(item.TrafficCounters(), "own")
	f.Fuzz(func(t *testing.T, text string) {
		read := func(counters []string) (records []string) {
			for r := range newParser(t, Rules{Counters: counters}).Records([]byte(text)) {
				unknown := slices.DeleteFunc(r.Unknown, func(name string) bool { return !slices.Contains(others, name) })
				if r.Kind == Unreadable {
					records = append(records, r.Cause.Error())
				} else if r.Kind == Traffic && (slices.Max(r.Values[:len(others)]) > 0 || len(unknown) > 0) {
					records = append(records, fmt.Sprint(r.Key, r.Values[:len(others)], unknown))
				}
			}
			return records
		}
		if got, want := read(slices.Concat(others, item.ErrorCounters())), read(others); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, and %q without the errors", text, got, want)
		}
	})
}
