package ship

import (
	"errors"
	"time"
)

// The end of a buffered log shows nothing of the requests that the cache still holds. Where its
// settings show a buffer, the shipper has caught up only to the time that a flush must have passed.

const (
	// delayEvery is how often the cache's settings are read.
	delayEvery = 10 * time.Second
	// longestDelay is the most that a flush is waited for.
	longestDelay = 24 * time.Hour
)

// allowForBuffer holds back the time that the last chunk of a reading has shown.
func (r *reader) allowForBuffer(c *chunk, began time.Time) {
	if r.LogDelay != nil && began.Sub(r.delayRead) >= delayEvery {
		r.delay, r.delayRead = r.LogDelay(r.Log), began
	}
	if r.delay > longestDelay {
		c.stalled = errors.New("nginx may keep lines in its buffer for any time: add flush=5s to the access_log")
	} else if flushed := began.Add(-r.delay); c.copied.IsZero() || flushed.Before(c.copied) {
		c.copied = flushed
	}
}
