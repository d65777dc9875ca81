package accesslog

import (
	"fmt"
	"strings"
	"testing"
)

func TestHAProxysCapturesAreBlocksInBraces(t *testing.T) {
	for _, c := range [][3]string{
		{"host=capture1", "{h} {}", "h/a [1]"}, {"host=capture1", "{} {h}", "/a [1]"}, {"host=capture2", "{} {h}", "h/a [1]"},
		{"host=capture3", "{||h} {|}", "h/a [1]"}, {"host=capture2", "{a b|h}", "h/a [1]"},
		{"host=capture1", "{h} TLSv1.3", "bad"}, {"host=capture1", "{h} x {y}", "bad"}, {"host=capture1", "{h} {a} {b}", "bad"}, {"host=capture1", "{h", "bad"},
	} {
		line := strings.Replace(haproxyLine, `"GET`, c[1]+` "GET`, 1)
		if got := parse(t, Rules{Counters: []string{"requests"}, Fields: c[:1]}, line); got != c[2] {
			t.Errorf("%s with %s gives %s, want %s", c[1], c[0], got, c[2])
		}
	}
	if got := keyIn(t, Rules{}, "client", "<6>"+haproxyLine); got != "192.0.2.1" {
		t.Errorf("after a level, the client is %s", got)
	}
}

func TestHAProxysBadRequestIsAnErrorWithNoMark(t *testing.T) {
	line := strings.NewReplacer(" 200 ", " 400 ", "GET /a HTTP/1.1", "<BADREQ>").Replace(haproxyLine)
	got := countAll(t, Rules{Counters: []string{"errors_4xx"}, Fields: []string{"host=capture1"}}, line)
	if fmt.Sprint(got.requests(), got.causes, got.waits) != "map[(no URL):1] [] <nil>" {
		t.Errorf("got %+v", got)
	}
}
