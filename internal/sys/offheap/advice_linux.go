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

// touch has the kernel give memory to some addresses, as a write would, and reports whether it could. It changes no byte.
func touch(start, bytes uintptr) bool {
	// No other thread can map memory during a call, so each is for one huge page.
	const step = 2 << 20
	for at := start; at < start+bytes; at += step {
		if _, _, err := unix.Syscall(unix.SYS_MADVISE, at, min(step, start+bytes-at), unix.MADV_POPULATE_WRITE); err != 0 {
			return false
		}
	}
	return true
}
