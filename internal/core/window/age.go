package window

import "time"

// An Age gives an edge of a window relative to the present: it is Count whole Units
// before the one that is under way. The edge of "the last 15 minutes" or of "today" keeps
// its Age as time passes. The zero Age is that of an open edge.
type Age struct {
	// Unit is the seconds of a step, an hour or a day.
	Unit, Count int64
}

// AgeOf returns the age of an edge, which is in Unix seconds or is 0, in a fleet with this hour.
func AgeOf(edge int64, now time.Time, hour int64) Age {
	if edge == 0 {
		return Age{}
	}
	unit := Step(hour)
	if edge%(hoursPerDay*hour) == 0 {
		unit = hoursPerDay * hour
	} else if edge%hour == 0 && now.Unix()-edge >= StepHours*hour {
		unit = hour
	}
	return Age{unit, (down(now.Unix(), unit) - edge) / unit}
}

// At returns the edge that has this age at some time.
func (a Age) At(now time.Time) int64 {
	if a.Unit <= 0 {
		return 0
	}
	return down(now.Unix(), a.Unit) - a.Count*a.Unit
}
