package schedule

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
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
	// lastHeard is the record as the last reply left it. Any goroutine may load it.
	lastHeard atomic.Pointer[outline.Record]
	// unconfirmed means that a recap has come, which the branch will send again until it is told so.
	unconfirmed bool
	// unvouched means that a kept answer may count it in a window whose edges the record lacks.
	unvouched bool
	// had and forgotten have the newest snapshots of the reports that views have had and have let go, by kindOf.
	had, forgotten points
	traded
}

type points [4 * (item.MaxCounters + item.Spaces - 1)]outline.Point

type records struct {
	// headsDue means that an answer rests on more than the heads had when they were saved. The records were saved at recordsSaved, and may have changed since.
	headsDue, recordsChanged bool
	recordsSaved             time.Time
	// headsSaves counts those times.
	headsSaves int
	encoded    encodedHeads
}

// encodedHeads has the heads as they were last written, by the branch's number. Most are the same the next time.
type encodedHeads struct {
	mu      sync.Mutex
	records []*outline.Record
	heads   [][]byte
}

func (e *encodedHeads) write(w io.Writer, records []*outline.Record) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for number, r := range records {
		if number == len(e.records) {
			e.records, e.heads = append(e.records, nil), append(e.heads, nil)
		}
		if r == nil {
			continue
		}
		if r != e.records[number] {
			e.records[number], e.heads[number] = r, r.AppendHead(e.heads[number][:0])
		}
		if _, err := w.Write(e.heads[number]); err != nil {
			return err
		}
	}
	return nil
}

// kindOf numbers the selections that share what is forgotten. None includes a selection of another kind.
func kindOf(s item.Selection) int {
	kind := 4*s.Counter + 2*min(s.Depth, 1)
	if !isOfObjects(s) { // its counters share theirs
		kind += 4 * (item.MaxCounters + int(s.Space) - 1 - s.Counter)
	}
	if s.Windowed() {
		kind++
	}
	return kind
}

// askForRecap adds what the record needs to the first read of a call that pins a snapshot.
func (b *branch) askForRecap(ask *wire.Ask) {
	ask.Recap, b.unconfirmed = b.record.Ask(b.Epoch, b.unconfirmed, ask.Outline.GetKept() != 0), false
}

// A hearing is what a reply makes of a branch's record. Records never change, so it can be worked
// out beforehand on any goroutine, and holds if the branch still has the earlier one.
type hearing struct {
	made            bool
	earlier, record *outline.Record
	err             error
	// flawed means that there is a new flaw, and withdrawn that something which was known no longer holds.
	// unvouched is as in recorded, for this reply alone.
	flawed, withdrawn, unvouched bool
}

func newHearing(earlier *outline.Record, ask *wire.Ask, reply *report.Reply, hour int64) hearing {
	record, err := earlier.Hear(reply, ask.Recap, hour)
	return hearing{
		made: true, earlier: earlier, record: record, err: err,
		flawed: record.LastFlaw() != earlier.LastFlaw(),
		// A loss leaves earlier reports and answers true.
		withdrawn: reply.Recap != nil && record.Withdraws(earlier, hour) && record.Voids == earlier.Voids,
		unvouched: isUnvouched(record, reply),
	}
}

// isUnvouched reports whether a reply counts its branch as whole in a window whose edges the record lacks.
func isUnvouched(record *outline.Record, reply *report.Reply) bool {
	lacks := func(s item.Selection, unnamed *item.Unnamed) bool {
		_, whole := unnamed.Most(s.Counter)
		return whole && !record.Vouches(s)
	}
	before := reply.Before
	return lacks(reply.Selection, &reply.Unnamed) || before != nil && lacks(reply.Selection.In(before.Window), &before.Unnamed)
}

// hearAlso takes a further reply of the snapshot that has just been heard. Only its windows are news.
func (b *branch) hearAlso(reply *report.Reply) {
	b.unvouched = b.unvouched || isUnvouched(b.record, reply)
}

