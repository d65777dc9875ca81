// Package window says where a window can start and end, and turns what an operator
// writes for a time, such as "today" or "3h", into such a window. The console's
// window.js does the same in the browser, and a test holds the two together.
package window

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Resolve reads both ends of a window. A day or a month is the fleet's, and any other time is in the zone of now.
// An empty text is an open end, and gives the zero time.
//
// It widens a recent time so that the window holds all that was asked for: to a step within the last two hours, and else to a
// whole hour. A midnight of the fleet stays as it is, and the coordinator widens what is older than the hours.
func Resolve(sinceText, untilText string, now time.Time, c Calendar) (since, until time.Time, err error) {
	round := func(t time.Time, up bool) time.Time {
		grid, step := c.Grid(now), c.Hour
		if t.Unix() == c.DayStart(t.Unix()) || t.Unix() < grid.hoursFrom {
			return t.Truncate(time.Second)
		} else if t.Unix() >= grid.stepsFrom {
			step = Step(c.Hour)
		}
		rounded := time.Unix(t.Unix()/step*step, 0)
		if up && rounded.Before(t) {
			return rounded.Add(time.Duration(step) * time.Second)
		}
		return rounded
	}
	var start time.Time
	if sinceText != "" {
		t, err := c.Parse(sinceText, now)
		if err != nil {
			return since, until, err
		}
		if t.After(now) {
			return since, until, fmt.Errorf("the window starts in the future, at %s", sinceText)
		}
		start, since = t, round(t, false)
	}
	if untilText != "" {
		t, err := c.Parse(untilText, now)
		if err != nil {
			return since, until, err
		}
		until = round(t, true)
		if !until.After(since) || t.Before(start) {
			return since, until, errors.New("the window must end after it starts: all of yesterday is since yesterday, until today")
		}
	}
	return since, until, nil
}

// ParseDay returns the start of today, yesterday, a day such as 2027-01-04 or a month such as 2026-12.
func (c Calendar) ParseDay(text string, now time.Time) (start time.Time, isDay bool) {
	d, err := ParseDate(text)
	if ago := slices.Index([]string{"today", "yesterday"}, strings.ToLower(text)); ago >= 0 {
		d, err = c.DateOf(now.Unix())-Date(ago), nil
	}
	return time.Unix(c.Start(d), 0), err == nil
}

// Parse is the function Parse, but a day or a month is the fleet's.
func (c Calendar) Parse(text string, now time.Time) (time.Time, error) {
	if start, isDay := c.ParseDay(text, now); isDay {
		return start, nil
	}
	return Parse(text, now)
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
