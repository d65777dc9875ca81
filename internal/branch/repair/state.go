// Package repair decides whether a branch's disk has every batch that the branch has acknowledged.
// It does no I/O: evidence goes in, and a Change comes out for the store to log.
//
// A disk cannot see that it has gone back. Something that survived must remember more: the note
// that the branch keeps outside its folder, a coordinator's mark, or a producer whose next batch
// skips a number. The disk then owes those batches, and is behind until they have been replayed.
//
// The note is written before each acknowledgement, so it lists all that is lost. Any other evidence
// shows only a part of the loss. The disk must then hear from each producer that it knows: by a skip,
// or by a batch that the producer calls its newest. A batch that merely fits is no evidence, since
// every batch in the middle of a replay fits too.
//
// What no producer can settle is a doubt. Only an administrator's acceptance ends one.
//
// State is the part that is on the disk, and Process is the part that ends with the process.
package repair

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/lineage"
)

// Doubts are listed among the producers in State.Unheard, under names that no producer may have.
const (
	// Nameless stands for batches that may be lost, and whose producer cannot be asked.
	Nameless = anonymous.Prefix + "anonymous"
	// Unvouched stands for producers that began after a backup, and that a coordinator has seen.
	// Alone among the doubts, it also ends when a coordinator has told of them.
	Unvouched = anonymous.Prefix + "coordinator"
	// Unconfirmed stands for producers that began after a backup, and that no coordinator has seen.
	Unconfirmed = anonymous.Prefix + "administrator"
	// Reused stands for lost batches whose numbers other batches have taken.
	Reused = anonymous.Prefix + "reused"
	// Forgetful stands for a producer that may have lost batches, and does not know how far it got.
	Forgetful = anonymous.Prefix + "forgetful"
)

// A Disk is the batches that a store has applied.
type Disk interface {
	// Batches yields each producer with the number of its last batch.
	Batches() iter.Seq2[string, uint64]
	// Last returns the number and the seq of a producer's last batch, or zeros.
	Last(producer string) (number, seq uint64)
	// Applied counts the batches of all producers.
	Applied() uint64
	// BearsOut reports whether a producer's batches are proven to include those of a claim.
	BearsOut(producer string, claim lineage.Claim) bool
}

// State is what a disk knows that it lacks. Clone it before the first change.
type State struct {
	// Owed is the batch that each producer's replay must reach. It is above the disk's last.
	Owed map[string]uint64 `json:"owed,omitempty"`
	// Due says what the owed batches held, where that is known, in order of number.
	Due map[string][]lineage.Claim `json:"due,omitempty"`
	// Unheard holds the producers that have yet to show how far they had got, and the doubts.
	Unheard map[string]bool `json:"unheard,omitempty"`
	// WrittenOff has what was owed when a loss was accepted, until the producer is past it.
	// It tells a late replay from new traffic, and excuses nothing.
	WrittenOff map[string]uint64 `json:"written_off,omitempty"`
	// Noted is the last note that listed all of a loss. It is replaced and never changed.
	Noted *Note `json:"noted,omitempty"`
	// Shown has the last gap by which each producer that states no numbering has shown how far it had
	// got. It cannot do so again after its replay, and a mark of that loss may come after a restart.
	Shown map[string]Gap `json:"shown,omitempty"`
	// LastAsked is the seq that was next when a producer last sent an Asked number, or 0.
	LastAsked uint64 `json:"last_asked,omitempty"`
	// Backup is the seq of the backup, from a restore to the end of its repair. A person answers for
	// anonymous batches after it, by accepting the loss or by saying beforehand that there were none.
	Backup uint64 `json:"backup,omitempty"`
}

// A Gap is a batch that skipped a number, and how many batches the disk had applied by then.
type Gap struct {
	Number  uint64 `json:"batch"`
	Applied uint64 `json:"applied"`
}

