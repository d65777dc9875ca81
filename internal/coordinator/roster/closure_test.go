package roster

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func hourOfClosure(h int) time.Time { return time.Date(2027, 1, 4, h, 0, 0, 0, time.UTC) }

// The twin has a flag for each hour. The first and the last stand for the open ends.
func TestClosuresAgreeWithAFlagForEachHour(t *testing.T) {
	t.Parallel()
	const hours = 10
	end := func(h int) time.Time {
		if h == 0 || h == hours {
			return time.Time{}
		}
		return hourOfClosure(h)
	}
	rapid.Check(t, func(t *rapid.T) {
		r, _ := Parse([]byte("name,kbps\na,128\nb,128\n"))
		var closed [hours]bool
		for range rapid.IntRange(1, 8).Draw(t, "changes") {
			since := rapid.IntRange(0, hours-1).Draw(t, "since")
			until, reopen := rapid.IntRange(since+1, hours).Draw(t, "until"), rapid.Bool().Draw(t, "reopen")
			change := client.ClosureChange{Branches: []string{"a"}, Closure: client.Closure{Since: end(since), Until: end(until)}, Reopen: reopen}
			next, err := r.changeClosures(change, hourOfClosure(5))
			if err == nil {
				r, err = Parse(next.CSV())
			}
			if err != nil {
				t.Fatal(err)
			}
			for h := 5; !reopen && since <= 5 && 5 < until && h < hours && closed[h]; h++ { // the present closure takes the new end
				closed[h] = false
			}
			for h := since; h < until; h++ {
				closed[h] = !reopen
			}
		}
		for first := range hours {
			want := 1
			for last := first; last < hours; last++ {
				if !closed[last] {
					want = 0
				}
				if got := r.ClosedThroughout(hourOfClosure(first), hourOfClosure(last)); len(got) != want {
					t.Fatalf("from %d to %d, %v are closed in\n%s", first, last, got, r.CSV())
				}
			}
		}
	})
}

func TestAFaultyClosureIsRefusedInAFileAndClosesNothingInTheStore(t *testing.T) {
	t.Parallel()
	for _, cell := range []string{"sundays", "../", "2027-01-04/..", "../.. x", "2027-01-05T00:00:00Z/2027-01-04T00:00:00Z"} {
		text := []byte("name,kbps,closed_periods\na,128," + cell + "\n")
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), "SINCE/UNTIL") {
			t.Errorf("%q gives %v", cell, err)
		}
		stored, err := unpackRoster(fleetstate.Roster{CSV: compress(text)})
		if err != nil || string(stored.CSV()) != string(text) || len(stored.ClosedThroughout(never, time.Time{})) > 0 {
			t.Errorf("stored, %q gives %+v and %v", cell, stored, err)
		}
	}
}

func TestTheColumnOfClosuresMayHaveCapitals(t *testing.T) {
	t.Parallel()
	r, err := Parse([]byte("Name,Kbps,Closed_Periods\na,128,../..\n"))
	if err != nil || len(r.Labels) > 0 || !r.isClosed("a", hourOfClosure(0)) {
		t.Errorf("got %+v and %v", r, err)
	}
}

func TestOnlyAClosureThatHasBegunTakesANewEnd(t *testing.T) {
	t.Parallel()
	r, _ := Parse([]byte("name,kbps,closed_periods\na,128,../..\n"))
	for since, staysClosed := range map[int]bool{0: false, 2: false, 3: true} {
		change := client.ClosureChange{Branches: []string{"a"}, Closure: client.Closure{Since: hourOfClosure(since), Until: hourOfClosure(5)}}
		next, err := r.changeClosures(change, hourOfClosure(2))
		if err != nil || !next.isClosed("a", hourOfClosure(4)) || next.isClosed("a", hourOfClosure(5)) != staysClosed {
			t.Errorf("a closure from hour %d gives %v and %v", since, next.closures, err)
		}
	}
}

func TestClosuresThatHaveEndedMakeRoomInAFullRoster(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var names []string
	var ended []client.Closure
	for i := range 9 {
		ended = append(ended, client.Closure{Since: hourOfClosure(2 * i), Until: hourOfClosure(2*i + 1)})
	}
	text := []byte("name,kbps,closed_periods\n")
	for i := range 10_000 {
		names = append(names, fmt.Sprintf("a-shop-with-a-long-name-%05d", i))
		text = fmt.Appendf(text, "%s,128,%s\n", names[i], formatClosures(ended))
	}
	r, err := Parse(text)
	check(t, err)
	l, now := new(memoryStore).ledger(), hourOfClosure(30)
	check(t, l.Load(t.Context()))
	check(t, l.change(t.Context(), func(v *view) (next *fleetstate.State, err error) {
		next, _, err = v.replaceRoster(r, client.RosterEdit{Overwrite: true})
		return next, err
	}))
	for _, reopen := range []bool{false, true} {
		now = now.Add(time.Hour)
		_, err := l.ChangeClosures(t.Context(), client.ClosureChange{Branches: names, Closure: client.Closure{Since: now}, Reopen: reopen}, now)
		if kept := l.Roster().closures[names[0]]; err != nil || l.Roster().isClosed(names[0], now) == reopen || len(kept) != 9 {
			t.Fatalf("got %v, with %v", err, kept)
		}
	}
}

func TestABranchForgetsOnlyClosuresThatHaveEnded(t *testing.T) {
	t.Parallel()
	r, _ := Parse([]byte("name,kbps\na,128\n"))
	nth := func(i int) client.ClosureChange {
		return client.ClosureChange{Branches: []string{"a"}, Closure: client.Closure{Since: hourOfClosure(2 * i), Until: hourOfClosure(2*i + 1)}}
	}
	for i := range maxClosures + 1 {
		next, err := r.changeClosures(nth(i), hourOfClosure(2))
		if err == nil {
			r, err = Parse(next.CSV())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := r.changeClosures(nth(maxClosures+1), hourOfClosure(2)); !errors.Is(err, ErrClosure) || r.closures["a"][0] != nth(1).Closure {
		t.Errorf("got %v, with %v", err, r.closures)
	}
}

// Questions leave a closed branch out by its Seen, at other coordinators and after a kill too.
func TestWhenABranchWasSeenIsStoredAtOnceIfItIsClosedAndElseAtAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, now := newMemoryStore(), time.Now().Unix()
		load := func(s *memoryStore) *Ledger {
			l := s.ledger()
			check(t, l.Load(t.Context()))
			return l
		}
		l := load(store)
		closed := *l.view.Load()
		closed.roster = &Roster{closures: map[string][]client.Closure{"closed": {{}}}}
		l.Raise("open", branchmark.Mark{Seen: now})
		l.Raise("closed", branchmark.Mark{Seen: now})
		save(t, l)
		stored := func(branch string) int64 { return load(store.clone()).Mark(branch).Seen - now }
		l.view.Store(&closed)
		l.Raise("closed", branchmark.Mark{Seen: now + 1})
		if _, err := l.Begin(t.Context()).Verify(t.Context()); err != nil || stored("closed") != 1 {
			t.Errorf("an answer leaves before the store has the closed branch as seen: %v", err)
		}
		l.Raise("open", branchmark.Mark{Seen: now + 2})
		stopped, stop := context.WithCancel(t.Context())
		stop()
		l.Run(stopped)
		if stored("open") != 2 {
			t.Error("a stop has not stored when the open branch was seen")
		}
	})
}
