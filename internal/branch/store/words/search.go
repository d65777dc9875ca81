package words

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
)

// ErrMalformed is for an index that no Builder can have made.
var ErrMalformed = errors.New("the index of words is malformed")

// A Verdict says which keys surely pass a test, and which may. The second set includes the first.
// Bits beyond the last key mean nothing.
type Verdict struct{ Sure, Maybe Set }

var everyKey = func() (v Verdict) {
	v.Sure.add(0, Keys)
	v.Maybe = v.Sure
	return v
}()

func (v *Verdict) and(other *Verdict) {
	for i := range v.Sure {
		v.Sure[i] &= other.Sure[i]
		v.Maybe[i] &= other.Maybe[i]
	}
}

func (v *Verdict) andNot(other *Verdict) {
	for i := range v.Sure {
		v.Sure[i] &^= other.Maybe[i]
		v.Maybe[i] &^= other.Sure[i]
	}
}

func (v *Verdict) or(other *Verdict) {
	for i := range v.Sure {
		v.Sure[i] |= other.Sure[i]
		v.Maybe[i] |= other.Maybe[i]
	}
}

// A part is a piece of a text that fits in one word. Only its first and last bytes may separate words.
type part struct {
	text []byte
	// opens and closes say whether those two do. The run between them has so many bytes, of these kinds.
	opens, closes bool
	length        int
	kinds         kinds
}

// partsOf cuts a text at the bytes that separate words. Neighbouring parts both have the byte between them.
func partsOf(whole string) (parts []part) {
	text := []byte(whole)
	for at := 0; at == 0 || at < len(text)-1; {
		p, start := part{opens: kindOf[text[at]] == 0}, at
		if p.opens {
			start++
		}
		end, all := runAt(text, start)
		p.text, p.closes, p.length, p.kinds = text[at:min(end+1, len(text))], end < len(text), end-start, all
		parts, at = append(parts, p), end
	}
	return parts
}

// mayBeIn reports whether the part may be in a word that has a stand-in.
func (p *part) mayBeIn(in standIn) bool {
	switch {
	case p.opens && p.text[0] != in[0], p.closes && p.text[len(p.text)-1] != in[2]:
		return false
	case p.opens && p.closes:
		return p.kinds == in[1] && looksRandom(p.length, p.kinds)
	}
	return p.kinds&^in[1] == 0
}

// A Search puts one filter to one index after another. It is not safe for concurrent use.
type Search struct {
	half                      item.Half
	contains, exclude, suffix [][]part

	// Of the index in hand: the sections of its dictionary, and the pages of its lists that have been fetched.
	wordEnds, listEnds numbers
	words, standIns    []byte
	page               func(int) ([]byte, error)
	lists              []byte
	fetched            []bool
	err                error
	having             []int // the words that have a part
}

type numbers []byte

func (n numbers) len() int { return len(n) / 4 }

// between returns number i, and before it the one before, or 0.
func (n numbers) between(i int) (start, end int) {
	if i > 0 {
		start = int(binary.LittleEndian.Uint32(n[4*i-4:]))
	}
	return start, int(binary.LittleEndian.Uint32(n[4*i:]))
}

// NewSearch returns the search for a filter that has passed its checks.
func NewSearch(f item.Filter) *Search {
	cut := func(texts item.Texts, end string) (all [][]part) {
		for _, text := range texts.List() {
			all = append(all, partsOf(text+end))
		}
		return all
	}
	return &Search{half: f.Half, contains: cut(f.Contains, ""), exclude: cut(f.Exclude, ""), suffix: cut(f.Suffix, "\x00")}
}

var questionMark, firstQuestionMark = partsOf("?"), partsOf("\x00?")

// In finds which keys of an index the filter keeps. It calls page for those pages of the lists that it needs.
// If it fails, any key may be kept and none surely is.
func (s *Search) In(dictionary []byte, page func(int) ([]byte, error), kept *Verdict) error {
	s.page, s.err = page, nil
	if s.open(dictionary) {
		s.judge(kept)
	}
	if len(dictionary) == 0 || s.err != nil {
		*kept = Verdict{Maybe: everyKey.Maybe}
	}
	return s.err
}

