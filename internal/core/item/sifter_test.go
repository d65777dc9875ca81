package item

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// With few letters texts lie across the ends of keys and the sampler gives up, and with many it skips.
// Where all letters but one are rare, it looks around those.
func TestKeepsEachAgreesWithContains(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var keys Keys
	for range 3000 {
		letters := "ab/cdefghijklmnop"[:2+rng.IntN(16)]
		letters += strings.Repeat("0", rng.IntN(2)*rng.IntN(200))
		someText := func(n int) string {
			text := make([]byte, n)
			for i := range text {
				text[i] = letters[rng.IntN(len(letters))]
			}
			return string(text)
		}
		var all []string
		var text []byte
		keys.Reset(nil)
		for previous := ""; len(all) == 0 || len(all) < MaxKeys && rng.IntN(50) > 0; previous = all[len(all)-1] {
			shared, rest := max(len(previous)-rng.IntN(30), 0), someText(rng.IntN(1+rng.IntN(40)))
			text = append(text, someText(rng.IntN(3))...) // as a file has lengths between the rests
			keys.Add(shared, len(text), len(text)+len(rest))
			text, all = append(text, rest...), append(all, previous[:shared]+rest)
		}
		keys.text = text
		shortest, joined := 1+rng.IntN(1+rng.IntN(24)), strings.Join(all, "")+"a"
		someTexts := func(most int) (texts []string) {
			for range rng.IntN(most+1) * rng.IntN(2) {
				start := rng.IntN(len(joined))
				texts = append(texts, joined[start:min(start+shortest+rng.IntN(4), len(joined))])
			}
			return texts
		}
		contains, exclude, suffix := someTexts(2), someTexts(10), someTexts(3)
		if key := all[rng.IntN(len(all))]; suffix != nil && key != "" {
			suffix = append(suffix, key[max(len(key)-1-rng.IntN(5), 0):])
		}
		m := Selection{Filter: Filter{Contains: NewTexts(contains...), Exclude: NewTexts(exclude...), Suffix: NewTexts(suffix...)}}.Matcher()
		var want uint64
		for i, key := range all {
			has := func(text string) bool { return strings.Contains(key, text) }
			keeps := !slices.ContainsFunc(contains, func(text string) bool { return !has(text) }) && !slices.ContainsFunc(exclude, has) &&
				(suffix == nil || slices.ContainsFunc(suffix, func(text string) bool { return strings.HasSuffix(key, text) }))
			if m.Keeps([]byte(key)) != keeps || string(keys.Key(i)) != key {
				t.Fatalf("with %q, without %q and ending in %q, %q is kept: %v", contains, exclude, suffix, key, !keeps)
			}
			if keeps {
				want |= 1 << i
			}
		}
		s := m.Sifter()
		for range 4 { // it learns which bytes are rare
			if got := s.KeepsEach(&keys); got != want {
				t.Fatalf("with %q, without %q and ending in %q, of %q it keeps %b, want %b", contains, exclude, suffix, all, got, want)
			}
		}
	}
}

// Every text of a few letters is sought around each of its bytes. So texts lie across the end of what a key shares, across
// the rests of several keys, and in the bytes between two rests, which belong to no key.
func TestLookingAroundAnyByteAgreesWithContains(t *testing.T) {
	rng, texts := rand.New(rand.NewPCG(1, 2)), []string{"a", "b"}
	for i := 0; len(texts[i]) < 5; i++ {
		texts = append(texts, texts[i]+"a", texts[i]+"b")
	}
	for range 200 {
		var keys Keys
		var all []string
		previous, someText := "", func() string { return texts[rng.IntN(len(texts))][1:] }
		for range 1 + rng.IntN(MaxKeys) {
			shared, rest := max(len(previous)-rng.IntN(5), 0), someText()
			keys.Add(shared, len(keys.text), len(keys.text)+len(rest))
			keys.text, previous = append(keys.text, rest+someText()...), previous[:shared]+rest
			all = append(all, previous)
		}
		for _, text := range texts {
			var want uint64
			for i, key := range all {
				if strings.Contains(key, text) {
					want |= 1 << i
				}
			}
			for offset := range len(text) {
				s := &Sifter{tries: math.MaxInt}
				if got := s.findAround(&keys, text, offset); got != want {
					t.Fatalf("around its byte %d, %q is in %b of %q, want %b", offset, text, got, all, want)
				}
			}
		}
	}
}

func TestASifterLearnsWhichByteIsRare(t *testing.T) {
	var keys Keys
	keys.Reset([]byte(strings.Repeat("ab", 1000) + "abz"))
	keys.Add(0, 0, len(keys.text))
	s := Selection{Filter: Filter{Contains: NewTexts("abz")}}.Matcher().Sifter()
	for range 3 {
		s.KeepsEach(&keys)
	}
	if !s.haveRareBytes(&keys) || s.rare[0] != 2 {
		t.Errorf("it takes byte %d for the rarest", s.rare[0])
	}
}
