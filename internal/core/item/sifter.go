package item

// Filtering many keys at once. A text that a key has ends either in what the key shares with the one before it,
// which then has it too, or in its rest. So it is enough to search the rests, where they lie, and to look at each
// rest's first bytes for a text that began before them. If each text has a byte that is rare in the keys, it is
// quicker still to look only around those bytes.

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A Sifter is a Matcher with the tables for a pass over many keys. It is not safe for concurrent use.
type Sifter struct {
	*Matcher
	longestText int

	// The search does not read every byte. It samples a gram of a few bytes once in each stride, and no text is shorter
	// than a gram and a stride less one. So wherever a text lies, one of its first grams is sampled. Texts of one byte have none.
	stride int
	factor uint32 // hashes a gram, and shifts out the bytes after it
	// first has for each hash of a gram the number of its first place, or 0. Place 0 is not used.
	first  [1 << hashBits]uint8
	places []place

	// seams has startsRest and inText for each hash of two bytes.
	seams [1 << seamBits]uint8

	// lacked has for each text the place of the byte that some keys last lacked.
	lacked [MaxFilterTexts]int
	// rare has for each text the place of the byte that has lately been rarest in the keys. Each turn compares another with it.
	rare [MaxFilterTexts]int
	turn int

	// Of the keys in hand: which have each text, and how many more places may be compared.
	having [MaxFilterTexts]uint64
	tries  int
	around Keys
}

const (
	// startsRest is set for the first two bytes of a rest in which a text that began before it may end.
	startsRest = 1 << iota
	// inText is set for two bytes that some text has.
	inText
)

// A place is where a text has a gram.
type place struct {
	text, offset uint8
	next         uint8 // the next place with the same hash, or 0
}

const (
	hashBits, seamBits = 14, 14
	// sampleRoom is how far eight samples reach.
	sampleRoom = 64
)

// Sifter makes those tables.
func (m *Matcher) Sifter() *Sifter {
	s, shortest := &Sifter{Matcher: m, places: make([]place, 1)}, MaxFilterBytes+1
	for _, text := range m.texts {
		if len(text) > 1 {
			shortest, s.longestText = min(shortest, len(text)), max(s.longestText, len(text))
		}
	}
	// Longer grams are met less often by chance, and longer strides take fewer samples.
	gram := min(shortest/2+1, 4)
	s.stride, s.factor = min(shortest-gram+1, len(skippers)-1), uint32(0x9e3779b1)<<(32-8*gram)
	for skippers[s.stride] == nil {
		s.stride--
	}
	for i, text := range m.texts {
		if len(text) == 1 {
			continue
		}
		for offset := range s.stride {
			first := &s.first[hashGram([]byte(text[offset:]+"\x00\x00"), s.factor)]
			s.places = append(s.places, place{uint8(i), uint8(offset), *first})
			*first = uint8(len(s.places) - 1)
		}
		for j := range len(text) - 1 {
			s.seams[hashSeam(text[j], text[j+1])] |= inText | uint8(min(j, 1))*startsRest
		}
		for next := range 256 {
			s.seams[hashSeam(text[len(text)-1], byte(next))] |= startsRest
		}
	}
	return s
}

func hashGram(b []byte, factor uint32) uint32 {
	return binary.LittleEndian.Uint32(b) * factor >> (32 - hashBits)
}

func hashSeam(a, b byte) uint { return (uint(a)<<7 ^ uint(b)) % (1 << seamBits) }

