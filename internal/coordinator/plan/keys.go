package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// unpagedKeys is the most keys, of up to 2 KB, that a branch is asked for in one message.
	unpagedKeys = 6000
	// A branch is first asked for as many survivors' keys as it can send in fairSeconds. If that leaves some, all get twice the time, and so on.
	fairSeconds = 0.05
	// A candidate is likely to win if its estimate reaches this fraction of a low estimate of τ.
	likelyWinner = 0.96
	// A key comes from one of the enoughHolders nearest branches that hold its item.
	enoughHolders = 48
	// With a round to spare, no more than likelyHolders are asked under one survivor. To be sure of its key may take most of the fleet.
	likelyHolders = 8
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
	// doubtful counts the fingerprints under which the branch may well have nothing.
	doubtful int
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

// A holder is a branch that has given an item a value, or a fingerprint an excess.
type holder struct {
	b     int
	value uint64
}

// secondsFor estimates when branch b could send one more key.
func (o *keyOrders) secondsFor(b int) float64 {
	l := &o.members[b].Link
	return l.RTT + (o.bytes(b)+16*o.size)/max(l.Up, 1)
}

// soonest returns the present holder that could first send one more key, if there is any.
func (o *keyOrders) soonest(holders []holder) (best holder, found bool) {
	least := math.Inf(1)
	for _, h := range holders {
		if seconds := o.secondsFor(h.b); seconds < least && !o.members[h.b].Absent {
			best, least, found = h, seconds, true
		}
	}
	return best, found
}

// fromHolder orders an item's key from one of the branches that have given it a value.
// The floor spares that branch the keys of the small items that share a fingerprint.
func (o *keyOrders) fromHolder(id item.ID, holders []holder) {
	if h, found := o.soonest(holders); found {
		o.orders[h.b].addHeld(id, h.value-1, o.bits())
	}
}

// holdersOf returns, for each of some items, the present branches whose reports give it a value. It stops at the enoughHolders that are soonest.
func (o *keyOrders) holdersOf(ids []item.ID) [][]holder {
	if len(ids) == 0 {
		return nil
	}
	holders, wanting, places := make([][]holder, len(ids)), make([]int, len(ids)), numbering{}
	for i, id := range ids {
		wanting[i], _ = places.number(id)
	}
	// named has each item's place among the query's names, or -1.
	named := make([]int, len(ids))
	for i, id := range ids {
		var found bool
		named[i], found = o.names.Index(id)
		if !found {
			named[i] = -1
		}
	}
	for _, b := range sortedBy(o.present(), o.secondsFor) {
		r := o.reports[b]
		add := func(i, name int) {
			if value := r.Values.At(name); value > 0 && len(holders[i]) < enoughHolders {
				holders[i] = append(holders[i], holder{b, value})
			}
		}
		switch {
		case r == nil:
		case r.Names == o.names:
			wanting = slices.DeleteFunc(wanting, func(i int) bool { return named[i] < 0 || len(holders[i]) == enoughHolders })
			for _, i := range wanting {
				add(i, named[i])
			}
		default:
			for name, id := range r.Names.IDs() {
				if i, wanted := places.find(id); wanted {
					add(i, name)
				}
			}
		}
	}
	return holders
}

// forNames orders the keys of some items, which differ, and whose values are in the reports.
func (o *keyOrders) forNames(ids []item.ID) {
	for i, holders := range o.holdersOf(ids) {
		o.fromHolder(ids[i], holders)
	}
}

// forLikelyWinners orders the keys of the best candidates, from branches whose reports have values for them or else from their holders.
// Those that only might win get spareSeconds of each link.
func (o *keyOrders) forLikelyWinners(candidates []candidate, holders map[item.Fingerprint]int) {
	tau, rates := kthOf(candidates, o.k, func(c candidate) float64 { return c.low }), o.spareRates()
	// likely has the bytes of each branch's order before the first candidate that only might win.
	var likely []float64
	keyless := slices.DeleteFunc(slices.Clone(candidates[:min(len(candidates), 2*o.k+16)]), func(c candidate) bool { return !c.nameless && o.key(c.id) != "" })
	held := o.holdersOf(idsOf(slices.DeleteFunc(slices.Clone(keyless), func(c candidate) bool { return c.nameless })))
	for _, c := range keyless {
		for c.high < likelyWinner*tau && len(likely) < len(o.orders) {
			likely = append(likely, o.bytes(len(likely)))
		}
		hasTime := func(b int) bool {
			return len(o.orders[b].fps) < unpagedKeys && (likely == nil || o.bytes(b)-likely[b] < spareSeconds*rates[b])
		}
		if fp := c.id.Fingerprint(o.bits()); !c.nameless {
			o.fromHolder(c.id, slices.DeleteFunc(held[0], func(h holder) bool { return !hasTime(h.b) }))
			held = held[1:]
		} else if b, opened := holders[fp]; opened && hasTime(b) {
			o.orders[b].add(fp, c.lower-1)
		}
	}
}

