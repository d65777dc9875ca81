package roster

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// A coordinator that cannot read etcd cannot tell whether etcd is down, or others are changing the roster in it.
// So each holds a seat in etcd, which names its voters: the branches on its roster. Two rules then meet in at least one branch.
//
//   - A change is confirmed only when, for every other seat, its coordinator has read the change or a quorum of its voters hold the stamp.
//   - A coordinator that cannot read etcd is sure of its state only when more than half of its voters have shown no later stamp.

const (
	// seatsKey holds every seat. lastSeatKey, in the copy, names that of the process which last had the folder.
	seatsKey, lastSeatKey = "seats", "last-seat"
	// A seat binds no change once it was not renewed for seatLife. Its coordinator gives it up after half of that, whatever the clocks' errors.
	seatLife = 14 * 24 * time.Hour
	// The record must fit in one write to etcd however often coordinators crash, or none could start.
	// It keeps mostSeats that were left, as many that were not, and mostVoterBytes of lists.
	mostSeats, mostVoterBytes = 256, 768 << 10
	// A roster of under fewVoters can spare no branch to make up for one that hides a change.
	fewVoters = 4
	// crowdPrefix, with the digest of a list of voters, names the seat that stands for all those with that list for which there was no room.
	crowdPrefix = "crowd-"
	// A coordinator that waits for its disk looks for a call every lifeEvery, which is well within the time that a call is given.
	lifeEvery = time.Second
)

// A seat stands for one process of a coordinator.
type seat struct {
	// Renewed is in Unix nanoseconds, and rises at each renewal whatever the clock says.
	Renewed int64 `json:"renewed"`
	// Ran is for how long the fleet's coordinators had run by then. Monotonic clocks measure it, so no wrong date can advance it. An earlier build leaves it 0.
	Ran time.Duration `json:"ran,omitempty"`
	// Heard is a Call after which the coordinator has read the roster and revocations.
	Heard int64 `json:"heard"`
	// Alive is a Call that the coordinator has seen while it could not save. It confirms nothing, and only keeps EndSeats off.
	Alive int64 `json:"alive,omitempty"`
	// Voters is a key of the record's Voters.
	Voters uint64 `json:"voters"`
	// Saved is a Renewed that the process had synced to its own disk. A folder that lacks it is not the one that the process went on using.
	Saved int64 `json:"saved,omitempty"`
	// Left means that the process has ended.
	Left bool `json:"left,omitempty"`
}

func (a seat) merge(b seat) seat {
	if a.Renewed < b.Renewed {
		return b
	} else if a.Renewed == b.Renewed {
		a.Left, a.Alive, a.Ran = a.Left || b.Left, max(a.Alive, b.Alive), max(a.Ran, b.Ran)
	}
	return a
}

func (a seat) age() time.Duration { return time.Since(time.Unix(0, a.Renewed)) }

func (r *record) mergeSeats(other record) {
	r.Call = max(r.Call, other.Call)
	r.Seats = mergeMaps(r.Seats, other.Seats, seat.merge)
	r.Voters = mergeMaps(r.Voters, other.Voters, func(a, _ []byte) []byte { return a })
	// One that was left is kept too, to prevail over the copies in which it was not.
	ran := r.ran()
	maps.DeleteFunc(r.Seats, func(_ string, s seat) bool { return s.age() > seatLife && (s.Ran == 0 || ran-s.Ran > seatLife) })
	// Whatever gives way for lack of room can only hold up a confirmation, and never allow one.
	var left, held int
	for _, id := range r.newestSeats() {
		switch s := r.Seats[id]; {
		case strings.HasPrefix(id, crowdPrefix):
		case s.Left:
			left++
			if left > mostSeats {
				delete(r.Seats, id)
			}
		default:
			held++
			if held > mostSeats {
				crowd := fmt.Sprint(crowdPrefix, s.Voters)
				r.Seats[crowd] = r.Seats[crowd].merge(seat{Renewed: s.Renewed, Ran: s.Ran, Voters: s.Voters})
				delete(r.Seats, id)
			}
		}
	}
	used, room := map[uint64]bool{}, mostVoterBytes
	for _, id := range r.newestSeats() {
		if s := r.Seats[id]; !s.Left && !used[s.Voters] && len(r.Voters[s.Voters]) <= room {
			used[s.Voters], room = true, room-len(r.Voters[s.Voters])
		}
	}
	maps.DeleteFunc(r.Voters, func(id uint64, _ []byte) bool { return !used[id] })
}

