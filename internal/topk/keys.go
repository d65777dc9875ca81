package topk

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// unpagedKeys is the most keys, of up to 2 KB, that a branch is asked for in one message.
	unpagedKeys = 4000
	// fairKeys is how many keys a branch is asked for while other holders are spared.
	fairKeys = 16
	// spreadKeys is how many survivors' keys one branch may be asked for before another way is looked for.
	spreadKeys = 500
	// keyOverhead is a key's framing and its value.
	keyOverhead = 6
)

// key returns an item's key, or "" if it is unknown.
func (p *Adaptive) key(id item.ID) string { return cmp.Or(p.keys[id], p.Memory.keys[id]) }

// learn keeps those of a reply's keys that were asked for by id. A key proves itself by its hash.
func (p *Adaptive) learn(keys map[item.ID]string) {
	if len(keys) == 0 {
		return
	}
	p.keysMu.Lock()
	defer p.keysMu.Unlock()
	for id, key := range keys {
		if _, wanted := p.keys[id]; wanted {
			p.keys[id] = key
		}
	}
}

// checkKeys fails if one page of branch b's reply lacks a key without which the proof might not close.
func (p *Adaptive) checkKeys(b int, more bool, entries []entry, keys map[item.ID]string) error {
	part, ask := &p.parts[b], p.branches[b].ask.Keys
	if ask == nil {
		return nil
	}
	for _, e := range entries {
		if _, keyed := slices.BinarySearch(part.keyed, e.id.Fingerprint(p.Bits)); keyed && e.value > ask.Above && keys[e.id] == "" {
			return errKeyWithheld
		}
	}
	part.owedKeys = slices.DeleteFunc(part.owedKeys, func(id item.ID) bool { return keys[id] != "" })
	if !more && len(part.owedKeys) > 0 {
		return errKeyWithheld
	}
	return nil
}

// keyOrders decides which branches send which keys in one round. Keys are long,
// so each is fetched from as few branches as is safe, and from fast links.
type keyOrders struct {
	*Adaptive
	// fastest is the present branches, by how soon they could send some keys.
	fastest []int
	// Branch b sends the key of each item under one of fps[b] that is above floors[b].
	fps    [][]item.Fingerprint
	floors []uint64
	// held[b] are the items among those that branch b is known to hold.
	held map[int][]item.ID
}

func (p *Adaptive) newKeyOrders() *keyOrders {
	o := &keyOrders{Adaptive: p, held: map[int][]item.ID{}, fps: make([][]item.Fingerprint, len(p.branches)), floors: make([]uint64, len(p.branches))}
	seconds := make([]float64, len(p.branches))
	for b := range p.branches {
		if br := &p.branches[b]; !br.Absent {
			o.fastest, o.floors[b], seconds[b] = append(o.fastest, b), math.MaxUint64, br.Link.seconds(0, 100*keyBytes)
		}
	}
	slices.SortStableFunc(o.fastest, func(a, b int) int { return cmp.Compare(seconds[a], seconds[b]) })
	return o
}

func (o *keyOrders) order(b int, fp item.Fingerprint, above uint64) {
	o.fps[b], o.floors[b] = append(o.fps[b], fp), min(o.floors[b], above)
}

// fromHolders orders each unknown key from one branch that is known to hold its item, and at most limit from any.
func (o *keyOrders) fromHolders(ids []item.ID, limit int) {
	wanted := slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool { return o.key(id) != "" })
	slices.SortFunc(wanted, item.ID.Compare)
	for _, limit := range []int{fairKeys, limit} {
		for _, b := range o.fastest {
			r, leaders, i, j := o.branches[b].report, o.parts[b].leaders, 0, 0
			wanted = slices.DeleteFunc(wanted, func(id item.ID) bool {
				var value uint64
				for ; i < len(r.roll.ids) && r.roll.ids[i].Compare(id) <= 0; i++ {
					if r.roll.ids[i] == id {
						value = r.values[i]
					}
				}
				for ; j < len(leaders) && leaders[j].id.Compare(id) <= 0; j++ {
					if leaders[j].id == id {
						value = leaders[j].value
					}
				}
				if value == 0 || len(o.fps[b]) >= limit {
					return false
				}
				o.keys[id], o.held[b] = "", append(o.held[b], id)
				o.order(b, id.Fingerprint(o.Bits), value-1)
				return true
			})
		}
	}
}

