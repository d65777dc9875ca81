//go:build !(onheap && linux)

package offheap

import (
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