// hear takes a reply to a read that has pinned a snapshot, whether or not its job still wants it.
func (s *Scheduler) hear(b *branch, ask *wire.Ask, got *Part) error {
	h, reply := got.hearing, got.Reply
	if !h.made || h.earlier != b.record {
		h = newHearing(b.record, ask, reply, s.hour())
	}
	b.record = h.record
	b.lastHeard.Store(h.record)
	s.reviewForeign(b, h.earlier)
	earlier, flawed, withdrawn := h.earlier, h.flawed, h.withdrawn
	if withdrawn && b.record.LastFlaw() <= earlier.Head.Snapshot.Seq {
		// No new batch is the cause, so earlier reports now serve only as pieces.
		head := b.record.Head.Snapshot
		for kind := range b.had {
			b.had[kind] = outline.Point{Epoch: head.Epoch, Seq: head.Seq}
		}
		b.forgotten, s.headsDue = b.had, true
	}
	// A cause that lasts makes a flaw of every batch. So kept answers go only if one may rest on what this flaw touches.
	if withdrawn || flawed && b.unvouched {
		b.unvouched = false
		s.Outdate()
	}
	s.headsDue = s.headsDue || flawed
	b.unvouched = b.unvouched || h.unvouched
	b.unconfirmed, s.recordsChanged = b.unconfirmed || reply.Recap != nil, s.recordsChanged || reply.Recap != nil
	return h.err
}

// remembered returns the branch's record, and what is forgotten of some kind. Nothing bounds a branch that has told of a gap since it was last read.
func (b *branch) remembered(kind int) (*outline.Record, outline.Point) {
	record := b.newest()
	if record != nil && record.Head.Snapshot.Seq < max(b.LastGap, record.LastFlaw()) {
		return nil, outline.Point{Seq: math.MaxUint64}
	}
	return record, b.forgotten[kind]
}

// keepReport gives a job's view a report that has just come.
func (s *Scheduler) keepReport(j *job, b *branch, r *report.Report) {
	had := &b.had[kindOf(r.Selection)]
	*had = b.newest().Later(*had, r.Snapshot)
	s.letGo(b.number, j.view.keep(b.number, r, j.pin))
}

// letGo notes that a view no longer has a report of a branch, which may be nil.
func (s *Scheduler) letGo(number int, r *report.Report) {
	if b := s.branches[number]; r != nil {
		forgotten := &b.forgotten[kindOf(r.Selection)]
		*forgotten = b.newest().Later(*forgotten, r.Snapshot)
	}
}

// UnsavedHeads returns the file that is to be synced before any answer so far is passed on, if that is due or is wanted again.
// It has the length of all the branches' points, those points, and then their heads in the same order.
func (s *Scheduler) UnsavedHeads(again bool) (_ File, due bool) {
	if !s.headsDue && !again {
		return File{}, false
	}
	s.headsDue, s.headsSaves = false, s.headsSaves+1
	return s.headsFile(s.allRecords((*branch).newest), s.encoded.write), true
}

// HeadsInParts returns the heads as n files, which Load takes in any order. A branch is always in the same one. They need no records' file to bound any window.
func (s *Scheduler) HeadsInParts(n int) (files []File) {
	for part := range uint32(n) {
		records := s.allRecords((*branch).newest)
		for number, r := range records {
			if r != nil && crc32.ChecksumIEEE([]byte(r.Head.Branch))%uint32(n) != part {
				records[number] = nil
			}
		}
		files = append(files, s.headsFile(records, s.writeWholeHeads))
	}
	return files
}

// writeWholeHeads writes each with all its edges. It may be called on any goroutine.
func (s *Scheduler) writeWholeHeads(w io.Writer, records []*outline.Record) error {
	var heads []byte
	for _, r := range records {
		if r != nil {
			heads = r.WithFullBase(s.hour()).AppendHead(heads)
		}
	}
	_, err := w.Write(heads)
	return err
}

