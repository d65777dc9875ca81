package window

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// mostEarlierZones keeps the settings small. They cross each link with every hello.
const mostEarlierZones = 6

// Zones say which time zone a fleet's days and months go by. Branches keep counts only as of the
// midnights that they knew of, so a day stays in the zone that the fleet had when it began.
type Zones struct {
	// Zone is a name such as Europe/Berlin, or empty for UTC.
	Zone string `json:"zone,omitempty"`
	// EarlierZones are those that it has replaced, oldest first. The coordinator fills them in.
	EarlierZones []EarlierZone `json:"earlier_zones,omitempty"`
}

// An EarlierZone was replaced at the Unix time Until.
type EarlierZone struct {
	Zone  string `json:"zone"`
	Until int64  `json:"until"`
}

// Changed returns the zones once another has been chosen at the Unix time now.
func (z Zones) Changed(to string, now, hour int64) Zones {
	if cmp.Or(to, "UTC") == cmp.Or(z.Zone, "UTC") {
		return Zones{to, z.EarlierZones}
	}
	earlier, c := z.EarlierZones, z.Calendar(hour)
	// A zone that no day has begun in yet leaves no trace.
	if n := len(c.eras); n > 1 && now < min(c.Start(c.eras[n-1].from), c.midnight(c.eras[n-1].from, c.eras[n-2].zone)) {
		return Zones{earlier[n-2].Zone, earlier[:n-2]}.Changed(to, now, hour)
	}
	earlier = append(slices.Clone(earlier), EarlierZone{cmp.Or(z.Zone, "UTC"), now})
	return Zones{to, earlier[max(0, len(earlier)-mostEarlierZones):]}
}

// ArePossible reports whether changes up to the Unix time now can have made z.
func (z Zones) ArePossible(now int64) bool {
	var since int64
	for _, earlier := range z.EarlierZones {
		if _, err := LoadZone(earlier.Zone); err != nil || earlier.Until < since || earlier.Until > now {
			return false
		}
		since = earlier.Until
	}
	return len(z.EarlierZones) <= mostEarlierZones
}

// A Date is a number of days since 1 January 1970.
type Date int64

const secondsPerHour, secondsPerDay = 3600, hoursPerDay * 3600

func dateOn(year int, month time.Month, day int) Date {
	return Date(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay)
}

func (d Date) inUTC() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// Month returns the first day of d's month.
func (d Date) Month() Date { return d - Date(d.inUTC().Day()-1) }

// AddMonths returns the same day so many months later, or the last of a month that is too short.
func (d Date) AddMonths(n int) Date {
	year, month, day := d.inUTC().Date()
	return min(dateOn(year, month+time.Month(n), day), dateOn(year, month+time.Month(n)+1, 0))
}

// String writes a date as 2026-12-31.
func (d Date) String() string { return d.inUTC().Format(time.DateOnly) }

// MonthName writes a date's month as 2026-12.
func (d Date) MonthName() string { return d.inUTC().Format("2006-01") }

// A fleet with a short hour has got far beyond the year 9999.
var datePattern = regexp.MustCompile(`^(\d{4,7})-(\d\d)(?:-(\d\d))?$`)

var errNoDate = errors.New("it is not a day such as 2027-01-04, or a month such as 2026-12")

// ParseDate reads a day such as 2027-01-04. A month such as 2026-12 gives its first day.
func ParseDate(text string) (Date, error) {
	m := datePattern.FindStringSubmatch(text)
	if m == nil {
		return 0, errNoDate
	}
	year, _ := strconv.Atoi(m[1])
	month, _ := strconv.Atoi(m[2])
	day, _ := strconv.Atoi(cmp.Or(m[3], "1"))
	d := dateOn(year, time.Month(month), day)
	if d <= 0 || text != d.String() && text != d.MonthName() {
		return 0, errNoDate
	}
	return d, nil
}

// A Calendar says when a fleet's days and months start, in Unix seconds. Each starts on a step.
// In a fleet with a short hour the whole calendar has run that much faster since 1970.
type Calendar struct {
	// Hour is the fleet's, in seconds.
	Hour int64
	// eras are in order, and are empty for UTC.
	eras []era
}

