package display

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// A rounding says which way a shortened figure may err. A printed bound is
// still a bound only if lower ones round down and upper ones round up.
type rounding int

const (
	nearest rounding = iota
	down
	up
)

// amount writes a counter's value: as a size if the counter's name speaks of bytes, else in full.
func amount(counter string, n client.Count, r rounding) string {
	if strings.Contains(counter, "bytes") {
		return size(uint64(n), r)
	}
	return grouped(n)
}

// size writes n bytes to four digits, enough to tell bounds 1% apart.
func size(n uint64, r rounding) string {
	if n < 1000 {
		return fmt.Sprintf("%d B", n)
	}
	step, exponent := uint64(1), 3 // n ≈ digits × step, and its first digit stands for 10^exponent
	for n/step >= 10000 {
		step *= 10
		exponent++
	}
	digits, rest := n/step, n%step
	if r == up && rest > 0 || r == nearest && 2*rest >= step {
		digits++
	}
	if digits == 10000 {
		digits, exponent = 1000, exponent+1
	}
	text, point := strconv.FormatUint(digits, 10), exponent%3+1
	return fmt.Sprintf("%s.%s %cB", text[:point], text[point:], "kMGTPE"[exponent/3-1])
}

// grouped writes n with commas between its thousands.
func grouped[N ~int | ~uint64](n N) string {
	text := strconv.FormatUint(uint64(n), 10)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}

// counted writes "1 branch" or "2,400 branches".
func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return grouped(n) + " " + many
}

// share writes part as a percentage of whole, or "-" if the whole is unknown.
func share(part, whole float64) string {
	switch {
	case whole <= 0:
		return "-"
	case part > 0 && part/whole < 0.0001:
		return "<0.01%"
	}
	return fmt.Sprintf("%.2f%%", 100*min(1, part/whole))
}

// age writes a span of time in its largest useful unit.
func age(seconds float64) string {
	seconds = max(0, seconds)
	switch {
	case seconds < 90:
		return fmt.Sprintf("%.0f s", seconds)
	case seconds < 90*60:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.0f h", seconds/3600)
	}
	return fmt.Sprintf("%.0f days", seconds/86400)
}

// moment writes t in the time zone of now, and leaves out what goes without saying.
func moment(t, now time.Time) string {
	t = t.In(now.Location())
	layout := "Mon 2 Jan "
	if t.Year() != now.Year() {
		layout += "2006 "
	}
	layout += "15:04"
	if t.Second() != 0 {
		layout += ":05"
	}
	return t.Format(layout + " MST")
}

// stamp writes t for a program to read, or nothing if t is nil.
func stamp(t *time.Time) string {
	if t == nil {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

// decimal writes n for a program to read, or nothing if n is nil.
func decimal(n *client.Count) string {
	if n == nil {
		return ""
	}
	return strconv.FormatUint(uint64(*n), 10)
}
