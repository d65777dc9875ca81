//go:build e2e

package e2e

import (
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestStandingSeriesShowGapsAndServedBytes(t *testing.T) {
	program := launchtest.Need(t, "prometheus")
	r := newRig(t, 1, "a1", "b1")
	// The file is as Windows PowerShell writes it.
	file := must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("hot also=requests&also=misses&sources=Region&wait=1m\r\n"))(t)
	c := r.coordinator(0, r.standing(file))
	await := r.startPrometheus(program, c.url)
	a, b := r.branch("a1"), r.branch("b1")
	a.post(allCounters + "/a\t8\t60\t2\t0\n")
	lines := client.NewLogBatch(0, "requests", "bytes_saved", "misses")
	r.check(lines.AddLine(time.Now(), "/a", 2, 20, 0))
	lines.AddGap(time.Now(), time.Time{}, "truncated")
	lines.MarkBytesServed()
	b.deliver(1, lines)

	const status = `label_replace({__name__=~"treetop_standing_(exact|gap_branches|bytes_served_branches|hit_ratio)"}, "short", "$1", "__name__", "treetop_standing_(.*)")`
	await(status, "short", "bytes_served_branches=1 exact=0 gap_branches=1 hit_ratio=0.8")
	must(c.api.SetRoster(t.Context(), rosterOf("a1", "b1", "c1"), client.RosterEdit{}))(t)
	await(`treetop_standing_hit_ratio and on (question) treetop_standing_missing_branches == 2`, "key", "/a=0.8")
	must(c.api.SetRoster(t.Context(), rosterOf("a1", "b1"), client.RosterEdit{Remove: true}))(t)
	must(c.api.AcceptGaps(t.Context(), "b1", "a test"))(t)
	await(status, "short", "bytes_served_branches=1 exact=1 gap_branches=0 hit_ratio=0.8")
}

// The answer was exact when it was made, and is not asked for again.
func TestStandingSeriesAreUnverifiedWhileEtcdIsDown(t *testing.T) {
	r := newRig(t, 1, "b1")
	etcd := r.useEtcd()
	r.branch("b1").send("p", 1, "/a", 1)
	c := r.coordinator(0, r.standing("hot k=1&wait=1m"), func(c *coordinator.Config) { c.StandingEvery = time.Hour })
	const page = "/metrics/standing"
	c.awaitReply(page, `treetop_standing_exact{question="hot"} 1`)
	etcd.Kill()
	c.awaitReply(page, `treetop_standing_unverified{question="hot"} 1`)
	c.wantReply("GET", page, "", 200, `treetop_standing_exact{question="hot"} 0`)
	c.wantReply("GET", page, "", 200, `treetop_standing_certain{key="/a",question="hot"} 0`)
	c.wantReply("GET", "/v1/standing", "", 200, `"status":"incomplete"`)
	etcd.Restart()
	c.awaitReply(page, `treetop_standing_certain{key="/a",question="hot"} 1`)
}
