package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// A shipper finds a loss as it starts, so the first sample already has it.
func TestALossThatIsFoundAtAStartRaisesTheAlert(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		knownbug.Lacks(t, "promtool is not installed")
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"alerts.yml": read(t, "alerts.yml"), "test.yml": `
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treetop_ship_vanished_logs_total{instance="a"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_lost_batches_total{instance="b"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_refusals_total{instance="c"}', values: '0x10 _x120 1x120'}
      - {series: 'treetop_ship_vanished_logs_total{instance="sound"}', values: '0x10 _x120 0x120'}
      - {series: 'treetop_ship_vanished_logs_total{instance="again"}', values: '1x128 _x3 1x120'}
      - {series: 'treetop_ship_lines_total{instance="again"}', values: '900x128 _x3 5x120'}
      - {series: 'treetop_ship_vanished_logs_total{instance="long ago"}', values: '1x250'}
      - {series: 'treetop_ship_lines_total{instance="long ago"}', values: '1+1x250'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TreetopLogLinesLost"})', eval_time: 140m, exp_samples: [{labels: '{}', value: 4}]}
      - {expr: 'count(ALERTS{alertname="TreetopLogLinesLost"})', eval_time: 240m, exp_samples: []}
`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", filepath.Join(dir, "test.yml")).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
