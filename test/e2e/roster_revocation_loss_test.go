//go:build e2e

package e2e

import (
	"fmt"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// readAThief has a coordinator lose the revocation of a1, and some later ones, to a recent snapshot of its disk. It then reads the thief,
// who leaves before any witness has come. It returns the serial numbers, and the fleet.db that has them.
func readAThief(r *rig, later int) (c node, serials []string, newest []byte) {
	c, b1, path := r.coordinator(0), r.branch("b1"), r.path("coordinator0/fleet.db")
	c.await("b1", client.StateUp)
	c.awaitReady()
	c.stop()
	r.check(os.Link(path, r.path("snapshot")))
	b1.stop()
	serials = []string{r.serialOf("a1")}
	for i := range later {
		serials = append(serials, fmt.Sprint("c", i))
	}
	r.coordinator(0).revokeBefore("b1", serials...)
	newest = must(os.ReadFile(path))(r)
	r.check(os.Rename(r.path("snapshot"), path))
	thief := r.startThief()
	c = r.coordinator(0)
	c.awaitTop("where=region=a", "exact /poison=1000 /a=1")
	c.top("")
	thief.stop()
	return c, serials, newest
}

func (n node) revokeAgain(serials []string) {
	for _, serial := range serials {
		n.do("POST", "/v1/revocations", revoking(serial))
	}
}

func TestWhatAnOldDiskReadFromARevokedMachineIsDropped(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		later   int
		restart bool
	}{"eight more followed": {8, false}, "it restarted before a witness came": {0, true}, "both": {8, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "a1", "b1").withoutNotes()
			c, serials, _ := readAThief(r, story.later)
			if story.restart {
				c.stop()
				c = r.coordinator(0)
			}
			r.branch("b1")
			c.accept()
			c.revokeAgain(serials)
			c.wantNoPoison()
			c.stop()
			c = r.coordinator(0)
			c.wantNoPoison()
			c.awaitTop("where=region=b", "exact")
		})
	}
}

// No witness ever shows the loss.
func TestTheNewestFleetDBDropsWhatWasReadFromAMachineThatItHasRevoked(t *testing.T) {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	c, _, newest := readAThief(r, 0)
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), newest, 0o600))
	r.coordinator(0).wantNoPoison()
}

func TestARevocationThatIsMadeAgainBeforeAnyWitnessDropsWhatWasRead(t *testing.T) {
	t.Parallel()
	r := newSerialRig(t, 1, "a1", "b1").withoutNotes()
	c, serials, _ := readAThief(r, 0)
	c.revokeAgain(serials)
	c.wantNoPoison()
	r.branch("b1")
	c.accept()
	c.wantNoPoison()
}

// That file is recent and no copy, so nothing is doubted.
func TestAFleetDBThatWasMovedAwayAndBackDropsWhatWasReadMeanwhile(t *testing.T) {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	c, b1, path := r.coordinator(0), r.branch("b1"), r.path("coordinator0/fleet.db")
	c.await("b1", client.StateUp)
	c.awaitReady()
	c.stop()
	r.check(os.Link(path, r.path("snapshot")))
	b1.stop()
	r.coordinator(0).revokeBefore("b1", r.serialOf("a1"))
	r.check(os.Rename(path, r.path("newest")))
	r.check(os.Rename(r.path("snapshot"), path))
	thief := r.startThief()
	c = r.coordinator(0)
	c.awaitTop("where=region=a", "exact /poison=1000 /a=1")
	c.top("")
	thief.stop()
	c.stop()
	r.check(os.Rename(r.path("newest"), path))
	r.coordinator(0).wantNoPoison()
}

func TestAThiefCannotKeepItsReportsByClaimingAHighGeneration(t *testing.T) {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	first, a1 := r.coordinator(0), r.branch("a1")
	first.await("a1", client.StateUp)
	a1.stop()
	first.stop()
	r.check(os.MkdirAll(r.path("thief"), 0o700))
	line := "treetop-generation-v1 7 "
	r.check(os.WriteFile(r.path("thief/generation"), fmt.Appendf(nil, "%s%08x\n", line, crc32.ChecksumIEEE([]byte(line))), 0o600))
	c, _, newest := readAThief(r, 0)
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), newest, 0o600))
	r.coordinator(0).wantNoPoison()
}

// The next start is minutes later.
func TestARevocationTakesTheBoundsOfItsOwnBranchOnly(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c, a1, b1 := r.coordinator(0), r.branch("a1"), r.branch("b1")
	a1.send("p", 1, "/a", 1)
	b1.send("p", 1, "/b", 2)
	c.awaitTop("", "exact /b=2 /a=1")
	a1.stop()
	b1.stop()
	c.stop()
	c = r.coordinator(0)
	c.awaitReady()
	c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("a1")), 200, "")
	c.stop()
	r.check(os.Chtimes(r.path("coordinator0/fleet.db"), time.Time{}, time.Now().Add(-10*time.Minute)))
	if answer := r.coordinator(0).top(""); answer.Snapshots["b1"].Seq != 1 || len(answer.Snapshots) != 1 {
		t.Errorf("b1 is not bounded, or a1 is: %+v", answer.Snapshots)
	}
}

// The first start makes a new fleet.db, which the second takes for its own.
func TestAThiefsReportsGoWithALostFleetDBThoughTheFirstStartMissedEtcd(t *testing.T) {
	r := newRig(t, 2, "a1", "b1").withoutNotes()
	r.check(os.MkdirAll(r.path("thief"), 0o700))
	line := "treetop-generation-v1 7 "
	r.check(os.WriteFile(r.path("thief/generation"), fmt.Appendf(nil, "%s%08x\n", line, crc32.ChecksumIEEE([]byte(line))), 0o600))
	alone := func(config *coordinator.Config) { config.Etcd = nil }
	r.useEtcd()
	other, c, a1 := r.coordinator(0), r.coordinator(1, alone), r.branch("a1", r.dialling(1))
	c.await("a1", client.StateUp)
	other.awaitReady()
	a1.stop()
	other.wantReply("POST", "/v1/revocations", revoking(r.serialOf("a1")), 200, "")
	other.stop()
	thief := r.startThief()
	c.awaitTop("where=region=a", "exact /poison=1000 /a=1")
	c.top("")
	thief.stop()
	c.stop()
	r.check(os.Remove(r.path("coordinator1/fleet.db")))
	r.coordinator(1, func(config *coordinator.Config) { config.Etcd = []string{"http://127.0.0.1:1"} }).stop()
	r.coordinator(1).wantNoPoison()
}
