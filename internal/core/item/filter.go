package item

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// These limits are part of the public interface. A filter travels to every branch with each question.
const (
	MaxDepth       = 16
	MaxFilterTexts = 16
	MaxFilterBytes = 1024
)

// Texts is a set of texts as one string, so that it can be compared. They are sorted, with a zero byte between each two.
type Texts string

// NewTexts returns the set of some texts. They must pass CheckKey.
func NewTexts(texts ...string) Texts {
	return Texts(strings.Join(slices.Compact(slices.Sorted(slices.Values(texts))), "\x00"))
}

// List returns the texts in order.
func (t Texts) List() []string {
	if t == "" {
		return nil
	}
	return strings.Split(string(t), "\x00")
}

// A Filter keeps the keys that have every one of Contains, none of Exclude, and one of Suffix if that has any.
// It looks at the whole key, prefix included. The zero Filter keeps all keys.
type Filter struct {
	Contains, Exclude, Suffix Texts
	Half                      Half
}

// NewFilter returns a filter, or says what is wrong with its texts.
func NewFilter(contains, exclude, suffix []string) (Filter, error) {
	texts, size := slices.Concat(contains, exclude, suffix), 0
	for _, text := range texts {
		size += len(text)
	}
	if len(texts) > MaxFilterTexts || size > MaxFilterBytes {
		return Filter{}, fmt.Errorf("contains, exclude and suffix may have %d texts of %d bytes in all, not %d of %d", MaxFilterTexts, MaxFilterBytes, len(texts), size)
	}
	for _, text := range texts {
		if CheckKey([]byte(text)) != nil {
			return Filter{}, fmt.Errorf("each contains, exclude and suffix must be UTF-8 text that is not empty and has no control characters, not %.40q", text)
		}
	}
	return Filter{Contains: NewTexts(contains...), Exclude: NewTexts(exclude...), Suffix: NewTexts(suffix...)}, nil
}

// Check says why a selection that came from outside cannot be served, or returns nil.
func (s Selection) Check() error {
	if s.Space >= Spaces {
		return fmt.Errorf("no key space has the number %d", s.Space)
	}
	if s.Depth < 0 || s.Slashes() > MaxDepth {
		return fmt.Errorf("depth must be 1 to %d, not %d", MaxDepth, s.Depth)
	}
	_, err := NewFilter(s.Filter.Contains.List(), s.Filter.Exclude.List(), s.Filter.Suffix.List())
	return err
}

// A Matcher finds the items to which keys belong in a selection.
type Matcher struct {
	prefix string
	depth  int
	paths  bool
	half   Half
	suffix []string
	// endings has the suffixes that allow each byte in a key's last place, and in the two before it.
	endings *[endingBytes][256]textSet
	// texts are those of Contains and then those of Exclude. A kept key has just the ones in wanted.
	texts  []string
	wanted textSet
	finder finder
}

const endingBytes = 3

// Matcher returns the matcher of the selection's Prefix, Filter and Depth. The selection must pass Check.
func (s Selection) Matcher() *Matcher {
	contains := s.Filter.Contains.List()
	texts := slices.Concat(contains, s.Filter.Exclude.List())
	m := &Matcher{
		prefix: s.Prefix, depth: s.Slashes(), paths: s.Paths() || s.Filter.Half == Queried, half: s.Filter.Half, suffix: s.Filter.Suffix.List(),
		texts: texts, wanted: 1<<len(contains) - 1, finder: newFinder(texts),
	}
	if m.suffix != nil {
		m.endings = new([endingBytes][256]textSet)
	}
	for i, text := range m.suffix {
		for back := range m.endings {
			for c := range 256 {
				if back >= len(text) || text[len(text)-1-back] == byte(c) {
					m.endings[back][c] |= 1 << i
				}
			}
		}
	}
	return m
}

// Bytes returns about how much memory the matcher takes.
func (m *Matcher) Bytes() int { return 8 * cap(m.finder) }

// Keeps reports whether a key has the prefix and passes the filter.
func (m *Matcher) Keeps(key []byte) bool {
	if m.paths || m.half != 0 {
		path := PathOf(key)
		if m.half != 0 && (len(path) < len(key)) != (m.half == Queried) {
			return false
		}
		key = path
	}
	return len(key) >= len(m.prefix) && string(key[:len(m.prefix)]) == m.prefix && m.passes(key)
}

func (m *Matcher) passes(key []byte) bool {
	return (m.suffix == nil || m.hasSuffix(key)) && m.finder.in(key) == m.wanted
}

// Excludes reports whether the start of a key has a text that no kept key may have.
func (m *Matcher) Excludes(start []byte) bool {
	if m.paths || m.half != 0 {
		start = PathOf(start)
	}
	return m.finder.in(start)&^m.wanted != 0
}

// mayEnd returns the suffixes that agree with a key's last bytes.
func (m *Matcher) mayEnd(last *[endingBytes]byte) textSet {
	return m.endings[0][last[2]] & m.endings[1][last[1]] & m.endings[2][last[0]]
}

func (m *Matcher) hasSuffix(key []byte) bool {
	likely := textSet(1<<len(m.suffix) - 1)
	if len(key) >= endingBytes {
		likely = m.mayEnd((*[endingBytes]byte)(key[len(key)-endingBytes:]))
	}
	for ; likely != 0; likely &= likely - 1 {
		if text := m.suffix[likely.first()]; len(key) >= len(text) && string(key[len(key)-len(text):]) == text {
			return true
		}
	}
	return false
}

// Group returns a kept key's text up to and including the depth's slash after the prefix. It returns nil if the
// selection has no depth or the key has fewer slashes. The key is then an item by itself, and no group has its text.
//
// By path it goes by the key's path, which is the group of a key that has a query and too few slashes. A bare key may have that text too.
func (m *Matcher) Group(key []byte) []byte {
	path := key
	if m.paths {
		path = PathOf(key)
	}
	group := m.directory(path)
	if group == nil && len(path) < len(key) {
		return path
	}
	return group
}

func (m *Matcher) directory(key []byte) []byte {
	end, left := len(m.prefix), m.depth
	if left == 0 || bytes.Count(key[min(end, len(key)):], []byte{'/'}) < left {
		return nil
	}
	for ; end+8 <= len(key); end += 8 {
		n := slashesIn(binary.LittleEndian.Uint64(key[end:]))
		if n >= left {
			break
		}
		left -= n
	}
	for ; end < len(key) && left > 0; end++ {
		if key[end] == '/' {
			left--
		}
	}
	return key[:end]
}

// slashesIn counts those among eight bytes. Slashes are so close together that a search for each costs several times as much.
func slashesIn(word uint64) int {
	const ones, low = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	word ^= '/' * ones
	// Only in a byte that is now 0 is the top bit neither set nor carried into.
	return bits.OnesCount64(^(word&low + low | word | low))
}
