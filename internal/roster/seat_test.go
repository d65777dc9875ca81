package roster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func seated(t *testing.T, shared Store, names string) *Ledger {
	l := newMemoryStore().ledger()
	own := l.shared.store
	l.shared.store = shared
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	setNames(t, l, names)
	check(t, l.TakeSeat(t.Context()))
	return l
}

func setNames(t *testing.T, l *Ledger, names string) {
	text := "name,kbps\n"
	for _, name := range names {
		text += string(name) + ",1\n"
	}
	roster, err := Parse([]byte(text))
	check(t, err)
	_, err = l.SetRoster(t.Context(), roster, client.RosterEdit{Remove: true})
	check(t, err)
}

// subset returns those of the one-letter names whose bits are set.
func subset(names string, bits int) map[string]bool {
	set := map[string]bool{}
	for i, name := range names {
		if bits>>i&1 == 1 {
			set[string(name)] = true
		}
	}
	return set
}

func TestWitnessesThatConfirmMeetEveryMajority(t *testing.T) {
	const all = "abcdefg"
	for _, old := range []string{"a", "ab", "abc", "abcd", "abcde", "abcdefg"} {
		store := newMemoryStore()
		far, near := seated(t, store, old), seated(t, store, old)
		setNames(t, near, "aefg")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		for witnesses := range 1 << len(all) {
			// From four voters on, one witness denies the change to far.
			rest := ^witnesses
			if len(old) >= 4 {
				rest |= witnesses & -witnesses
			}
			confirmed, answers := near.Unaware(call, subset(all, witnesses)) == 0, far.IsMajority(subset(all, rest))
			if confirmed == answers {
				t.Errorf("%s, with the witnesses %v: confirmed is %t, and so is answering from the rest", old, subset(all, witnesses), confirmed)
			}
		}
		check(t, far.Load(t.Context()))
		check(t, far.renewSeat(t.Context(), ""))
		check(t, near.Load(t.Context()))
		if near.Unaware(call, nil) != 0 || far.Roster().Version != near.Roster().Version {
			t.Errorf("%s: a coordinator that has read the change still holds it up", old)
		}
	}
}

func TestASeatIsGivenUpBeforeItStopsBinding(t *testing.T) {
	for _, c := range []struct {
		age              time.Duration
		answers, binding bool
	}{{0, true, true}, {time.Hour, true, true}, {seatLife * 3 / 4, false, true}, {seatLife + time.Hour, false, false}} {
		store := newMemoryStore()
		far := seated(t, store, "a")
		far.seat.held.Renewed -= int64(c.age)
		far.seat.held.Ran -= c.age
		check(t, update(t.Context(), store, []string{seatsKey}, func(_ string, stored *record) error {
			stored.Seats[far.seat.id] = far.seat.held
			return nil
		}))
		near := seated(t, store, "a")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if far.IsMajority(subset("a", 1)) != c.answers || near.Unaware(call, nil) > 0 != c.binding {
			t.Errorf("want %+v", c)
		}
	}
}

// Such a build does not say for how long the coordinators had run.
func TestTheSeatOfAnEarlierBuildEndsByDate(t *testing.T) {
	for age, binding := range map[time.Duration]bool{seatLife - time.Hour: true, seatLife + time.Hour: false} {
		store := newMemoryStore()
		far := seated(t, store, "a")
		far.seat.held.Renewed -= int64(age)
		far.seat.held.Ran = 0
		check(t, update(t.Context(), store, []string{seatsKey}, func(_ string, stored *record) error {
			stored.Seats[far.seat.id] = far.seat.held
			return nil
		}))
		near := seated(t, store, "a")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Unaware(call, nil) > 0 != binding {
			t.Errorf("after %v, want binding=%t", age, binding)
		}
	}
}

func TestSeatsOutliveEtcdsDisk(t *testing.T) {
	store := newMemoryStore()
	seated(t, store, "a")
	near := seated(t, store, "a")
	clear(store.records)
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, nil) != 1 {
		t.Error("the other coordinator is forgotten")
	}
}

