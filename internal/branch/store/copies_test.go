package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

func TestACheckpointKeepsAChunkThatHasNotChanged(t *testing.T) {
	t.Parallel()
	for _, pause := range []int64{0, hour} { // after which it has another base
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		lines := crowdOut(t, s, "/", rows.ChunkSlots+10, 3)
		c.Add(pause)
		mustSend(t, s, "", 0, lines[rows.ChunkSlots])
		s.askForCheckpoint()
		settle(s)
		table := must(reopen(t, s).Pin().Select(item.Selection{}))
		if got, want := table.Total(), float64(3*len(lines)+3); got != want {
			t.Errorf("after %d s it has %v, want %v (%v)", pause, got, want, table.Err())
		}
	}
}
