//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/cli/doctor"
	"github.com/fernway/treetop/internal/coordinator"
)

// awaitFinding waits until the doctor has a finding with these words about a node, or has none.
func (n node) awaitFinding(words string, wanted bool) {
	n.Helper()
	n.eventually(func() error {
		findings := fmt.Sprint(doctor.Branch(n.Context(), doctor.Node{Dir: n.dir, Listen: strings.TrimPrefix(n.url, "http://"), Getenv: func(string) string { return "" }}))
		if strings.Contains(findings, words) != wanted {
			return fmt.Errorf("want %q: %t, but the doctor says %s", words, wanted, findings)
		}
		return nil
	})
}

func TestTheDoctorFindsWhatKeepsABranchFromBeingCounted(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(5)
	r.coordinator(0)
	b := r.branch("b1", func(c *branch.Config) { c.KeyLimit = 1000 })
	b.awaitFinding("connected to", true)
	const gaps, full, twins = "its logs have gaps", "limit of keys", "two processes"
	for _, words := range []string{gaps, full, twins} {
		b.awaitFinding(words, false)
	}

	batch := r.logBatch(1, "/a", 1)
	batch.AddGap(pastNoon(1), pastNoon(2), "the log was cut")
	for i := range 900 {
		r.check(batch.AddLine(pastNoon(2), fmt.Sprint("/k", i), 1, 1))
	}
	b.deliver(1, batch)
	b.awaitFinding(gaps, true)
	b.awaitFinding(full, true)

	twin := r.branch("b1", func(c *branch.Config) { c.Dir = r.path("twin") })
	b.awaitFinding(twins, true)
	twin.awaitFinding(twins, true)
	twin.stop()
	b.awaitFinding(twins, false)
}

func TestTheDoctorFindsStoredTotalsThatCannotBeUsed(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.check(os.MkdirAll(r.path("coordinator0"), 0o700))
	r.check(os.WriteFile(r.path("coordinator0/totals.db"), make([]byte, 4096), 0o600))
	r.branch("b1")
	c := r.coordinator(0, func(c *coordinator.Config) { c.TotalsEvery = time.Hour })
	r.eventually(func() error {
		findings := fmt.Sprint(doctor.Coordinator(t.Context(), doctor.Node{Dir: r.dir, Listen: strings.TrimPrefix(c.url, "http://")}))
		if !strings.Contains(findings, "could not use some of its stored totals") {
			return fmt.Errorf("the doctor says %s", findings)
		}
		return nil
	})
}
