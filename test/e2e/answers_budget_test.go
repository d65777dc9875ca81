//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// Only evidence may drop a branch. One that has given all that it was asked for, at once, is not missing,
// however long its part was expected to take and whatever has become of another branch.
func TestABranchThatHasAnsweredInFullIsNotListedAsMissing(t *testing.T) {
	t.Parallel()
	fleet := launchtest.Start(t, launch.Spec{Names: []string{"a1", "b1"}, Links: "128kbps/200ms"})
	r := &rig{T: t}
	c := node{rig: r, url: fleet.CoordinatorURLs[0], api: must(fleet.Client())(t)}
	defer c.api.Close()
	for _, b := range fleet.Branches {
		node{rig: r, url: b.URL}.post(allCounters + "/video/a\t4\t300\t1\t100\n/img/b\t2\t50\t1\t50\n")
	}
	c.awaitReady()
	// Each time it is a first-time question, for which thousands of directories are expected.
	ask := func(by string) *client.Answer {
		return must(c.api.Top(t.Context(), client.Question{By: by, K: 10_000, Depth: 2}))(t)
	}
	if got := summary(ask("requests")); got != "exact /video/=8 /img/=4" {
		t.Fatalf("with both branches up: %s", got)
	}

	fleet.Branches[1].Kill()
	c.await("b1", client.StateDown)
	if answer := ask("misses"); summary(answer) != "incomplete b1:unreachable" {
		t.Errorf("a1 has two directories and has listed both, yet the answer is %q, and asks for a wait of %v s", summary(answer), answer.WaitNeededSeconds)
	}
}
