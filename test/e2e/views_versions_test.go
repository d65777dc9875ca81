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
	wantBounded(t, "k=1", c.want("k=1", "incomplete b:unreachable"), "b", used.Seq, "/new", 1_000_000)
}

// The folder has no record of any of the hours.
func TestWithEtcdWindowsStayBoundedAfterHoursOnAFolderThatTakesNoChange(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.useEtcd()
	r.setHour(0)
	c := r.coordinator(0)
	c.awaitRoster("a", "b")
	_, b := r.branch("a"), r.branch("b")
	views := filepath.Join(r.coordinatorConfig(0).Dir, "views")
	r.check(errors.Join(os.Rename(views, views+"-aside"), os.WriteFile(views, nil, 0o600)))
	for hour := range 4 {
		r.setHour(hour)
		b.send("p", hour+1, "/a", 1)
		c.awaitTop(window(hour, 100), "exact /a=1")
	}
	b.stop()
	c.stop()

	r.check(errors.Join(os.Remove(views), os.Rename(views+"-aside", views)))
	c = r.coordinator(0)
	c.await("a", client.StateUp)
	wantBounded(t, "", c.want(window(1, 100), "incomplete b:unreachable"), "b", 4, "/a", 3)
}
