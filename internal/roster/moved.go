package roster

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/lineage"
)

// A mark that grows past largeMarkBytes, or shrinks, moves to another record and leaves a copy behind. If that copy
// stood still, the mark would soon forget its epoch. No acceptance would name it, and it would bind again at each load.
//
// So each write of the mark also merges its outline into the copy. The copy's epochs then end, and its progress is forgiven,
// just when the mark's are. Nothing is deleted from a shared store, where another coordinator may be writing to either record.

// outline returns what m knows of processes and acceptances, without what it has seen of the branch.
func (m Mark) outline() Mark {
	return Mark{Generation: m.Generation, Unused: m.Unused, Forgiven: m.Forgiven, Since: m.Since, Epochs: m.Epochs}
}

// noteRecord notes that a store has, or is about to have, a copy of the mark under key.
func (h *heldMark) noteRecord(key string) {
	if strings.HasPrefix(key, largeMarkKey) {
		h.inLarge = true
	} else {
		h.inShard = true
	}
}

// copies yields each record to which the mark must be written, and what that gets.
func (h *heldMark) copies(branch string, yield func(key string, mark Mark)) {
	key := markKey(branch, h.mark)
	h.noteRecord(key)
	yield(key, h.mark)
	if !h.inLarge || !h.inShard {
		return
	}
	other := shardKey(branch)
	if other == key {
		other = largeMarkKey + branch
	}
	yield(other, h.mark.outline())
}

// The copy also keeps the tips that the mark had when it left. By its return, the mark's tips may no longer say that they
// include those, and both would stay. But memory stands for every tip that it has merged, unless a loss was accepted since.
// So a write of the whole mark takes such tips out of the record that it goes to. An outline takes out none, and nor
// does any write take out a tip that the writer has not met. So each record by itself loses nothing, whoever else writes to it.

// A place is one record of one store.
type place struct {
	store *sink
	key   string
}

// metTips are those of a stored mark that memory has merged, with only the fields that Same compares.
type metTips struct {
	generation uint64
	tips       []lineage.Tip
}

func tipsOf(stored Mark) metTips {
	met := metTips{stored.Generation, slices.Clone(stored.Tips)}
	for i := range met.tips {
		met.tips[i].Claims, met.tips[i].Past, met.tips[i].Losses = nil, nil, nil
	}
	return met
}

// metTips returns the tips that a mark which has moved stands for, in the record to which it is now written.
func (h *heldMark) metTips(store *sink, branch string) []lineage.Tip {
	if !h.inLarge || !h.inShard {
		return nil
	}
	met := h.met[place{store, markKey(branch, h.mark)}]
	if met.generation != h.mark.Generation {
		return nil
	}
	return met.tips
}

// arePeers reports whether the generations of two marks show that neither forgives the other.
func arePeers(a, b Mark) bool { return a.Generation == b.Generation && a.Unused == 0 && b.Unused == 0 }

// unmet returns a stored mark without the tips that memory has already merged from that place, or written to it.
// etcd gives a record back at each write of an outline. Its old tips would return while a new disk cannot confirm them, and be stored again.
func (h *heldMark) unmet(at place, stored Mark) Mark {
	if met := h.met[at]; met.generation == h.mark.Generation && arePeers(h.mark, stored) {
		stored.Tips = slices.DeleteFunc(slices.Clone(stored.Tips), func(t lineage.Tip) bool { return slices.ContainsFunc(met.tips, t.Same) })
	}
	return stored
}

// dropMetTips prepares a stored record for its merge with a write.
func (r *record) dropMetTips(write *record) {
	for branch, mark := range write.Marks {
		stored, met := r.Marks[branch], write.met[branch]
		if len(met) > 0 && len(mark.Tips) > 0 && len(stored.Tips) > 0 && arePeers(stored, mark) {
			stored.Tips = slices.DeleteFunc(stored.Tips, func(t lineage.Tip) bool { return slices.ContainsFunc(met, t.Same) })
			r.Marks[branch] = stored
		}
	}
}

// noteWritten notes the tips that a write has left in a store.
func (l *Ledger) noteWritten(store *sink, records map[string]*record) {
	for key, r := range records {
		for branch, mark := range r.Marks {
			if len(mark.Tips) > 0 {
				l.withMark(branch, func(held *heldMark) { held.met[place{store, key}] = tipsOf(mark) })
			}
		}
	}
}

// dropOvertakenMarks removes from the coordinator's own store the copies that earlier builds left to stand still.
// That store has one writer at a time, which has merged all of it first, and whose Seen never falls. So the record with the
// later Seen was written from a mark that had met the other, and lacks only what was forgiven. That does not hold in etcd.
// If this fails, both copies are merged, which hides no loss.
func (l *Ledger) dropOvertakenMarks(ctx context.Context) {
	records, _ := l.own.store.Load(ctx)
	shards, overtaken := map[string]record{}, map[string][]string{}
	for key, value := range records {
		branch, isLarge := strings.CutPrefix(key, largeMarkKey)
		if !isLarge {
			continue
		}
		shard := shardKey(branch)
		if _, ok := shards[shard]; !ok {
			shards[shard], _ = decodeRecord(shard, records[shard])
		}
		own, _ := decodeRecord(key, value)
		large, inLarge := own.Marks[branch]
		small, inShard := shards[shard].Marks[branch]
		switch {
		case !inLarge || !inShard:
		case large.Seen > small.Seen && large.Generation > 0:
			overtaken[shard] = append(overtaken[shard], branch)
		case small.Seen > large.Seen && small.Generation > 0:
			overtaken[key] = append(overtaken[key], branch)
		}
	}
	if len(overtaken) == 0 {
		return
	}
	_ = update(ctx, l.own.store, slices.Collect(maps.Keys(overtaken)), func(key string, stored *record) error {
		for _, branch := range overtaken[key] {
			delete(stored.Marks, branch)
		}
		return nil
	})
}
