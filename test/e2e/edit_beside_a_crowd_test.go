//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// editBesideACrowd returns the replies to five questions that went ahead of a slow read of etcd, and then met another
// coordinator's edit. They hear of it from etcd, or else from the branch while the read is still under way.
func editBesideACrowd(t *testing.T, fromEtcd bool) []string {
	r := newSerialRig(t, 2, "b1")
	var stalled, cut atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.coordinator(1, func(c *coordinator.Config) { c.Etcd = []string{etcd} })
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.addrs[0], r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	stalled.Store(true)
	defer stalled.Store(false)
	cut.Store(true)
	replies := make([]string, 5)
	var asking sync.WaitGroup
	defer asking.Wait()
	var ended atomic.Int64
	for i := range replies {
		asking.Go(func() {
			defer ended.Add(1)
			status, text := far.do("GET", fmt.Sprintf("/v1/top?wait=1m&prefix=/%d/", i), "")
			replies[i] = fmt.Sprint(status, " ", text)
		})
	}
	r.eventually(func() error {
		if _, text := far.do("GET", "/v1/questions", ""); strings.Count(text, `"seconds"`)+int(ended.Load()) < len(replies) {
			return errors.New(text)
		}
		return nil
	})
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	if fromEtcd {
		stalled.Store(false)
		far.awaitRoster("b1", "b2")
	}
	cut.Store(false)
	asking.Wait()
	return replies
}

// Bug 575.
func TestAQuestionThatAnEditOvertakesIsNotToldOfALoss(t *testing.T) {
	t.Parallel()
	for _, reply := range editBesideACrowd(t, false) {
		if strings.Contains(reply, "accept-roster") || strings.Contains(reply, "fleet.db") {
			t.Errorf("nothing is lost, but a question got %s", reply)
		}
	}
}

func TestAnEditFailsNoQuestionOfACrowdWhileEtcdIsSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 575) {
		return
	}
	for _, reply := range editBesideACrowd(t, true) {
		if !strings.HasPrefix(reply, "200 ") {
			t.Errorf("a question got %s", reply)
		}
	}
}
