package store

// Upkeep is the work that makes the next question quick. No answer depends on it, and any
// failure that it meets will be met again by whoever really asks.

import (
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

const (
	// A store of at least warmSlots scans for the questions that it expects, and looks
	// for those once in warmEvery. A smaller one scans in a few milliseconds when it is asked.
	warmSlots = 1 << 18
	warmEvery = 10 * time.Second
	// A burst has ended once no tallies have needed to catch up for one part in calmParts of that.
	calmParts = 7
	// A store that gains over loadingKeys in loadingLook is being loaded.
	loadingKeys, loadingLook = 5000, 500 * time.Millisecond
	// slideNotice is how long before a step the windows that will then be asked for are scanned.
	slideNotice = time.Minute
	// slideRest is how many times its own length each of those scans is followed by rest, while there is time.
	slideRest = 15
	// An open window is kept up to date for windowIdle after its last question. By then its passes over
	// a baseline have cost as much as a scan, and a dashboard leaves some behind every five minutes.
	windowIdle = 3 * time.Minute
)

func (s *Store) upkeepLoop() {
	ticker := time.NewTicker(warmEvery)
	defer ticker.Stop()
	s.watchRoom()
	for {
		select {
		case <-s.stop:
			return
		case <-s.upkeepDue:
			s.catchUp()
			wake(s.caughtUp)
		case <-ticker.C:
			s.evict()
			s.yieldRoom()
			s.watchRoom()
			wake(s.mover.mergeDue)
		}
	}
}

// warmLoop is apart from upkeepLoop, since it rests between its scans.
func (s *Store) warmLoop() {
	for s.awaitWarming() {
		s.warm()
	}
}

// awaitWarming waits for the next look, or until a burst of updates has ended. Tallies may have fallen
// out of the logs of changes in it, and the next questions would each scan. It reports whether the store is still open.
func (s *Store) awaitWarming() bool {
	var calm <-chan time.Time
	for due := time.After(s.opts.limits.warmRest); ; {
		select {
		case <-s.stop:
			return false
		case <-s.caughtUp:
			calm = time.After(s.opts.limits.warmRest / calmParts)
		case <-calm:
			return true
		case <-due:
			return true
		}
	}
}

// rest reports whether the store is still open after it.
func (s *Store) rest(d time.Duration) bool {
	select {
	case <-s.stop:
		return false
	case <-time.After(d):
		return true
	}
}

// catchUpEvery returns how many updates may pass between calls of catchUp. It is lower for a small store, which
// scans quickly and so logs few changes. The caller may read the rows.
func (s *Store) catchUpEvery() int {
	return min(max(int(s.rows.Slots())/64, pageChanges), s.opts.limits.changes/4)
}

// askForUpkeep counts the updates of a group, and wakes upkeep when it is due.
func (s *Store) askForUpkeep(updates int) {
	c := &s.committer
	c.sinceUpkeep += updates
	if c.sinceUpkeep < s.catchUpEvery() {
		return
	}
	c.sinceUpkeep = 0
	wake(s.upkeepDue)
}

func (s *Store) evict() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spareFlood()
	s.tallies.evict(&s.opts.limits, s.uptime())
}

// catchUp brings up to date the tallies that would soon fall out of the logs of changes. Those that
// are read often do not need it. Then it drops the changes that no tally and no snapshot needs.
func (s *Store) catchUp() {
	s.evict()
	s.mu.Lock()
	now, _ := s.now()
	p, longestLag := s.pinLocked(now, false), 2*uint64(s.catchUpEvery())
	p.upkeep = true
	var tallies, idle []*tally
	for t := range s.tallies.all {
		switch {
		case t.ended():
		case t.readsBaselines() && s.uptime()-t.span.usedAt > windowIdle:
			idle = append(idle, t)
		default:
			tallies = append(tallies, t)
		}
	}
	s.mu.Unlock()
	defer p.Close()
	for _, t := range idle {
		t.mu.Lock()
		t.heads, t.summary = nil, summary{}
		t.unlock()
		t.span.forgetKnown()
	}
	needed := p.changed
	for _, t := range tallies {
		s.pace.background()
		t.mu.Lock()
		if t.position+longestLag <= t.positionOf(p) {
			_ = t.catchUp(p)
		}
		if t.scanned() {
			needed[t.counter] = min(needed[t.counter], t.position)
		}
		t.unlock()
	}
	_ = p.write(func() {
		for key, shared := range s.tallies.sharing.scans {
			if !key.ended() {
				needed[key.counter] = min(needed[key.counter], shared.position)
			}
		}
		for counter, oldest := range s.undo.pins[0].changed {
			s.changes[counter].dropBefore(min(oldest, needed[counter]))
		}
	})
}

