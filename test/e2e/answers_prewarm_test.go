//go:build e2e

package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestPrewarmListsOfARealFleet(t *testing.T) {
	r := newRig(t, 1, "n1", "n2", "s1")
	c, branches := r.coordinator(0), map[string]node{}
	for name, lines := range map[string]string{"n1": "h.example/a\t3\nh.example/b?v=2\t2\n", "n2": "h.example/b?v=2\t2\nh.example/c\t1\n", "s1": "h.example/c\t1\n(no URL)\t9\n"} {
		branches[name] = r.branch(name)
		branches[name].post("key\trequests\n" + lines)
		c.await(name, client.StateUp)
	}
	want := func(code int) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), "prewarm", "-k", "2", "--last", "7d", "--dir", r.path("lists"), "--server", c.url)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code {
			t.Fatalf("it exits with %d: %s", cmd.ProcessState.ExitCode(), out)
		}
		for region, list := range map[string]string{"n": "https://h.example/b?v=2\nhttps://h.example/a\n", "s": "https://h.example/c\n"} {
			if got := string(must(os.ReadFile(r.path("lists/" + region + ".txt")))(t)); got != list {
				t.Errorf("the list of %s is %q, want %q", region, got, list)
			}
		}
	}
	want(0)
	// A region that cannot be asked keeps its last list.
	branches["s1"].stop()
	c.await("s1", client.StateDown)
	want(3)
}
