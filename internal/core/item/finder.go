package item

import "math/bits"

// A textSet has a bit for each of a filter's texts, of which there are at most MaxFilterTexts.
type textSet uint16

func (set textSet) first() int { return bits.TrailingZeros16(uint16(set)) }

// A finder looks for several texts in one pass over a key, however many they are. It is the automaton
// of Aho and Corasick. It has a row for each start of any text, and in that the next state for each byte.
type finder []state

// A state stands for the longest start of any text with which the bytes so far end. Its low half is the
// place of that row. Above that are the texts with which the bytes end, and then the start's length. State 0 has matched nothing.
type state uint64

const (
	textsShift, lengthShift = 32, 48
	textsMask               = 1<<lengthShift - 1<<textsShift
)

func (s state) after(c byte) int { return int(uint32(s)) + int(c) }

func newFinder(texts []string) finder {
	f, ending := make(finder, 256), map[state]state{}
	for i, text := range texts {
		var s state
		for n, c := range []byte(text) {
			if f[s.after(c)] == 0 {
				f[s.after(c)] = state(len(f)) | state(n+1)<<lengthShift
				f = append(f, make(finder, 256)...)
			}
			s = f[s.after(c)]
		}
		ending[s] |= 1 << (textsShift + i)
	}
	// So far a state knows only the bytes that make it longer. For any other it does as its fallback does,
	// which is the longest state that its own bytes end with. That is shorter, and so is finished first.
	type visit struct{ state, fallback state }
	for queue := []visit{{}}; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		for c := range 256 {
			var otherwise state
			if v.state != 0 {
				otherwise = f[v.fallback.after(byte(c))]
			}
			next := &f[v.state.after(byte(c))]
			if *next == 0 {
				*next = otherwise
				continue
			}
			*next |= ending[*next] | otherwise&textsMask
			queue = append(queue, visit{*next, otherwise})
		}
	}
	return f
}

// in returns the texts that a key contains.
func (f finder) in(key []byte) textSet {
	if len(f) == 256 {
		return 0
	}
	// Each step must wait for the one before it, so the key's quarters are read side by side.
	n := len(key) / 4
	first, second, third, fourth := key[:n], key[n:][:n], key[2*n:][:n], key[3*n:][:n]
	var a, b, c, d, met state
	for i := range n {
		a, b, c, d = f[a.after(first[i])], f[b.after(second[i])], f[c.after(third[i])], f[d.after(fourth[i])]
		met |= a | b | c | d
	}
	for _, next := range key[4*n:] {
		d = f[d.after(next)]
		met |= d
	}
	met |= f.across(a, key[n:]) | f.across(b, key[2*n:]) | f.across(c, key[3*n:])
	return textSet(met >> textsShift)
}

// across goes on from the end of a quarter, for as long as a text that began before that may be under way.
func (f finder) across(s state, rest []byte) (met state) {
	for i := 0; i < len(rest) && int(s>>lengthShift) > i; i++ {
		s = f[s.after(rest[i])]
		met |= s
	}
	return met
}
