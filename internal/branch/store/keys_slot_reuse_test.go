package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
)

// A key file still names the slot of a forgotten key, and that slot has passed to a key in another directory.
func TestAForgottenKeysDirectoryGainsNothingFromItsSlot(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var lines []line
	for i := range 300 {
		lines = append(lines, one(fmt.Sprint("/old/deep/", i), 1))
	}
	mustSend(t, s, "p", 1, lines...)
	settle(s)
	wantError(t, s.alone(func(g *group) { g.addEvent(manifest.Event{Forget: []uint32{0}}) }), nil)
	mustSend(t, s, "p", 2, one("/new", 1000))
	p := s.Pin()
	defer p.Close()
	table := must(p.Select(item.Selection{Depth: 2}))
	if got := table.Value(testSecret.ID([]byte("/old/"))); got != 299 || table.Err() != nil {
		t.Errorf("/old/ has %d (%v), want 299", got, table.Err())
	}
}
