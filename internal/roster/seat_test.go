package roster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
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
	for _, old := range []string{"a", "ab", "abc", "abcd"} {
		store := newMemoryStore()
		far, near := seated(t, store, old), seated(t, store, old)
		setNames(t, near, "aefg")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		for witnesses := range 1 << len(all) {
			confirmed, answers := near.Unaware(call, subset(all, witnesses)) == 0, far.IsMajority(subset(all, ^witnesses))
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
		age                     time.Duration
		alone, answers, binding bool
	}{{0, false, true, true}, {time.Hour, true, true, true}, {seatLife * 3 / 4, true, false, true}, {seatLife + time.Hour, true, false, false}} {
		store := newMemoryStore()
		far := seated(t, store, "a")
		far.seat.held.Renewed -= int64(c.age)
		check(t, update(t.Context(), store, []string{seatsKey}, func(_ string, stored *record) error {
			stored.Seats[far.seat.id] = far.seat.held
			return nil
		}))
		near := seated(t, store, "a")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Alone() != c.alone || far.IsMajority(subset("a", 1)) != c.answers || near.Unaware(call, nil) > 0 != c.binding {
			t.Errorf("want %+v", c)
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

// An echoingStore has its watch bring each write back before the write returns.
type echoingStore struct {
	*memoryStore
	ledger *Ledger
}

func (s *echoingStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	err := s.memoryStore.Update(ctx, keys, change)
	if s.ledger != nil {
		err = errors.Join(err, s.ledger.learn(ctx, keys[0], s.records[keys[0]]))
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
