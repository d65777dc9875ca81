package offheap

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Discard takes the pages that lie wholly within b out of memory.
func Discard(b []byte) {
	start, page := uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(os.Getpagesize())
	b = b[min(int(-start%page), len(b)):]
	_ = unix.Madvise(b[:uintptr(len(b))/page*page], unix.MADV_DONTNEED) // only advice
}

// useHugePages spares scattered reads of b most of their misses in the TLB.
func useHugePages(b []byte) {
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE) // only advice
}

func useSmallPages(b []byte) {
	_ = unix.Madvise(b, unix.MADV_NOHUGEPAGE) // only advice
}
