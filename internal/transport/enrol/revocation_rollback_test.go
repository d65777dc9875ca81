package enrol_test

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

// "A revocation lasts for good." A single coordinator loses its disk, but another branch was connected all along, and could have kept it.
func TestARevokedBranchIsNotCountedAgainWhenALoneCoordinatorLosesItsDisk(t *testing.T) {
	t.Parallel()
	b := &bed{T: t, dir: t.TempDir(), binary: launchtest.Binary(t)}
	b.run("pki init --dir pki")
	b.check(os.WriteFile(b.path("roster.csv"), []byte("name,kbps\nleeds,100000\ntruro,100000\n"), 0o600))
	b.copy("hq.pem", "pki/coordinator.pem")
	hq := b.coordinator("hq", "")
	api := must(client.New(client.Config{Servers: []string{"http://" + hq.addr}}))
	defer api.Close()
	b.hq, b.api = []*node{hq}, []*client.Client{api}
	b.eventually(func() error { _, err := api.Invitations(t.Context()); return err })
	b.join("leeds")
	b.join("truro")
	l := b.startLoad(b.branch("leeds"), b.branch("truro"))
	l.finish()

	b.run("revoke --reason stolen --server http://" + hq.addr + " " + pki.Serial(b.identity("truro").Certificate()))
	time.Sleep(12 * time.Second) // for two polls of leeds
	hq.kill()
	b.check(os.RemoveAll(b.path("hq")))
	hq.start()
	for deadline := time.Now().Add(35 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if l.ask(api) == nil {
			t.Fatal("an answer is exact, with the counts of the stolen machine")
		}
	}
}
