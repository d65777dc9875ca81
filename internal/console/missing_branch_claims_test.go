package console

import (
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// startFleetWithItsBusiestBranchAway has a small branch that answers, and a large one of which the coordinator knows nothing.
func startFleetWithItsBusiestBranchAway(t *testing.T, smallBranchHas string) *launch.Fleet {
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks, DirectDisks: true})
	hq := fleet.Coordinators[0]
	hq.Kill()
	for i, lines := range []string{smallBranchHas, "/video/x\t990\t990\n"} {
		if lines == "" {
			continue
		}
		reply, err := http.Post(fleet.Branches[i].URL+"/v1/updates", "text/tab-separated-values", strings.NewReader("key\trequests\tbytes_saved\n"+lines))
		if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
			t.Fatal(reply, err)
		}
	}
	fleet.Branches[1].Kill()
	for _, step := range []func() error{hq.Wipe, func() error { return hq.Start() }, func() error { return fleet.WaitConnected(t.Context()) }} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	return fleet
}

// wantNeitherToSay asks a question in the console and at the command line. One branch is missing, and neither may claim what the pattern matches.
func wantNeitherToSay(t *testing.T, fleet *launch.Fleet, prefix, claim, truth string) {
	url, b := fleet.Coordinators[0].URL, openTab(t)
	b.open(url + "?by=requests&wait=20s&prefix=" + prefix)
	b.see("#verdict", "1 of 2 branches is missing")
	b.photograph(strings.ReplaceAll(t.Name(), "/", "-"))
	printed, _ := exec.Command(fleet.Binary, "top", "--server", url, "--by", "requests", "--wait", "20s", "--prefix", prefix).CombinedOutput()
	for who, text := range map[string]string{"the console": b.eval(`document.querySelector("#ranking").innerText`), "treetop top": string(printed)} {
		if found := regexp.MustCompile(claim).FindString(strings.Join(strings.Fields(text), " ")); found != "" {
			t.Errorf("%s says %q, but %s", who, found, truth)
		}
	}
}

func TestAnIncompleteAnswerDoesNotSayThatThereIsNothing(t *testing.T) {
	if knownbug.Open(t, 39) {
		return
	}
	t.Run("under a prefix", func(t *testing.T) {
		wantNeitherToSay(t, startFleetWithItsBusiestBranchAway(t, "/a\t9\t9\n"), "/video/", `No key that starts with /video/ has any requests\.`, "/video/x has 990 at the missing branch")
	})
	t.Run("in the fleet", func(t *testing.T) {
		wantNeitherToSay(t, startFleetWithItsBusiestBranchAway(t, ""), "", `No branch has counted anything yet\.`, "the missing branch has")
	})
}

// A count that is only bounded has ≥, and a ratio over the branches that answered has ≈. A share must not stand bare either.
func TestAShareOfUnknownTrafficIsNotGivenAsAFact(t *testing.T) {
	if knownbug.Open(t, 39) {
		return
	}
	fleet := startFleetWithItsBusiestBranchAway(t, "/a\t9\t9\n/b\t1\t1\n")
	wantNeitherToSay(t, fleet, "", `unbounded 90\.00%`, "/a has 0.9% of the requests")
}
