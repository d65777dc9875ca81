package branch

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

// A program such as nc -N closes its half and then reads. Told that a batch was cancelled, it would send it again, and it would count twice.
func TestASenderThatClosesItsHalfIsToldThatItsBatchApplied(t *testing.T) {
	n := start(t)
	const body = "key\trequests\na\t1\n"
	for range 20 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(n.http.URL(), "http://"))
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST /v1/updates HTTP/1.0\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", typeTSV, len(body), body)
		check(t, conn.(*net.TCPConn).CloseWrite())
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if reply.StatusCode != http.StatusOK {
			t.Fatalf("got %s", reply.Status)
		}
	}
}
