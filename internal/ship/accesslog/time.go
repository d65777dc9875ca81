package accesslog

import (
	"regexp"
	"slices"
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
		"2006-01-02 15:04:05 Z07:00", "2006-01-02 15:04:05 MST", "2006-01-02 15:04:05 -0700 MST", "2006/01/02 15:04:05 Z0700",
	}
)

const longestTime = 64

// hasExponent reports whether text may be a number such as 1.7969e+09, as Go and Java write them.
func hasExponent(text string) bool {
	return len(text) > len("1e9") && isDigit(text[0]) && (text[1] == '.' || text[1]|0x20 == 'e') && strings.ContainsAny(text, "eE") && len(text) <= longestTime
}

// parseTime reads a time as logs write it, or returns zero. One with no zone is in localZone, and any other in UTC.
func parseTime(text string) time.Time {
	text = strings.Trim(text, "[]")
	if hasExponent(text) {
		n, _ := strconv.ParseFloat(text, 64)
		text = strconv.FormatFloat(n, 'f', -1, 64)
	}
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
		if t, err := time.ParseInLocation(layout, text, localZone); err == nil && strings.HasSuffix(layout, ":05") {
			return t
		} else if name, offset := t.Zone(); err == nil && (offset != 0 || t.Location() == localZone || slices.Contains([]string{"", "UTC", "GMT"}, name)) {
			// Go gives the offset 0 to a zone whose name it does not know.
			return t.UTC()
		}
	}
	return time.Time{}
}

var (
	clockTime    = regexp.MustCompile(`\d:\d\d:\d\d`)
	leadingStamp = regexp.MustCompile(`^(?:(?:\d+ )?<\d+>(?:1 )?)?\[?(?:(\d{4}[-/]\d\d[-/]\d\d[T ][\d:.,]{8,}(?:Z| ?[+-]\d\d:?\d\d)?|\d{10}\.\d+)|([A-Z][a-z]{2} +\d\d? [\d:]{8}))`)
)

// noteTime takes a field that is meant to be the time.
func (e *entry) noteTime(text string) {
	if t := parseTime(text); !t.IsZero() {
		e.ended = t
	} else if strings.ContainsAny(text, "0123456789") && !isDuration(text) {
		e.hasOddTime = true
	}
}

// isDuration reports whether text is one, which logs call a time too.
func isDuration(text string) bool {
	const day = 86_400_000 // in milliseconds
	if n, err := strconv.ParseFloat(text, 64); err == nil {
		return n < day
	}
	_, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	return err == nil
}

// carriedAt returns the time that syslog or a collector has put before a line, or zero.
func carriedAt(line string) time.Time {
	m := leadingStamp.FindStringSubmatch(line)
	if m == nil {
		return time.Time{}
	}
	t, err := time.Parse(time.Stamp, m[2])
	if err != nil {
		return parseTime(m[1])
	}
	// Syslog's old stamp has no year, so it is the latest that is not in the future.
	for year := time.Now().Year() + 1; ; year-- {
		if at := time.Date(year, t.Month(), t.Day(), t.Hour(), t.Minute(), t.Second(), 0, localZone); time.Until(at) < 24*time.Hour {
			return at
		}
	}
}

// A knownTime is the last time that was read. Most lines have that of the line before.
type knownTime struct {
	text string
	at   time.Time
}

func (k *knownTime) parse(text string) time.Time {
	if text != k.text {
		*k = knownTime{text, parseTime(text)}
	}
	return k.at
}

// readings returns the moments that a result of parseTime can mean. earlier is zero unless the time
// has no zone, and the clocks have shown it twice by now, as when summer time ends.
func readings(t time.Time) (latest, earlier time.Time) {
	if t.Location() != localZone {
		return t, time.Time{}
	}
	const longestChange = 3 * time.Hour
	offset := func(t time.Time) time.Duration {
		_, seconds := t.Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offset(t.Add(-longestChange)), offset(t.Add(longestChange))
	if before <= after {
		return t, time.Time{}
	}
	earlier, latest = t.Add(offset(t)-before), t.Add(offset(t)-after)
	if offset(earlier) != before || offset(latest) != after {
		return t, time.Time{}
	} else if time.Until(latest) > time.Minute {
		return earlier, time.Time{}
	}
	return latest, earlier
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
	return time.Unix(seconds, nanos).UTC()
}

// startsWithSeconds reports whether a line starts as Squid's native records do.
func startsWithSeconds(line string) bool {
	return len(line) > secondsDigits && isDigits(line[:secondsDigits])
}
