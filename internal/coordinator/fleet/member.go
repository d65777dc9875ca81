package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/prefetch"
	"github.com/fernway/treetop/internal/transport/link"
)

// nominalRTT stands in for the round trip of a branch that is not connected.
const nominalRTT = 600 * time.Millisecond

// Members are the branches of one version of the roster. They are shared, and must not be changed.
type Members struct {
	Version int64
	Labels  []string
	// All is sorted by name.
	All []Member
	// Revoked has the senders whose reports no longer stand.
	Revoked proof.Senders
}

// A Member is a branch with its entry on the roster.
type Member struct {
	roster.Entry
	branch *branch
}

// A Status is how a member stands at one moment.
type Status struct {
	// Absence is nil if the branch can be asked. Epoch is then that of its process.
	Absence *Absence
	Epoch   uint64
	// Generation is the first whose reports still hold. It rises when a loss is accepted.
	Generation uint64
	// Setbacks rises when a disk whose snapshots have been counted is found to be behind. Those may have lacked batches too.
	Setbacks uint64
	// Gaps counts those in its logs that are not accepted. LastGap is the last batch that told of any.
	Gaps    int
	LastGap uint64
	// LastContact is zero if no coordinator has heard from the branch.
	LastContact time.Time
	// Stats has the nominal figures of a branch that is down.
	Stats link.Stats
}

// Members returns the branches on the roster. The pointer is the same until the roster or the revocations change.
func (f *Fleet) Members() *Members {
	f.mu.Lock()
	defer f.mu.Unlock()
	// The rules are read first, so a change that comes in between is seen again by the next call.
	if rules := f.ledger.Rules(""); rules != f.rules || f.members == nil {
		r := f.ledger.Roster()
		f.rules, f.members = rules, &Members{r.Version, r.Labels, make([]Member, len(r.Entries)), f.revokedSenders()}
		for i, entry := range r.Entries {
			f.members.All[i] = Member{entry, f.branchLocked(entry.Name)}
		}
		f.changes.Add(1)
		signal(f.lostJoins) // a join may have replaced an identity that was issued by hand
	}
	return f.members
}

// senderOf takes a theftTag.
func senderOf(serial string, tag proof.Sender) proof.Sender {
	sum := sha256.Sum256([]byte(serial))
	sender := proof.Sender(binary.LittleEndian.Uint64(sum[:]) | 1)
	if tag == 0 {
		return sender
	}
	return sender&^proof.TagBits | tag
}

// theftTag stands for the last authority that was stolen, or is 0. Its thief could forge any serial number, so all earlier reports are void.
func (f *Fleet) theftTag() proof.Sender {
	stolen := f.config.Identity.StolenAuthorities()
	if len(stolen) == 0 {
		return 0
	}
	return senderOf(stolen[0], 0)&proof.TagBits | 1<<63
}

// revokedSenders has those whose reports are void. Under a name that has joined, that is every identity
// but the one on record and any that have been admitted beside it. The caller holds mu.
func (f *Fleet) revokedSenders() proof.Senders {
	revoked := proof.Senders{Listed: map[proof.Sender]bool{}, AllOthersOf: map[string]bool{}, Tag: f.theftTag()}
	for name, in := range f.ledger.Invitations() {
		if !in.HasJoin() {
			continue
		}
		revoked.AllOthersOf[name] = true
		_, beside := f.branchLocked(name).sortOffRecord(in)
		for _, serial := range slices.Concat(in.Beside, beside, []string{in.Serial}) {
			revoked.Listed[senderOf(serial, revoked.Tag)] = false
		}
	}
	for _, r := range f.ledger.Revocations() {
		// A report that was saved without its sender has 0, and may be from any of them.
		revoked.Listed[senderOf(r.Serial, revoked.Tag)], revoked.Listed[0] = true, true
	}
	return revoked
}

// Void reports whether the sender of any of an answer's parts is now barred, and names the branches whose parts are from before an accepted loss.
func (f *Fleet) Void(parts []proof.Part) (barred bool, forgiven []string) {
	revoked, since := f.Members().Revoked, f.ledger.Voided()
	for _, p := range parts {
		if p.Source == nil {
			continue
		}
		barred = barred || revoked.Has(p.Source)
		if p.Source.Generation < f.reportGeneration(p.Source.Branch, since[p.Source.Branch]) {
			forgiven = append(forgiven, p.Source.Branch)
		}
	}
	return barred, forgiven
}

