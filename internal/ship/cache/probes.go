package cache

import "time"

// Probes tell a shipper what a cache's own log does not show: its format, and the times at which it may
// lack lines. Any of them may be nil.
type Probes struct {
	// LogDaemons finds the processes that write a log for the cache.
	LogDaemons LogDaemons
	// AreIdle reports whether those daemons have written all the lines that they were given.
	AreIdle func(daemons string) bool
	// LogDelay says how long the cache may hold back the lines of a log.
	LogDelay func(log string) time.Duration
	// LongestDelay says the same of all the logs of the cache that writes one.
	LongestDelay func(log string) time.Duration
	// LastKill returns when a worker of nginx last died that buffered a log, and for how long it could.
	LastKill func(log string) (time.Time, time.Duration)
	// CarryBuffers returns what those two and ExtraLines must remember. It is given what it returned last.
	CarryBuffers func(saved string) string
	// LastDrop returns when Squid last warned that it drops lines of a log.
	LastDrop func(log string) time.Time
	// NginxFormats returns the function of that name for the parser of a followed log.
	NginxFormats func(log string) func() []string
	// ExtraLines says why a followed log may have had more than one line for a request after a time, or returns nil.
	ExtraLines func(log string, since time.Time) error
	// OddHosts is for the parser of a followed log.
	OddHosts func() []byte
}

// LogDaemons returns a text that identifies the daemons that write a log, or "" if none can be seen.
// expected says that Squid's settings give the log one.
type LogDaemons func(log string) (daemons string, expected bool)

// AddDaemons has LogDaemons ask find about a log for which it has seen no daemon so far.
func (p *Probes) AddDaemons(find LogDaemons) {
	earlier := p.LogDaemons
	p.AreIdle, p.LogDaemons = AreIdle, func(log string) (string, bool) {
		if earlier != nil {
			if daemons, expected := earlier(log); daemons != "" {
				return daemons, expected
			}
		}
		return find(log)
	}
}
