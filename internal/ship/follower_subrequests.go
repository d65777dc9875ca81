package ship

import (
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// doubtSubrequests adds a gap to a chunk whose lines may be subrequests', which would count as requests.
// They are from after some time.
func (r *reader) doubtSubrequests(c *chunk, since time.Time) {
	if r.LogsSubrequests == nil || len(c.lines) == 0 {
		return
	}
	if time.Since(r.subrequestsRead) >= delayEvery {
		r.hasSubrequests, r.subrequestsRead = r.LogsSubrequests(r.follower.path, since), time.Now()
	}
	if r.hasSubrequests {
		c.gaps = append(c.gaps, gap{since, accesslog.ErrSubrequests.Error()})
	}
}
