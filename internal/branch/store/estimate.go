package store

// How much memory a read will take, so that reads can wait for their turn before they take any.

import (
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	// A scan leaves about a byte for each scannedPerByte slots: in its heads, and in what its span remembers.
	scannedPerByte = 4
	// A group takes groupBytes in its tree, 8 in each table, and listedBytes while it is listed.
	groupBytes, listedBytes = 44, 24
)

// ReadBytes estimates the most memory that it takes to have a table of each of some selections open, and to read them.
// They must differ only in their counters and windows. It is 0 if the store has all that they need, as for a familiar question.
// It also returns how many items a table can have. It reads nothing, and holds nothing.
func (p *Snapshot) ReadBytes(selections ...item.Selection) (bytes, items int) {
	var tables []tallyKey
	bySpace := map[spaces.Query]int{}
	for _, sel := range selections {
		since, until, _, err := p.window(sel)
		if err != nil || since == until || sel.Space >= item.Spaces { // the read will meet any failure
			continue
		} else if sel.Space != item.Objects {
			bySpace[spaces.Query{Keys: item.Selection{Space: sel.Space}, Since: since, Until: until}]++
			continue
		}
		for _, part := range partsOf(sel) {
			if sel.Counter < len(p.store.opts.Counters) {
				tables = append(tables, p.tallyKey(part, since, until))
			}
		}
	}
	for q, n := range bySpace {
		bytes += p.spaces.SumBytes(q, n)
	}
	items = bytes / 32
	_ = p.read(func() {
		if len(tables) > 0 {
			items = p.store.keys()
			bytes = p.store.tallies.bytesFor(p.store, tables, items)
		}
	})
	return bytes, items
}

// bytesFor is ReadBytes for the tables of objects, in a store of so many keys. The caller holds Store.mu.
func (ts *tallies) bytesFor(s *Store, tables []tallyKey, keys int) (bytes int) {
	slots, e := int(s.rows.Slots()), s.editions.now.Load()
	var once int // what the tables share, or need only in turn
	for _, key := range tables {
		key.moved = e.movedAfter(key.sinceSeq)
		groups := 0
		if key.depth > 0 {
			key.tree = ts.servingTree(ts.kindFor(item.Selection{Prefix: key.keys.prefix, Depth: key.depth}, false))
			groups = min(keys, s.opts.limits.groups)
		}
		if t := ts.find(key); t != nil && t.wasScanned.Load() {
			if key.depth > 0 { // its sums may have to be copied
				bytes += int(t.headBytes.Load())
				once = max(once, int(t.headBytes.Load())/8*listedBytes)
			}
			continue
		}
		if key.tree != nil && key.tree.isReady(key.keys.prefix, key.depth) && key.moved.Number == 0 {
			groups = len(key.tree.ids)
			once = max(once, groups*listedBytes)
		} else {
			once = max(once, groups*(groupBytes+listedBytes))
		}
		bytes += slots/scannedPerByte + 8*groups
	}
	return bytes + once
}
