package workload

import (
	"math"
	"sync/atomic"
)

const tailBlock = 1 << 12

// zipf is the popularity of a pool's ranks, from 0. Rank r has the integral
// of x^-skew from r + 0.5 to r + 1.5, except that the first ranks, the crowd,
// are all as popular as the one that follows them. Being an integral, the sum of
// the first n ranks has a closed form and so has its inverse: a draw needs no table.
type zipf struct {
	skew  float64
	crowd int
	// level is the popularity of each of the crowd, and start the integral where the crowd ends.
	level, start float64
	// power is 1/(1-skew) if that is a small whole number, and otherwise 0.
	power int
	// head holds the popularity of the first ranks.
	head []float32
	// tail holds that of the next ones. Each block of it is worked out when it is first needed.
	tail []atomic.Pointer[[tailBlock]float64]
}

func newZipf(skew float64, crowd, ranks int) *zipf {
	z := &zipf{skew: skew, crowd: crowd, head: make([]float32, min(ranks, 1<<17))}
	z.tail = make([]atomic.Pointer[[tailBlock]float64], ranks/tailBlock)
	if p := math.Round(1 / (1 - skew)); 1 <= p && p <= 10 && math.Abs(p*(1-skew)-1) < 1e-14 {
		z.power = int(p)
	}
	z.start = z.integral(float64(crowd) + .5)
	z.level = z.integral(float64(crowd)+1.5) - z.start
	for rank := range z.head {
		z.head[rank] = float32(z.mass(rank+1) - z.mass(rank))
	}
	return z
}

// integral is an antiderivative of x^-skew.
func (z *zipf) integral(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Pow(x, 1-z.skew) / (1 - z.skew)
}

// mass is the popularity of the first n ranks together.
func (z *zipf) mass(n int) float64 {
	if n <= z.crowd {
		return float64(n) * z.level
	}
	return float64(z.crowd)*z.level + z.integral(float64(n)+.5) - z.start
}

// rankAt is the inverse of mass.
func (z *zipf) rankAt(mass float64) int {
	beyond := mass - float64(z.crowd)*z.level
	if beyond < 0 {
		return int(mass / z.level)
	}
	log := beyond + z.start
	// Most of the time that traffic takes to draw would otherwise go to the logarithm and the exponential.
	if z.power > 0 {
		x, root := 1.0, log*(1-z.skew)
		for range z.power {
			x *= root
		}
		return int(x - .5)
	}
	if z.skew != 1 {
		log = math.Log(log*(1-z.skew)) / (1 - z.skew)
	}
	return int(math.Exp(log) - .5)
}

func (z *zipf) popularity(rank int) float64 {
	if rank < len(z.head) {
		return float64(z.head[rank])
	}
	if rank/tailBlock >= len(z.tail) {
		return z.tailAt(rank)
	}
	block := z.tail[rank/tailBlock].Load()
	if block == nil {
		block = new([tailBlock]float64)
		for i := range block {
			block[i] = z.tailAt(rank - rank%tailBlock + i)
		}
		z.tail[rank/tailBlock].Store(block)
	}
	return block[rank%tailBlock]
}

func (z *zipf) tailAt(rank int) float64 {
	return math.Exp(-z.skew * math.Log(float64(max(rank, z.crowd)+1)))
}
