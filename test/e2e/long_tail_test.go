//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/branch"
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

// With over a million keys on disk, a filter's sum is right, or else the answer says that it may not be.
func TestASumThatRestsOnASampleIsMarked(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b1 := r.coordinator(0), r.branch("b1", func(config *branch.Config) { config.MemoryKeys = 100_000 })
	const keys, each = 1_200_000, 100_000
	for first := 0; first < keys; first += each {
		body := []byte("key\trequests\n")
		for i := first; i < first+each; i++ {
			body = fmt.Appendf(body, "/%d.\t1\n", i)
		}
		r.eventually(func() error { // it refuses batches while too many keys wait to move
			if status, text := b1.do("POST", fmt.Sprint("/v1/updates?producer=p&batch=", first/each+1), string(body)); status != 200 {
				return fmt.Errorf("%d %s", status, text)
			}
			return nil
		})
	}
	r.eventually(func() error {
		if left := b1.gauge("treetop_store_memory_keys"); left > 100_000 {
			return fmt.Errorf("memory has %v keys", left)
		}
		return nil
	})
	c.awaitLoaded()
	c.awaitConnected("b1")
	for query, want := range map[string]struct {
		traffic   float64
		estimated bool
	}{
		"prefix=/77777":                {11, false},
		"contains=/77777&depth=2":      {11, false},
		"contains=/123456.&exclude=/a": {1, true}, // it has had to read every key, so it needs no sample
	} {
		if a := c.top("by=requests&k=20&" + query); a.AllTraffic != want.traffic || a.TrafficEstimated != want.estimated {
			t.Errorf("%s: the traffic is %v, and estimated is %v; want %+v", query, a.AllTraffic, a.TrafficEstimated, want)
		}
	}
}
