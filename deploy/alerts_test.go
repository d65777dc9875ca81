// Package deploy holds examples for running Treetop, and the tests that keep them true.
package deploy

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// An alert on a series that nothing exports never fires, and nobody notices.
func TestAlertsNameRealSeries(t *testing.T) {
	t.Parallel()
	exported := scrapeEverything(t)
	// Series that name a branch are there only while it is in trouble. TestAlertsNameRealSeriesOfBranches in internal/coordinator checks those.
	alerts := regexp.MustCompile(`treetop_(branch_behind|branch_warning|traffic_(fetching_link_share|(least_)?link_share|(least_)?per_second|hit_ratio))\b`).ReplaceAllString(read(t, "alerts.yml"), "")
	selectors := regexp.MustCompile(`\b(treetop_\w+)(?:\{(\w+)=~?"([^"]*)"\})?`).FindAllStringSubmatch(alerts, -1)
	if len(selectors) == 0 {
		t.Fatal("the alerts name no series")
	}
	for _, selector := range selectors {
		for value := range strings.SplitSeq(selector[3], "|") {
			series := `(?m)^` + selector[1] + `[ {]`
			if label := selector[2]; label != "" {
				series += `(.*,)?` + label + `="` + value + `"`
			}
			if !regexp.MustCompile(series).MatchString(exported) {
				t.Errorf("%s: nothing exports %s", selector[0], series)
			}
		}
	}
}

// scrapeEverything returns the metrics of a real coordinator, branch and shipper.
func scrapeEverything(t *testing.T) string {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	var all strings.Builder
	for _, url := range []string{fleet.Coordinators[0].URL, fleet.Branches[0].URL} {
		reply, err := http.Get(url + "/metrics")
		must(err)
		_, err = io.Copy(&all, reply.Body)
		must(err)
		reply.Body.Close()
	}

	branch, err := client.New(client.Config{Servers: []string{fleet.Branches[0].URL}})
	must(err)
	dir, registry := t.TempDir(), prometheus.NewRegistry()
	must(os.WriteFile(dir+"/access.log", nil, 0o600))
	must(ship.Run(t.Context(), ship.Config{
		Log: dir + "/access.log", Dir: dir, Name: "test", Rules: accesslog.Rules{Format: "nginx", Counters: []string{"requests"}}, Once: true,
		Client: branch, Logger: slog.New(slog.DiscardHandler), Registerer: registry,
	}))
	families, err := registry.Gather()
	must(err)
	for _, family := range families {
		_, err := expfmt.MetricFamilyToText(&all, family)
		must(err)
	}
	return all.String()
}

func TestEachAlertHasARunbook(t *testing.T) {
	alerts := read(t, "alerts.yml")
	runbooks := regexp.MustCompile(`runbook: (docs/\S+)#(\S+)`).FindAllStringSubmatch(alerts, -1)
	if n := strings.Count(alerts, "- alert:"); n != len(runbooks) {
		t.Errorf("%d alerts have %d runbooks", n, len(runbooks))
	}
	for _, runbook := range runbooks {
		page := strings.ToLower(read(t, "../"+runbook[1]))
		if !strings.Contains(page, "# "+strings.ReplaceAll(runbook[2], "-", " ")+"\n") {
			t.Errorf("%s has no section %s", runbook[1], runbook[2])
		}
	}
}

// A shipper finds a loss as it starts, so the first sample already has it.
func TestALossThatIsFoundAtAStartRaisesTheAlert(t *testing.T) {
	t.Parallel()
	testRules(t, `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_ship_gaps_total{instance="a"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_lost_batches_total{instance="b"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_refusals_total{instance="c"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_gaps_total{instance="sound"}', values: '0x10 _x120 0x120'}
      - {series: 'treetop_ship_gaps_total{instance="again"}', values: '1x128 _x3 1x120'}
      - {series: 'treetop_ship_lines_total{instance="again"}', values: '900x128 _x3 5x120'}
      - {series: 'treetop_ship_gaps_total{instance="long ago"}', values: '1x250'}
      - {series: 'treetop_ship_lines_total{instance="long ago"}', values: '1+1x250'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TreetopLogLinesLost"})', eval_time: 140m, exp_samples: [{labels: '{}', value: 4}]}
      - {expr: 'count(ALERTS{alertname="TreetopLogLinesLost"})', eval_time: 240m, exp_samples: []}
`)
}

