package repair

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A Process is what one process of a branch has seen for itself. No disk is swapped under a running
// process, so this knowledge holds until it ends. None of it is saved, since an old disk would bring
// it back when it no longer holds.
type Process struct {
	// started has each producer's last batch at the start.
	started map[string]uint64
	// heard has what each producer has shown of how far it had got.
	heard map[string]call
	// firstNew has each producer's first batch that was applied as new, and was not empty.
	firstNew map[string]uint64
	// accepted has what was owed when this process accepted a loss. It is nil if it has not.
	accepted map[string]uint64
	// asked is set once a producer has sent an Asked number.
	asked bool
}

// A call shows that a producer has sent no batch after newest, and that none after needs can be lost.
type call struct{ newest, needs uint64 }

// maxHeard bounds a Process. A producer that it has no room for must call again.
const maxHeard = 1 << 17

// Start returns the Process that has just opened a disk.
func Start(d Disk) *Process {
	return &Process{started: maps.Collect(d.Batches()), heard: map[string]call{}, firstNew: map[string]uint64{}}
}

// Wake says that the machine has stood still, so it may have been reverted with its memory.
// The batches applied so far then count as those of an earlier process.
func (p *Process) Wake(d Disk) { p.started = maps.Collect(d.Batches()) }

// HasAppliedAny reports whether the process has applied some of these batches of the disk since it started or woke.
func (p *Process) HasAppliedAny(batches map[string]uint64) bool {
	for producer, number := range batches {
		if number > p.started[producer] {
			return true
		}
	}
	return false
}

// Revert says that the machine has been reverted with its memory.
func (p *Process) Revert(d Disk) {
	p.Wake(d)
	p.heard, p.accepted = map[string]call{}, nil
}

// Accepted says that an acceptance has been logged, and what was owed until then.
func (p *Process) Accepted(owed map[string]uint64) {
	p.accepted, p.asked = cloneMap(p.accepted), false
	for producer, number := range owed {
		p.accepted[producer] = max(p.accepted[producer], number)
	}
}

// Evidence is what a note or a mark says that the branch once had.
type Evidence struct {
	// Batches has the last batch of each producer.
	Batches map[string]uint64
	// Claims says what the batches of another lineage held. It is nil for numbers alone.
	// Another lineage shows a loss even if the disk has all of its batches by now.
	Claims map[string]lineage.Claim
	// Run is the one in which that lineage ends.
	Run uint64
	// Shared is how many of the disk's first batches that lineage has too, at the least.
	Shared uint64
	// Own means that this very process made part of that lineage.
	Own bool
}

// Learn returns the change that evidence calls for.
func (p *Process) Learn(s *State, d Disk, e Evidence) Change {
	c, batches := Change{Owe: s.Lacks(d, e.Batches), Due: map[string]lineage.Claim{}}, map[string]uint64{}
	shared := e.Shared
	if e.Claims == nil {
		shared = d.Applied()
	}
	for producer, number := range c.Owe {
		_, seq := d.Last(producer)
		batches[producer], shared = number, min(shared, seq)
	}
	for producer, claim := range e.Claims {
		batches[producer] = max(batches[producer], claim.Batch)
		// A batch is new only once, so the other lineage's batch of that number is another one.
		first := p.firstNew[producer]
		retaken := !e.Own && first != 0 && first <= claim.Batch
		last, _ := d.Last(producer)
		if retaken || last >= claim.Batch && !d.BearsOut(producer, claim) {
			c.Doubt = []string{Reused}
		}
		if last < claim.Batch {
			c.Due[producer] = claim
		}
	}
	if (e.Claims != nil || len(c.Owe) > 0) && !s.Noted.accountsFor(batches, e.Run) {
		p.suspect(s, d, &c, shared)
		shown := s.shownSince(batches, shared)
		c.Doubt = slices.DeleteFunc(c.Doubt, func(name string) bool { return !e.Own && slices.Contains(shown, name) })
	}
	return c
}

// suspect adds to c the waits of a disk that may lack any batch after the seq shared.
func (p *Process) suspect(s *State, d Disk, c *Change, shared uint64) {
	known := s.known(d)
	for producer, claim := range c.Due {
		known[producer] = max(known[producer], claim.Batch)
	}
	for producer, number := range c.Owe {
		known[producer] = max(known[producer], number)
	}
	c.Owe = cloneMap(c.Owe)
	for producer, number := range known {
		call, heard := p.heard[producer]
		switch last, seq := d.Last(producer); {
		case anonymous.Is(producer) && seq > s.Backup:
			c.Doubt = append(c.Doubt, Nameless)
		case !mayCall(d, producer):
		case !heard || number > max(last, call.newest):
			c.Doubt = append(c.Doubt, producer)
		case call.needs > number:
			c.Owe[producer] = call.needs
		}
	}
	if p.asked || s.LastAsked > shared {
		c.Doubt = append(c.Doubt, Forgetful)
	}
	slices.Sort(c.Doubt)
	c.Doubt = slices.Compact(c.Doubt)
}
