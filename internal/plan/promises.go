package plan

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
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

// openNameless adds to stage 2 a list under the candidates that cannot be named. The branch that
// has given one its lower bound is held to that, and sends its key if it reaches cut.
func (o *keyOrders) openNameless(round *Round, nameless []candidate, cut float64) {
	if len(nameless) == 0 {
		return
	}
	wanted, entries := make(map[item.Fingerprint]candidate, len(nameless)), make([]float64, len(o.members))
	for _, c := range nameless {
		wanted[c.id.Fingerprint(o.bits())] = c
	}
	for _, b := range o.present() {
		m := &o.members[b]
		entries[b] = float64(len(wanted)) * o.strangers(b)
		for _, r := range m.leaders().Runners {
			c, opened := wanted[r.Fingerprint()]
			if !opened {
				continue
			}
			entries[b]++
			if r.Least() == c.lower {
				m.promise(r.Fingerprint(), c.lower)
				wanted[r.Fingerprint()] = candidate{}
				if c.high >= cut && len(o.orders[b].fps) < unpagedKeys {
					o.orders[b].add(r.Fingerprint(), c.lower-1)
					entries[b]--
				}
			}
		}
	}
	o.open(round, slices.Collect(maps.Keys(wanted)), entries)
}
