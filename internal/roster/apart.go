package roster

import (
	"context"
	"errors"
	"time"
)

// A coordinator that is started without etcd is not thereby the only one. If its folder has the seat of another that has not left,
// it is apart: that one may go on confirming changes, and counts on the holder of the folder's last seat to need a majority.
// So the ledger goes on with that seat, as if its last process were still running and cut off from etcd.
// For that, a folder must never show its seat as more binding than etcd may have it: etcd hears that a seat has ended,
// or has read a change, only once the folder has that.

// ErrApart refuses every change while the ledger is apart. One that it stored could later replace one that another had confirmed.
var ErrApart = errors.New("this coordinator runs without --etcd while others may be running, so it stores no change")

// apartKey, in the coordinator's own store, is not empty while it is apart. The seats that showed it lapse after seatLife, but their holders need not.
const apartKey = "apart"

// IsApart reports whether the ledger has no shared store, though other coordinators may be running.
func (l *Ledger) IsApart() bool { return l.apart.Load() }

// ResumeSeat finds out whether a ledger without a shared store is apart. It must follow Load, and come before any change.
func (l *Ledger) ResumeSeat(ctx context.Context) error {
	if l.own != l.shared {
		return nil
	}
	// A read would first repeat a write that has failed, so a full disk would stop the start.
	records, err := l.own.store.Load(ctx)
	if err != nil {
		return err
	}
	stored, err := decodeRecord(seatsKey, records[seatsKey])
	if err != nil {
		return err
	}
	if !showsApart(records, stored) {
		return nil
	}
	held := stored.Seats[string(records[lastSeatKey])]
	l.apart.Store(true)
	// Each renewal follows a read of etcd.
	l.lastRead.Store(new(time.Unix(0, held.Renewed)))
	l.mu.Lock()
	l.seat.held, l.seat.rosters = held, []*Roster{l.roster}
	l.seat.ended = held.Left || held.Voters != digest(l.roster.voters())
	l.mu.Unlock()
	// If this fails, the seats show as much for as long as nothing else can be written.
	_ = l.noteApart(ctx, true)
	return nil
}

// showsApart takes a folder's records, and its seats decoded.
func showsApart(records map[string][]byte, seats record) bool {
	apart := len(records[apartKey]) > 0
	for id, s := range seats.Seats {
		apart = apart || id != string(records[lastSeatKey]) && !s.Left
	}
	return apart
}

func (l *Ledger) noteApart(ctx context.Context, apart bool) error {
	return l.own.store.Update(ctx, []string{apartKey}, func(_ string, old []byte) ([]byte, error) {
		if apart {
			return []byte("1"), nil
		}
		return old[:0], nil
	})
}

// endOthers is EndSeats for a ledger without a shared store, which is then no longer apart.
func (l *Ledger) endOthers(ctx context.Context) (ended int, err error) {
	if !l.IsApart() {
		return 0, nil
	}
	records, err := read(ctx, l.own.store, lastSeatKey)
	if err != nil {
		return 0, err
	}
	_, err = l.commit(ctx, seatsKey, func(stored *record) error {
		for id, s := range stored.Seats {
			if id != string(records[lastSeatKey]) && !s.Left {
				stored.endSeat(id)
				ended++
			}
		}
		return nil
	})
	if err == nil {
		err = l.noteApart(ctx, false)
	}
	l.apart.Store(err != nil)
	// The seats may all have lapsed.
	return max(ended, 1), err
}
