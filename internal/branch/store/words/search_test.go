package words

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

type index struct {
	keys              []string
	dictionary, lists []byte
}

func (b *Builder) index(keys []string) index {
	for _, key := range keys {
		b.Add([]byte(key))
	}
	dictionary, lists := b.Finish()
	return index{keys, slices.Clone(dictionary), slices.Clone(lists)}
}

func (x index) page(n int) ([]byte, error) {
	return x.lists[min(n*PageBytes, len(x.lists)):min((n+1)*PageBytes, len(x.lists))], nil
}

func (s *Set) has(i int) bool { return s[i/64]>>(i%64)&1 == 1 }

// check compares a search with the plain matcher. It returns how many keys are kept, and how many were left in doubt.
func (x index) check(t *testing.T, f item.Filter) (kept, unsure int) {
	t.Helper()
	var v Verdict
	if err := NewSearch(f).In(x.dictionary, x.page, &v); err != nil {
		t.Fatal(err)
	}
	matcher := item.Selection{Filter: f}.Matcher()
	for i, key := range x.keys {
		keeps := matcher.Keeps([]byte(key))
		if v.Sure.has(i) && !keeps || keeps && !v.Maybe.has(i) || v.Sure.has(i) && !v.Maybe.has(i) {
			t.Fatalf("%#v keeps %q: %t; the index says surely %t, maybe %t", f, key, keeps, v.Sure.has(i), v.Maybe.has(i))
		}
		if keeps {
			kept++
		}
		if v.Sure.has(i) != v.Maybe.has(i) {
			unsure++
		}
	}
	return kept, unsure
}

var pieces = []string{"/", "/", ".", "?", "-", "a", "b", "z", "A", "Z", "é", "0", "7", "m3u8", "1f0e", "2024", "sale", strings.Repeat("long", 4)}

func someText(rng *rand.Rand, most int) (text string) {
	for range 1 + rng.IntN(most) {
		text += pieces[rng.IntN(len(pieces))]
	}
	return text
}

func TestASearchNeverContradictsTheMatcher(t *testing.T) {
	var b Builder
	var all, kept, unsure int
	for seed, size := range []int{1, 63, 64, 65, 500, 500, 500, 3000, Keys} {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		keys := make([]string, size)
		for i := range keys {
			keys[i] = someText(rng, 12)
		}
		if seed != 4 {
			slices.Sort(keys)
		}
		// Most texts are cut from keys, so that they begin and end inside words.
		texts := func() item.Texts {
			var texts []string
			for range rng.IntN(3) * rng.IntN(2) {
				key := []rune(keys[rng.IntN(size)])
				first := rng.IntN(len(key))
				texts = append(texts, []string{someText(rng, 3), string(key[first:]), string(key[first:min(len(key), first+1+rng.IntN(6))])}[rng.IntN(3)])
			}
			return item.NewTexts(texts...)
		}
		x := b.index(keys)
		for range 400_000 / max(size, 500) {
			k, u := x.check(t, item.Filter{Contains: texts(), Exclude: texts(), Suffix: texts(), Half: item.Half(rng.IntN(3) * rng.IntN(2))})
			all, kept, unsure = all+size, kept+k, unsure+u
		}
	}
	if kept < all/10 || unsure == 0 || unsure > all/4 {
		t.Errorf("of %d verdicts %d keep the key, and %d are unsure", all, kept, unsure)
	}
}

