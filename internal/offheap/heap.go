package offheap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// GrowHeapInHugePages asks for huge pages wherever Go's heap grows next, up to so many bytes. Call it at the start of a process.
//
// The runtime cannot be told so. But advice outlives the object that it was given for, and the heap
// reuses its lowest addresses first. The objects are never written, so they take no memory.
func GrowHeapInHugePages(bytes int) {
	// The first part is left out, so that a small heap stays small. The runtime's own tables grow with the last.
	const small, most = 64 << 20, 16 << 30
	bytes = int(min(int64(bytes), most))
	// The runtime cannot survive being refused so much address space.
	trial, err := unix.Mmap(-1, 0, bytes+bytes/4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil || bytes <= small {
		return
	}
	UseHugePages(make([]byte, bytes)[small:])
	debug.FreeOSMemory()
}
