//go:build e2e

package e2e

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/schedule"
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
	go func() {
		for i := 0; i < 60; i++ {
			time.Sleep(time.Second)
			os.WriteFile(fmt.Sprint("/tmp/calls/m/", i, ".heap"), largeRig{T: t, node: fleet.Coordinators[0]}.get("/debug/pprof/heap"), 0o644)
		}
	}() //Z
	for i := range 48 {
		all.Go(func() {
			answer, err := c.api.Top(t.Context(), client.Question{By: "requests", K: *tiedRows, Exclude: []string{fmt.Sprint("x", i)}})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				outcomes["refused"]++
			} else {
				outcomes[string(answer.Status)]++
			}
		})
	}
	all.Wait()
	peak := fleet.Coordinators[0].Usage().PeakRSS
	t.Logf("%v in %v, with at most %d MiB", outcomes, time.Since(began).Round(time.Second), peak>>20)
	if peak > schedule.LeastMemory+schedule.LeastMemory/16 {
		t.Errorf("--memory is %d MiB", schedule.LeastMemory>>20)
	}
}