// Changes counts the changes to the roster, to the Absence, Epoch or Setbacks of any member, and the accepted losses that the ledger knows of. The
// members concerned are Changed by the time that the count rises. Silence and its end are counted within sweepEvery.
func (f *Fleet) Changes() uint64 {
	f.Members()
	f.followVoidings()
	return f.changes.Load()
}

// followVoidings returns once every accepted loss that the ledger had at the call is counted as a change.
// One that another coordinator accepted comes with a question's own read of the store, and must not wait for the next sweep.
func (f *Fleet) followVoidings() {
	voidings := f.ledger.Voidings()
	if f.voidings.Load() >= voidings {
		return
	}
	f.mu.Lock()
	branches := f.all
	f.mu.Unlock()
	for _, b := range branches {
		b.mu.Lock()
		b.followSince()
		b.mu.Unlock()
	}
	// This comes last, so no other caller returns early. If it undoes a higher count, the next call only looks again.
	f.voidings.Store(voidings)
}

// Changed reports whether the member has had such a change since Status was last called.
func (m *Member) Changed() bool { return m.branch.changed.Load() }

// Status returns how the member stands now.
func (m *Member) Status() Status {
	b := m.branch
	b.mu.Lock()
	v := b.judge()
	b.changed.Store(false)
	absence, setbacks, gaps, lastGap := b.absence, b.setbacks, b.gaps, b.lastGap
	b.mu.Unlock()
	mark := b.account.Mark()
	generation := b.fleet.reportGeneration(b.name, mark.Since)
	if v.usable {
		return Status{Generation: generation, Setbacks: setbacks, Gaps: gaps, LastGap: lastGap, Epoch: v.session.epoch, LastContact: v.lastHeard, Stats: v.session.conn.Stats()}
	}
	rate := float64(m.Kbps) * 1000 / 8
	return Status{
		Absence: absence, Generation: generation, Setbacks: setbacks, Gaps: gaps, LastGap: lastGap, LastContact: v.lastContact(mark),
		Stats: link.Stats{RTT: nominalRTT, Up: rate, Down: rate, Share: b.fleet.config.Share},
	}
}

// absence is that of a branch that is not usable.
func (v judgement) absence() *Absence {
	return &Absence{Reason: client.Unreachable, Detail: v.detail, Violation: v.violation}
}

// An Absence says why a branch's reply cannot be counted.
type Absence = report.Absence

func unreachable(detail string) *Absence { return &Absence{Reason: client.Unreachable, Detail: detail} }

// A Call is some reads of a member.
type Call struct {
	session *session
	// call and exchange are nil if it could not be sent.
	call     *link.Call
	exchange *wire.Exchange
	reads    *wire.Reads
	// before is nil once the first page has been read.
	before *basis
	// first is that page's, if more may follow. Once absence is set, the call has failed, and every later Reply gives only that.
	paged   bool
	first   *opening
	absence *Absence
}

// An opening is what the first page of a reply says of them all.
type opening struct {
	snapshot *wire.Snapshot
	// next is what the parts of the next page have in common.
	next report.Page
}

// A draftRequest has the messages of a call until it is encoded.
type draftRequest struct {
	wire.Request
	reads wire.Request_Reads
}

// These would be most of a call's garbage.
var (
	bases    = sync.Pool{New: func() any { return new(basis) }}
	requests = sync.Pool{New: func() any { return new(draftRequest) }}
)

// A Part is the reply to one read: what the branch told, or why it did not.
type Part struct {
	// The page's Snapshot covers the branch's mark, and has its epoch. It speaks of the batches in its window.
	report.Page
	Absence *Absence
}

// Expect asks the processor for what a Call will need first.
func (m *Member) Expect(reads *wire.Reads) {
	prefetch.Of(m.branch)
	for _, read := range reads.Reads {
		prefetch.Of(read.Ask)
	}
}

