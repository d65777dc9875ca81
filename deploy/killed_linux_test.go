//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestAKillDuringADownloadLeavesTheCountersPartlyCounted(t *testing.T) {
	t.Parallel()
	for _, cache := range []string{"nginx", "squid"} {
		for _, isKilled := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, killed: %t", cache, isKilled), func(t *testing.T) {
				t.Parallel()
				s := newShop(t, cache)
				s.open()
				conn, err := net.Dial("tcp", s.address())
				s.must(err)
				defer conn.Close()
				fmt.Fprint(conn, "GET http://shop.example/film HTTP/1.0\r\n\r\n")
				_, err = io.CopyN(io.Discard, conn, takenOfFilm)
				s.must(err)
				s.awaitNoteOfRequest()
				if isKilled {
					s.kill(cache)
				} else {
					s.stop(cache)
				}
				s.start(cache)
				s.expectCounted(s.serve("after", 10))
				s.expectMarked(isKilled)
			})
		}
	}
}

// Nothing has had time to list the download.
func TestAKillJustAfterADownloadBeganLeavesTheCountersPartlyCounted(t *testing.T) {
	t.Parallel()
	for _, cache := range []string{"nginx", "squid"} {
		t.Run(cache, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, cache)
			s.open()
			s.expectCounted(s.serve("before", 10))
			if cache == "squid" {
				s.awaitVouching()
				s.awaitVouching()
			}
			conn, err := net.Dial("tcp", s.address())
			s.must(err)
			defer conn.Close()
			fmt.Fprint(conn, "GET http://shop.example/film HTTP/1.0\r\n\r\n")
			_, err = io.CopyN(io.Discard, conn, 1)
			s.must(err)
			s.kill(cache)
			s.start(cache)
			s.expectMarked(true)
		})
	}
}

func TestAKillOfSquidWithSeveralWorkersLeavesTheCountersPartlyCounted(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		return
	}
	for name, c := range map[string]struct {
		end      func(*shop)
		isMarked bool
	}{
		"stopped":        {func(s *shop) { s.start("squid") }, false},
		"killed":         {func(s *shop) { s.kill("squid"); s.start("squid") }, true},
		"workers killed": {func(s *shop) { s.killWorkers("(squid-"); s.awaitVouching() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := openSquidWithWorkers(t)
			conn, err := net.Dial("tcp", s.address())
			s.must(err)
			defer conn.Close()
			fmt.Fprint(conn, "GET http://shop.example/film HTTP/1.0\r\n\r\n")
			_, err = io.CopyN(io.Discard, conn, takenOfFilm)
			s.must(err)
			s.awaitVouching()
			c.end(s)
			s.expectCounted(s.serve("after", 10))
			s.awaitVouching()
			s.expectMarked(c.isMarked)
		})
	}
}

// Nothing starts nginx again, and the request has no reply yet.
func TestAKillOfNginxWhileARequestWaitsLeavesTheCountersPartlyCounted(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{true, false} {
		t.Run(fmt.Sprint("killed: ", isKilled), func(t *testing.T) {
			t.Parallel()
			silent, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer silent.Close()
			s := newShop(t, "nginx")
			s.changeSettings("location / {", "location /waits { proxy_pass http://"+silent.Addr().String()+"; } location / {")
			s.open()
			s.expectCounted(s.serve("before", 10))
			conn, err := net.Dial("tcp", s.address())
			s.must(err)
			defer conn.Close()
			fmt.Fprint(conn, "GET http://shop.example/waits HTTP/1.0\r\n\r\n")
			s.awaitNoteOfRequest()
			if isKilled {
				s.kill("nginx")
			} else {
				s.stop("nginx")
				s.start("nginx")
				s.expectCounted(s.serve("after", 10))
			}
			s.expectMarked(isKilled)
		})
	}
}

func (s *shop) awaitNoteOfRequest() {
	eventually(s.T, func() error {
		busy, _ := os.ReadFile(s.spool + ".busy")
		if strings.Trim(string(busy), "\x00") == "" && !strings.Contains(read(s.T, s.spool), `"due":1`) {
			return errors.New("nothing has noted the request")
		}
		return nil
	})
}

func (s *shop) expectMarked(want bool) {
	eventually(s.T, func() error {
		answer, err := s.hq.Top(s.Context(), client.Question{By: "requests", K: 10})
		if err != nil {
			return err
		} else if _, marked := answer.PartlyCounted["requests"]; marked != want {
			return fmt.Errorf("the answer is %+v", answer)
		}
		return nil
	})
}
