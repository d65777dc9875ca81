package workload

import "math"

// A stream is a SplitMix64 generator. Unlike those of math/rand it costs
// nothing to seed, and every counter of every branch seeds its own.
type stream uint64

// What a stream is for. Streams for different purposes are independent.
const (
	forWeight = iota + 1
	forTaste
	forLoad
	forLive
	forSize
	forKey
	forSurge
	forMiss
	forCache
)

func newStream(seed uint64, purpose int, of uint64) stream {
	return stream(mix(mix(mix(seed)+uint64(purpose)) + of))
}

// fork returns an independent stream for each n, and leaves s as it is.
func (s stream) fork(n uint64) stream { return stream(mix(uint64(s) ^ n)) }

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// skip returns the stream as it will be after so many draws.
func (s stream) skip(draws int) stream { return s + stream(draws)*0x9e3779b97f4a7c15 }

func (s *stream) next() uint64 {
	*s = s.skip(1)
	return mix(uint64(*s))
}

// float is uniform between 0 and 1, and is neither.
func (s *stream) float() float64 { return (float64(int64(s.next()>>12)) + .5) / (1 << 52) }

func (s *stream) intn(n int) int { return int(s.next() % uint64(n)) }

func normalQuantile(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }

// quantiles returns f at n evenly spaced quantiles of the standard normal, rising.
func quantiles(n int, f func(z float64) float64) []float32 {
	table := make([]float32, n)
	for i := range table {
		table[i] = float32(f(normalQuantile((float64(i) + .5) / float64(n))))
	}
	return table
}

var normals = quantiles(1<<12, func(z float64) float64 { return z })

func (s *stream) poisson(mean float64) uint64 {
	if mean > 12 {
		return uint64(max(0, int64(mean+math.Sqrt(mean)*float64(normals[s.next()>>52])+.5)))
	}
	n, p := 0, math.Exp(-mean)
	for u := s.float() - p; u > 0 && p > 0; u -= p {
		n++
		p *= mean / float64(n)
	}
	return uint64(n)
}
