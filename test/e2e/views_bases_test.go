//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
)

// What the two ends remember "is a cache: losing it costs rounds, never the answer". Here other questions push a
// dashboard's last report out of the branch's memory, and the dashboard's window then moves on by one step.
// The counts are very skewed, so a coordinator that remembers nothing proves the top 100 with a few kilobytes.
// This is also why BenchmarkMemory/service in package store fails.
//
//test:heavy
func TestAPanelStaysExactWhenTheBranchHasForgottenItsReportAndItsWindowMoves(t *testing.T) {
	r := newRig(t, 1, "a")
	const hour = 2 * time.Second
	c := r.coordinator(0, func(config *coordinator.Config) { config.Hour = hour })
	a := r.branch("a", func(config *branch.Config) { config.Hour = hour })
	c.await("a", client.StateUp)
	var body strings.Builder
	body.WriteString("key\trequests\tbytes_saved\n")
	for i := range 300_000 {
		fmt.Fprintf(&body, "/k/%d\t1\t%d\n", i, 1000+30_000_000/(1+i))
	}
	nextStep := func() {
		time.Sleep(hour)
		a.wantReply("POST", "/v1/updates", body.String(), 200, "")
	}
	const panel = "last=60s"
	for range 2 {
		nextStep()
		if answer := c.top(panel); answer.Status != client.Exact {
			t.Fatal(summary(answer))
		}
	}
	for i := range 40 {
		c.top(fmt.Sprintf("k=10000&also=requests&also=misses&also=bytes_missed&prefix=/k/%d&exclude=/%d/", 10+i/2, i))
	}

	// The link has been fast only so that those take little time. It now connects anew, as a slow one.
	setRoster := func(line string) {
		must(c.api.SetRoster(t.Context(), []byte("name,kbps\n"+line+"\n"), client.RosterEdit{Remove: true, Overwrite: true}))(t)
	}
	awaitConnections := func(n int) {
		r.eventually(func() error {
			if _, text := a.do("GET", "/readyz", ""); !strings.Contains(text, fmt.Sprintf(`"coordinators":%d`, n)) {
				return fmt.Errorf("the branch says %s", text)
			}
			return nil
		})
	}
	setRoster("nobody,128")
	awaitConnections(0)
	setRoster("a,128")
	awaitConnections(1)
	c.await("a", client.StateUp)

	nextStep()
	status, text := c.do("GET", "/v1/top?explain=true&"+panel, "")
	answer := &client.Answer{}
	if status != 200 || json.Unmarshal([]byte(text), answer) != nil {
		t.Fatalf("got %d %s", status, text)
	}
	if answer.Status != client.Exact {
		rounds := ""
		for _, round := range answer.Explain.Rounds {
			rounds += fmt.Sprintf("\n%s: τ is %d after %d bytes", round.Purpose, round.Tau, round.BytesReceived)
		}
		t.Errorf("the branch is up, and the panel's answer lacks %+v after these rounds:%s", answer.Missing, rounds)
	}
}
