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
	// A branch is first asked for as many keys as it can send in fairSeconds. If that leaves some, all get twice the time, and so on.
	fairSeconds = 0.05
)

// keyOrders decides which branches send which keys in one round. Keys are long,
// so each is fetched from as few branches as is safe, and from fast links.
type keyOrders struct {
	*Query
	orders  []keyOrder
	size    float64
	soonest []int
}

// A keyOrder has a branch send the key of each item under some fingerprints that is above a floor.
type keyOrder struct {
	fps   []item.Fingerprint
	floor uint64
	// held are those of the items that it has said it holds, so that it owes their keys.
	held []item.ID
}

func (q *Query) newKeyOrders() *keyOrders {
	return &keyOrders{Query: q, orders: slices.Repeat([]keyOrder{{floor: math.MaxUint64}}, len(q.members))}
}

// fastest returns the present branches, by how soon they could send some keys.
func (o *keyOrders) fastest() []int {
	if o.soonest == nil {
		o.size = o.keySize()
		o.soonest = sortedBy(o.present(), func(b int) float64 { return o.members[b].Link.Seconds(0, 16*o.size) })
	}
	return o.soonest
}

// add orders the keys of the items under a fingerprint that are above some value.
func (o *keyOrder) add(fp item.Fingerprint, above uint64) {
	o.fps, o.floor = append(o.fps, fp), min(o.floor, above)
}

func (o *keyOrder) addHeld(id item.ID, above uint64, bits int) {
	o.add(id.Fingerprint(bits), above)
	o.held = append(o.held, id)
}

// inTurns offers each branch room for some more keys, the fastest first. It goes round again, with more
// room, until take says that nothing is left to order, or until no branch has used up its room.
func (o *keyOrders) inTurns(limit int, take func(b, room int) (left int)) {
	for seconds, crowded := fairSeconds, true; crowded; seconds *= 2 {
		crowded = false
		for _, b := range o.fastest() {
			most := min(limit, 1+int(min(seconds*max(o.members[b].Link.Up, 1)/o.size, math.MaxInt32)))
			if room := most - len(o.orders[b].fps); room > 0 && take(b, room) == 0 {
				return
			}
			crowded = crowded || len(o.orders[b].fps) >= most && most < limit
		}
	}
}

// fromHolders orders each unknown key from one branch that is known to hold its item, and at most limit from any.
func (o *keyOrders) fromHolders(ids []item.ID, limit int) {
	wanted := slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool { return o.key(id) != "" })
	if len(wanted) == 0 {
		return
	}
	// A branch that had room to spare holds none of the keys that are left.
	spent := make([]bool, len(o.members))
	o.inTurns(limit, func(b, room int) int {
		wanted = slices.DeleteFunc(wanted, func(id item.ID) bool {
			if room == 0 || spent[b] {
				return false
			}
			value := o.held(b, id)
			if value > 0 {
				o.orders[b].addHeld(id, value-1, o.bits())
				room--
			}
			return value > 0
		})
		spent[b] = room > 0
		return len(wanted)
	})
}

// held returns the value that branch b has given for an item, in its report or among its leaders, or 0.
func (q *Query) held(b int, id item.ID) uint64 {
	if r := q.reports[b]; r != nil {
		if i, named := r.Names.Index(id); named {
			return r.Values[i]
		}
	}
	if m := &q.members[b]; m.leaders() != nil && m.said.Reported {
		entries := m.leaders().Entries
		if i, found := slices.BinarySearchFunc(entries, id, func(e proof.Entry, id item.ID) int { return e.ID.Compare(id) }); found {
			return entries[i].Value
		}
	}
	return 0
}

// fromListers orders the unknown keys of the subtotals that reach τ, each from the holder that can send it soonest.
func (o *keyOrders) fromListers() {
	for _, t := range o.subtotals {
		e := t.Entry()
		if e.Value < o.tau || e.Key != "" || o.key(e.ID) != "" {
			continue
		}
		best, soonest := -1, math.Inf(1)
		for _, holder := range t.Holders() {
			m := &o.members[holder]
			if seconds := m.Link.Seconds(0, float64(keyBytes*(1+len(o.orders[holder].fps)))); !m.Absent && seconds < soonest {
				best, soonest = int(holder), seconds
			}
		}
		if best >= 0 {
			o.orders[best].addHeld(e.ID, 0, o.bits())
		}
	}
}

// forSurvivors orders keys under surviving fingerprints, where no holder is
// known for sure. Branches with a ceiling there are asked, for the items above
// their thresholds, until the excess of those not asked is below the slack.
// Then an item whose key nobody sends is below τ.
func (o *keyOrders) forSurvivors(survivors []proof.Peak, slack uint64) {
	if len(survivors) == 0 {
		return
	}
	slack = max(slack, 1)
	left := slices.SortedFunc(slices.Values(survivors), byFingerprint)
	// Each branch takes the fingerprints in order, and goes on in its next turn from where it ran out of room.
	from := make([]item.Fingerprint, len(o.members))
	o.inTurns(math.MaxInt, func(b, room int) int {
		first, _ := slices.BinarySearchFunc(left, proof.Peak{Fingerprint: from[b]}, byFingerprint)
		cover, rest := o.sum.Cover(b), left[first:]
		from[b] = math.MaxUint32
		for i, excess := range excessUnder(cover, rest) {
			if room == 0 {
				from[b] = rest[i].Fingerprint
				break
			}
			o.orders[b].add(rest[i].Fingerprint, cover.Threshold)
			rest[i].Excess, room = rest[i].Excess-excess, room-1
		}
		left = slices.DeleteFunc(left, func(p proof.Peak) bool { return p.Excess < slack })
		return len(left)
	})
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
func (o *keyOrders) bytes(b int) float64 {
	return cmp.Or(o.size, keyBytes) * float64(len(o.orders[b].fps))
}

// attach adds the orders to a round.
func (o *keyOrders) attach(round *Round) {
	for b, order := range o.orders {
		o.orderKeys(round, b, order)
	}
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
