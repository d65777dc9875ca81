//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// These are the steps of "The data centre is lost" in docs/guide/runbook.md. The first coordinator and etcd are the data centre.
func TestTheStepsForALostDataCentre(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"fresh", "old", "none"} {
		t.Run(backup, func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2")
			r.writeRoster("b1")
			etcd := r.useEtcd()
			centre := r.coordinator(0)
			r.branch("b1", r.dialling(0)).send("p", 1, "/a", 1)
			centre.await("b1", client.StateUp)

			// Beforehand: the branches are told of the other site, and backups go there.
			r.changeSettings(centre, func(s *client.Settings) { s.Coordinators = r.addrs })
			takeBackup := func(which string) {
				if which == backup {
					status, text := centre.do("GET", "/v1/fleet/backup", "")
					if status != 200 {
						t.Fatal(text)
					}
					r.check(os.Mkdir(r.path("coordinator1"), 0o700))
					r.check(os.WriteFile(r.path("coordinator1/"+roster.FileName), []byte(text), 0o600))
				}
			}
			takeBackup("old")
			must(centre.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			r.branch("b2").send("p", 1, "/a", 2)
			centre.awaitTop("", "exact /a=3")
			takeBackup("fresh")

			centre.stop()
			etcd.Kill()
			standby := r.coordinator(1, func(c *coordinator.Config) { c.Etcd = nil })
			standby.awaitReply("/readyz", "outdated")
			standby.wantReply("GET", "/v1/top", "", 503, "outdated")
			standby.await("b1", client.StateUp)
			r.eventually(func() error {
				_, err := standby.api.AcceptRoster(t.Context(), "the data centre is lost")
				return err
			})
			if backup != "fresh" {
				standby.awaitTop("", "exact /a=1")
				// The change that was written off is made again.
				must(standby.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			}
			standby.awaitTop("", "exact /a=3")

			// The old site comes back, and must not answer by its own store.
			etcd.Restart()
			returned := r.coordinator(0)
			returned.awaitReply("/readyz", "outdated")
			returned.wantReply("GET", "/v1/top", "", 503, "outdated")
			standby.want("", "exact /a=3")

			// It is emptied, and the store is moved back.
			returned.stop()
			r.wipe("coordinator0")
			r.wipe("coordinator0.note")
			etcd.Kill()
			etcd.Wipe()
			etcd.Restart()
			standby.stop()
			standby = r.coordinator(1)
			standby.awaitTop("", "exact /a=3")
			returned = r.coordinator(0)
			returned.awaitReady()
			standby.stop()
			returned.awaitTop("", "exact /a=3")
		})
	}
}
