package report

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// travel sends the increments between two states of some counters, and checks that they arrive.
func travel(t *testing.T, e *slotEncoding, old, now [][]uint64) *wire.Difference {
	t.Helper()
	counters := item.CounterSet(1<<len(now) - 2)
	drafted := func(lists [][]uint64) *draft {
		d := &draft{workspace: newWorkspace(), encoding: e, mayPredict: true, columns: columns{also: make(proof.Columns, len(lists))}}
		t.Cleanup(d.release)
		d.values = d.clone(lists[0])
		for _, counter := range counters.All() {
			d.also[counter] = d.clone(lists[counter])
		}
		return d
	}
	told, arrived := &wire.Difference{}, drafted(old)
	drafted(now).packIncrements(told, drafted(old).columns, counters)
	if err := arrived.increment(told, counters); err != nil {
		t.Fatal(err)
	}
	arrived.also[0] = arrived.values
	for counter, list := range now {
		for slot, want := range list {
			if got := arrived.also[counter][slot]; got != want {
				t.Fatalf("counter %d of slot %d goes from %d to %d, and arrives as %d", counter, slot, old[counter][slot], want, got)
			}
		}
	}
	return told
}

// byChance returns about a Poisson number.
func byChance(r *rand.Rand, mean float64) uint64 {
	return uint64(max(0, mean+math.Sqrt(mean)*r.NormFloat64()+0.5))
}

// The names have requests and bytes, and every other is unknown at the branch.
func TestPredictedIncrementsAreNearTheirEntropy(t *testing.T) {
	t.Parallel()
	const names = 2000
	for name, c := range map[string]struct {
		growth float64
		// One name in surging gains far more than the others. All may take so many bits for each name that is held.
		surging int
		bits    float64
	}{"slow growth": {1e-3, 1e9, 5}, "fast growth": {0.05, 1e9, 8}, "a window that moves": {-0.05, 1e9, 8}, "surges": {1e-3, 100, 6}} {
		r, sizes := rand.New(rand.NewPCG(1, 2)), make([]uint64, names)
		old, now := [][]uint64{make([]uint64, names), make([]uint64, names)}, [][]uint64{make([]uint64, names), make([]uint64, names)}
		for slot := 0; slot < names; slot += 2 {
			sizes[slot], old[0][slot] = 1e5+r.Uint64N(1e6), uint64(1e6/math.Pow(float64(1+r.IntN(names)), 0.8))
			step := byChance(r, float64(old[0][slot])*math.Abs(c.growth))
			if r.IntN(c.surging) == 0 {
				step += 10_000
			}
			now[0][slot] = old[0][slot] + step*uint64(int64(math.Copysign(1, c.growth)))
			old[1][slot], now[1][slot] = old[0][slot]*sizes[slot], now[0][slot]*sizes[slot]
		}
		for _, ranked := range []int{0, 1} {
			told := travel(t, newSlotEncoding(sizes, nil, nil), [][]uint64{old[ranked], old[1-ranked]}, [][]uint64{now[ranked], now[1-ranked]})
			if bits := float64(8*valueBytes(told)) / (names / 2); bits > c.bits {
				t.Errorf("%s, by counter %d: both counters take %.1f bits a name", name, ranked, bits)
			}
		}
	}
}

func TestAnyIncrementsArrive(t *testing.T) {
	t.Parallel()
	predicted := 0
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		n, widest, growth := pick(r, 0, 1, 30, 100), pick(r, 4, 20, 51), pick(r, -1, -.1, 0, .01, 1, 1e6)
		units, old, now := make([]uint64, n), make([][]uint64, 3), make([][]uint64, 3)
		for slot := range n {
			units[slot] = pick[uint64](r, 0, 1, 3, 1000, item.MaxValue)
			basis := r.Uint64N(1 << r.IntN(widest))
			for counter := range old {
				unit := pick(r, max(units[slot], 1), max(units[slot], 1), max(units[slot], 1), 1)
				value := pick(r, uint64(min(float64(basis)*(1+growth), 1e15))*unit, uint64(min(float64(basis)*(1+growth), 1e15))*unit+r.Uint64N(3))
				if r.IntN(50) == 0 {
					value = pick[uint64](r, 0, item.MaxValue)
				}
				old[counter], now[counter] = append(old[counter], basis*unit&item.MaxValue), append(now[counter], value&item.MaxValue)
			}
		}
		predicted += min(len(travel(t, pick(r, plain, newSlotEncoding(units, nil, nil)), old, now).Predicted), 1)
	}
	if predicted < 100 {
		t.Errorf("only %d differences had predictions", predicted)
	}
}

// A rogue may send any gain and any errors.
func TestAnyPredictionsGiveValuesOnTheScaleOrAnError(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		told := &wire.Difference{Also: make([][]byte, 1), Rough: r.IntN(2) == 0}
		for range 1 + r.IntN(30) {
			told.Predicted = append(told.Predicted, byte(r.Uint32()))
		}
		d := &draft{workspace: newWorkspace(), encoding: pick(r, plain, newSlotEncoding([]uint64{0, 5, item.MaxValue}, []uint64{1, 0, 1}, nil)), exactFrom: 1}
		d.columns = columns{[]uint64{1, 1e6, item.MaxValue}, proof.Columns{nil, {0, 7, 9}}}
		if d.increment(told, 1<<1) != nil {
			refused++
		} else if all := d.values[0] | d.values[1] | d.values[2] | d.also[1][0] | d.also[1][1] | d.also[1][2]; all > item.MaxValue {
			t.Fatalf("seed %d: got %v", seed, d.columns)
		}
		d.release()
	}
	if refused == 0 {
		t.Error("none went past its end")
	}
}