// open reports whether there is a dictionary to search.
func (s *Search) open(dictionary []byte) bool {
	if len(dictionary) == 0 {
		return false
	}
	take := func(n int) (taken []byte) {
		if n > len(dictionary) {
			s.err = ErrMalformed
			return make([]byte, 8)
		}
		taken, dictionary = dictionary[:n], dictionary[n:]
		return taken
	}
	last := func(n numbers) (end int) {
		if n.len() > 0 {
			_, end = n.between(n.len() - 1)
		}
		return end
	}
	words, standIns := numbers(take(8)).between(1)
	s.wordEnds, s.listEnds = take(4*words), take(4*(words+standIns))
	s.words, s.standIns = take(last(s.wordEnds)), take(len(standIn{})*standIns)
	size := last(s.listEnds)
	if s.err != nil || size > 8*(mostRanges+mostEntries) {
		s.err = ErrMalformed
		return false
	}
	s.lists, s.fetched = slices.Grow(s.lists[:0], size)[:size], append(s.fetched[:0], make([]bool, size/PageBytes+1)...)
	return true
}

func (s *Search) judge(kept *Verdict) {
	*kept = everyKey
	var found, either Verdict
	if s.half != 0 { // see item.PathOf
		s.find(questionMark, &either)
		s.find(firstQuestionMark, &found)
		either.andNot(&found)
		if s.half == item.Bare {
			kept.andNot(&either)
		} else {
			*kept = either
		}
	}
	for _, text := range s.contains {
		s.find(text, &found)
		kept.and(&found)
	}
	if s.half == item.Queried { // the filter looks at the path, and the index does not say where in a key its words are
		if s.contains != nil || s.exclude != nil || s.suffix != nil {
			kept.Sure = Set{}
		}
		return
	}
	if s.suffix != nil {
		either = Verdict{}
		for _, text := range s.suffix {
			s.find(text, &found)
			either.or(&found)
		}
		kept.and(&either)
	}
	for _, text := range s.exclude {
		s.find(text, &found)
		kept.andNot(&found)
	}
}

// find says which keys have a text.
func (s *Search) find(text []part, found *Verdict) {
	s.findPart(&text[0], found)
	for i := 1; i < len(text) && found.Maybe != (Set{}); i++ {
		var next Verdict
		s.findPart(&text[i], &next)
		found.and(&next)
		found.Sure = Set{} // the parts may lie apart
	}
}

// A part that is in very many words, as one letter is, is found sooner by reading the keys. So a search for it gives up
// once their lists have over mostListed bytes. Finding a word takes as long as reading bytesPerWord.
const mostListed, bytesPerWord = 2 * Keys, 32

func (s *Search) findPart(p *part, found *Verdict) {
	*found, s.having = Verdict{}, s.having[:0]
	words := s.wordEnds.len()
	for at, listed := 0, 0; ; {
		n := bytes.Index(s.words[at:], p.text)
		if n < 0 {
			break
		}
		at += n
		word := sort.Search(words-1, func(i int) bool { _, end := s.wordEnds.between(i); return end > at })
		if _, end := s.wordEnds.between(word); at+len(p.text) <= end {
			s.having, at = append(s.having, word), min(end, len(s.words))
			first, last := s.listEnds.between(word)
			listed += last - first
		} else {
			at++
		}
		listed += bytesPerWord
		if listed > mostListed {
			found.Maybe = everyKey.Maybe
			return
		}
	}
	for _, word := range s.having {
		s.addList(word, &found.Sure)
	}
	for i := range len(s.standIns) / len(standIn{}) {
		switch {
		case !p.mayBeIn(standIn(s.standIns[len(standIn{})*i:])):
		case p.length == 0: // the part is only the byte before the run
			s.addList(words+i, &found.Sure)
		default:
			s.addList(words+i, &found.Maybe)
		}
	}
	for i, sure := range &found.Sure {
		found.Maybe[i] |= sure
	}
}

// addList puts the keys of an entry in a set.
func (s *Search) addList(entry int, to *Set) {
	start, end := s.listEnds.between(entry)
	if start > end || end > len(s.lists) {
		s.err = ErrMalformed
	}
	for n := start / PageBytes; n*PageBytes < end && s.err == nil; n++ {
		if !s.fetched[n] {
			var page []byte
			page, s.err = s.page(n)
			copy(s.lists[n*PageBytes:], page)
			s.fetched[n] = true
		}
	}
	if s.err == nil && !to.addList(s.lists[start:end]) {
		s.err = ErrMalformed
	}
}
