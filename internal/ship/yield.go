package ship

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/accesslog"
	"github.com/fernway/treetop/internal/spool"
)

// A cache with a spool writes each request there, and to its own log too. So a follower of that log
// yields to the spool's shipper. It checks after each reading and before the commit. A cache's
// settings name the spool before it writes there, so no committed line is also in the spool.

var errSpooled = refusal{errors.New("they would count twice")}

// checkSpooled refuses a log whose requests a spool adds to the same counters.
func (c Config) checkSpooled() error {
	isMeasure := func(counter string) bool { return slices.Contains(accesslog.Measures, counter) }
	if c.SpoolOf == nil || spool.Is(c.Log) || !slices.ContainsFunc(c.Rules.Counters, isMeasure) {
		return nil
	}
	if path := c.SpoolOf(c.Log); path != "" {
		return fmt.Errorf("the requests of %s are shipped from %s, so %w", c.Log, path, errSpooled)
	}
	return nil
}

// yield gives up the followed log. Its unread lines may be older than the spool, so they are a gap.
func (r *reader) yield(why error) error {
	r.close()
	r.follower = nil
	if !r.at.Yielded {
		r.cut(chunk{gaps: []gap{{timeOf(r.at.LastLine), "a spool has taken the place of a followed log"}}}, r.Rules.Counters)
	}
	r.parser, r.at.Followed, r.at.Yielded = nil, nil, true
	return errors.Join(fmt.Errorf("%w: run 'treetop retire-feed %s'", why, r.Name), r.commit())
}
