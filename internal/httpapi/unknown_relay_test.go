package httpapi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The relay copies bytes, and is known by neither its user nor its name, so the node sees just what a local program would send.
func TestAStrangerGetsNoRightThroughAnUnknownRelay(t *testing.T) {
	if knownbug.Open(t, 118) {
		return
	}
	s := serve(t, t.Context(), Config{}, nil)
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer relay.Close()
	node, err := net.Dial("tcp", strings.TrimPrefix(s.URL(), "http://"))
	check(t, err)
	defer node.Close()
	go func() {
		if visitor, err := relay.Accept(); err == nil {
			defer visitor.Close()
			go io.Copy(node, visitor)
			_, _ = io.Copy(visitor, node)
		}
	}()
	if status, _ := call(t, http.DefaultClient, "GET", "http://"+relay.Addr().String()+"/rightadmin"); status == http.StatusOK {
		t.Error("whoever can reach the relay has the right admin")
	}
}
