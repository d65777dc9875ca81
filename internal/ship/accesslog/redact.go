package accesslog

import (
	"bytes"
	"strings"
)

// Lines that wait for their layout are stored, and must not keep a secret that the rules drop from
// keys. It is not known which field is the URL, so Redact goes by the look of a query, wherever one
// is. It keeps each line's length, which shows whether a cache or a runtime has cut it.
//
// It may overwrite something that a key turns out to need, and the rules may change meanwhile. So
// the reader does not trust it: a line whose key has lost anything is partly counted.

const (
	// filler takes the place of each overwritten byte. It is valid in JSON, and parts no fields.
	filler, fillerInKey = 0x7f, "%7F"
	// jsonAmpersand is how Docker and other programs in Go write one.
	jsonAmpersand = `\u0026`
	// jsonEquals is how Gson writes that sign.
	jsonEquals = `\u003d`
)

// mayPartFields has the bytes that a query can have, but that a format may also put between fields.
var mayPartFields = newByteSet(",;:|'#^`()[]{}<>")

// Redact overwrites, in place, the value of each parameter that the rules drop.
func (p *Parser) Redact(lines []byte) {
	if !p.rules.SettlesQueries() {
		return
	}
	for from := 0; from < len(lines); from++ {
		end := from
		for end < len(lines) && lines[end] > ' ' && lines[end] != '"' && !endsWord(lines[end:]) {
			end++
		}
		word, rest := lines[from:end], lines[end:]
		if bytes.ContainsAny(word, "?=") {
			isQuoted := from > 0 && lines[from-1] == '"' && bytes.HasPrefix(bytes.TrimPrefix(rest, []byte{'\\'}), []byte{'"'})
			p.redactWord(word, isQuoted, (isQuoted || bytes.HasPrefix(rest, []byte(" HTTP/"))) && isTarget(string(word)))
		}
		from = end
		if from+1 < len(lines) && lines[from] == '\\' {
			from++
		}
	}
}

// endsWord reports whether text starts with the escape of a quotation mark, a blank or a backslash.
func endsWord(text []byte) bool {
	return text[0] == '\\' && (len(text) == 1 || strings.IndexByte(`"nrt\`, text[1]) >= 0)
}

// redactWord is for text with no blank or quotation mark. Unless it isURL, it may be several fields.
func (p *Parser) redactWord(word []byte, isQuoted, isURL bool) {
	inQuery, isLabelled, mayRestart := false, isQuoted, true
	for at := 0; at < len(word); {
		// A piece ends at the next byte that can start a parameter or a field.
		end := at
		for end < len(word) && ampersandAt(word[end:]) == 0 && (word[end] != '?' || !mayRestart) && (isURL || !mayPartFields[word[end]]) {
			end++
		}
		piece := word[at:end]
		if inQuery && (word[at-1] == '?' || word[at-1] == '&' || bytes.HasSuffix(word[:at], []byte(jsonAmpersand))) {
			p.redactParameter(piece)
		} else if !isURL && p.redactField(piece, isLabelled, ampersandAt(word[end:]) > 0) {
			inQuery = true
		}
		if end == len(word) {
			return
		}
		switch word[end] {
		case '?':
			inQuery, mayRestart = true, false
		case ',', ';', '|':
			mayRestart = true
		}
		isLabelled, at = word[end] == ':', end+max(1, ampersandAt(word[end:]))
	}
}

// ampersandAt returns the length of an ampersand that starts a text, or 0.
func ampersandAt(text []byte) int {
	if len(text) > 0 && text[0] == '&' {
		return 1
	} else if bytes.HasPrefix(text, []byte(jsonAmpersand)) {
		return len(jsonAmpersand)
	}
	return 0
}

// redactField is for text that follows no question mark, and reports whether it starts a query in a
// field of its own. A lone NAME=VALUE may as well be a labelled field, so it stays if it could have
// a role. Where the rules do not name it, it also stays unless it has a label or quotation marks.
func (p *Parser) redactField(text []byte, isLabelled, goesOn bool) (isQuery bool) {
	label, value, ok := strings.Cut(string(text), "=")
	if !ok || strings.HasPrefix(label, "/") {
		return goesOn && !isTarget(label) // a path may have an ampersand
	}
	isNamed, m := matchesParam(p.rules.DropParams, label), p.meaningOf(label)
	hasRole := m.role != noRole && !isLabelled || m.counter > 0
	switch {
	case hasRole && isTarget(value):
		return false
	case !isNamed && !isLabelled && (m.role == queryRole || strings.Contains(strings.TrimRight(value, "="), "=")):
		return p.redactField(text[len(label)+1:], true, goesOn)
	case goesOn:
	case hasRole, !isNamed && !isLabelled:
		return false
	case isDecimal(value), isTarget(value), isCacheWord(value), isTime(field{text: value}), isDomain(value) && value == strings.ToLower(value):
		return false
	}
	p.redactParameter(text)
	return true
}

// redactParameter overwrites a parameter's value if the rules drop it. Escapes stay, for their readers.
func (p *Parser) redactParameter(parameter []byte) {
	name, value, hasValue := bytes.Cut(parameter, []byte{'='})
	if at := bytes.Index(name, []byte(jsonEquals)); at >= 0 {
		name, value, hasValue = name[:at], parameter[at+len(jsonEquals):], true
	}
	if !hasValue && p.rules.DropQuery {
		value = name
	} else if !p.rules.DropQuery && !p.rules.dropsParam(respell(string(name))) {
		return
	}
	for i := 0; i < len(value); i++ {
		switch {
		case value[i] != '\\':
			value[i] = filler
		case bytes.HasPrefix(value[i:], []byte(`\x`)):
			i += len("xFF")
		case bytes.HasPrefix(value[i:], []byte(`\u`)):
			i += len("uFFFF")
		default:
			i++
		}
	}
}

// checkRedacted marks the entry of a line that Redact has changed, if its key lacks something for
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
