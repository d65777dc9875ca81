package report

// Items that have had many requests get many more, and an item's bytes rise with its requests. So a
// branch may give a counter a gain: each name's increment is then predicted as the gain times its
// basis, which for the ranked counter is its old value, and for another the ranked one's increment.
// Where that comes to a quarter or more, only the error travels, in about half the bits of the
// prediction and with no position. That is slower to write and to read, so it is only for slow links.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// Only predictions from leastPredicted up to mostPredicted count.
	leastPredicted, mostPredicted = 0.25, 1 << 46
	// A gain is the first gainBits of a float32, and a noise takes noiseBits.
	gainBits, noiseBits = 18, 7
	// With evenNoise the errors are as large as chance makes them. Each step up or down is half a bit.
	evenNoise = 48
	// A counter is predicted only if that saves over leastSaved bytes.
	leastSaved = 16
)

// A predictor is how one counter's increments are predicted.
type predictor struct {
	gain  float64
	noise int
	// units is nil unless the increments count in those. A name without one then has no prediction.
	units []uint64
}

// A prediction is of the increment in a slot, in its unit.
type prediction struct {
	slot  int
	steps int64
}

// predictions returns those of the slots that have one. They last until the next call.
func (p *predictor) predictions(w *workspace, basis []float64) []prediction {
	w.predicted = slices.Grow(w.predicted[:0], len(basis))
	all, n := w.predicted[:len(basis)], uint64(0)
	// Which slots have one cannot be foreseen, so the loop takes no branch on that.
	for slot, b := range basis {
		expected := float64(b * p.gain) // the conversion keeps a processor from fusing it with a sum
		size := math.Abs(expected)
		all[n] = prediction{slot, int64(expected + math.Copysign(0.5, expected))}
		n += oneIf(size >= leastPredicted) & oneIf(size <= mostPredicted) & oneIf(p.unit(slot) > 0)
	}
	return all[:n]
}

func (p *predictor) unit(slot int) int64 {
	if p.units == nil {
		return 1
	}
	return int64(p.units[slot])
}

// order returns that of the code for a prediction's error.
func (p *predictor) order(steps int64) int {
	return min(max(bits.Len64(uint64(max(steps, -steps)))+p.noise-evenNoise, 0)/2, 48)
}

// foldError gives the errors 0, 1, -1, 2 and so on the numbers from 0 up.
func foldError(by int64) uint64 { return uint64(-by<<1 ^ -by>>63) }

func unfoldError(n uint64) int64 { return -(int64(n>>1) ^ -int64(n&1)) }

// basis returns now less old for each slot, in units unless those are nil. Old may be nil.
func (w *workspace) basis(old, now, units []uint64) []float64 {
	w.floats = slices.Grow(w.floats[:0], len(now))[:len(now)]
	for slot, value := range now {
		if old != nil {
			value -= old[slot]
		}
		w.floats[slot] = float64(int64(value))
	}
	for slot, unit := range units {
		w.floats[slot] *= float64(int64(min(unit, 1))) / float64(int64(max(unit, 1)))
	}
	return w.floats
}

// rankedBasis is that of the ranked counter. Rough names, which seldom change, have none.
func (d *draft) rankedBasis(old, units []uint64, rough bool) []float64 {
	basis := d.basis(nil, old, units)
	for slot := 0; rough && slot < len(basis); slot++ {
		basis[slot] *= float64(int64(oneIf(!d.mayBeRough(slot))))
	}
	return basis
}

// unitsOf returns the draft's units if most of a counter's increments that have one are multiples, and else nil.
func (d *draft) unitsOf(old, now []uint64) []uint64 {
	lead := 0
	for slot, unit := range d.encoding.units {
		switch step := int64(now[slot] - old[slot]); {
		case step == 0 || unit == 0:
		case step%int64(unit) == 0:
			lead++
		default:
			lead--
		}
	}
	if lead <= 0 {
		return nil
	}
	return d.encoding.units
}

// fit returns the predictor that suits some increments. A few that have surged do not count.
func fit(basis []float64, old, now, units []uint64) *predictor {
	p := &predictor{units: units}
	for pass := range 3 {
		var steps, bases float64
		for slot, b := range basis {
			if b == 0 || units != nil && units[slot] == 0 {
				continue
			}
			step := float64(int64(now[slot] - old[slot]))
			if units != nil {
				step /= float64(units[slot])
			}
			if pass == 0 || math.Abs(step) <= 4*math.Abs(b*p.gain)+4 {
				steps, bases = steps+math.Copysign(1, b)*step, bases+math.Abs(b)
			}
		}
		p.gain = steps / max(bases, 1)
	}
	// Half of the last bit that is kept rounds the rest.
	p.gain = gainOf((uint64(math.Float32bits(float32(p.gain))) + 1<<(31-gainBits)) >> (32 - gainBits))
	return p
}

