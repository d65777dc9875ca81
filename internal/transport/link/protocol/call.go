package protocol

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

// A branch sends pages ahead of those that their caller has taken, within a window. That is what
// the link carries in a few round trips, within these limits. A page counts as at least maxShard bytes.
const minWindow, maxWindow = 64 << 10, 384 << 10

// A Call is one request and its reply.
type Call struct {
	caller    *Caller
	id        uint64
	maxReply  int
	moreReply func() int
	paged     bool
	deliver   func([]byte, error)
	// err is why the call has left caller.calls: io.EOF after a whole reply.
	err     error
	request *outgoing

	// ahead has the messages of the reply that follow the taken ones. They hold unread bytes.
	ahead         []inbound
	taken, unread int
	// answered means that the branch is known to have the request.
	answered bool
	// After a page nothing is delivered until Resume. wantedAt is when the call began, or was last resumed.
	awaitsResume bool
	wantedAt     time.Duration
	// The branch has been making the reply since workSince, or Never, and last said so after work.
	workSince, work time.Duration
	// Its lag counts from lagFrom at the earliest, when the caller had received so many bytes. The branch has worked on it for so long.
	lagFrom, worked time.Duration
	received        int64
	timing          Timing

	// The request and the first message ahead are in here, so that a call is one object.
	sent  outgoing
	first [1]inbound
}

// An inbound is a reply or a page, on its way or whole.
type inbound struct {
	incoming
	flags    flags
	complete bool
	message  []byte
}

func (m *inbound) memory() int { return m.incoming.memory() + len(m.message) }

// Call starts a call. The request must have a Deliver.
func (c *Caller) Call(now time.Duration, request Request) *Call {
	c.prefetchOpen()
	call := &Call{
		caller: c, id: c.nextCall, maxReply: cmp.Or(request.MaxReply, MaxMessage), paged: request.Paged, deliver: request.Deliver,
		moreReply: request.MoreReply, wantedAt: now, workSince: Never, received: c.receivedBytes,
	}
	switch {
	case c.err != nil:
		call.err = c.closedError()
	case len(request.Body) > MaxMessage:
		call.err = fmt.Errorf("a request may have at most %d bytes, not %d", MaxMessage, len(request.Body))
	case len(c.calls) >= MaxCalls:
		call.err = fmt.Errorf("%d calls to this branch are open already: ask fewer questions at once", MaxCalls)
	}
	if call.err != nil {
		call.deliver(nil, call.err)
		return call
	}
	f := flags(min(request.Priority, Background))<<priorityShift | flags(bit(request.Paged))*flagPaged
	c.calls, c.nextCall = append(c.calls, call), c.nextCall+1
	call.request, call.ahead = &call.sent, call.first[:0]
	c.send(now, call.request, header{call: call.id, flags: f}, request.Body, false)
	call.request.awaited = true
	clearOutgrown(c.fewCalls[:], c.calls)
	clearOutgrown(c.fewMessages[:], c.queue)
	return call
}

// clearOutgrown empties the array in which a list began, if the list has moved to a larger one.
func clearOutgrown[T any](first, list []T) {
	if cap(list) > len(first) {
		clear(first)
	}
}

// ID returns the call's number, which its Job has too.
func (call *Call) ID() uint64 { return call.id }

// Sent reports whether the request has left, or is no longer needed.
func (call *Call) Sent() bool {
	return call.err != nil || call.answered || call.request.dataSent()
}

// Cancel ends the call at both ends, with an error for its Deliver.
func (call *Call) Cancel(why error) {
	if call.err == nil {
		call.caller.owesBeat = true
		call.finish(why)
	}
}

// finish ends an open call.
func (call *Call) finish(err error) {
	c := call.caller
	c.calls = slices.DeleteFunc(c.calls, func(open *Call) bool { return open == call })
	c.unread, c.finishedCalls = c.unread-call.unread, c.finishedCalls+1
	call.request.stopped = true
	call.err, call.request, call.ahead, call.first, call.unread = err, nil, nil, [1]inbound{}, 0
	if !call.awaitsResume {
		call.deliverEnd()
	}
}

// deliverEnd is a call's last word to its owner. The connection may refer to the call for long after, and must not keep the owner's memory with it.
func (call *Call) deliverEnd() {
	if call.paged || call.err != io.EOF {
		call.deliver(nil, call.err)
	}
	call.deliver, call.moreReply = nil, nil
}

// Resume lets a paged call deliver what follows the page that it last delivered.
func (call *Call) Resume(now time.Duration) {
	if !call.awaitsResume {
		return
	}
	call.awaitsResume, call.wantedAt = false, now
	if call.err != nil {
		call.deliverEnd()
	} else {
		call.deliverNext()
	}
}

func (call *Call) waitsForBranch() bool { return !call.awaitsResume }

