package enrol_test

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// newLoneBed has one coordinator without etcd, and leeds, which is up. truro is on the roster too.
func newLoneBed(t *testing.T) (*bed, *node) {
	b, hq := newEmptyLoneBed(t)
	b.join("leeds")
	b.branch("leeds")
	b.awaitState(hq, "leeds", client.StateUp)
	b.eventually(func() error { _, err := os.Stat(b.path("leeds/stamp")); return err })
	return b, hq
}

func newEmptyLoneBed(t *testing.T) (*bed, *node) {
	t.Parallel()
	return newLoneBedOf(t, launchtest.Binary(t))
}

func newLoneBedOf(t *testing.T, binary string) (*bed, *node) {
	b := &bed{T: t, dir: t.TempDir(), binary: binary}
	b.run("pki init --dir pki")
	b.check(os.WriteFile(b.path("roster.csv"), []byte("name,kbps\nleeds,100000\ntruro,100000\n"), 0o600))
	b.copy("hq.pem", "pki/coordinator.pem")
	hq := b.coordinator("hq", "")
	api := must(client.New(client.Config{Servers: []string{"http://" + hq.addr}}))
	t.Cleanup(api.Close)
	b.hq, b.api = []*node{hq}, []*client.Client{api}
	b.eventually(func() error { _, err := api.Invitations(t.Context()); return err })
	return b, hq
}

func (b *bed) acceptRoster() { b.run("accept-roster --reason lost --server http://" + b.hq[0].addr) }

func TestTheRevocationThatAJoinMakesIsWitnessedBeforeTheJoinEnds(t *testing.T) {
	b, _ := newLoneBed(t)
	b.join("truro")
	before := b.read("leeds/stamp")
	b.run(b.invite("truro") + " --identity replacement.pem")
	if b.read("leeds/stamp") == before {
		t.Error("truro's first identity is revoked, but only the coordinator's disk knows")
	}
}

func TestAUsedInvitationStaysUsedWhenALoneCoordinatorsDiskGoesBack(t *testing.T) {
	b, hq := newLoneBed(t)
	join := b.invite("truro")
	backup := b.read("hq/fleet.db")
	b.run(join + " --identity truro.pem")
	hq.kill()
	b.check(os.WriteFile(b.path("hq/fleet.db"), []byte(backup), 0o600))
	hq.start()
	b.awaitState(hq, "leeds", client.StateUp)
	if b.try(join+" --identity thief.pem --timeout 5s") == nil {
		t.Error("a second machine has joined with one invitation")
	}
	b.acceptRoster()
	b.wantFailure(join+" --identity thief.pem", "expired")
	b.run(b.invite("truro") + " --identity replacement.pem")
}

func TestAWithdrawnInvitationStaysWithdrawnWhenALoneCoordinatorsDiskGoesBack(t *testing.T) {
	b, hq := newLoneBed(t)
	leaked := b.invite("truro")
	backup := b.read("hq/fleet.db")
	b.invite("truro")
	hq.kill()
	b.check(os.WriteFile(b.path("hq/fleet.db"), []byte(backup), 0o600))
	hq.start()
	b.awaitState(hq, "leeds", client.StateUp)
	b.wantFailure(leaked+" --identity thief.pem --timeout 15s", "out of date")
	b.acceptRoster()
	b.wantFailure(leaked+" --identity thief.pem", "expired")
}

// No branch is connected during the second join, so the new identity is the only trace of it.
func TestAnIdentityShowsThatItsJoinWasLost(t *testing.T) {
	b, hq := newEmptyLoneBed(t)
	b.run(b.invite("truro") + " --identity stolen.pem")
	join := b.invite("truro")
	backup := b.read("hq/fleet.db")
	b.run(join + " --identity truro.pem")
	hq.kill()
	b.check(os.WriteFile(b.path("hq/fleet.db"), []byte(backup), 0o600))
	hq.start()
	truro := b.branch("truro")
	b.awaitOutdated()
	b.acceptRoster()
	truro.awaitLog("let it join again")
	stolen := b.branch("stolen")
	stolen.awaitLog("replaced this identity")
	b.wantFailure(join+" --identity thief.pem", "expired")
	b.run(b.invite("truro") + " --identity truro.pem")
	b.awaitState(hq, "truro", client.StateUp)
	stolen.awaitLog("certificate is revoked")
}

func TestAMachineThatALostJoinReplacedIsRefusedAfterARestart(t *testing.T) {
	b, hq := newEmptyLoneBed(t)
	b.run(b.invite("truro") + " --identity replaced.pem")
	join := b.invite("truro")
	backup := b.read("hq/fleet.db")
	b.run(join + " --identity truro.pem")
	hq.kill()
	b.check(os.WriteFile(b.path("hq/fleet.db"), []byte(backup), 0o600))
	hq.start()
	truro := b.branch("truro")
	b.awaitOutdated()
	truro.awaitLog("let it join again")
	truro.kill()
	b.acceptRoster()
	hq.kill()
	hq.start()
	b.branch("replaced").awaitLog("certificate is revoked")
	b.run(b.invite("truro") + " --identity truro.pem")
	truro.start()
	b.awaitState(hq, "truro", client.StateUp)
}

func TestAJoinShutsOutAnIdentityThatWasIssuedByHand(t *testing.T) {
	b, hq := newLoneBed(t)
	b.run("pki issue --dir pki truro")
	b.copy("truro.pem", "pki/truro.pem")
	old := b.branch("truro")
	b.awaitState(hq, "truro", client.StateUp)
	b.run(b.invite("truro") + " --identity replacement.pem")
	old.awaitLog("another machine has joined as this branch")
}
