//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The only marks are in the folder of the old coordinator, which has yet to move to etcd.
func TestANewCoordinatorThatBeginsEtcdDoesNotCountAnEmptiedBranch(t *testing.T) {
	if knownbug.Open(t, 20) {
		return
	}
	r := newRig(t, 2, "b1")
	old, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")

	r.useEtcd()
	c := r.coordinator(1)
	r.branch("b1")
	r.eventually(func() error {
		answer, err := c.api.Top(t.Context(), client.Question{})
		if err != nil {
			return err
		} else if answer.Status == client.Exact {
			t.Errorf("a coordinator had seen /a=10, but the answer is %q", summary(answer))
		} else if len(answer.Missing) == 0 || answer.Missing[0].Reason != "behind" {
			return fmt.Errorf("the answer is %q", summary(answer))
		}
		return nil
	})
}