// ExpectNext asks for what that points to.
func (m *Member) ExpectNext() {
	m.branch.account.Prefetch()
	if s := m.branch.up.Load(); s != nil {
		prefetch.Of(s)
		prefetch.Of(s.caller)
		s.prefetchConn()
	}
}

// Call sends reads on the branch's present connection, and does not block. A read
// that takes no pin fails if the branch has been without a connection since its pin
// was taken. Call fills in the request's Body and Deliver. See link.Request for what deliver may do.
func (m *Member) Call(reads *wire.Reads, request link.Request, deliver func(Reply)) *Call {
	b, c := m.branch, &Call{reads: reads, paged: request.Paged}
	request.Deliver = func(body []byte, err error) { deliver(Reply{c, body, err}) }
	// The mark is read before the snapshot is asked for.
	mark := b.account.Mark()
	// The lock keeps a renewal from retiring the connection before the call is open.
	b.mu.Lock()
	defer b.mu.Unlock()
	prefetch.Slice(b.sessions)
	prefetch.Slice(mark.Tips)
	v := b.judge()
	if !v.usable {
		c.absence = v.absence()
		deliver(Reply{call: c})
		return c
	}
	c.session, c.before = v.session, bases.Get().(*basis)
	*c.before = v.session.basis(time.Now(), mark)
	if !reads.Take {
		c.before.seq = 0 // the pinned snapshot may be older than what has been seen since
	}
	draft := requests.Get().(*draftRequest)
	defer requests.Put(draft)
	body := &draft.Request
	*body = wire.Request{KnownSeq: c.before.seq, KnownGeneration: c.before.accepted.Generation, Body: &draft.reads}
	draft.reads.Reads = reads
	defer func() { draft.reads.Reads = nil }()
	if reads.Take {
		c.session.tellStamp(body)
		body.Tips, body.KnownRevision = c.before.tipsToAsk(), mark.Revisions.Latest()
	}
	var err error
	request.Body, c.exchange, err = c.session.caller.Ask(b.fleet.tellTime(body, c.before.clock))
	if err != nil {
		c.absence = unreachable(err.Error())
		deliver(Reply{call: c})
		return c
	}
	// The caller's limit is for the parts, and a standing comes beside them.
	if request.MaxReply > 0 || request.MoreReply != nil {
		request.MaxReply = min(request.MaxReply+maxSessionReply, link.MaxMessage)
	}
	c.call = c.session.conn.Call(context.Background(), request)
	return c
}

// Resume asks for the next page, once the Parts of the last have been taken.
func (c *Call) Resume() {
	if c.call != nil {
		c.call.Resume()
	}
}

// Cancel ends the call at both ends.
func (c *Call) Cancel() {
	if c.call != nil {
		c.call.Cancel()
		c.exchange.Drop()
	}
}

// A Reply is a call's reply, a page of it, or its failure, not yet decoded.
type Reply struct {
	call *Call
	body []byte
	err  error
}

// Len returns the reply's length in bytes.
func (r Reply) Len() int { return len(r.body) }

// Expect asks the processor for what Parts will need first.
func (r Reply) Expect() {
	prefetch.Of(r.call)
	prefetch.Slice(r.body)
}

// ExpectNext asks for what that points to.
func (r Reply) ExpectNext() {
	if s := r.call.session; s != nil {
		prefetch.Of(s)
		prefetch.Of(r.call.exchange)
		prefetch.Of(r.call.before)
		prefetch.Of(s.branch)
		prefetch.Of(s.caller)
	}
}

// A Room has the parts of one reply at a time, as a wire.Room has its messages.
type Room struct {
	messages wire.Room
	parts    []Part
}

// Parts checks the reply and learns from it, so it is called once. It returns one
// part for each read or, if the whole call has failed, why.
func (r Reply) Parts(room *Room) (parts []Part, _ *Absence) {
	switch c := r.call; {
	case c.absence != nil:
		return nil, c.absence
	case r.err != nil:
		c.absence = c.lost(r.err)
	default:
		parts, c.absence = c.accept(r.body, room)
	}
	r.call.exchange.Drop() // unless a reply has confirmed it
	return parts, r.call.absence
}

