package engine

import (
	"slices"
	"sync"
)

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

// oldest returns the lowest open number. The caller has one open.
func (p *pins) oldest() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used[0]
}
