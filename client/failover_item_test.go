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
	body := b[r.URL.Host]
	if r.URL.Path == "/readyz" {
		body = `{"status": "ready"}`
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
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

func TestFailOverPrefersAVerifiedAnswerOfEveryKind(t *testing.T) {
	const doubt = `"status": "incomplete", "unverified": {"reason": "no etcd"}`
	fresh := func() *Client {
		c, _ := New(Config{Servers: []string{"http://cut", "http://good"}, Transport: bodies{
			"cut":  `{` + doubt + `, "branches": 1, "snapshots": {"a": {}}, "points": [{` + doubt + `}, {"status": "exact"}]}`,
			"good": `{"status": "exact", "branches": 1, "snapshots": {"a": {}}, "points": [{"status": "exact"}]}`,
		}})
		return c
	}
	if a, err := fresh().Item(t.Context(), "/a", Question{}); err != nil || a.Status != Exact {
		t.Errorf("an item: got %+v, %v", a, err)
	}
	if a, err := fresh().History(t.Context(), HistoryQuestion{Key: "/a"}); err != nil || a.Status != Exact {
		t.Errorf("a history: got %+v, %v", a, err)
	}
	if a, err := fresh().StandingAnswer(t.Context(), "hot"); err != nil || a.Status != Exact {
		t.Errorf("a standing question: got %+v, %v", a, err)
	}
}
