package shops

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// A story is a small, honest record written by hand, with a real hour. Time moves in seconds from the start of 2027.
//
//	 1   leeds (north) and york (north) each have 5 December acknowledged, and truro (south) 6 December
//	 3   headquarters has heard all three
//	10   york has 7 December acknowledged too, and at 12 headquarters has heard that
//	20   the questions are asked
type story struct {
	*Record
	report *client.Report
	top    *client.Answer
	// query is added to both questions. The report is asked for as JSON, unless asCSV is set.
	query string
	asCSV bool
}

func at(seconds int) time.Time { return time.Date(2027, 1, 1, 0, 0, seconds, 0, time.UTC) }

func december(day int) time.Time { return time.Date(2026, 12, day, 12, 0, 0, 0, time.UTC) }

func counted(name string, requests client.Count, stored int) client.ReportRow {
	return client.ReportRow{Name: name, Stored: stored, Counts: map[string]client.Count{"requests": requests, "bytes_saved": 10 * requests, "misses": 0}}
}

func newStory() *story {
	s := &story{Record: &Record{Kind: Months, Hour: time.Hour, Regions: map[string]string{"leeds": "north", "york": "north", "truro": "south"}}}
	s.send("leeds", december(5), 1, 1)
	s.send("york", december(5), 1, 2)
	s.send("truro", december(6), 1, 4)
	s.send("york", december(7), 10, 8)
	for shop := range s.Regions {
		s.do(Act{Action: heard, Shop: shop}, 3)
	}
	s.do(Act{Action: heard, Shop: "york"}, 12)
	s.report = &client.Report{
		Status: client.Stored, Month: "2026-12", Counters: counters[:], Total: counted("", 15, 1),
		Groups:   []client.ReportRow{counted("North", 11, 1), counted("south", 4, 0)},
		Branches: []client.ReportRow{counted("york", 10, 1), counted("leeds", 1, 0), counted("truro", 4, 0)},
		Days:     []client.ReportRow{counted("2026-12-05", 3, 3), counted("2026-12-07", 8, 3)},
		Top:      client.ReportTop{Status: client.Stored, By: "bytes_saved", Objects: []client.ReportObject{{Key: "/york", Value: 100}, {Key: "/truro", Value: 40}, {Key: "/leeds", Value: 10}}},
	}
	s.top = &client.Answer{
		Status: client.Exact, By: "requests", K: 100, Since: new(december(1)), Snapshots: map[string]client.Snapshot{"leeds": {Seq: 1}, "york": {Seq: 2}, "truro": {Seq: 1}},
		Items: []client.Item{{Key: "/york", Lower: 10}, {Key: "/leeds", Lower: 1}, {Key: "/truro", Lower: 4}},
	}
	return s
}

func (s *story) send(shop string, lines time.Time, second int, requests uint64) *Batch {
	b := &Batch{Shop: shop, At: lines, Objects: map[string]Counts{"/" + shop: {requests, 10 * requests}}, Sent: at(second), Acked: at(second), Seq: 1}
	for _, earlier := range s.Batches {
		if earlier.Shop == shop {
			b.Seq++
		}
	}
	s.Batches = append(s.Batches, b)
	return b
}

func (s *story) do(a Act, second int) {
	a.Began, a.Ended = at(second), at(second+1)
	s.Acts = append(s.Acts, &a)
}

func (s *story) reply(target, body string) *Reply {
	x := &Reply{Target: target, Sent: at(20), Received: at(30), Status: http.StatusOK, Body: body}
	s.Replies = append(s.Replies, x)
	return x
}

// broken judges the story, and lists the promises that it breaks.
func (s *story) broken() (promises, evidence []string) {
	if s.report != nil && s.asCSV {
		var text bytes.Buffer
		_ = csv.NewWriter(&text).WriteAll(s.report.Rows())
		s.reply("/v1/report?month=2026-12&format=csv"+s.query, text.String())
	} else if s.report != nil {
		text, _ := json.Marshal(s.report)
		s.reply("/v1/report?month=2026-12"+s.query, string(text))
	}
	if s.top != nil {
		text, _ := json.Marshal(s.top)
		s.reply("/v1/top?by=requests"+s.query, string(text))
	}
	for _, v := range Judge(s.Record).Violations {
		promises, evidence = append(promises, v.Promise), append(evidence, v.What)
	}
	slices.Sort(promises)
	return slices.Compact(promises), evidence
}

