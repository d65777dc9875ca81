package receive

import (
	"bytes"
	"io"
	"regexp"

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
			line, _ := jsontext.AppendUnquote(nil, value) // what is not UTF-8 becomes U+FFFD
			add(bytes.TrimRight(line, "\r\n"))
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
