package item

import "strings"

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

// MayHave reports whether a text can be that of one of the selection's items. A group's text need not pass the filter, as its keys do.
func (s Selection) MayHave(text string) bool {
	if s.Filter == (Filter{}) || s.Depth != 0 {
		return strings.HasPrefix(text, s.Prefix)
	}
	return s.Matcher().Keeps([]byte(text))
}
