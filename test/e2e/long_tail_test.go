//go:build e2e

package e2e

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/cli/display"
)

func TestAnswersAreExactWhenTheWinnersAreOnDisk(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c, b1 := r.coordinator(0), r.branch("b1", func(config *branch.Config) { config.MemoryKeys = 8 })
	r.branch("b2").post(allCounters + "/small/7\t1000\t0\t0\t0\n")
	body := allCounters
	for i := range 200 {
		body += fmt.Sprintf("/small/%d\t%d\t0\t0\t0\n/large/%d\t%d\t0\t0\t0\n", i, i+1, i, 500+i)
	}
	b1.post(body)
	r.eventually(func() error {
		if keys := b1.gauge("treetop_store_memory_keys"); keys > 8 {
			return fmt.Errorf("memory has %v keys", keys)
		}
		return nil
	})
	b1.post(allCounters + "/small/198\t2\t0\t0\t0\n")
	c.awaitLoaded()
	c.awaitConnected("b1")
	c.awaitConnected("b2")
	for query, want := range map[string]string{
		"k=2":                  "/small/7=1008 /large/199=699",
		"k=3&prefix=/small/19": "/small/198=201 /small/199=200 /small/197=198",
		"k=2&suffix=/42":       "/large/42=542 /small/42=43",
		"k=2&depth=2":          "/large/=119900 /small/=21102",
	} {
		c.want("by=requests&"+query, "exact "+want)
	}
}

func TestATotalThatRestsOnASampleIsMarked(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b1 := r.coordinator(0), r.branch("b1", func(config *branch.Config) { config.MemoryKeys = 100_000 })
	const keys = 1_250_000
	body, all, sevens := []byte("key\trequests\n"), 0.0, 0.0
	for i := range keys {
		requests := 1 + 10_000_000/(i+1)
		body, all = fmt.Appendf(body, "/%d\t%d\n", i, requests), all+float64(requests)
		if i%10 == 7 {
			sevens += float64(requests)
		}
	}
	b1.post(string(body))
	for began := time.Now(); b1.gauge("treetop_store_memory_keys") > 100_000; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("the keys have not moved")
		}
	}
	c.awaitLoaded()
	c.awaitConnected("b1")
	for _, plan := range []string{"", "", "&plan=tput"} {
		a := c.top("by=requests&k=1&sources=name&suffix=7" + plan)
		table := display.Page{Now: time.Now()}.Top(client.Question{}, a, 10)
		if summary(a) != "exact /7=1250001" || !a.TrafficIsEstimate || math.Abs(a.AllTraffic/sevens-1) > 0.05 || strings.Count(table, "≈") < 3 || !strings.Contains(table, "estimates") {
			t.Errorf("%q: of %v it has %+v\n%s", plan, sevens, a, table)
		}
	}
	// Without a filter, and once a filter has had to read every key, the sum is exact.
	for query, want := range map[string]float64{"": all, "&contains=/1249999": 9} {
		if a := c.top("by=requests&k=5" + query); a.TrafficIsEstimate || math.Abs(a.AllTraffic/want-1) > 1e-6 {
			t.Errorf("%q: of %v it has %+v", query, want, a)
		}
	}
}
