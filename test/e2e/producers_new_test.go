//go:build e2e

package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// A branch "refuses new ones" before it has more producers than a coordinator will take. That must also hold
// if they all send at once, or open with a gap: producers are remembered for good, so nothing could cure the branch.
func TestNewProducersCannotPutABranchOutOfEveryAnswer(t *testing.T) {
	const producers, body = 200, "key\trequests\n/other\t1\n"
	path := func(i, batch int) string {
		return fmt.Sprintf("/v1/updates?producer=%s%d&batch=%d", url.QueryEscape(strings.Repeat("é", 120)), i, batch)
	}
	ways := map[string]func(b node){
		"at once": func(b node) {
			var finish []func()
			for i := range producers {
				conn := must(net.Dial("tcp", strings.TrimPrefix(b.url, "http://")))(b)
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: text/tab-separated-values\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
					path(i, 1), conn.RemoteAddr(), len(body))
				replies := bufio.NewReader(conn)
				if must(http.ReadResponse(replies, nil))(b).StatusCode == http.StatusContinue {
					finish = append(finish, func() {
						fmt.Fprint(conn, body)
						must(http.ReadResponse(replies, nil))(b)
					})
				}
			}
			for _, f := range finish {
				f()
			}
		},
		"after a gap": func(b node) {
			for _, batch := range []int{2, 1} {
				for i := range producers {
					b.do("POST", path(i, batch), body)
				}
			}
		},
	}
	for name, crowd := range ways {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			b := r.branch("b1")
			b.send("shipper", 1, "/a", 7)
			crowd(b)
			c := r.coordinator(0)
			var answer *client.Answer
			for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				// A branch that is behind can be cured, by accepting its loss.
				answer = c.top("")
				if summary(answer) == "exact /a=7" || summary(answer) == "incomplete b1:behind" {
					return
				}
			}
			t.Errorf("got %q: %+v", summary(answer), answer.Missing)
		})
	}
}
