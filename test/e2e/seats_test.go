//go:build e2e

package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// dialling has a branch dial only one coordinator.
func (r *rig) dialling(i int) func(*branch.Config) {
	return func(c *branch.Config) { c.Coordinators = r.addrs[i : i+1] }
}

// farFromEtcd starts coordinator i with a URL of its own for etcd.
func (r *rig) farFromEtcd(i int, etcd string) node {
	return r.coordinator(i, func(c *coordinator.Config) { c.Etcd = []string{etcd} })
}

// splitFleet has a1 at far, and b1 and b2 at near.
func splitFleet(t *testing.T, stalled *atomic.Bool) (near, far node) {
	r := newRig(t, 2, "a1", "b1", "b2")
	etcd := r.stallableEtcd(stalled)
	near, far = r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	r.branch("b1", r.dialling(0))
	r.branch("b2", r.dialling(0))
	near.awaitTop("where=region=b", "exact")
	far.awaitTop("where=region=a", "exact /a=1")
	return near, far
}

func TestTheLargerSideOfASplitConfirmsChangesAndTheSmallerGivesNoAnswer(t *testing.T) {
	var stalled atomic.Bool
	near, far := splitFleet(t, &stalled)
	serial := far.await("a1", client.StateUp).Serial
	stalled.Store(true)
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Force: true}))(t)
	var asking sync.WaitGroup
	for _, path := range []string{"/v1/top?where=region=a&max_age=1h", "/v1/item?key=/a&where=region=a", "/v1/top", "/v1/roster", "/v1/revocations"} {
		asking.Go(func() { far.wantReply("GET", path, "", 503, "neither etcd nor most") })
	}
	asking.Wait()
	stalled.Store(false)
	far.await("a1", client.StateDown, "certificate_refused")
	far.want("where=region=a", "incomplete a1:unreachable")
}

func TestAWitnessThatHasLostItsDiskMakesNoMajority(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "b2")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	r.branch("b1", r.dialling(0))
	b2 := r.branch("b2")
	r.eventually(func() error { _, err := os.Stat(r.path("b2/stamp")); return err })
	b2.stop()
	b2 = r.branch("b2")
	far.awaitTop("", "incomplete b1:unreachable")
	b2.stop()
	b2 = r.branch("b2", r.dialling(0))
	near.awaitTop("where=region=b", "exact")

	stalled.Store(true)
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: far.await("a1", client.StateUp).Serial, Force: true}))(t)
	b2.stop()
	r.wipe("b2")
	r.branch("b2", r.dialling(1))
	far.await("b2", client.StateUp)
	far.wantReply("GET", "/v1/top?wait=1m&where=region=a", "", 503, "neither etcd nor most")
}

func TestARevocationThatCannotBeConfirmedIsInForceAtOnce(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("b1")
	far.awaitTop("", "exact")
	request := client.RevocationRequest{Serial: near.await("b1", client.StateUp).Serial}
	stalled.Store(true)
	if _, err := near.api.Revoke(t.Context(), request); err == nil || !strings.Contains(err.Error(), "not confirmed") {
		t.Errorf("far still counts b1, but the revocation gave %v", err)
	}
	near.want("", "incomplete b1:unreachable")
	stalled.Store(false)
	r.eventually(func() error { _, err := near.api.Revoke(t.Context(), request); return err })
	far.want("", "incomplete b1:unreachable")
}

// A question about one region, or one that a kept answer serves, does not itself reach most branches.
func TestTwoCoordinatorsAnswerWithoutEtcdWhileMostBranchesAreUp(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "c1")
	etcd := r.useEtcd()
	both := []node{r.coordinator(0), r.coordinator(1)}
	r.branch("a1").send("p", 1, "/a", 1)
	r.branch("b1")
	for _, c := range both {
		c.await("a1", client.StateUp)
		c.await("b1", client.StateUp)
	}
	etcd.Kill()
	for _, c := range both {
		c.want("where=region=a", "exact /a=1")
		c.want("where=region=a&max_age=1h", "exact /a=1")
		c.want("", "incomplete c1:unreachable")
	}
}

