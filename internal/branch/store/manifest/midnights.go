package manifest

// Midnights. A baseline that stands for one is dropped after 35 days, but its times and sums are kept for
// over a year, so that the totals of any of those days can be told. They are packed, since there are hundreds.

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// keptMidnights is enough for every day of the months that are kept, and of the present one.
const keptMidnights = 31 * (window.KeptMonths + 1)

// A Day is what a baseline at a midnight has beside its file.
type Day struct {
	// Zone is that of the fleet's days when it was cut.
	Zone string `json:"zone,omitempty"`
	// Sums has each counter's over all slots, as its file does.
	Sums [item.MaxCounters]uint64 `json:"sums,omitzero"`
}

// midnights is the part of the manifest with the baselines that have no file any more.
type midnights struct {
	// PackedMidnights is replaced and never changed.
	PackedMidnights []byte `json:"midnights,omitempty"`
	// moving has them unpacked, only while an event may move their times.
	moving []Baseline
}

// A midnightRow has a Seq, the two ends, how late those are, which of them are provisional and fixed, and the sums.
type midnightRow [6 + item.MaxCounters]int64

// packMidnights writes for each a uvarint with a bit for each number of its row that differs from the row before, and those differences.
func packMidnights(all []Baseline) (packed []byte) {
	var last midnightRow
	for _, b := range all {
		row := midnightRow{int64(b.Seq), b.After.Unix, b.Through.Unix, b.AfterLate, b.ThroughLate}
		for i, isSet := range [...]bool{b.After.Provisional, b.Through.Provisional, b.AfterFixed, b.ThroughFixed} {
			if isSet {
				row[5] |= 1 << i
			}
		}
		for counter, sum := range b.Day.Sums {
			row[6+counter] = int64(sum)
		}
		var changed uint64
		var differences []byte
		for i := range row {
			if row[i] != last[i] {
				changed, differences = changed|1<<i, binary.AppendVarint(differences, row[i]-last[i])
			}
		}
		packed, last = append(binary.AppendUvarint(packed, changed), differences...), row
	}
	return slices.Clone(packed)
}

// Midnights returns those of which only the times and the sums are kept, in order of Seq.
func (l *Manifest) Midnights() (all []Baseline) {
	var row midnightRow
	for d := (coding.Decoder{Rest: l.PackedMidnights}); len(d.Rest) > 0; {
		changed := d.Uvarint()
		for i := range row {
			if changed&(1<<i) != 0 {
				zigzag := d.Uvarint()
				row[i] += int64(zigzag>>1) ^ -int64(zigzag&1)
			}
		}
		b := Baseline{Seq: uint64(row[0]), After: Moment{row[1], row[5]&1 != 0}, Through: Moment{row[2], row[5]&2 != 0}, AfterLate: row[3], ThroughLate: row[4], Day: new(Day)}
		b.AfterFixed, b.ThroughFixed = row[5]&4 != 0, row[5]&8 != 0
		for counter := range b.Day.Sums {
			b.Day.Sums[counter] = uint64(row[6+counter])
		}
		all = append(all, b)
	}
	return all
}

// unpackMidnights puts them among the edges until the function that it returns is called.
func (l *Manifest) unpackMidnights() (pack func()) {
	l.moving = l.Midnights()
	return func() { l.PackedMidnights, l.moving = packMidnights(l.moving), nil }
}

// edges yields the baselines, and any midnights that are unpacked.
func (l *Manifest) edges() iter.Seq[*Baseline] {
	return func(yield func(*Baseline) bool) {
		for _, list := range [...][]Baseline{l.Baselines, l.moving} {
			for i := range list {
				if !yield(&list[i]) {
					return
				}
			}
		}
	}
}

func (l *Manifest) retire(r *Retirement) {
	if len(r.Midnights) > 0 || r.Horizon != l.Horizon {
		all := l.Midnights()
		for _, seq := range r.Midnights {
			if b, _ := l.BaselineAt(seq); b.Day != nil {
				all = append(all, b)
			}
		}
		all = slices.DeleteFunc(all, func(b Baseline) bool { return b.Seq < r.Horizon })
		slices.SortFunc(all, func(a, b Baseline) int { return cmp.Compare(a.Seq, b.Seq) })
		l.PackedMidnights = packMidnights(all[max(0, len(all)-keptMidnights):])
	}
	l.Baselines = slices.DeleteFunc(l.Baselines, func(b Baseline) bool { return slices.Contains(r.Drop, b.Seq) })
	l.Horizon = r.Horizon
}
