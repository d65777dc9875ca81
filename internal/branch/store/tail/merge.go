package tail

// Each run costs a read when an id is looked up, so neighbours of like size are merged. Neighbours are of
// about the same age, and so mostly expire together. A run is also rewritten once a third of it is dead or expired.

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// A merge takes a bit of memory for each of its runs and each of its records.
const leastMerged, mostMerged = 4, 8

// A Merge replaces some neighbouring runs by one, or by none if nothing in them is live.
// Moves may go on meanwhile, but no other merge.
type Merge struct {
	config  *Config
	edges   Edges
	sources []*source
	// Keys is how many records the new run will have, and Bytes is about its size.
	Keys  int
	Bytes int64
	live  []int
}

// A source is a run that is being merged. It remembers the rank in the new run of each record that is kept,
// in under two bits for each.
type source struct {
	*runPart
	kept    bitmap   // by its own ranks
	became  bitmap   // by those of the new run
	anchors []uint32 // for each word of kept, the new rank of its first member

	keys    *keyCursor
	read    [item.MaxCounters]func(int) ([]byte, error)
	columns [item.MaxCounters]columnReader
	// Of the record in hand.
	rank         int
	key, encoded []byte
	pieces       []Piece
}

func (s *source) newRank(rank int) int {
	return s.became.nth(int(s.anchors[rank/64]), bits.OnesCount64(s.kept[rank/64]&(1<<(rank%64)-1)))
}

// NextMerge returns the merge that is most wanted and needs at most so much room, or nil.
// In a hurry it waits for more runs, and so rewrites each record less often.
func (t *Tail) NextMerge(edges Edges, room int64, hurry bool) *Merge {
	least := leastMerged
	if hurry {
		least = mostMerged
	}
	merge := func(parts []*runPart) *Merge {
		m := &Merge{config: t.config, edges: edges}
		for _, p := range parts {
			live := p.liveAfter(edges.Horizon)
			m.sources, m.Keys = append(m.sources, &source{runPart: p}), m.Keys+live
			m.Bytes += int64(float64(p.file.Size()) * float64(live) / float64(p.Keys))
		}
		if m.Keys > 0 && (m.Bytes > room || slices.ContainsFunc(parts, func(p *runPart) bool { return p.unmergeable.Load() })) {
			return nil
		}
		return m
	}
	var worn, crowd *Merge
	for i, p := range t.parts {
		if m := merge(t.parts[i : i+1]); m != nil && 3*m.Keys <= 2*p.Keys && (worn == nil || m.Keys < worn.Keys) {
			worn = m
		}
		largest := 0
		for end := i + 1; end <= min(i+mostMerged, len(t.parts)); end++ {
			largest = max(largest, t.parts[end-1].liveAfter(edges.Horizon))
			m := merge(t.parts[i:end])
			if m == nil || m.Keys > t.config.RunKeys || m.Bytes > t.config.RunBytes {
				break
			}
			// A record is rewritten only if its run grows by half or more, and mostly fourfold.
			alike := end-i >= least && 3*largest <= m.Keys || end-i == mostMerged && !hurry && 3*largest <= 2*m.Keys
			if alike && (crowd == nil || m.Keys/(end-i)/(end-i) < crowd.Keys/len(crowd.sources)/len(crowd.sources)) {
				crowd = m
			}
		}
	}
	return cmp.Or(worn, crowd)
}

// Write writes the new run, which must have some keys. If it fails to read a run with an error that is
// lasting, that run is not merged again.
func (m *Merge) Write(number uint64, add Writer, lasting func(error) bool) (RunInfo, error) {
	w := newRunWriter(m.config, number, m.edges, add, m.config.Background)
	var failed *source
	err := m.writeKeys(w, &failed)
	if err == nil {
		w.endKeys()
		err = m.writeIDs(w, &failed)
	}
	if err != nil {
		if failed != nil && lasting(err) {
			failed.unmergeable.Store(true)
		}
		return RunInfo{}, err
	}
	info, err := w.finish()
	m.live = info.Live
	return info.RunInfo, err
}

