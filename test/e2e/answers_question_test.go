//go:build e2e

package e2e

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

func TestQuestionsOverAFleet(t *testing.T) {
	r := newRig(t, 1, "n1", "n2", "s1")
	c := r.coordinator(0)
	branches := map[string]node{"n1": r.branch("n1"), "n2": r.branch("n2"), "s1": r.branch("s1")}
	for name := range branches {
		c.await(name, client.StateUp)
	}
	c.want("", "exact")
	branches["n1"].send("p", 1, "/img/a", 5)
	branches["n2"].send("p", 1, "/img/a", 6)
	branches["n2"].send("p", 2, "/css/b", 9)
	branches["s1"].send("", 0, "/css/b", 30)

	answer := c.want("", "exact /css/b=39 /img/a=11")
	c.want("k=1", "exact /css/b=39")
	c.want("by=requests", "exact /css/b=2 /img/a=2")
	c.want("prefix=/img/", "exact /img/a=11")
	c.want("where=region=n", "exact /img/a=11 /css/b=9")
	c.want("where=name=n1&where=name=s1&where=region=n", "exact /img/a=5")
	c.want("plan=tput&alpha=0.8", "exact /css/b=39 /img/a=11")
	snapshot := answer.Snapshots["n2"]
	branches["n2"].wantReply("POST", "/v1/updates?producer=p&batch=1", "key\trequests\tbytes_saved\n/img/a\t1\t6\n", 200, fmt.Sprintf(`{"epoch":%q,"seq":%d,`, snapshot.Epoch, snapshot.Seq))

	item := must(c.api.Item(t.Context(), "/css/b", client.Question{Wait: time.Minute}))(t)
	if item.Totals["bytes_saved"] != 39 || item.Totals["requests"] != 2 || len(item.Holders) != 2 {
		t.Errorf("got %+v", item)
	}
	c.wantReply("GET", "/v1/fleet", "", 200, `"labels":{"region":["n","s"]}`)
	c.wantReply("GET", "/metrics", "", 200, `treetop_branches{state="up"} 3`)
	c.wantReply("GET", "/", "", 200, "<title>")

	branches["s1"].stop()
	if b := c.await("s1", client.StateDown); b.LastContact == nil || b.Seq != 1 || b.Version != "test" {
		t.Errorf("a branch that has stopped is described as %+v", b)
	}
	c.want("where=region=n", "exact /img/a=11 /css/b=9")
	if got := summary(must(c.api.Top(t.Context(), client.Question{Where: []string{"name=s1"}}))(t)); got != "incomplete s1:unreachable" {
		t.Errorf("got %q", got)
	}
	r.branch("s1")
	c.await("s1", client.StateUp)
	if again := c.want("", "exact /css/b=39 /img/a=11"); again.Snapshots["s1"].Epoch == answer.Snapshots["s1"].Epoch {
		t.Error("a restart kept the epoch")
	}
}