// Each crash leaves a seat. If they outgrew what etcd takes in one write, no coordinator could start.
func TestSeatsFitInEtcdHoweverOftenCoordinatorsCrash(t *testing.T) {
	for name, c := range map[string]struct {
		crashes, rosters, branches int
		left                       bool
	}{
		"on one folder":               {20_000, 1, 1, true},
		"on a new folder each time":   {20_000, 1, 1, false},
		"between edits of a big list": {20, 20, 16_384, false},
	} {
		store := newMemoryStore()
		crashed := record{Seats: map[string]seat{}, Voters: map[uint64][]byte{}}
		for i := range c.crashes {
			voters := uint64(i % c.rosters)
			crashed.Seats[rand.Text()] = seat{Renewed: time.Now().UnixNano() - int64(i), Voters: voters, Left: c.left}
			crashed.Voters[voters] = bytes.Repeat((&Roster{Entries: []Entry{{Name: "a"}}}).voters(), c.branches)
		}
		check(t, update(t.Context(), store, []string{seatsKey}, func(_ string, stored *record) error {
			stored.merge(crashed)
			return nil
		}))
		near := seated(t, store, "a")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if size := len(store.records[seatsKey]); size > 1200<<10 {
			t.Errorf("%s: the seats take %d bytes", name, size)
		}
		if c.rosters == 1 && near.Unaware(call, subset("a", 1)) > 0 {
			t.Errorf("%s: every branch is a witness, but the change is not confirmed", name)
		}
		// The oldest may be only cut off, and must bind also when all later ones have left.
		_, err = near.commit(t.Context(), seatsKey, func(stored *record) error {
			for _, id := range crashed.newestSeats()[:c.crashes-1] {
				stored.endSeat(id)
			}
			return nil
		})
		check(t, err)
		if binds := near.Unaware(call, nil) > 0; binds == c.left {
			t.Errorf("%s: that the oldest seat binds is %t", name, binds)
		}
	}
}

func TestASeatIsGivenUpIfAnotherClockWouldEndIt(t *testing.T) {
	store := newMemoryStore()
	far := seated(t, store, "a")
	check(t, update(t.Context(), store, []string{seatsKey}, func(_ string, stored *record) error {
		stored.Seats["ahead"] = seat{Renewed: time.Now().Add(seatLife + time.Hour).UnixNano()}
		return nil
	}))
	check(t, far.renewSeat(t.Context(), ""))
	if far.IsMajority(subset("a", 1)) {
		t.Error("it relies on a seat that the other takes for over 14 days old")
	}
}

// Each coordinator's time counts once, and adds up over restarts.
func TestADeadCoordinatorsSeatEndsOnceTheOthersHaveRunForItsLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		dead := seated(t, store, "a")
		for days := 3; days <= 15; days += 3 {
			a, b := seated(t, store, "a"), seated(t, store, "a")
			time.Sleep(3 * 24 * time.Hour)
			check(t, errors.Join(a.renewSeat(t.Context(), ""), b.renewSeat(t.Context(), "")))
			if _, held := b.all.Seats[dead.seat.id]; held != (days < 14) || b.all.ran().Truncate(time.Second) != time.Duration(days)*24*time.Hour {
				t.Errorf("after %d days they have run for %v, and held is %t", days, b.all.ran(), held)
			}
		}
	})
}

// far is cut off. The clock of near is so far ahead that every renewal before its start seems to be over 14 days old.
func TestAClockThatIsAheadEndsNoSeat(t *testing.T) {
	store := newMemoryStore()
	far := seated(t, store, "a")
	stored, err := decodeRecord(seatsKey, store.records[seatsKey])
	check(t, err)
	s := stored.Seats[far.seat.id]
	s.Renewed -= int64(seatLife + time.Hour)
	stored.Seats[far.seat.id] = s
	store.records[seatsKey], err = json.Marshal(stored)
	check(t, err)

	near := seated(t, store, "a")
	setNames(t, near, "ab")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, nil) == 0 && far.IsMajority(subset("a", 1)) {
		t.Error("the change is confirmed, and far answers without it")
	}
}

