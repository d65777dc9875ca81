//go:build e2e

package e2e

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/transport/pki"
)

// wantUntouched checks that a step changes no file in some folders.
func (r *rig) wantUntouched(step func(), folders ...string) {
	read := func() map[string]string {
		files := map[string]string{}
		for _, folder := range folders {
			r.check(filepath.WalkDir(r.path(folder), func(path string, _ fs.DirEntry, _ error) error {
				data, _ := os.ReadFile(path) // a folder has none
				files[path] = string(data)
				return nil
			}))
		}
		return files
	}
	before := read()
	step()
	if !maps.Equal(before, read()) {
		r.Errorf("something in %v tells the two histories apart", folders)
	}
}

// afterAnEarlyThief has a revoked machine dial a restored coordinator before any witness, and returns the answer once an empty machine has taken its place.
// The first machine's batches came before its revocation if they are honest, and otherwise after.
func afterAnEarlyThief(t *testing.T, honest bool) string {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	count := func() { r.wantUntouched(func() { r.startThief().stop() }, "coordinator0", "b1", "pki") }
	if honest {
		count()
	}
	r.wantUntouched(func() { r.coordinator(0).loseRevocationsButReceipts(r.serialOf("a1")) }, "thief")
	r.awaitInFile("b1/receipts", r.serialOf("a1"), true)
	if !honest {
		count()
	}
	thief, c := r.branch("a1", func(c *branch.Config) { c.Dir = r.path("thief") }), r.coordinator(0)
	r.awaitInFile("coordinator0/fleet.db", "thief", true)
	r.branch("b1")
	c.await("a1", client.StateDown, "certificate_refused")
	c.accept()
	thief.stop()
	must(r.authority.Issue("a1", pki.DefaultLifetime))(t)
	r.branch("a1")
	c.awaitConnected("a1")
	return summary(c.top(""))
}

// The machine is out of contact, so its batches leave no trace elsewhere, and its revocation none on it.
// Either order thus leaves the same bytes, and the next test has the order in which the batches must be owed.
func TestAThiefsBatchesLookLikeThoseFromBeforeALostRevocation(t *testing.T) {
	if got := afterAnEarlyThief(t, false); got != "incomplete a1:behind" {
		t.Errorf("got %s, though the batches may have been honest", got)
	}
}

func TestWhatAMachineAcknowledgedBeforeItsLostRevocationIsOwed(t *testing.T) {
	if got := afterAnEarlyThief(t, true); got != "incomplete a1:behind" {
		t.Errorf("got %s without the acknowledged batches", got)
	}
}