// Progress returns the evidence that the branch is holding the call up.
//
// The branch sends its replies in an order of its own, so any piece or status is a sign for all calls that it
// has. A request that it lacks may be queued behind our others, so their arrival is a sign too.
func (call *Call) Progress(now time.Duration) Progress {
	c, request := call.caller, call.request
	if call.err != nil || call.awaitsResume {
		return Progress{Timing: call.timing}
	}
	sign := max(call.wantedAt, c.lastDelivered, c.lastBulk)
	if call.answered || request.arrived || c.probes <= slowProbes {
		sign = max(sign, c.lastSign)
	}
	switch {
	case call.Sent():
		sign = max(sign, request.leftAt)
	case c.probes == 0:
		sign = now
	default:
		sign = max(sign, c.waitingSince) // the request waits here because the branch does not answer
	}
	p := Progress{Silence: max(0, now-sign-2*c.backlog()-c.slowness(now)-c.streamPatience()), Work: call.work, Lag: call.lag(now)}
	if !call.paged && len(call.ahead) > 0 && c.tested() {
		p.Needs = airtime(call.ahead[0].size, c.share*c.peerRate)
	}
	if p.Silence > c.signTakes() && c.drainsSoon() && !c.congested {
		p.Unanswered = c.unanswered(now - 2*c.backlog())
	}
	return p
}

// lag returns Progress.Lag.
func (call *Call) lag(now time.Duration) time.Duration {
	c := call.caller
	// The branch's own account is ahead of this one, so it may be waiting for room while some seems to be left.
	rate := c.peerRate
	if rate < c.reported.usual/2 {
		rate = c.reported.usual // so deep a fall is a fault, and explains nothing
	} else if c.upAccount.isLow(now) || c.reported.cramped || !call.Sent() {
		call.restartLag(now)
	}
	trip := min(c.path.rtt(), c.path.usual.get())
	carried := airtime(min(call.request.size, maxWire), c.way.rate) + airtime(int(c.receivedBytes-call.received), keptUp*rate)
	return max(0, now-max(call.lagFrom, call.wantedAt, call.request.leftAt)-trip-call.worked-carried-2*c.backlog())
}

func (call *Call) restartLag(now time.Duration) {
	call.lagFrom, call.received = now, call.caller.receivedBytes
}

func (call *Call) noteWork(now time.Duration, working bool) {
	if !working {
		call.workSince, call.work = Never, 0
		return
	}
	// A branch first speaks of a call after ackDelay.
	call.answered, call.workSince = true, min(call.workSince, now-ackDelay)
	call.request.stopped, call.work = true, now-call.workSince
	call.worked = max(call.worked, call.work)
}

// receive takes a piece of the reply.
func (call *Call) receive(now time.Duration, p piece) error {
	c, i := call.caller, p.page-call.taken
	if i > bit(call.paged)*(maxWindow/maxShard+1) {
		return errMalformed
	}
	call.answered, call.request.stopped, call.workSince, call.work = true, true, Never, 0
	for len(call.ahead) <= i {
		call.ahead = append(call.ahead, inbound{})
	}
	if i < 0 || call.ahead[i].complete {
		return nil
	}
	m := &call.ahead[i]
	before := m.memory()
	message, complete, err := m.add(p)
	if complete {
		*m = inbound{flags: p.flags, complete: true, message: message}
	}
	if complete && !call.paged {
		call.time(now, p)
	}
	call.hold(m.memory() - before)
	if p.size > call.maxReply && call.moreReply != nil {
		call.maxReply, call.moreReply = min(call.maxReply+call.moreReply(), MaxMessage), nil
	}
	switch {
	case p.size > call.maxReply && (p.flags&flagFailed == 0 || p.size > maxText):
		call.Cancel(fmt.Errorf("%w: %d bytes, where %d are allowed", ErrTooLong, p.size, call.maxReply))
	case c.unread > maxUnread:
		call.Cancel(fmt.Errorf("%w: the branch's unread replies hold over %d MiB", ErrTooLong, maxUnread>>20))
	case call.paged && call.unread > 2*(maxWindow+call.maxReply):
		call.Cancel(fmt.Errorf("%w: the branch sends pages faster than they are taken", ErrTooLong))
	case complete:
		call.deliverNext()
	}
	return err
}

func (call *Call) hold(bytes int) {
	call.unread, call.caller.unread = call.unread+bytes, call.caller.unread+bytes
}

// deliverNext delivers the reply, or its next page, if that is whole and wanted.
func (call *Call) deliverNext() {
	if call.awaitsResume || len(call.ahead) == 0 || !call.ahead[0].complete {
		return
	}
	m := call.ahead[0]
	call.ahead[0] = inbound{}
	call.ahead, call.taken = call.ahead[1:], call.taken+1
	call.hold(-m.memory())
	call.caller.finishedBytes += bit(!call.paged) * len(m.message)
	switch {
	case m.flags&flagFailed != 0:
		call.finish(fmt.Errorf("the branch failed: %.*q", maxText, m.message))
	case !call.paged:
		call.deliver(m.message, nil)
		call.finish(io.EOF)
	case m.flags&flagLast != 0:
		call.finish(io.EOF)
	default:
		call.awaitsResume = true
		call.oweGrant()
		call.deliver(m.message, nil)
	}
}

func (call *Call) oweGrant() {
	if c := call.caller; call.err == nil && !slices.Contains(c.grants, call) {
		c.grants = append(c.grants, call)
	}
}