// forSubtotals orders the keys of those that reach τ.
func (o *keyOrders) forSubtotals() {
	var holders []holder
	for _, t := range o.subtotals {
		if e := t.Entry(); e.Value >= o.tau && e.Key == "" && o.key(e.ID) == "" {
			holders = holders[:0]
			for b, value := range t.Values() {
				if value > 0 {
					holders = append(holders, holder{b, value})
				}
			}
			o.fromHolder(e.ID, holders)
		}
	}
}

// forSurvivors orders keys under surviving fingerprints, where no holder is
// known for sure. Branches with a ceiling there are asked, for the items above
// their thresholds, until the excess of those not asked is below the slack.
// Then an item whose key nobody sends is below τ.
func (o *keyOrders) forSurvivors(survivors []proof.Peak, slack uint64) {
	peaks, slack := slices.SortedFunc(slices.Values(survivors), byFingerprint), max(slack, 1)
	taken := o.takeUntil(peaks, slack)
	// The first to be taken are the fastest, and a later one may have made them needless. The last are the dearest.
	for _, t := range slices.Backward(taken) {
		p, cover := &peaks[t.peak], o.sum.Cover(t.b)
		if p.Excess+t.excess < slack {
			p.Excess += t.excess
			continue
		}
		o.orders[t.b].add(p.Fingerprint, cover.Threshold)
		if cover.Vague(t.excess) {
			o.orders[t.b].doubtful++
		}
	}
}

// A holding is by how much an item under a peak can be above branch b's threshold.
type holding struct {
	b, peak int
	excess  uint64
}

// takeUntil takes branches' excess off some peaks until each is below the slack, and spreads that by the links' rates.
func (o *keyOrders) takeUntil(peaks []proof.Peak, slack uint64) (taken []holding) {
	if len(peaks) == 0 {
		return nil
	}
	fastest, rates := o.byRate(), o.spareRates()
	// Each branch takes the peaks in order, and goes on in its next turn from where it ran out of time.
	next, keys, left := make([]int, len(o.members)), make([]float64, len(o.members)), len(peaks)
	asked, most := make([]int, len(peaks)), math.MaxInt
	if o.count == 1 {
		most = likelyHolders
	}
	for seconds := fairSeconds; left > 0 && len(fastest) > 0; seconds *= 2 {
		for _, b := range fastest {
			cover, leaders := o.sum.Cover(b), o.members[b].leaders()
			walk := cover.Walk()
			for ; left > 0 && next[b] < len(peaks) && keys[b]*o.size <= seconds*rates[b]; next[b]++ {
				p := &peaks[next[b]]
				if p.Excess < slack || asked[next[b]] == most {
					continue
				}
				excess := walk.Excess(p.Fingerprint)
				vague := cover.Vague(excess)
				p.Excess -= excess
				if p.Excess < slack {
					left--
				}
				// Leaders and runners-up are more precise than ceilings.
				if excess > 0 && leaders != nil {
					excess = min(excess, max(leaders.Most(p.Fingerprint, o.bits()), cover.Threshold)-cover.Threshold)
				}
				if excess > 0 {
					taken, keys[b] = append(taken, holding{b, next[b], excess}), keys[b]+1
					if !vague {
						asked[next[b]]++
					}
					if asked[next[b]] == most && p.Excess >= slack {
						left--
					}
				}
			}
		}
		fastest = slices.DeleteFunc(fastest, func(b int) bool { return next[b] == len(peaks) })
	}
	return taken
}

// keySize estimates a key on the wire by some of those that the query has seen.
func (q *Query) keySize() float64 {
	if q.sum == nil {
		return squeezedKeyBytes
	}
	sum, count := squeezedKeyBytes, 1
	for _, id := range q.sum.Names().IDs()[:min(q.sum.Names().Len(), 200)] {
		if key := q.key(id); key != "" {
			sum, count = sum+squeezedSize(key), count+1
		}
	}
	return float64(sum) / float64(count)
}

func squeezedSize(key string) int { return len(key)*squeezedKeyBytes/keyBytes + 1 }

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
	read.Down, read.Up = read.Down+float64(len(read.Ask.Keys.Under)), read.Up+float64((len(order.fps)-order.doubtful*3/4)*squeezedKeyBytes)
	round.Reads[b], round.Paged = read, round.Paged || len(order.fps) > unpagedKeys
}
