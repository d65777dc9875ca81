// Package prefetch asks the processor for memory that will soon be used.
//
// A coordinator visits thousands of branches in turn, so each one's objects have left the cache by its next
// visit. Fetching them one after another takes several times as long as the work on them. Asking for the next
// branch's while working on this one's hides that wait.
//
// A prefetch is only a hint. It reads no value, so it needs no lock, and any pointer may be nil.
package prefetch

import "unsafe"

// most bounds what one call asks for. The processor follows a longer run by itself.
const most = 4 << 10

// Of asks for the whole of an object.
func Of[T any](p *T) { At(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for a slice's elements.
func Slice[T any](s []T) {
	At(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// At asks for so many bytes.
func At(p unsafe.Pointer, bytes uintptr) {
	if p != nil {
		lines(uintptr(p)&^63, uintptr(p)+min(bytes, most))
	}
}
