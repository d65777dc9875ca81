//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The only mark of b1's second batch is on the disk of a coordinator that could not write to etcd.
func TestABranchIsNotCountedWithoutBatchesThatAnotherCoordinatorHasCounted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 20) {
		return
	}
	for _, how := range []string{"the other is cut off from etcd", "etcd is down", "etcd was down"} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2", "b3")
			var asked, saw node
			var cut, mend func()
			if how == "the other is cut off from etcd" {
				asked, saw, cut = r.twoWithOneLineToEtcd()
			} else {
				etcd := r.useEtcd()
				asked, saw, cut, mend = r.coordinator(0), r.coordinator(1), etcd.Kill, etcd.Restart
			}
			r.branch("b2")
			r.branch("b3")
			b := r.branch("b1")
			b.send("p", 1, "/a", 1)
			asked.awaitTop("", "exact /a=1")
			b.stop()
			r.copyDir("snapshot", "b1")
			b = r.branch("b1", r.dialling(1))
			saw.awaitTop("", "exact /a=1")

			cut()
			b.send("p", 2, "/a", 10)
			saw.awaitTop("", "exact /a=11")
			if mend != nil {
				saw.stop()
			}
			b.stop()
			r.copyDir("b1", "snapshot")
			if how == "etcd was down" {
				mend()
			}
			r.branch("b1", r.dialling(0))
			r.eventually(func() error {
				answer, err := asked.api.Top(t.Context(), client.Question{})
				if err != nil {
					return err
				} else if answer.Status == client.Exact {
					t.Errorf("a coordinator had counted /a=11, but the answer is %q", summary(answer))
				} else if len(answer.Missing) == 0 || answer.Missing[0].Reason != "behind" {
					return fmt.Errorf("the answer is %q", summary(answer))
				}
				return nil
			})
		})
	}
}
