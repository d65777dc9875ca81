//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch"
)

func TestTimedBackupsKeepTheLastTwoAndThoseOfALostDisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	// The branch looks every 75 ms. The test spares itself the wait by making the last backup look old.
	const every = 3600 * time.Millisecond
	folder := r.path("backups")
	start := func() node {
		return r.branch("b1", func(c *branch.Config) { c.BackupDir, c.BackupEvery = folder, every })
	}
	list := func() []string { return must(filepath.Glob(folder + "/backup-*.tar"))(t) }
	// awaitOneMore waits for a backup that was begun after the call.
	awaitOneMore := func() {
		seen := list()
		for range 2 {
			r.eventually(func() error {
				all := list()
				if len(all) == 0 || slices.Contains(seen, all[len(all)-1]) {
					for _, old := range all {
						_ = os.Chtimes(old, time.Time{}, time.Now().Add(-every)) // the branch may have removed it
					}
					return fmt.Errorf("no backup has followed %q", all)
				}
				seen = all
				return nil
			})
		}
	}
	c, b := r.coordinator(0), start()
	b.send("p", 1, "/a", 7)
	c.awaitSummary("", "exact /a=7")
	awaitOneMore()
	awaitOneMore()
	b.wantReply("GET", "/readyz", "", 200, `"backup":{"file":"`+folder)
	b.stop()
	beforeLoss := list()
	if len(beforeLoss) != 2 {
		t.Fatalf("the folder has %q", beforeLoss)
	}

	r.wipe("b1")
	b = start()
	c.awaitSummary("", "incomplete b1:behind")
	for _, path := range beforeLoss {
		r.check(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	r.eventually(func() error {
		if _, text := b.do("GET", "/readyz", ""); !strings.Contains(text, `"overdue":true,"problem":"the branch is behind`) {
			return fmt.Errorf("the branch says %s", text)
		}
		return nil
	})
	r.eventually(func() error {
		c.top("") // each reply tells of the branch's troubles
		if _, text := c.do("GET", "/metrics", ""); !strings.Contains(text, `treetop_branch_warnings{code="backup_old"} 1`) {
			return errors.New("the coordinator does not warn of the backup")
		}
		return nil
	})

	must(c.api.AcceptLoss(t.Context(), "b1", "the disk died"))(t)
	b.send("q", 1, "/b", 1)
	awaitOneMore()
	awaitOneMore()
	b.stop()
	if all := list(); len(all) != 4 || !slices.Equal(all[:2], beforeLoss) {
		t.Fatalf("the folder has %q, and had %q before the loss", all, beforeLoss)
	}
	r.restore("restored", string(must(os.ReadFile(beforeLoss[1]))(t)))
	restored := r.branch("b1", func(c *branch.Config) { c.Dir, c.Coordinators = r.path("restored"), nil })
	restored.wantReply("GET", "/v1/producers/p", "", 200, `"expected_batch":2`)
}
