//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/roster"
)

// Two coordinators confirm a change each, apart. No branch is there to witness either.
func TestARestartDoesNotForgetThatAConfirmedRosterWasReplaced(t *testing.T) {
	r := newRig(t, 2, "b1")
	lone := r.coordinator(0)
	lone.awaitRoster("b1")
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	lone.stop()
	r.useEtcd()
	newcomer := r.coordinator(1)
	newcomer.awaitRoster("b1")
	must(newcomer.api.SetRoster(t.Context(), rosterOf("b1", "b4"), client.RosterEdit{}))(t)
	newcomer.stop()

	for _, i := range []int{0, 0, 1} {
		c := r.coordinator(i)
		c.awaitLoaded()
		c.wantReply("GET", "/v1/roster", "", 503, "out of date")
		c.stop()
	}
	c := r.coordinator(0)
	c.awaitLoaded()
	must(c.api.AcceptRoster(t.Context(), "a test"))(t)
	r.coordinator(1).awaitRoster("b1", "b2", "b3")
}

// etcd is empty, and the coordinator that has the roster is down. b1 dials a moment after the edit has arrived.
func TestAnEditAtANewCoordinatorWaitsForWhatTheBranchesKnow(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	lone, b1 := r.coordinator(0), r.branch("b1")
	lone.await("b1", client.StateUp)
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	lone.stop()
	b1.stop()

	r.useEtcd()
	opened := must(branch.Open(r.branchConfig("b1")))(t)
	newcomer := r.coordinator(1)
	newcomer.awaitLoaded()
	r.run(opened.URL(), func(ctx context.Context) error {
		time.Sleep(200 * time.Millisecond)
		return opened.Run(ctx)
	})
	newcomer.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b3")), 503, "out of date")
	r.coordinator(0)
	newcomer.awaitRoster("b1", "b2")
}

func (n node) awaitLoaded() {
	n.Helper()
	n.eventually(func() error {
		_, err := n.api.Branches(n.Context())
		return err
	})
}

// dropHistory leaves a stopped coordinator's roster as builds before 0.1.0 stored it, with no earlier versions.
func (r *rig) dropHistory(dir string) {
	store := must(roster.OpenFile(r.path(dir + "/" + roster.FileName), r.logger("test")))(r)
	defer store.Close()
	r.check(roster.Update(r.Context(), store, "roster", func(old []byte) ([]byte, error) {
		var record struct {
			Roster struct {
				Version int64  `json:"version"`
				CSV     []byte `json:"csv_gzip"`
			} `json:"roster"`
		}
		r.check(json.Unmarshal(old, &record))
		return json.Marshal(record)
	}))
}

// Such a build left the roster of a coordinator's lone days in its folder, and went on with the one in etcd.
func TestAnUpgradeDoesNotPutALeftoverRosterInPlaceOfEtcds(t *testing.T) {
	r := newRig(t, 2, "b1")
	lone := r.coordinator(0)
	lone.awaitRoster("b1")
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	lone.stop()
	r.dropHistory("coordinator0")
	r.useEtcd()
	other := r.coordinator(1)
	other.awaitRoster("b1")
	must(other.api.SetRoster(t.Context(), rosterOf("b1", "b4"), client.RosterEdit{}))(t)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := r.openCoordinator(r.coordinatorConfig(0)).Run(ctx); err == nil || !strings.Contains(err.Error(), "changed apart") {
		t.Errorf("the start gave %v", err)
	}
	other.wantReply("GET", "/v1/roster", "", 200, "b4")
}
