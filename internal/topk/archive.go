package topk

import (
	"encoding/gob"
	"io"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// archivedCeilings is how many ceilings a report keeps in an archive. Raising a
// threshold loosens one branch's bounds a little, and keeps them true.
const archivedCeilings = 512

type archive struct {
	Keys    map[item.ID]string
	Names   []item.ID
	Rolls   [][]item.ID
	Reports map[string]archivedReport
}

type archivedReport struct {
	Snapshot  Snapshot
	Total     float64
	Roll      int
	Values    []uint64
	Threshold uint64
	Ceilings  []ceiling
	Bits      int
}

// Archive writes what is needed of a view to bound absent branches after a
// restart. The memory may be nil.
func Archive(w io.Writer, m *Memory, reports map[string]*Report) error {
	a, rolls := archive{Reports: map[string]archivedReport{}}, map[*roll]int{}
	if m != nil {
		a.Keys, a.Names = m.keys, m.roll.ids
	}
	for name, r := range reports {
		if _, known := rolls[r.roll]; !known {
			rolls[r.roll], a.Rolls = len(a.Rolls), append(a.Rolls, r.roll.ids)
		}
		c := r.cover
		if len(c.ceilings) > archivedCeilings {
			level := r.levelLeaving(archivedCeilings)
			c = cover{level.Ceiling(), slices.DeleteFunc(slices.Clone(c.ceilings), func(c ceiling) bool { return c.level() <= level })}
		}
		a.Reports[name] = archivedReport{r.Snapshot, r.Total, rolls[r.roll], r.values, c.threshold, c.ceilings, r.bits}
	}
	return gob.NewEncoder(w).Encode(a)
}

// Unarchive reads what Archive wrote, which the caller has checked for damage.
// The reports bound their branches, but are no bases.
func Unarchive(r io.Reader) (*Memory, map[string]*Report, error) {
	var a archive
	if err := gob.NewDecoder(r).Decode(&a); err != nil {
		return nil, nil, err
	}
	rolls := make([]*roll, len(a.Rolls))
	for i, ids := range a.Rolls {
		rolls[i] = newRoll(ids)
	}
	reports := make(map[string]*Report, len(a.Reports))
	for name, r := range a.Reports {
		if r.Roll < 0 || r.Roll >= len(rolls) || len(r.Values) != len(rolls[r.Roll].ids) {
			return nil, nil, errMalformed
		}
		reports[name] = &Report{
			Snapshot: r.Snapshot, Total: r.Total, roll: rolls[r.Roll], values: r.Values, cover: cover{r.Threshold, r.Ceilings}, bits: r.Bits,
		}
	}
	return &Memory{roll: newRoll(a.Names), keys: a.Keys}, reports, nil
}
