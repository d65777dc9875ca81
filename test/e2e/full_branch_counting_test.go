//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// "What a web client puts in its request can no longer stop the shipper from reading a log."
// A client has been served /?1, /?2 and so on, as many as a branch keeps. That takes the branch 1.2 GB.
// The requests of the shop's real customers, for an object that the branch already has, must still be counted.
//
//test:heavy
func TestAFloodOfDistinctURLsDoesNotStopAllCounting(t *testing.T) {
	t.Parallel()
	const keyLimit = 20_000_000
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Coordinators: 1, Links: launch.NoLinks, BranchArgs: []string{fmt.Sprint("--key-limit=", keyLimit)}, Env: []string{"GOMAXPROCS=2"}})
	shop := fleet.Branches[0]
	post := func(body []byte) {
		t.Helper()
		for range 600 {
			reply := must(http.Post(shop.URL+"/v1/updates", "text/tab-separated-values", bytes.NewReader(body)))(t)
			reply.Body.Close()
			if reply.StatusCode != http.StatusTooManyRequests {
				return // it may refuse the flood itself
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	post([]byte("key\trequests\n/logo.png\t1\n"))
	const perBatch = 1_000_000
	for first := 1; first < keyLimit; first += perBatch {
		body := []byte("key\trequests\n")
		for i := first; i < min(first+perBatch, keyLimit); i++ {
			body = append(body, '/', '?', byte('0'+i>>24), byte('0'+i>>18&63), byte('0'+i>>12&63), byte('0'+i>>6&63), byte('0'+i&63), '\t', '1', '\n')
		}
		post(body)
	}

	line := func(path string) string {
		return `::1 - - [05/Jan/2027:10:00:00 +0000] "GET ` + path + ` HTTP/1.1" 200 10 "-" "curl" HIT` + "\n"
	}
	log := filepath.Join(t.TempDir(), "access.log")
	must(0, os.WriteFile(log, []byte(line("/?one-more")+strings.Repeat(line("/logo.png"), 100)), 0o600))(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	said, _ := exec.CommandContext(ctx, fleet.Binary, "ship", "--once", "--data", t.TempDir(), "--server", shop.URL, log).CombinedOutput()

	hq := must(fleet.Client())(t)
	defer hq.Close()
	answer := must(hq.Item(t.Context(), "/logo.png", client.Question{Wait: time.Minute}))(t)
	if got := answer.Lower["requests"]; got != 101 {
		t.Errorf("/logo.png was asked for 101 times, and an answer that is %s has %d. The shipper said:\n%s", answer.Status, got, said)
	}
}
