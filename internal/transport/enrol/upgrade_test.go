package enrol_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// lastRelease has stamps of format 1, and speaks treetop/4.
const lastRelease = "bae4d86b"

// upgrade stops a node as a package's upgrade does, and starts it with this build.
func (n *node) upgrade() {
	n.bed.check(n.process.Process.Signal(syscall.SIGTERM))
	n.bed.check(n.process.Wait())
	n.bed.binary = launchtest.Binary(n.bed.T)
	n.start()
}

// awaitOtherStamp returns the branch's stamp once that is not the given one.
func (n *node) awaitOtherStamp(old string) (stamp string) {
	n.bed.Helper()
	n.bed.eventually(func() error {
		stamp = n.bed.read(n.name + "/stamp")
		if stamp == old {
			return errors.New(n.name + " has no new stamp")
		}
		return nil
	})
	return stamp
}

func TestAFleetWithEtcdIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	t.Parallel()
	b := newBedOf(t, launchtest.BinaryAt(t, lastRelease), time.Hour, "leeds", "truro")
	b.join("leeds")
	b.join("truro")
	leeds, truro := b.branch("leeds"), b.branch("truro")
	l := b.startLoad(leeds, truro)
	l.awaitExact()
	old := truro.awaitOtherStamp("")
	for _, n := range []*node{b.hq[0], b.hq[1], leeds} {
		n.upgrade()
	}
	// A branch of the last release goes on counting and follows a rotation, but is missing from answers.
	truro.awaitLog("upgrade the branch")
	l.awaitMissing("truro", "upgrade the branch")
	b.run("pki rotate --dir pki")
	for _, hq := range b.hq {
		b.copy(hq.name+".pem", "pki/coordinator.pem")
	}
	b.eventually(func() error {
		if b.identity("truro").Pin() != b.identity("hq0").Pin() {
			return errors.New("truro has not renewed its certificate")
		}
		return nil
	})
	l.awaitMissing("truro", "upgrade the branch")
	truro.upgrade()
	truro.awaitOtherStamp(old)
	l.finish()
}

// awaitMissing waits until a branch has taken more batches, and each coordinator's answer lacks it alone, for some reason.
func (l *load) awaitMissing(name, why string) {
	l.bed.Helper()
	before := l.counts()[name]
	for _, api := range l.bed.api {
		l.bed.eventually(func() error {
			answer, err := api.Top(l.bed.Context(), client.Question{By: "requests"})
			switch {
			case err != nil:
				return err
			case answer.Status == client.Exact:
				l.bed.Fatalf("an answer is exact without %s", name)
			case len(answer.Missing) != 1 || answer.Missing[0].Branch != name || !strings.Contains(answer.Missing[0].Detail, why):
				return fmt.Errorf("the answer lacks %+v", answer.Missing)
			case l.counts()[name] < before+10:
				return errors.New(name + " takes no updates")
			}
			return nil
		})
	}
}

func TestABranchThatIsUpgradedFirstLosesNothingAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	b, hq := newLoneBedOf(t, launchtest.BinaryAt(t, lastRelease))
	b.join("leeds")
	b.join("truro")
	leeds, truro := b.branch("leeds"), b.branch("truro")
	l := b.startLoad(leeds, truro)
	l.awaitExact()
	leeds.upgrade()
	leeds.awaitLog("upgrade the coordinator")
	l.awaitMissing("leeds", "")
	hq.upgrade()
	l.awaitMissing("truro", "upgrade the branch")
	truro.upgrade()
	l.finish()
}

func TestAStampOfTheLastReleaseStopsACoordinatorThatIsUpgradedOnAnOldDisk(t *testing.T) {
	t.Parallel()
	b, hq := newLoneBedOf(t, launchtest.BinaryAt(t, lastRelease))
	backup := b.read("hq/fleet.db")
	b.check(os.WriteFile(b.path("more.csv"), []byte(b.read("roster.csv")+"york,100000\n"), 0o600))
	b.run("roster --overwrite --server http://" + hq.addr + " more.csv")
	b.join("york")
	york := b.branch("york")
	york.awaitOtherStamp("")
	hq.kill()
	b.check(os.WriteFile(b.path("hq/fleet.db"), []byte(backup), 0o600))
	york.upgrade()
	hq.start()
	b.awaitOutdated()
}

// awaitOutdated waits until the first coordinator refuses questions, since its store has gone back.
func (b *bed) awaitOutdated() {
	b.Helper()
	api := must(client.New(client.Config{Servers: []string{"http://" + b.hq[0].addr}, Patience: time.Second}))
	defer api.Close()
	b.eventually(func() error {
		_, err := api.Top(b.Context(), client.Question{})
		if err == nil {
			b.Fatal("it has answered from an old store")
		} else if strings.Contains(err.Error(), "out of date") {
			return nil
		}
		return err
	})
}
