package repair

import (
	"maps"
	"slices"
)

// A Note is all that a branch has acknowledged and not written off. It is kept outside the data
// folder, and is synced before each acknowledgement.
type Note struct {
	// Batches has each producer's last batch, whether the disk has it or owes it.
	Batches map[string]uint64 `json:"batches"`
	// Runs are the newest that the disk knew of. A mark of any other run is news to the note.
	Runs []uint64 `json:"runs,omitempty"`
	// Unheard is that of the disk's State: the reasons why there may be more.
	Unheard []string `json:"unheard,omitempty"`
	// WrittenOff is that of the disk's State. Without it, an older folder would take the replay of
	// those batches for new traffic.
	WrittenOff map[string]uint64 `json:"written_off,omitempty"`
}

// A Finding is what a process learns outside the folder at its start.
type Finding struct {
	// Note is empty if there is none. If its batches have been written off since, it has only WrittenOff.
	Note Note
	// Original means that the note's file is the one that the branch wrote, and no copy.
	Original bool
	// Related means that the note has been kept since the disk was whole.
	Related bool
	// News means that the note knows of a lineage that the disk does not.
	News bool
	// Copied means that the folder or the note has been replaced by a copy, which may be old.
	Copied bool
}

// Note returns the note of a disk.
func (s *State) Note(d Disk, runs []uint64) Note {
	return Note{Batches: s.known(d), Runs: runs, Unheard: slices.Sorted(maps.Keys(s.Unheard)), WrittenOff: s.WrittenOff}
}

// ChangeFor returns the change that a finding calls for, but for the note's batches. Once the change
// has been applied, tell those to Learn like any other evidence.
func (p *Process) ChangeFor(s *State, d Disk, f Finding) (c Change) {
	c.WrittenOff = maps.Clone(f.Note.WrittenOff)
	maps.DeleteFunc(c.WrittenOff, func(producer string, number uint64) bool {
		last, _ := d.Last(producer)
		return number <= max(last, s.WrittenOff[producer])
	})
	explains := s.Unheard[Unvouched] && f.Related
	mayBeOld := f.Copied || explains || len(s.Lacks(d, f.Note.Batches)) > 0
	switch bounds := f.Original && f.Note.has(maps.Collect(d.Batches())); {
	case bounds && mayBeOld:
		c.Explained, c.Doubt = explains, f.Note.Unheard
		fallthrough
	case bounds && f.News:
		c.Noted = &Note{Batches: f.Note.Batches, Runs: f.Note.Runs}
	case f.Copied:
		// A note that lacks some of the disk's batches is the older, and cannot say where a loss ends.
		p.suspect(s, d, &c, d.Applied())
	}
	return c
}

func (n *Note) has(batches map[string]uint64) bool {
	for producer, number := range batches {
		if number > n.Batches[producer] {
			return false
		}
	}
	return true
}

// accountsFor reports whether the note has shown the loss of these batches of a run, or of any if it is 0.
func (n *Note) accountsFor(batches map[string]uint64, run uint64) bool {
	return n != nil && n.has(batches) && (run == 0 || slices.Contains(n.Runs, run))
}