// far is cut off, and nothing that near can read has its seat.
func TestACoordinatorWhoseSeatIsUnknownHoldsUpAChange(t *testing.T) {
	for name, forget := range map[string]func(*testing.T, *memoryStore, *Ledger) *Ledger{
		"etcd was wiped": func(t *testing.T, store *memoryStore, _ *Ledger) *Ledger {
			clear(store.records)
			return seated(t, store, "a")
		},
		"its whole disk was cloned": func(t *testing.T, store *memoryStore, far *Ledger) *Ledger {
			near := store.ledger()
			near.KeepCopy(far.own.store)
			check(t, near.Load(t.Context()))
			check(t, near.TakeSeat(t.Context()))
			return near
		},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 197) {
				return
			}
			store := newMemoryStore()
			far := seated(t, store, "a")
			near := forget(t, store, far)
			setNames(t, near, "ab")
			call, err := near.CallSeats(t.Context())
			check(t, err)
			if near.Unaware(call, nil) == 0 && far.IsMajority(subset("a", 1)) {
				t.Error("the change is confirmed, and far answers without it")
			}
		})
	}
}

// far is stopped, and started on its folder with another cluster, which it can read.
func TestACoordinatorThatHasMovedToAnotherEtcdMissesNoChange(t *testing.T) {
	if knownbug.Open(t, 375) {
		return
	}
	first := newMemoryStore()
	near, stopped := seated(t, first, "a"), seated(t, first, "a")
	ctx, stop := context.WithCancel(t.Context())
	stop()
	stopped.keepSeat(ctx)
	far := newMemoryStore().ledger()
	far.KeepCopy(stopped.own.store)
	check(t, far.Load(t.Context()))
	if far.TakeSeat(t.Context()) != nil {
		return
	}
	setNames(t, near, "ab")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, nil) == 0 && far.Reread(t.Context()) == nil && far.Outdated() == nil && far.Roster().Version != near.Roster().Version {
		t.Error("the change is confirmed, and far answers without it")
	}
}

// An echoingStore has its watch bring each write back before the write returns.
type echoingStore struct {
	*memoryStore
	ledger *Ledger
}

func (s *echoingStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	err := s.memoryStore.Update(ctx, keys, change)
	if s.ledger != nil {
		err = errors.Join(err, s.ledger.learn(ctx, s.ledger.shared, keys[0], s.records[keys[0]]))
	}
	return err
}

func TestOnlyAnotherCoordinatorsChangeIsNews(t *testing.T) {
	store := &echoingStore{memoryStore: newMemoryStore()}
	l, other := seated(t, store, "a"), seated(t, store.memoryStore, "a")
	store.ledger = l
	news := l.News()
	setNames(t, l, "ab")
	if l.News() != news {
		t.Error("its own edit is news")
	}
	setNames(t, other, "abc")
	setNames(t, l, "abcd")
	if l.News() == news {
		t.Error("the edit that its own was built on is no news")
	}
}

// Bug 560.
func TestALaterVersionOfTheSameRosterIsNews(t *testing.T) {
	l := seated(t, newMemoryStore(), "a")
	news := l.News()
	later, _ := l.Stamp()
	later.Version += 2
	l.Witness(Evidence{Stamp: later}, "a branch")
	if l.Roster().Version != later.Version || l.News() == news {
		t.Errorf("it has version %d of %d, and news: %v", l.Roster().Version, later.Version, l.News() != news)
	}
}

// An overtakenStore has something happen just before its next write.
type overtakenStore struct {
	*memoryStore
	meanwhile func()
}

func (s *overtakenStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	if meanwhile := s.meanwhile; meanwhile != nil && keys[0] == seatsKey {
		s.meanwhile = nil
		meanwhile()
	}
	return s.memoryStore.Update(ctx, keys, change)
}

// far was taken for dead. It may be cut off again at any step of its return.
func TestASeatThatWasEndedIsNotReliedOnUntilItIsTakenAndTheStoreIsRead(t *testing.T) {
	store := &overtakenStore{memoryStore: newMemoryStore()}
	far, near := seated(t, store, "a"), seated(t, store.memoryStore, "a")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	_, err = near.EndSeats(t.Context(), call)
	check(t, err)
	check(t, far.Load(t.Context()))
	if far.IsMajority(subset("a", 1)) {
		t.Error("it relies on a seat that it knows to have ended")
	}
	store.meanwhile = func() {
		setNames(t, near, "ab")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Unaware(call, nil) > 0 {
			t.Error("a seat that has ended holds up a change")
		}
	}
	check(t, far.renewSeat(t.Context(), ""))
	if far.IsMajority(subset("a", 1)) {
		t.Error("it would answer without a change that was confirmed just before it took its seat again")
	}
	check(t, far.renewSeat(t.Context(), ""))
	if !far.IsMajority(subset("ab", 3)) {
		t.Error("it has read the change, and still does not rely on its seat")
	}
}

