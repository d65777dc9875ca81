package ship_test

import (
	"context"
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

// The disk fills up, or the power fails, while the first start is writing the ledger's first pages.
// Nothing has been counted yet, so once there is room the shipper must start without a person.
func TestAShipperStartsAfterItsLedgerWasHalfMade(t *testing.T) {
	if knownbug.Open(t, 63) {
		return
	}
	prlimit, b := launchtest.Need(t, "prlimit"), newHalfMadeBed(t)
	b.serve("/a")
	room := fmt.Sprint("--fsize=", 2*os.Getpagesize())
	out, err := exec.Command(prlimit, room, launchtest.Binary(t), "ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log).CombinedOutput()
	t.Logf("with no room: %v\n%s", err, out)
	b.shipAll()
}

// A halfMadeBed is one branch, its coordinator, and a log that is shipped with --once.
type halfMadeBed struct {
	*testing.T
	branch      *launch.Branch
	hq          *client.Client
	log, ledger string
	written     map[string]uint64 // requests for each key
	lines       int
}

func newHalfMadeBed(t *testing.T) *halfMadeBed {
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	hq, err := fleet.Client()
	b := &halfMadeBed{T: t, branch: fleet.Branches[0], hq: hq, log: filepath.Join(dir, "access.log"), ledger: filepath.Join(dir, "ledger"), written: map[string]uint64{}}
	b.must(err)
	return b
}

func (b *halfMadeBed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// serve logs twenty requests for a key, a second apart.
func (b *halfMadeBed) serve(key string) {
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
func (b *halfMadeBed) treetop(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, launchtest.Binary(b), args...).CombinedOutput()
	b.Logf("treetop %s: %v\n%s", args[0], err, out)
	return string(out), err
}

func (b *halfMadeBed) ship() error {
	_, err := b.treetop("ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log)
	return err
}

// exact returns the first exact answer, or nil if there is none within the limit.
func (b *halfMadeBed) exact(limit time.Duration) map[string]uint64 {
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
func (b *halfMadeBed) shipAll() {
	b.Helper()
	b.must(b.ship())
	if got := b.exact(30 * time.Second); !maps.Equal(got, b.written) {
		b.Fatalf("counted %v, want %v", got, b.written)
	}
}
