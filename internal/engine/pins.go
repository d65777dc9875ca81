package engine

import (
	"slices"
	"sync"
)

// A pin lingers once this many have been opened after it, and is then named on
// its own. Otherwise one long question would keep every later pin from being
// freed, until branches ran out of room and dropped some that were in use.
const lingerAfter = 32

// pins numbers the inquiries. Every request carries the lowest number still in
// use, so branches free their snapshots without a message for that purpose.
type pins struct {
	mu   sync.Mutex
	last uint64
	used []uint64 // rising
}

func (p *pins) open() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last++
	p.used = append(p.used, p.last)
	return p.last
}

func (p *pins) close(pin uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used = slices.DeleteFunc(p.used, func(n uint64) bool { return n == pin })
}

// oldest returns a number below which only the lingering pins are still open.
func (p *pins) oldest() (oldest uint64, lingering []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, _ := slices.BinarySearch(p.used, p.last-min(p.last, lingerAfter))
	if n == len(p.used) {
		return p.last + 1, slices.Clone(p.used)
	}
	return p.used[n], slices.Clone(p.used[:n])
}
