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
