package window

import "time"

// OldestKept returns where the retention of a fleet with this hour starts at the time now, in Unix seconds.
func OldestKept(now time.Time, hour, retention time.Duration) int64 {
	return OldestKeptSeconds(now.Unix(), int64(hour/time.Second), int64(retention/time.Second))
}

// OldestKeptSeconds is OldestKept with all times in seconds.
func OldestKeptSeconds(now, hour, retention int64) int64 {
	step := hour
	if retention > (KeptHours-2)*hour {
		step *= hoursPerDay
	}
	return max(now-retention, 0) / step * step
}
