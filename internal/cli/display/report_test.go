package display

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func exactly(n client.Count) client.Bounds { return client.Bounds{Lower: n, Upper: &n} }

func wantParts(t *testing.T, page string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(strings.Join(strings.Fields(page), " "), part) {
			t.Errorf("%q is not in:\n%s", part, page)
		}
	}
}

func TestAReportMarksWhatIsStoredOrMissing(t *testing.T) {
	row := func(name string, branches, stored, missing int, n client.Count) client.ReportRow {
		return client.ReportRow{Name: name, Branches: branches, Stored: stored, Missing: missing, Counts: map[string]client.Count{"requests": n}}
	}
	r := &client.Report{
		Status: client.Incomplete, Month: "2026-12", Zone: "UTC", Counters: []string{"requests"}, Total: row("", 3, 1, 1, 50),
		Branches: []client.ReportRow{row("a", 1, 0, 0, 30), row("b", 1, 1, 0, 20), row("c", 1, 0, 1, 0)},
		Top:      client.ReportTop{Status: client.Incomplete, By: "requests", Objects: []client.ReportObject{{Key: "=\u202e", Value: 7, Stored: true}}},
		Missing:  []client.Missing{{Branch: "c", Reason: client.Unreachable}},
		Before:   &client.Report{Month: "2025-12", Counters: []string{"requests"}, Total: row("", 1, 0, 0, 10), Branches: []client.ReportRow{row("a", 1, 0, 0, 10)}},
	}
	wantParts(t, Page{}.Report(nil, r, 10), "INCOMPLETE: Report for 2026-12", "≥ 50 - - 10 ≈ +400% all (3 branches, 1 stored, 1 incomplete)",
		"30 - - 10 +200% a", "20 - - unknown unknown b (stored)", "unknown - - unknown unknown c (incomplete)", `1 ≥ 7 stored =\u202e`, "EXACT: 2025-12")
	var csv strings.Builder
	if err := CSV(&csv, r.Rows()); err != nil {
		t.Fatal(err)
	}
	wantParts(t, csv.String(), "2026-12,branch,b,,stored,20,", "2026-12,branch,c,,incomplete,,", `2026-12,object,'=\u202e,,incomplete,7,`, "2025-12,branch,a,,exact,10,")
}

func TestTheFleetIsComparedWithTheFleetAndNotWithAGroupThatHasNoName(t *testing.T) {
	month := func(each client.Count) *client.Report {
		row := func(name string, n int) client.ReportRow {
			return client.ReportRow{Name: name, Branches: n, Counts: map[string]client.Count{"requests": each * client.Count(n)}}
		}
		return &client.Report{Counters: []string{"requests"}, Top: client.ReportTop{By: "requests"}, Total: row("", 3), Groups: []client.ReportRow{row("north", 2), row("", 1)}}
	}
	r := month(260)
	r.Before = month(250)
	wantParts(t, Page{}.Report(nil, r, 10), "260 - - 250 +4% (none) (1 branch)", "780 - - 750 +4% all (3 branches)")
	wantParts(t, Page{}.Report(nil, r, 1), "780 - - 750 +4% all (3 branches) These are the first 1 of 2")
}

func TestTrafficComparesRatesOnlyWhereBothWindowsAreWhole(t *testing.T) {
	group := func(name string, lateStart int, n client.Count) client.Group {
		return client.Group{Name: name, Branches: 1, Answered: 1, LateStart: lateStart, Counters: map[string]client.Bounds{"requests": exactly(n)}}
	}
	window := func(day int, seconds float64, groups ...client.Group) *client.Traffic {
		since := time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)
		return &client.Traffic{Status: client.Exact, Group: "name", Groups: groups, Total: groups[1], Seconds: seconds, Since: &since, Until: &since}
	}
	traffic := window(2, 100, group("a", 0, 30), group("b", 0, 30))
	traffic.Before = window(1, 200, group("a", 0, 30), group("b", 1, 5))
	wantParts(t, Page{}.Traffic(client.Question{}, traffic, 10), "30 a 30 before +100% change 30 b 5 before unknown change")
	if rows := TrafficRows(traffic); len(rows) != 5 || len(rows[4]) != len(rows[0]) || !strings.Contains(strings.Join(rows[4], ","), "b,5,") {
		t.Errorf("got %q", rows)
	}
}
