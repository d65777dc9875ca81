package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// workingAfter is how long a call may go before its first sign of life.
	workingAfter = 120 * time.Millisecond
	// lonelyAfter is how long a branch waits for a beat before it probes. A
	// coordinator that has restarted answers the probe with a reset.
	lonelyAfter = beatEvery + 500*time.Millisecond
	// reportEvery limits how often a changing rate is reported.
	reportEvery = 200 * time.Millisecond

	// A branch remembers at most maxRemembered calls of one coordinator, and
	// holds at most maxHeld bytes of their requests.
	maxRemembered = 4 * MaxCalls
	maxHeld       = 4 * MaxMessage
	// maxFailure is how much of an error's text reaches the caller.
	maxFailure = 1000
	// assumedRate serves until the first beat says better.
	assumedRate = 128 * bytesPerKbit
)

// A server is a branch's connection to one coordinator.
//
// Serve runs at most once for a call because the call stays in jobs from its
// first piece until the ledger says that it is over, and the ledger never forgets.
type server struct {
	endpoint
	handler  Handler
	admitted chan struct{} // closed by the first beat
	handlers sync.WaitGroup
	// handshake returns what that has cost.
	handshake func() traffic

	jobs    map[uint64]*job
	ledger  ledger
	serving int // handlers that have not returned, whether or not their jobs remain
	held    int // bytes of requests that are being gathered or served

	terms      *beat // the latest; nil before the first
	debt       int   // as reported
	reported   report
	lastReport time.Time
	lastSign   time.Time
}

// A job is a call as the branch sees it. It gathers its request, is served, and
// then keeps its reply in case of need.
type job struct {
	header  header
	request incoming
	cancel  context.CancelFunc // set once the request is whole
	reply   *outgoing
	pages   *pageWriter // in place of a reply

	workingAt time.Time // when to show a sign of life
	askAt     time.Time // when to ask for the rest of the request
}

func (j *job) gathering() bool { return j.cancel == nil && j.reply == nil }

func newServer(d *dialer, q *quicConn, began time.Time, u *user) (*server, error) {
	s := &server{handler: d.config.NewHandler(), admitted: make(chan struct{}), jobs: make(map[uint64]*job)}
	s.uplink, s.user, s.metrics = &d.uplink, u, d.metrics
	s.handshake = func() traffic { return handshakeTraffic(q) }
	s.mu.Lock()
	if err := s.open(d.mux, q, s, began, assumedRate, DefaultShare); err != nil {
		s.mu.Unlock()
		s.handler.Close()
		return nil, err
	}
	s.leave(time.Now())
	return s, nil
}

func (s *server) end() {
	if s.terms != nil {
		s.uplink.leave(s.user, s.pulse.lastHeard)
		s.metrics.connections.Dec()
	} else {
		s.traffic.add(s.handshake())
		s.uplink.bill(0, int(s.traffic.received))
	}
}

// wait closes the handler once the connection has ended and every call has returned.
func (s *server) wait() {
	<-s.ctx.Done()
	s.handlers.Wait()
	s.handler.Close()
}

// A branch sends only to the address that it dialled, and has nothing to add to its replies.
func (*server) moved(time.Time, route)          {}
func (*server) piggyback(time.Time, int) []byte { return nil }

// A branch trusts its coordinator.
func (*server) mayAnswer(time.Time) bool { return true }

// The way down matters little to a branch.
func (s *server) peerRate() float64          { return s.path.nominal }
func (*server) timedPeer(time.Time, float64) {}

func (s *server) receive(now time.Time, frame any) error {
	switch f := frame.(type) {
	case piece:
		if f.flags.class() == Exempt {
			s.exemptReceived += int64(len(f.data) + shardOverhead)
		}
		return s.gather(now, f)
	case need:
		s.answerNeed(now, f)
	case beat:
		s.obey(now, f)
	case grant:
		if j := s.jobs[f.call]; j != nil && j.pages != nil {
			j.pages.limit = max(j.pages.limit, f.limit)
			s.start(now, j.pages)
		}
	case challenge:
		s.signal(response(f).encode(), 2)
	}
	return nil
}

func (s *server) gather(now time.Time, p piece) error {
	j := s.jobs[p.call]
	if j == nil {
		// A coordinator that is over the limit will ask again.
		if s.ledger.over(p.call) || max(len(s.jobs), s.serving) >= maxRemembered {
			return nil
		}
		j = &job{header: header{p.call, p.flags &^ flagFailed, p.slack}, workingAt: now.Add(workingAfter)}
		s.jobs[p.call] = j
		s.wakeBy(j.workingAt)
	}
	if !j.gathering() {
		return nil
	}
	s.held -= j.request.held
	request, complete, err := j.request.add(p)
	switch {
	case s.held+max(j.request.held, len(request)) > maxHeld:
		j.request = incoming{}
		s.fail(now, j, errors.New("too many large requests are open at once"))
	case complete:
		j.request = incoming{}
		s.begin(j, request)
	default:
		s.held += j.request.held
		j.askAt = now.Add(s.gap(p, s.path.rate))
		s.wakeBy(j.askAt)
	}
	return err
}

