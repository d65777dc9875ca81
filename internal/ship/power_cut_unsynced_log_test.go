package ship_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// logrotate's copytruncate syncs the copy and not the truncation, so for some seconds a power cut undoes the truncation.
// The shop is closed, and nothing else is written. The shipper sees the empty file meanwhile, and its ledger is synced.
//
// "Each line counts once, through any crash and through rotation."
func TestAPowerCutThatUndoesATruncationCountsNothingTwice(t *testing.T) {
	if knownbug.Open(t, 32) {
		return
	}
	b := newUnsyncedBed(t)
	b.serve("/yesterday")
	b.shipAll()
	text, err := os.ReadFile(b.log)
	b.must(errors.Join(err, os.WriteFile(b.log+".1", text, 0o600), os.Truncate(b.log, 0)))
	b.shipUntilPowerCut(text)

	b.serve("/today")
	b.shipAll()
}

// Caches do not sync their logs, so a power cut takes the last seconds of lines. Some of those were skipped by --from-end.
//
// "A power cut is not damage, and needs nothing from you."
func TestAPowerCutAfterFromEndNeedsNoPerson(t *testing.T) {
	if knownbug.Open(t, 32) {
		return
	}
	b := newUnsyncedBed(t)
	b.serve("/skipped")
	onDisk, err := os.ReadFile(b.log)
	b.must(err)
	b.serve("/skipped")
	b.shipUntilPowerCut(onDisk, "--from-end")

	clear(b.written)
	b.serve("/counted")
	b.serve("/counted")
	b.shipAll()
}

// shipUntilPowerCut runs the shipper. Unless that has synced the live file, the file then goes back to what the disk had.
func (b *unsyncedBed) shipUntilPowerCut(onDisk []byte, flags ...string) {
	trace := filepath.Join(b.TempDir(), "trace")
	args := []string{"-f", "-y", "-e", "trace=fsync,fdatasync,sync,syncfs", "-o", trace, launchtest.Binary(b), "ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log}
	out, err := exec.Command(launchtest.Need(b, "strace"), append(args, flags...)...).CombinedOutput()
	if err != nil {
		b.Fatalf("%v\n%s", err, out)
	}
	calls, err := os.ReadFile(trace)
	b.must(err)
	if !regexp.MustCompile(`/access\.log>| sync(fs)?\(`).Match(calls) {
		b.must(os.WriteFile(b.log, onDisk, 0o600))
	}
}

// A unsyncedBed is one branch, its coordinator, and a log that is shipped with --once.
type unsyncedBed struct {
	*testing.T
	branch      *launch.Branch
	hq          *client.Client
	log, ledger string
	written     map[string]uint64 // requests for each key
	lines       int
}

func newUnsyncedBed(t *testing.T) *unsyncedBed {
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	hq, err := fleet.Client()
	b := &unsyncedBed{T: t, branch: fleet.Branches[0], hq: hq, log: filepath.Join(dir, "access.log"), ledger: filepath.Join(dir, "ledger"), written: map[string]uint64{}}
	b.must(err)
	return b
}

func (b *unsyncedBed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// serve logs twenty requests for a key, a second apart.
func (b *unsyncedBed) serve(key string) {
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
func (b *unsyncedBed) treetop(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, launchtest.Binary(b), args...).CombinedOutput()
	b.Logf("treetop %s: %v\n%s", args[0], err, out)
	return string(out), err
}

func (b *unsyncedBed) ship() error {
	_, err := b.treetop("ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log)
	return err
}

// exact returns the first exact answer, or nil if there is none within the limit.
func (b *unsyncedBed) exact(limit time.Duration) map[string]uint64 {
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
func (b *unsyncedBed) shipAll() {
	b.Helper()
	b.must(b.ship())
	if got := b.exact(30 * time.Second); !maps.Equal(got, b.written) {
		b.Fatalf("counted %v, want %v", got, b.written)
	}
}
