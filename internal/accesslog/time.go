package accesslog

import (
	"strconv"
	"strings"
	"time"
)

// A fraction may follow the seconds in any of these.
var (
	commonLayouts = []string{"02/Jan/2006:15:04:05 Z0700", "02/Jan/2006:15:04:05 Z07:00", "02/Jan/2006:15:04:05"}
	otherLayouts  = []string{
		time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05",
		"2006-01-02 15:04:05Z07:00", "2006-01-02 15:04:05Z0700", "2006-01-02 15:04:05 Z0700", time.DateTime,
		"2006/01/02 15:04:05", time.RFC1123Z, time.RFC1123,
	}
)

const longestTime = 64

// parseTime reads a time as logs write it, or returns zero. One with no zone is in this machine's.
func parseTime(text string) time.Time {
	text = strings.Trim(text, "[]")
	if whole, fraction, _ := strings.Cut(text, "."); isDigits(whole) {
		return sinceEpoch(whole, fraction)
	}
	if len(text) < len(time.DateTime) || len(text) > longestTime {
		return time.Time{}
	}
	layouts := otherLayouts
	if text[2] == '/' {
		layouts = commonLayouts
	}
	for _, layout := range layouts {
		if t, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return t
		}
	}
	return time.Time{}
}

// secondsDigits is the length of a Unix time in seconds, from 2001 to 2286.
const secondsDigits = 10

// sinceEpoch reads a Unix time, whose length shows whether it is in s, ms, µs or ns.
func sinceEpoch(whole, fraction string) time.Time {
	if n := len(whole) - secondsDigits; n < 0 || n > 9 || n%3 != 0 || fraction != "" && !isDigits(fraction) {
		return time.Time{}
	}
	seconds, _ := strconv.ParseInt(whole[:secondsDigits], 10, 64)
	nanos, _ := strconv.ParseInt((whole[secondsDigits:] + fraction + "000000000")[:9], 10, 64)
	return time.Unix(seconds, nanos)
}

// startsWithSeconds reports whether a line starts as Squid's native records do.
func startsWithSeconds(line string) bool {
	return len(line) > secondsDigits && isDigits(line[:secondsDigits])
}
