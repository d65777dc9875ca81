//go:build e2e

package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
)

func TestAnAnswerNamesTheRemovedBranchesWhoseCountsItLacks(t *testing.T) {
	r := newRig(t, 1, "a1", "a2", "idle")
	r.clock.Store(time.Now().Unix())
	c := r.coordinator(0)
	r.branch("a1").send("p", 1, "/a", 1)
	r.branch("a2").send("p", 1, "/a", 1000)
	r.branch("idle")
	c.awaitTop("", "exact /a=1001")
	must(c.api.SetRoster(t.Context(), rosterOf("a1"), client.RosterEdit{Remove: true}))(t)
	want := func(path, want string) {
		t.Helper()
		var coverage client.Coverage
		_, text := c.do("GET", path+"&wait=1m", "")
		r.check(json.Unmarshal([]byte(text), &coverage))
		var names []string
		for _, b := range coverage.Removed {
			names = append(names, b.Branch)
		}
		if got := strings.Join(names, " "); got != want || !strings.Contains(text, `"status":"exact"`) {
			t.Errorf("%s names %q as removed, want %q: %s", path, got, want, text)
		}
	}
	for _, path := range []string{"/v1/top?k=1", "/v1/top?last=1h", "/v1/top?where=region=a", "/v1/item?key=/a", "/v1/traffic?group=name"} {
		want(path, "a2")
	}
	want("/v1/top?where=name=a1", "")
	c.wantReply("GET", "/v1/history?key=/a&period=hour&points=2&wait=1m", "", 200, `"removed":[{"branch":"a2"`)

	c.stop()
	r.writeRoster("a1")
	r.clock.Add(3600)
	c = r.coordinator(0)
	c.awaitTop("last=10m", "exact")
	want("/v1/top?k=1", "a2")
	want("/v1/top?last=10m", "")
	want("/v1/top?last=10m&compare=1h", "a2")

	must(c.api.SetRoster(t.Context(), rosterOf("a1", "a2"), client.RosterEdit{}))(t)
	c.awaitTop("", "exact /a=1001")
	want("/v1/top?k=1", "")
}

func TestABranchThatIsRemovedAfterARestoreIsNamedInWindowsSinceTheBackup(t *testing.T) {
	removeAfterARestore(t, true)
}

func TestABranchThatFirstCountedAfterTheBackupIsNamedOnceItIsRemoved(t *testing.T) {
	removeAfterARestore(t, false)
}

func removeAfterARestore(t *testing.T, countedBeforeTheBackup bool) {
	r := newRig(t, 1, "a1", "a2")
	coordinatorsHour, branchsHour := func(c *coordinator.Config) { c.Hour = 2 * time.Second }, func(c *branch.Config) { c.Hour = 2 * time.Second }
	c, a2 := r.coordinator(0, coordinatorsHour), r.branch("a2", branchsHour)
	r.branch("a1", branchsHour).send("p", 1, "/a", 1)
	total := "1"
	if countedBeforeTheBackup {
		a2.send("q", 1, "/a", 1)
		total = "2"
	}
	c.awaitTop("", "exact /a="+total)
	c.stop()
	r.copyDir("backup", "coordinator0")
	since := time.Now().Truncate(2 * time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(since)) // marks go by the real clock
	a2.send("p", 1, "/a", 1000)
	a2.stop()
	r.copyDir("coordinator0", "backup")
	c = r.coordinator(0, coordinatorsHour)
	c.awaitReady()
	must(c.api.SetRoster(t.Context(), rosterOf("a1"), client.RosterEdit{Remove: true}))(t)
	for _, when := range []string{"at once", "after a second restore"} {
		if got := c.top("since=" + since.UTC().Format(time.RFC3339)).Removed; len(got) != 1 {
			t.Errorf("%s removed is %+v, want a2", when, got)
		}
		month := time.Unix(since.Unix()*1800, 0).UTC().Format("2006-01")
		report := must(c.api.Report(t.Context(), client.ReportQuestion{Month: month, Wait: time.Minute}))(t)
		if len(report.Removed)+report.Total.Removed != 1 {
			t.Errorf("%s the report has %+v and leaves out %+v, want a2 in either", when, report.Total, report.Removed)
		}
		_, backup := c.do("GET", "/v1/fleet/backup", "")
		c.stop()
		r.check(os.WriteFile(r.path("coordinator0/fleet.db"), []byte(backup), 0o600))
		r.writeRoster("a1")
		c = r.coordinator(0, coordinatorsHour)
		c.awaitReady()
	}
}

// The question waits for a link that is cut, while one branch is taken off the roster and another is put back.
func TestAnAnswerNamesAsRemovedJustThoseThatItsOwnRosterLacks(t *testing.T) {
	r := newRig(t, 1, "back", "far", "leaving")
	c, cut := r.coordinator(0), r.cuttableBranch("far")
	r.branch("back").send("p", 1, "/a", 1000)
	r.branch("leaving").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1001")
	must(c.api.SetRoster(t.Context(), rosterOf("far", "leaving"), client.RosterEdit{Remove: true}))(t)
	c.awaitTop("", "exact /a=1")
	cut.Store(true)
	var asking sync.WaitGroup
	for _, path := range []string{"/v1/top?wait=1m", "/v1/item?key=/a&wait=1m"} {
		asking.Go(func() {
			var a client.ItemAnswer
			_, text := c.do("GET", path, "")
			err := json.Unmarshal([]byte(text), &a)
			if _, counted := a.Snapshots["back"]; err != nil || counted || len(a.Removed) != 1 || a.Removed[0].Branch != "back" {
				t.Errorf("%s gives %s", path, text)
			}
		})
	}
	c.eventually(func() error {
		if _, text := c.do("GET", "/v1/questions", ""); strings.Count(text, `"round":1`) < 2 {
			return errors.New(text)
		}
		return nil
	})
	must(c.api.SetRoster(t.Context(), rosterOf("back", "far"), client.RosterEdit{Remove: true}))(t)
	cut.Store(false)
	asking.Wait()
}
