package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

func TestAKeyReachesTheLargestValueWhateverItsSlotHasInherited(t *testing.T) {
	for _, freedBy := range []string{"a move", "the retention"} {
		c := newClock()
		opts := smallMemory(vfs.NewMem(), c, 20)
		if freedBy == "the retention" {
			opts.MemoryKeys, opts.Retention = 0, time.Hour
		}
		s := mustOpen(t, opts)
		crowdOut(t, s, "/old/", 30, 1<<38)
		for n := range int64(5) {
			c.Store(at(1+n) + 10)
			s.HearTime(c.now(), nil)
			crowdOut(t, s, "/old/", 1, 1)
		}
		var inherited uint64
		for i := range 3 {
			key := fmt.Sprint("/new/", i)
			mustSend(t, s, "", 0, one(key, item.MaxValue-1))
			before := s.Pin()
			mustSend(t, s, "", 0, one(key, 1))
			wantError(t, errorOf(send(s, "", 0, one(key, 1))), ErrOverflow)
			if got := must(valueAt(before, key, 0, 0)); got != item.MaxValue-1 {
				t.Errorf("an earlier snapshot has %d", got)
			}
			s.mu.RLock()
			slot, _ := s.rows.Find(testSecret.ID([]byte(key)))
			inherited += s.rows.Value(slot, 0) - item.MaxValue
			s.mu.RUnlock()
			s.askForCheckpoint()
			settle(s)
			s = reopen(t, s)
			wantValue(t, s, key, 0, 0, item.MaxValue)
		}
		if inherited == 0 {
			t.Errorf("no key took a slot that %s had freed", freedBy)
		}
	}
}

func TestUpkeepAddsNoNewKeyToTheCountOfAForgottenOne(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = time.Hour
	opts.limits.tallies = 100
	s := mustOpen(t, opts)
	crowdOut(t, s, "/old/", 30, 1<<38)
	p := s.Pin()
	must(p.Select(item.Selection{})).Total()
	p.Close()
	for n := range int64(20) {
		c.Store(at(0) + 900*(1+n) + 10)
		s.HearTime(c.now(), nil)
		s.mu.Lock()
		for kept := range s.tallies.all { // as with a retention of under tallyIdle
			kept.usedAt = s.uptime()
		}
		s.mu.Unlock()
		crowdOut(t, s, "/old/", 1, 1)
	}
	mustSend(t, s, "", 0, one("/new", item.MaxValue))
	crowdOut(t, s, "/small/", 2*pageChanges, 1)
	s.catchUp()
	wantValue(t, s, "/new", 0, 0, item.MaxValue)
}
