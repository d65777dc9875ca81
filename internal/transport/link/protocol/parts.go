package protocol

import (
	"slices"
	"time"
)

// The share is a limit on the link, but several coordinators cannot keep one account. So the branch gives each connection a
// part of the share, with an account of its own, and gives most to those that are asking questions.
//
// The branch sees all that the link carries, and keeps an odometer of it for each way. A connection whose part changes
// forgets its own account, and takes the odometer for it: the link's past is divided as its future is. So the accounts
// still add up to all that was carried, whoever has come, gone or woken.

// A connection is asking while it has a question's call, and for askingLasts after that or after its coordinator falls silent.
// It then has askingWeight times the part of one that is not.
//
// One that begins to ask takes the place of the others: each is asking again only once it has been heard with a question since.
// So the successor of a coordinator that has died or frozen has its part at once, and two that both ask divide the share.
const askingLasts, askingWeight = 10 * time.Second, 9

// One that has stopped gives way sooner to one that has gone on asking for givesWayAfter. Otherwise a frozen
// coordinator that wakes with calls open, or a standby that asks once by itself, would halve a rush's share for askingLasts.
// That holds among fewConnections. Among more, one that still asks can go unheard for as long on a
// full link, and the parts would change faster than the coordinators are told of them.
const givesWayAfter, fewConnections = 2 * time.Second, 3

// One that has gone unheard for goneAfter while another is heard has most likely died, and its connection lasts for IdleTimeout
// all the same. It keeps only goneWeight, for its probes. An idle one is heard sooner than that, even if a beat is lost.
const goneAfter, goneWeight = 4 * time.Second, 0.2

// One that has been replaced has drainingWeight while it is asking and its replies arrive. They were planned
// with the whole share, and its successor's first small question would otherwise take half of that.
const drainingWeight = 3 * askingWeight

// Drain notes that a newer connection to the same coordinator has replaced this one.
func (s *Server) Drain() { s.draining = true }

// An odometer is an account of a whole way, in bytes.
type odometer struct{ account }

// spent returns the bytes of each second, the present one first.
func (l *odometer) spent(now time.Duration) (bytes [slots]int) {
	l.at(now)
	for i, second := range l.slots {
		bytes[i] = int(second.spent)
	}
	return bytes
}

// isQuestion reports whether someone waits for the job. Upkeep is in the background, and has no pages.
func (j *Job) isQuestion() bool { return j.header.flags.priority() != Background || j.Paged }

func (call *Call) isQuestion() bool { return call.sent.flags.priority() != Background || call.paged }

func (e *End) weight(now time.Duration) float64 {
	goesOn := func(other *End) bool { return other.askedAt-e.askedAt > givesWayAfter }
	givesWay := len(e.way.ends) <= fewConnections && slices.ContainsFunc(e.way.ends, goesOn)
	switch {
	case now-e.askedAt < askingLasts && e.askedAt > e.displacedAt && !givesWay:
		if e.draining && now-e.lastDelivered < askingLasts {
			return drainingWeight
		}
		return askingWeight
	case slices.ContainsFunc(e.way.ends, func(other *End) bool { return other.lastHeard-e.lastHeard > goneAfter }):
		return goneWeight
	}
	return 1
}

// partOf returns the connection's part of an odometer. What was carried before the rate last fell counts at the usual rate.
func (e *End) partOf(l odometer) account {
	w := e.way
	l.scale(longAgo, e.part/e.allowance(w.usual))
	l.scale(w.fellAt, w.usual/w.rate)
	return l.account
}

// awaitPart holds messages back once a connection that has no part yet has sent a brief one's worth. It cannot know how many others do the same.
func (e *End) awaitPart(now time.Duration) {
	if total(e.way.odometer.spent(now)) > briefRun {
		second := e.account.at(now)
		second.spent = max(second.spent, 1)
	}
}

// takePart brings the connection's part up to date. The coordinator is told in the next report.
func (s *Server) takePart(now time.Duration) {
	if slices.ContainsFunc(s.jobs, (*Job).isQuestion) {
		if now-s.askedAt >= askingLasts && now-s.lastHeard < askingLasts {
			for _, e := range s.way.ends {
				e.displacedAt = now
			}
			s.displacedAt = longAgo
		}
		s.askedAt = s.lastHeard
	}
	own, others := s.weight(now), 0.0
	for _, e := range s.way.ends {
		if e != &s.End {
			others += e.weight(now)
		}
	}
	part := own / (own + others)
	if part != s.part {
		s.part = part
		s.account = s.partOf(*s.way.odometer.atLeast(now, s.site.recalledUp))
	}
	s.due = max(part, askingWeight/(askingWeight+others))
	if own == goneWeight {
		s.due = part // which spaces its probes out
	}
}

// setPace sends a question at the pace that is due, without waiting a round trip to be told. The account still keeps to the old part.
// That is only for one that has stood by while another asked. Idle ones that began together would overfill the link.
func (c *Caller) setPace(now time.Duration) {
	paced := c.part
	c.takingOver = paced < 1.0/askingWeight && c.due > paced && slices.ContainsFunc(c.calls, (*Call).isQuestion)
	if c.takingOver {
		paced = c.due
	}
	// At a tenth of a slow link, the last packet would hold up the next for most of a second.
	if pacer := &c.down.pacer; paced > c.paced && pacer.freeAt > now {
		pacer.freeAt = now + time.Duration(float64(pacer.freeAt-now)*c.paced/paced)
	}
	c.paced = paced
}

// takePart takes a new part from a report.
func (c *Caller) takePart(now time.Duration, r report) {
	c.part = r.part
	c.past.setPart(r.part)
	c.account.at(now)
	down := odometer{account{end: c.account.end}}
	down.inherit(now, r.down, 0)
	for i, second := range c.partOf(down).slots {
		c.account.slots[i].spent = second.spent
	}
	c.spend(now, c.path.inFlight) // which the branch had not seen
}
