package window

import (
	"math"
	"time"
)

const (
	// StepHours is how far back branches keep every step, and KeptHours every hour.
	// Before that they keep only midnights: KeptDays of them, unless the fleet has a retention.
	StepHours, KeptHours, KeptDays = 2, 48, 35
	// KeptMonths is how many whole months they keep. Of the days in those they have only the totals.
	KeptMonths = 13

	stepsPerHour, hoursPerDay = 12, 24
)

// Step returns the seconds between the edges of recent windows, in a fleet whose hour has so many:
// a twelfth of it. If that is not a whole number, it is the next one that divides the hour.
func Step(hour int64) int64 {
	for steps := int64(stepsPerHour); ; steps-- {
		if hour%steps == 0 {
			return hour / steps
		}
	}
}

// A Grid is the times at which a window can start or end, as of some instant. They are in Unix seconds.
type Grid struct {
	Calendar
	// It has every step, hour and midnight from these times on, and the start of every month.
	stepsFrom, hoursFrom, daysFrom int64
}

// At returns the grid of a fleet with this hour, in seconds, whose zone is UTC.
func At(now time.Time, hour int64) Grid { return Calendar{Hour: hour}.Grid(now) }

// Grid returns one that has every midnight. Batches are cut by it, and totals can be asked for on it.
func (c Calendar) Grid(now time.Time) Grid {
	return Grid{c, up(ceilUnix(now)-StepHours*c.Hour, Step(c.Hour)), down(now.Unix(), c.Hour) - KeptHours*c.Hour, math.MinInt64}
}

// WithDaysFrom returns the grid with only the starts of months before the day that has t.
func (g Grid) WithDaysFrom(t int64) Grid {
	g.daysFrom = g.DayStart(t)
	return g
}

// Floor returns the newest time of the grid that is not after t.
func (g Grid) Floor(at time.Time) int64 {
	switch t := at.Unix(); {
	case t >= g.stepsFrom:
		return down(t, Step(g.Hour))
	case t >= g.hoursFrom:
		return max(down(t, g.Hour), g.DayStart(t))
	case t >= g.daysFrom:
		return g.DayStart(t)
	default:
		return g.MonthStart(t)
	}
}

// Ceil returns the oldest time of the grid that is not before t.
func (g Grid) Ceil(at time.Time) int64 {
	t := ceilUnix(at)
	before := g.DateOf(t - 1)
	return min(max(up(t, Step(g.Hour)), g.stepsFrom), max(up(t, g.Hour), g.hoursFrom),
		max(g.Start(before+1), g.daysFrom), g.Start(before.Month().AddMonths(1)))
}

// Allows reports whether a question may name t. Any whole hour or midnight is allowed, since a quiet branch keeps more of them.
func (g Grid) Allows(t time.Time) bool {
	return t.Nanosecond() == 0 && (t.Unix()%g.Hour == 0 || t.Unix() == g.Floor(t) || t.Unix() == g.DayStart(t.Unix()))
}

func down(t, step int64) int64 { return t - (t%step+step)%step }

func up(t, step int64) int64 { return down(t+step-1, step) }

func ceilUnix(t time.Time) int64 { return t.Add(time.Second - 1).Unix() }

// Edges returns the times of the grid from the start of some step back to the oldest midnight UTC that may be kept, the newest first.
func Edges(from, hour int64) []int64 {
	grid, oldest := At(time.Unix(from, 0), hour), from-(KeptDays+1)*hoursPerDay*hour
	edges := make([]int64, 0, StepHours*stepsPerHour+KeptHours+KeptDays+2)
	for t := from; t > oldest; t = grid.Floor(time.Unix(t-1, 0)) {
		edges = append(edges, t)
	}
	return edges
}

// Dates returns the starts of the days and months that may be kept at the time now, the newest first.
func (c Calendar) Dates(now int64) (starts []int64) {
	today := c.DateOf(now)
	for d := today; d >= today-KeptDays-1; d-- {
		starts = append(starts, c.Start(d))
	}
	for d := (today - KeptDays - 2).Month(); d >= today.Month().AddMonths(-KeptMonths-1); d = d.AddMonths(-1) {
		starts = append(starts, c.Start(d))
	}
	return starts
}
