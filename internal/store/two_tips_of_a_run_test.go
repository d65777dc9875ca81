package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/lineage"
)

// A machine loses batch 2 by a revert with its memory, and takes another batch 2, and batch 3. Then it loses its disk, and those two are replayed.
func TestAReplayOfOneTipOfARunIsNoneOfAnother(t *testing.T) {
	for _, told := range []string{"together", "apart", "after the replay"} {
		t.Run(told, func(t *testing.T) {
			live := func(keys ...string) lineage.Tip {
				s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
				for i, key := range keys {
					mustSend(t, s, "p", uint64(1+i), one(key, 1))
				}
				return tipOf(s)
			}
			lost, later := live("/a", "/lost"), live("/a", "/b", "/c")
			lost.Run = later.Run

			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			if told != "together" {
				wantError(t, s.Owe(nil, later), nil)
			}
			if told != "after the replay" {
				wantError(t, s.Owe(nil, later, lost), nil)
			}
			for i, key := range []string{"/a", "/b", "/c"} {
				mustSend(t, s, "p", uint64(1+i), one(key, 1))
			}
			wantHeld(t, s, lost, false)
			if told == "after the replay" {
				s = reopen(t, s)
				wantHeld(t, s, later, true)
				wantError(t, s.Owe(nil, lost), nil)
			}
			wantBehind(t, s, true)
		})
	}
}