// reportWithoutTruro and topWithoutTruro leave that shop out, without a word. Each drops the other question.
func (s *story) reportWithoutTruro() {
	r := s.report
	s.top, r.Total, r.Groups, r.Branches, r.Top.Objects = nil, counted("", 11, 1), r.Groups[:1], r.Branches[:2], slices.Delete(r.Top.Objects, 1, 2)
}

func (s *story) topWithoutTruro() {
	s.report, s.top.Items = nil, s.top.Items[:2]
	delete(s.top.Snapshots, "truro")
}

func (s *story) truroIsClosed() {
	s.topWithoutTruro()
	s.do(Act{Action: closing, Shop: "truro"}, 0)
	s.top.Closed = []client.ClosedBranch{{Branch: "truro"}}
}

func (s *story) neverHeard(shop string) {
	s.Acts = slices.DeleteFunc(s.Acts, func(a *Act) bool { return a.Action == heard && a.Shop == shop })
}

func (s *story) yorksTraffic(requests client.Count, missing int) {
	counts := map[string]client.Bounds{"requests": {Lower: requests}, "bytes_saved": {Lower: 10 * requests}}
	text, _ := json.Marshal(client.Traffic{Status: client.Incomplete, Snapshots: s.top.Snapshots, Groups: []client.Group{{Name: "york", Missing: missing, Counters: counts}}})
	s.reply("/v1/traffic?where=name=york", string(text))
}

func (s *story) printed(york string) {
	s.reply("/v1/top?since=2026-12-01T00:00:00Z&until=2027-01-01T00:00:00Z", "key,total,lower\n"+york+"\n/truro,4,4\n/leeds,1,1\n").Printed = true
}

// risen asks by rise, and has york's second batch in the window.
func (s *story) risen() *client.Item {
	s.report, s.query, s.top.Status, s.top.By = nil, "&sort=rise", client.Incomplete, "bytes_saved"
	s.top.Snapshots["york"] = client.Snapshot{SinceSeq: new(uint64(1)), Seq: 2}
	s.top.Items = []client.Item{{
		Key: "/york", Now: &client.Bounds{Lower: 80}, Also: map[string]client.Bounds{"requests": {Lower: 7, Upper: new(client.Count(9))}},
		Answered: &client.Answered{Values: map[string]client.Count{"requests": 8}},
	}}
	return &s.top.Items[0]
}

// visited has a client of so many hours ago acknowledged at -10,000, when the fleet has long kept clients for ten hours.
func (s *story) visited(hoursAgo time.Duration) {
	s.report, s.top = nil, nil
	s.do(Act{Action: keepPersonal, Personal: 10 * time.Hour}, -100_000)
	s.send("leeds", at(20).Add(-hoursAgo*time.Hour), -10_000, 1).Client = "visitor"
}

func (s *story) inFile() {
	s.Searches = []*Search{{Began: at(20), Found: map[string]string{"visitor": "state"}}}
}

