//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/transport/pki"
)

// startOnDamagedFleetDB changes a stopped coordinator's file, and starts it. It returns false if the coordinator refuses the file.
func startOnDamagedFleetDB(r *rig, damage func(db []byte) []byte) (_ node, started bool) {
	r.Helper()
	path := r.path("coordinator0/fleet.db")
	r.check(os.WriteFile(path, damage(must(os.ReadFile(path))(r)), 0o600))
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if crash := recover(); crash != nil {
			r.Errorf("the coordinator crashes on a damaged fleet.db, and does not name it: %v", crash)
		}
	}()
	c, err := coordinator.Open(r.coordinatorConfig(0))
	if err != nil {
		r.Log("refused:", err)
		return node{}, false
	}
	ended := make(chan struct{})
	n := r.run(c.URL(), func(ctx context.Context) error {
		defer close(ended)
		if err := c.Run(ctx); err != nil {
			r.Log("refused:", err)
		}
		return nil
	})
	r.eventually(func() error {
		select {
		case <-ended:
			return nil
		default:
		}
		reply, err := http.Get(n.url + "/readyz")
		if err != nil {
			return err
		}
		reply.Body.Close()
		started = reply.StatusCode == http.StatusOK
		if !started {
			return errors.New(reply.Status)
		}
		return nil
	})
	return n, started
}

// flipFleetDBBit flips one bit of the byte that follows each copy of some text.
func flipFleetDBBit(r *rig, after string, bit byte) func([]byte) []byte {
	return func(db []byte) []byte {
		if !bytes.Contains(db, []byte(after)) {
			r.Fatalf("fleet.db no longer has %q in the clear", after)
		}
		for rest := db; bytes.Contains(rest, []byte(after)); {
			_, rest, _ = bytes.Cut(rest, []byte(after))
			rest[0] ^= bit
		}
		return db
	}
}

// A coordinator may refuse a damaged fleet.db, or mend it. It must not go on as if a confirmed revocation had never been made.
// A file that is shorter than two pages is cut in half.
func TestARevocationOutlivesDamageToFleetDB(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"one flipped bit", "cut to nothing", "cut to two pages"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "stolen")
			c, thief := r.coordinator(0), r.branch("stolen")
			c.await("stolen", client.StateUp)
			serial := pki.Serial(must(pki.Load(r.authority.Path("stolen")))(t).Certificate())
			must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial}))(t)
			thief.stop()
			c.stop()
			r.branch("stolen").send("p", 1, "/the-thiefs", 1_000_000)

			c, started := startOnDamagedFleetDB(r, map[string]func([]byte) []byte{
				"one flipped bit":  flipFleetDBBit(r, `"revocations":{"`+serial[:8], 1),
				"cut to nothing":   func([]byte) []byte { return nil },
				"cut to two pages": func(db []byte) []byte { return db[:min(2*os.Getpagesize(), len(db)/2)] },
			}[name])
			if !started {
				return
			}
			r.eventually(func() error {
				b := must(c.api.Branches(t.Context()))(t).Branches[0]
				if b.State != client.StateUp && len(b.Warnings) == 0 {
					return errors.New("the thief has not dialled yet")
				}
				return nil
			})
			if got := summary(c.top("")); got != "incomplete stolen:unreachable" {
				t.Errorf("the revoked certificate is admitted again, and the answer is: %s", got)
			}
		})
	}
}

// Nor may it take a damaged mark for how far a branch had got.
func TestALossIsNoticedInSpiteOfAFlippedBitInFleetDB(t *testing.T) {
	r := newRig(t, 1, "b")
	c, b := r.coordinator(0), r.branch("b")
	b.send("p", 1, "/a", 1)
	b.stop()
	r.copyDir("old", "b")
	b = r.branch("b")
	b.send("p", 2, "/a", 10)
	b.send("p", 3, "/a", 100)
	c.await("b", client.StateUp)
	c.want("", "exact /a=111")
	b.stop()
	c.stop()
	r.copyDir("b", "old")
	r.branch("b")

	c, started := startOnDamagedFleetDB(r, flipFleetDBBit(r, fmt.Sprintf("packed/moving/%02d", fleetstate.Shard("b")), 2))
	if !started {
		return
	}
	r.eventually(func() error {
		if must(c.api.Branches(t.Context()))(t).Branches[0].State == client.StateDown {
			return errors.New("b has not dialled yet")
		}
		return nil
	})
	if got := summary(c.top("")); got != "incomplete b:behind" {
		t.Errorf("b has lost two batches that an answer had counted, and now the answer is: %s", got)
	}
}
