package ship

import (
	"bytes"
	"errors"
	"regexp"
)

var (
	// ncsaLaterRecord is a record's time, request, status and size. A web client can put a time at the end of a field, but no
	// quotation mark of its own after it. The one that closes the field is followed by a space, which no request starts with.
	ncsaLaterRecord  = regexp.MustCompile(`\[(?:` + zonedTime.String() + `)\] "[^ "]+ (?:[^"\\]|\\.)*" (?:\d{3}|-) (?:\d+|-)(?: |$)`)
	errJoinedRecords = errors.New("a second record starts within the line")
)

// hasSecondRecord reports whether a line of nginx or Varnish has been torn after the start of its request, and goes on with another record.
// The first record's cache status and host would then be taken from the second.
func hasSecondRecord(line []byte) bool {
	afterTime := []byte(`] "`) // a user's name cannot have this either
	_, rest, _ := bytes.Cut(line, afterTime)
	return bytes.Contains(rest, afterTime) && ncsaLaterRecord.Match(rest)
}
