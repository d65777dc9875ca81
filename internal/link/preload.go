package link

import (
	"reflect"
	"unsafe"
)

// Thousands of connections take turns, so each has left the processor's caches by the time of its next packet. The protocol
// would then wait for one cache line after another. A loop that reads them all first lets the processor fetch them together.

// A footprint is the memory of some of a connection's structs.
type footprint [3][]byte

// footprintOf takes pointers, and ignores anything else.
func footprintOf(pointers [3]any) (f footprint) {
	for i, p := range pointers {
		if v := reflect.ValueOf(p); v.Kind() == reflect.Pointer {
			f[i] = unsafe.Slice((*byte)(v.UnsafePointer()), v.Type().Elem().Size())
		}
	}
	return f
}

// preload needs no lock, since its result means nothing. That is returned only so that the compiler keeps the reads.
//
//go:norace
//go:noinline
func (f *footprint) preload() (sum byte) {
	const cacheLine = 64
	for _, bytes := range f {
		for i := 0; i < len(bytes); i += cacheLine {
			sum += bytes[i]
		}
	}
	return sum
}
