package accesslog

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth is how deep in nested objects fields are looked for.
const maxDepth = 6

// A jsonReader walks over one object.
type jsonReader struct {
	text    string
	input   bytes.Buffer
	decoder jsontext.Decoder
	path    []byte // the names that lead to the present value, with dots between them
}

// readJSON reads a line that is one JSON object.
func (p *Parser) readJSON(line string) error {
	if err := p.offerJSON(line); err != nil {
		return err
	}
	return p.readLabelled()
}

// offerJSON offers each field of such a line.
func (p *Parser) offerJSON(line string) error {
	j := &p.json
	j.text, j.path, p.labelled = mendJSON(strings.TrimRight(line, ", \t")), j.path[:0], labelledLine{}
	j.input.Reset()
	j.input.WriteString(j.text)
	j.decoder.Reset(&j.input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err := p.readValue(0); err != nil {
		return errBadJSON
	} else if _, err := j.decoder.ReadToken(); err != io.EOF {
		return errBadJSON
	}
	p.line.form = jsonForm
	return nil
}

// readValue reads the next value, and offers each text or number in it under the name of its path.
func (p *Parser) readValue(depth int) error {
	j := &p.json
	if j.decoder.PeekKind() != '{' || depth == maxDepth {
		raw, err := j.decoder.ReadValue()
		if err != nil {
			return err
		}
		m := p.meanings[string(j.path)] // this look-up makes no copy of the path
		if m == nil {
			m = p.meaningOf(string(j.path))
		}
		end := int(j.decoder.InputOffset())
		text := plain(j.text[end-len(raw) : end])
		if raw[0] == '[' && len(text) == len(raw) {
			text = listed(m, text)
		}
		p.offer(m, text)
		return nil
	}
	if _, err := j.decoder.ReadToken(); err != nil {
		return err
	}
	if depth > 0 {
		j.path = append(j.path, '.')
	}
	for parent := len(j.path); j.decoder.PeekKind() != '}'; {
		name, err := j.decoder.ReadValue()
		if err != nil {
			return err
		}
		j.path = append(j.path[:parent], name[1:len(name)-1]...)
		if err := p.readValue(depth + 1); err != nil {
			return err
		}
	}
	_, err := j.decoder.ReadToken()
	return err
}

// plain returns the text of a JSON value. Null is empty, and a list of one text is that text, which
// is how Caddy logs a header.
func plain(raw string) string {
	text := raw
	if raw[0] == '[' {
		text = strings.TrimSpace(raw[1 : len(raw)-1])
	}
	switch {
	case raw == "null":
		return ""
	case !strings.HasPrefix(text, `"`) || closingQuote(text, 0) != len(text)-1:
		return raw
	case !strings.Contains(text, `\`):
		return text[1 : len(text)-1]
	}
	unquoted, _ := jsontext.AppendUnquote(nil, text) // half a surrogate pair becomes U+FFFD
	return string(unquoted)
}

// listed returns the value of a field that is a list, but not of one text. An empty list is no value. A
// detail's values are joined, as HTTP joins those of a header and nginx those of the servers that it tried.
func listed(m *meaning, raw string) string {
	var values []string
	if m.role == cacheRole || m.role == headerRole || m.role == sizeRole || m.role == noRole && m.detail == 0 ||
		json.Unmarshal([]byte(raw), &values) != nil || len(values) > 0 && m.detail == 0 {
		return raw
	}
	return strings.Join(values, ", ")
}

// mendJSON makes JSON of what nginx writes. Without escape=json it writes \xE9, which JSON does
// not have. With it, it leaves bytes that are not UTF-8 as they came. Those are percent-encoded,
// since a decoder would make them all alike.
func mendJSON(line string) string {
	if !strings.Contains(line, `\x`) && utf8.ValidString(line) {
		return line
	}
	var unescaped, out []byte
	for i := 0; i < len(line); i++ {
		switch rest := line[i+1:]; {
		case line[i] != '\\' || rest == "":
			unescaped = append(unescaped, line[i])
		case rest[0] != 'x' || !isHex(rest[1:]):
			unescaped, i = append(unescaped, '\\', rest[0]), i+1
		case unhex(rest[1:]) < utf8.RuneSelf:
			unescaped, i = append(unescaped, `\u00`+rest[1:3]...), i+3
		default:
			unescaped, i = append(unescaped, unhex(rest[1:])), i+3
		}
	}
	for len(unescaped) > 0 {
		r, size := utf8.DecodeRune(unescaped)
		if r == utf8.RuneError && size == 1 {
			out = fmt.Appendf(out, "%%%02X", unescaped[0])
		} else {
			out = append(out, unescaped[:size]...)
		}
		unescaped = unescaped[size:]
	}
	return string(out)
}
