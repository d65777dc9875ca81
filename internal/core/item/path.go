package item

// Ranking by path joins the keys that differ only in their query, such as the signed URLs of one file.

import (
	"bytes"
	"strings"
)

// ByPath is added to a selection's Depth to put each key's path in the key's place, before the prefix, the filter and
// the depth look at it. It is part of Depth because the items are then sums of keys, which no bound on a key covers.
const ByPath = 1 << 5

// Paths reports whether the selection has ByPath.
func (s Selection) Paths() bool { return s.Depth&ByPath != 0 }

// Slashes returns the Depth without ByPath and ByRise.
func (s Selection) Slashes() int { return s.Depth &^ (ByPath | ByRise) }

// PathOf returns a key's text before its first question mark. A key that starts with one is its own path, since no item may be empty.
func PathOf(key []byte) []byte {
	if i := bytes.IndexByte(key, '?'); i > 0 {
		return key[:i]
	}
	return key
}

// A Half is some of the keys. A branch reads a selection by path as two, and adds them up. No question has one.
type Half uint8

// The zero Half has all keys.
const (
	// Bare keys are their own paths.
	Bare Half = 1 + iota
	// Queried keys are the others. The filter looks at their paths.
	Queried
)

// Halves returns the selections that add up to one by path. Every item of the second is a group. If the prefix has a query,
// so that no path has it, there are none.
func (s Selection) Halves() []Selection {
	if strings.IndexByte(s.Prefix, '?') > 0 {
		return nil
	}
	bare, queried := s, s
	bare.Filter.Half, bare.Depth, queried.Filter.Half = Bare, s.Slashes(), Queried
	return []Selection{bare, queried}
}

// queried returns a bit for each key that is not its own path, and for each of those that has the path of the one before it.
func (k *Keys) queried() (queried, repeated uint64) {
	var mark int32 // place of the first in the key, or beyond its end
	for i, p := range k.parts[:k.n] {
		if mark >= p.shared {
			mark = p.shared + int32(min(uint(bytes.IndexByte(k.text[p.start:p.end], '?')), MaxKeyBytes))
		} else {
			repeated |= 1 << i
		}
		if 0 < mark && mark < p.len() {
			queried |= 1 << i
		}
	}
	return queried, repeated & queried
}

// keepsPaths is KeepsEach for the Queried half.
func (s *Sifter) keepsPaths(k *Keys) (kept uint64) {
	queried, repeated := k.queried()
	if s.texts == nil && s.suffix == nil {
		return queried
	}
	for i := range k.n {
		switch bit := uint64(1) << i; {
		case repeated&bit != 0:
			kept |= kept << 1 & bit
		case queried&bit != 0 && s.passes(PathOf(k.Key(i))):
			kept |= bit
		}
	}
	return kept
}

// Adding returns a bit for each key that has a byte beyond what it shares with the one before it.
func (k *Keys) Adding(c byte) (keys uint64) {
	for i := 0; i < k.n; i++ {
		from := k.parts[i].start
		at := bytes.IndexByte(k.text[from:], c)
		if at < 0 {
			break
		}
		for from += int32(at); i+1 < k.n && k.parts[i+1].start <= from; {
			i++
		}
		if from < k.parts[i].end {
			keys |= 1 << i
		}
	}
	return keys
}
