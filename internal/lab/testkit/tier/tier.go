// Package tier keeps slow tests out of a plain `go test ./...`.
//
// The quick tier starts no process and never sleeps on the real clock. The build tag e2e adds all
// other tests. A file of such tests has that tag; one among quick tests calls Slow.
package tier

import "testing"

// Slow skips t in the quick tier.
func Slow(t testing.TB) {
	t.Helper()
	if !full {
		t.Skip("too slow for the quick tier: run it with -tags e2e")
	}
}

// Size picks a number of seeds or of items for the tier that is running.
func Size[T any](quick, all T) T {
	if full {
		return all
	}
	return quick
}
