package display

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestALinkIsNeverShownAsSeveralTimesFull(t *testing.T) {
	g := client.Group{Name: "hull", Branches: 1, Answered: 1, LinkShare: new(4.32)}
	traffic := &client.Traffic{Status: client.Exact, Group: "name", Seconds: 60, Groups: []client.Group{g}, Total: g}
	if table := (Page{Now: now}).Traffic(client.Question{}, traffic, 10); !strings.Contains(table, "over 100%  hull") || !strings.Contains(table, "only when it ends") {
		t.Errorf("the table is\n%s", table)
	}
	if row := strings.Join(TrafficRows(traffic)[1], ","); !strings.Contains(row, "4.32") {
		t.Errorf("the CSV has %s", row)
	}
}