// A Change is one atomic step of a State. The zero Change does nothing.
type Change struct {
	// Restored says that the folder was made from a backup.
	Restored bool `json:"from_backup,omitempty"`
	// Noted replaces State.Noted. Explained says that this note accounts for a restore as well.
	Noted     *Note `json:"noted,omitempty"`
	Explained bool  `json:"explained,omitempty"`
	// Owe has batches that may have been acknowledged. Those that the disk lacks become owed.
	Owe map[string]uint64 `json:"owe,omitempty"`
	// Due has claims that the disk has yet to reach. They are owed too.
	Due map[string]lineage.Claim `json:"due,omitempty"`
	// Heard is taken out of Unheard, and Doubt is added to it.
	Heard string   `json:"heard,omitempty"`
	Doubt []string `json:"doubt,omitempty"`
	// Shown is added to State.Shown.
	Shown map[string]Gap `json:"shown,omitempty"`
	// Asked says that a producer has sent an Asked number.
	Asked bool `json:"asked,omitempty"`
	// WrittenOff has batches that the disk lacks, and whose loss was accepted on another.
	WrittenOff map[string]uint64 `json:"written_off,omitempty"`
	// Renumbered is a producer that sends new batches under the numbers that were written off.
	Renumbered string `json:"renumbered,omitempty"`
	// Accept gives up all that is owed, and ends every wait and doubt.
	Accept bool `json:"accept,omitempty"`
}

// ShowsLoss reports whether the change leaves a disk behind.
func (c Change) ShowsLoss() bool { return len(c.Owe)+len(c.Due)+len(c.Doubt) > 0 }

// Empty reports whether the change does nothing.
func (c Change) Empty() bool {
	return !c.ShowsLoss() && c.Noted == nil && len(c.WrittenOff)+len(c.Shown) == 0 && c.Heard+c.Renumbered == "" &&
		!c.Restored && !c.Explained && !c.Asked && !c.Accept
}

// Clone returns a State that can be changed without changing s.
func (s *State) Clone() State {
	c := *s
	c.Owed, c.Due, c.Shown = cloneMap(s.Owed), cloneMap(s.Due), cloneMap(s.Shown)
	c.Unheard, c.WrittenOff = cloneMap(s.Unheard), cloneMap(s.WrittenOff)
	return c
}

func cloneMap[V any](m map[string]V) map[string]V {
	clone := make(map[string]V, len(m))
	maps.Copy(clone, m)
	return clone
}

// Behind reports whether acknowledged batches are, or may be, missing.
func (s *State) Behind() bool { return len(s.Owed) > 0 || len(s.Unheard) > 0 }

// Lacks returns the entries of batches that are neither applied nor owed.
func (s *State) Lacks(d Disk, batches map[string]uint64) map[string]uint64 {
	lacking := map[string]uint64{}
	for producer, number := range batches {
		if last, _ := d.Last(producer); number > max(last, s.Owed[producer]) {
			lacking[producer] = number
		}
	}
	return lacking
}

// Apply makes a change take effect.
func (s *State) Apply(d Disk, c Change) {
	switch {
	case c.Restored:
		s.restore(d)
	case c.Accept:
		s.accept(d)
	case c.Explained:
		clear(s.Unheard)
		if !slices.Contains(c.Doubt, Unvouched) { // otherwise the note itself is from the middle of a restore
			s.Backup = 0
		}
	}
	if c.Noted != nil {
		s.Noted = c.Noted
	}
	if c.Asked {
		s.LastAsked = d.Applied() + 1
	}
	maps.Copy(s.Owed, s.Lacks(d, c.Owe))
	for producer, claim := range c.Due {
		s.Owed[producer] = max(s.Owed[producer], claim.Batch)
		due, i := s.Due[producer], 0
		for i < len(due) && due[i].Batch < claim.Batch {
			i++
		}
		s.Due[producer] = slices.Insert(slices.Clip(due), i, claim)
	}
	maps.Copy(s.Shown, c.Shown)
	maps.Copy(s.WrittenOff, c.WrittenOff)
	delete(s.WrittenOff, c.Renumbered)
	delete(s.Unheard, c.Heard)
	for _, name := range c.Doubt {
		s.Unheard[name] = true
	}
	s.settle()
}

