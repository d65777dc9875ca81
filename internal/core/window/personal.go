package window

import "math"

// Personal says for how long counts by client and agent may be kept. Its fields are as in the fleet's settings.
type Personal struct{ Seconds, Since int64 }

// AllExpired is later than any line, and can still be added to.
const AllExpired = math.MaxInt64 / 2

// Expired returns the Unix time up to which such counts have expired by now.
func (p Personal) Expired(now int64) int64 {
	switch {
	case p.Seconds == 0:
		return AllExpired
	case p.Since > now+Grace: // it was read from a wrong clock, and would let nothing be counted until then
		return now - p.Seconds - 1
	}
	return max(now-p.Seconds, p.Since) - 1
}
