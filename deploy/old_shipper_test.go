//go:build e2e

package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// expectRecent asks about the last minutes. An exact answer must have so many requests, and one is waited for if it is due.
func (u *upgrade) expectRecent(requests uint64, due bool) {
	u.Helper()
	eventually(u.T, func() error {
		answer, err := u.hq.Top(u.Context(), client.Question{By: "requests", Last: 10 * time.Minute})
		switch {
		case err != nil:
			return err
		case answer.Status != client.Exact && (due || len(answer.NotFed) > 0):
			return fmt.Errorf("the answer lacks %+v", answer.Missing)
		case answer.Status == client.Exact && (len(answer.Items) != 1 || uint64(answer.Items[0].Lower) != requests):
			u.Fatalf("the last minutes have %+v, want %d requests", answer.Items, requests)
		}
		return nil
	})
}

// A shipper of oldCommit gives no times. None of its lines may be lost, or count in the window of their arrival.
func TestAnOldShippersLinesWaitForItsUpgrade(t *testing.T) {
	t.Parallel()
	old, present := buildOld(t), launchtest.Binary(t)
	earlier := time.Now().Add(-3 * time.Hour)
	for name, before := range map[string]func(u *upgrade, startBranch func(string)){
		"its first run": func(u *upgrade, startBranch func(string)) {
			startBranch(present)
			u.expectRefused("leeds", old, "--once")
		},
		"a batch that was never sent": func(u *upgrade, startBranch func(string)) {
			u.must(os.WriteFile(filepath.Join(u.dir, "leeds.log"), nil, 0o600))
			clear(u.want)
			startBranch(old)
			u.start("shipper", old, u.shipLine("leeds", ""))
			u.expectLogged("shipper", "shipping")
			time.Sleep(time.Second) // for its first, empty batch
			u.stop("leeds")
			u.log("leeds", earlier)
			u.expectLogged("shipper", "cannot ship everything")
			startBranch(present)
			u.expectLogged("shipper", "upgrade the shipper")
			u.stop("shipper")
		},
		"batches that the branch has lost": func(u *upgrade, startBranch func(string)) {
			startBranch(old)
			u.must(u.command(old, u.shipLine("leeds", "--once")).Run())
			u.stop("leeds")
			u.must(os.RemoveAll(filepath.Join(u.dir, "leeds")))
			startBranch(present)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUpgrade(t)
			u.must(os.WriteFile(filepath.Join(u.dir, "roster.csv"), []byte("name,kbps\nleeds,100000\n"), 0o600))
			u.must(u.command(old, "pki init --dir pki").Run())
			u.must(u.command(old, "pki issue --dir pki leeds").Run())
			u.log("leeds", earlier)
			before(u, func(binary string) {
				u.start("leeds", binary, u.branchLine("leeds"))
				u.expectLogged("leeds", "the branch is ready")
			})
			u.expectRefused("leeds", old, "") // as when it is restarted, and leaves a feed
			u.coordinator(present)
			recent := u.log("leeds", time.Now())
			u.start("shipper", present, u.shipLine("leeds", ""))
			u.expectLogged("shipper", "shipping")
			u.expectCounted()
			u.expectRecent(recent, name == "its first run") // the others have newer batches, or a loss
		})
	}
}

// expectCounted waits for an exact answer with every line, from a branch that has one feed.
func (u *upgrade) expectCounted() {
	u.Helper()
	eventually(u.T, func() error {
		answer, err := u.hq.Top(u.Context(), client.Question{By: "requests"})
		if err != nil {
			return err
		} else if answer.Status != client.Exact || len(answer.Items) != 1 || uint64(answer.Items[0].Lower) != u.want[answer.Items[0].Key] {
			return fmt.Errorf("the answer has %+v and lacks %+v, want %v", answer.Items, answer.Missing, u.want)
		}
		list, err := u.hq.Branches(u.Context())
		if err == nil && len(list.Branches[0].Feeds) != 1 {
			err = fmt.Errorf("the feeds are %+v", list.Branches[0].Feeds)
		}
		return err
	})
}
