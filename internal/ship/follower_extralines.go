package ship

import "time"

// extraLinesCheck is what the cache's settings have shown of lines that would count as requests, and are none.
type extraLinesCheck struct {
	// cause is what ExtraLines said at the time read.
	cause error
	read  time.Time
	// isDue means that lines from after the time since have been counted, and the settings not read again.
	isDue bool
	since time.Time
}

// doubtExtraLines adds a gap to a chunk if its lines, which are from after some time, may be such. So it does
// for those of earlier chunks, since the settings may have changed just after they were last read.
func (r *reader) doubtExtraLines(c *chunk, since time.Time) {
	e := &r.extraLines
	if len(c.lines) > 0 && !e.isDue {
		e.isDue, e.since = true, since
	}
	// A cause is also watched while no line comes, so that its end is seen before the next line.
	isWatched := e.cause != nil || e.read.IsZero()
	if r.ExtraLines == nil || !e.isDue && !isWatched {
		return
	}
	wasDue := e.isDue
	if time.Since(e.read) >= delayEvery {
		if !wasDue {
			e.since = time.Now().Add(-time.Second)
		}
		e.cause, e.read, e.isDue = r.ExtraLines(r.follower.path, e.since), time.Now(), false
	}
	if e.cause != nil && wasDue {
		c.gaps, e.isDue = append(c.gaps, gap{e.since, e.cause.Error()}), false
	}
}
