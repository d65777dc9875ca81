package offheap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// GrowHeapInHugePages asks for huge pages wherever Go's heap grows next, by up to so many bytes. Call it while the heap is small.
//
// The runtime cannot be told so. But advice outlives the object that it was given for, and the heap
// reuses its lowest addresses first. The objects are never written, so they take no memory.
func GrowHeapInHugePages(bytes int) {
	// The runtime cannot survive being refused so much address space.
	trial, err := unix.Mmap(-1, 0, bytes+bytes/4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// The runtime may clear an object that starts in a page that it has used, so each is small.
	const piece = 16 << 20
	var pieces [][]byte
	for size := 0; size < bytes; size += piece {
		pieces = append(pieces, make([]byte, piece))
		useHugePages(pieces[len(pieces)-1])
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