func (s *server) begin(j *job, request []byte) {
	var ctx context.Context
	ctx, j.cancel = context.WithCancel(s.ctx)
	s.serving, s.held = s.serving+1, s.held+len(request)
	if j.header.flags&flagPaged != 0 {
		j.pages = newPageWriter(ctx, &s.endpoint, j.header)
	}
	s.handlers.Go(func() {
		var err error
		if j.pages != nil {
			s.servePages(ctx, j.pages, request)
		} else if err = s.handler.Serve(ctx, request, func(reply []byte) error { return s.reply(ctx, j, reply) }); err == nil {
			err = errors.New("the handler sent no reply")
		}
		now := s.enter()
		defer s.leave(now)
		s.serving, s.held = s.serving-1, s.held-len(request)
		if err != nil && j.reply == nil && ctx.Err() == nil {
			s.fail(now, j, err)
		}
	})
}

func checkReply(ctx context.Context, reply []byte) error {
	if len(reply) > MaxMessage {
		return fmt.Errorf("a reply or page may have at most %d bytes, not %d", MaxMessage, len(reply))
	}
	return ctx.Err()
}

func failureText(err error) []byte {
	text := []byte(err.Error())
	return text[:min(len(text), maxFailure)]
}

func (s *server) reply(ctx context.Context, j *job, reply []byte) error {
	now := s.enter()
	defer s.leave(now)
	if err := checkReply(ctx, reply); err != nil {
		return err
	}
	if j.reply != nil {
		return errors.New("a call that is not paged has only one reply")
	}
	j.reply = s.send(now, j.header, reply)
	return nil
}

func (s *server) fail(now time.Time, j *job, err error) {
	j.reply = s.send(now, header{call: j.header.call, flags: j.header.flags | flagFailed}, failureText(err))
}

func (s *server) servePages(ctx context.Context, w *pageWriter, request []byte) {
	var broken error // a page was not sent, so the reply must not end as if whole
	err := s.handler.Serve(ctx, request, func(page []byte) error {
		if broken == nil {
			broken = checkReply(ctx, page)
		}
		if broken == nil {
			broken = w.write(page, 0)
		}
		return broken
	})
	// Writes fail only once the caller has gone, and then there is no one to tell.
	if err = cmp.Or(err, broken); err == nil {
		_ = w.write(nil, flagLast)
	} else {
		_ = w.write(failureText(err), flagLast|flagFailed)
	}
}

func (s *server) answerNeed(now time.Time, n need) {
	switch j := s.jobs[n.call]; {
	case j == nil:
		if !s.ledger.over(n.call) && max(len(s.jobs), s.serving) < maxRemembered {
			s.ask(now, need{call: n.call}.encode(), 1)
		}
	case j.reply == nil || !s.repair(now, j.reply, n.spans):
		if s.isQueued(now, j) {
			s.ask(now, queued{n.call}.encode(), 1)
		} else {
			s.ask(now, working{n.call}.encode(), 1)
		}
	}
}

// isQueued reports whether a job waits for nothing but the link.
func (s *server) isQueued(now time.Time, j *job) bool {
	return j.gathering() || j.reply != nil && !s.pacer.lacksCredit(now, j.reply.claim(), &s.path)
}

// obey takes in a beat.
func (s *server) obey(now time.Time, b beat) {
	if s.terms == nil {
		s.traffic.add(s.handshake())
		s.count(now)
		up, down := s.uplink.join(now, s.user, b, s.bill)
		s.pacer.divide(now, b.share, s.uplink.coordinators(now))
		s.pacer.owe(now, up, b.nominal)
		s.debt = ceilDiv(down, 1000)
		s.metrics.connections.Inc()
		close(s.admitted)
		s.path.gauge, s.reported, s.resetToken = newGauge(b.nominal), b.believed, slices.Clone(b.resetToken)
		s.pacer.rate, s.path.trainAt = b.nominal, now
		s.wakeBy(now)
	}
	s.terms, s.path.fleet, s.path.links = &b, b.fleet, b.links
	if b.overflowed {
		s.path.excuse(now)
	}
	s.path.blame(now.Add(-time.Second), func(time.Time) bool { return b.overflowed })
	if now.Sub(s.pulse.lastAnswered) > beatEvery {
		// An idle branch sends nothing that could be timed.
		s.path.setRTT(b.rtt)
	}
	if now.Sub(s.lastReport) > s.retryEvery(0) {
		s.reported = b.believed
	}
	if s.report(now) != s.reported {
		s.wakeBy(now)
	}

	s.ledger.merge(b.ledger)
	for call, j := range s.jobs {
		if !s.ledger.over(call) {
			continue
		}
		delete(s.jobs, call)
		s.held -= j.request.held
		if j.cancel != nil {
			j.cancel()
		}
		if j.reply != nil {
			j.reply.stop()
		}
	}
}

