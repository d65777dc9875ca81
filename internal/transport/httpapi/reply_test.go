package httpapi

import (
	"compress/gzip"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestLongRepliesToOtherMachinesAreCompressed(t *testing.T) {
	const far, near = "192.0.2.1:1234", "[::1]:1234"
	for _, c := range []struct {
		peer, accepts string
		bytes         int
		want          bool
	}{
		{far, "gzip", 1 << 20, true}, {far, "br, gzip; q=0.5", longReply, true},
		{far, "gzip", 1000, false}, {near, "gzip", longReply, false}, {far, "", longReply, false}, {far, "gzip;q=0.0, br", longReply, false},
	} {
		request, recorder, text := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder(), strings.Repeat("x", c.bytes)
		request.RemoteAddr = c.peer
		request.Header.Set("Accept-Encoding", c.accepts)
		err := WriteJSON(&replyWriter{ResponseWriter: recorder, request: request}, text)
		body, compressed := io.Reader(recorder.Body), recorder.Header().Get("Content-Encoding") == "gzip"
		if compressed {
			body, err = gzip.NewReader(body)
			if err != nil {
				t.Fatal(err)
			}
		}
		if got, broken := io.ReadAll(body); err != nil || broken != nil || compressed != c.want || string(got) != `"`+text+"\"\n" {
			t.Errorf("%+v: compressed: %v, %d bytes, %v, %v", c, compressed, len(got), err, broken)
		}
	}
}
