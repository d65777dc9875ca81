package window

import "time"

// ClockTolerance returns by how much two clocks may differ and still agree, in a
// fleet with this hour: a tenth of it, from one second to thirty.
func ClockTolerance(hour time.Duration) time.Duration {
	return time.Duration(ToleranceSeconds(int64(hour/time.Second))) * time.Second
}

// ToleranceSeconds is ClockTolerance with both times in seconds.
func ToleranceSeconds(hour int64) int64 { return min(max(hour/10, 1), 30) }
