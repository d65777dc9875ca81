package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
)

func TestABatchOfALogWithOtherSpacesPaysForNoLostOne(t *testing.T) {
	t.Parallel()
	const last = 5
	// The batch with the number changed has other statuses. Clients differ in every replay, since they may have expired.
	replay := func(s *Store, clients, changed uint64, how repair.Numbering) {
		for n := uint64(1); n <= last; n++ {
			b, lines := s.NewBatch("p", n), endedAt(newClock().Load())
			wantError(t, b.Add([]byte("/a"), []uint64{1, 1}), nil)
			b.NamesOf(item.Statuses, 3, 0)
			wantError(t, b.AddOf(item.Statuses, []byte(map[bool]string{false: "200/", true: "500/"}[n == changed]), []uint64{1, 1}), nil)
			wantError(t, b.AddOf(item.Clients, []byte("192.0.2.1/"), []uint64{clients, 1}), nil)
			b.OfLog(&lines)
			b.Numbered(how, false)
			must(s.Apply(t.Context(), b))
		}
	}
	lost := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	replay(lost, 1, 0, repair.Replayed)
	tip := tipOf(reopen(t, lost))
	for changed := range uint64(last + 1) {
		for _, markComesFirst := range []bool{true, false} {
			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			if markComesFirst {
				wantError(t, s.Owe(nil, tip), nil)
			}
			replay(s, 2, changed, repair.Newest)
			s = reopen(t, s)
			wantError(t, s.Owe(nil, tip), nil)
			replay(s, 2, changed, repair.Newest) // the producer shows that it has no later batch
			wantBehind(t, s, changed != 0)
		}
	}
}
