//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// wantHistory checks bytes_saved against "exact 04T12=3 04T13≥1", where the first is the day and the hour.
func (n node) wantHistory(q client.HistoryQuestion, want string) *client.History {
	n.Helper()
	n.awaitReady()
	q.Key, q.Wait = "/a", time.Minute
	history := must(n.api.History(n.Context(), q))(n)
	got := string(history.Status)
	for _, point := range history.Points {
		sign := "≥"
		if point.Totals != nil {
			sign = "="
		}
		got += fmt.Sprint(" ", point.Since.Format("02T15"), sign, point.Lower["bytes_saved"])
	}
	if got != want {
		n.Fatalf("%+v: got %q, want %q", q, got, want)
	}
	return history
}

func TestOneKeysHistory(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	r.setHour(0)
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	c.await("a1", client.StateUp)
	c.await("b1", client.StateUp)
	for _, hour := range []int{0, 11, 12, 14} {
		r.setHour(hour)
		a.post(allCounters + fmt.Sprintf("/a\t1\t%d\t0\t0\n/b\t1\t7\t0\t0\n", 1+hour))
		if hour == 12 {
			b.send("", 0, "/a", 100)
		}
	}

	hours := c.wantHistory(client.HistoryQuestion{Points: 4}, "exact 04T23=12 05T00=113 05T01=0 05T02=15")
	for i, want := range []string{"", "bytes_missed at [b1], never at 1; misses at [b1], never at 1", "", ""} {
		wantPartly(t, hours.Points[i].Coverage, want)
	}
	if s := hours.Points[1].Snapshots["a1"]; *s.SinceSeq != 2 || s.Seq != 3 || hours.Branches != 2 {
		t.Errorf("the second hour is %+v, of %d branches", s, hours.Branches)
	}
	days := c.wantHistory(client.HistoryQuestion{Period: client.Day, Points: 3, NoSnapshots: true}, "exact 03T00=0 04T00=13 05T00=128")
	if days.Points[0].Snapshots != nil {
		t.Error("the snapshots were not left out")
	}
	c.wantHistory(client.HistoryQuestion{Period: client.Day, Points: 1, Where: []string{"region=b"}}, "exact 05T00=100")
	for period, points := range map[client.Period]int{client.Hour: 48, client.Day: 35} {
		all := must(c.api.History(t.Context(), client.HistoryQuestion{Key: "/a", Period: period, Points: points, Wait: time.Minute}))(t)
		var sum client.Count
		for _, point := range all.Points {
			sum += point.Totals["bytes_saved"]
		}
		if len(all.Points) != points || sum != 141 {
			t.Errorf("%d %ss have %d points, with %d in all", points, period, len(all.Points), sum)
		}
	}

	b.stop()
	c.await("b1", client.StateDown)
	c.wantHistory(client.HistoryQuestion{Points: 3}, "incomplete 05T00≥13 05T01≥0 05T02≥15")
	for query, want := range map[string]string{"period=week": "day or month", "points=49": "1 to 48", "period=day&points=36": "1 to 35", "last=1h": "unknown parameter", "where=region=x": "region"} {
		c.wantReply("GET", "/v1/history?key=/a&"+query, "", 400, want)
	}
}

func TestWhichBranchesCarryASelection(t *testing.T) {
	r := newRig(t, 1, "a1", "a2", "b1", "c1")
	c, branches := r.coordinator(0), map[string]node{}
	for name, value := range map[string]int{"a1": 10, "a2": 20, "b1": 25, "c1": 0} {
		branches[name] = r.branch(name)
		branches[name].post(fmt.Sprintf("key\tbytes_saved\n/v/1\t%d\n/v/%s\t%[1]d\n/other\t1000\n", value, name))
		c.await(name, client.StateUp)
	}
	want := func(query, label, want string) {
		t.Helper()
		var got []string
		for _, s := range c.top("k=1&prefix=/v/&" + query).Sources[label] {
			got = append(got, fmt.Sprintf("%s=%v(%d/%d)", s.Value, s.Traffic, s.Branches-s.Missing, s.Branches))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %q, want %q", query, got, want)
		}
	}
	// The question is first-time, familiar, and by the yardstick.
	for _, how := range []string{"", "", "&plan=tput"} {
		want("sources=region"+how, "region", "a=60(2/2) b=50(1/1) c=0(1/1)")
	}
	want("sources=region&sources=name&where=region=a", "name", "a2=40(1/1) a1=20(1/1)")
	branches["a2"].stop()
	c.await("a2", client.StateDown)
	want("sources=region", "region", "b=50(1/1) a=20(1/2) c=0(1/1)")
	c.wantReply("GET", "/v1/top?sources=town", "", 400, "labels (name, region)")
}
