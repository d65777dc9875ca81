package ship_test

import (
	"bytes"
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

// A privacy rule masks the clients' addresses in yesterday's log, which has been counted. The live file is the same throughout.
//
// The shipper may doubt the file, but must not count its lines again.
func TestALogWhoseAddressesAreMaskedDoesNotCountAgain(t *testing.T) {
	if knownbug.Open(t, 33) {
		return
	}
	b := newMaskedBed(t)
	b.serve("/yesterday")
	b.shipAll()
	b.must(os.Rename(b.log, b.log+".1"))
	b.serve("/today")
	b.shipAll()

	text, err := os.ReadFile(b.log + ".1")
	b.must(errors.Join(err, os.WriteFile(b.log+".1", bytes.ReplaceAll(text, []byte("10.0.0.17"), []byte("10.0.0.0")), 0o600)))
	_ = b.ship()
	if got := b.exact(10 * time.Second); got != nil && !maps.Equal(got, b.written) {
		t.Errorf("an exact answer has %v, and the cache logged %v", got, b.written)
	}
}

// A maskedBed is one branch, its coordinator, and a log that is shipped with --once.
type maskedBed struct {
	*testing.T
	branch      *launch.Branch
	hq          *client.Client
	log, ledger string
	written     map[string]uint64 // requests for each key
	lines       int
}

func newMaskedBed(t *testing.T) *maskedBed {
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	hq, err := fleet.Client()
	b := &maskedBed{T: t, branch: fleet.Branches[0], hq: hq, log: filepath.Join(dir, "access.log"), ledger: filepath.Join(dir, "ledger"), written: map[string]uint64{}}
	b.must(err)
	return b
}

func (b *maskedBed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// serve logs twenty requests for a key, a second apart.
func (b *maskedBed) serve(key string) {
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
func (b *maskedBed) treetop(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, launchtest.Binary(b), args...).CombinedOutput()
	b.Logf("treetop %s: %v\n%s", args[0], err, out)
	return string(out), err
}

func (b *maskedBed) ship() error {
	_, err := b.treetop("ship", "--once", "--server", b.branch.URL, "--data", b.ledger, b.log)
	return err
}

// exact returns the first exact answer, or nil if there is none within the limit.
func (b *maskedBed) exact(limit time.Duration) map[string]uint64 {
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
func (b *maskedBed) shipAll() {
	b.Helper()
	b.must(b.ship())
	if got := b.exact(30 * time.Second); !maps.Equal(got, b.written) {
		b.Fatalf("counted %v, want %v", got, b.written)
	}
}