func TestBadQuestionsSayWhatToChange(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.clock.Store(noon.Unix())
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitReady()
	for path, want := range map[string]string{
		"/v1/top?k=0":      "from 1 to 10000",
		"/v1/top?k=10001":  "from 1 to 10000",
		"/v1/top?by=hits":  "requests, bytes_saved",
		"/v1/top?prefx=/a": "unknown parameter",
		"/v1/top?prefix=" + strings.Repeat("a", 2049): "at most 2048",
		"/v1/top?where=region":                        "LABEL=VALUE",
		"/v1/top?where=city=x":                        "it has name, region",
		"/v1/top?where=region=x":                      "no branch",
		"/v1/top?wait=30":                             "such as 30s",
		"/v1/top?max_age=-1s":                         "such as 30s",
		"/v1/top?plan=fast":                           "adaptive or tput",
		"/v1/top?alpha=NaN":                           "above 0",
		"/v1/top?tag=%1b":                             "control characters",
		"/v1/top?since=2027-01-04T09:30:00Z":          "2027-01-04T09:00:00Z or 2027-01-04T10:00:00Z",
		"/v1/top?since=2027-01-04T09:00:00.5Z":        "whole hour",
		"/v1/top?until=2027-01-04T11:32:00Z":          "2027-01-04T11:30:00Z or 2027-01-04T11:35:00Z; or add widen=true",
		"/v1/top?since=2027-01-04T09:55:00Z":          "within the last two on a multiple of 5m0s",
		"/v1/top?last=15":                             "such as 30s",
		"/v1/top?depth=0":                             "from 1 to 16",
		"/v1/top?depth=17":                            "from 1 to 16",
		"/v1/top?contains=":                           "not empty",
		"/v1/top?exclude=a%00b":                       "no control characters",
		"/v1/top?" + strings.Repeat("suffix=a&", 17):  "may have 16 texts",
		"/v1/top?last=0s":                             "more than 0",
		"/v1/top?last=5m&since=2027-01-04T09:00:00Z":  "not both",
		"/v1/top?last=5m&until=2027-01-04T09:00:00Z":  "last counts back from now",
		"/v1/top?widen=yes":                           "true or false",
		"/v1/top?widen=true&since=2027-01-04T09:20:00Z&until=2027-01-04T09:10:00Z": "after since",
		"/v1/top?since=2027-01-04T13:00:00Z":                                       "in the future",
		"/v1/top?since=2027-01-04T09:00:00Z&until=2027-01-04T09:00:00Z":            "after since",
		"/v1/item":              "1 to 2048 bytes",
		"/v1/item?key=/a&k=3":   "unknown parameter",
		"/v1/branches?state=up": "takes none",
	} {
		c.wantReply("GET", path, "", 400, want)
	}
}

var noon = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

// window returns the parameters for a window in hours from noon. An end past 99 is open.
func window(since, until int) string {
	at := func(hour int) string {
		return url.QueryEscape(noon.Add(time.Duration(hour) * time.Hour).Format(time.RFC3339))
	}
	if until > 99 {
		return "since=" + at(since)
	}
	return "since=" + at(since) + "&until=" + at(until)
}

// setHour sets every clock to half past an hour, counted from noon.
func (r *rig) setHour(hour int) { r.clock.Store(noon.Unix() + int64(hour)*3600 + 1800) }

func TestWindows(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setHour(0)
	c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	for hour, key := range []string{"/a", "/b", "/a"} {
		r.setHour(hour)
		b1.send("p", hour+1, key, 10<<hour)
		b2.send("p", hour+1, key, 1<<hour)
	}
	c.want("", "exact /a=55 /b=22")
	c.want(window(1, 100), "exact /a=44 /b=22")
	answer := c.want(window(1, 2), "exact /b=22")
	if s := answer.Snapshots["b1"]; s.SinceSeq == nil || *s.SinceSeq != 1 || s.Seq != 2 || !answer.Until.Equal(noon.Add(2*time.Hour)) {
		t.Errorf("got %+v until %v", s, answer.Until)
	}
	// A window that has ended names an old seq, which must not be taken for a loss.
	c.await("b1", client.StateUp)

	b2.stop()
	r.wipe("b2")
	r.setHour(3)
	b2 = r.branch("b2")
	c.eventually(func() error { return b2.knowsItIsBehind() })
	for hour, key := range []string{"/a", "/b", "/a"} {
		b2.send("p", hour+1, key, 1<<hour)
	}
	c.await("b2", client.StateUp)
	c.want("", "exact /a=55 /b=22")
	r.setHour(4)
	b2.send("p", 4, "/c", 7)
	c.want(window(1, 2), "incomplete b2:behind")
	c.want(window(3, 100), "incomplete b2:behind")
	c.want(window(4, 100), "exact /c=7")
}

