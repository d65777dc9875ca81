package store

import (
	"fmt"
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

func TestColumnsThatAreReadAheadAreThoseOfTheSnapshot(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var lines []line
	for chunk := range 3 * columnsAhead {
		lines = append(lines, crowdOut(t, s, fmt.Sprint("/", chunk, "/"), rows.ChunkSlots/2, uint64(1+chunk))...)
	}
	pin, counters := s.Pin(), len(s.opts.Counters)
	defer pin.Close()
	mustSend(t, s, "", 0, lines[0], lines[len(lines)-1])
	ahead, inTurn := pin.readColumns(counters, true), pin.readColumns(counters, false)
	defer ahead.close()
	for counter := range counters {
		for chunk := range ahead.chunks {
			if got, want := must(ahead.get(chunk, counter)), must(inTurn.get(chunk, counter)); *got != *want || counter == 0 && got[0] == 0 {
				t.Errorf("chunk %d of counter %d starts with %d, want %d", chunk, counter, got[0], want[0])
			}
		}
	}
	pin.readColumns(counters, true).close() // as when a write fails
}
