package window

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

const (
	// Grace is how many seconds late a line must be before it may no longer count on arrival, unmarked.
	Grace = 60
	// MaxGaps is how many gaps one batch can tell of, and MaxReasonBytes the length of each one's reason.
	MaxGaps, MaxReasonBytes = 8, 200
)

// Lines is what a batch that was made from a log says of that log. Times are in Unix seconds.
type Lines struct {
	// Ended spans the times at which the batch's requests ended, but for those of Strays.
	Ended Period `json:"ended,omitzero"`
	// Strays spans the lines that stood in the log after one that was at least Grace newer.
	Strays Period `json:"strays,omitzero"`
	Gaps   []Gap  `json:"gaps,omitempty"`
	// DatedLater means that the batch was first made without times, so that they are no part of its contents.
	DatedLater bool `json:"dated_later,omitempty"`
	// BytesServed means that the log did not say what the cache had fetched.
	BytesServed bool `json:"bytes_served,omitempty"`
	// Imported has the files from which an import has taken the batch's lines.
	Imported []ImportedFile `json:"imported,omitempty"`
}

// A Period is the first and the last of some seconds, which are after 0. The zero Period has none.
type Period [2]int64

// IsZero reports whether the period has no seconds.
func (p Period) IsZero() bool { return p == Period{} }

// Join returns the shortest period that holds both.
func (p Period) Join(other Period) Period {
	switch {
	case p.IsZero():
		return other
	case other.IsZero():
		return p
	}
	return Period{min(p[0], other[0]), max(p[1], other[1])}
}

// Touches reports whether the window from since to until has any of the period. An until of 0 is no end.
func (p Period) Touches(since, until int64) bool {
	return p[1] >= since && (until == 0 || p[0] < until)
}

// Within reports whether that window has all of the period.
func (p Period) Within(since, until int64) bool { return p[0] >= since && (until == 0 || p[1] < until) }

// A Gap is a time in which a log may have had lines that will never be counted.
type Gap struct {
	// Since is 0 if its start is not known, and Until if it lasted until the batch arrived. Both seconds are in it.
	Since  int64  `json:"since,omitempty"`
	Until  int64  `json:"until,omitempty"`
	Reason string `json:"reason"`
}

// Reason returns text as a gap may have it: printable, and of at most MaxReasonBytes.
func Reason(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, strings.ToValidUTF8(text[:min(len(text), MaxReasonBytes)], ""))
}

// String returns the text that ParseLines reads, which is one line of JSON.
func (l *Lines) String() string {
	text, _ := json.Marshal(l) // numbers and strings cannot fail
	return string(text)
}

// ParseLines reads and checks what a batch says of its log.
func ParseLines(text string) (*Lines, error) {
	l, decoder := new(Lines), json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(l); err != nil {
		return nil, err
	} else if !json.Valid([]byte(text)) {
		return nil, errors.New("it must be one JSON object")
	}
	for _, p := range []Period{l.Ended, l.Strays} {
		if !p.IsZero() && (p[0] < 1 || p[1] < p[0] || p[1] > l.Ended[1]) {
			return nil, errors.New("ended and strays must each be a first and a last time, in Unix seconds, and no stray can be the newest line")
		}
	}
	if len(l.Gaps) > MaxGaps {
		return nil, fmt.Errorf("a batch has at most %d gaps", MaxGaps)
	}
	for i, file := range l.Imported {
		if i == MaxImportedInBatch || !file.isValid() {
			return nil, fmt.Errorf("a batch has at most %d imported files, each with a tail that ends at its offset", MaxImportedInBatch)
		}
	}
	for i, gap := range l.Gaps {
		if gap.Since < 0 || gap.Until != 0 && gap.Until < gap.Since {
			return nil, errors.New("a gap's since and until must be Unix seconds, in that order")
		}
		l.Gaps[i].Reason = Reason(gap.Reason)
	}
	return l, nil
}
