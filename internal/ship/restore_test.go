//go:build e2e

package ship_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// The system disk dies, with the branch's folder and the shipper's. The logs are on another, or are put back.
// Joining the new machine starts both services, so a new outbox counts the logs into an empty branch.
// The operator then restores the backup as the guide says: "Leave the shipper and its folder alone."
// The branch waits for the old outbox's producer, which is gone, so the loss is accepted.
//
// Totals may then be short, but no line may count twice.
func TestANewOutboxDoesNotCountAgainWhatARestoredBackupHolds(t *testing.T) {
	t.Parallel()
	b, backup := newShop(t), filepath.Join(t.TempDir(), "leeds.tar")
	b.serve("/before-the-backup")
	b.shipAll()
	_, err := b.treetop("backup", "--server", b.branch.URL, backup)
	b.must(err)
	b.serve("/after-the-backup")
	b.shipAll()

	b.branch.Kill()
	b.must(errors.Join(b.branch.Wipe(), os.RemoveAll(b.outbox), b.branch.Start(), b.branch.WaitReady(t.Context())))
	_ = b.ship() // from here on it may refuse, and ask for a person

	b.branch.Kill()
	b.must(b.branch.Wipe())
	_, err = b.treetop("restore", backup, "--data", b.branch.Dir)
	b.must(errors.Join(err, b.branch.Start(), b.branch.WaitReady(t.Context())))
	_ = b.ship()

	var got map[string]uint64
	for deadline := time.Now().Add(30 * time.Second); got == nil && time.Now().Before(deadline); got = b.exact(time.Second) {
		_, _ = b.hq.AcceptLoss(t.Context(), b.branch.Name, "the shipper's folder went with the disk")
	}
	for key, n := range got {
		if n > b.written[key] {
			t.Errorf("an exact answer gives %s %d requests, and the log has %d", key, n, b.written[key])
		}
	}
}

// A shop is one branch, its coordinator, and a log that is shipped with --once.
type shop struct {
	*testing.T
	branch      *launch.Branch
	hq          *client.Client
	log, outbox string
	written     map[string]uint64 // requests for each key
	lines       int
}

func newShop(t *testing.T) *shop {
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	hq, err := fleet.Client()
	b := &shop{T: t, branch: fleet.Branches[0], hq: hq, log: filepath.Join(dir, "access.log"), outbox: filepath.Join(dir, "outbox"), written: map[string]uint64{}}
	b.must(err)
	return b
}

func (b *shop) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// serve logs twenty requests for a key, a second apart.
func (b *shop) serve(key string) {
	f, err := os.OpenFile(b.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	b.must(err)
	defer f.Close()
	for range 20 {
		b.lines, b.written[key] = b.lines+1, b.written[key]+1
		at := time.Date(2027, 1, 4, 9, 0, b.lines, 0, time.UTC).Format("02/Jan/2006:15:04:05 -0700")
		_, err = fmt.Fprintf(f, "10.0.0.17 - - [%s] \"GET %s HTTP/1.1\" 200 100 \"-\" \"curl\" HIT\n", at, key)
		b.must(err)
	}
}

// treetop runs a command, and returns what it printed.
func (b *shop) treetop(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, launchtest.Binary(b), args...).CombinedOutput()
	b.Logf("treetop %s: %v\n%s", args[0], err, out)
	return string(out), err
}

func (b *shop) ship() error {
	_, err := b.treetop("ship", "--once", "--server", b.branch.URL, "--data", b.outbox, b.log)
	return err
}

// exact returns the first exact answer, or nil if there is none within the limit.
func (b *shop) exact(limit time.Duration) map[string]uint64 {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if answer, err := b.hq.Top(b.Context(), client.Question{By: "requests"}); err == nil && answer.Status == client.Exact {
			got := map[string]uint64{}
			for _, item := range answer.Items {
				got[item.Key] = uint64(item.Lower)
			}
			return got
		}
	}
	return nil
}

// shipAll ships, and demands an exact answer that has every line once.
func (b *shop) shipAll() {
	b.Helper()
	b.must(b.ship())
	if got := b.exact(30 * time.Second); !maps.Equal(got, b.written) {
		b.Fatalf("counted %v, want %v", got, b.written)
	}
}

// The backup has a bookmark, so the batches since it are kept, and the shipper needs no flag.
func TestARealBackupSaysWhereInTheLogItEnds(t *testing.T) {
	t.Parallel()
	b, backup := newShop(t), filepath.Join(t.TempDir(), "leeds.tar")
	b.serve("/before-the-backup")
	b.shipAll()
	_, err := b.treetop("backup", "--server", b.branch.URL, backup)
	b.must(err)
	b.lines += 24 * 60 * 60 // a batch that has lines from both sides of the bookmark is left to the gap
	b.serve("/after-the-backup")
	b.shipAll()
	b.branch.Kill()
	b.must(errors.Join(b.branch.Wipe(), os.RemoveAll(b.outbox), b.branch.Start(), b.branch.WaitReady(t.Context())))
	b.must(b.ship())

	b.branch.Kill()
	b.must(b.branch.Wipe())
	_, err = b.treetop("restore", backup, "--data", b.branch.Dir)
	b.must(errors.Join(err, b.branch.Start(), b.branch.WaitReady(t.Context())))
	b.must(b.ship())
	var got map[string]uint64
	for deadline := time.Now().Add(2 * time.Minute); got == nil && time.Now().Before(deadline); got = b.exact(time.Second) {
		_, _ = b.hq.AcceptLoss(t.Context(), b.branch.Name, "the shipper's folder went with the disk")
	}
	if !maps.Equal(got, b.written) {
		t.Errorf("counted %v, want %v", got, b.written)
	}
}

