package item

// A textSet has a bit for each of a filter's texts, of which there are at most MaxFilterTexts.
type textSet uint16

// A finder looks for several texts in one pass over a key, however many they are. It is the automaton
// of Aho and Corasick. It has a row for each start of any text, and in that the next state for each byte.
type finder []state

// A state stands for the longest start of any text with which the bytes so far end. Its low half
// is the place of that row, and its high half the texts with which they end. State 0 has matched nothing.
type state uint64

func (s state) after(c byte) int { return int(uint32(s)) + int(c) }

func newFinder(texts []string) finder {
	f, ending := make(finder, 256), map[state]state{}
	for i, text := range texts {
		var s state
		for _, c := range []byte(text) {
			if f[s.after(c)] == 0 {
				f[s.after(c)] = state(len(f))
				f = append(f, make(finder, 256)...)
			}
			s = f[s.after(c)]
		}
		ending[s] |= 1 << (32 + i)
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
			*next |= ending[*next] | otherwise>>32<<32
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
	// Each step must wait for the one before it, so the key's halves are read side by side.
	half := len(key) / 2
	left, right := key[:half], key[half:][:half]
	var a, b, met state
	for i := range half {
		a, b = f[a.after(left[i])], f[b.after(right[i])]
		met |= a | b
	}
	if len(key)%2 == 1 {
		met |= f[b.after(key[2*half])]
	}
	// A text may reach from the left half into the right. Any that starts there has been found.
	for i := half; a != 0 && i < len(key); i++ {
		a = f[a.after(key[i])]
		met |= a
	}
	return textSet(met >> 32)
}
