package accesslog

import "time"

// A time with no zone is local, unless what stands around its line shows another zone. Where two
// readings remain, the record has both, and a window with only one of them is incomplete.

// A timing is what a line says of its time, apart from the time itself.
type timing struct {
	// carried is the time of a wrapper or a prefix. isPrompt means that it was taken as the line was
	// written, as by syslog or a container runtime. A collector may read a line much later.
	carried  time.Time
	isPrompt bool
	// isCaddys means that Caddy wrote the line, and replied is then the Date of its reply.
	isCaddys bool
	replied  time.Time
	// other is another moment at which the request may have ended.
	other time.Time
}

const (
	// sameMoment is how far apart two times of one request may be, as its start and its end.
	sameMoment = time.Minute
	// Every zone is a whole number of zoneSteps from UTC, and at most farthestZone.
	zoneStep, farthestZone = 15 * time.Minute, 14 * time.Hour
)

func isSameMoment(a, b time.Time) bool { return a.Sub(b).Abs() <= sameMoment }

// hasNoZone reports whether a result of parseTime had no zone.
func hasNoZone(t time.Time) bool { return t.Location() == localZone && !t.IsZero() }

// noteCarried takes the time of a wrapper, from the innermost outwards.
func (t *timing) noteCarried(at time.Time, isPrompt bool) {
	if !at.IsZero() && (t.carried.IsZero() || !hasNoZone(at) && (hasNoZone(t.carried) || isPrompt && !t.isPrompt)) {
		t.carried, t.isPrompt = at, isPrompt
	}
}

// settleZone moves a time that has no zone to the zone in which it was written.
func (p *Parser) settleZone() {
	e, t := &p.entry, &p.timing
	local := e.ended
	if !hasNoZone(local) || t.carried.IsZero() && !t.isCaddys {
		return
	}
	_, offset := local.Zone()
	utc := local.Add(time.Duration(offset) * time.Second).UTC()
	zone := utc.Sub(t.carried).Round(zoneStep)
	shown := utc.Add(-zone)
	showsZone := !t.carried.IsZero() && zone.Abs() <= farthestZone && isSameMoment(shown, t.carried)
	isTooLate := !t.carried.IsZero() && local.Sub(t.carried) > sameMoment // no line is carried before it is written
	switch {
	case showsZone && !hasNoZone(t.carried) && (t.isPrompt || isTooLate && !t.isCaddys):
		e.ended = shown
	case t.isCaddys:
		p.settleCaddysZone(local, utc)
	case showsZone && !shown.Equal(local) && (t.isPrompt || zone == 0):
		t.other = shown
	case isTooLate && !hasNoZone(t.carried):
		t.other = t.carried
	}
}

// ends returns the moments at which the request may have ended, for a Record.
func (p *Parser) ends() (latest, earlier time.Time) {
	p.settleZone()
	latest, earlier = p.entry.ended, p.timing.other
	if earlier.IsZero() || earlier.Equal(latest) {
		return readings(latest)
	} else if earlier.After(latest) {
		latest, earlier = earlier, latest
	}
	if time.Until(latest) > sameMoment {
		return earlier, time.Time{}
	}
	return latest, earlier
}
