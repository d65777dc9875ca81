// Package words indexes sorted keys by their words, so that a filter can tell which keys it keeps without reading them.
//
// A word is a run of letters and digits, perhaps empty, with the byte on each side of it. A zero byte stands for the start or
// the end of the key. So "/a/b.js" has the words "\0/", "/a/", "/b." and ".js\0". The index lists the keys that have each word.
// A text that fits in one word is in just the keys of the words that contain it. A longer text can only be in
// the keys that have all its parts, and those must be read.
//
// Hashes and serial numbers would make the index as large as the keys. For such a word the index has only a stand-in: the bytes
// on its sides, and the kinds of bytes between them. A text that could be in such a word is again found by reading those keys.
package words

import "encoding/binary"

const (
	// Keys is how many keys one index has at most.
	Keys = 1 << 14
	// PageBytes is the size of the pages in which an index's lists of keys are stored.
	PageBytes = 4 << 10
)

// A Set has a bit for each key of an index.
type Set [Keys / 64]uint64

// add puts the keys from first to before end in the set.
func (s *Set) add(first, end uint) {
	for ; first/64 < end/64; first = first&^63 + 64 {
		s[first/64] |= ^uint64(0) << (first % 64)
	}
	if first < end {
		s[first/64] |= 1<<(end%64) - 1<<(first%64)
	}
}

// kinds is a set of the kinds of bytes. A byte of no kind separates words.
type kinds = uint8

const (
	digit kinds = 1 << iota
	lowerHex
	lower
	upperHex
	upper
	beyondASCII
)

var kindOf = func() (table [256]kinds) {
	for _, r := range []struct {
		first, last int
		kind        kinds
	}{{'0', '9', digit}, {'a', 'f', lowerHex}, {'g', 'z', lower}, {'A', 'F', upperHex}, {'G', 'Z', upper}, {0x80, 0xff, beyondASCII}} {
		for c := r.first; c <= r.last; c++ {
			table[c] = r.kind
		}
	}
	return table
}()

// runAt returns the end of the letters and digits from a place in a text, and their kinds.
func runAt(text []byte, at int) (end int, all kinds) {
	for i, c := range text[at:] {
		kind := kindOf[c]
		if kind == 0 {
			return at + i, all
		}
		all |= kind
	}
	return len(text), all
}

// looksRandom reports whether a run of so many bytes may get a stand-in. No other run ever does.
func looksRandom(length int, all kinds) bool { return length > 32 || length > 3 && all&digit != 0 }

// A standIn is the byte before a run, the kinds in it, and the byte after it.
type standIn = [3]byte

// An index is stored as a dictionary and the pages of its lists. The dictionary has, as 32-bit numbers: how many words and how
// many stand-ins there are, where each word ends, and where the list of each word and then of each stand-in ends.
// The words and the stand-ins follow. An empty dictionary says nothing about its keys.
//
// A list has ranges of keys. Each is a varint of twice the gap since the last, plus one if a varint of its length follows.

func appendRange(list []byte, gap, length uint16) []byte {
	if length == 1 {
		return binary.AppendUvarint(list, 2*uint64(gap))
	}
	return binary.AppendUvarint(binary.AppendUvarint(list, 2*uint64(gap)+1), uint64(length))
}

// addList puts the keys of a list in the set, and reports whether the list was well formed.
func (s *Set) addList(list []byte) bool {
	for end := uint64(0); len(list) > 0; {
		gap, n := binary.Uvarint(list)
		length, m := uint64(1), 0
		if n > 0 && gap&1 == 1 {
			length, m = binary.Uvarint(list[n:])
		}
		first := end + gap/2
		end = first + length
		if n <= 0 || length == 0 || length > Keys || end > Keys {
			return false
		}
		s.add(uint(first), uint(end))
		list = list[n+m:]
	}
	return true
}
