package display

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestTheCountOfAHolderWithAGapIsMarkedAsALowerBound(t *testing.T) {
	requests := func(n client.Count) map[string]client.Count { return map[string]client.Count{"requests": n} }
	got := Page{}.Item(client.Question{By: "requests"}, &client.ItemAnswer{
		Status: client.Incomplete, Key: "/x", Lower: requests(760),
		Holders: []client.Holder{{Branch: "a", Values: requests(40)}, {Branch: "b", Values: requests(720)}},
		Missing: []client.Missing{{Branch: "b", Reason: client.Behind, Gap: true}},
	}, "region", 10)
	if !strings.Contains(got, "≥ 720") || strings.Contains(got, "≥ 40") {
		t.Error(got)
	}
}
