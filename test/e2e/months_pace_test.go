//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/totals"
	corewindow "github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// The other tests of months give the keeper whole links. A busy machine only makes this one's wait longer.
func TestStoredTotalsAreFetchedInAFiftiethOfTheSlowestLink(t *testing.T) {
	r := newRig(t, 1, "a1")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps\na1,128\n"), 0o600))
	r.setHour(0)
	r.branch("a1").send("p", 1, "/a", 1)
	r.setHour(48)
	c := r.coordinator(0, func(c *coordinator.Config) { c.Uptime, c.TotalsEvery = r.uptime, 100*time.Millisecond })
	c.await("a1", client.StateUp)
	// awaitPeriods waits until so many are stored, and returns how many there are.
	awaitPeriods := func(least int) (stored int) {
		c.awaitTotals(func(store *totals.Store) error {
			heads, err := store.Heads()
			stored = len(heads)
			if err == nil && stored < least {
				err = fmt.Errorf("%d periods are stored, want %d", stored, least)
			}
			return err
		})
		return stored
	}
	began := time.Now()
	awaitPeriods(awaitPeriods(0) + 3)
	// A period takes 400 bytes, which is 1.25 s of 2% of 128 Kb/s.
	if took := time.Since(began); took < 2*1250*time.Millisecond {
		t.Errorf("three periods were fetched in %v", took)
	}
}

func TestASlowLinkDoesNotHoldUpTheTotalsOfOtherShops(t *testing.T) {
	if knownbug.Open(t, 4603, "the fast shop has only") {
		return
	}
	r := newRig(t, 1, "a1", "b1")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps\na1,128\nb1,100000\n"), 0o600))
	r.setHour(0)
	began := r.clock.Load()
	c := r.coordinator(0, func(c *coordinator.Config) { c.Uptime, c.TotalsEvery = r.uptime, 100*time.Millisecond })
	for _, name := range []string{"a1", "b1"} {
		r.branch(name).send("p", 1, "/a", 1)
		c.await(name, client.StateUp)
	}
	r.setHour(48)
	var hours map[string]int
	c.awaitTotals(func(store *totals.Store) error {
		hours = map[string]int{}
		for hour := range int64(48) {
			record, _ := store.Get(totals.PeriodOf(corewindow.Calendar{Hour: 3600}, totals.Hour, began+3600*hour), nil)
			for _, e := range record.Entries {
				hours[e.Branch]++
			}
		}
		if hours["a1"] < 3 {
			return fmt.Errorf("the hours stored are %v", hours)
		}
		return nil
	})
	if hours["b1"] < hours["a1"]+10 {
		t.Errorf("the fast shop has only %d hours stored, and the slow one has %d", hours["b1"], hours["a1"])
	}
}

func TestFetchingTotalsLeavesTheRoleToTheCoordinatorThatIsAsked(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 2, "", "a1")
	second := y.startHQ(1)
	day := time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC)
	y.trade(day.Add(9 * time.Hour))
	y.clock.Add(2 * 3600)
	for _, c := range []node{y.hq, second} {
		y.awaitStored(c, totals.Hour, day.Add(9*time.Hour))
	}
	for _, c := range must(second.api.Coordinators(t.Context()))(t).Coordinators {
		if c.Role == client.RoleActive {
			t.Errorf("nobody has asked, and %s is active", c.URL)
		}
	}
}
