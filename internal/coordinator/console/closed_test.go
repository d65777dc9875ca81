package console

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestAClosedBranchIsNoTroubleInTheConsole(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	url := fleet.CoordinatorURLs[0]
	run := func(want string, args ...string) {
		t.Helper()
		out, _ := exec.Command(fleet.Binary, append(args, "--server", url)...).CombinedOutput()
		if !strings.Contains(string(out), want) {
			t.Fatalf("%s prints %s", args, out)
		}
	}
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t200\n")
	post(t, fleet.Branches[1].URL, "key\tbytes_saved\n/a\t800\n")
	run("until further notice: b0001.", "close", "b0001", "--since", "3h")
	b.open(url + "?view=top&last=1h&wait=10s")
	b.see("#verdict", "Closed but counting, and so included: b0001.")
	b.open(url + "?view=fleet&filter=closed")
	b.see("#branches tbody", "b0001 up closed")
	b.open(url + "?view=fleet&filter=open%3Dnow")
	b.see("#list-title", "1 branch")
	b.see("#branches tbody", "b0000")

	if err := fleet.Branches[1].Terminate(t.Context()); err != nil {
		t.Fatal(err)
	}
	b.open(url + "?view=fleet")
	b.see("#tallies", "Up 1 Down 0 Closed 1")
	b.see("#branches", "b0001 closed")
	b.see("#branches tbody tr", "b0000")
	b.photograph("closed-fleet")
	run("1 up, 0 down, 0 behind, 1 closed.", "branches")

	b.open(url + "?view=top&k=5&wait=10s")
	b.see("#missing", "b0001 closed, but may have counted in this time")
	b.photograph("closed-all-time")
	b.click("#verdict button")
	b.see("#verdict", "Exact Proven over 1 branch")
	b.see("#verdict", "Open branches Left out as closed: b0001.")
	b.photograph("closed-left-out")

	run("Open from ", "reopen", "b0001")
	run("INCOMPLETE", "top", "--where", "open=now")
}
