package ship

import (
	"os"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Squid can write its log through a daemon. At each reload or exit it kills that, and the lines on
// their way are lost with no trace in the file. A rotation keeps the daemon. So such a log has a
// second rule: it is continuous only while the same daemons write it. The follower checks that
// after each reading and before the commit, so no later daemon's line counts without the gap.

const (
	daemonAdvice  = ": run 'treetop spool setup squid', or give the log stdio: in place of daemon:"
	daemonChanged = "Squid was reloaded, stopped or started, which drops the last lines of its log" + daemonAdvice
	daemonHidden  = "the shipper cannot see Squid's log daemon, which drops lines at each reload" + daemonAdvice
	daemonBehind  = "Squid has dropped lines, since its log daemon was too slow" + daemonAdvice
	loggerChanged = "Varnish or varnishncsa has stopped or restarted, and the log lacks what was served meanwhile: run 'treetop spool setup varnish'"

	// loggerAttaches is more than a varnishncsa takes to begin reading, once both it and Varnish run.
	loggerAttaches = 3 * time.Second
	// dropWarnedEvery is how long Squid may go on dropping lines after it has warned of that.
	dropWarnedEvery = 32 * time.Second
)

// A daemonCheck is what the last check of a log's daemons found.
type daemonCheck struct {
	at       time.Time
	expected bool
	// attached is when a varnishncsa must be reading again, after the last change.
	attached time.Time
	// live is the version of the live file.
	live version
}

// daemonFinder returns the LogDaemons for the followed log. Once a spool has taken over, the daemons
// have ended, and must be those that the move let finish.
func (c Config) daemonFinder() cache.LogDaemons {
	if !spool.Is(c.Log) {
		return c.LogDaemons
	}
	return func(string) (string, bool) {
		spared, _ := os.ReadFile(c.Log + spool.SparedSuffix) // without it, none is known to have finished
		return string(spared), false
	}
}

// readChecked is read, with the rule for daemons.
func (f *follower) readChecked(find cache.LogDaemons) (chunk, error) {
	if f.checked.at.IsZero() {
		f.checked.live = f.savedLive()
	}
	since := timeOf(f.CaughtUp)
	c, err := f.read()
	// Listing the processes would slow the backlog of a log that has no daemon.
	hasNone := f.Daemons != nil && *f.Daemons == "" && !f.checked.expected
	if find == nil || hasNone && c.more && time.Since(f.checked.at) < pollEvery {
		return c, err
	}
	daemons, expected := find(f.path)
	now := daemonCheck{at: time.Now(), expected: expected, attached: f.checked.attached}
	if live := f.live(); live != nil {
		now.live = live.version
	}
	switch {
	case f.Daemons == nil: // nothing is known of the time before
	case *f.Daemons == "" && strings.HasPrefix(daemons, spool.VarnishLoggers): // earlier releases did not look for it
	case *f.Daemons != daemons && strings.HasPrefix(*f.Daemons, spool.VarnishLoggers):
		c.gaps, now.attached = append(c.gaps, gap{since, loggerChanged}), now.at.Add(loggerAttaches)
	case f.checked.at.Before(f.checked.attached):
		c.gaps = append(c.gaps, gap{since, loggerChanged})
	case *f.Daemons != daemons:
		c.gaps = append(c.gaps, gap{since, daemonChanged})
	case daemons == "" && expected && now.live.Size > 0 && now.live != f.checked.live:
		c.gaps = append(c.gaps, gap{since, daemonHidden})
	}
	if f.lastDrop != nil && daemons != "" && !since.IsZero() {
		if at := f.lastDrop(f.path); at.Add(dropWarnedEvery).After(since) && at.Add(dropWarnedEvery).After(f.checked.at) && at.Before(now.at) {
			c.gaps = append(c.gaps, gap{at, daemonBehind})
		}
	}
	f.Daemons, f.checked = &daemons, now
	return c, err
}

// savedLive returns the version that the live file had when the follower last stopped.
func (f *follower) savedLive() version {
	for _, m := range f.Marks {
		if m.Live {
			return m.version
		}
	}
	return version{}
}

// isVarnishs reports whether the last check found a varnishncsa for the log.
func (f *follower) isVarnishs() bool {
	return f.Daemons != nil && strings.HasPrefix(*f.Daemons, spool.VarnishLoggers)
}
