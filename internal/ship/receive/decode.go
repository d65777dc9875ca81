package receive

import (
	"bytes"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// arrayStart tells a JSON array from a line that starts with a time in brackets.
var arrayStart = regexp.MustCompile(`^\[\s*[{"\]]`)

// lenient leaves the text of a record as it is, for the parser to judge.
var lenient = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true)}

// decodeLines reads lines as a log has them, JSON or not, or one JSON array of records or of lines.
func decodeLines(body []byte, mediaType string, seed uint64) (records []Record, _ error) {
	var sums summer
	add := func(line []byte) {
		records = append(records, Record{Line: line, Sum: sums.of(line, seed)})
	}
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	trimmed := bytes.TrimSpace(body)
	if arrayStart.Match(trimmed) {
		err := readArray(trimmed, add)
		return records, err
	}
	// One object may be indented over several lines.
	if one := jsontext.Value(trimmed); mediaType == "application/json" && one.Kind() == '{' && one.Compact(lenient...) == nil {
		body = one
	}
	for line := range bytes.Lines(body) {
		line = bytes.TrimRight(line, "\r\n")
		if len(line) > 0 {
			add(line)
		}
		if len(records) > MostRecords {
			return nil, errTooLarge
		}
	}
	return records, nil
}

func readArray(text []byte, add func(line []byte)) error {
	d := jsontext.NewDecoder(bytes.NewBuffer(text), lenient...)
	_, err := d.ReadToken()
	for n := 0; err == nil && d.PeekKind() != ']'; n++ {
		var value jsontext.Value
		value, err = d.ReadValue()
		switch {
		case n == MostRecords:
			return errTooLarge
		case err != nil:
		case value.Kind() == '"':
			add(bytes.TrimRight(unquote(value), "\r\n"))
		case value.Kind() == '{':
			value = value.Clone()
			if bytes.ContainsAny(value, "\r\n") {
				err = value.Compact(lenient...)
			}
			add(value)
		default:
			return errArray
		}
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	if _, end := d.ReadToken(); err != nil || end != io.EOF {
		return errArray
	}
	return nil
}

// unquote returns the text of a JSON string.
func unquote(value []byte) []byte {
	text, err := jsontext.AppendUnquote(nil, value)
	if err == nil {
		return text
	}
	return convertUTF8(nil, value[1:len(value)-1], func(run []byte) []byte {
		text, _ := jsontext.AppendUnquote(nil, slices.Concat([]byte{'"'}, run, []byte{'"'}))
		return text
	})
}

// convertUTF8 appends a text, with each run of UTF-8 converted and the other bytes as they are.
// The JSON library would replace those with U+FFFD, and so give different URLs one key.
func convertUTF8(to, text []byte, convert func(run []byte) []byte) []byte {
	start := 0
	for i := 0; i < len(text); {
		r, size := utf8.DecodeRune(text[i:])
		if r == utf8.RuneError && size == 1 {
			if i > start {
				to = append(to, convert(text[start:i])...)
			}
			to, start = append(to, text[i]), i+1
		}
		i += size
	}
	return append(to, convert(text[start:])...)
}
