//go:build onheap && linux

package offheap

// The race detector watches only Go's heap, so the tag onheap takes the memory from there. It is off by default, because
// the collector then counts gigabytes that are never written. Turn it on with -race, for a few tests at a time (bug 1405).

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// spare has what has been freed, by size. The runtime would write all of it before it handed it out again.
var spare = struct {
	sync.Mutex
	bySize map[int][][]byte
	// made has every array, free or not, by its start.
	made map[*byte][]byte
}{bySize: map[int][][]byte{}, made: map[*byte][]byte{}}

// inPages rounds a size up to whole pages, and to so many that the runtime starts the object at a page.
func inPages(size int) int {
	unit := max(64<<10, os.Getpagesize())
	return (size + unit - 1) / unit * unit
}

// Allocate returns size zero bytes, which start at a page.
func Allocate(size int) ([]byte, error) {
	spare.Lock()
	defer spare.Unlock()
	whole := inPages(size)
	if free := spare.bySize[whole]; len(free) > 0 {
		spare.bySize[whole] = free[1:]
		return free[0][:size], unix.Mprotect(free[0], unix.PROT_READ|unix.PROT_WRITE)
	}
	b := make([]byte, whole)
	spare.made[&b[0]] = b
	Discard(b)
	return b[:size], nil
}

// Free gives back the whole of what Allocate returned. Any later use of it faults.
func Free(b []byte) {
	spare.Lock()
	defer spare.Unlock()
	whole := spare.made[unsafe.SliceData(b)]
	if whole == nil { // it is a mapped file
		_ = unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b)))
		return
	}
	Discard(whole)
	_ = unix.Mprotect(whole, unix.PROT_NONE) // fails only for a bad address
	spare.bySize[len(whole)] = append(spare.bySize[len(whole)], whole)
}
