// Package anonymous names the producer under which batches without one are counted.
//
// Nobody can send such a batch again, so a branch that owes one stays behind until the loss is accepted.
//
// Folders and marks from before format 5 have a name for each start of the branch instead, with a serial number, and
// kept only the names of the newest serials. No such name is made any more, but an old mark may still
// have one that its branch had forgotten by then.
package anonymous

import (
	"maps"
	"strconv"
	"strings"
)

const (
	// Prefix starts every name that no client may use.
	Prefix = "~"
	// Producer counts the anonymous batches.
	Producer = Prefix
	// Kept is how many serials are remembered.
	Kept = 8
)

// Is reports whether a producer's name is one that no client may use.
func Is(name string) bool { return strings.HasPrefix(name, Prefix) }

// InWords returns last batches for people to read: each name that no client may use is spelled out.
func InWords(batches map[string]uint64) map[string]uint64 {
	worded := make(map[string]uint64, len(batches))
	for name, number := range batches {
		switch _, old := serial(name); {
		case name == Producer:
			name = "updates without a producer"
		case old:
			name = "updates without a producer (" + name + ")"
		case Is(name):
			name = "updates that no producer can replay (" + name + ")"
		}
		worded[name] = number
	}
	return worded
}

// serial returns the serial of a name from before format 5, which is the prefix, an epoch in hex, and perhaps a dot and the serial.
func serial(name string) (_ uint32, ok bool) {
	if !Is(name) {
		return 0, false
	}
	epoch, digits, _ := strings.Cut(name[len(Prefix):], ".")
	if _, err := strconv.ParseUint(epoch, 16, 64); err != nil {
		return 0, false
	}
	n, _ := strconv.ParseUint(digits, 10, 32) // none counts as 0
	return uint32(n), true
}

// Newest returns the highest serial among the producers.
func Newest[V any](producers map[string]V) (newest uint32) {
	for name := range producers {
		n, _ := serial(name)
		newest = max(newest, n)
	}
	return newest
}

// Expired reports whether a name is forgotten once there is one with the serial newest.
func Expired(name string, newest uint32) bool {
	if newest < Kept {
		return false
	}
	n, ok := serial(name)
	return ok && n <= newest-Kept
}

// DropExpired removes the names that are forgotten.
func DropExpired[V any](producers map[string]V) {
	newest := Newest(producers)
	maps.DeleteFunc(producers, func(name string, _ V) bool { return Expired(name, newest) })
}
