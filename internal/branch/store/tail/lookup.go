package tail

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/core/item"
)

// A place says where in a Tail a record is.
type place struct {
	part uint32
	rank uint32
}

// A liveRecord is a live one that was found by its id.
type liveRecord struct {
	id item.ID
	place
	history []byte
}

// A look-up mostly waits for the disk, so it keeps up to readers reads in flight, each working through readerRanges ranges.
const readers, readerRanges = 32, 256

// within returns in id order the live records of some parts that are in some rising ranges.
func (t *Tail) within(ranges []idRange, wanted func(part int) bool, keep func(place) bool) (records []*liveRecord, _ error) {
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(readers)
	for i, p := range t.parts {
		if !wanted(i) {
			continue
		}
		for some := range slices.Chunk(ranges, readerRanges) {
			all.Go(func() error {
				buckets := p.bucketOf(some[len(some)-1].last) - p.bucketOf(some[0].first) + 1
				c := p.bucketCursor(buckets > 64 && (len(some) == 1 || 4*len(some) > buckets))
				for _, r := range some {
					err := c.within(r, func(id item.ID, rank int, history []byte) {
						if at := (place{uint32(i), uint32(rank)}); !p.dead.has(rank) && keep(at) {
							mu.Lock()
							defer mu.Unlock()
							records = append(records, &liveRecord{id, at, slices.Clone(history)})
						}
					})
					if err != nil {
						return err
					}
				}
				return t.config.Read()
			})
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(records, func(a, b *liveRecord) int { return a.id.Compare(b.id) })
	return records, nil
}

// find returns the record of each of some rising ids, or nil. With remember it keeps them for the next
// question, of whatever selection: the largest keys in memory are asked about again and again.
func (t *Tail) find(ids []item.ID, remember bool) ([]*liveRecord, error) {
	records := make([]*liveRecord, len(ids))
	var unknown []int
	var ranges []idRange
	t.mu.Lock()
	for i, id := range ids {
		r, known := t.records[id]
		records[i] = r
		if !known {
			unknown, ranges = append(unknown, i), append(ranges, idRange{id.Hi, id.Hi})
		}
	}
	t.mu.Unlock()
	if len(unknown) == 0 {
		return records, nil
	}
	found, err := t.within(slices.Compact(ranges), func(int) bool { return true }, func(place) bool { return true })
	if err != nil {
		return nil, err
	}
	for _, r := range found {
		if i, wanted := slices.BinarySearchFunc(ids, r.id, item.ID.Compare); wanted {
			records[i] = r
		}
	}
	if remember && len(unknown) <= t.config.Known {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.records == nil {
			t.records = map[item.ID]*liveRecord{}
		}
		for _, i := range unknown {
			t.recordBytes += records[i].bytes() - t.records[ids[i]].bytes()
			t.records[ids[i]] = records[i]
		}
		// A map's order is random, so those that are asked for often are soon back, and the rest stay out.
		for id, r := range t.records {
			if len(t.records) <= t.config.Known && t.recordBytes <= t.config.CacheBytes {
				break
			}
			delete(t.records, id)
			t.recordBytes -= r.bytes()
		}
	}
	return records, nil
}

// inherit gives a new Tail what an older one has looked up. Carry returns the same id's record in the new one,
// if it knows. Most are nil: the largest keys have no record, and finding that out takes a read in every run.
func (t *Tail) inherit(old *Tail, carry func(item.ID, *liveRecord) (_ *liveRecord, known bool)) *Tail {
	old.mu.Lock()
	t.records = maps.Clone(old.records)
	old.mu.Unlock()
	for id, r := range t.records {
		if r, known := carry(id, r); known {
			t.records[id] = r
			t.recordBytes += r.bytes()
		} else {
			delete(t.records, id)
		}
	}
	return t
}

func (r *liveRecord) bytes() int {
	if r == nil {
		return 0
	}
	return 48 + len(r.history)
}

// Totals returns what each of some rising ids has in each counter, after a horizon.
func (t *Tail) Totals(ids []item.ID, horizon uint64) ([][item.MaxCounters]uint64, error) {
	records, err := t.find(ids, false)
	totals := make([][item.MaxCounters]uint64, len(records))
	for i, r := range records {
		for counter := 0; r != nil && counter < item.MaxCounters; counter++ {
			p := t.parts[r.part]
			totals[i][counter] = valueOf(r.history, counter, places{uint64(cutsUpTo(p.Cuts, horizon)), uint64(len(p.Cuts))})
		}
	}
	return totals, err
}

// eachKey calls f with the key at each of some places, in no order. F may run on several goroutines, and must not keep the key.
func (t *Tail) eachKey(n int, at func(i int) place, f func(i int, key []byte)) error {
	byPart := make([][]int, len(t.parts))
	for i := range n {
		byPart[at(i).part] = append(byPart[at(i).part], i)
	}
	var all errgroup.Group
	for part, some := range byPart {
		if len(some) == 0 {
			continue
		}
		all.Go(func() error {
			slices.SortFunc(some, func(a, b int) int { return int(at(a).rank) - int(at(b).rank) })
			c := t.parts[part].keyCursor(false)
			for n, i := range some {
				key, err := c.at(int(at(i).rank))
				if err == nil && n%16 == 15 {
					err = t.config.Read()
				}
				if err != nil {
					return err
				}
				f(i, key)
			}
			return nil
		})
	}
	return all.Wait()
}
