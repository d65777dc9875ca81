package accesslog

import (
	"strings"
	"testing"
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
	if err := (Rules{Counters: all, Pattern: `(?P<url>\S+)`}).Check(); err == nil || !strings.Contains(err.Error(), "status") {
		t.Errorf("a pattern with no status gave %v", err)
	}
}
