package check

import "time"

// ShortHour lets a run cross many windows' edges, and outlive the oldest. It has two steps.
const ShortHour = 2 * time.Second

const (
	// Branches keep every step for stepHours, every hour for keptHours, and every day for keptDays.
	stepHours, keptHours, keptDays = 2, 48, 35
	// retainedHours is the retention of a forgetful fleet. No asker names an older hour to one.
	retainedHours = 30
)

// A Calendar gives the times at which a fleet's windows can start and end.
type Calendar struct{ Hour time.Duration }

// step stands for five minutes. It is the fewest whole seconds that divide the hour into twelve parts or fewer.
func (c Calendar) step() time.Duration {
	step := time.Second
	for c.Hour%step != 0 || c.Hour/step > 12 {
		step += time.Second
	}
	return step
}

// tolerance is by how much two clocks may differ and still agree.
func (c Calendar) tolerance() time.Duration { return min(max(c.Hour/10, time.Second), 30*time.Second) }

func (c Calendar) retention() time.Duration { return retainedHours * c.Hour }

// leap is as far back as the hourly marks reach.
func (c Calendar) leap() time.Duration { return keptHours * c.Hour }

// floor rounds down to a multiple of unit in Unix time.
func (Calendar) floor(t time.Time, unit time.Duration) time.Time {
	return time.Unix(0, t.UnixNano()-t.UnixNano()%int64(unit))
}

// hoursAgo is the start of the fleet's present hour, or of one before it.
func (c Calendar) hoursAgo(n int) time.Time {
	return c.floor(now(), c.Hour).Add(-time.Duration(n) * c.Hour)
}

// stepsAgo is the start of the fleet's present step, or of one before it.
func (c Calendar) stepsAgo(n int) time.Time {
	return c.floor(now(), c.step()).Add(-time.Duration(n) * c.step())
}

// isKept reports whether a window can still start at an edge, by the steps and the hours alone.
func (c Calendar) isKept(edge, at time.Time) bool {
	age := at.Sub(edge)
	return age+c.Hour <= c.leap() && edge.Equal(c.floor(edge, c.spacing(age)))
}

// spacing returns the most that lies between the edges that are kept around a time of some age.
func (c Calendar) spacing(age time.Duration) time.Duration {
	if age+c.step() <= stepHours*c.Hour {
		return c.step()
	} else if age <= keptHours*c.Hour {
		return c.Hour
	}
	return 24 * c.Hour
}
