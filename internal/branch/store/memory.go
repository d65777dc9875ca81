package store

import (
	"unsafe"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/offheap"
)

// The large arrays live outside Go's heap. Inside it they would let as much
// garbage pile up as they are large, and would not go back to the system when
// freed. The price is that each has an owner that frees it, under Store.mu.

// A word is a type that may be kept outside the heap. It must hold no pointers, since the collector would not see
// them.
type word interface {
	uint8 | uint16 | uint32 | uint64 | item.ID | directory | slotValue
}

func sizeOf[T word]() int { return int(unsafe.Sizeof(*new(T))) }

// memoryOf returns the bytes that s occupies.
func memoryOf[T word](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*sizeOf[T]())
}

// allocate returns n zeros. A page costs nothing until it is first written, so
// an array that grows is allocated at its largest and never moves.
func allocate[T word](n int) []T { return offheap.Make[T](n) }

// free gives back what allocate returned.
func free[T word](s *[]T) { offheap.Release(s) }

// discard takes the pages that lie wholly within s out of memory.
func discard[T word](s []T) { offheap.Discard(memoryOf(s)) }

// largeBytes is the size from which a batch, and all that is made from it, leaves the heap.
const largeBytes = 1 << 20

func isLarge[T word](n int) bool { return n*sizeOf[T]() > largeBytes }

// scratch returns n zeros, from the heap if they are few. The capacity says which.
func scratch[T word](n int) []T {
	if isLarge[T](n) {
		return allocate[T](n)
	}
	return make([]T, n)
}

// freeScratch gives back what scratch returned.
func freeScratch[T word](s *[]T) {
	if isLarge[T](cap(*s)) {
		free(s)
	}
	*s = nil
}

// consume gives back the pages of an array that is read once from start to end, so
// that it shrinks as fast as what is made from it grows. Held is the part not yet
// given back, and its last unread words are kept. The rest may turn to zeros.
func consume[T word](held *[]T, unread int) {
	if read := len(*held) - unread; isLarge[T](read) {
		discard((*held)[:read])
		*held = (*held)[read:]
	}
}
