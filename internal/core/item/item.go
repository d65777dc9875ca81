// Package item defines what Treetop counts: keys, their ids and fingerprints,
// and the logarithmic scale on which values are rounded up to ceilings.
package item

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"

	"github.com/dchest/siphash"
)

// These limits are part of the public interface. MaxValue × MaxBranches < 2^64,
// so no total can overflow.
const (
	MaxKeyBytes = 2048
	MaxValue    = 1<<50 - 1
	MaxBranches = 1 << 14
	MaxCounters = 8
)

// CheckKey says why key cannot name an item, or returns nil.
func CheckKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return fmt.Errorf("a key must be 1 to %d bytes long, not %d", MaxKeyBytes, len(key))
	}
	// Eight bytes are all printable ASCII unless one of these sums sets a top bit. A carry or a borrow starts only at such a byte.
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	i := 0
	for ; i+8 <= len(key); i += 8 {
		if word := binary.LittleEndian.Uint64(key[i:]); (word|(word+ones)|(word-' '*ones))&tops != 0 {
			break
		}
	}
	for i < len(key) {
		if key[i]-' ' < 0x7f-' ' {
			i++
			continue
		}
		r, size := utf8.DecodeRune(key[i:])
		if r == utf8.RuneError && size == 1 {
			return errors.New("a key must be valid UTF-8")
		}
		if unicode.IsControl(r) {
			return fmt.Errorf("a key must not hold the control character %U", r)
		}
		i += size
	}
	return nil
}

// OtherKey is where a full branch counts the keys that it has no room for, if their producer allows that.
const OtherKey = "(other)"

// These take a key's place in a question, and no key can be either.
const (
	// AllKeys stands for the sum of all the selected keys.
	AllKeys = "\x00"
	// AllKeysInOneCounter is that in the selection's counter, and 0 in the others. A branch scans its rows for each sum that is new to it.
	AllKeysInOneCounter = "\x01"
)

// An ID stands for a key on the wire and in memory. Two keys with one ID are
// taken to be impossible: among 10^10 keys the chance is below 10^-18.
type ID struct{ Hi, Lo uint64 }

// IDBytes is the length of an encoded ID.
const IDBytes = 16

// Compare orders IDs as 128-bit numbers, which also orders their fingerprints.
func (id ID) Compare(other ID) int {
	if id.Hi != other.Hi {
		return cmp.Compare(id.Hi, other.Hi)
	}
	return cmp.Compare(id.Lo, other.Lo)
}

// Append appends the ID's big-endian encoding to b.
func (id ID) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Hi), id.Lo)
}

// ReadID decodes the first IDBytes of b.
func ReadID(b []byte) ID {
	return ID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

// A Secret keys the hash from keys to IDs. A fleet shares one and keeps it from
// outsiders, who choose the URLs and could otherwise choose collisions.
type Secret [16]byte

// ID returns the 128-bit SipHash of key.
func (s Secret) ID(key []byte) ID {
	hi, lo := siphash.Hash128(binary.LittleEndian.Uint64(s[:8]), binary.LittleEndian.Uint64(s[8:]), key)
	return ID{hi, lo}
}

// A Fingerprint is the first few bits of an ID. Many items share one, so it may
// carry an upper bound but never a total.
type Fingerprint uint32

// FingerprintBits is the usual width of a fingerprint, and the largest.
const FingerprintBits = 24

// Fingerprint returns the first bits of the ID, for 1 ≤ bits ≤ FingerprintBits.
func (id ID) Fingerprint(bits int) Fingerprint { return Fingerprint(id.Hi >> (64 - bits)) }

// A Selection says which values of a branch a question is about.
type Selection struct {
	// Space is the one that has the keys.
	Space Space `json:",omitzero"`
	// Counter is a position in the fleet's list of counters.
	Counter int
	// Prefix keeps only the keys that start with it.
	Prefix string
	// Filter keeps only some of those.
	Filter Filter
	// Depth, unless it is 0, makes the items groups of the keys that are kept: see Matcher.Group.
	// A group's key is its text, and its value the sum of its keys' values. It may have ByPath added.
	Depth int
	// Since and Until bound a time window, in Unix seconds.
	// Zero leaves that end open.
	Since, Until int64
}

// Windowed reports whether either end of the window is set.
func (s Selection) Windowed() bool { return s.Since != 0 || s.Until != 0 }
