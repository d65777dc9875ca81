package fleet

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/roster"
)

// Bug 566. A stamp names only eight revocations, so any machine may be that of a ninth.
func TestNoReplyCountsWhileTheLedgerMayLackARevocationThatNoStampNames(t *testing.T) {
	r := newRig(t, 1)
	p := r.connect("b0000", 1, r.config.Hello)
	store := must(roster.OpenBolt(filepath.Join(t.TempDir(), "db")))
	t.Cleanup(func() { must(0, store.Close()) })
	newest := roster.NewLedger(store, r.config.Logger)
	must(newest.SetRoster(t.Context(), r.ledger.Roster(), client.RosterEdit{}))
	revoke := func(l *roster.Ledger, from, to int) {
		for i := from; i < to; i++ {
			must(l.Revoke(t.Context(), client.Revocation{Serial: fmt.Sprint("c", i), At: time.Unix(int64(i), 0)}))
		}
	}
	revoke(newest, 0, 9)
	stamp, _ := newest.Stamp()
	r.ledger.Witness(roster.Evidence{Stamp: stamp}, "b0001")

	// The first of these has the ledger read its store.
	revoke(r.ledger, 1, 9)
	p.advance(2)
	_, answer := p.read(t, r.member())
	if _, err := answer(at(2)); reason(err) != client.Unreachable || !strings.Contains(err.Error(), detailMayBeRevoked) {
		t.Fatalf("with a revocation still lost, got %v", err)
	}
	if mark := r.ledger.Mark("b0000"); mark.Progress["p"] != 2 {
		t.Errorf("the mark is %+v", mark)
	}

	revoke(r.ledger, 0, 1)
	_, answer = p.read(t, r.member())
	if _, err := answer(at(2)); err != nil {
		t.Errorf("with every revocation made again, got %v", err)
	}
}
