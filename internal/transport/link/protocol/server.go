package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// LonelyAfter is how long a branch waits for a beat before it asks whether the coordinator is there.
	LonelyAfter = beatEvery + unhurriedProbeEvery
	// assumedShare stands until a coordinator has given the share.
	assumedShare = 0.5
	// A branch remembers at most maxRemembered calls of one coordinator, and holds at most maxHeld bytes of their requests.
	maxRemembered, maxHeld = 4 * MaxCalls, 4 * MaxMessage
)

// A Site is what a branch's connections have in common: the link, whose share they divide (parts.go).
// A site and all its servers must be used by one goroutine at a time. The zero value is ready.
type Site struct {
	up way
	// down is the odometer of the way down.
	down odometer
	// began is when the first connection was admitted.
	began time.Duration
	// dials is the odometer of handshakes alone. They are in the way up's too.
	dials odometer
	// These come from an earlier process (recent_traffic.go).
	firstDialAt, earlyDialAt time.Duration
	recalledAllowance        uint32
	recalledUp, recalledDown odometer
	recalledTest             TestResult
	// servers has the open connections, admitted or not. They have sent unescorted bytes in bulk since the last escort.
	servers    []*Server
	unescorted int
	// timedOut means that the last admitted connection to end did so for want of an answer.
	timedOut bool
	// share is the last that a coordinator gave, or 0.
	share float64
	// Handshakes are taken to have drawn so many bytes down the link, and dialled more that are yet to be reported.
	// Of those, undrawn have yet to come. drawn is the odometer of those that have.
	handshakes, dialled, undrawn int
	drawn                        odometer
}

// A Server is a branch's end of its connection to one coordinator.
//
// A call is served at most once because it stays in jobs from its first piece
// until a beat shows it to be over, and after that openCalls says so for good.
type Server struct {
	End
	site  *Site
	serve func(*Job)
	// roster is the rate in the last beat, or 0 before the first.
	roster float64

	jobs      []*Job // in order of id
	openCalls openCalls
	serving   int // jobs that have not been finished, whether or not they are remembered
	held      int // bytes of requests that are being gathered or served

	// reported is what the coordinator has been told, unless that was lost.
	reported report
	// handshakesBefore is how much of the site's count this connection need not pay for.
	handshakesBefore int
	// acksCounted is how many of its packets countStreamsAcks has seen.
	acksCounted uint32
	// lastShown is when a status last left. lastStatus is of one that listed some call, or Never.
	lastShown, lastStatus time.Duration
	// firstStatus means that the last status was the first about some work. Another follows it soon, in case it is lost.
	firstStatus bool
	challenged  *response
	// The owner sets Detoured once it has passed on a packet from an address that the branch did not dial.
	Detoured bool
	// A knock that is owed may leave at nextKnock.
	owesKnock bool
	nextKnock time.Duration
}

// A Job is a call as the branch sees it.
type Job struct {
	Request []byte
	Paged   bool
	// Changed, if set, runs when the job is over, or may have room for a page.
	Changed func()

	server   *Server
	header   header
	gathered incoming
	// whole means that the request is, and over that the coordinator has no more use for the job.
	whole, over bool
	// The branch has been making the reply, or its next page, since busySince, or Never.
	busySince time.Duration
	// worked is how long a reply that is not paged took to make.
	worked time.Duration
	// sent has the messages of the reply after the first taken, which count for unread bytes.
	sent          []*outgoing
	taken, unread int
}

// NewServer returns an end that passes each request to serve, which must not block, and must have the job finished.
func NewServer(now time.Duration, config Config, site *Site, serve func(*Job)) *Server {
	s := &Server{site: site, serve: serve, lastStatus: Never}
	// Until the first beat gives the terms, the link is taken to be the slowest.
	unknown := newWay(now, slowestRate)
	s.init(now, config, s, &unknown, assumedShare)
	site.servers = append(site.servers, s)
	return s
}

// Admitted reports whether the coordinator has sent a beat.
func (s *Server) Admitted() bool { return s.roster > 0 }

// Knock asks the coordinator for a call.
func (s *Server) Knock() { s.owesKnock = true }

func (s *Server) stop() {
	for _, j := range s.jobs {
		j.end()
	}
	s.jobs = nil
	if s.Admitted() {
		s.site.timedOut = errors.Is(s.err, errIdle)
	}
	s.site.servers = slices.DeleteFunc(s.site.servers, func(other *Server) bool { return other == s })
}

func (s *Server) find(call uint64) (int, bool) {
	return slices.BinarySearchFunc(s.jobs, call, func(j *Job, call uint64) int { return cmp.Compare(j.header.call, call) })
}

func (s *Server) receive(now time.Duration, f frame, wire int) error {
	s.site.down.at(now).spent += float64(wire)
	switch f := f.(type) {
	case beat:
		s.obey(now, f)
	case grant:
		if i, ok := s.find(f.call); ok {
			s.jobs[i].take(f.taken)
		}
	case Challenge:
		s.challenged = new(response(f))
	}
	return nil
}