// settle forgets a restore once its repair is over.
func (s *State) settle() {
	if !s.Behind() {
		s.Backup = 0
	}
}

func (s *State) restore(d Disk) {
	s.Backup, s.LastAsked, s.Noted = d.Applied(), 0, nil
	clear(s.Shown)
	for producer := range s.known(d) {
		if !anonymous.Is(producer) {
			s.Unheard[producer] = true
		}
	}
	if len(s.Unheard) == 0 {
		s.Unheard[Nameless] = true
	}
	s.Unheard[Unvouched] = true
}

func (s *State) accept(d Disk) {
	for producer, number := range s.Owed {
		if mayCall(d, producer) {
			s.WrittenOff[producer] = max(s.WrittenOff[producer], number)
		}
	}
	clear(s.Owed)
	clear(s.Due)
	clear(s.Shown)
	clear(s.Unheard)
	s.LastAsked, s.Noted = 0, nil
}

// Pay sets the batch that the disk has just applied against what its producer owes.
func (s *State) Pay(d Disk, producer string) {
	if anonymous.Is(producer) {
		return // nobody can send an anonymous batch again, so this is a new one
	}
	number, _ := d.Last(producer)
	if number >= s.Owed[producer] {
		delete(s.Owed, producer)
	}
	if number >= s.WrittenOff[producer] {
		delete(s.WrittenOff, producer)
	}
	due := s.Due[producer]
	for ; len(due) > 0 && due[0].Batch <= number; due = due[1:] {
		if !d.BearsOut(producer, due[0]) {
			s.Unheard[Reused] = true
		}
	}
	if len(due) == 0 {
		delete(s.Due, producer)
	} else {
		s.Due[producer] = due
	}
	s.settle()
}

// known returns the last batch of each producer that the disk has or owes. A note lists these.
func (s *State) known(d Disk) map[string]uint64 {
	known := maps.Collect(d.Batches())
	for producer, number := range s.Owed {
		known[producer] = max(known[producer], number)
	}
	return known
}

// shownSince returns the producers whose gaps have shown the loss of a lineage, which has these
// batches and shares so many with the disk. A lineage that went on past a gap is another loss.
func (s *State) shownSince(batches map[string]uint64, shared uint64) (producers []string) {
	for producer, gap := range s.Shown {
		switch {
		case gap.Applied < shared:
		case batches[producer] > gap.Number:
			return nil
		default:
			producers = append(producers, producer)
		}
	}
	return producers
}

// lostInfix is in the name under which a producer reports batches that it cannot replay.
const lostInfix = ".lost-"

// Reporter returns the producer that has reported a loss under this name, if it is such a name.
func Reporter(name string) (producer string, ok bool) {
	producer, _, ok = parseReport(name)
	return producer, ok
}

func parseReport(name string) (producer string, number uint64, ok bool) {
	i := strings.LastIndex(name, lostInfix)
	if i <= 0 {
		return "", 0, false
	}
	number, err := strconv.ParseUint(name[i+len(lostInfix):], 10, 64)
	return name[:i], number, err == nil
}

// mayCall is Replayable, but also for a producer that an earlier release took under a report's name.
// A report has no batches.
func mayCall(d Disk, name string) bool {
	last, _ := d.Last(name)
	return Replayable(name) || last > 0 && !anonymous.Is(name)
}

// Replayable reports whether a name in Owed or Unheard is that of a producer which may yet call.
func Replayable(name string) bool {
	_, reported := Reporter(name)
	return !reported && !anonymous.Is(name)
}