func (m *Merge) writeKeys(w *runWriter, failed **source) error {
	var open []*source
	advance := func(s *source) error {
		err := s.advance(m)
		if err != nil {
			*failed = s
		} else if s.rank == s.Keys {
			open = slices.DeleteFunc(open, func(other *source) bool { return other == s })
		}
		return err
	}
	for _, s := range m.sources {
		s.kept, s.became, s.anchors = newBitmap(s.Keys), newBitmap(m.Keys), make([]uint32, wordsFor(s.Keys))
		s.keys, s.rank = s.keyCursor(true), -1
		for counter := range s.Counters {
			s.read[counter] = s.file.Reader(false)
		}
		open = append(open, s)
		if err := advance(s); err != nil {
			return err
		}
	}
	for len(open) > 0 && w.err == nil {
		s := slices.MinFunc(open, func(a, b *source) int { return bytes.Compare(a.key, b.key) })
		if w.info.Keys == m.Keys {
			return errDisorder
		}
		rank := w.addKey(s.key, s.encoded)
		if s.kept[s.rank/64] == 0 {
			s.anchors[s.rank/64] = uint32(rank)
		}
		s.kept.set(s.rank)
		s.became.set(rank)
		if err := advance(s); err != nil {
			return err
		}
	}
	return w.err
}

// advance goes on to the next record that is to be kept, or else to the rank s.Keys.
func (s *source) advance(m *Merge) (err error) {
	for s.rank++; s.rank < s.Keys; s.rank++ {
		chunk := s.rank / s.chunkKeys()
		s.pieces = s.pieces[:0]
		for counter := range s.Counters {
			d := &s.columns[counter]
			if s.rank%s.chunkKeys() == 0 {
				d.Rest, err = s.read[counter](s.columnBlock(counter, chunk))
				if err := cmp.Or(err, m.config.Background()); err != nil {
					return err
				}
			}
			s.pieces = d.list(s.pieces, counter, s.Cuts)
			if d.Bad {
				return s.file.Malformed(s.columnBlock(counter, chunk))
			}
		}
		if s.dead.has(s.rank) {
			continue
		}
		s.encoded = m.edges.append(s.encoded[:0], s.pieces)
		if len(s.encoded) > 0 {
			s.key, err = s.keys.at(s.rank)
			return err
		}
	}
	return nil
}

func (m *Merge) writeIDs(w *runWriter, failed **source) error {
	type entry struct {
		id               item.ID
		rank, first, end int
	}
	var cursors []*bucketCursor
	for _, s := range m.sources {
		cursors = append(cursors, s.bucketCursor(true))
	}
	var entries []entry
	var histories []byte
	for step := range idSteps(m.Keys, 64) {
		entries, histories = entries[:0], histories[:0]
		for i, s := range m.sources {
			sound := true
			err := cursors[i].within(step, func(id item.ID, rank int, history []byte) {
				if s.kept.has(rank) && sound {
					first := len(histories)
					s.pieces, sound = s.history(s.pieces[:0], history)
					histories = m.edges.append(histories, s.pieces)
					entries = append(entries, entry{id, s.newRank(rank), first, len(histories)})
				}
			})
			if err == nil && !sound {
				err = s.file.Malformed(s.bucketBlock(s.bucketOf(step.first)))
			}
			if err != nil {
				*failed = s
				return err
			}
		}
		slices.SortFunc(entries, func(a, b entry) int { return a.id.Compare(b.id) })
		for _, e := range entries {
			w.addID(e.id, e.rank, histories[e.first:e.end])
		}
		if w.err != nil {
			return w.err
		}
	}
	return nil
}

// Result returns a Tail that has the merged run, which is nil if it has no keys, in place of its sources.
// Now is the newest Tail. The records that have died in it since the merge began are dead in the result too.
func (m *Merge) Result(now *Tail, run *Run) *Tail {
	first := slices.IndexFunc(now.parts, func(p *runPart) bool { return p.Run == m.sources[0].Run })
	before, merged, after := now.parts[:first], now.parts[first:first+len(m.sources)], now.parts[first+len(m.sources):]
	with := func(result ...*runPart) *Tail {
		return newTail(m.config, slices.Concat(before, result, after)).inherit(now, func(id item.ID, r *liveRecord) (*liveRecord, bool) {
			if r == nil || int(r.part) < first {
				return r, true
			}
			return &liveRecord{id, place{r.part - uint32(len(merged)-len(result)), r.rank}, r.history}, int(r.part) >= first+len(merged)
		})
	}
	if run == nil {
		return with()
	}
	result := &runPart{Run: run, live: m.live}
	for i, s := range m.sources {
		if merged[i] == s.runPart {
			continue
		}
		if result.dead == nil {
			result = result.clone()
		}
		for w, word := range merged[i].dead {
			for word &= s.kept[w]; word != 0; word &= word - 1 {
				result.dead.set(s.newRank(64*w + bits.TrailingZeros64(word)))
			}
		}
		for place := cutsUpTo(s.Cuts, m.edges.Horizon); place < len(s.Cuts); place++ {
			if died := s.live[place] - merged[i].live[place]; died > 0 {
				to, _ := slices.BinarySearch(run.Cuts, s.Cuts[place])
				result.live[to] -= died
			}
		}
	}
	return with(result)
}
