//go:build e2e

package e2e

import (
	"reflect"
	"testing"

	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
)

// The branch "upgraded" has errors_4xx where the coordinator has sales. It must count just as "older" does, which has neither.
func TestNewDefaultCountersDoNotShutABranchOut(t *testing.T) {
	r := newRig(t, 1, "older", "upgraded")
	c := r.coordinator(0, func(c *coordinator.Config) { c.Counters = append(item.TrafficCounters(), "sales") })
	r.branch("older", func(c *branch.Config) { c.Counters = item.TrafficCounters() }).post("key\tbytes_saved\n/a\t10\n")
	r.branch("upgraded").post("key\tbytes_saved\terrors_4xx\n/a\t10\t7\n")
	c.awaitTop("", "exact /a=20")
	c.want("by=sales&where=name=upgraded", summary(c.top("by=sales&where=name=older")))
	older := c.top("also=sales&where=name=older").Items[0].Also["sales"]
	if sales := c.top("also=sales&where=name=upgraded").Items[0].Also["sales"]; !reflect.DeepEqual(sales, older) {
		t.Errorf("its sales, which it does not count, are %+v", sales)
	}
}
