// Package anonymous names the producers under which batches without one are counted,
// and says when such a name is forgotten.
//
// Each run of a branch has a name of its own, so no later batch can stand in for a lost one.
// A name also has a serial number, which the branch raises at most once for each time that it
// meets a coordinator. Branches and marks keep only the names of the newest serials, and so do
// not grow with restarts. That hides no loss: before a disk that lacks some batches can pass the
// serial of their name by Kept, it must have shown itself to a coordinator about as many times.
// A branch that is told of lost batches goes on from their serial, so the disk that has them is not far past it either.
package anonymous

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
)

const (
	// Prefix starts every anonymous name, and no other.
	Prefix = "~"
	// Kept is how many serials are remembered.
	Kept = 8
)

// Name returns the producer for the anonymous batches of one epoch.
func Name(epoch uint64, serial uint32) string {
	return fmt.Sprintf("%s%016x.%d", Prefix, epoch, serial)
}

// Is reports whether a producer's name is an anonymous one.
func Is(name string) bool { return strings.HasPrefix(name, Prefix) }

// Serial returns an anonymous name's serial number. Names from earlier releases have none, which counts as 0.
func Serial(name string) uint32 {
	_, digits, _ := strings.Cut(name, ".")
	if n, err := strconv.ParseUint(digits, 10, 32); err == nil && Is(name) {
		return uint32(n)
	}
	return 0
}

// Newest returns the highest serial among the producers.
func Newest[V any](producers map[string]V) (serial uint32) {
	for name := range producers {
		if Is(name) {
			serial = max(serial, Serial(name))
		}
	}
	return serial
}

// Expired reports whether a name is forgotten once there is one with the serial newest.
func Expired(name string, newest uint32) bool {
	return Is(name) && newest >= Kept && Serial(name) <= newest-Kept
}

// DropExpired removes the names that are forgotten.
func DropExpired[V any](producers map[string]V) {
	newest := Newest(producers)
	maps.DeleteFunc(producers, func(name string, _ V) bool { return Expired(name, newest) })
}