func TestOnlyTextsInRandomRunsOrAcrossWordsLeaveKeysToRead(t *testing.T) {
	rng, keys := rand.New(rand.NewPCG(1, 2)), make([]string, Keys)
	for i := range keys {
		uuid := fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", rng.Uint32(), rng.IntN(1<<16), rng.IntN(1<<16), rng.IntN(1<<16), rng.Int64N(1<<48))
		keys[i] = fmt.Sprint("/", []string{"live", "shows", "news"}[i%3], "/", 2020+i%5, "/", uuid, []string{"/index.m3u8", "/part.ts?sig=1", "/poster.jpg", "/part.ts"}[i%4])
	}
	slices.Sort(keys)
	x := new(Builder).index(keys)
	if size := len(x.dictionary) + len(x.lists); size > 12*Keys {
		t.Errorf("the index takes %d bytes a key", size/Keys)
	}
	for f, most := range map[item.Filter]int{
		{Contains: "shows/"}: 0, {Contains: "/news/", Exclude: "poster."}: 0, {Suffix: ".jpg\x00.ts"}: 0, {Exclude: "?"}: 0, {Half: item.Bare}: 0, {Half: item.Queried}: 0,
		{Suffix: ".m3u8"}: Keys / 100, {Contains: "/2024/"}: Keys / 100, {Contains: "/live/2021/"}: Keys / 10, {Contains: "abc"}: Keys,
	} {
		if kept, unsure := x.check(t, f); kept == 0 || unsure > most {
			t.Errorf("%#v keeps %d keys, and %d must be read", f, kept, unsure)
		}
	}
}

func TestKeysWithTooManyWordsAreAllLeftToRead(t *testing.T) {
	var b Builder
	rng := rand.New(rand.NewPCG(1, 2))
	for _, letters := range []int{3, 6} { // too many ranges, and too many words
		keys := make([]string, Keys/8)
		for i := range keys {
			key := make([]byte, item.MaxKeyBytes)
			for j := range key {
				key[j] = byte('a' + rng.IntN(26))
				if j%(letters+1) == 0 {
					key[j] = '/'
				}
			}
			keys[i] = string(key)
		}
		if _, unsure := b.index(keys).check(t, item.Filter{Contains: "ab"}); unsure != len(keys) {
			t.Errorf("with %d letters a word, %d keys must be read", letters, unsure)
		}
		if kept, unsure := b.index([]string{"/ab", "/b"}).check(t, item.Filter{Contains: "ab"}); kept != 1 || unsure != 0 {
			t.Errorf("the next index keeps %d keys, and %d must be read", kept, unsure)
		}
	}
}

func TestASearchThatFailsIsSureOfNothing(t *testing.T) {
	x, failure := new(Builder).index([]string{"/a/b", "/a/c.js", "/d/12345"}), errors.New("no page")
	search, v := NewSearch(item.Filter{Contains: "/", Exclude: "c"}), new(Verdict)
	err := search.In(x.dictionary, func(int) ([]byte, error) { return nil, failure }, v)
	if !errors.Is(err, failure) || *v != (Verdict{Maybe: everyKey.Maybe}) {
		t.Errorf("it fails with %v, and is sure of %b", err, v.Sure[0])
	}
	for _, part := range [][]byte{x.dictionary, x.lists} {
		for i := range 8 * len(part) {
			part[i/8] ^= 1 << (i % 8)
			if err := search.In(x.dictionary, x.page, v); err != nil && v.Sure != (Set{}) {
				t.Errorf("it fails with %v, and is sure of %b", err, v.Sure[0])
			}
			part[i/8] ^= 1 << (i % 8)
		}
	}
}

func TestNamesWithDigitsLeaveNoKeysToReadAndACommonLetterLeavesAll(t *testing.T) {
	keys := make([]string, Keys)
	for i := range keys {
		keys[i] = fmt.Sprintf("/lib%c%c%c/libgfortran%d.so", 'a'+i%26, 'a'+i/26%26, 'a'+i/26/26%4, i%500)
	}
	x := new(Builder).index(keys)
	for text, want := range map[item.Texts]int{"fortran12": 0, "trap": 0, "i": Keys} {
		if _, unsure := x.check(t, item.Filter{Contains: text}); unsure != want {
			t.Errorf("for %q, %d keys must be read, want %d", text, unsure, want)
		}
	}
}
