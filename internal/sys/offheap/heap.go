package offheap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime may clear an object that starts in a page that it has used, so each is small.
const pieceBytes = 16 << 20

// A Room is where Go's heap will grow: the addresses of pieces of pieceBytes, in the order in which it takes them.
type Room []uintptr

// GrowHeapInHugePages asks for huge pages wherever Go's heap grows next, by up to so many bytes. Call it while the heap is small.
//
// The runtime cannot be told so. But advice outlives the object that it was given for, and the heap
// reuses its lowest addresses first. The objects are never written, so they take no memory.
func GrowHeapInHugePages(bytes int) (room Room) {
	// The runtime cannot survive being refused so much address space.
	trial, err := unix.Mmap(-1, 0, bytes+bytes/4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return nil
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var pieces [][]byte
	for size := 0; size < bytes; size += pieceBytes {
		piece := make([]byte, pieceBytes)
		useHugePages(piece)
		pieces, room = append(pieces, piece), append(room, uintptr(unsafe.Pointer(&piece[0])))
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	return room
}

// TouchAhead keeps so many bytes beyond the heap's end in memory, until the room is used up or ctx ends. Before Linux 5.14 it does nothing.
//
// On a virtual machine the first write to a huge page can take 7 ms, a hundred times as long as the next. Without this it falls to whoever
// allocates, perhaps under a lock, and all others that allocate then wait for the same page. See journal 3750.
func (r Room) TouchAhead(ctx context.Context, bytes int) {
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for touched := 0; touched < len(r) && ctx.Err() == nil; {
		if touched*pieceBytes >= heapBytes()+bytes {
			select {
			case <-ctx.Done():
			case <-ticker.C:
			}
		} else if touch(r[touched], pieceBytes) {
			touched++
		} else {
			return
		}
	}
}

// heapBytes returns the memory that the heap holds, in use or not.
func heapBytes() (bytes int) {
	const heap = "/memory/classes/heap/"
	samples := []metrics.Sample{{Name: heap + "objects:bytes"}, {Name: heap + "unused:bytes"}, {Name: heap + "free:bytes"}, {Name: heap + "stacks:bytes"}}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += int(s.Value.Uint64())
	}
	return bytes
}