func TestErrorsAFallenHitRatioAndALongDownloadRaiseAlerts(t *testing.T) {
	t.Parallel()
	testRules(t, `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_traffic_per_second{branch="hull",counter="errors_5xx"}', values: '2x300'}
      - {series: 'treetop_traffic_per_second{branch="hull",counter="requests"}', values: '0x300'}
      - {series: 'treetop_traffic_per_second{branch="york",counter="errors_5xx"}', values: '0.2x300'}
      - {series: 'treetop_traffic_per_second{branch="york",counter="requests"}', values: '9x300'}
      - {series: 'treetop_traffic_per_second{branch="ely",counter="requests"}', values: '9x300'}
      - {series: 'treetop_traffic_hit_ratio{branch="hull"}', values: '0.9x240 0.1x60'}
      - {series: 'treetop_traffic_hit_ratio{branch="york"}', values: '0.9x240 0.1x60'}
      - {series: 'treetop_traffic_hit_ratio{branch="ely"}', values: '0.1x300'}
      - {series: 'treetop_traffic_link_share{branch="ely"}', values: '0x300'}
      - {series: 'treetop_traffic_fetching_link_share{branch="ely"}', values: '0.95x300'}
    promql_expr_test:
      - expr: 'count by (alertname, branch) (ALERTS{alertstate="firing"})'
        eval_time: 290m
        exp_samples:
          - {labels: '{alertname="TreetopServerErrors",branch="hull"}', value: 1}
          - {labels: '{alertname="TreetopHitRatioFell",branch="york"}', value: 1}
          - {labels: '{alertname="TreetopLinkFull",branch="ely"}', value: 1}
`)
}

func TestAlertsGoByLowerBoundsWhereABatchLeftACounterOut(t *testing.T) {
	t.Parallel()
	testRules(t, `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_traffic_least_per_second{branch="hull",counter="errors_5xx"}', values: '2x10'}
      - {series: 'treetop_traffic_least_link_share{branch="hull"}', values: '0.9x10'}
      - {series: 'treetop_traffic_least_per_second{branch="york",counter="errors_5xx"}', values: '0.2x10'}
      - {series: 'treetop_traffic_least_per_second{branch="york",counter="requests"}', values: '9x10'}
    promql_expr_test:
      - expr: 'count by (alertname, branch) (ALERTS{alertstate="firing",branch!=""})'
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TreetopServerErrors",branch="hull"}', value: 1}
          - {labels: '{alertname="TreetopLinkFull",branch="hull"}', value: 1}
`)
}

// A few seconds of errors stay in the mean for the whole window.
func TestAnAlertOnTrafficComesSoonOrNever(t *testing.T) {
	t.Parallel()
	testRules(t, `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_traffic_per_second{branch="hull",counter="errors_5xx"}', values: '0x9 2x14 0x20'}
      - {series: 'treetop_traffic_per_second{branch="hull",counter="requests"}', values: '1x45'}
      - {series: 'treetop_traffic_link_share{branch="hull"}', values: '0x9 0.9x14 0x20'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 13m, exp_samples: [{labels: '{}', value: 2}]}
`)
}

func TestCoordinatorsThatDoNotHearEachOtherRaiseAnAlert(t *testing.T) {
	t.Parallel()
	testRules(t, `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_coordinators_heard{instance="a"}', values: '1x20 0x20 0x20'}
      - {series: 'treetop_coordinators_heard{instance="b"}', values: '1x20 0x20 stale'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 39m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'count(ALERTS)', eval_time: 59m, exp_samples: []}
`)
}

// testRules has promtool run a file of tests on the alerts.
func testRules(t *testing.T, tests string) {
	launchtest.Need(t, "promtool")
	dir := t.TempDir()
	for name, text := range map[string]string{"alerts.yml": read(t, "alerts.yml"), "test.yml": tests} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", filepath.Join(dir, "test.yml")).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
