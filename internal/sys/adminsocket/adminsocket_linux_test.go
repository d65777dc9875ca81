package adminsocket

import (
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
)

type refuser string

func (socket refuser) RoundTrip(*http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	reply.Header().Set(Header, string(socket))
	reply.WriteHeader(http.StatusForbidden)
	return reply.Result(), nil
}

func TestFollowGoesOnlyToALocalNodesSocket(t *testing.T) {
	serve := func(l net.Listener, err error) string {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		go http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		return l.Addr().String()
	}
	node, other := serve(Listen()), serve(net.Listen("unix", filepath.Join(t.TempDir(), "s")))
	for _, c := range []struct {
		url, socket string
		want        int
	}{
		{"http://127.0.0.1:1", node, 200},
		{"http://localhost:1", node, 200},
		{"http://hq.example:1", node, 403},
		{"http://127.0.0.1:1", other, 403},
		{"http://127.0.0.1:1", node + "gone", 403},
	} {
		reply, err := (&http.Client{Transport: Follow(refuser(c.socket))}).Get(c.url)
		if err != nil || reply.Body.Close() != nil || reply.StatusCode != c.want {
			t.Errorf("%+v: got %v, %v", c, reply, err)
		}
	}
}
