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
	useSmallPages(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), n*int(unsafe.Sizeof(s[0]))))
	return s
}

// Release gives back what Make returned, and leaves nil.
func Release[T any](s *[]T) {
	if cap(*s) > 0 {
		Free(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*s))), cap(*s)*int(unsafe.Sizeof(*new(T)))))
	}
	*s = nil
}
