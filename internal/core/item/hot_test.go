package item

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// skewed returns the id of one of so many keys, of which the n-th comes about 1/n as often as the first.
func skewed(r *rand.Rand, keys float64) uint64 {
	return rand.NewPCG(uint64(math.Pow(keys, r.Float64())), 7).Uint64()
}

func TestAMetersRoofsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	const counters = HotCounters + 1
	listed := 0
	for seed := range uint64(20) {
		r, m := rand.New(rand.NewPCG(seed, 1)), NewMeter(counters, 0)
		closed, open := map[uint64][counters]uint64{}, map[uint64][counters]uint64{}
		last, replaced := "", map[string]bool{}
		for seq := range uint64(200) {
			if r.IntN(40) == 0 && len(open) > 0 {
				m.Cut(seq)
				closed, open = open, map[uint64][counters]uint64{}
			}
			if r.IntN(20) == 0 {
				m.Fit(1 << r.IntN(20))
			}
			for range 1 + r.IntN(8) {
				id, c, increment := skewed(r, 300), r.IntN(counters), 1+r.Uint64N(1<<r.IntN(12))
				values := open[id]
				if seed%4 == 0 && r.IntN(200) == 0 {
					increment = MaxValue
				}
				values[c] = min(values[c]+increment, MaxValue)
				open[id] = values
				m.Add(id, c, increment)
			}
			roofs := m.Roofs()
			for i, step := range []map[uint64][counters]uint64{closed, open} {
				roof := roofs[1+i]
				for id, values := range step {
					for c, value := range values {
						if value > roof.Most[c].Ceiling() || c < HotCounters && value > roof.Hot[c].Of(id).Ceiling() {
							t.Fatalf("seed %d, batch %d: %x has had %d of counter %d under %+v", seed, seq, id, value, c, roof)
						}
					}
				}
				for _, hot := range roof.Hot {
					if listed += len(hot.Buckets); len(hot.Buckets) > 0 && !hot.Valid() {
						t.Fatalf("seed %d, batch %d: %+v is not valid", seed, seq, hot)
					}
				}
			}
			// A coordinator that has confirmed some roofs may hear of later ones out of turn.
			if now := fmt.Sprint(roofs); replaced[now] {
				t.Fatalf("seed %d, batch %d: %s has come back", seed, seq, now)
			} else if now != last {
				replaced[last], last = true, now
			}
		}
	}
	if listed == 0 {
		t.Error("no bucket was ever hot")
	}
}

func TestSteadyTrafficHasALowRestAndFewChanges(t *testing.T) {
	t.Parallel()
	r, m := rand.New(rand.NewPCG(1, 1)), NewMeter(1, 0)
	m.Fit(1 << 20)
	var last *Roof
	changes := 0
	for seq := range uint64(600) {
		if seq == 300 {
			m.Cut(seq)
			changes = 0
		}
		for range 1000 {
			m.Add(skewed(r, 1e6), 0, 1)
		}
		if open := &m.Roofs()[2]; open != last {
			last, changes = open, changes+1
		}
	}
	if rest, most := last.Hot[0].Rest.Ceiling(), last.Most[0].Ceiling(); 8*rest > most || !last.Hot[0].Valid() || changes > 7 {
		t.Errorf("after %d changes in a step, the roof is %+v", changes, last)
	}
}

// Every update of a store pays for this.
func BenchmarkMeter(b *testing.B) {
	r, m, ids := rand.New(rand.NewPCG(1, 1)), NewMeter(4, 0), make([]uint64, 1<<16)
	for i := range ids {
		ids[i] = skewed(r, 1e6)
	}
	m.Fit(1 << 20)
	for i := uint64(0); b.Loop(); i++ {
		m.Add(ids[i%(1<<16)], 0, 1)
		m.Add(ids[i%(1<<16)], 1, 20_000)
		if i%3000 == 0 {
			if i%(300*3000) == 0 {
				m.Cut(i)
			}
			m.Roofs()
		}
	}
}