// The branch is real, since a new outbox could take its wait for the old one as a sign that that one is lost.
func TestAnOutboxThatWasOutOfReachGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	b, backup := newShop(t), filepath.Join(t.TempDir(), "leeds.tar")
	b.serve("/before-the-backup")
	b.shipAll()
	_, err := b.treetop("backup", "--server", b.branch.URL, backup)
	b.must(err)
	b.serve("/after-the-backup")
	b.shipAll()
	b.branch.Kill()
	b.must(b.branch.Wipe())
	_, err = b.treetop("restore", backup, "--data", b.branch.Dir, "--no-new-producers")
	b.must(errors.Join(err, b.branch.Start(), b.branch.WaitReady(t.Context())))

	own := b.outbox
	b.outbox += "-empty"
	_ = b.ship()
	b.outbox = own
	b.serve("/after-the-restore")
	b.shipAll()
}

// The disk that holds the branch's folder and the shipper's goes back to a snapshot. The logs, on another, are whole.
// The shipper catches up in one batch, so its next numbers now mean other lines than they did. The branch is behind,
// and the operator restores last night's backup, in which those numbers have their old meaning.
//
// No loss is accepted, so an exact answer must have every line once.
func TestABackupFromBeforeAnOutboxWasRolledBackHidesNoLines(t *testing.T) {
	t.Parallel()
	b, backup := newShop(t), filepath.Join(t.TempDir(), "leeds.tar")
	b.serve("/monday")
	b.shipAll()
	rollBack := b.snapshot()
	for _, key := range []string{"/tuesday", "/wednesday"} {
		b.serve(key)
		b.shipAll()
	}
	_, err := b.treetop("backup", "--server", b.branch.URL, backup)
	b.must(err)
	b.serve("/thursday")
	b.shipAll()

	rollBack()
	if got := b.exact(3 * time.Second); got != nil {
		t.Fatalf("the rollback was not noticed: %v", got)
	}
	_ = b.ship() // from here on it may refuse, and ask for a person
	for _, key := range []string{"/friday", "/saturday"} {
		b.serve(key)
		_ = b.ship()
	}

	b.branch.Kill()
	b.must(b.branch.Wipe())
	_, err = b.treetop("restore", backup, "--data", b.branch.Dir)
	b.must(errors.Join(err, b.branch.Start(), b.branch.WaitReady(t.Context())))
	_ = b.ship()
	if got := b.exact(15 * time.Second); got != nil && !maps.Equal(got, b.written) {
		t.Errorf("an exact answer has %v, and the log has %v", got, b.written)
	}
}

// The whole machine goes back to a snapshot, logs and all, and serves requests before its link is up again.
//
// A coordinator has counted the lost batches in an exact answer, so without accept-loss no exact answer may lack them.
func TestAMachineRolledBackWhileCutOffIsNotCountedAsWhole(t *testing.T) {
	t.Parallel()
	b := newShop(t)
	b.serve("/kept")
	b.shipAll()
	rollBack := b.snapshot()
	oldLog, err := os.ReadFile(b.log)
	b.must(err)
	b.serve("/lost")
	b.shipAll()

	b.branch.Link.Cut(true, true)
	b.must(os.WriteFile(b.log, oldLog, 0o600))
	rollBack()
	b.serve("/new")
	_ = b.ship()
	b.branch.Link.Cut(false, false)
	if got := b.exact(20 * time.Second); got != nil && got["/lost"] != b.written["/lost"] {
		t.Errorf("an earlier exact answer had %d requests for /lost, and now one has %v", b.written["/lost"], got)
	}
}

// snapshot copies the branch's folder and the shipper's at one moment, and returns the function that goes back to it.
func (b *shop) snapshot() (rollBack func()) {
	dir := b.TempDir()
	b.branch.Pause()
	b.must(errors.Join(b.branch.SaveData(dir+"/branch"), os.CopyFS(dir+"/outbox", os.DirFS(b.outbox))))
	b.branch.Resume()
	return func() {
		b.branch.Kill()
		b.must(errors.Join(b.branch.RestoreData(dir+"/branch"), os.RemoveAll(b.outbox), os.CopyFS(b.outbox, os.DirFS(dir+"/outbox"))))
		b.must(errors.Join(b.branch.Start(), b.branch.WaitReady(b.Context())))
	}
}

// The machine goes back to a snapshot and ships more, and then the branch's folder from before is put back. No coordinator
// has seen the newer batch, but the branch has other lines under its number.
func TestAShipperReportsABatchWhoseNumberTheBranchHasForOtherLines(t *testing.T) {
	t.Parallel()
	b, later := newShop(t), t.TempDir()+"/branch"
	b.serve("/kept")
	b.shipAll()
	rollBack := b.snapshot()
	b.branch.Link.Cut(true, true)
	b.serve("/tuesday")
	b.must(b.ship())
	b.branch.Kill()
	b.must(b.branch.SaveData(later))

	rollBack()
	b.serve("/wednesday")
	b.must(b.ship())
	b.branch.Kill()
	b.must(errors.Join(b.branch.RestoreData(later), b.branch.Start(), b.branch.WaitReady(t.Context())))
	_ = b.ship()
	b.branch.Link.Cut(false, false)
	eventually(t, func() error {
		answer, err := b.hq.Top(t.Context(), client.Question{By: "requests"})
		if err == nil && answer.Status == client.Exact {
			t.Fatal("the branch lacks /wednesday, and the answer is exact")
		} else if err == nil && (len(answer.Missing) == 0 || answer.Missing[0].Reason != "behind") {
			err = fmt.Errorf("the answer lists %+v", answer.Missing)
		}
		return err
	})
}
