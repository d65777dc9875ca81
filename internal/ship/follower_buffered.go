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

// checkWorkers reports the buffer of a worker that has died since the follower last caught up.
func (r *reader) checkWorkers() {
	f := r.follower
	if r.CarryBuffers != nil {
		f.Buffers = r.CarryBuffers(f.Buffers)
	}
	if r.LastKill == nil {
		return
	}
	at, delay := r.LastKill(f.Log)
	if at.IsZero() || at.Unix() == f.Killed {
		return
	}
	f.Killed = at.Unix()
	if f.CaughtUp != 0 && f.Killed >= f.CaughtUp-disorder {
		since := timeOf(max(at.Add(-delay).Unix()-1, 0))
		f.gaps = append(f.gaps, gap{since, "a worker of nginx was killed, and its buffer was not written: run 'treetop spool setup nginx'"})
	}
}

func (r *reader) daemonsAreIdle() bool {
	f := r.at.Followed
	return r.AreIdle == nil || f == nil || f.Daemons == nil || r.AreIdle(*f.Daemons)
}

// allowForDaemons holds back that time to the last at which the processes that write the log for the
// cache were idle. Lines queue up before one that is paused, or waits for its disk.
func (r *reader) allowForDaemons(c *chunk, began time.Time, wereIdle bool) {
	// The first reading is the one that finds them.
	if wereIdle && (!r.daemonsIdle.IsZero() || r.daemonsAreIdle()) {
		r.daemonsIdle = began
	} else if began.Sub(r.daemonsIdle) > longestLoggerLag {
		c.stalled = errors.New("the process that writes the cache's log is paused, or is not keeping up")
	} else if r.daemonsIdle.Before(c.copied) {
		c.copied = r.daemonsIdle
	}
}
