package roster

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// far began an empty etcd on an empty folder, and is cut off. near has run for long, and its date is over 14 days ahead.
func TestAClockThatIsAheadEndsNoSeatOfAWipedEtcd(t *testing.T) {
	if knownbug.Open(t, 512) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		near := seated(t, store, "a")
		time.Sleep(seatLife + time.Hour)
		check(t, near.renewSeat(t.Context(), ""))
		clear(store.records)

		far := seated(t, store, "a")
		stored, err := decodeRecord(seatsKey, store.records[seatsKey])
		check(t, err)
		s := stored.Seats[far.seat.id]
		s.Renewed -= int64(seatLife + time.Hour)
		stored.Seats[far.seat.id] = s
		store.records[seatsKey], err = json.Marshal(stored)
		check(t, err)

		check(t, near.renewSeat(t.Context(), ""))
		setNames(t, near, "ab")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Unaware(call, nil) == 0 && far.IsMajority(subset("a", 1)) {
			t.Error("the change is confirmed, and far answers without it")
		}
	})
}