func (r *record) ran() (most time.Duration) {
	for _, s := range r.Seats {
		most = max(most, s.Ran)
	}
	return most
}

func (r *record) newestSeats() []string {
	return slices.SortedFunc(maps.Keys(r.Seats), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Seats[b].Renewed, r.Seats[a].Renewed), strings.Compare(a, b))
	})
}

// voters returns the digests of the roster's names, in 8 bytes each.
func (r *Roster) voters() (list []byte) {
	for _, entry := range r.Entries {
		list = binary.LittleEndian.AppendUint64(list, digest([]byte(entry.Name)))
	}
	return list
}

// A tenure is what a ledger knows of its own seat.
type tenure struct {
	id string
	// due asks for a renewal.
	due chan struct{}
	// renewing lets one renewal run at a time. The ledger's mu guards the rest.
	renewing sync.Mutex
	// held is the seat as it was last known to be stored. rosters has that of its voters, and any other that a change may be counting.
	held    seat
	rosters []*Roster
	// heldAt is when the renewal of held was made.
	heldAt time.Time
	// saved is the latest Renewed that the copy has.
	saved int64
	// ended means that another coordinator has ended the seat, and may since have confirmed a change that the ledger has not read.
	ended bool
	// leaving means that the process is stopping, and ends the seat itself.
	leaving bool
	// last is set while the folder still names the seat of an earlier process, because it takes no write.
	last lastSeat
}

// A lastSeat is the one that a start without etcd would resume. The process that has the folder answers for it.
type lastSeat struct {
	id string
	// reliedOn means that the folder is apart, and lacks the end of the seat. digest and voters are as the folder has them.
	reliedOn bool
	digest   uint64
	voters   []byte
}

func lastSeatOf(records map[string][]byte) lastSeat {
	id := string(records[lastSeatKey])
	own, _ := decodeRecord(seatsKey, records[seatsKey]) // a folder with a damaged one does not start
	s, has := own.Seats[id]
	return lastSeat{id, has && !s.Left && showsApart(records, own), s.Voters, own.Voters[s.Voters]}
}

// checkLastSeat keeps a clone of a whole disk from ending the seat of a process that went on after the clone was made, and may still be running.
// It also notices a shared store that has gone back, since a renewal reaches that before the folder. It must come before the stores are merged.
func (l *Ledger) checkLastSeat(ctx context.Context) error {
	own, err := l.own.store.Load(ctx)
	last := string(own[lastSeatKey])
	if err != nil || own[seatsKey] == nil {
		return err
	}
	shared, err := read(ctx, l.shared.store, seatsKey)
	if err != nil {
		return err
	}
	ours, damaged := decodeRecord(seatsKey, own[seatsKey])
	theirs, err := decodeRecord(seatsKey, shared[seatsKey])
	isLost := func(id string) bool { return theirs.Seats[id].Renewed < ours.Seats[id].Renewed }
	// A copy names no seat, and would otherwise mend those that another folder is about to look for.
	switch err, newest := cmp.Or(damaged, err), ours.newestSeats(); {
	case err != nil:
		return err
	case isLost(last) || len(newest) > 0 && isLost(newest[0]):
		return l.beginAgain(ctx)
	case theirs.Seats[last].Saved <= ours.Seats[last].Renewed:
		return nil
	}
	return l.own.store.Update(ctx, []string{lastSeatKey}, func(string, []byte) ([]byte, error) { return []byte{}, nil })
}

// TakeSeat must succeed before a coordinator that shares its store answers anything. It ends the seat of the folder's last process.
func (l *Ledger) TakeSeat(ctx context.Context) error {
	if l.own == l.shared {
		return nil
	}
	if err := l.renewSeat(ctx, l.takeFolder(ctx)); err != nil {
		return err
	}
	// If this fails, a later start without etcd is only more careful than it need be.
	_ = l.noteApart(ctx, false)
	// A change that was confirmed before the seat was stored has not waited for it.
	return l.Reread(ctx)
}

