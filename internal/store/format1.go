package store

// Format 1 had no timeline. Its times were the wall clock's, and are taken as
// final. This file turns its manifest and its events into those of format 2; the
// other files of a folder are the same in both.

import "math"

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
}

// event1 holds the events that only format 1 has.
type event1 struct {
	Mark1   *mark1 `json:"mark,omitempty"`
	Rewind1 bool   `json:"rewind,omitempty"`
}

// upgrade converts a manifest that was just read, if it is of format 1.
func (l *manifest) upgrade(counters int) {
	for _, m := range l.Marks1 {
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
	l.manifest1 = manifest1{}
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
