//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// No coordinator saw the lost batch, and no producer has called since. Only the file system shows that the folder is a copy.
func TestAFolderThatWasReplacedByACopyWaitsForItsProducers(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	needBirthTimes(t, r.path("b1/"+branch.BirthmarkFile))
	b.send("p", 1, "/a", 1)
	b.send("q", 1, "/b", 1)
	c.awaitTop("", "exact /a=1 /b=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.check(os.CopyFS(r.path("old"), os.DirFS(r.path("b1"))))
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("q", 2, "/b", 1000)
	b.stop()

	r.wipe("b1")
	r.check(os.Rename(r.path("old"), r.path("b1")))
	b = r.branch("b1")
	c.awaitConnected("b1")
	c.want("", "incomplete b1:behind")
	b.send("p", 2, "/a", 10)
	c.want("", "incomplete b1:behind")
	b.wantReply("POST", "/v1/updates?producer=q&batch=3", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	b.send("q", 2, "/b", 1000)
	c.awaitTop("", "exact /b=1001 /a=11")
}

func needBirthTimes(t *testing.T, birthmark string) {
	if text := must(os.ReadFile(birthmark))(t); text[0] == ' ' {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
}