// fromListers orders the unknown keys of the tallies that reach τ.
func (o *keyOrders) fromListers() {
	rank := slices.Repeat([]int{len(o.branches)}, len(o.branches))
	for i, b := range o.fastest {
		rank[b] = i
	}
	for _, t := range o.tallies {
		if t.value < o.tau || t.key != "" || o.key(t.id) != "" {
			continue
		}
		b := slices.MinFunc(t.holders, func(a, b uint16) int { return cmp.Compare(rank[a], rank[b]) })
		if !o.branches[b].Absent {
			o.keys[t.id], o.held[int(b)] = "", append(o.held[int(b)], t.id)
			o.order(int(b), t.id.Fingerprint(o.Bits), 0)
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
func (o *keyOrders) forSurvivors(survivors []peak, slack uint64, spread bool) {
	survivors = slices.SortedFunc(slices.Values(survivors), func(a, b peak) int { return cmp.Compare(a.fp, b.fp) })
	var mu sync.Mutex
	var wg sync.WaitGroup
	// Each survivor is looked up at up to every branch, so the work is shared out.
	done := 0
	for left := range slices.Chunk(survivors, len(survivors)/16+16) {
		turns := o.fastest
		if spread {
			turns = o.fastestFrom(float64(done) / float64(len(survivors)))
		}
		done += len(left)
		wg.Go(func() {
			for _, b := range turns {
				c, kept := o.branches[b].report.cover, left[:0]
				for _, s := range left {
					if excess := c.excess(s.fp); excess > 0 {
						s.excess -= excess
						mu.Lock()
						o.order(b, s.fp, c.threshold)
						mu.Unlock()
					}
					if s.excess >= max(1, slack) {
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
	for _, b := range o.fastest {
		skip += part * o.branches[b].Link.Up
	}
	first := 0
	for ; first < len(o.fastest) && skip >= o.branches[o.fastest[first]].Link.Up; first++ {
		skip -= o.branches[o.fastest[first]].Link.Up
	}
	return slices.Concat(o.fastest[first:], o.fastest[:first])
}

// survivorKeys orders the keys under survivors in whichever way ends sooner.
func (p *Adaptive) survivorKeys(survivors []peak, slack uint64) *keyOrders {
	keys := p.newKeyOrders()
	if keys.forSurvivors(survivors, slack, false); keys.most() <= spreadKeys {
		return keys
	}
	spread := p.newKeyOrders()
	spread.forSurvivors(survivors, slack, true)
	if p.slowest(p.openingCost(len(survivors), spread)) < p.slowest(p.openingCost(len(survivors), keys)) {
		return spread
	}
	return keys
}

// keySize estimates a key on the wire by those that this question has seen.
func (p *Adaptive) keySize() float64 {
	sum, count := keyBytes, 1
	for _, keys := range []map[item.ID]string{p.keys, p.Memory.keys} {
		for _, key := range keys {
			if key != "" {
				sum, count = sum+len(key)+keyOverhead, count+1
			}
		}
	}
	return float64(sum) / float64(count)
}

// most returns the largest number of fingerprints ordered from one branch.
func (o *keyOrders) most() (n int) {
	for _, fps := range o.fps {
		n = max(n, len(fps))
	}
	return n
}

// attach adds the orders to a round.
func (o *keyOrders) attach(round *Round) {
	for b, fps := range o.fps {
		if len(fps) > 0 {
			round.Asks[b] = cmp.Or(round.Asks[b], &wire.Ask{})
			round.Asks[b].Keys = &wire.KeysAsk{Under: packFingerprints(fps), Above: o.floors[b]}
			o.parts[b].owedKeys, o.parts[b].keyed = o.held[b], fps
		}
	}
}
