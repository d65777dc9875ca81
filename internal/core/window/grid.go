package window

import "time"

const (
	// StepHours is how far back branches keep every step, and KeptHours every hour.
	// Before that they keep only midnights UTC: KeptDays of them, unless the fleet has a retention.
	StepHours, KeptHours, KeptDays = 2, 48, 35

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
	// scales go from the finest to the coarsest, which has no start.
	scales [3]scale
}

// A scale has the multiples of step, from one of them on.
type scale struct{ step, from int64 }

// At returns the grid of a fleet with this hour, in seconds.
func At(now time.Time, hour int64) Grid {
	step := Step(hour)
	return Grid{[...]scale{
		{step, up(ceilUnix(now)-StepHours*hour, step)},
		{hour, down(now.Unix(), hour) - KeptHours*hour},
		{hoursPerDay * hour, 0},
	}}
}

// Floor returns the newest time of the grid that is not after t.
func (g Grid) Floor(t time.Time) int64 {
	for _, scale := range g.scales[:2] {
		if t.Unix() >= scale.from {
			return down(t.Unix(), scale.step)
		}
	}
	return down(t.Unix(), g.scales[2].step)
}

// Ceil returns the oldest time of the grid that is not before t.
func (g Grid) Ceil(t time.Time) int64 {
	oldest := up(ceilUnix(t), g.scales[2].step)
	for _, scale := range g.scales[:2] {
		oldest = min(oldest, max(up(ceilUnix(t), scale.step), scale.from))
	}
	return oldest
}

// Allows reports whether a question may name t. Any whole hour is allowed, since a quiet branch keeps more of them.
func (g Grid) Allows(t time.Time) bool {
	return t.Nanosecond() == 0 && (t.Unix()%g.scales[1].step == 0 || t.Unix() == g.Floor(t))
}

func down(t, step int64) int64 { return t - (t%step+step)%step }

func up(t, step int64) int64 { return down(t+step-1, step) }

func ceilUnix(t time.Time) int64 { return t.Add(time.Second - 1).Unix() }

// Edges returns the times of the grid from the start of some step back to the oldest midnight that is kept, the newest first.
func Edges(from, hour int64) []int64 {
	grid, oldest := At(time.Unix(from, 0), hour), from-(KeptDays+1)*hoursPerDay*hour
	edges := make([]int64, 0, StepHours*stepsPerHour+KeptHours+KeptDays+2)
	for t := from; t > oldest; t = grid.Floor(time.Unix(t-1, 0)) {
		edges = append(edges, t)
	}
	return edges
}
