//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// In both tests the coordinator keeps its own disk. It must not count less than it has counted before.

func TestAMarkThatWasAnsweredOutlivesARestartWhileEtcdIsDown(t *testing.T) {
	r := newRig(t, 1, "b1")
	etcd := r.useEtcd()
	c := r.coordinator(0)
	c.awaitRoster("b1")
	etcd.Kill()
	b := r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.stop()
	r.copyDir("old", "b1")
	b = r.branch("b1")
	b.send("p", 2, "/a", 10)
	c.awaitReply("/v1/top", `"lower":"11"`)
	b.stop()
	c.stop()
	r.copyDir("b1", "old")

	etcd.Restart()
	c = r.coordinator(0)
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /a=11, and now says %q", summary(answer))
	}
}

func TestAMarkThatWasAnsweredOutlivesAKill(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	// A copy of a running node's folder is what a kill would leave.
	asIfKilled := func(to, from string) {
		r.eventually(func() error {
			r.wipe(to)
			return os.CopyFS(r.path(to), os.DirFS(r.path(from)))
		})
		r.wipe(to + "/" + branch.BirthmarkFile)
	}
	saved := func(dir string) []byte { return must(os.ReadFile(r.path(dir + "/" + roster.FileName)))(t) }
	// The kill comes just after an answer: the first for which nothing was saved, or else the last.
	var answered string
	for batch := 1; batch <= 100; batch++ {
		asIfKilled("old", "b1")
		before := saved("coordinator0")
		b.send("p", batch, "/a", 1)
		answered = fmt.Sprint("exact /a=", batch)
		c.want("", answered)
		asIfKilled("killed", "coordinator0")
		if bytes.Equal(before, saved("killed")) {
			break
		}
	}
	b.stop()
	c.stop()

	r.copyDir("coordinator0", "killed")
	r.copyDir("b1", "old")
	c = r.coordinator(0)
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered %q, and now says %q", answered, summary(answer))
	}
}
