//go:build amd64 || arm64

package prefetch

// lines asks for the cache line at from, and for each that follows it and begins before to.
func lines(from, to uintptr)
