package plan

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// unpagedKeys is the most keys, of up to 2 KB, that a branch is asked for in one message.
	unpagedKeys = 4000
	// fairKeys is how many keys a branch is asked for while other holders are spared.
	fairKeys = 16
	// spreadKeys is how many survivors' keys one branch may be asked for before another way is looked for.
	spreadKeys = 500
)

// keyOrders decides which branches send which keys in one round. Keys are long,
// so each is fetched from as few branches as is safe, and from fast links.
type keyOrders struct {
	*Query
	// Branch b sends the key of each item under one of fps[b] that is above floors[b].
	fps    [][]item.Fingerprint
	floors []uint64
	order  []int
}

func (q *Query) newKeyOrders() *keyOrders {
	return &keyOrders{Query: q, fps: make([][]item.Fingerprint, len(q.members)), floors: slices.Repeat([]uint64{math.MaxUint64}, len(q.members))}
}

// fastest returns the present branches, by how soon they could send some keys.
func (o *keyOrders) fastest() []int {
	if o.order == nil {
		o.order = sortedBy(o.present(), func(b int) float64 { return o.members[b].Link.Seconds(0, fairKeys*keyBytes) })
	}
	return o.order
}

func (o *keyOrders) add(b int, fp item.Fingerprint, above uint64) {
	o.fps[b], o.floors[b] = append(o.fps[b], fp), min(o.floors[b], above)
}

// addHeld orders the key of an item that the branch has said it holds at its pinned snapshot.
func (o *keyOrders) addHeld(b int, id item.ID, above uint64) {
	o.keys[id], o.members[b].owes = "", append(o.members[b].owes, id)
	o.add(b, id.Fingerprint(o.bits()), above)
}

// fromHolders orders each unknown key from one branch that is known to hold its item, and at most limit from any.
func (o *keyOrders) fromHolders(ids []item.ID, limit int) {
	wanted := slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool { return o.key(id) != "" })
	for _, limit := range []int{fairKeys, limit} {
		for i := 0; len(wanted) > 0 && i < len(o.fastest()); i++ {
			b := o.fastest()[i]
			wanted = slices.DeleteFunc(wanted, func(id item.ID) bool {
				if len(o.fps[b]) >= limit {
					return false
				}
				value := o.members[b].held(id)
				if value > 0 {
					o.addHeld(b, id, value-1)
				}
				return value > 0
			})
		}
	}
}

// held returns the value that the member has given for an item at its pinned snapshot, or 0.
func (m *member) held(id item.ID) (value uint64) {
	if r := m.fresh(); r != nil {
		if i, named := r.Names.Index(id); named {
			return r.Values[i]
		}
	}
	// Unless it has sent a report, the leaders are that.
	if l := m.leaders(); l != nil && m.said.Reported {
		if i, found := slices.BinarySearchFunc(l.Entries, id, func(e proof.Entry, id item.ID) int { return e.ID.Compare(id) }); found {
			return l.Entries[i].Value
		}
	}
	return 0
}

// fromListers orders the unknown keys of the subtotals that reach τ.
func (o *keyOrders) fromListers() {
	var rank []int
	for _, t := range o.subtotals {
		e := t.Entry()
		if e.Value < o.tau || e.Key != "" || o.key(e.ID) != "" {
			continue
		}
		if rank == nil {
			rank = slices.Repeat([]int{len(o.members)}, len(o.members))
			for i, b := range o.fastest() {
				rank[b] = i
			}
		}
		if b := slices.MinFunc(t.Holders(), func(a, b uint16) int { return cmp.Compare(rank[a], rank[b]) }); !o.members[b].Absent {
			o.addHeld(int(b), e.ID, 0)
		}
	}
}

// forSurvivors orders keys under surviving fingerprints, where no holder is
// known for sure. Branches with a ceiling there are asked, for the items above
// their thresholds, until the excess of those not asked is below the slack.
// Then an item whose key nobody sends is below τ.
//
// The fastest are asked first. If spread, each part of the survivors starts at
// another branch instead: without skew the same few would send every key.
func (o *keyOrders) forSurvivors(survivors []proof.Peak, slack uint64, spread bool) {
	survivors = slices.SortedFunc(slices.Values(survivors), func(a, b proof.Peak) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	var mu sync.Mutex
	var wg sync.WaitGroup
	// Each survivor is looked up at up to every branch, so the work is shared out.
	done := 0
	for left := range slices.Chunk(survivors, len(survivors)/16+16) {
		turns := o.fastest()
		if spread {
			turns = o.fastestFrom(float64(done) / float64(len(survivors)))
		}
		done += len(left)
		wg.Go(func() {
			for _, b := range turns {
				c, kept := o.sum.Cover(b), left[:0]
				for _, s := range left {
					if excess := c.Excess(s.Fingerprint); excess > 0 {
						s.Excess -= excess
						mu.Lock()
						o.add(b, s.Fingerprint, c.Threshold)
						mu.Unlock()
					}
					if s.Excess >= max(1, slack) {
						kept = append(kept, s)
					}
				}
				left = kept
			}
		})
	}
	wg.Wait()
}

// fastestFrom rotates the fastest, so that those with that part of all the links' rates come last.
func (o *keyOrders) fastestFrom(part float64) []int {
	var skip float64
	fastest := o.fastest()
	for _, b := range fastest {
		skip += part * o.members[b].Link.Up
	}
	first := 0
	for ; first < len(fastest) && skip >= o.members[fastest[first]].Link.Up; first++ {
		skip -= o.members[fastest[first]].Link.Up
	}
	return slices.Concat(fastest[first:], fastest[:first])
}

// survivorKeys orders the keys under survivors in whichever way ends sooner.
func (q *Query) survivorKeys(survivors []proof.Peak, slack uint64) *keyOrders {
	keys := q.newKeyOrders()
	if keys.forSurvivors(survivors, slack, false); keys.most() <= spreadKeys {
		return keys
	}
	spread := q.newKeyOrders()
	spread.forSurvivors(survivors, slack, true)
	if q.slowest(q.openingCost(len(survivors), spread)) < q.slowest(q.openingCost(len(survivors), keys)) {
		return spread
	}
	return keys
}

// keySize estimates a key on the wire by some of those that the query has seen.
func (q *Query) keySize() float64 {
	sum, count := keyBytes, 1
	for _, id := range q.sum.Names().IDs()[:min(q.sum.Names().Len(), 1000)] {
		if key := q.key(id); key != "" {
			sum, count = sum+len(key)+report.KeyOverhead, count+1
		}
	}
	return float64(sum) / float64(count)
}

// most returns the largest number of fingerprints ordered from one branch.
func (o *keyOrders) most() (n int) {
	for b := 0; o != nil && b < len(o.fps); b++ {
		n = max(n, len(o.fps[b]))
	}
	return n
}

// attach adds the orders to a round.
func (o *keyOrders) attach(round *Round) {
	for b, fps := range o.fps {
		if len(fps) > 0 {
			round.Reads[b] = withKeys(round.Reads[b], fps, o.floors[b])
		}
	}
}

// withKeys adds an order for keys to a read, which may be nil.
func withKeys(read *Read, fps []item.Fingerprint, floor uint64) *Read {
	if read == nil {
		read = newRead(&wire.Ask{}, 0, 0)
	}
	read.AskForKeys(fps, floor)
	read.Down, read.Up = read.Down+float64(len(read.Ask.Keys.Under)), read.Up+float64(len(fps)*keyBytes)
	return read
}
