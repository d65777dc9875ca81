//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func (n node) closeBranch(name string, since, until time.Time) {
	n.Helper()
	change := client.ClosureChange{Branches: []string{name}, Closure: client.Closure{Since: since, Until: until}}
	if got := must(n.api.ChangeClosures(n.Context(), change))(n); len(got.Changed) != 1 {
		n.Errorf("closing %s has changed %q", name, got.Changed)
	}
}

// wantClosed is want, and also checks who is left out as closed, and who is closed but counting.
func (n node) wantClosed(query, want, closed, counting string) {
	n.Helper()
	a := n.want(query, want)
	var names []string
	for _, c := range a.Closed {
		names = append(names, c.Branch)
	}
	if strings.Join(names, " ") != closed || strings.Join(a.ClosedButCounting, " ") != counting {
		n.Fatalf("%q leaves out %q with %q counting, want %q and %q", query, names, a.ClosedButCounting, closed, counting)
	}
}

func windowFrom(since time.Time) string { return "since=" + since.UTC().Format(time.RFC3339) }

//test:fleet
func TestAClosedBranchIsLeftOutOnlyOfWindowsWithinItsClosure(t *testing.T) {
	r := newRig(t, 1, "open", "shut")
	// Marks go by the real clock, so the closure begins well after the real time.
	start := time.Now().Truncate(time.Hour)
	closing := start.Add(3 * time.Hour)
	r.clock.Store(time.Now().Unix())
	c, open, shut := r.coordinator(0), r.branch("open"), r.branch("shut")
	shut.send("p", 1, "/a", 1000)
	c.awaitTop("", "exact /a=1000")
	c.closeBranch("shut", closing, closing.Add(2*time.Hour))
	shut.stop()
	c.await("shut", client.StateDown)
	r.clock.Store(closing.Add(70 * time.Minute).Unix())
	open.send("p", 1, "/a", 1)

	const lacking = "incomplete shut:unreachable"
	within := windowFrom(closing.Add(time.Hour))
	c.awaitTop(within, "exact /a=1")
	c.wantClosed(windowFrom(closing), "exact /a=1", "shut", "")
	c.wantClosed(within+"&compare=1h", "exact /a=1", "shut", "")
	c.wantClosed(within+"&where=name=open", "exact /a=1", "", "")
	c.wantClosed("where=open=now", "exact /a=1", "shut", "")
	for _, covering := range []string{"", windowFrom(start), windowFrom(closing.Add(-time.Hour)), within + "&compare=2h", within + "&where=name=shut"} {
		c.wantClosed(covering, lacking, "", "")
	}
	if a := c.top(""); !a.Missing[0].Closed || a.Items[0].Lower != 1001 {
		t.Errorf("all time has %+v, and misses %+v", a.Items, a.Missing)
	}
	for _, path := range []string{"/v1/item?key=/a&" + within, "/v1/traffic?" + within, "/v1/history?points=2"} {
		_, text := c.do("GET", path+"&wait=1m", "")
		if strings.Contains(text, "incomplete") || !strings.Contains(text, `"closed":[{"branch":"shut"`) {
			t.Errorf("%s gives %s", path, text)
		}
	}
	c.wantReply("GET", "/v1/branches", "", 200, `"closed":{"since"`)
	c.wantReply("GET", "/metrics/branches", "", 200, `treetop_branch_closed{branch="shut"`)
	c.wantReply("GET", "/v1/top?where=open=now&where=name=shut", "", 400, "is closed")
	c.wantReply("POST", "/v1/closures", `{"branches": ["shot"]}`, 400, "no branch")

	// The closure ends by itself, and still holds for its own time.
	r.clock.Store(closing.Add(130 * time.Minute).Unix())
	ended := "&until=" + closing.Add(2*time.Hour).UTC().Format(time.RFC3339)
	c.awaitTop(within+ended, "exact /a=1")
	c.wantClosed(within, lacking, "", "")
	c.wantClosed("where=open=now", lacking, "", "")
	r.branch("shut")
	c.awaitTop("", "exact /a=1001")
}

