//go:build e2e

package e2e

import (
	"maps"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// One coordinator goes on running, as the guide advises. The other restarts.
func TestARosterChangeThatIsConfirmedOnAnEmptyEtcdIsNotUndone(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := r.useEtcd()
	running, other := r.coordinator(0), r.coordinator(1)
	running.awaitRoster("b1")
	must(running.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	must(running.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	other.awaitRoster("b1", "b2", "b3")
	other.stop()
	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()

	// Each adds a branch as the guide says: (treetop roster; echo ...) | treetop roster -
	add := func(c node, name string) {
		r.eventually(func() error {
			csv, version, err := c.api.Roster(t.Context())
			if err == nil {
				_, err = c.api.SetRoster(t.Context(), append(csv, name+",100000,n\n"...), client.RosterEdit{IfVersion: version})
			}
			return err
		})
	}
	other = r.coordinator(1)
	other.awaitReply("/readyz", "outdated")
	other.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b2", "b3", "b4")), 503, "out of date")
	other.accept()
	add(other, "new1")
	add(running, "new2")
	_, text := running.do("GET", "/v1/roster", "")
	for _, name := range []string{"b2", "b3", "new1", "new2"} {
		if !strings.Contains(text, name) {
			t.Errorf("%s was confirmed, and nobody has removed it, but the roster is %q", name, text)
		}
	}
}

// After etcd has lost its data, a new coordinator stores another roster as version 1, and that is put in force.
// The two have as many branches, and b has another place in each.
func TestARosterOfTheSameVersionGivesNoBranchTheReportsOfAnother(t *testing.T) {
	r := newRig(t, 2, "a", "b", "c")
	before, after, leaver := []string{"a", "b"}, []string{"b", "c"}, "a"
	etcd := r.useEtcd()
	r.writeRoster(before...)
	running, gone, b := r.coordinator(0), r.branch(leaver), r.branch("b")
	gone.send("p", 1, "/of-the-leaver", 1000)
	b.send("p", 1, "/of-b", 5)
	running.await(leaver, client.StateUp)
	running.await("b", client.StateUp)
	ofB := running.want("k=1&prefix=/of", "exact /of-the-leaver=1000").Snapshots["b"]
	gone.stop()
	b.stop()

	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()
	r.writeRoster(after...)
	r.coordinator(1).accept()
	must(running.api.SetRoster(t.Context(), rosterOf(after...), client.RosterEdit{Remove: true}))(t)
	running.awaitRoster(after...)

	answer := running.top("k=1&prefix=/of&where=name=b")
	if got, named := answer.Snapshots["b"]; named && got.Epoch != ofB.Epoch {
		t.Errorf("b is said to be at the epoch %s, but has only had %s", got.Epoch, ofB.Epoch)
	}
	for _, it := range answer.Items {
		if it.Key != "/of-b" {
			t.Errorf("b has never had %s, which is said to have at least %d there, and certain=%v", it.Key, it.Lower, it.Certain)
		}
	}
}

func (r *rig) openEtcd() roster.Store {
	return must(roster.OpenEtcd(r.etcd, "treetop/", nil, r.logger("test")))(r)
}

func (r *rig) etcdRecords() fleetstate.Records {
	store := r.openEtcd()
	defer store.Close()
	return must(store.Read(r.Context(), ""))(r)
}

// restoreEtcd takes etcd back to some records, in one step.
func (r *rig) restoreEtcd(snapshot fleetstate.Records) {
	store, put := r.openEtcd(), fleetstate.Records{}
	defer store.Close()
	for key := range r.etcdRecords() {
		put[key] = nil
	}
	maps.Copy(put, snapshot)
	must(store.Commit(r.Context(), fleetstate.Txn{Put: put}))(r)
}

// The command is given to a coordinator that was down for the changes, or has no folder at all.
func TestOneCommandAfterEtcdIsLostKeepsAllThatAnyCopyHas(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"old", "empty", "empty, and all restart", "empty, and begun by a new folder", "empty, and met by a new folder"} {
		t.Run(fault, func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2", "stolen")
			r.note = r.path("note")
			r.writeRoster("b1")
			etcd := r.useEtcd()
			c, other := r.coordinator(0), r.coordinator(1)
			other.awaitLoaded()
			other.stop()
			snapshot := r.etcdRecords()
			rollBack(c, "p")
			must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2", "stolen"), client.RosterEdit{}))(t)
			c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("stolen")), 200, "")

			restarts := strings.Contains(fault, "and")
			if restarts {
				c.stop()
			}
			if fault == "old" {
				r.restoreEtcd(snapshot)
			} else {
				etcd.Kill()
				etcd.Wipe()
				etcd.Restart()
			}
			newFolder := strings.Contains(fault, "new folder")
			if newFolder {
				r.wipe("coordinator1")
			}
			begun := strings.Contains(fault, "begun")
			if begun {
				r.withoutNotes() // or it would not begin etcd
			}
			other = r.coordinator(1)
			other.awaitLoaded()
			if restarts {
				c = r.coordinator(0)
			}
			for _, n := range []node{c, other} {
				n.awaitReply("/readyz", "outdated")
				n.wantReply("GET", "/v1/top", "", 503, "accept-roster")
			}
			if got := other.accept(); !got.FromCopy || got.Version != 2 || got.Revocations != 1 || len(got.WrittenOff) > 0 != begun {
				t.Errorf("accept-roster gave %+v", got)
			}
			for _, name := range []string{"b1", "b2", "stolen"} {
				r.branch(name)
			}
			for _, n := range []node{other, c} {
				n.await("stolen", client.StateDown, "certificate_refused")
				n.awaitConnected("b1")
				n.awaitConnected("b2")
				n.want("", "incomplete b1:behind stolen:unreachable")
			}
		})
	}
}

func TestACoordinatorWithAnOldOrEmptyFolderCatchesUpFromEtcdByItself(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"old", "empty"} {
		t.Run(folder, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			r.writeRoster("b1")
			r.useEtcd()
			r.startAndStopCoordinator()
			r.copyDir("backup", "coordinator0")
			c := r.coordinator(0)
			rollBack(c, "p")
			must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			c.stop()
			r.wipe("coordinator0")
			if folder == "old" {
				r.copyDir("coordinator0", "backup")
			}
			c = r.coordinator(0)
			r.branch("b1")
			c.awaitLoaded()
			c.awaitConnected("b1")
			c.want("", "incomplete b1:behind b2:unreachable")
		})
	}
}