// bill charges bytes that others have moved to this connection's part of the share.
func (s *server) bill(up, down int) {
	now := s.enter()
	defer s.leave(now)
	// Dials have waited until the link as a whole was below this, so they need not shut urgent calls out.
	room := (float64(tierDial) - s.pacer.all.spent(now, s.pacer.share)) * s.pacer.share * shareWindow.Seconds() * s.path.rate
	s.pacer.owe(now, min(up, max(int(room), 0)), s.path.rate)
	s.debt += ceilDiv(down, 1000)
	s.wakeBy(now)
}

// report returns what the coordinator should believe, leaving a rate that is nearly right alone.
func (s *server) report(now time.Time) report {
	r := report{round(s.path.rate / bytesPerKbit), s.uplink.coordinators(now), s.debt}
	if s.path.rate != s.path.nominal && math.Abs(float64(r.kbps-s.reported.kbps)) < 0.05*float64(r.kbps) {
		r.kbps = s.reported.kbps
	}
	return r
}

func (s *server) probe(now time.Time) bool {
	frame, copies := []byte{kindPadding}, 1
	if s.terms != nil {
		r := s.report(now)
		if r.coordinators != s.reported.coordinators || r.debt != s.reported.debt {
			copies = 3 // the share depends on it
		}
		s.reported, s.lastReport = r, now
		frame = r.encode()
	}
	s.signal(frame, copies)
	return false
}

func (s *server) tick(now time.Time) time.Time {
	if s.terms == nil {
		// A probe might draw a reset, and so give away the token of a connection that is yet to be admitted.
		return s.tickJobs(now)
	}
	next := later(s.pulse.lastHeard, s.pulse.lastSent).Add(lonelyAfter)
	if due(next, now) {
		s.probe(now)
		next = now.Add(lonelyAfter)
	}
	r := s.report(now)
	s.pacer.divide(now, s.terms.share, r.coordinators)
	s.uplink.learn(s.terms.share * s.path.rate)
	s.pacer.held = int(s.uplink.waiting.Load()) * handshakeBytes / r.coordinators
	if at := s.lastReport.Add(reportEvery); r != s.reported && at.After(now) {
		next = sooner(next, at)
	} else if r != s.reported {
		s.probe(now)
	}
	return sooner(next, s.tickJobs(now))
}

// tickJobs asks for what requests lack, and shows which calls are alive. One
// sign covers all calls, so their number hardly adds to its cost.
func (s *server) tickJobs(now time.Time) (next time.Time) {
	var alive []uint64
	var signAt time.Time
	every := s.workingEvery(len(s.jobs))
	if s.pulse.silent() {
		every = max(every, silentProbeEvery)
	}
	for call, j := range s.jobs {
		if j.gathering() {
			if due(j.askAt, now) {
				j.askAt = now.Add(s.retryEvery(len(s.jobs)))
				s.ask(now, need{call, j.request.missing()}.encode(), 2)
			}
			next = sooner(next, j.askAt)
		}
		if j.pages != nil && j.pages.ended {
			continue
		}
		if j.reply != nil {
			if !j.reply.pending() {
				continue
			}
			j.workingAt = later(j.workingAt, j.reply.lastSent.Add(every))
		}
		alive, signAt = append(alive, call), sooner(signAt, j.workingAt)
	}
	if len(alive) > 0 {
		signAt = later(signAt, s.lastSign.Add(s.afford(shardOverhead+2*len(alive)))) // however many calls are new
	}
	if due(signAt, now) {
		signAt, s.lastSign = now.Add(every), now
		var busy working
		var waiting queued
		for _, call := range alive {
			j := s.jobs[call]
			if j.workingAt = signAt; s.isQueued(now, j) {
				waiting = append(waiting, call)
			} else {
				busy = append(busy, call)
			}
		}
		for calls := range slices.Chunk(busy, maxWorking) {
			s.signal(calls.encode(), 1)
		}
		for calls := range slices.Chunk(waiting, maxWorking) {
			s.signal(calls.encode(), 1)
		}
	}
	return sooner(next, signAt)
}
