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
