//go:build e2e

package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestPrewarmListsOfARealFleet(t *testing.T) {
	r := newRig(t, 1, "n1", "n2", "s1")
	c, branches := r.coordinator(0), map[string]node{}
	for name, lines := range map[string]string{
		"n1": "h.example/order\t50\t0\nh.example/login\t40\t0\nh.example/a\t3\t200\nh.example/b?v=2\t2\t0\n",
		"n2": "h.example/b?v=2\t2\t100\nh.example/c\t1\t100\n",
		"s1": "h.example/c\t1\t100\n(no URL)\t9\t0\n",
	} {
		branches[name] = r.branch(name)
		branches[name].post("key\trequests\tbytes_saved\n" + lines)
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

func TestPrewarmNeedsAWordToListWhatNoCacheIsKnownToStore(t *testing.T) {
	r := newRig(t, 1, "n1")
	c := r.coordinator(0)
	r.branch("n1").post("key\trequests\nh.example/order\t5\n")
	c.await("n1", client.StateUp)
	for flag, want := range map[string]string{"--uncached=false": "give --uncached", "--uncached": "n\thttps://h.example/order\n"} {
		out, err := exec.CommandContext(t.Context(), launchtest.Binary(t), "prewarm", flag, "--server", c.url).CombinedOutput()
		if !strings.Contains(string(out), want) || (err == nil) != (flag == "--uncached") {
			t.Errorf("%s gives %q and %v", flag, out, err)
		}
	}
}