// KeepsEach is Keeps but for the prefix, and several times as quick. It returns a bit for each key.
// A selection by path must have a Half.
func (s *Sifter) KeepsEach(k *Keys) (kept uint64) {
	if s.half == Queried {
		return s.keepsPaths(k)
	}
	spelt := false // whether the keys may have any text
	for i := range s.texts {
		if s.wanted>>i&1 == 1 && !s.maySpell(k, i) {
			return 0
		}
		spelt = spelt || s.wanted != 0 || s.maySpell(k, i)
	}
	clear(s.having[:len(s.texts)])
	s.tries = len(k.text) / 2
	switch {
	case len(s.places) == 1 || !spelt:
	case s.haveRareBytes(k):
		for i, text := range s.texts {
			if len(text) > 1 {
				s.having[i] = s.findAround(k, text, s.rare[i])
			}
		}
	default:
		s.find(k, k)
		s.find(k, s.seamsOf(k))
	}
	if s.tries < 0 { // the keys are so like the texts that the finder is quicker
		for i := range k.n {
			for found := s.finder.in(k.Key(i)); found != 0; found &= found - 1 {
				s.having[found.first()] |= 1 << i
			}
		}
	}
	kept = 1<<k.n - 1
	if s.half == Bare {
		queried, _ := k.queried()
		kept &^= queried
	}
	for i, text := range s.texts {
		if len(text) == 1 {
			s.having[i] = k.havingByte(text[0])
		}
		if s.wanted>>i&1 == 1 {
			kept &= s.having[i]
		} else {
			kept &^= s.having[i]
		}
	}
	for rest := kept; rest != 0 && s.suffix != nil; rest &= rest - 1 {
		if !s.endsWell(k, bits.TrailingZeros64(rest)) {
			kept &^= rest & -rest
		}
	}
	return kept
}

// maySpell reports whether some keys have between them all the bytes of a text. Sorted neighbours are
// alike, so they mostly lack one, and the same as the last did. Looking for a byte is far quicker than sampling.
func (s *Sifter) maySpell(k *Keys, i int) bool {
	text, at := s.texts[i], &s.lacked[i]
	for range len(text) {
		if bytes.IndexByte(k.text, text[*at]) < 0 {
			return false
		}
		*at = (*at + 1) % len(text)
	}
	return true
}

// samplesPerByte is how many samples take as long as a look around one byte.
const samplesPerByte = 16

// haveRareBytes reports whether looking around one byte of each text is quicker than sampling.
func (s *Sifter) haveRareBytes(k *Keys) bool {
	s.turn++
	left := len(k.text) / s.stride / samplesPerByte
	for i, text := range s.texts {
		if len(text) == 1 {
			continue
		}
		n := bytes.Count(k.text, []byte{text[s.rare[i]]})
		if other := s.turn % len(text); n > 4 && other != s.rare[i] {
			if m := bytes.Count(k.text, []byte{text[other]}); m < n {
				n, s.rare[i] = m, other
			}
		}
		left -= n + 4 // going through the keys' text takes as long as a few looks
		if left < 0 {
			return false
		}
	}
	return true
}

// findAround returns a bit for each key that has a text. Wherever the text lies, its byte at
// an offset is in the rest of that key, or of an earlier one with which the key shares it.
func (s *Sifter) findAround(k *Keys, text string, offset int) (having uint64) {
	parts, i := k.parts[:k.n], 0
	for at := 0; s.tries >= 0; at++ {
		n := bytes.IndexByte(k.text[at:], text[offset])
		if n < 0 {
			break
		}
		for at += n; i < len(parts) && int(parts[i].end) <= at; {
			i++
		}
		if i == len(parts) {
			break
		}
		place := int(parts[i].shared) + at - int(parts[i].start) // in the key
		if at < int(parts[i].start) || place < offset {
			continue
		}
		// A key that shares all the bytes where the text would lie is like the one before it.
		start := place - offset
		for j := i; j < len(parts) && (j == i || int(parts[j].shared) > place); {
			alike := k.Sharing(j, start+len(text))
			s.tries--
			if k.hasAt(j, start, text) {
				having |= alike
			}
			j = bits.Len64(alike)
		}
	}
	return having
}

// endsWell is hasSuffix for one of some keys.
func (s *Sifter) endsWell(k *Keys, i int) bool {
	p := k.parts[i]
	if p.end-p.start >= endingBytes && s.mayEnd((*[endingBytes]byte)(k.text[p.end-endingBytes:])) == 0 {
		return false
	}
	return s.hasSuffix(k.Key(i))
}

// havingByte returns a bit for each key that has a byte.
func (k *Keys) havingByte(c byte) (having uint64) {
	var first int32 // place of the byte in the key, or beyond its end
	for i, p := range k.parts[:k.n] {
		if first >= p.shared {
			first = p.shared + int32(min(uint(bytes.IndexByte(k.text[p.start:p.end], c)), MaxKeyBytes))
		}
		having |= uint64(uint32(first-p.len())>>31) << (i % MaxKeys)
	}
	return having
}

