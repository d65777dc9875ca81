package store

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// discard takes the pages that lie wholly within s out of memory.
func discard[T word](s []T) {
	start, page := unsafe.Pointer(unsafe.SliceData(s)), uintptr(os.Getpagesize())
	whole := unsafe.Slice((*byte)(start), len(s)*sizeOf[T]())
	whole = whole[min(int(-uintptr(start)%page), len(whole)):]
	_ = unix.Madvise(whole[:uintptr(len(whole))/page*page], unix.MADV_DONTNEED) // only advice
}

// useHugePages spares scattered reads of a large array most of their misses in
// the TLB. It leaves out the first pages, so that a small store stays small.
func useHugePages[T word](s []T) {
	const small = 8 << 20
	if size := cap(s) * sizeOf[T](); size > small {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), size)[small:], unix.MADV_HUGEPAGE) // only advice
	}
}
