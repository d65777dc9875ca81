//go:build e2e

package e2e

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
)

const trafficHeader = "key\trequests\tmisses\tbytes_saved\tbytes_missed\n"

// wantTraffic checks an answer against its status, and "name=lower..upper" of one counter for each group.
func (n node) wantTraffic(q client.TrafficQuestion, counter, want string) *client.Traffic {
	n.Helper()
	n.awaitReady()
	q.Wait = 10 * time.Second
	traffic := must(n.api.Traffic(n.Context(), q))(n)
	got := string(traffic.Status)
	for _, g := range traffic.Groups {
		got += fmt.Sprintf(" %s=%d..", g.Name, g.Counters[counter].Lower)
		if upper := g.Counters[counter].Upper; upper != nil {
			got += fmt.Sprint(*upper)
		}
	}
	if got != want {
		n.Fatalf("%+v: got %q, want %q; missing: %+v", q, got, want, traffic.Missing)
	}
	return traffic
}

func TestTrafficNamesTheShopWhoseLinkIsFull(t *testing.T) {
	r := newRig(t, 1, "n1", "n2", "s1")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps,region\nn1,128,north\nn2,2000,north\ns1,2000,south\n"), 0o600))
	start := time.Now().Truncate(time.Hour).Unix()
	r.clock.Store(start + 10)
	c, n1, n2, s1 := r.coordinator(0), r.branch("n1"), r.branch("n2"), r.branch("s1")
	for _, name := range []string{"n1", "n2", "s1"} {
		c.await(name, client.StateUp)
	}
	n2.wantReply("POST", "/v1/updates", trafficHeader+"/old\t7\t7\t0\t999\n", 200, "")
	r.clock.Store(start + 310)
	recent := client.Question{Last: 5 * time.Minute}
	early := c.wantTraffic(client.TrafficQuestion{Question: recent}, "bytes_missed", "exact n2=999..999 n1=0..0 s1=0..0")
	if g := early.Groups; g[0].LinkShare == nil || g[1].LinkShare != nil {
		t.Errorf("only a branch that has begun to count has a share of its link: %+v", g)
	}
	n1.wantReply("POST", "/v1/updates", trafficHeader+"/api/a\t6\t6\t0\t2400000\n/img/b\t4\t2\t100\t1200000\n", 200, "")
	n2.wantReply("POST", "/v1/updates", trafficHeader+"/api/a\t90\t9\t5\t7500000\n", 200, "")
	s1.wantReply("POST", "/v1/updates", "key\trequests\n/api/a\t1\n", 200, "")
	r.clock.Store(start + 600)

	got := c.wantTraffic(client.TrafficQuestion{Question: recent}, "bytes_missed", "exact n1=3600000..3600000 n2=7500000..7500000 s1=0..0")
	if g := got.Groups; *g[0].LinkShare != 0.75 || *g[1].LinkShare != 0.1 || math.Abs(*g[0].HitRatio-0.2) > 1e-9 || got.Rounds != 1 || len(got.Snapshots) != 3 {
		t.Errorf("got %+v", got)
	}
	if g := got.Groups[2]; g.LinkShare != nil || g.HitRatio != nil || len(g.PartlyCounted) != 3 {
		t.Errorf("a branch that counts only requests has %+v", g)
	}
	c.wantTraffic(client.TrafficQuestion{Sort: "requests"}, "requests", "exact n2=97..97 n1=10..10 s1=1..1")
	c.wantTraffic(client.TrafficQuestion{Question: client.Question{Prefix: "/img/", Where: []string{"name!=s1"}}, Group: "Region"}, "requests", "exact north=4..4")
	c.wantReply("GET", "/v1/traffic?group=town", "", 400, "name, region")
	c.wantReply("GET", "/v1/traffic?sort=size", "", 400, "link_share")

	history := must(c.api.History(t.Context(), client.HistoryQuestion{Prefix: "/api/", Period: client.FiveMinutes, Points: 3, Wait: 10 * time.Second}))(t)
	all := must(c.api.History(t.Context(), client.HistoryQuestion{Period: client.FiveMinutes, Points: 3, Wait: 10 * time.Second}))(t)
	for i, want := range [][2]client.Count{{0, 7}, {97, 101}, {0, 0}} {
		if got := [2]client.Count{history.Points[i].Totals["requests"], all.Points[i].Totals["requests"]}; got != want || all.Status != client.Exact {
			t.Errorf("period %d has %v under the prefix and in all, want %v", i, got, want)
		}
	}
	c.wantReply("GET", "/v1/history?by=bytes_missed&period=5m&points=2&wait=10s", "", 200, `"totals":{"bytes_missed":"11100000"}`)
	c.wantReply("GET", "/v1/history?key=/a&prefix=/", "", 400, "not both")

	n2.stop()
	c.await("n2", client.StateDown)
	traffic := must(c.api.Traffic(t.Context(), client.TrafficQuestion{Question: recent, Group: "region"}))(t)
	north, south := traffic.Groups[0], traffic.Groups[1]
	if traffic.Status != client.Incomplete || len(traffic.Missing) != 1 || north.Counters["requests"] != (client.Bounds{Lower: 10}) || north.Missing != 1 || *north.LinkShare != 0.75 ||
		south.Counters["requests"].Upper == nil {
		t.Errorf("without n2: %+v", traffic)
	}
}

