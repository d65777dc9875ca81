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
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// The system disk dies, with the branch's folder and the shipper's. The logs are on another, or are put back.
// Joining the new machine starts both services, so a new ledger counts the logs into an empty branch.
// The operator then restores the backup as the guide says: "Leave the shipper and its folder alone."
// The branch waits for the old ledger's producer, which is gone, so the loss is accepted.
//
// Totals may then be short, but no line may count twice.
func TestANewLedgerDoesNotCountAgainWhatARestoredBackupHolds(t *testing.T) {
	if knownbug.Open(t, 31) {
		return
	}
	b, backup := newNewDiskBed(t), filepath.Join(t.TempDir(), "leeds.tar")
	b.serve("/before-the-backup")
	b.shipAll()
	_, err := b.treetop("backup", "--server", b.branch.URL, backup)
	b.must(err)
	b.serve("/after-the-backup")
	b.shipAll()

	b.branch.Kill()
	b.must(errors.Join(b.branch.Wipe(), os.RemoveAll(b.ledger), b.branch.Start(), b.branch.WaitReady(t.Context())))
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

// A newDiskBed is one branch, its coordinator, and a log that is shipped with --once.
type newDiskBed struct {
	*testing.T
	branch      *launch.Branch
	hq          *client.Client
	log, ledger string
	written     map[string]uint64 // requests for each key
	lines       int
}

func newNewDiskBed(t *testing.T) *newDiskBed {
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	hq, err := fleet.Client()
	b := &newDiskBed{T: t, branch: fleet.Branches[0], hq: hq, log: filepath.Join(dir, "access.log"), ledger: filepath.Join(dir, "ledger"), written: map[string]uint64{}}
	b.must(err)
	return b
}

func (b *newDiskBed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// serve logs twenty requests for a key, a second apart.
func (b *newDiskBed) serve(key string) {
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
func (b *newDiskBed) treetop(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, launchtest.Binary(b), args...).CombinedOutput()
	b.Logf("treetop %s: %v\n%s", args[0], err, out)
	return string(out), err
}

func (b *newDiskBed) ship() error {
	_, err := b.treetop("ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log)
	return err
}

// exact returns the first exact answer, or nil if there is none within the limit.
func (b *newDiskBed) exact(limit time.Duration) map[string]uint64 {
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
func (b *newDiskBed) shipAll() {
	b.Helper()
	b.must(b.ship())
	if got := b.exact(30 * time.Second); !maps.Equal(got, b.written) {
		b.Fatalf("counted %v, want %v", got, b.written)
	}
}
