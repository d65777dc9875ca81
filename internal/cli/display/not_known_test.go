package display

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestAnItemsRegionsAreLowerBoundsWhileABranchIsMissing(t *testing.T) {
	values := map[string]client.Count{"requests": 9}
	a := &client.ItemAnswer{Status: client.Incomplete, Key: "/a", Lower: values, Missing: []client.Missing{{Branch: "york", Reason: client.Behind}},
		Holders: []client.Holder{{Branch: "leeds", Labels: map[string]string{"region": "north"}, Values: values}}}
	page := strings.Join(strings.Fields(Page{Now: now}.Item(client.Question{By: "requests"}, a, "region", 10)), " ")
	for _, want := range []string{"REGION ≥ 9 ≈ 100.00% north", "BRANCH 9 ≈ 100.00% leeds", shareNote} {
		if !strings.Contains(page, want) {
			t.Errorf("%q is not in %s", want, page)
		}
	}
}

func TestAShareOfAPartlyCountedCounterIsMarked(t *testing.T) {
	a := &client.Answer{Status: client.Exact, By: "misses", K: 1, Branches: 2, AllTraffic: 100, Items: []client.Item{{Rank: 1, Key: "/a", Lower: 70}}}
	a.PartlyCounted = map[string]client.PartialCount{"misses": {Branches: 1, Never: 1}}
	if table := strings.Join(strings.Fields(Page{Now: now}.Top(client.Question{}, a, 1)), " "); !strings.Contains(table, "≥ 70 ≈ 70.00% /a") {
		t.Error(table)
	}
}
