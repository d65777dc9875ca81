package launch_test

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// No coordinator has seen the batch.
func TestABranchThatIsKilledAndEmptiedIsBehindWithoutAMark(t *testing.T) {
	t.Parallel()
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: "2000kbps/20ms"})
	b := fleet.Branches[0]
	b.Link.Cut(true, true)
	count(t, b, 1)
	b.Kill()
	must(t, os.RemoveAll(b.Dir))
	b.Link.Cut(false, false)
	restart(t, b.Process)

	c, err := fleet.Client(fleet.CoordinatorURLs[0])
	must(t, err)
	defer c.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		answer, err := c.Top(t.Context(), client.Question{K: 1})
		if err == nil && len(answer.Missing) == 1 && answer.Missing[0].Reason == client.Behind {
			break
		} else if err == nil && answer.Status == client.Exact || time.Now().After(deadline) {
			t.Fatalf("a batch is lost, but the answer is %+v (%v)", answer, err)
		}
	}

	b.Kill()
	must(t, b.Wipe())
	if _, err := os.Stat(b.Identity + branch.ProgressSuffix); err == nil {
		t.Error("Wipe stands for a new disk, but has left the note beside the identity")
	}
}