func (s *Server) gather(now time.Duration, p piece, wire int) error {
	s.lastGathered = now
	if p.flags.priority() != Exempt {
		s.site.down.at(now).spent += float64(wire)
	}
	i, known := s.find(p.call)
	switch {
	case known:
	case s.openCalls.over(p.call):
		return nil
	case len(s.jobs) >= maxRemembered:
		return errors.New("too many calls are open")
	default:
		h := header{call: p.call, flags: p.flags &^ (flagPaged | flagFailed)}
		s.jobs = slices.Insert(s.jobs, i, &Job{Paged: p.flags&flagPaged != 0, server: s, header: h, busySince: Never})
	}
	j := s.jobs[i]
	if j.whole {
		return nil
	}
	s.held -= j.gathered.memory()
	request, complete, err := j.gathered.add(p)
	switch {
	case s.held+max(j.gathered.memory(), len(request)) > maxHeld || s.serving >= maxRemembered:
		j.gathered, j.whole = incoming{}, true
		j.queue(now, flagFailed, []byte("the branch has too many requests to serve at once"))
	case complete:
		j.gathered, j.whole, j.Request, j.busySince = incoming{}, true, request, now
		s.serving, s.held = s.serving+1, s.held+len(request)
		s.serve(j)
	default:
		s.held += j.gathered.memory()
	}
	return err
}

// isToldItsRoster reports whether some connection's last beat had the roster's rate that is in use.
func (s *Site) isToldItsRoster() bool {
	return slices.ContainsFunc(s.servers, func(one *Server) bool { return one.roster == s.up.roster })
}

// obey takes in a beat.
func (s *Server) obey(now time.Duration, b beat) {
	site := s.site
	if site.up.roster == 0 {
		site.up, site.began = newWay(now, b.roster), now
		site.up.odometer = site.dials
		site.planFirstTest(now, b)
	} else if b.roster != site.up.roster && (b.roster != s.roster || !site.isToldItsRoster()) {
		// Coordinators may disagree for a while, so the last figure to change is obeyed for as long as any gives it.
		site.up.changeRoster(now, b.roster, now+b.testAfter)
	}
	site.share = b.share
	s.share, s.peerRate, s.congested, s.links, s.leeway = b.share, site.up.usual, b.congested, b.links, b.leeway
	if !s.Admitted() {
		site.up.charge(now, total(s.way.odometer.spent(now))) // replies to requests that overtook the beat
		s.way, site.up.ends = &site.up, append(site.up.ends, &s.End)
		if b.before != nil {
			seen := int((now - site.began) / time.Second)
			site.up.odometer.inherit(now, b.before.received, seen)
			site.down.inherit(now, b.before.sent, seen)
		}
		// It pays for the handshakes of the last window, as the others have.
		s.handshakesBefore, s.part = max(site.handshakes-int(sum(site.drawn.seconds(now))), 0), 0
		s.takePart(now)
	}
	s.roster = b.roster
	s.weighLosses()
	if now-s.lastAnswered > beatEvery {
		// An idle branch sends nothing that it could time, so it takes the coordinator's round trip.
		s.path.recent, s.path.latestRTT = least{b.rtt, b.rtt, now}, b.rtt
	}
	if b.congested {
		site.up.excuse(now)
	}
	s.openCalls.merge(b.openCalls)
	s.jobs = slices.DeleteFunc(s.jobs, func(j *Job) bool {
		if s.openCalls.over(j.header.call) {
			j.end()
		}
		return j.over
	})
}

func (s *Server) tick(now time.Duration) time.Duration {
	s.countStreamsAcks(now)
	if !s.Admitted() {
		s.awaitPart(now)
		if s.challenged != nil {
			return now
		}
		// The beat may have gone to a stranger who sent the hello ahead. A packet shows the coordinator where the branch is.
		return s.lastSent + LonelyAfter
	}
	site := s.site
	s.takePart(now)
	s.account.booked = s.booking(now)
	site.handshakes, site.dialled = site.handshakes+site.dialled, 0
	if s.challenged != nil || s.report(now) != s.reported {
		return now
	}
	return min(s.knockAt(), s.statusAt(), max(s.lastHeard, s.lastSent)+LonelyAfter)
}

func (s *Server) knockAt() time.Duration {
	if !s.owesKnock {
		return Never
	}
	return s.nextKnock
}

func (s *Server) report(now time.Duration) report {
	up := &s.site.up
	// Dials are reported in steps, so that each of their packets does not draw a report.
	const step = 2 << 10
	return report{
		rate: up.rate, usual: float64(bit(up.tested)) * up.usual, part: s.part, due: s.due,
		handshakes: (s.site.handshakes - s.handshakesBefore) / step * step, detoured: s.Detoured,
		cramped: up.rate >= up.usual/2 && s.account.isLow(now),
	}
}

