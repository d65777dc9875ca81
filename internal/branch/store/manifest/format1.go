package manifest

// The manifest's part of ../format1.go.

import (
	"math"
)

// A mark1 is a baseline in format 1.
type mark1 struct {
	Baseline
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
	// Sixths has the seqs of the baselines that settleSixths must look at.
	Sixths []uint64 `json:"-"`
}

// event1 holds the events that only format 1 has.
type event1 struct {
	Mark1   *mark1 `json:"mark,omitempty"`
	Rewind1 bool   `json:"rewind,omitempty"`
}

// Upgrade converts a manifest that was just read, if it is of format 1.
func (l *Manifest) Upgrade(counters int) {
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
			lost.To.Unix = old.To
		}
		for _, b := range l.Baselines {
			if b.Through.Unix <= old.From {
				lost.FromSeq = b.Seq + 1
			}
		}
		l.Losses = append(l.Losses, lost)
	}
	l.manifest1 = manifest1{Sixths: sixths}
}

// convert returns the baseline that follows those of a manifest.
func (m mark1) convert(l *Manifest, counters int) Baseline {
	b := m.Baseline
	b.Counters = counters
	if n := len(l.Baselines); n > 0 && !m.Daily && m.Serial%6 != 0 {
		b.Base = l.Baselines[n-1].Seq
	}
	return b
}

// Upgrade converts an event that is about to apply to a manifest, if it is of format 1.
func (e *Event) Upgrade(l *Manifest, counters int) {
	if m := e.Mark1; m != nil {
		e.Baseline, e.Retire = new(m.convert(l, counters)), &Retirement{Drop: m.Drop, Horizon: m.Horizon}
	}
	if e.Rewind1 {
		// The clock came back from the future, so the times since the jump stand for nothing.
		for i := range l.Baselines {
			if b := &l.Baselines[i]; b.Through.Unix > e.At {
				b.Through = Moment{}
			}
		}
		l.LastBatch.Unix = e.At
	}
}
