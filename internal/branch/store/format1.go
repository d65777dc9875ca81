package store

// Format 1 had no timeline. Its times were the wall clock's, and are taken as
// final. This file turns its manifest and its events into those of format 2; the
// other files of a folder are the same in both.

import (
	"errors"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
)

// A mark1 is a baseline in format 1.
type mark1 struct {
	baseline
	Serial int64 `json:"serial"`
	Daily  bool  `json:"daily"`
	// Only its event has these.
	Drop    []uint64 `json:"drop"`
	Horizon uint64   `json:"horizon"`
}

// manifest1 holds the fields that only format 1's manifest has.
type manifest1 struct {
	Marks1  []mark1 `json:"marks,omitempty"`
	Losses1 []struct {
		From int64 `json:"from"`
		To   int64 `json:"to"`
	} `json:"losses,omitempty"`
	// sixths has the seqs of the baselines that settleSixths must look at.
	sixths []uint64
}

// event1 holds the events that only format 1 has.
type event1 struct {
	Mark1   *mark1 `json:"mark,omitempty"`
	Rewind1 bool   `json:"rewind,omitempty"`
}

// upgrade converts a manifest that was just read, if it is of format 1.
func (l *manifest) upgrade(counters int) {
	var sixths []uint64
	for i, m := range l.Marks1 {
		if i > 0 && !m.Daily && m.Serial%6 == 0 && l.Marks1[i-1].Serial == m.Serial-1 {
			sixths = append(sixths, m.Seq)
		}
		l.Baselines = append(l.Baselines, m.convert(l, counters))
	}
	for _, old := range l.Losses1 {
		lost := loss{Ongoing: old.To == math.MaxInt64}
		if !lost.Ongoing {
			lost.To.unix = old.To
		}
		for _, b := range l.Baselines {
			if b.Through.unix <= old.From {
				lost.FromSeq = b.Seq + 1
			}
		}
		l.Losses = append(l.Losses, lost)
	}
	l.manifest1 = manifest1{sixths: sixths}
}

// convert returns the baseline that follows those of a manifest.
func (m mark1) convert(l *manifest, counters int) baseline {
	b := m.baseline
	b.Counters = counters
	if n := len(l.Baselines); n > 0 && !m.Daily && m.Serial%6 != 0 {
		b.Base = l.Baselines[n-1].Seq
	}
	return b
}

// upgrade converts an event that is about to apply to a manifest, if it is of format 1.
func (e *event) upgrade(l *manifest, counters int) {
	if m := e.Mark1; m != nil {
		e.Baseline, e.Retire = new(m.convert(l, counters)), &retirement{m.Drop, m.Horizon}
	}
	if e.Rewind1 {
		// The clock came back from the future, so the times since the jump stand for nothing.
		for i := range l.Baselines {
			if b := &l.Baselines[i]; b.Through.unix > e.At {
				b.Through = moment{}
			}
		}
		l.LastBatch.unix = e.At
	}
}

// settleSixths decides how to read every sixth baseline of a checkpoint of format 1, whose counters are loaded.
// The first release saved an increase there, and later ones whole counters, under the same format number.
// Counters never fall, which nearly always rules one reading out. If not, the baseline stands for no time.
func (s *Store) settleSixths() error {
	l := s.saved.Manifest
	var unknown []uint64
	for i := 1; i < len(l.Baselines) && len(l.sixths) > 0; i++ {
		b, previous := &l.Baselines[i], l.Baselines[i-1]
		doubtful := false
		if slices.Contains(l.sixths, b.Seq) && previous.Seq > 0 {
			whole, increase, err := s.possibleReadings(previous, *b)
			if err != nil && !disk.IsDamage(err) {
				return err
			} else if increase && !whole {
				b.Base = previous.Seq
			}
			doubtful = whole == increase
		}
		if doubtful || slices.Contains(unknown, b.Base) {
			unknown, b.Through = append(unknown, b.Seq), moment{}
		}
	}
	if slices.Contains(unknown, l.Horizon) {
		return errors.New("the folder has format 1, and nothing shows what its retention has forgotten: use a new folder, and accept the loss")
	}
	s.manifest.Baselines = slices.Clone(l.Baselines)
	return nil
}

// possibleReadings reports whether a baseline's file can hold whole counters, and whether it can hold their increase since the previous one.
func (s *Store) possibleReadings(previous, b baseline) (whole, increase bool, _ error) {
	var files [2]*copyReader
	for i, each := range []baseline{previous, b} {
		file, err := openCopy(s.folder, disk.FileName(disk.BaselineKind, each.Seq), each, s.saved.Manifest)
		if err != nil {
			return false, false, err
		}
		defer file.close()
		files[i] = file
	}
	whole, increase = true, true
	before, values := new(disk.Column), new(disk.Column)
	for chunk := range files[0].chunks {
		first := uint32(chunk * rows.ChunkSlots)
		for counter := range b.Counters {
			if err := errors.Join(files[0].column(chunk, counter, before), files[1].column(chunk, counter, values)); err != nil {
				return false, false, err
			}
			for i := uint32(0); i < rows.ChunkSlots && first+i < min(previous.Slots, s.saved.Slots); i++ {
				whole = whole && values[i] >= before[i]
				increase = increase && before[i]+values[i] <= s.rows.Value(first+i, counter)
			}
		}
	}
	return whole, increase, nil
}