// takeFolder has the folder name this process's seat, and end the one that it named before, in one write. It returns that one, which may then be
// ended in etcd too. It returns "" if there is none, or the write fails: a start without etcd would still resume that seat.
func (l *Ledger) takeFolder(ctx context.Context) (ended string) {
	defer l.keepShowingLife(ctx)()
	records, err := l.own.store.Load(ctx)
	last := string(records[lastSeatKey])
	if err != nil || last == l.seat.id {
		return ""
	}
	l.mu.RLock()
	newest, known := l.all.Seats[last]
	l.mu.RUnlock()
	err = l.own.store.Update(ctx, []string{seatsKey, lastSeatKey}, func(key string, old []byte) ([]byte, error) {
		if key == lastSeatKey {
			return []byte(l.seat.id), nil
		}
		stored, err := decodeRecord(key, old)
		if err != nil || !known {
			return old, err
		}
		stored.merge(record{Seats: map[string]seat{last: newest}})
		stored.endSeat(last)
		return stored.encode()
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.seat.last = lastSeatOf(records)
		return ""
	}
	// The folder no longer names it, so memory must see to it that etcd hears of the end.
	l.seat.last = lastSeat{}
	l.all.endSeat(last)
	return last
}

// renewSeat reads and saves the roster and revocations, and says so. It also ends the seat that is named, if any.
func (l *Ledger) renewSeat(ctx context.Context, ended string) error {
	l.seat.renewing.Lock()
	defer l.seat.renewing.Unlock()
	l.mu.RLock()
	call := l.all.Call
	l.mu.RUnlock()
	if err := l.Reread(ctx); err != nil {
		return err
	}
	roster := l.Roster()
	unsaved := l.saveCopy(ctx)
	l.mu.RLock()
	resumable := l.seat.saved != 0
	l.mu.RUnlock()
	// A folder that does not have the seat yet gets it in one write with the roster and revocations.
	if unsaved != nil && resumable {
		l.showLife(ctx)
		return unsaved
	}
	voters := roster.voters()
	next, now := seat{Heard: call, Voters: digest(voters)}, time.Now()
	result, err := l.commit(ctx, seatsKey, func(stored *record) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !slices.Contains(l.seat.rosters, roster) {
			l.seat.rosters = append(l.seat.rosters, roster)
		}
		next.Saved, next.Alive = l.seat.saved, stored.Seats[l.seat.id].Alive
		l.seat.ended = l.seat.ended || stored.Seats[l.seat.id].Left
		stored.endSeat(ended)
		l.seat.last.answer(stored)
		next.Renewed = max(time.Now().UnixNano(), stored.Seats[l.seat.id].Renewed+1)
		next.Ran = max(1, stored.ran(), l.all.ran(), l.seat.held.Ran+now.Sub(cmp.Or(l.seat.heldAt, now)))
		stored.merge(record{Seats: map[string]seat{l.seat.id: next}, Voters: map[uint64][]byte{next.Voters: voters}})
		return nil
	})
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.seat.held, l.seat.heldAt = next, now
		// A change that the read has missed may be counting the earlier voters.
		if result.Call == call {
			l.seat.rosters, l.seat.ended = []*Roster{roster}, false
		}
	}
	return err
}

// showLife answers the latest call without saying that it has read anything. If it fails, the next try at a renewal repeats it.
func (l *Ledger) showLife(ctx context.Context) {
	_, _ = l.commit(ctx, seatsKey, func(stored *record) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.takeSeatBack(stored)
		stored.noteLife(l.seat.id)
		l.seat.last.answer(stored)
		return nil
	})
}

func (r *record) noteLife(id string) {
	if s, ok := r.Seats[id]; ok && max(s.Heard, s.Alive) < r.Call {
		s.Alive = r.Call
		r.Seats[id] = s
	}
}

// answer keeps the seat from being written off, and takes it back if it has been.
func (last lastSeat) answer(stored *record) {
	if last.reliedOn && stored.Seats[last.id].Left {
		stored.reinstate(last.id, last.digest, last.voters)
	}
	stored.noteLife(last.id)
}

// reinstate undoes the end of a seat. ResumeSeat will not rely on it, since its voters are not stored under their digest.
func (r *record) reinstate(id string, digest uint64, voters []byte) {
	s := r.Seats[id]
	s.Left, s.Renewed, s.Voters = false, s.Renewed+1, digest+1
	back := record{Seats: map[string]seat{id: s}}
	if voters != nil {
		back.Voters = map[uint64][]byte{s.Voters: voters}
	}
	r.merge(back)
}

