package accesslog

import "strings"

// Earlier releases stored the lines that waited for their layout, and overwrote whatever looked like
// a dropped parameter's value. A key may turn out to need that, so such a line is partly counted.

// filler has taken the place of each overwritten byte.
const filler, fillerInKey = 0x7f, "%7F"

// checkRedacted marks the entry of a line that has a filler, if its key lacks something for
// that. whole is the key with all its parameters, and kept the key without the dropped ones.
func (p *Parser) checkRedacted(whole, kept string) {
	e := &p.entry
	hasFiller := func(text string) bool {
		return strings.Contains(text, fillerInKey) || strings.IndexByte(text, filler) >= 0
	}
	// A pattern may end a URL at the filler.
	lacks := hasFiller(kept) || p.pattern != nil && strings.Contains(e.redacted, e.url+e.key+string(rune(filler)))
	_, query, _ := strings.Cut(whole, "?")
	for parameter := range strings.SplitSeq(query, "&") {
		name, _, _ := strings.Cut(parameter, "=")
		lacks = lacks || hasFiller(name)
	}
	if lacks {
		e.whyOtherKey = errRedacted
	}
}
