package store

// Format 1 had no timeline. Its times were the wall clock's, and are taken as
// final. This file turns its manifest and its events into those of format 2; the
// other files of a folder are the same in both.

import (
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
)

// settleSixths decides how to read every sixth baseline of a checkpoint of format 1, whose counters are loaded.
// The first release saved an increase there, and later ones whole counters, under the same format number.
// Counters never fall, which nearly always rules one reading out. If not, the baseline stands for no time.
func (s *Store) settleSixths() error {
	l := s.saved.Manifest
	var unknown []uint64
	for i := 1; i < len(l.Baselines) && len(l.Sixths) > 0; i++ {
		b, previous := &l.Baselines[i], l.Baselines[i-1]
		doubtful := false
		if slices.Contains(l.Sixths, b.Seq) && previous.Seq > 0 {
			whole, increase, err := s.possibleReadings(previous, *b)
			if err != nil && !disk.IsDamage(err) {
				return err
			} else if increase && !whole {
				b.Base = previous.Seq
			}
			doubtful = whole == increase
		}
		if doubtful || slices.Contains(unknown, b.Base) {
			unknown, b.Through = append(unknown, b.Seq), manifest.Moment{}
		}
	}
	if slices.Contains(unknown, l.Horizon) {
		return errors.New("the folder has format 1, and nothing shows what its retention has forgotten: use a new folder, and accept the loss")
	}
	s.manifest.Baselines = slices.Clone(l.Baselines)
	return nil
}

// possibleReadings reports whether a baseline's file can hold whole counters, and whether it can hold their increase since the previous one.
func (s *Store) possibleReadings(previous, b manifest.Baseline) (whole, increase bool, _ error) {
	var files [2]*copyReader
	for i, each := range []manifest.Baseline{previous, b} {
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
