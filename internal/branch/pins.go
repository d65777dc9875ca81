package branch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	defaultLease = 30 * time.Second
	longestLease = 2 * time.Hour
)

// A pin is the snapshot of one question. Its set's mu guards all but the snapshot, rounds, spent and risen.
type pin struct {
	snapshot
	// sharers counts the pins that have the same snapshot, and are still open.
	sharers *int
	number  uint64
	// readers > 0 keeps the pin open, whatever the lease says.
	readers int
	rounds  atomic.Int64
	// spent means that no further round can come, so it gets no lease.
	spent atomic.Bool
	// risen is what the first round of a question by rise has found.
	risen atomic.Pointer[report.Risen]
	// expires is when the lease ends if there are no readers.
	expires time.Time
	timer   *time.Timer
}

// pinSets lets the connections of one coordinator's process share their
// pins, so that a question goes on when a connection is renewed.
type pinSets struct {
	mu        sync.Mutex
	byProcess map[uint64]*pinSet
}

// share returns the set that a connection must use once its hello has named the coordinator's process:
// that process's set if it has one, or else the connection's own.
func (all *pinSets) share(own *pinSet, process uint64) *pinSet {
	all.mu.Lock()
	defer all.mu.Unlock()
	if process == 0 || own.process != 0 {
		return own
	}
	if all.byProcess == nil {
		all.byProcess = map[uint64]*pinSet{}
	}
	s := cmp.Or(all.byProcess[process], own)
	s.process, s.connections, all.byProcess[process] = process, s.connections+1, s
	return s
}

// leave notes that one of a set's connections has ended. If it was the last, the pins are dropped.
func (all *pinSets) leave(s *pinSet) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s.connections--
	if s.connections <= 0 {
		delete(all.byProcess, s.process)
		s.dropAll()
	}
}

// A pinSet holds the pins of one process of a coordinator. No other process can reach
// them, so no question can outlive a restart and read another snapshot under the same number.
type pinSet struct {
	take  func(store.Heard) snapshot
	gauge prometheus.Gauge
	// process is the coordinator's, and connections counts those that share the set. The mu of pinSets guards both.
	process     uint64
	connections int

	mu   sync.Mutex
	pins map[uint64]*pin
}

// acquire returns the pin of each read, or nil for one that is gone. It returns no list if there is no room for the new ones.
func (s *pinSet) acquire(reads *wire.Reads, heard store.Heard) []*pin {
	s.mu.Lock()
	defer s.mu.Unlock()
	pins, fresh := make([]*pin, len(reads.Reads)), 0
	for i, read := range reads.Reads {
		if reads.Takes(i) {
			fresh++
		} else if p := s.pins[read.Pin]; p != nil {
			p.readers, pins[i] = p.readers+1, p
		}
	}
	for number, p := range s.pins {
		if number < reads.OldestPin && !slices.Contains(reads.LingeringPins, number) {
			s.drop(p)
		}
	}
	if fresh == 0 {
		return pins
	}
	for len(s.pins)+fresh > wire.MaxPins {
		if !s.evict() {
			s.releaseLocked(pins, reads)
			return nil
		}
	}
	snap, sharers := s.take(heard), new(fresh)
	for i, read := range reads.Reads {
		if !reads.Takes(i) {
			continue
		}
		if old := s.pins[read.Pin]; old != nil {
			s.drop(old)
		}
		pins[i] = &pin{snapshot: snap, sharers: sharers, number: read.Pin, readers: 1}
		s.pins[read.Pin] = pins[i]
		s.gauge.Inc()
	}
	return pins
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

// release starts the leases afresh, so a reply may take as long as its link needs.
func (s *pinSet) release(pins []*pin, reads *wire.Reads) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.releaseLocked(pins, reads)
}

func (s *pinSet) releaseLocked(pins []*pin, reads *wire.Reads) {
	for i, p := range pins {
		if p == nil {
			continue
		}
		p.readers--
		if s.pins[p.number] != p {
			s.closeIfUnread(p)
		} else if p.spent.Load() {
			s.drop(p)
		} else {
			s.lease(p, min(cmp.Or(time.Duration(reads.Reads[i].LeaseSeconds)*time.Second, defaultLease), longestLease))
		}
	}
}

func (s *pinSet) lease(p *pin, lease time.Duration) {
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

func (s *pinSet) drop(p *pin) {
	delete(s.pins, p.number)
	if p.timer != nil {
		p.timer.Stop()
	}
	s.closeIfUnread(p)
}

func (s *pinSet) closeIfUnread(p *pin) {
	if p.readers > 0 {
		return
	}
	s.gauge.Dec()
	*p.sharers--
	if *p.sharers == 0 {
		p.Close()
	}
}

func (s *pinSet) dropAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pins {
		s.drop(p)
	}
}
