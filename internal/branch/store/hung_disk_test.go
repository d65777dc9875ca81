package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fernway/treetop/internal/core/item"
)

// Each write, sync, rename and removal is held until a first read has ended. A lock that both need would hang the test.
func TestAFirstReadWaitsForNoWrite(t *testing.T) {
	t.Parallel()
	var whileHeld atomic.Pointer[func()]
	s, _, c, rng := wideStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if read := whileHeld.Load(); read != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			(*read)()
		}
		return nil
	})))
	var turn sync.Mutex
	reads, since := 0, c.Load()/step*step
	whileHeld.Store(new(func() {
		turn.Lock()
		defer turn.Unlock()
		reads++
		p := s.PinFor(s.HearTime(c.now(), nil))
		defer p.Close()
		table := must(p.Select(item.Selection{Counter: reads % 2, Prefix: otherPrefixes[reads%(len(otherPrefixes)-1)], Since: since - int64(reads%3)*step}))
		keys := 0
		for id := range table.Above(table.Histogram().Leaving(2, 0).Ceiling() / 2) {
			keys++
			if keys == 1 {
				table.Key(id)
			}
		}
		if keys == 0 || table.Err() != nil {
			t.Errorf("read %d items: %v", keys, table.Err())
		}
	}))
	// These batches make checkpoints, which write and merge key files.
	for i := range 4 {
		mustSend(t, s, "", 0, nestedLines(rng, 300, 20_000+300*i, 300)...)
		settle(s)
	}
	whileHeld.Store(nil)
	turn.Lock()
	defer turn.Unlock()
	if reads < 40 {
		t.Errorf("only %d writes were held", reads)
	}
}