// takeSeatBack has a seat that another coordinator has ended bind the others again, since the folder may still show it as held.
// Changes may have been confirmed meanwhile, so neither this process nor a later one relies on it before it is renewed. The caller holds mu.
func (l *Ledger) takeSeatBack(stored *record) {
	if !stored.Seats[l.seat.id].Left || l.seat.leaving {
		return
	}
	l.seat.ended = true
	var held []byte
	for _, r := range l.seat.rosters {
		if voters := r.voters(); digest(voters) == l.seat.held.Voters {
			held = voters
		}
	}
	stored.reinstate(l.seat.id, l.seat.held.Voters, held)
}

// keepShowingLife answers calls during a wait for the disk, until stop is called. A wait of under lifeEvery costs etcd nothing.
// It asks etcd for the call, since the watch may be waiting for the disk too.
func (l *Ledger) keepShowingLife(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.seat.held.Renewed != 0 && l.own != l.shared {
		go func() {
			for sleep(ctx, lifeEvery); ctx.Err() == nil; sleep(ctx, lifeEvery) {
				l.showLife(ctx)
			}
		}()
	}
	return stop
}

func (r *record) endSeat(id string) {
	if s, ok := r.Seats[id]; ok {
		s.Left = true
		r.Seats[id] = s
	}
}

// seatIsStale reports whether the ledger has a seat that does not say what the ledger knows. The caller holds mu.
func (l *Ledger) seatIsStale() bool {
	held := l.seat.held
	return held.Renewed != 0 && (held.Heard < l.all.Call || l.seat.rosters[0] != l.roster || l.all.Seats[l.seat.id].Left)
}

// keepSeat renews the seat, if one was taken, until ctx ends. Then it leaves it.
func (l *Ledger) keepSeat(ctx context.Context) {
	l.mu.RLock()
	taken := l.seat.held.Renewed != 0
	l.mu.RUnlock()
	if !taken || l.own == l.shared {
		return
	}
	for due := time.After(mendEvery); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			continue
		case <-due:
		case <-l.seat.due:
			l.mu.RLock()
			stale := l.seatIsStale()
			l.mu.RUnlock()
			if !stale {
				continue
			}
		}
		due = time.After(mendEvery)
		if l.renewSeat(ctx, l.takeFolder(ctx)) != nil {
			// Its own read may have asked for another renewal.
			sleep(ctx, time.Second)
			due = time.After(0)
		}
	}
	// An etcd that is down must not hold up the stop. The next start on this folder ends the seat then.
	if l.troubleAt(l.shared) != nil {
		return
	}
	l.mu.Lock()
	l.seat.leaving = true
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), savePatience)
	defer cancel()
	// The folder's write does not use up etcd's time.
	wait := &stopwatch{left: storeTimeout / 2, since: time.Now(), alarm: time.AfterFunc(storeTimeout/2, cancel)}
	defer wait.alarm.Stop()
	_, _ = l.commit(ctx, seatsKey, func(stored *record) error {
		wait.pause()
		defer wait.resume()
		stored.endSeat(l.seat.id)
		// A sign of life has this change run again, and must not cost the folder another write. Only etcd needs it.
		ours := record{Seats: maps.Clone(stored.Seats), Voters: stored.Voters, Call: stored.Call}
		for id, s := range ours.Seats {
			s.Alive = 0
			ours.Seats[id] = s
		}
		// etcd has answered, and is written only if the folder was, or cannot resume the seat. Even a write that fails may end the seat there.
		err := update(ctx, l.own.store, []string{seatsKey}, func(_ string, own *record) error {
			own.merge(ours)
			return nil
		})
		if err != nil && l.folderCannotResume(ctx, stored) {
			return nil
		}
		return err
	})
}

// folderCannotResume reports whether no start without etcd would rely on this process's seat. known has every seat that the process knows.
// A write that failed may have reached the disk, so the answer holds for what such a write may have added too.
func (l *Ledger) folderCannotResume(ctx context.Context, known *record) bool {
	records, err := l.own.store.Load(ctx)
	own, damaged := decodeRecord(seatsKey, records[seatsKey])
	if err != nil || damaged != nil {
		return false
	}
	// To resume the seat, the folder must both name it and have it. No write adds both.
	if _, has := own.Seats[l.seat.id]; !has && string(records[lastSeatKey]) != l.seat.id {
		return true
	}
	// It must also be apart. It is not if it has had the end of every other seat.
	for _, seats := range []map[string]seat{own.Seats, known.Seats} {
		for id, s := range seats {
			if saved := own.Seats[id]; id != l.seat.id && (!saved.Left || saved.Renewed < s.Renewed) {
				return false
			}
		}
	}
	return len(records[apartKey]) == 0
}