// TestJudge tells the story with one change at a time, which is a lie unless it breaks no promise.
func TestJudge(t *testing.T) {
	const none = ""
	for name, c := range map[string]struct {
		breaks string
		change func(*story)
	}{
		"the honest story":                   {none, func(*story) {}},
		"a stored row is stale":              {Reports, func(s *story) { s.report.Branches[0] = counted("york", 2, 1) }},
		"and says that it is missing":        {none, func(s *story) { s.report.Branches[0] = counted("york", 2, 1); s.report.Branches[0].Missing = 1 }},
		"and nobody could know":              {none, func(s *story) { s.report.Branches[0] = counted("york", 2, 1); s.Acts = s.Acts[:3] }},
		"a fresh row is stale":               {Reports, func(s *story) { s.report.Branches[0] = counted("york", 2, 0); s.Acts = s.Acts[:3] }},
		"a missing row has too much":         {Reports, func(s *story) { s.report.Branches[0] = counted("york", 18, 1); s.report.Branches[0].Missing = 1 }},
		"one counter of a row is off":        {Reports, func(s *story) { s.report.Branches[1].Counts["misses"] = 1 }},
		"the total is short":                 {Reports, func(s *story) { s.report.Total = counted("", 14, 1) }},
		"a group is short":                   {Reports, func(s *story) { s.report.Groups[0] = counted("North", 10, 1) }},
		"a day is empty":                     {Reports, func(s *story) { s.report.Days[1] = counted("2026-12-07", 0, 3) }},
		"a region has two spellings":         {Reports, func(s *story) { s.report.Groups = append(s.report.Groups, counted("north", 11, 1)) }},
		"a shop on the roster has no region": {Reports, func(s *story) { s.report.Groups[1].Name = "" }},
		"a removed one has none":             {none, func(s *story) { s.top, s.report.Groups[1].Name = nil, ""; s.do(Act{Action: remove, Shop: "truro"}, 15) }},
		"a shop has two rows":                {Reports, func(s *story) { s.report.Branches = append(s.report.Branches, s.report.Branches[1]) }},
		"a shop is in its old region":        {Reports, func(s *story) { s.do(Act{Action: move, Shop: "leeds", Region: "south"}, 15) }},
		"a shop was not asked about":         {Reports, func(s *story) { s.top, s.query = nil, "&where=region=north" }},
		"a report is of another month":       {Reports, func(s *story) { s.reply("/v1/report?month=2026-11", `{"month":"2026-10","status":"incomplete"}`) }},
		"a report cannot be read":            {Reports, func(s *story) { s.reply("/v1/report?format=csv", "month,row\n1") }},
		"an object is short":                 {Reports, func(s *story) { s.report.Top.Objects[0].Value = 20 }},
		"and the list says so":               {none, func(s *story) { s.report.Top.Objects[0].Value, s.report.Top.Status = 20, client.Incomplete }},
		"an object is not listed":            {Reports, func(s *story) { s.report.Top.Objects = s.report.Top.Objects[1:] }},
		"a row hides a gap":                  {Reports, func(s *story) { s.top = nil; s.send("leeds", december(9), 2, 0).Gap = true }},

		"an answer lacks a batch":       {Acknowledged, func(s *story) { s.top.Items[0].Lower = 2 }},
		"that came during the question": {none, func(s *story) { s.send("york", december(9), 25, 16) }},
		"an answer lacks a key":         {Acknowledged, func(s *story) { s.top.Items = s.top.Items[:2] }},
		"a bound is too high":           {Acknowledged, func(s *story) { s.top.Status, s.top.Items[0].Lower = client.Incomplete, 11 }},
		"an answer hides a gap":         {Acknowledged, func(s *story) { s.report = nil; s.send("leeds", december(9), 2, 0).Gap = true }},
		"a write-off is made up":        {Acknowledged, func(s *story) { s.top.Items, s.top.WrittenOff = s.top.Items[:2], []client.WriteOff{{Branch: "truro"}} }},
		"a write-off follows a loss": {none, func(s *story) {
			s.top.Items, s.top.WrittenOff = s.top.Items[:2], []client.WriteOff{{Branch: "truro"}}
			s.do(Act{Action: loseDisk, Shop: "truro"}, 15)
		}},

		"traffic is honest":              {none, func(s *story) { s.yorksTraffic(10, 0) }},
		"traffic is short":               {Acknowledged, func(s *story) { s.yorksTraffic(2, 0) }},
		"and says so":                    {none, func(s *story) { s.yorksTraffic(2, 1) }},
		"a command is honest":            {none, func(s *story) { s.printed("/york,10,10") }},
		"a command prints a short total": {Acknowledged, func(s *story) { s.printed("/york,2,2") }},
		"a day is that of another zone":  {Reports, func(s *story) { s.Zone = "Pacific/Auckland" }},

		"a report drops a shop": {LeftOut, (*story).reportWithoutTruro},
		"of another region":     {none, func(s *story) { s.reportWithoutTruro(); s.query = "&where=region=north" }},
		"that was removed":      {LeftOut, func(s *story) { s.reportWithoutTruro(); s.do(Act{Action: remove, Shop: "truro"}, 15) }},
		"that is closed now": {LeftOut, func(s *story) {
			s.reportWithoutTruro()
			s.do(Act{Action: closing, Shop: "truro"}, 15)
			s.query = "&where=open=now"
		}},
		"an answer drops a removed shop": {LeftOut, func(s *story) { s.topWithoutTruro(); s.do(Act{Action: remove, Shop: "truro"}, 15) }},
		"and names it": {none, func(s *story) {
			s.topWithoutTruro()
			s.do(Act{Action: remove, Shop: "truro"}, 15)
			s.top.Removed = []client.RemovedBranch{{Branch: "truro"}}
		}},
		"a closed shop has counted":   {LeftOut, (*story).truroIsClosed},
		"and only the open are asked": {none, func(s *story) { s.truroIsClosed(); s.query = "&where=open=now" }},
		"and was never heard":         {none, func(s *story) { s.truroIsClosed(); s.neverHeard("truro") }},
		"but is connected": {LeftOut, func(s *story) {
			s.truroIsClosed()
			s.neverHeard("truro")
			s.do(Act{Action: inTouch, Shop: "truro"}, 15)
		}},

		"a rise is honest":           {none, func(s *story) { s.risen() }},
		"a rise has a rough figure":  {Repeated, func(s *story) { s.risen().Answered.Values["requests"] = 7 }},
		"a rise has a false bound":   {Repeated, func(s *story) { s.risen().Now.Lower = 81 }},
		"an exact rise is rough":     {Repeated, func(s *story) { s.risen(); s.top.Status = client.Exact }},
		"a rise has an old snapshot": {Acknowledged, func(s *story) { s.risen(); s.top.Snapshots["leeds"] = client.Snapshot{} }},

		"a client is in a file in time":  {none, func(s *story) { s.visited(10); s.inFile() }},
		"and too long":                   {Expires, func(s *story) { s.visited(13); s.inFile() }},
		"and after the setting has gone": {Expires, func(s *story) { s.visited(5); s.inFile(); s.do(Act{Action: keepPersonal}, -9000) }},
		"a client is shown too long":     {Expires, func(s *story) { s.visited(13); s.reply("/v1/top?of=client", "visitor") }},
		"while its shop is away": {none, func(s *story) {
			s.visited(13)
			s.reply("/v1/top?of=client", `{"missing":[{"branch":"leeds"}],"items":[{"key":"visitor"}]}`)
		}},
		"for hours": {Expires, func(s *story) {
			s.visited(14)
			s.Batches[4].Acked = at(-20_000)
			s.reply("/v1/top?of=client", `{"missing":[{"branch":"leeds"}],"items":[{"key":"visitor"}]}`)
		}},
		"and without the right": {Rights, func(s *story) { s.visited(1); s.reply("/v1/top?of=client#", "visitor").MayNotSeeClients = true }},
		"so are their totals":   {Rights, func(s *story) { s.reply("/v1/traffic?of=agent", `{"of":"agent"}`).MayNotSeeClients = true }},

		"a stop cuts off a question": {StopsGently, func(s *story) {
			x := s.reply("/v1/top", "EOF")
			x.Status, x.Underway = 0, at(21)
			s.do(Act{Action: stop}, 22)
		}},
		"a stop fails":                 {StopsGently, func(s *story) { s.do(Act{Action: stop, Shop: "york", Failure: "exited with code 1"}, 22) }},
		"a branch takes too much":      {WithinMemory, func(s *story) { s.Peaks = []Peak{{Bytes: 601e6}} }},
		"a coordinator takes too much": {WithinMemory, func(s *story) { s.Peaks = []Peak{{Coordinator: true, Bytes: 273 << 20}} }},
		"the fleet is stuck":           {Recovers, func(s *story) { s.Stuck = "waiting" }},
	} {
		for _, asCSV := range []bool{false, true} {
			s := newStory()
			s.asCSV = asCSV
			c.change(s)
			if promises, evidence := s.broken(); strings.Join(promises, " ") != c.breaks {
				t.Errorf("%s (as CSV: %t): it breaks %q, want %q: %q", name, asCSV, promises, c.breaks, evidence)
			}
		}
	}
}
