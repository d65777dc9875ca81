package branch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// maxPins bounds the memory that one coordinator can hold in a branch.
	maxPins      = 128
	defaultLease = 30 * time.Second
	longestLease = 2 * time.Hour
)

// A pin is the snapshot of one question. Its set's mu guards all but the snapshot.
type pin struct {
	snapshot
	number uint64
	// readers > 0 keeps the snapshot open, whatever the lease says.
	readers int
	// reads counts the rounds so far.
	reads int
	// expires is when the lease ends if there are no readers.
	expires time.Time
	timer   *time.Timer
	// table is kept between rounds, with what it has worked out.
	table     *store.Table
	selection item.Selection
}

// A pinSet holds the pins of one connection. They end with it, so no question
// can outlive a restart and read another snapshot under the same number.
type pinSet struct {
	take  func() snapshot
	gauge prometheus.Gauge

	mu   sync.Mutex
	pins map[uint64]*pin
}

// acquire returns a read's pin and the read's place among those of the pin,
// from 1. It returns nil if the pin is gone, or there is no room for it.
func (s *pinSet) acquire(read *wire.Read) (*pin, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number, p := range s.pins {
		if number < read.OldestPin && number != read.Pin && !slices.Contains(read.LingeringPins, number) {
			s.drop(p)
		}
	}
	p := s.pins[read.Pin]
	if p == nil {
		if !read.Take || len(s.pins) >= maxPins && !s.evict() {
			return nil, 0
		}
		p = &pin{snapshot: s.take(), number: read.Pin}
		s.pins[read.Pin] = p
		s.gauge.Inc()
	}
	p.readers++
	p.reads++
	return p, p.reads
}

// evict drops the idle pin whose lease would end first, if there is one.
func (s *pinSet) evict() bool {
	var first *pin
	for _, p := range s.pins {
		if p.readers == 0 && (first == nil || p.expires.Before(first.expires)) {
			first = p
		}
	}
	if first != nil {
		s.drop(first)
	}
	return first != nil
}

// release starts the lease afresh, so a reply may take as long as its link needs.
func (s *pinSet) release(p *pin, read *wire.Read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.readers--; s.pins[p.number] != p {
		s.closeIfUnread(p)
		return
	}
	lease := min(cmp.Or(time.Duration(read.LeaseSeconds)*time.Second, defaultLease), longestLease)
	p.expires = time.Now().Add(lease)
	if p.timer != nil {
		p.timer.Reset(lease)
		return
	}
	p.timer = time.AfterFunc(lease, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pins[p.number] == p && p.readers == 0 && !time.Now().Before(p.expires) {
			s.drop(p)
		}
	})
}

// table returns an acquired pin's table for a selection.
func (s *pinSet) table(p *pin, selection item.Selection) (*store.Table, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.table == nil || p.selection != selection {
		table, err := p.Select(selection)
		if err != nil {
			return nil, err
		}
		p.table, p.selection = table, selection
	}
	return p.table, nil
}

func (s *pinSet) drop(p *pin) {
	delete(s.pins, p.number)
	if p.timer != nil {
		p.timer.Stop()
	}
	s.closeIfUnread(p)
}

func (s *pinSet) closeIfUnread(p *pin) {
	if p.readers == 0 {
		p.Close()
		s.gauge.Dec()
	}
}

func (s *pinSet) dropAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pins {
		s.drop(p)
	}
}