func TestOnlyTheOriginalFolderEndsTheSeatOfItsLastProcess(t *testing.T) {
	shared, original, copied := newMemoryStore(), t.TempDir(), t.TempDir()
	start := func(dir string, wantOriginal bool, wantUnaware int) {
		t.Helper()
		own, err := OpenBolt(filepath.Join(dir, BoltFile))
		check(t, err)
		defer own.Close()
		l := shared.ledger()
		l.KeepCopy(own)
		check(t, l.Load(t.Context()))
		setNames(t, l, "a")
		check(t, l.TakeSeat(t.Context()))
		call, err := l.CallSeats(t.Context())
		check(t, err)
		var original bool
		check(t, own.Update(t.Context(), []string{DoubtsKey}, func(_ string, doubts []byte) ([]byte, error) {
			original = len(doubts) == 0
			return nil, nil
		}))
		if got := l.Unaware(call, nil); got != wantUnaware || original != wantOriginal {
			t.Errorf("%d seats hold up a change, want %d; original: %t", got, wantUnaware, original)
		}
	}
	start(original, false, 0)
	start(original, true, 0)
	check(t, os.CopyFS(copied, os.DirFS(original)))
	start(copied, false, 1)
	start(copied, true, 1)
}

// far seems dead, and another machine is started from last night's snapshot of its disk.
func TestAnEarlierCloneOfADiskEndsNoSeat(t *testing.T) {
	for _, cloned := range []bool{true, false} {
		store, clone := newMemoryStore(), newMemoryStore()
		far := seated(t, store, "a")
		disk := far.own.store.(*memoryStore)
		far.flush(t.Context())
		clone.records = maps.Clone(disk.records)
		for range 2 {
			far.flush(t.Context())
			check(t, far.renewSeat(t.Context(), ""))
			if cloned {
				far.flush(t.Context())
			}
		}
		if cloned {
			disk = clone
		}
		// The first process is killed before it has taken a seat.
		var near *Ledger
		for range 2 {
			near = store.ledger()
			near.KeepCopy(disk)
			check(t, near.Load(t.Context()))
		}
		check(t, near.TakeSeat(t.Context()))
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if binds := near.Unaware(call, nil) > 0; binds != cloned {
			t.Errorf("cloned: %t, but that the last seat binds is %t", cloned, binds)
		}
	}
}

// An earlier build stores a change as this one does, but calls no seat and waits for none.
func TestAChangeByAnEarlierBuild(t *testing.T) {
	for name, cutOff := range map[string]bool{"is read from etcd": false, "reaches a coordinator that is cut off": true} {
		t.Run(name, func(t *testing.T) {
			if cutOff && knownbug.Open(t, 197) {
				return
			}
			store := newMemoryStore()
			far, earlier := seated(t, store, "a"), store.ledger()
			check(t, earlier.Load(t.Context()))
			setNames(t, earlier, "ab")
			if !cutOff {
				check(t, far.Reread(t.Context()))
			}
			if far.Roster().Version != earlier.Roster().Version && far.IsMajority(subset("a", 1)) {
				t.Error("the change is confirmed, and far answers without it")
			}
		})
	}
}

// An earlier build takes no seat, and answers on whatever roster it has last read.
func TestAnEarlierBuildThatIsCutOffHoldsUpAChange(t *testing.T) {
	if knownbug.Open(t, 197) {
		return
	}
	store := newMemoryStore()
	earlier := store.ledger()
	setNames(t, earlier, "a")
	near := seated(t, store, "ab")
	call, err := near.CallSeats(t.Context())
	check(t, err)
	if near.Unaware(call, nil) == 0 && earlier.Roster().Version != near.Roster().Version {
		t.Error("the change is confirmed, and the earlier build answers without it")
	}
}
