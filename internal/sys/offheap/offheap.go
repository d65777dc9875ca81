// Package offheap takes memory straight from the system, outside Go's heap. The collector neither counts
// nor scans it, so it must hold no pointers, and its owner must free it.
package offheap

import (
	"fmt"
	"unsafe"
)

// Make returns n zeros of a type that holds no pointers. Like make, it panics if there is no memory.
func Make[T any](n int) []T {
	size := max(n, 1) * int(unsafe.Sizeof(*new(T)))
	b, err := Allocate(size)
	if err != nil {
		panic(fmt.Sprintf("out of memory for %d bytes: %v", size, err))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), max(n, 1))[:n]
}

// MakeThin is Make for an array of which only scattered pages will be written. A huge page for each would waste memory.
func MakeThin[T any](n int) []T {
	s := Make[T](n)
	useSmallPages(bytesOf(s))
	return s
}

// Release gives back what Make returned, and leaves nil.
func Release[T any](s *[]T) {
	if cap(*s) > 0 {
		Free(bytesOf((*s)[:cap(*s)]))
	}
	*s = nil
}

// Extend is append for an array outside the heap.
func Extend[T any](s *[]T, more ...T) {
	if need := len(*s) + len(more); need > cap(*s) {
		larger := Make[T](max(4*need, 1<<24))[:len(*s)]
		copy(larger, *s)
		Release(s)
		*s = larger
	}
	*s = append(*s, more...)
}

// UseHugePages is for a large array that is read at random. It leaves out the first pages, so that
// an array of which little is used takes little memory.
func UseHugePages[T any](s []T) {
	const small = 8 << 20
	if whole := bytesOf(s[:cap(s)]); len(whole) > small {
		useHugePages(whole[small:])
	}
}

func bytesOf[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(*new(T))))
}
