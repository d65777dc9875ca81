package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages spares scattered reads of a large array most of their misses in
// the TLB. It leaves out the first pages, so that a small store stays small.
func useHugePages[T word](s []T) {
	const small = 8 << 20
	if size := cap(s) * int(unsafe.Sizeof(T(0))); size > small {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), size)[small:], unix.MADV_HUGEPAGE) // only advice
	}
}
