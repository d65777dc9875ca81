package ship

// Between an upgrade and the module's set-up, a block of nginx's that has its own access_log writes no
// line. The parser marks the lines that do come. But there may be none, so each step of that time
// also gets a line that adds nothing, and leaves every counter partly counted.

import (
	"cmp"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// mostDoubtedSteps bounds the work after a leap of the clock. It is a month of five minutes.
const mostDoubtedSteps = 31 * 24 * 12

type unwatched struct {
	spool.Unwatched
	// doubted is the Unix time of the last such line, and step the seconds between two possible edges of windows.
	doubted, step int64
}

// doubtUpTo adds those lines up to a Unix time.
func (c *cutter) doubtUpTo(end int64) {
	u := &c.unwatched
	if u.Since == 0 {
		return
	}
	end = min(end, cmp.Or(u.Until, end))
	for {
		at := max(u.Since, (u.doubted/u.step+1)*u.step, end-mostDoubtedSteps*u.step)
		if at > end {
			return
		}
		counted, hostless := c.Counted, c.Hostless
		c.count(accesslog.Record{Key: "/", Values: make([]uint64, len(c.counters)), Unknown: c.counters, Cause: accesslog.ErrNoModule, Ended: timeOf(at)}, at)
		c.Counted, c.Hostless, u.doubted = counted, hostless, at
	}
}
