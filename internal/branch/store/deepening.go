package store

// How a pass over the keys (pass.go) puts slots in the directories of a tree.

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/words"
	"github.com/fernway/treetop/internal/core/item"
)

// A deepening is the keyReader of a reach.
type deepening struct {
	*tree
	*reach
	// Of the step in hand: the slots that are in groups, and those groups, whose keys are adjacent.
	slots  []uint32
	groups []foundGroup
	texts  []byte
	words  wordSearch
}

type foundGroup struct {
	id    item.ID
	text  []byte
	first int // of its slots
}

func (d *deepening) begin(*rows.Rows) {}

// consult leaves in unread, for a tree of paths, only the keys that may have a query. They are in the block of slots that has a rank.
// The caller holds filesMu.
func (d *deepening) consult(file *keyFile, rank int, unread *keySet) {
	if !d.kind.paths {
		return
	}
	if d.words.search == nil {
		d.words.search = words.NewSearch(item.Filter{Half: item.Queried})
	}
	_, maybe := d.words.around(file, rank)
	for i := 0; maybe != nil && i < len(unread); i++ {
		unread[i] &= maybe[i]
	}
}

// addGroup starts a run of slots that are in one group.
func (d *deepening) addGroup(text []byte) {
	d.texts = append(d.texts, text...)
	d.groups = append(d.groups, foundGroup{})
	group := &d.groups[len(d.groups)-1]
	group.id, group.text, group.first = d.idOf(text), d.texts[len(d.texts)-len(text):], len(d.slots)
}

func (d *deepening) look(slots []uint32, keys *item.Keys, which uint64) {
	for which != 0 {
		i := bits.TrailingZeros64(which)
		text := d.matcher.Group(keys.Key(i))
		if text == nil {
			which &= which - 1
			continue
		}
		if n := len(d.groups); n == 0 || !bytes.Equal(text, d.groups[n-1].text) {
			d.addGroup(text)
		}
		members := keys.Sharing(i, len(stemOf(keys.Key(i), text))) & which // any others between them are in the group too
		d.slots = append(d.slots, slots[i:bits.Len64(members)]...)
		which &^= members
	}
}

// stemOf returns a start of a key that puts any other key in the same group. That of a path ends in the question mark.
func stemOf(key, group []byte) []byte {
	if len(key) > len(group) && key[len(group)] == '?' {
		return key[:len(group)+1]
	}
	return group
}

func (d *deepening) decidedBy(start []byte) bool { return d.matcher.Group(start) != nil }

func (d *deepening) lookAtStart(slots []uint32, start []byte) {
	d.addGroup(d.matcher.Group(start))
	d.slots = append(d.slots, slots...)
}

// eachGroup calls f with each of the step's groups and its slots, and then forgets them.
func (d *deepening) eachGroup(r *rows.Rows, f func(*foundGroup, []uint32)) {
	d.prefetchSlots(r)
	for i := range slices.Backward(d.groups) {
		if (len(d.groups)-1-i)%rows.PrefetchUpdates == 0 {
			d.prefetch(d.groups[max(i+1-rows.PrefetchUpdates, 0) : i+1])
		}
		f(&d.groups[i], d.slots[d.groups[i].first:])
		d.slots = d.slots[:d.groups[i].first]
	}
	d.groups, d.texts = d.groups[:0], d.texts[:0]
}

func (d *deepening) learn(r *rows.Rows, home uint8) error {
	had := len(d.ids)
	d.eachGroup(r, func(group *foundGroup, slots []uint32) {
		var number uint32
		for _, slot := range slots {
			if r.IsAt(slot, home) && d.isAbove(slot, d.level) {
				if number == 0 {
					known := len(d.ids)
					number = d.number(group.id, group.text, slot)
					d.addedGroups += min(len(d.ids)-known, 1)
				}
				d.put(slot, number)
			}
		}
	})
	d.added += len(d.ids) - had
	switch {
	case !d.full():
		return nil
	case d.added < d.limits.groups-d.limits.keptDirectories:
		return errTreeFull
	case d.addedGroups < d.limits.groups-d.limits.keptDirectories:
		return errTooNested
	}
	return ErrTooManyGroups
}

// prefetchSlots reads what is known of the step's slots, in a loop that waits for many cache lines at once.
func (d *deepening) prefetchSlots(r *rows.Rows) {
	var sum uint64
	homes, low := r.Home, d.low
	for _, slot := range d.slots {
		if int(slot) < len(homes) {
			sum += uint64(homes[slot]) + uint64(low[slot])
		}
	}
	d.prefetched = sum
}

// prefetch reads what finding some groups will need, in loops that wait for many cache lines at once.
func (d *deepening) prefetch(groups []foundGroup) {
	var sum uint64
	for _, group := range groups {
		sum += uint64(d.index[rows.FirstCell(group.id.Hi, len(d.index))])
	}
	for _, group := range groups {
		// A group that is not in its first cell is nearly always in the next.
		i := rows.FirstCell(group.id.Hi, len(d.index))
		cell, next := d.index[i], d.index[rows.NextCell(i, len(d.index))]
		if cell&^rows.SlotMask != rows.CellTag(group.id.Hi) {
			cell = next
		}
		if cell&^rows.SlotMask != rows.CellTag(group.id.Hi) { // it is new
			cell = 0
		}
		sum += d.ids[max(cell&rows.SlotMask, 1)-1].Hi
	}
	d.prefetched = sum // only to keep the reads
}