// warm scans all keys and the wide directories by the counters that are kept ready, and the windows that dashboards are about to move to.
func (s *Store) warm() {
	if s.warmBy(func(t *Table) { t.Histogram() }) {
		if !s.isLoading() {
			s.warmWide()
			s.warmTree()
			s.indexWords()
		}
		s.slide()
	}
}

// isLoading reports whether new keys are pouring in. Prefixes would slow each of them, and take memory that the load needs.
func (s *Store) isLoading() bool {
	keys := s.Health().Keys
	return !s.rest(loadingLook) || s.Health().Keys > keys+loadingKeys
}

// warmMemory leaves out the tail, for which a start should not wait.
func (s *Store) warmMemory() { s.warmBy(func(t *Table) { t.hotHistogram() }) }

func (s *Store) warmBy(read func(*Table)) (worthIt bool) {
	s.mu.RLock()
	large := s.rows.Slots() >= warmSlots
	s.mu.RUnlock()
	if !large || s.hurried() { // a flood soon outdates all that is learned
		return false
	}
	p := s.Pin()
	defer p.Close()
	for counter := range min(item.ReadyCounters, len(s.opts.Counters)) {
		if t, err := p.table(item.Selection{Counter: counter}); err == nil {
			read(t)
			t.Close()
		}
	}
	return true
}

// warmWide finds the slots of all the wide directories before it scans any, since a question in a window needs only those. It leaves out the tail.
func (s *Store) warmWide() {
	wide := s.findWide()
	p := s.Pin()
	defer p.Close()
	each := func(counter int, read func(*Table)) {
		for _, prefix := range wide {
			if t, err := p.hotTableOf(tallyKey{spanKey: spanKey{counter: counter, sinceSeq: p.keptSince()}, keys: sieveKey{prefix: prefix}}, nil); err == nil {
				read(t)
				t.Close()
			}
		}
	}
	each(0, func(t *Table) { t.ready() })
	for counter := range min(item.ReadyCounters, len(s.opts.Counters)) {
		each(counter, func(t *Table) { t.hotHistogram() })
	}
}

// slide prepares for the next step. Shortly before it, each open window in use is scanned with the start that it
// will then have, whose baseline exists already. The store cannot tell which windows slide, so some scans are
// wasted. Every branch does this in the same minute, perhaps on one host, so each rests between its scans.
func (s *Store) slide() {
	s.mu.RLock()
	now, _ := s.now()
	tallies := slices.DeleteFunc(slices.Collect(maps.Keys(s.tallies.all)), func(t *tally) bool {
		return s.uptime()-t.usedAt > windowIdle || t.mayMove.Load() == nil
	})
	s.mu.RUnlock()
	step := s.stepSeconds()
	next := time.Unix((now.Unix()/step+1)*step, 0)
	if next.Sub(now) > slideNotice {
		return
	}
	grid, deadline := window.At(next, s.hourSeconds()), time.Now().Add(next.Sub(now)*2/3)
	for i, t := range tallies {
		// A window that starts further back than the steps go moves only with the hour.
		sel, move := *t.mayMove.Load(), step
		if !grid.Allows(time.Unix(sel.Since+step, 0)) {
			move = s.hourSeconds()
		}
		sel.Since += move
		if next.Unix()%move != 0 || t.movedFor.Swap(next.Unix()) == next.Unix() {
			continue
		}
		began := time.Now()
		s.rehearse(t, func(p *Snapshot) (*Table, error) { return p.table(sel) })
		if !s.rest(min(slideRest*time.Since(began), time.Until(deadline)/time.Duration(len(tallies)-i))) {
			return
		}
	}
}

// rehearse gives a table what the tally that it will replace has: a summary and the largest items, if
// that was scanned, and the fixed amounts of the slots that questions have needed.
func (s *Store) rehearse(was *tally, open func(*Snapshot) (*Table, error)) {
	was.mu.Lock()
	scanned, listed := was.scanned(), was.listed
	was.mu.Unlock()
	p := s.Pin()
	defer p.Close()
	_ = p.write(func() { p.upkeep = true })
	t, err := open(p)
	if err != nil || t.tally == nil && t.halves == nil {
		return
	}
	defer t.Close()
	if t.tally != nil {
		t.tally.mu.Lock()
		t.tally.listed = max(t.tally.listed, listed) // or its scan may be too shallow
		t.tally.mu.Unlock()
		if sp := t.tally.span; sp.readsBaselines() && len(sp.knownSlots()) < len(was.span.knownSlots()) {
			_, _ = sp.recall(p, was.span.knownSlots())
		}
	}
	if !scanned {
		return
	}
	levels := t.Histogram()
	if listed > 0 {
		for range t.Above(levels.Leaving(listed+listed/3, 0).Ceiling()) {
		}
	}
}
