// Package window says where a window can start and end, and turns what an operator
// writes for a time, such as "today" or "3h", into such a window. The console's
// window.js does the same in the browser, and a test holds the two together.
package window

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Resolve reads both ends in the time zone of now, and widens them so that the window
// holds all that was asked for: to steps within the last two hours, and else to whole
// hours. A midnight always rounds down to an hour: in a time zone that is half an hour off, yesterday
// must still end where today begins. An empty text is an open end, and gives the zero time.
//
// An end before the hours that are kept is widened to a midnight UTC, even if it is a local midnight.
// A time that is written in UTC is never taken for a local midnight, so it gives the same window in every zone.
func Resolve(sinceText, untilText string, now time.Time, hourSeconds int64) (since, until time.Time, err error) {
	round := func(t time.Time, text string, up bool) time.Time {
		step, isMidnight := hourSeconds, t.Equal(midnight(t, 0)) && !strings.HasSuffix(text, "Z")
		if !isMidnight && t.Unix() >= At(now, hourSeconds).scales[0].from {
			step = Step(hourSeconds)
		} else if t.Unix() < (now.Unix()/step-KeptHours)*step {
			step, isMidnight = step*hoursPerDay, false
		}
		rounded := time.Unix(t.Unix()/step*step, 0)
		if up && !isMidnight && rounded.Before(t) {
			return rounded.Add(time.Duration(step) * time.Second)
		}
		return rounded
	}
	var start time.Time
	if sinceText != "" {
		t, err := Parse(sinceText, now)
		if err != nil {
			return since, until, err
		}
		if t.After(now) {
			return since, until, fmt.Errorf("the window starts in the future, at %s", sinceText)
		}
		start, since = t, round(t, sinceText, false)
	}
	if untilText != "" {
		t, err := Parse(untilText, now)
		if err != nil {
			return since, until, err
		}
		until = round(t, untilText, true)
		if !until.After(since) || t.Before(start) {
			return since, until, errors.New("the window must end after it starts: all of yesterday is since yesterday, until today")
		}
	}
	return since, until, nil
}

// midnight returns the start of the day that lies days after t's, in t's time zone.
func midnight(t time.Time, days int) time.Time {
	return local(time.Date(t.Year(), t.Month(), t.Day()+days, 0, 0, 0, 0, time.UTC), t.Location())
}

// local returns when a zone's clocks show what those of UTC do at wall. A time that they skip lies after the skip, as in a browser.
// time.Date may put it before, and so in the day before.
func local(wall time.Time, zone *time.Location) time.Time {
	t := time.Date(wall.Year(), wall.Month(), wall.Day(), wall.Hour(), wall.Minute(), wall.Second(), wall.Nanosecond(), zone)
	_, offset := t.Zone()
	return t.Add(max(0, wall.Sub(t)-time.Duration(offset)*time.Second))
}

var daysAgo = regexp.MustCompile(`^(\d{1,4})d$`)

// longestLast keeps the start of a window well after 1970.
const longestLast = 3660 * hoursPerDay * time.Hour

// ParseLast reads the length of a window that ends now: a duration, or a number of days of 24 hours.
func ParseLast(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if m := daysAgo.FindStringSubmatch(text); m != nil {
		days, _ := strconv.Atoi(m[1])
		d, err = time.Duration(days)*hoursPerDay*time.Hour, nil
	}
	if err != nil || d <= 0 || d > longestLast {
		return 0, fmt.Errorf("%q is not a length such as 30s, 15m or 7d, of more than 0 and at most ten years", text)
	}
	return d, nil
}

// Parse reads one time in the time zone of now, and does not round it.
func Parse(text string, now time.Time) (time.Time, error) {
	switch strings.ToLower(text) {
	case "now":
		return now, nil
	case "today":
		return midnight(now, 0), nil
	case "yesterday":
		return midnight(now, -1), nil
	}
	if m := daysAgo.FindStringSubmatch(text); m != nil {
		days, _ := strconv.Atoi(m[1])
		return now.AddDate(0, 0, -days), nil
	}
	if d, err := time.ParseDuration(text); err == nil && d > 0 {
		return now.Add(-d), nil
	}
	if t, err := time.Parse("15:04", text); err == nil {
		return local(time.Date(now.Year(), now.Month(), now.Day(), t.Hour(), t.Minute(), 0, 0, time.UTC), now.Location()), nil
	}
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		return t.In(now.Location()), nil
	}
	for _, layout := range []string{time.DateOnly, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04", "2006-01-02T15:04:05"} {
		if t, err := time.Parse(layout, text); err == nil {
			return local(t, now.Location()), nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time: write today, yesterday, 3h, 7d, 09:00, 2027-01-04 or 2027-01-04 09:00", text)
}