func (c *Call) accept(body []byte, room *Room) ([]Part, *Absence) {
	s, before := c.session, c.before
	s.branch.account.Prefetch()
	if before != nil {
		before.mark.Prefetch()
		defer func() {
			*before, c.before = basis{}, nil
			bases.Put(before)
		}()
	}
	reply, bad := s.decode(c.exchange, body, before, &room.messages)
	if bad != nil {
		return nil, bad
	}
	first := cmp.Or(c.first, &opening{snapshot: reply.Snapshot})
	next := &first.next
	if reply.Snapshot != nil {
		next.Branch, next.Sender = s.branch.name, s.sender
		if c.reads.Take {
			next.Asked = before.at
			next.Generation = s.branch.fleet.reportGeneration(s.branch.name, max(before.mark.Generation, reply.Standing.GetGeneration()))
			next.Coverage = reply.Standing.GetCoverage().Item(s.epoch, reply.Snapshot.Seq)
			next.SlowMillis = s.slowBy(reply.Snapshot, before.wall).Milliseconds()
		}
	}
	if reply.Refusal == nil {
		if bad := checkParts(reply.Parts, first.snapshot, c.reads); bad != nil {
			return nil, s.branch.blame(bad)
		}
	}
	// A later round's snapshot was held against the mark when it was pinned.
	if reply.Snapshot != nil && c.reads.Take {
		s.branch.mu.Lock()
		absence := s.observe(reply, *before)
		if next.Coverage != nil {
			told := reply.Standing.Coverage
			next.Coverage.NotFed, next.Coverage.LastFlaw = s.notFed(), max(s.branch.dateGaps(told, reply.Snapshot.Seq, false), told.LastMisplaced)
		}
		s.branch.mu.Unlock()
		if absence != nil {
			return nil, absence
		}
	}
	if reply.Refusal != nil {
		return nil, refused(reply.Refusal)
	}
	room.parts = slices.Grow(room.parts[:0], len(reply.Parts))[:len(reply.Parts)]
	for i, p := range reply.Parts {
		part, snapshot := &room.parts[i], cmp.Or(p.Snapshot, first.snapshot)
		if p.Refusal != nil {
			*part = Part{Absence: refused(p.Refusal)}
			continue
		}
		*part = Part{Page: *next}
		if !c.reads.Takes(i) {
			part.Asked, part.Generation, part.Coverage = time.Time{}, 0, nil
		}
		part.Read, part.Tell, part.Ahead = c.reads.Reads[i], p.Tell, p.Ahead
		part.Snapshot = report.Snapshot{Epoch: s.epoch, Seq: snapshot.Seq - p.Ahead, SinceSeq: p.SinceSeq, TakenAtMillis: snapshot.TakenAtMillis}
	}
	next.Number++
	if c.paged && c.first == nil {
		c.first = &opening{&wire.Snapshot{Seq: first.snapshot.Seq, TakenAtMillis: first.snapshot.TakenAtMillis}, *next}
	}
	return room.parts, nil
}

func refused(refusal *wire.Refusal) *Absence {
	absence := unreachable(printable(refusal.Detail))
	switch refusal.Code {
	case wire.Refusal_PIN_LOST:
		absence.Reason = client.Restarted
	case wire.Refusal_BEHIND:
		absence.Reason = client.Behind
	case wire.Refusal_TOO_LARGE:
		absence.Reason = client.OverBudget
	case wire.Refusal_WINDOW_NOT_KEPT:
		absence.NotKept = true
	}
	return absence
}

// lost explains a call that failed.
func (c *Call) lost(err error) *Absence {
	if bad := c.session.linkViolation(err); bad != nil {
		return bad
	}
	b := c.session.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	if v := b.judge(); v.usable && v.session != c.session {
		return &Absence{Reason: client.Restarted, Detail: "it has connected anew, without the pinned snapshot"}
	}
	return unreachable(printable(err.Error()))
}

// Progress returns how far the call has got.
func (c *Call) Progress() link.Progress {
	if c.call == nil {
		return link.Progress{}
	}
	return c.call.Progress()
}

// printable makes a branch's words fit for logs, terminals and answers.
func printable(text string) string {
	const limit = 400
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text[:min(len(text), limit)])
}
