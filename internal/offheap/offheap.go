// Package offheap takes memory straight from the system, outside Go's heap. The collector neither counts
// nor scans it, so it must hold no pointers, and its owner must free it.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Allocate returns size zero bytes, which start at a page. A page costs nothing until it is first written.
func Allocate(size int) ([]byte, error) {
	p, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*byte)(p), size), nil
}

// Free gives back the whole of what Allocate returned.
func Free(b []byte) {
	_ = unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) // fails only for a bad address
}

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
