package display

import (
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestTrafficMarksEveryRowThatLacksALoss(t *testing.T) {
	group := func(name string, requests client.Count, writtenOff int) client.Group {
		return client.Group{Name: name, Branches: 1, Answered: 1, WrittenOff: writtenOff, HitRatio: new(0.5), Counters: map[string]client.Bounds{"requests": exactly(requests)}}
	}
	traffic := &client.Traffic{Status: client.Exact, Group: "name", Groups: []client.Group{group("bath", 7, 0), group("truro", 0, 1)}, Total: group("", 7, 1)}
	traffic.WrittenOff = []client.WriteOff{{Branch: "truro", Loss: client.Loss{Until: now}}}
	table := strings.Join(strings.Fields(Page{Now: now}.Traffic(client.Question{}, traffic, 10)), " ")
	for _, want := range []string{"BRANCH 7 50.0% bath", "unknown ≈ 50.0% truro", "≥ 7 ≈ 50.0% all", "written off at"} {
		if !strings.Contains(table, want) {
			t.Errorf("%q is not in %s", want, table)
		}
	}
	if rows := TrafficRows(traffic); rows[2][1] != "" || rows[2][slices.Index(rows[0], "written_off")] != "truro" {
		t.Errorf("the CSV is %q", rows)
	}
}

// A script may read the columns by their places.
func TestTheColumnsOfLossesComeLast(t *testing.T) {
	a := &client.Answer{Status: client.Incomplete, Before: &client.Earlier{WrittenOff: []client.WriteOff{{Branch: "truro"}}}}
	rows := TopRows(a, now)
	header, row := strings.Join(rows[0], ","), strings.Join(rows[1], ",")
	if !strings.HasSuffix(header, ",before_bytes_served,late_start,written_off,removed,before_written_off,counted,closed,closed_but_counting") || !strings.HasSuffix(row, ",0,0,,,truro,,,") {
		t.Errorf("the CSV is\n%s\n%s", header, row)
	}
}