// IsMajority reports whether the named branches are enough to show any change that was confirmed without this coordinator.
func (l *Ledger) IsMajority(branches map[string]bool) bool {
	l.mu.RLock()
	rosters := slices.Clone(l.seat.rosters)
	lapsed := l.seat.held.age() > seatLife/2 || l.seat.ended || l.all.Seats[l.seat.id].Left
	// Another coordinator ends the seat by its own clock, which may be far ahead of this one.
	for _, s := range l.all.Seats {
		lapsed = lapsed || !s.Left && s.Renewed-l.seat.held.Renewed > int64(seatLife/2)
	}
	l.mu.RUnlock()
	return !lapsed && !slices.ContainsFunc(rosters, func(r *Roster) bool { return 2*r.count(branches) <= len(r.Entries) })
}

// MeetsEveryQuorum reports whether one of the named branches has witnessed any change that was confirmed without this coordinator.
// That is not asked of a roster of under fewVoters, where the restart of a single branch could stop the answers.
func (l *Ledger) MeetsEveryQuorum(branches map[string]bool) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return !slices.ContainsFunc(l.seat.rosters, func(r *Roster) bool {
		return len(r.Entries) >= fewVoters && len(r.Entries)-r.count(branches) >= quorum(len(r.Entries))
	})
}

// count returns how many of the named branches are on the roster.
func (r *Roster) count(branches map[string]bool) (n int) {
	for _, entry := range r.Entries {
		if branches[entry.Name] {
			n++
		}
	}
	return n
}

// CallSeats asks the other coordinators to read what has been stored, and returns the call's number for Unaware.
func (l *Ledger) CallSeats(ctx context.Context) (call int64, err error) {
	if l.own == l.shared {
		return 0, nil
	}
	_, err = l.commit(ctx, seatsKey, func(stored *record) error {
		call = max(time.Now().UnixNano(), stored.Call+1)
		stored.Call = call
		return nil
	})
	return call, err
}

// Unaware counts the other coordinators that might still answer without a change that was stored before a call, and whose stamp the witnesses hold.
// This one counts too if its folder may lack the change.
func (l *Ledger) Unaware(call int64, witnesses map[string]bool) (unaware int) {
	holds := make(map[uint64]bool, len(witnesses))
	for name := range witnesses {
		holds[digest([]byte(name))] = true
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id, s := range l.all.Seats {
		// Without etcd no other coordinator can be called. See IsApart.
		if l.own == l.shared || id == l.seat.id && !l.copyLags.Load() || s.Left || s.Heard >= call {
			continue
		}
		voters, held := l.all.Voters[s.Voters], 0
		for voter := range slices.Chunk(voters, 8) {
			if len(voter) == 8 && holds[binary.LittleEndian.Uint64(voter)] {
				held++
			}
		}
		if len(voters) == 0 || held < quorum(len(voters)/8) {
			unaware++
		}
	}
	return unaware
}

// quorum returns how many of a seat's voters must hold a stamp. Half of them meet every majority in one branch, but that may be a rogue or
// have lost the stamp. One more make it two. Under four voters that would take them all, and no revocation could be confirmed.
func quorum(voters int) int {
	if voters < fewVoters {
		return (voters + 1) / 2
	}
	return (voters+1)/2 + 1
}

// EndSeats ends the other seats whose coordinators have not answered a call, on a person's word that they are dead. It returns their number.
func (l *Ledger) EndSeats(ctx context.Context, call int64) (ended int, err error) {
	if l.own == l.shared {
		return l.endOthers(ctx)
	}
	_, err = l.commit(ctx, seatsKey, func(stored *record) error {
		ended = 0
		for id, s := range stored.Seats {
			if id != l.seat.id && !s.Left && max(s.Heard, s.Alive) < call {
				stored.endSeat(id)
				ended++
			}
		}
		return nil
	})
	return ended, err
}
