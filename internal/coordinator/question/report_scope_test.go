package question

import (
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
)

func TestAReportCountsOrNamesEveryBranchThatMayBelong(t *testing.T) {
	month := totals.Period{Kind: totals.Month, Since: 1000, Until: 2000}
	stored := &totals.Record{Period: month}
	// The roster has since had its heading and a value respelt, and a value renamed.
	for name, labels := range map[string]string{"hull": `{"region":"east"}`, "york": `{"region":" north"}`, "ripon": `{"area":"north"}`} {
		stored.Entries = append(stored.Entries, totals.Entry{Branch: name, Labels: labels, Values: [item.MaxCounters]uint64{1}})
	}
	in := func(region string) map[string]string { return map[string]string{"Region": region} }
	fleet := monthsFleet{
		roster: &answer.Roster{Labels: []string{"Region"}, Entries: []answer.Entry{
			{Name: "leeds", Labels: in("North")}, {Name: "shut", Labels: in("West")}, {Name: "truro", Labels: in("West")},
		}},
		removed: []removedBranch{
			{client.RemovedBranch{Branch: "long-gone", LastSeen: time.Unix(999, 0)}, 999},
			{client.RemovedBranch{Branch: "unstored", LastSeen: time.Unix(1000, 0)}, 1000},
		},
	}
	// A ? follows a branch that is listed as missing, with none of its counts.
	for query, want := range map[string]string{
		"":                         "hull:east leeds:North ripon: truro:West unstored: york:North closed=shut",
		"region=north":             "leeds:North ripon:? unstored:? york:North removed=hull",
		"region!=north":            "hull:east ripon:? truro:West unstored:? closed=shut",
		"region=east":              "hull:east ripon:? unstored:?",
		"region=north&open=now":    "leeds:North removed=hull removed=ripon removed=unstored removed=york",
		"name=leeds&name=york":     "leeds:North york:North",
		"name=york&region=north":   "york:North",
		"region=north&region=wset": "refused",
		"region!=wset":             "refused",
	} {
		where, _ := url.ParseQuery(query)
		fleet.closed = nil
		if query == "" || query == "region!=north" {
			fleet.closed = []client.ClosedBranch{{Branch: "shut"}}
		}
		scope, err := fleet.choose(where, month, []*totals.Record{stored})
		var got []string
		for _, b := range scope.branches {
			got = append(got, b.Name+":"+b.Labels["Region"]+map[bool]string{true: "?"}[b.inDoubt])
		}
		for _, c := range scope.closed {
			got = append(got, "closed="+c.Branch)
		}
		for _, b := range scope.removed {
			got = append(got, "removed="+b.Branch)
		}
		if errors.Is(err, answer.ErrWhere) {
			got = []string{"refused"}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q: got %q, want %q", query, got, want)
		}
	}
}
