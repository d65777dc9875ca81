//go:build !linux

package uptime

// Now returns the uptime.
func Now() Reading { return ofProcess() }
