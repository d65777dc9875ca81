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

// gains has what each key has had in a step, by its hash.
type gains map[uint64][TieredCounters + 1]uint64

// refute returns the first claim of a roof that its step and the one before refute, or nil.
func refute(roof Roof, before, step gains) error {
	for id, values := range step {
		for c, value := range values {
			most := roof.Most[c]
			if c < TieredCounters {
				had := before[id][c]
				for _, atMost := range []uint64{had, had + 1, 2 * had, 5 * had, 100 * had} {
					most = min(most, roof.Tiers[c].After(atMost))
				}
			}
			if value > most.Ceiling() {
				return fmt.Errorf("in counter %d, %x had %v and has gained %d", c, id, before[id], value)
			}
		}
	}
	return nil
}

func TestAMetersRoofsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	lowered := 0
	for seed := range uint64(40) {
		r, m := rand.New(rand.NewPCG(seed, 1)), NewMeter(TieredCounters+1, 0)
		steps, starts, drift := []gains{nil, nil, {}}, []uint64{0, 0, 0}, uint64(0)
		last, replaced := "", map[string]bool{}
		for seq := range uint64(200) {
			if r.IntN(30) == 0 {
				m.Cut(seq)
				if seq > starts[2] {
					steps, starts = append(steps[1:], gains{}), append(starts[1:], seq)
				}
			}
			if r.IntN(20) == 0 {
				m.Fit(1 << r.IntN(20))
			}
			if r.IntN(100) == 0 { // other keys become hot, in the same buckets
				drift = r.Uint64N(2) << 63
			}
			for range 1 + r.IntN(12) {
				id, c, increment := skewed(r, 300)^drift, r.IntN(TieredCounters+1), 1+r.Uint64N(1<<r.IntN(1+int(seed%12)))
				if seed%5 == 0 && r.IntN(400) == 0 {
					increment = MaxValue
				}
				values := steps[2][id]
				values[c] = min(values[c]+increment, MaxValue)
				steps[2][id] = values
				m.Add(id, c, increment)
			}
			roofs := m.Roofs()
			for i := 1; i <= 2; i++ {
				roof := roofs[i]
				if err := refute(roof, steps[i-1], steps[i]); err != nil || roof.SinceSeq != starts[i] || roof.Earlier != starts[i]-starts[i-1] {
					t.Fatalf("seed %d, batch %d, steps after %v: %v: %+v", seed, seq, starts, err, roof)
				}
				if roof.Tiers[0].After(0) < roof.Most[0] {
					lowered++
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
	if lowered < 1000 {
		t.Errorf("only %d roofs had a lower tier", lowered)
	}
}

func TestSteadyTrafficHasLowTiersAndFewChanges(t *testing.T) {
	t.Parallel()
	r, m := rand.New(rand.NewPCG(1, 1)), NewMeter(1, 0)
	m.Fit(1 << 20)
	var last *Roof
	changes := 0
	for seq := range uint64(900) {
		if seq%300 == 0 {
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
	most := last.Most[0].Ceiling()
	if cool := last.Tiers[0].After(most / 100).Ceiling(); 16*cool > most || changes > 7 {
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
