package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// bodies is a network of servers that each have one reply.
type bodies map[string]string

func (b bodies) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(b[r.URL.Host]))}, nil
}

// A full branch has a snapshot and is listed too. It is still only one of the three.
func TestAFullBranchDoesNotHideThatMostAreUnreachable(t *testing.T) {
	const full = `{"branch": "a", "reason": "over_budget", "full": true}`
	c, err := New(Config{Servers: []string{"http://cut", "http://good"}, Transport: bodies{
		"cut": `{"status": "incomplete", "snapshots": {"a": {}},
			"missing": [` + full + `, {"branch": "b", "reason": "unreachable"}, {"branch": "c", "reason": "unreachable"}]}`,
		"good": `{"status": "incomplete", "snapshots": {"a": {}, "b": {}, "c": {}}, "missing": [` + full + `]}`,
	}})
	if err != nil {
		t.Fatal(err)
	}
	if a, err := c.Item(t.Context(), "/key", Question{}); err != nil || len(a.Missing) != 1 {
		t.Errorf("got %+v, %v", a, err)
	}
}
