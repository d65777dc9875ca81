//go:build e2e

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestWithEtcdAFolderThatTakesNoChangeCostsNoRankingAndNoRightAnswer(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.useEtcd()
	c := r.coordinator(0)
	c.awaitRoster("a", "b")
	a, b := r.branch("a"), r.branch("b")
	a.send("p", 1, "/old", 10)
	b.send("p", 1, "/old", 10)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("k=1", "exact /old=20")

	views := filepath.Join(r.coordinatorConfig(0).Dir, "views")
	r.check(errors.Join(os.Rename(views, views+"-aside"), os.WriteFile(views, nil, 0o600)))
	b.send("p", 2, "/new", 1_000_000)
	used := c.want("k=1", "exact /new=1000000").Snapshots["b"]
	b.stop()
	c.stop()

	r.check(errors.Join(os.Remove(views), os.Rename(views+"-aside", views)))
	c = r.coordinator(0)
	c.await("a", client.StateUp)
	if got, bounded := c.want("k=1", "incomplete b:unreachable").Snapshots["b"]; bounded && got.Seq < used.Seq {
		t.Errorf("b counts at seq %d, although an answer has had it at %d", got.Seq, used.Seq)
	}
}
