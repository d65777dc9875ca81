//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// awaitPage waits until a page matches a pattern.
func (r *rig) awaitPage(address, pattern string) {
	r.Helper()
	r.eventually(func() error {
		reply, err := http.Get(address)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if page, _ := io.ReadAll(reply.Body); !regexp.MustCompile(pattern).Match(page) {
			return fmt.Errorf("%s lacks %s: %s", address, pattern, page)
		}
		return nil
	})
}

func TestPrometheusNamesTheShop(t *testing.T) {
	program := launchtest.Need(t, "prometheus")
	r := newRig(t, 1, "hull", "york", "bath", "truro")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps,Region\nhull,128,north\nyork,2000,north\nbath,2000,south\ntruro,2000,south\n"), 0o600))
	c := r.coordinator(0, r.standing(guideExample(t, "text", 0)+"spread k=1&by=requests&sources=region\nrising k=1&by=bytes_missed&group=path&last=10m&compare=1h&sort=rise\n"))
	hull, york, truro := r.branch("hull"), r.branch("york"), r.branch("truro")
	r.branch("bath", func(config *branch.Config) { config.Now = func() time.Time { return time.Now().Add(time.Hour) } })
	for _, name := range []string{"hull", "york", "truro"} {
		c.await(name, client.StateUp)
	}
	// A branch has rises only if it was counting before the earlier window.
	past := client.NewLogBatch(time.Hour, "requests", "misses", "bytes_saved", "bytes_missed")
	r.check(past.AddLine(time.Now().Add(-90*time.Minute), "/logo.png", 0, 0, 0, 1))
	hull.deliver(1, past)
	york.deliver(1, past)
	hull.wantReply("POST", "/v1/updates", trafficHeader+"/fw.bin?token=39dd0a77c1e2\t9\t9\t0\t20000000\n", 200, "")
	york.wantReply("POST", "/v1/updates", trafficHeader+"/logo.png\t10\t1\t900\t100\n", 200, "")
	truro.send("p", 1, "/a", 1)
	c.top("")
	truro.stop()
	r.wipe("truro")
	r.branch("truro")

	await := r.startPrometheus(program, c.url)
	await(`treetop_branch_up{region="south"}`, "branch", "bath=1 truro=0")
	await(`treetop_traffic_hit_ratio{region="north"}`, "branch", "hull=0 york=0.9")
	await(`treetop_traffic_missing_branches > 0 unless on (branch) treetop_branch_up == 1 unless on (branch) treetop_traffic_per_second`, "branch", "truro=1")
	await(`treetop_standing_source_traffic{value="north"}`, "label", "Region=19")
	await(`treetop_standing_lower{question="rising"} - ignoring (counter) treetop_standing_before_lower`, "key", "/fw.bin=20000000")
	await(`treetop_standing_before_upper`, "key", "/fw.bin=+Inf") // since truro is missing
	alerts := r.prometheus + "/api/v1/alerts"
	r.awaitPage(alerts, `"summary":"The cache at hull is fetching`)
	r.awaitPage(alerts, `"TreetopBranchBehind"[^}]*},"annotations":{"branches":"truro "`)
	r.awaitPage(alerts, `"code":"clock_skew"[^}]*},"annotations":{"branches":"bath "`)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	r.check(json.Unmarshal(must(os.ReadFile("../../deploy/grafana.json"))(t), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	for _, panel := range dashboard.Panels {
		for _, region := range []string{".*", "(north|south)"} {
			r.awaitPage(r.prometheus+"/api/v1/query?query="+url.QueryEscape(strings.ReplaceAll(panel.Targets[0].Expr, "$region", region)), `"result":\[{`)
		}
	}
	r.awaitPage(r.prometheus+"/api/v1/label/key/values", `"/fw.bin\?token=~[0-9a-f]{12}"`)
	if _, page := c.do("GET", "/metrics/standing", ""); strings.Contains(page, "39dd0a77c1e2") {
		t.Error("a label has the token")
	}
	c.wantReply("GET", "/metrics/standing?keys=whole", "", 200, "token=39dd0a77c1e2")
	if shops := must(c.api.StandingTraffic(t.Context(), "shops"))(t); shops.Groups[0].Name != "hull" || shops.AgeSeconds <= 0 {
		t.Errorf("the kept traffic is %+v", shops)
	}
}

func TestStandingQuestionsChangeWithoutARestart(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0, r.standing("kept k=1\nchanged k=2\ndropped k=3\n"))
	r.branch("a").send("", 0, "/a", 5)
	metrics := c.url + "/metrics/standing"
	r.awaitPage(metrics, `(?s)up{question="changed"} 1.*up{question="dropped"} 1.*up{question="kept"} 1`)

	r.standing("kept k=1\nchanged k=2&by=requests\nadded traffic?group=region\n")
	r.eventually(func() error {
		c.wantReply("GET", "/v1/standing/kept", "", 200, `"status"`)
		if status, _ := c.do("GET", "/v1/standing/dropped", ""); status != 404 {
			return fmt.Errorf("the dropped question has status %d", status)
		}
		return nil
	})
	r.awaitPage(c.url+"/v1/standing/changed", `"by":"requests"`)
	r.awaitPage(c.url+"/metrics/branches", `treetop_traffic_sum{branch="",counter="bytes_saved",group="a",question="added",region="a"} 5`)

	r.standing("kept k=none\n")
	r.awaitPage(metrics, `(?s)file_valid 0.*up{question="added"} 1`)
	r.standing("kept k=1\n")
	r.awaitPage(metrics, `file_valid 1`)
}
