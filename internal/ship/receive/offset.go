package receive

import (
	"bytes"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
)

// A fieldRole is what a field at the top of a record, or an attribute of OTLP, says of the record's identity.
type fieldRole int

const (
	// isOffset has the line's offset in its file, and isID tells the record from all others in some other way.
	isOffset fieldRole = iota + 1
	isID
	// isStamp may have the time at which a collector read the line. That changes when it reads the line again.
	isStamp
	// namesLog tells one of a sender's logs from another.
	namesLog
	// wrapsLine has the line's text. So may mayWrapLine, if the record has no such field.
	wrapsLine
	mayWrapLine
)

// fieldRoles lacks a plain "offset", since a log's own may be anything.
var fieldRoles = map[string]fieldRole{
	"treetop_offset": isOffset, "log.file.record_offset": isOffset, "log.record.uid": isID,
	"date": isStamp, "timestamp": isStamp, "@timestamp": isStamp,
	"file": namesLog, "path": namesLog, "filename": namesLog, "host": namesLog, "log.file.path": namesLog, "log.file.name": namesLog,
	"log": wrapsLine, "message": wrapsLine, "line": mayWrapLine, "body": mayWrapLine, "msg": mayWrapLine, "MESSAGE": mayWrapLine,
}

// mayIdentify is a quick test for the names of isOffset and isID.
func mayIdentify(record []byte) bool {
	return bytes.Contains(record, []byte(`_offset"`)) || bytes.Contains(record, []byte(`.uid"`))
}

// loggedTime is a date with its time to the second, or the Unix time that starts a line of Squid.
var loggedTime = regexp.MustCompile(`\d\d\\?/\w{3}\\?/\d{4}(?::\d\d){3}|\d{4}[-/]\d\d[-/]\d\d[T ]\d\d:\d\d:\d\d|^"?\d{10}\.`)

// sumAt returns the sum of a line, or false if that has no time. Its high half has only the line's
// second, and its place: the sender, the file and the offset. Two lines share that half only if offsets have started again.
func sumAt(place, line []byte, seed uint64) (xxh3.Uint128, bool) {
	second, ofPlace := loggedTime.Find(line), xxh3.HashSeed(place, seed)
	return xxh3.Uint128{Hi: xxh3.HashSeed(second, ofPlace), Lo: xxh3.HashSeed(line, ofPlace)}, second != nil
}

// An Extent is where a line is in a log. It is zero if that is not known.
type Extent struct {
	// Log is a hash of the sender, and of its name for the log.
	Log    uint64
	Offset int64
	// Length is that of the line's text. Doubtful is how many of its bytes are not ASCII, and so may have replaced fewer.
	Length, Doubtful int32
}

// extentOf returns that of a line, which is zero if the line is empty.
func extentOf(log uint64, offset int64, line []byte) Extent {
	line = bytes.TrimRight(line, "\r\n")
	if len(line) == 0 || offset < 0 {
		return Extent{}
	}
	e := Extent{Log: log, Offset: offset, Length: int32(len(line))}
	for _, b := range line {
		if b >= utf8.RuneSelf {
			e.Doubtful++
		}
	}
	return e
}

// parseOffset reads a JSON number, or a string of digits.
func parseOffset(value []byte) (offset int64, isNumber bool) {
	n, err := strconv.ParseUint(string(bytes.Trim(value, `"`)), 10, 62)
	return int64(n), err == nil
}

// A summer identifies JSON records, and reuses its buffers.
type summer struct {
	json        jsontext.Decoder
	input       bytes.Buffer
	place, text []byte
}

// identify gives a record its sums and extent, if it has an offset or an id. Only a field at the top
// counts, since a visitor can put the name into a header.
func (s *summer) identify(record []byte, seed uint64) Record {
	r := Record{Line: record}
	if !bytes.HasPrefix(record, []byte("{")) || !mayIdentify(record) {
		return r
	}
	s.input = *bytes.NewBuffer(record)
	s.json.Reset(&s.input, lenient...)
	s.place = s.place[:0]
	var hasID, hasStamp bool
	var wrapped, mayBeLine []byte
	log, offset := seed, int64(-1)
	_, _ = s.json.ReadToken() // the brace
	for s.json.PeekKind() == '"' {
		name, value := s.next(), s.next()
		if value == nil {
			return r
		}
		switch fieldRoles[string(name[1:len(name)-1])] {
		case isStamp:
			hasStamp = true
			continue
		case wrapsLine:
			if wrapped == nil {
				wrapped, mayBeLine = value, value
				continue
			}
		case mayWrapLine:
			if mayBeLine == nil {
				mayBeLine = value
			}
		case namesLog:
			log += xxh3.HashSeed(value, seed)
		case isID:
			hasID = hasID || string(value) != "null" && string(value) != `""`
		case isOffset:
			if n, isNumber := parseOffset(value); isNumber {
				hasID, offset = true, n
			}
		}
		s.place = append(append(append(s.place, name...), value...), ',')
	}
	if !hasID {
		return r
	}
	s.text, _ = jsontext.AppendUnquote(s.text[:0], mayBeLine) // what is no string gives no text
	r.Extent = extentOf(log, offset, s.text)
	var hasTime bool
	r.Sum, hasTime = sumAt(s.place, wrapped, seed)
	if !hasTime {
		r.Sum = xxh3.Hash128Seed(record, seed)
		if hasStamp {
			r.Unstamped = xxh3.Hash128Seed(append(s.place, wrapped...), seed)
		}
	}
	return r
}

// next returns a name or a value, or nil. The decoder reads a bytes.Buffer in place, so that stays valid.
func (s *summer) next() []byte {
	value, _ := s.json.ReadValue()
	return value
}
