package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// unpagedKeys is the most keys, of up to 2 KB, that a branch is asked for in one message.
	unpagedKeys = 4000
	// A branch is first asked for as many survivors' keys as it can send in fairSeconds. If that leaves some, all get twice the time, and so on.
	fairSeconds = 0.05
	// A candidate may well win if its estimate reaches this fraction of τ.
	likelyWinner = 0.9
)

// keyOrders decides which branches send which keys in one round. Keys are long,
// so each is fetched from as few branches as is safe, and from fast links.
type keyOrders struct {
	*Query
	orders []keyOrder
	size   float64
}

// A keyOrder has a branch send the key of each item under some fingerprints that is above a floor.
type keyOrder struct {
	fps   []item.Fingerprint
	floor uint64
	// held are those of the items that it has said it holds, so that it owes their keys.
	held []item.ID
}

func (q *Query) newKeyOrders() *keyOrders {
	return &keyOrders{q, make([]keyOrder, len(q.members)), q.keySize()}
}

// add orders the keys of the items under a fingerprint that are above some value.
func (o *keyOrder) add(fp item.Fingerprint, above uint64) {
	if len(o.fps) == 0 || above < o.floor {
		o.floor = above
	}
	o.fps = append(o.fps, fp)
}

func (o *keyOrder) addHeld(id item.ID, above uint64, bits int) {
	o.add(id.Fingerprint(bits), above)
	o.held = append(o.held, id)
}

// soonest returns the present branch that could first send one more key, of those that pass a test, or -1.
func (o *keyOrders) soonest(fit func(b int) bool) int {
	best, least := -1, math.Inf(1)
	for b := range o.members {
		m := &o.members[b]
		seconds := m.Link.RTT + (o.bytes(b)+16*o.size)/max(m.Link.Up, 1)
		if seconds < least && !m.Absent && fit(b) {
			best, least = b, seconds
		}
	}
	return best
}

// fromHolder orders an item's key, unless that is known, from one of the branches that hold it.
func (o *keyOrders) fromHolder(id item.ID, holds func(b int) bool) {
	if o.key(id) != "" {
		return
	}
	if b := o.soonest(holds); b >= 0 {
		o.orders[b].addHeld(id, 0, o.bits())
	}
}

// forNames orders the keys of some items whose values are in the reports.
func (o *keyOrders) forNames(ids []item.ID) {
	for _, id := range ids {
		o.fromHolder(id, func(b int) bool { return o.hasNamed(b, id) })
	}
}

// hasNamed reports whether branch b's report gives an item a value.
func (q *Query) hasNamed(b int, id item.ID) bool {
	var value uint64
	if r := q.reports[b]; r != nil {
		value, _ = r.Of(id)
	}
	return value > 0
}

// forLikelyWinners orders the keys of some candidates that the reports have values for. Those that
// are well below the likeliest τ are ordered only from a branch that has little else to send.
func (o *keyOrders) forLikelyWinners(candidates []candidate) {
	cut, rates := likelyWinner*likeliestTau(candidates, o.k), o.spareRates()
	for _, c := range candidates {
		o.fromHolder(c.id, func(b int) bool {
			return (c.high >= cut || o.bytes(b) < politeSeconds*rates[b]) && o.hasNamed(b, c.id)
		})
	}
}

// forSubtotals orders the keys of those that reach τ.
func (o *keyOrders) forSubtotals() {
	for _, t := range o.subtotals {
		if e := t.Entry(); e.Value >= o.tau && e.Key == "" {
			holders := slices.Sorted(slices.Values(t.Holders()))
			o.fromHolder(e.ID, func(b int) bool {
				_, holds := slices.BinarySearch(holders, uint16(b))
				return holds
			})
		}
	}
}

// forSurvivors orders keys under surviving fingerprints, where no holder is
// known for sure. Branches with a ceiling there are asked, for the items above
// their thresholds, until the excess of those not asked is below the slack.
// Then an item whose key nobody sends is below τ.
func (o *keyOrders) forSurvivors(survivors []proof.Peak, slack uint64) {
	left, fastest, rates := slices.SortedFunc(slices.Values(survivors), byFingerprint), o.byRate(), o.spareRates()
	// Each branch takes the fingerprints in order, and goes on in its next turn from where it ran out of time.
	const done = math.MaxUint32
	from := make([]item.Fingerprint, len(o.members))
	for seconds := fairSeconds; len(left) > 0 && len(fastest) > 0; seconds *= 2 {
		for _, b := range fastest {
			first, _ := slices.BinarySearchFunc(left, proof.Peak{Fingerprint: from[b]}, byFingerprint)
			cover, rest := o.sum.Cover(b), left[first:]
			from[b] = done
			for i, excess := range excessUnder(cover, rest) {
				if o.bytes(b) > seconds*rates[b] {
					from[b] = rest[i].Fingerprint
					break
				}
				o.orders[b].add(rest[i].Fingerprint, cover.Threshold)
				rest[i].Excess -= excess
			}
			left = slices.DeleteFunc(left, func(p proof.Peak) bool { return p.Excess < max(slack, 1) })
		}
		fastest = slices.DeleteFunc(fastest, func(b int) bool { return from[b] == done })
	}
}

// keySize estimates a key on the wire by some of those that the query has seen.
func (q *Query) keySize() float64 {
	sum, count := keyBytes, 1
	for _, id := range q.sum.Names().IDs()[:min(q.sum.Names().Len(), 200)] {
		if key := q.key(id); key != "" {
			sum, count = sum+len(key)+report.KeyOverhead, count+1
		}
	}
	return float64(sum) / float64(count)
}

// bytes estimates the keys that branch b is to send.
func (o *keyOrders) bytes(b int) float64 { return o.size * float64(len(o.orders[b].fps)) }

// attach adds the orders to a round, and returns it.
func (r *rounds) attach(round *Round, orders []keyOrder) *Round {
	for b, order := range orders {
		r.orderKeys(round, b, order)
	}
	return round
}

// keysRound returns a round that has nothing to ask yet.
func (r *rounds) keysRound() *Round {
	return &Round{Purpose: "keys", Reads: make([]*Read, len(r.members))}
}

// orderKeys adds an order to branch b's part in a round, unless the order is empty.
func (r *rounds) orderKeys(round *Round, b int, order keyOrder) {
	if len(order.fps) == 0 {
		return
	}
	r.members[b].owes = order.held
	for _, id := range order.held {
		r.keys[id] = ""
	}
	read := cmp.Or(round.Reads[b], newRead(&wire.Ask{}, 0, 0))
	read.AskForKeys(order.fps, order.floor)
	read.Down, read.Up = read.Down+float64(len(read.Ask.Keys.Under)), read.Up+float64(len(order.fps)*keyBytes)
	round.Reads[b], round.Paged = read, round.Paged || len(order.fps) > unpagedKeys
}