func gainOf(told uint64) float64 {
	return float64(math.Float32frombits(uint32(told) << (32 - gainBits)))
}

// A miss is a prediction, and its error as it travels.
type miss struct {
	steps int64
	by    uint64
}

// misses returns those of some increments, and the values that they lead to. Those lack only what is less than a unit.
func (p *predictor) misses(w *workspace, basis []float64, old, now []uint64) (all []miss, reached []uint64) {
	reached = w.clone(old)
	predictions := p.predictions(w, basis)
	all = make([]miss, len(predictions))
	for i, predicted := range predictions {
		// An error that no code holds is left to the plain increments.
		slot, unit := predicted.slot, p.unit(predicted.slot)
		taken := min(max(int64(now[slot]-old[slot])/unit, -mostPredicted), mostPredicted)
		all[i], reached[slot] = miss{predicted.steps, foldError(taken - predicted.steps)}, old[slot]+uint64(taken*unit)
	}
	return all, reached
}

// tune chooses the noise that makes some misses shortest, and returns their bits.
func (p *predictor) tune(misses []miss) (least int) {
	usual := 0
	for _, m := range misses {
		usual += 2*bits.Len64(m.by) - bits.Len64(uint64(max(m.steps, -m.steps)))
	}
	usual = evenNoise + usual/max(len(misses), 1)
	best, least := 0, math.MaxInt
	for _, noise := range []int{0, usual - 2, usual - 1, usual, usual + 1} {
		p.noise = min(max(noise, 0), 1<<noiseBits-1)
		length := 0
		for _, m := range misses {
			length += wire.CodeBits(m.by, p.order(m.steps))
		}
		if length < least {
			best, least = p.noise, length
		}
	}
	p.noise = best
	return least
}

// predict returns the predictions that shorten the way from some old columns to the draft's, and moves the old ones on by them.
func (d *draft) predict(old *columns, counters item.CounterSet, rough bool) []byte {
	var out wire.CodeWriter
	used, first, units := false, old.values, d.unitsOf(old.values, d.values)
	out.Bits(oneIf(units != nil), 1)
	write := func(basis []float64, old *[]uint64, now []uint64) {
		if plain := d.plainBytes(*old, now); plain > leastSaved {
			p := fit(basis, *old, now, d.unitsOf(*old, now))
			misses, reached := p.misses(d.workspace, basis, *old, now)
			if (p.tune(misses)+gainBits+noiseBits)/8+3+d.plainBytes(reached, now) < plain-leastSaved {
				out.Bits(1|oneIf(p.units != nil)<<1|uint64(p.noise)<<2|uint64(math.Float32bits(float32(p.gain)))>>(32-gainBits)<<(2+noiseBits), 2+noiseBits+gainBits)
				for _, m := range misses {
					out.Code(m.by, p.order(m.steps))
				}
				*old, used = reached, true
				return
			}
		}
		out.Bits(0, 1)
	}
	write(d.rankedBasis(first, units, rough), &old.values, d.values)
	for _, counter := range counters.All() {
		write(d.basis(first, d.values, units), &old.also[counter], d.also[counter])
	}
	if !used {
		return nil
	}
	return out.Bytes()
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// readUnits reads whether some numbers count in the draft's units, and returns those if they do.
func (d *draft) readUnits(in *wire.CodeReader) []uint64 {
	if in.Bits(1) == 0 {
		return nil
	}
	return d.encoding.units
}

// addPredicted reads one counter's part of what predict made, and adds it to some values.
func (d *draft) addPredicted(in *wire.CodeReader, values []uint64, basis func() []float64) {
	if in.Bits(1) == 0 {
		return
	}
	p := predictor{units: d.readUnits(in), noise: int(in.Bits(noiseBits)), gain: gainOf(in.Bits(gainBits))}
	predictions := p.predictions(d.workspace, basis())
	codes := d.room(len(predictions))
	for i, predicted := range predictions {
		codes[i] = uint64(p.order(predicted.steps))
	}
	in.Codes(codes)
	for i, predicted := range predictions {
		steps := predicted.steps + unfoldError(codes[i])
		values[predicted.slot] = (values[predicted.slot] + uint64(steps*p.unit(predicted.slot))) & item.MaxValue
	}
}