// An era is the days from one on that start in a zone.
type era struct {
	from Date
	zone *time.Location
	// start is that of the first day.
	start int64
}

// Calendar returns that of a fleet with this hour. A zone that this machine does not know is UTC.
func (z Zones) Calendar(hour int64) Calendar {
	c := Calendar{Hour: hour}
	if z.Zone == "" && len(z.EarlierZones) == 0 {
		return c
	}
	var changed int64
	for _, next := range append(slices.Clip(z.EarlierZones), EarlierZone{Zone: z.Zone}) {
		zone, _ := LoadZone(next.Zone)
		e := era{from: math.MinInt64, zone: zone}
		if len(c.eras) > 0 {
			// The first day of a new zone is one that had not begun in either.
			e.from = c.DateOf(changed) + 1
			for c.midnight(e.from, zone) <= changed {
				e.from++
			}
			// Two zones can be over a day apart.
			e.start = max(c.midnight(e.from, zone), c.Start(e.from-1)+Step(hour))
		}
		c.eras, changed = append(c.eras, e), next.Until
	}
	return c
}

// ZoneOf returns the zone in which a day starts.
func (c Calendar) ZoneOf(d Date) *time.Location { return c.eraOf(d).zone }

func (c Calendar) eraOf(d Date) era {
	for i, e := range slices.Backward(c.eras) {
		if d >= e.from || i == 0 {
			return e
		}
	}
	return era{zone: time.UTC}
}

func (c Calendar) midnight(d Date, zone *time.Location) int64 {
	return down(local(d.inUTC(), zone).Unix()*c.Hour/secondsPerHour, Step(c.Hour))
}

// Start returns when a day starts.
func (c Calendar) Start(d Date) int64 {
	if len(c.eras) == 0 {
		return int64(d) * hoursPerDay * c.Hour
	}
	e := c.eraOf(d)
	if d == e.from {
		return e.start
	}
	return c.midnight(d, e.zone)
}

// DateOf returns the day that has the second t.
func (c Calendar) DateOf(t int64) Date {
	day := hoursPerDay * c.Hour
	d := Date(down(t, day)/day) + 1 // no zone is a whole day ahead of UTC
	for c.Start(d) > t {
		d--
	}
	return d
}

// DayStart returns the newest midnight that is not after t.
func (c Calendar) DayStart(t int64) int64 { return c.Start(c.DateOf(t)) }

// MonthStart returns the newest start of a month that is not after t.
func (c Calendar) MonthStart(t int64) int64 { return c.Start(c.DateOf(t).Month()) }

// A Shift is how far back an earlier window lies: a length of time, or else whole months.
type Shift struct {
	Length time.Duration
	Months int
}

var monthsAgo = regexp.MustCompile(`^([1-9]\d{0,2})(mo|y)$`)

// ParseShift reads a length as ParseLast does, or months and years such as 1mo and 1y.
func ParseShift(text string) (Shift, error) {
	if m := monthsAgo.FindStringSubmatch(text); m != nil {
		n, _ := strconv.Atoi(m[1])
		if m[2] == "y" {
			n *= 12
		}
		if n <= 120 {
			return Shift{Months: n}, nil
		}
	}
	length, err := ParseLast(text)
	if err != nil {
		return Shift{}, fmt.Errorf("%q is not a length such as 15m, 7d, 1mo or 1y, of more than 0 and at most ten years", text)
	}
	return Shift{Length: length}, nil
}

// Reversed returns the shift that leads the other way.
func (s Shift) Reversed() Shift { return Shift{-s.Length, -s.Months} }

// Earlier moves t back. Whole days lead from one midnight to another, also over a change of the clocks.
func (c Calendar) Earlier(t time.Time, by Shift) time.Time {
	d, day := c.DateOf(t.Unix()), time.Duration(hoursPerDay*c.Hour)*time.Second
	intoDay := t.Sub(time.Unix(c.Start(d), 0))
	switch {
	case by.Months != 0:
		return time.Unix(c.Start(d.AddMonths(-by.Months)), 0).Add(intoDay)
	case intoDay == 0 && by.Length%day == 0:
		return time.Unix(c.Start(d-Date(by.Length/day)), 0)
	}
	return t.Add(-by.Length)
}
