//go:build !linux

package offheap

// Discard does nothing on this system.
func Discard([]byte) {}

// UseHugePages does nothing on this system.
func UseHugePages([]byte) {}

func useSmallPages([]byte) {}
