package engine

import "time"

// A Pace lets a simulation of the fleet book as many calls as an Engine would.
type Pace struct{ pace }

// Count takes calls that were sent, or pages of replies that were taken.
func (p *Pace) Count(n int) { p.halves += n }

// CallsPerSecond takes the processor time that the process has used by now.
func (p *Pace) CallsPerSecond(now time.Time, used time.Duration, cores int) float64 {
	p.review(now, used)
	return p.callsPerSecond(cores)
}
