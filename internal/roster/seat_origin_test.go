package roster

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// far began an empty etcd on an empty folder, and is cut off. near has run for long, and its date is over 14 days ahead.
func TestAClockThatIsAheadEndsNoSeatOfAWipedEtcd(t *testing.T) {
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

// As above, but near is on a new folder too, and etcd then goes back to a snapshot from before the wipe.
func TestAClockThatIsAheadEndsNoSeatThatASnapshotOfTheRightDateLacks(t *testing.T) {
	wantASeatToOutlastASnapshot(t, seatLife+time.Hour)
}

// Here the snapshot's last renewal has the wrong date too.
func TestAClockThatIsAheadEndsNoSeatThatARestoredEtcdLacks(t *testing.T) {
	if knownbug.Open(t, 512) {
		return
	}
	wantASeatToOutlastASnapshot(t, 0)
}

// age is how old the snapshot seems by near's clock.
func wantASeatToOutlastASnapshot(t *testing.T, age time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		old := seated(t, store, "a")
		time.Sleep(seatLife + time.Hour)
		check(t, old.renewSeat(t.Context(), ""))
		stored, err := decodeRecord(seatsKey, store.records[seatsKey])
		check(t, err)
		last := stored.Seats[old.seat.id]
		last.Left, last.Renewed = true, last.Renewed-int64(age)
		stored.Seats[old.seat.id] = last
		snapshot, err := json.Marshal(stored)
		check(t, err)
		clear(store.records)

		far, near := seated(t, store, "a"), seated(t, store, "a")
		s := near.all.Seats[far.seat.id]
		s.Renewed -= int64(seatLife + time.Hour)
		near.all.Seats[far.seat.id] = s
		store.records[seatsKey] = snapshot

		check(t, near.renewSeat(t.Context(), ""))
		setNames(t, near, "ab")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Unaware(call, nil) == 0 && far.IsMajority(subset("a", 1)) {
			t.Error("the change is confirmed, and far answers without it")
		}
	})
}

func TestADeadSeatOfAWipedEtcdStillEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		near := seated(t, store, "a")
		time.Sleep(2 * seatLife)
		check(t, near.renewSeat(t.Context(), ""))
		clear(store.records)
		seated(t, store, "a")
		for day := range 17 {
			check(t, near.renewSeat(t.Context(), ""))
			call, err := near.CallSeats(t.Context())
			check(t, err)
			if binds := near.Unaware(call, nil) > 0; binds != (day <= 14) {
				t.Fatalf("on day %d, that it binds is %t", day, binds)
			}
			time.Sleep(24 * time.Hour)
		}
	})
}

// The dead coordinator's seat has ended in etcd, and only the folder that was down still has it.
func TestAFolderThatWasDownForLongBringsNoDeadSeatBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		dead, running, down := seated(t, store, "a"), seated(t, store, "a"), seated(t, store, "a")
		for range 16 {
			time.Sleep(24 * time.Hour)
			check(t, running.renewSeat(t.Context(), ""))
		}
		check(t, down.renewSeat(t.Context(), ""))
		stored, err := decodeRecord(seatsKey, store.records[seatsKey])
		check(t, err)
		if _, has := stored.Seats[dead.seat.id]; has {
			t.Error("the dead seat is back")
		}
	})
}
