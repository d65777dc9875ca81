package item

import (
	"strings"
	"sync"
)

// Includes reports whether every item of another selection is one of s, with the same value. What bounds
// the items of s then bounds those of the other. Groups depend on the prefix and the filter, so only
// the very same selection includes them.
func (s Selection) Includes(other Selection) bool {
	if s.Depth != 0 || other.Depth != 0 {
		return s == other
	}
	narrowed := s
	narrowed.Prefix = other.Prefix
	if s.Filter == (Filter{}) {
		narrowed.Filter = other.Filter
	}
	return narrowed == other && strings.HasPrefix(other.Prefix, s.Prefix)
}

// PrefixOnly reports whether the selection's items are simply the keys under its prefix.
func (s Selection) PrefixOnly() bool { return s.Filter == (Filter{}) && s.Depth == 0 }

// Sieve returns a test of whether a text can be that of one of the selection's items. A group's text need not pass the filter, as its keys do.
// It makes the filter's matcher only once, when that is first needed.
func (s Selection) Sieve() func(text string) bool {
	if s.Filter == (Filter{}) || s.Depth != 0 {
		return func(text string) bool { return strings.HasPrefix(text, s.Prefix) }
	}
	matcher := sync.OnceValue(s.Matcher)
	return func(text string) bool { return matcher().Keeps([]byte(text)) }
}