func TestTheLastMinutes(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.clock.Store(noon.Unix())
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/fleet", "", 200, `"step_seconds":300`)
	// A batch comes in the third minute of each step, the last at 14:22.
	for step := range 29 {
		r.clock.Store(noon.Unix() + int64(step)*300 + 120)
		b.send("p", step+1, "/a", 1)
	}
	at := func(clock string) string { return "2027-01-04T" + clock + ":00Z" }
	for query, want := range map[string]string{
		"last=15m":  "14:05.. exact /a=4",
		"last=17m":  "14:05.. exact /a=4",
		"last=1s":   "14:20.. exact /a=1",
		"last=117m": "12:25.. exact /a=24",
		"last=2h":   "12:00.. exact /a=29",
		"last=7d":   "00:00.. exact /a=29",
		"last=15m&widen=true&until=9999-12-31T23:59:59Z":            "14:05.. exact /a=4",
		"last=15m&until=" + at("14:15"):                             "14:05..14:15 exact /a=2",
		"since=" + at("12:25") + "&until=" + at("13:10"):            "12:25..13:10 exact /a=9",
		"widen=true&since=" + at("14:07") + "&until=" + at("14:22"): "14:05..14:25 exact /a=4",
		"widen=true&since=" + at("12:07") + "&until=" + at("12:11"): "12:00..12:25 exact /a=5",
	} {
		edges, totals, _ := strings.Cut(want, " ")
		answer := c.want(query, totals)
		got := answer.Since.Format("15:04") + ".."
		if answer.Until != nil {
			got += answer.Until.Format("15:04")
		}
		if got != edges {
			t.Errorf("%s: the window is %s, want %s", query, got, edges)
		}
	}
	if item := must(c.api.Item(t.Context(), "/a", client.Question{Last: 15 * time.Minute}))(t); item.Totals["bytes_saved"] != 4 {
		t.Errorf("got %+v", item)
	}
}

func TestAWindowThatNobodyKeepsIsABadQuestion(t *testing.T) {
	r := newRig(t, 1, "busy", "idle")
	r.setHour(0)
	c, busy := r.coordinator(0), r.branch("busy")
	r.branch("idle").send("p", 1, "/a", 1)
	c.await("busy", client.StateUp)
	c.await("idle", client.StateUp)
	for hour := range 60 {
		r.setHour(hour)
		busy.send("p", hour+1, "/a", 1)
	}
	c.want(window(1, 100), "incomplete busy:unreachable")
	for _, path := range []string{"/v1/top?", "/v1/item?key=/a&"} {
		c.wantReply("GET", path+"where=name=busy&"+window(1, 100), "", 400, "no baseline at 2027-01-04T13:00:00Z")
	}
}

func TestAQuestionWithoutAWindowCoversTheRetention(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 2 * time.Hour
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	for hour := range 6 {
		r.setHour(hour)
		b.send("p", hour+1, "/a", 1<<hour)
	}
	if answer := c.want("", "exact /a=56"); answer.KeptSince == nil || !answer.KeptSince.Equal(noon.Add(3*time.Hour)) || *answer.Snapshots["b1"].SinceSeq != 3 {
		t.Errorf("the answer says that it starts at %v, in %+v", answer.KeptSince, answer.Snapshots)
	}
	c.want(window(4, 100), "exact /a=48")
	c.wantHistory(client.HistoryQuestion{}, "exact 04T15=8 04T16=16 04T17=32")
	c.wantHistory(client.HistoryQuestion{Period: client.Day}, "exact 04T15=56")
	c.wantReply("GET", "/v1/top?"+window(2, 100), "", 400, "keeps nothing before 2027-01-04T15:00:00Z")
}

func TestBranchesThatDisagreeAreNotCounted(t *testing.T) {
	r := newRig(t, 1, "counters", "hour", "retention", "clock")
	c := r.coordinator(0)
	r.branch("counters", func(c *branch.Config) { c.Counters = []string{"bytes_saved", "requests"} }).send("", 0, "/a", 1)
	r.branch("hour", func(c *branch.Config) { c.Hour = time.Minute })
	r.branch("retention", func(c *branch.Config) { c.Retention = time.Hour })
	r.branch("clock", func(c *branch.Config) { c.Now = func() time.Time { return time.Now().Add(-time.Hour) } })
	for _, name := range []string{"counters", "hour", "retention"} {
		if advice := c.await(name, client.StateDown, "settings_differ").Warnings[0].Advice; !strings.Contains(advice, "--"+name) {
			t.Errorf("%s: the advice is %q", name, advice)
		}
	}
	c.await("clock", client.StateUp, "clock_skew")
	c.want("", "incomplete counters:unreachable hour:unreachable retention:unreachable")
}
