//go:build e2e

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

var tiedRows = flag.Int("tied-rows", 0, "measure a coordinator's memory under questions for so many `rows` of equal counts, such as 150")

// Where all counts are equal, a plan is small until its last round, which lists everything.
func TestManyQuestionsAboutEqualCountsKeepToTheMemory(t *testing.T) {
	if *tiedRows == 0 {
		t.Skip("it needs -tied-rows, and a build without the race detector")
	}
	fleet := launchtest.Start(t, launch.Spec{Branches: 6, Links: launch.NoLinks, CoordinatorArgs: []string{fmt.Sprint("--memory=", schedule.LeastMemory>>20)}})
	r := &rig{T: t}
	c := node{rig: r, url: fleet.CoordinatorURLs[0], api: must(fleet.Client())(t)}
	defer c.api.Close()
	var body strings.Builder
	body.WriteString("key\trequests\n")
	for i := range 120_000 {
		fmt.Fprintf(&body, "/video/%d.mp4\t7\n", i)
	}
	for _, b := range fleet.Branches {
		node{rig: r, url: b.URL}.post(body.String())
	}
	c.awaitReady()
	var all sync.WaitGroup
	var mu sync.Mutex
	outcomes, began := map[string]int{}, time.Now()
	for i := range 48 {
		all.Go(func() {
			// Each asker has an address of its own.
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i))}}
			asker := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
			reply := must(asker.Get(fmt.Sprintf("%s/v1/top?by=requests&k=%d&exclude=x%d", c.url, *tiedRows, i)))(t)
			defer reply.Body.Close()
			var answer client.Answer
			_ = json.NewDecoder(reply.Body).Decode(&answer) // a refusal has no status
			outcome := fmt.Sprint(reply.StatusCode, " ", answer.Status)
			if len(answer.Missing) > 0 {
				outcome += " " + answer.Missing[0].Why()
			}
			mu.Lock()
			defer mu.Unlock()
			outcomes[outcome]++
		})
	}
	all.Wait()
	peak := fleet.Coordinators[0].Usage().PeakRSS
	t.Logf("%v in %v, with at most %d MiB", outcomes, time.Since(began).Round(time.Second), peak>>20)
	if peak > schedule.LeastMemory+schedule.LeastMemory/16 {
		t.Errorf("--memory is %d MiB", schedule.LeastMemory>>20)
	}
}