// headsFile takes records by their branches' numbers, and leaves out those that are nil.
func (s *Scheduler) headsFile(records []*outline.Record, writeHeads func(io.Writer, []*outline.Record) error) File {
	const usualPoints = 32
	lanes := make([][]byte, 1+len(s.branches)/laneBranches)
	s.inLanes(len(s.branches), func(from, to int) {
		points := make([]byte, 0, usualPoints*(to-from))
		for number := from; number < to; number++ {
			if records[number] != nil {
				points = appendPoints(points, s.branches[number].had[:4*len(s.counters)])
			}
		}
		lanes[from/laneBranches] = points
	})
	return File{HeadsFile, func(w io.Writer) error {
		points := slices.Concat(lanes...)
		if _, err := w.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(points))), points...)); err != nil {
			return err
		}
		return writeHeads(w, records)
	}}
}

// appendPoints appends those that are not zero, each after its kind plus one, and then a zero. Each epoch is XORed with the one before.
func appendPoints(b []byte, points []outline.Point) []byte {
	var epoch uint64
	for kind, p := range points {
		if p != (outline.Point{}) {
			b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(kind+1)), p.Seq), p.Epoch^epoch)
			epoch = p.Epoch
		}
	}
	return append(b, 0)
}

// readPoints is the inverse of appendPoints.
func readPoints(from io.ByteReader, points []outline.Point) error {
	for epoch := uint64(0); ; {
		kind, err := from.ReadByte()
		if kind == 0 {
			return err
		}
		seq, badSeq := binary.ReadUvarint(from)
		other, badEpoch := binary.ReadUvarint(from)
		if badSeq != nil || badEpoch != nil || int(kind) > len(points) {
			return errHeads
		}
		epoch ^= other
		points[kind-1] = outline.Point{Epoch: epoch, Seq: seq}
	}
}

var errHeads = errors.New("its parts do not fit together")

func (s *Scheduler) allRecords(recordOf func(*branch) *outline.Record) []*outline.Record {
	all := make([]*outline.Record, len(s.branches))
	s.inLanes(len(all), func(from, to int) {
		for number := from; number < to; number++ {
			b := s.branches[number]
			all[number] = recordOf(b).WithGap(b.LastGap)
		}
	})
	return all
}

// UnsavedRecords returns their file as often as that of the view of all keys, and twice in a step at least.
func (s *Scheduler) UnsavedRecords(now time.Time, stopping bool) []File {
	if !s.recordsChanged || !stopping && now.Sub(s.recordsSaved) < min(saveEvery+savePerBranch*time.Duration(len(s.branches)), s.stepTime()/2) {
		return nil
	}
	s.recordsChanged, s.recordsSaved = false, now
	return []File{{recordsFile, s.shelf.Write(s.allRecords((*branch).savedRecord))}}
}

func (s *Scheduler) loadHeads(data []byte) error {
	return s.readHeads(data, func(b *branch, h outline.Head, had points) error {
		record, err := h.Restore(b.record, s.hour())
		if err == nil {
			b.record, b.had, b.forgotten = record, had, had
		}
		return err
	})
}

// readHeads is the inverse of headsFile.
func (s *Scheduler) readHeads(data []byte, take func(*branch, outline.Head, points) error) error {
	if len(data) < 4 || int64(binary.LittleEndian.Uint32(data)) > int64(len(data)-4) {
		return errHeads
	}
	end := 4 + binary.LittleEndian.Uint32(data)
	for allPoints, heads := bytes.NewReader(data[4:end]), data[end:]; len(heads) > 0 || allPoints.Len() > 0; {
		h, rest, whole := outline.CutHead(heads)
		if !whole {
			return errHeads
		}
		heads = rest
		var had points
		if err := readPoints(allPoints, had[:]); err != nil {
			return err
		} else if err := take(s.branchNamed(h.Source.Branch), h, had); err != nil {
			return err
		}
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
