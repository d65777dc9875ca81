package schedule

import (
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/outline"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// Each branch has a record (package outline), which can bound it at the newest snapshot that was heard of, whatever is asked.
// So a view may drop any report. It only notes how new that was, and no older report then stands in for the branch.
//
// The records' heads are saved before each answer leaves, with how new the reports were. The next process
// takes it that it has forgotten all of those, and uses a saved report only if that is as new.

// HeadsFile is the one from UnsavedHeads. If it is lost, the others may be known to be out of date.
const HeadsFile, recordsFile = "heads", "records"

// recorded is a branch's part of that.
type recorded struct {
	record *outline.Record
	// unconfirmed means that a recap has come, which the branch will send again until it is told so.
	unconfirmed bool
	// had and forgotten have the newest snapshots of the reports that views have had and have let go, by kindOf.
	had, forgotten [4 * item.MaxCounters]outline.Point
}

type records struct {
	// headsDue means that an answer has been made since the heads were saved. The records were saved at recordsSaved, and may have changed since.
	headsDue, recordsChanged bool
	recordsSaved             time.Time
}

// kindOf numbers the selections that share what is forgotten. None includes a selection of another kind.
func kindOf(s item.Selection) int {
	kind := 4*s.Counter + 2*min(s.Depth, 1)
	if s.Windowed() {
		kind++
	}
	return kind
}

// askForRecap adds what the record needs to the first read of a call that pins a snapshot.
func (b *branch) askForRecap(ask *wire.Ask) {
	ask.Recap, b.unconfirmed = b.record.Ask(b.Epoch, b.unconfirmed, ask.Outline.GetKept() != 0), false
}

// hear takes a reply to a read that has pinned a snapshot, whether or not its job still wants it.
func (s *Scheduler) hear(b *branch, ask *wire.Ask, reply *report.Reply) (err error) {
	b.record, err = b.record.Hear(reply, ask.Recap, s.hour())
	b.unconfirmed, s.recordsChanged = b.unconfirmed || reply.Recap != nil, s.recordsChanged || reply.Recap != nil
	return err
}

// keepReport gives a job's view a report that has just come.
func (s *Scheduler) keepReport(j *job, b *branch, r *report.Report) {
	had := &b.had[kindOf(r.Selection)]
	*had = b.record.Later(*had, r.Snapshot)
	s.letGo(b.number, j.view.keep(b.number, r, j.pin))
}

// letGo notes that a view no longer has a report of a branch, which may be nil.
func (s *Scheduler) letGo(number int, r *report.Report) {
	if b := s.branches[number]; r != nil {
		forgotten := &b.forgotten[kindOf(r.Selection)]
		*forgotten = b.record.Later(*forgotten, r.Snapshot)
	}
}

// savedHeads has the heads, and those of their branches' points that are not zero. Each of Had is the number of a head, a kind, a seq and
// an epoch. That is XORed with the head's, which leaves little to write.
type savedHeads struct {
	Heads outline.Heads
	Had   []uint64
}

// UnsavedHeads returns the file that is to be synced before any answer so far is passed on, if that is due or is wanted again.
func (s *Scheduler) UnsavedHeads(again bool) (_ File, due bool) {
	if !s.headsDue && !again {
		return File{}, false
	}
	s.headsDue = false
	known, had := make([]*outline.Record, 0, len(s.branches)), make([]uint64, 0, 8*len(s.branches))
	for _, b := range s.branches {
		if b.record == nil {
			continue
		}
		for kind, p := range b.had[:4*len(s.counters)] {
			if p != (outline.Point{}) {
				had = append(had, uint64(len(known)), uint64(kind), p.Seq, p.Epoch)
			}
		}
		known = append(known, b.record)
	}
	return File{HeadsFile, func(w io.Writer) error {
		saved := savedHeads{outline.HeadsOf(known), slices.Clone(had)}
		for point := range slices.Chunk(saved.Had, 4) {
			point[3] ^= known[point[0]].Head.Snapshot.Epoch
		}
		return gob.NewEncoder(w).Encode(&saved)
	}}, true
}

func (s *Scheduler) allRecords() []*outline.Record {
	all := make([]*outline.Record, len(s.branches))
	for number, b := range s.branches {
		all[number] = b.record
	}
	return all
}

// unsavedRecords returns their file as often as that of the view of all keys, and twice in a step at least.
func (s *Scheduler) unsavedRecords(now time.Time, stopping bool) []File {
	if !s.recordsChanged || !stopping && now.Sub(s.recordsSaved) < min(saveEvery+savePerBranch*time.Duration(len(s.branches)), s.stepTime()/2) {
		return nil
	}
	s.recordsChanged, s.recordsSaved = false, now
	return []File{{recordsFile, s.shelf.Write(s.allRecords())}}
}

func (s *Scheduler) loadHeads(from io.Reader) error {
	var saved savedHeads
	if err := gob.NewDecoder(from).Decode(&saved); err != nil {
		return err
	}
	heads, fits := saved.Heads.All()
	for point := range slices.Chunk(saved.Had, 4) {
		fits = fits && len(point) == 4 && point[0] < uint64(len(heads)) && point[1] < uint64(len(recorded{}.had))
	}
	if !fits {
		return errors.New("its parts do not fit together")
	}
	for point := range slices.Chunk(saved.Had, 4) {
		head := &heads[point[0]].Source
		s.branchNamed(head.Branch).had[point[1]] = outline.Point{Epoch: point[3] ^ head.Snapshot.Epoch, Seq: point[2]}
	}
	for _, h := range heads {
		b := s.branchNamed(h.Source.Branch)
		record, err := h.Restore(b.record, s.hour())
		if err != nil {
			return err
		}
		b.record, b.forgotten = record, b.had
	}
	return nil
}

func (s *Scheduler) loadRecords(from io.Reader) error {
	all, err := s.shelf.Read(from)
	for _, r := range all {
		b := s.branchNamed(r.Head.Branch)
		if b.record != nil {
			r, err = b.record.SavedHead().Restore(r, s.hour())
		}
		if err != nil {
			return err
		}
		b.record = r
	}
	return err
}
