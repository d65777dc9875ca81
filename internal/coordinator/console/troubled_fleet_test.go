package console

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestEachCoordinatorNamesTheBranchesThatAreFullBehindOrHaveAGap(t *testing.T) {
	t.Parallel()
	launchtest.Need(t, "etcd")
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Names: []string{"hull", "ripon", "york"}, Regions: []string{"north", "north", "north"},
		Coordinators: 2, Links: launch.NoLinks, DirectDisks: true, BranchArgs: []string{"--key-limit=1000"}})
	hull, ripon, york := fleet.Branches[0], fleet.Branches[1], fleet.Branches[2]

	var many strings.Builder
	for i := range 1100 {
		fmt.Fprintf(&many, "/%d\t1\n", i)
	}
	post(t, hull.URL, "key\tbytes_saved\n/a\t500\n")
	post(t, hull.URL, "key\tbytes_saved\n"+many.String())
	deliver := func(to *launch.Branch, batch *client.Batch) {
		c, err := fleet.Client(to.URL)
		if err == nil {
			_, err = c.Deliver(t.Context(), client.Delivery{Producer: "log", Number: 1, Batch: batch})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	overflow := client.NewBatch("bytes_saved")
	overflow.AllowOverflow()
	if err := overflow.Add("/one-too-many", 1); err != nil {
		t.Fatal(err)
	}
	deliver(hull, overflow)

	post(t, ripon.URL, "key\tbytes_saved\n/b\t1\n")
	b.open(fleet.CoordinatorURLs[0] + "?view=top&wait=1m&prefix=/b")
	b.see("#ranking tbody", "/b") // only headquarters will remember it
	ripon.Kill()
	if err := errors.Join(ripon.Wipe(), ripon.Start(), ripon.WaitReady(t.Context())); err != nil {
		t.Fatal(err)
	}

	batch := client.NewLogBatch(time.Hour, "bytes_saved")
	batch.AddGap(time.Now().Add(-time.Minute), time.Now(), "its disk was full")
	deliver(york, batch)

	for _, url := range fleet.CoordinatorURLs {
		b.open(url + "?view=fleet")
		b.await(`[...document.querySelectorAll("#branches tbody tr")].find((row) => row.innerText.includes("ripon"))?.innerText`, "behind")
		b.open(url + "?view=top&wait=1m")
		for _, words := range []string{"Incomplete", "a full branch (hull", "york: its log has a gap", "ripon (behind"} {
			b.seeInDetails("#verdict", words)
		}
		b.see("#ranking tbody tr", "500 B")
	}
}