// statusAt returns when a status is due: regularly while a reply is being made, and
// otherwise if replies wait here and nothing has shown lately that they are coming.
func (s *Server) statusAt() time.Duration {
	if s.probes > slowProbes {
		return Never
	}
	every := s.statusEvery()
	at := s.lastStatus + every
	if s.firstStatus && slices.ContainsFunc(s.jobs, (*Job).working) {
		at = s.lastStatus + max(ackDelay, s.signalEvery())
	}
	if s.dataWaits() {
		at = min(at, max(s.lastShown, s.lastPiece)+every)
	}
	if i := slices.IndexFunc(s.jobs, (*Job).working); i >= 0 && s.lastStatus == Never {
		at = min(at, s.jobs[i].busySince+ackDelay)
	}
	return at
}

func (s *Server) signal(now time.Duration) (frame, func()) {
	if r := s.challenged; r != nil {
		s.challenged = nil
		return *r, func() {} // the probes that follow a loss draw a new challenge
	}
	if !s.Admitted() {
		return padding(1), func() {}
	}
	if now >= s.knockAt() {
		// Signals never wait for room, and the branch's producers decide how often it knocks.
		s.owesKnock, s.nextKnock = false, now+s.signalEvery()
		return knock{}, s.Knock
	}
	if now < s.statusAt() {
		s.reported = s.report(now)
		r := s.reported
		r.down = s.site.down.atLeast(now, s.site.recalledDown).spent(now)
		return r, func() { s.reported = report{} }
	}
	var working status
	for _, j := range s.jobs {
		if j.working() && len(working) < MaxCalls {
			working = append(working, j.header.call)
		}
	}
	s.lastShown, s.lastStatus, s.firstStatus = now, now, s.lastStatus == Never
	if len(working) == 0 {
		s.lastStatus = Never
	}
	return working, nil
}

// A branch never probes fast, since thousands would do so at once whenever their coordinator stalls.
func (*Server) mayHurry() bool { return false }

// working reports whether the job waits for the branch, and not for the link or its caller.
func (j *Job) working() bool { return j.busySince != Never && j.HasRoom() }

// ID returns the number of the job's call.
func (j *Job) ID() uint64 { return j.header.call }

// Over reports whether the coordinator has no more use for the job.
func (j *Job) Over() bool { return j.over }

func (j *Job) end() {
	j.over, j.server.held, j.gathered = true, j.server.held-j.gathered.memory(), incoming{}
	for _, m := range j.sent {
		m.stopped = true
	}
	j.changed()
}

func (j *Job) changed() {
	if j.Changed != nil {
		j.Changed()
	}
}

// HasRoom reports whether another page may be sent.
func (j *Job) HasRoom() bool {
	s := j.server
	needed := int(2.5 * s.way.rate * s.path.rtt().Seconds())
	return j.unread < min(max(needed, minWindow), maxWindow)
}

// take forgets the pages that the caller has taken.
func (j *Job) take(taken int) {
	for ; j.taken < taken && len(j.sent) > 0; j.taken++ {
		m := j.sent[0]
		m.stopped, j.sent[0] = true, nil
		j.sent, j.unread = j.sent[1:], j.unread-max(m.size, maxShard)
	}
	j.changed()
}

// Send queues the reply or, if there is room, its next page. The message must not change afterwards.
func (j *Job) Send(now time.Duration, message []byte) error {
	switch {
	case len(message) > MaxMessage:
		return fmt.Errorf("a reply or page may have at most %d bytes, not %d", MaxMessage, len(message))
	case j.Paged:
		j.busySince = now
	case j.busySince == Never:
		return errors.New("a call that is not paged has only one reply")
	default:
		j.worked, j.busySince = now-j.busySince, Never
	}
	j.queue(now, 0, message)
	return nil
}

// Finish says that the branch is done with the job, and why if it has failed. A reply that has been sent whole stands.
func (j *Job) Finish(now time.Duration, err error) {
	s, replied := j.server, j.busySince == Never
	s.serving, s.held, j.Request, j.busySince = s.serving-1, s.held-len(j.Request), nil, Never
	switch {
	case replied:
	case err == nil && j.Paged:
		j.queue(now, flagLast, nil)
	default:
		text := cmp.Or(err, errors.New("the handler sent no reply")).Error()
		j.queue(now, flagFailed, []byte(text[:min(len(text), maxText)]))
	}
}

func (j *Job) queue(now time.Duration, f flags, message []byte) {
	if j.over {
		return
	}
	// If this reply has to wait, the first status that says so goes after ackDelay and no sooner.
	if !j.server.dataWaits() && j.server.lastStatus == Never {
		j.server.lastShown = max(j.server.lastShown, now-j.server.statusEvery()+ackDelay)
	}
	h := header{j.header.call, j.header.flags | f, j.taken + len(j.sent)}
	m := new(outgoing)
	j.server.send(now, m, h, message, j.Paged)
	m.delay.work = j.worked
	j.sent, j.unread = append(j.sent, m), j.unread+max(len(message), maxShard)
}