func TestTrafficIsExactUpTo64Bits(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	largest := func(keys int) string {
		var batch strings.Builder
		for i := range keys {
			fmt.Fprintf(&batch, "/%d\t1\t0\t%d\t0\n", i, uint64(item.MaxValue))
		}
		return trafficHeader + batch.String()
	}
	a.wantReply("POST", "/v1/updates", largest(1001), 200, "")
	b.wantReply("POST", "/v1/updates", largest(17000), 200, "")
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	got := c.wantTraffic(client.TrafficQuestion{Sort: "name"}, "bytes_saved", fmt.Sprintf("incomplete a=%d..%[1]d b=0..", 1001*uint64(item.MaxValue)))
	if m := got.Missing[0]; m.Reason != client.OverBudget || !strings.Contains(m.Detail, "64 bits") {
		t.Errorf("b is missing as %+v", m)
	}
}

func TestTrafficCountsTheKeysOnDisk(t *testing.T) {
	r := newRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a", func(config *branch.Config) { config.MemoryKeys = 40 })
	c.await("a", client.StateUp)
	var all, odd uint64
	for round := range 30 {
		batch := trafficHeader
		for i := range 50 {
			// Two keys in five come back, so some have a part in each tier.
			key, value := 30*round+i, uint64(1<<36+round*i)
			batch += fmt.Sprintf("/%d/%d\t1\t0\t%d\t0\n", key%2, key, value)
			all, odd = all+value, odd+uint64(key%2)*value
		}
		a.wantReply("POST", "/v1/updates", batch, 200, "")
		c.wantTraffic(client.TrafficQuestion{}, "bytes_saved", fmt.Sprintf("exact a=%d..%[1]d", all))
	}
	r.awaitPage(a.url+"/metrics", `moved_keys_total [1-9]`)
	c.wantTraffic(client.TrafficQuestion{Question: client.Question{Prefix: "/1/", Last: time.Hour}}, "bytes_saved", fmt.Sprintf("exact a=%d..%[1]d", odd))
	// Beyond 2^53 a float64 would lose the last digits.
	batch := trafficHeader
	for i := range 19 {
		batch, all = batch+fmt.Sprintf("/large/%d\t1\t0\t%d\t0\n", i, uint64(1<<49+1)), all+1<<49+1
	}
	a.wantReply("POST", "/v1/updates", batch, 200, "")
	c.wantTraffic(client.TrafficQuestion{}, "bytes_saved", fmt.Sprintf("exact a=%d..%[1]d", all))
}