// It cannot tell this from newcomerDuringACut.
func TestTheOnlyCoordinatorAnswersWithoutEtcdAndWithoutItsBranches(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 198) {
		return
	}
	r := newSerialRig(t, 2, "b1", "b2", "b3")
	etcd := r.useEtcd()
	retired := r.coordinator(1)
	retired.awaitLoaded()
	retired.stop()
	c := r.coordinator(0)
	r.branch("b1")
	c.await("b1", client.StateUp)
	etcd.Kill()
	c.want("", "incomplete b2:unreachable b3:unreachable")
}

func TestAFleetWithNoBranchConfirmsChangesBesideACoordinatorThatWasCutOffAndRestarted(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	far.awaitLoaded()
	near.awaitLoaded()
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	stalled.Store(true)
	far.stop()
	r.coordinator(1).awaitLoaded()
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
}

// newcomerDuringACut has far, which took itself for the only coordinator, count a1 after a newcomer has revoked it.
func newcomerDuringACut(t *testing.T) (far node) {
	r := newRig(t, 2, "a1", "b1", "b2")
	stalled := new(atomic.Bool)
	far = r.farFromEtcd(1, r.stallableEtcd(stalled))
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	far.awaitTop("where=region=a", "exact /a=1")
	stalled.Store(true)
	near := r.coordinator(0)
	r.branch("b1", r.dialling(0))
	r.branch("b2", r.dialling(0))
	near.awaitTop("where=region=b", "exact")
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: far.await("a1", client.StateUp).Serial, Force: true}))(t)
	return far
}

func TestACoordinatorThatMayNoLongerBeAloneCallsNothingExact(t *testing.T) {
	newcomerDuringACut(t).wantReply("GET", "/v1/top?wait=1m&where=region=a", "", 503, "neither etcd nor most")
}

func TestACoordinatorThatIsNoLongerAloneCountsNoRevokedBranch(t *testing.T) {
	if status, text := newcomerDuringACut(t).do("GET", "/v1/top", ""); status == 200 && strings.Contains(text, `"/a"`) {
		t.Errorf("a1 is revoked, but the answer is %s", text)
	}
}

// The roster that the coordinator falls back to does not admit the only witness.
func TestARefusedBranchShowsThatTheRosterIsOld(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.awaitLoaded()
	if change := must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t); !change.Unwitnessed {
		t.Error("no branch is connected, but the change passes for witnessed")
	}
	r.branch("b2").send("p", 1, "/b", 1000)
	c.await("b2", client.StateUp)
	r.eventually(func() error {
		if must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t).Unwitnessed {
			return errors.New("b2 is connected, but the change passes for unwitnessed")
		}
		return nil
	})
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/v1/roster", "a refused branch")
	r.branch("b1").send("p", 1, "/a", 1)
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	c.awaitTop("", "exact /b=1000 /a=1")
}

func (n node) awaitReply(path, part string) {
	n.Helper()
	n.eventually(func() error {
		if _, text := n.do("GET", path, ""); !strings.Contains(text, part) {
			return errors.New(text)
		}
		return nil
	})
}

// b1 falls silent, so accept-roster waits for it, and an edit is stored meanwhile.
func TestAcceptRosterNamesItsOwnVersionThoughAnEditFollows(t *testing.T) {
	r := newRig(t, 1, "b1")
	var cut atomic.Bool
	c := r.coordinator(0)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} })
	c.await("b1", client.StateUp)
	lost := must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	r.eventually(func() error {
		if must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t).Unwitnessed {
			return errors.New("b1 lacks the stamp")
		}
		return nil
	})
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/v1/roster", "out of date")
	cut.Store(true)
	var editing sync.WaitGroup
	defer editing.Wait()
	editing.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ctx.Err() == nil {
			if _, err := c.api.SetRoster(ctx, rosterOf("b1", "b3", "b4"), client.RosterEdit{}); err == nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	if got := must(c.api.AcceptRoster(t.Context(), "a test"))(t); got.Version != lost.Version+1 || got.Branches != 1 {
		t.Errorf("version %d was written off, and accept-roster says that it has made %+v", lost.Version, got)
	}
}
