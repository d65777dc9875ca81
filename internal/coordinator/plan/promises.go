package plan

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// A runner-up or a ceiling shows that some item has at least a certain value, before anybody knows which. So the plan
// can count on a τ that only opening will prove. A branch that then lists no such item is refused. Otherwise one
// liar could force the last round to list every item, or leave the proof open.

// promise notes that the member's next list must reach some value under a fingerprint.
func (m *member) promise(fp item.Fingerprint, least uint64) {
	if m.promised == nil {
		m.promised = map[item.Fingerprint]uint64{}
	}
	m.promised[fp] = least
}

// keeps takes a page of the member's list, and reports whether it has kept its promises or still can.
func (m *member) keeps(reply *report.Reply, bits int) bool {
	for i := 0; i < len(reply.Listed) && len(m.promised) > 0; i++ {
		if e := reply.Listed[i]; e.Value >= m.promised[e.ID.Fingerprint(bits)] {
			delete(m.promised, e.ID.Fingerprint(bits))
		}
	}
	return reply.More || len(m.promised) == 0
}

// promiseNames holds each branch to the values that its report has for the items under an opening.
func (q *Query) promiseNames(o *proof.Opening) {
	opened := map[*proof.Names][]int{}
	for _, b := range q.present() {
		q.members[b].promiseNames(o, q.bits(), opened)
	}
}

// promiseNames does that for one member. Opened keeps the places that it finds, for the others.
func (m *member) promiseNames(o *proof.Opening, bits int, opened map[*proof.Names][]int) {
	m.quoted, m.toList = m.fresh(), nil
	if m.quoted == nil {
		return
	}
	places, known := opened[m.quoted.Names]
	for i := 0; !known && i < m.quoted.Names.Len(); i++ {
		if o == proof.Everything || o.Has(m.quoted.Names.IDs()[i].Fingerprint(bits)) {
			places = append(places, i)
		}
	}
	opened[m.quoted.Names], m.toList = places, places
}

// omits takes a page of the member's list, and reports whether it has passed over an item that the member's report has.
func (m *member) omits(reply *report.Reply) bool {
	for ; len(m.toList) > 0; m.toList = m.toList[1:] {
		id := m.quoted.Names.IDs()[m.toList[0]]
		at, listed := slices.BinarySearchFunc(reply.Listed, id, func(e proof.Entry, id item.ID) int { return e.ID.Compare(id) })
		if reply.More && at == len(reply.Listed) {
			return false
		}
		if !listed && m.quoted.Values.At(m.toList[0]) > 0 {
			return true
		}
	}
	m.quoted = nil
	return false
}

// promiseCeilings holds each branch to its ceilings under some peaks, if the plan counts on those to raise τ.
func (q *Query) promiseCeilings(peaks []proof.Peak) {
	if q.assured <= q.tau && (q.count > 1 || q.slack(q.tau) > 0) {
		return
	}
	peaks = slices.SortedFunc(slices.Values(peaks), byFingerprint)
	for _, b := range q.present() {
		cover := q.sum.Cover(b)
		for i, excess := range excessUnder(cover, peaks) {
			if !cover.Vague(excess) {
				q.members[b].promise(peaks[i].Fingerprint, leastUnder(cover.Threshold, cover.Threshold+excess))
			}
		}
	}
}

// openNameless adds to stage 2 a list under the candidates that cannot be named. It returns
// the branch that has given each its lower bound, and holds the branch to that.
func (q *Query) openNameless(round *Round, nameless []candidate) (holders map[item.Fingerprint]int) {
	if len(nameless) == 0 {
		return nil
	}
	lowers, entries, holders := map[item.Fingerprint]uint64{}, make([]float64, len(q.members)), map[item.Fingerprint]int{}
	for _, c := range nameless {
		lowers[c.id.Fingerprint(q.bits())] = c.lower
	}
	for _, b := range q.present() {
		m := &q.members[b]
		entries[b] = float64(len(lowers)) * q.strangers(b)
		for _, r := range m.leaders().Runners {
			fp := r.Fingerprint()
			lower, opened := lowers[fp]
			if !opened {
				continue
			}
			entries[b]++
			if _, held := holders[fp]; !held && r.Least() == lower {
				m.promise(fp, lower)
				holders[fp] = b
			}
		}
	}
	q.open(round, slices.Collect(maps.Keys(lowers)), entries)
	return holders
}