// A skipper returns the start of the next eight samples of which one may be in a text, and their first places,
// a byte each. The last sampleRoom bytes of b are only padding. At its end the places are 0.
type skipper func(s *Sifter, b []byte, at int) (_ int, firsts uint64)

// skippers has one for each stride that is used. As a constant, the stride halves the instructions.
var skippers = [...]skipper{1: skip[[1]byte], 2: skip[[2]byte], 3: skip[[3]byte], 4: skip[[4]byte], 8: skip[[8]byte]}

func skip[Stride [1]byte | [2]byte | [3]byte | [4]byte | [8]byte](s *Sifter, b []byte, at int) (_ int, firsts uint64) {
	var stride Stride
	n, table, factor := len(stride), &s.first, s.factor
	for rest := b[at:]; len(rest) > sampleRoom; rest = rest[8*n:] {
		sample := func(i int) uint64 { return uint64(table[hashGram(rest[i*n:i*n+4], factor)]) }
		s0, s1, s2, s3, s4, s5, s6, s7 := sample(0), sample(1), sample(2), sample(3), sample(4), sample(5), sample(6), sample(7)
		if s0|s1|s2|s3|s4|s5|s6|s7 != 0 {
			return len(b) - len(rest), s0 | s1<<8 | s2<<16 | s3<<24 | s4<<32 | s5<<40 | s6<<48 | s7<<56
		}
	}
	return len(b), 0
}

// find notes the texts that lie wholly in the rests of some pieces, of which the nth is a piece of the nth key.
func (s *Sifter) find(k, pieces *Keys) {
	pieces.text = slices.Grow(pieces.text, sampleRoom)
	padded, parts, i := pieces.text[:len(pieces.text)+sampleRoom], pieces.parts[:pieces.n], 0
	skip := skippers[s.stride]
	for at, firsts := skip(s, padded, 0); firsts != 0 && s.tries >= 0; at, firsts = skip(s, padded, at+8*s.stride) {
		for firsts != 0 {
			nth := bits.TrailingZeros64(firsts) / 8
			sample := at + nth*s.stride
			for n := uint8(firsts >> (8 * nth)); n != 0; n = s.places[n].next {
				s.tries--
				p := s.places[n]
				text, start := s.texts[p.text], sample-int(p.offset)
				end := start + len(text)
				if start < 0 || end > len(pieces.text) || padded[start] != text[0] || padded[end-1] != text[len(text)-1] || string(padded[start:end]) != text {
					continue
				}
				for i < len(parts) && int(parts[i].end) <= sample {
					i++
				}
				if i < len(parts) && start >= int(parts[i].start) && end <= int(parts[i].end) {
					s.having[p.text] |= k.Sharing(i, end+int(parts[i].shared-parts[i].start))
				}
			}
			firsts &^= 0xff << (8 * nth)
		}
	}
}

// seamsOf returns for each key the bytes around the start of its rest, or none if no text can lie across that.
func (s *Sifter) seamsOf(k *Keys) *Keys {
	padded := k.text[:len(k.text)+sampleRoom]
	var likely uint64
	for i, p := range k.parts[:k.n] {
		likely |= uint64(s.seams[hashSeam(padded[p.start], padded[p.start+1])]&startsRest) << (i % MaxKeys)
	}
	around := &s.around
	around.Reset(around.text[:0])
	for ; likely != 0; likely &= likely - 1 {
		i := bits.TrailingZeros64(likely)
		key, seam := k.Key(i), int(k.parts[i].shared)
		if seam == 0 || seam == len(key) || s.seams[hashSeam(key[seam-1], key[seam])]&inText == 0 {
			continue
		}
		from, start := max(seam+1-s.longestText, 0), len(around.text)
		around.text = append(around.text, key[from:min(seam-1+s.longestText, len(key))]...)
		clear(around.parts[around.n:i])
		around.n = i
		around.Add(from, start, len(around.text))
	}
	return around
}
