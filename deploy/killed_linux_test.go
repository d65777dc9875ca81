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
				eventually(t, func() error {
					busy, _ := os.ReadFile(s.spool + ".busy")
					if strings.Trim(string(busy), "\x00") == "" && !strings.Contains(read(t, s.spool), `"due":1`) {
						return errors.New("nothing has noted the download")
					}
					return nil
				})
				if isKilled {
					s.kill(cache)
				} else {
					s.stop(cache)
				}
				s.start(cache)
				s.expectCounted(s.serve("after", 10))
				eventually(t, func() error {
					answer, err := s.hq.Top(t.Context(), client.Question{By: "requests", K: 10})
					if err != nil {
						return err
					} else if _, marked := answer.PartlyCounted["requests"]; marked != isKilled {
						return fmt.Errorf("the answer is %+v", answer)
					}
					return nil
				})
			})
		}
	}
}