//test:fleet
func TestAClosedBranchThatHasCountedIsNeverLeftOutOfThatWindow(t *testing.T) {
	r := newRig(t, 2, "open", "shut")
	r.useEtcd()
	since := time.Now().Truncate(time.Hour).Add(-time.Hour)
	within := windowFrom(since)
	first := r.coordinator(0)
	r.branch("open").send("p", 1, "/a", 1)
	first.awaitRoster("open", "shut")
	first.closeBranch("shut", since, time.Time{})
	first.awaitTop(within, "exact /a=1")
	first.wantClosed(within, "exact /a=1", "shut", "")

	shut := r.branch("shut")
	shut.send("p", 1, "/a", 1000)
	first.awaitTop(within, "exact /a=1001")
	first.wantClosed(within, "exact /a=1001", "", "shut")
	if a := first.want(within+"&where=open=now", "exact /a=1"); !a.Closed[0].Connected {
		t.Errorf("it is left out as %+v", a.Closed)
	}
	shut.stop()
	first.await("shut", client.StateDown)
	first.wantClosed(within, "incomplete shut:unreachable", "", "shut")

	// A coordinator with an empty disk has never heard from it.
	first.stop()
	second := r.coordinator(1)
	second.await("open", client.StateUp)
	second.want(within, "incomplete shut:unreachable")
	second.wantClosed(within+"&where=open=now", "exact /a=1", "shut", "")
}

//test:fleet
func TestWhatAClosedBranchHasCountedOutlivesAKill(t *testing.T) {
	r := newRig(t, 1, "open", "shut")
	since := time.Now().Truncate(time.Hour).Add(-time.Hour)
	c := r.coordinator(0)
	r.branch("open").send("p", 1, "/a", 1)
	c.closeBranch("shut", since, time.Time{})
	shut := r.branch("shut")
	shut.send("p", 1, "/a", 1000)
	c.awaitTop(windowFrom(since), "exact /a=1001")
	// The store is replaced whole, so a copy of it is what a kill would leave.
	path := r.path("coordinator0/fleet.db")
	stored := must(os.ReadFile(path))(t)
	c.stop()
	shut.stop()
	r.check(os.WriteFile(path, stored, 0o600))

	c = r.coordinator(0)
	c.await("open", client.StateUp)
	c.want(windowFrom(since), "incomplete shut:unreachable")
	c.wantClosed("where=open=now", "exact /a=1", "shut", "")
}

// Each answer follows the change that the other coordinator has just confirmed.
//
//test:fleet
func TestEveryCoordinatorHeedsAClosureAtOnce(t *testing.T) {
	r := newRig(t, 2, "open", "shut")
	r.useEtcd()
	both := []node{r.coordinator(0), r.coordinator(1)}
	r.branch("open").send("p", 1, "/a", 1)
	since := time.Now().Truncate(time.Hour).Add(-time.Hour)
	for _, c := range both {
		c.awaitRoster("open", "shut")
		c.await("open", client.StateUp)
	}
	for i := range 12 {
		change := client.ClosureChange{Branches: []string{"shut"}, Closure: client.Closure{Since: since}, Reopen: i%2 == 1}
		must(both[i/2%2].api.ChangeClosures(t.Context(), change))(t)
		both[1-i/2%2].want(windowFrom(since), []string{"exact /a=1", "incomplete shut:unreachable"}[i%2])
	}
}

func TestAWholeFleetCanBeClosedInOneStep(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitReady()
	names := []string{"b1"}
	for i := range 2400 {
		names = append(names, fmt.Sprint("fernway-shop-", i))
	}
	must(c.api.SetRoster(t.Context(), rosterOf(names...), client.RosterEdit{}))(t)
	change := client.ClosureChange{Branches: names, Closure: client.Closure{Since: time.Now()}}
	if got := must(c.api.ChangeClosures(t.Context(), change))(t); len(got.Changed) != len(names) {
		t.Errorf("%d branches were closed", len(got.Changed))
	}
}
