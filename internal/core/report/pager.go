package report

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A pager writes the entries and keys of a reply, and sends each page but the last.
type pager struct {
	table           Table
	others          others
	ask             *wire.Ask
	page            *wire.Tell
	size, pageBytes int
	send            func(*wire.Tell) error
}

// add puts an item's entry, its key or both on one page.
func (p *pager) add(id item.ID, values *row, listed, keyed bool) error {
	if p.ask.Paged && p.size >= p.pageBytes {
		p.page.More = true
		if err := p.send(p.page.Squeeze()); err != nil {
			return err
		}
		p.page, p.size = &wire.Tell{}, 0
	}
	if listed {
		if p.page.Listed == nil {
			p.page.Listed = &wire.Entries{}
		}
		// Only a table that has the item can give its key.
		holder, also := p.table, values[1:][:len(p.others.tables)]
		if values[0] == 0 {
			holder = p.others.tables[slices.IndexFunc(also, func(v uint64) bool { return v > 0 })]
		}
		size, err := appendEntry(p.page.Listed, holder, id, values[0], p.ask.WholeKeys)
		p.page.Listed.Also = append(p.page.Listed.Also, also...)
		p.size += size + alsoBytes*len(also)
		if err != nil {
			return err
		}
	}
	if keyed {
		key, ok := p.table.Key(id)
		if !ok {
			return errNoKey
		}
		p.page.Keys, p.size = append(p.page.Keys, []byte(key)), p.size+len(key)
		// The key gives the id.
		if entries := p.page.Listed; listed && !p.ask.WholeKeys {
			entries.Ids = entries.Ids[:len(entries.Ids)-item.IDBytes]
		}
	}
	if p.size > unpagedBytes {
		return errTooLarge
	}
	return nil
}

func (p *pager) listAbove() error {
	var skip []proof.Entry
	if n := p.ask.List.SkipLeaders; n > 0 {
		skip, _ = leaders(p.table, p.table.Histogram(), int(n))
	}
	for id, values := range p.others.merge(p.table, func(t Table) iter.Seq2[item.ID, uint64] { return t.Above(p.ask.List.Above) }) {
		if _, sent := slices.BinarySearchFunc(skip, proof.Entry{ID: id}, byID); sent {
			continue
		}
		if err := p.add(id, values, true, false); err != nil {
			return err
		}
	}
	return nil
}

// listUnder adds the entries and the keys that are asked for by fingerprint.
func (p *pager) listUnder(bits int) error {
	listed, err := unpackFingerprints(p.ask.List.GetUnder(), bits)
	if err != nil {
		return err
	}
	keyed, err := unpackFingerprints(p.ask.Keys.GetUnder(), bits)
	if err != nil {
		return err
	}
	if len(listed) == 0 {
		p.others = others{}
	}
	fps := slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, keyed))))
	for id, values := range p.others.merge(p.table, func(t Table) iter.Seq2[item.ID, uint64] { return t.Under(fps, bits) }) {
		_, isListed := slices.BinarySearch(listed, id.Fingerprint(bits))
		_, isKeyed := slices.BinarySearch(keyed, id.Fingerprint(bits))
		if err := p.add(id, values, isListed, isKeyed && values[0] > p.ask.Keys.Above); err != nil {
			return err
		}
	}
	return nil
}

// PackFingerprints takes fingerprints in any order, and sorts them.
func PackFingerprints(fps []item.Fingerprint) []byte {
	slices.Sort(fps)
	var pairs []wire.Pair
	for i, fp := range fps {
		if i == 0 || fp != fps[i-1] {
			pairs = append(pairs, wire.Pair{At: uint32(fp)})
		}
	}
	return wire.Pack(pairs)
}

func unpackFingerprints(packed []byte, bits int) (fps []item.Fingerprint, err error) {
	if wire.Count(packed) > MaxFingerprints {
		return nil, errMalformed
	}
	err = wire.Unpack(packed, 1<<bits, func(p wire.Pair) { fps = append(fps, item.Fingerprint(p.At)) })
	return fps, err
}
