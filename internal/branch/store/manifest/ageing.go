package manifest

// The manifest's part of ../ageing.go.

import (
	"slices"
)

// maxLeaps bounds the manifest. Further leaps are added to the newest.
const maxLeaps = 64

// A Leap is so many seconds by which the timeline has outrun uptime.
type Leap struct {
	Seconds int64 `json:"seconds"`
	// Lived is when it came, by leaping.lived.
	Lived int64 `json:"lived"`
}

// leaping is the part of the manifest that tells time which has passed from time which is only said to have.
type leaping struct {
	// Leaps are those that are not yet believed, oldest first.
	Leaps []Leap `json:"leaps,omitempty"`
	// Leapt is the sum of all leaps and steps back that there have been.
	Leapt int64 `json:"leapt,omitempty"`
}

// Lived turns a known time into one that runs with uptime alone.
func (l *leaping) Lived(now int64) int64 { return now - l.Leapt }

// Unproven returns by how many seconds the timeline may be fast.
func (l *leaping) Unproven() (seconds int64) {
	for _, leap := range l.Leaps {
		seconds += leap.Seconds
	}
	return seconds
}

// leapOf returns how far an agreement moves the time beyond what uptime accounts for. It may be negative.
func (l *Manifest) leapOf(c *ClockChange) int64 {
	t, booted := l.Timeline, c.OffsetMicros/MicrosPerSecond
	if t.Known {
		return booted - t.OffsetMicros/MicrosPerSecond
	}
	before := t.Agreed
	if !l.LastBatch.Provisional {
		before = max(before, l.LastBatch.Unix)
	}
	if before == 0 {
		return 0
	}
	return max(booted-before, min(c.Agreed-before, 0))
}

// addLeap records a leap. One that is negative undoes the newest.
func (l *leaping) addLeap(seconds, now, hour int64) {
	l.Leapt += seconds
	l.Leaps = slices.Clone(l.Leaps)
	for seconds < 0 && len(l.Leaps) > 0 {
		last := len(l.Leaps) - 1
		seconds += l.Leaps[last].Seconds
		if seconds > 0 {
			l.Leaps[last].Seconds = seconds
			return
		}
		l.Leaps = l.Leaps[:last]
	}
	switch last, lived := len(l.Leaps)-1, l.Lived(now); {
	case seconds <= 0:
	case last >= 0 && lived < l.Leaps[last].Lived+hour:
		l.Leaps[last].Seconds += seconds
	case last+1 == maxLeaps:
		l.Leaps[last] = Leap{l.Leaps[last].Seconds + seconds, lived}
	default:
		l.Leaps = append(l.Leaps, Leap{seconds, lived})
	}
}

// A Policy has the settings that decide what is forgotten, in seconds.
type Policy struct {
	Hour      int64 `json:"hour"`
	Retention int64 `json:"retention,omitempty"`
}

// Days returns how many midnights its windows need.
func (p Policy) Days() int64 {
	if p.Retention == 0 {
		return DailyBaselines
	}
	return p.Retention/p.Hour/HoursPerDay + 2
}
