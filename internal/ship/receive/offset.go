package receive

import (
	"bytes"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
)

// offsetField is in a JSON record whose sender gives its offset in its file. Then no other record
// has the same text. The name is Treetop's own, since a log's "offset" may be anything.
const offsetField = `"treetop_offset"`

// loggedTime is a date with its time to the second, or the Unix time that starts a line of Squid.
var loggedTime = regexp.MustCompile(`\d\d\\?/\w{3}\\?/\d{4}(?::\d\d){3}|\d{4}[-/]\d\d[-/]\d\d[T ]\d\d:\d\d:\d\d|^"?\d{10}\.`)

// sumAt returns the sum of a line, or false if that has no time. Its high half has only the line's
// second, and its place: the sender, the file and the offset. Two lines share that half only if offsets have started again.
func sumAt(place, line []byte, seed uint64) (xxh3.Uint128, bool) {
	second, ofPlace := loggedTime.Find(line), xxh3.HashSeed(place, seed)
	return xxh3.Uint128{Hi: xxh3.HashSeed(second, ofPlace), Lo: xxh3.HashSeed(line, ofPlace)}, second != nil
}

// A summer makes the sums of JSON records, and reuses its buffers.
type summer struct {
	json  jsontext.Decoder
	input bytes.Buffer
	place []byte
}

// of returns the sum of a record that has a number as its offset, or else zero. Only a field at the top
// counts, since a visitor can put the name into a header. If the record wraps a line that has a time,
// the collector's own is left out: that changes when it reads the line again.
func (s *summer) of(record []byte, seed uint64) xxh3.Uint128 {
	if !bytes.HasPrefix(record, []byte("{")) || !bytes.Contains(record, []byte(offsetField)) {
		return xxh3.Uint128{}
	}
	s.input = *bytes.NewBuffer(record)
	s.json.Reset(&s.input, lenient...)
	s.place = s.place[:0]
	hasOffset, wrapped := false, []byte(nil)
	_, _ = s.json.ReadToken() // the brace
	for s.json.PeekKind() == '"' {
		name, value := s.next(), s.next()
		if value == nil {
			return xxh3.Uint128{}
		}
		switch string(name) {
		case `"date"`, `"timestamp"`, `"@timestamp"`:
			continue
		case `"log"`, `"message"`:
			if wrapped == nil {
				wrapped = value
				continue
			}
		case offsetField:
			digits := bytes.Trim(value, `"`)
			hasOffset = len(digits) > 0 && len(bytes.Trim(digits, "0123456789")) == 0
		}
		s.place = append(append(append(s.place, name...), value...), ',')
	}
	if !hasOffset {
		return xxh3.Uint128{}
	} else if sum, hasTime := sumAt(s.place, wrapped, seed); hasTime {
		return sum
	}
	return xxh3.Hash128Seed(record, seed)
}

// next returns a name or a value, or nil. The decoder reads a bytes.Buffer in place, so that stays valid.
func (s *summer) next() []byte {
	value, _ := s.json.ReadValue()
	return value
}
