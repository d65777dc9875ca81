//go:build e2e

package e2e

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/fetching"
	"github.com/fernway/treetop/internal/cli/display"
)

func TestAnOpenDownloadShowsAsASampleAndInNoSum(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	var seconds atomic.Int64
	start := time.Now()
	c, idle := r.coordinator(0), r.branch("b1")
	busy := r.branch("b2", func(config *branch.Config) {
		config.Now = func() time.Time { return start.Add(time.Duration(seconds.Load()) * time.Second) }
		config.Sockets = func() ([]fetching.Socket, error) {
			download := fetching.Socket{ID: 3, User: 33, Port: 40000, Peer: netip.MustParseAddr("192.0.2.7"), BytesReceived: uint64(seconds.Load()) * 50_000}
			return []fetching.Socket{{ID: 1, Listens: true, Port: 80}, {ID: 2, User: 33, Port: 80}, download}, nil
		}
	})
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	idle.post("key\tbytes_missed\n/a\t5\n")
	for _, at := range []int64{0, 10} {
		seconds.Store(at)
		must(busy.api.ReportLogFeed(t.Context(), "squid", "", start, ""))(t)
	}
	ask := func(q client.Question) *client.Traffic {
		q.Wait = time.Minute
		return must(c.api.Traffic(t.Context(), client.TrafficQuestion{Question: q}))(t)
	}
	traffic := ask(client.Question{})
	first, now := traffic.Groups[0], traffic.Groups[0].FetchingNow
	if first.Name != "b2" || now == nil || now.Kbps != 400 || now.LinkShare != 400/float64(first.LinkKbps) || traffic.Groups[1].FetchingNow != nil {
		t.Fatalf("got %+v", traffic.Groups)
	}
	if sum := traffic.Total.Counters["bytes_missed"].Lower; sum != 5 {
		t.Errorf("the sum is %d", sum)
	}
	text := strings.Join(strings.Fields(display.Page{Now: start}.Traffic(client.Question{}, traffic, 10)), " ")
	if !strings.Contains(text, "FETCHING_NOW is a sample") || !strings.Contains(text, "b2 is fetching from 192.0.2.7 (400 Kb/s).") {
		t.Error(text)
	}
	for _, q := range []client.Question{{Prefix: "/a"}, {Of: client.OfStatus}, {Until: start.Truncate(time.Hour)}} {
		if now := ask(q).Total.FetchingNow; now != nil {
			t.Errorf("%+v has the sample %+v", q, now)
		}
	}
	seconds.Store(45)
	if now := ask(client.Question{}).Total.FetchingNow; now != nil {
		t.Errorf("an old sample is shown: %+v", now)
	}
}
