package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/wire"
)

// ErrSelection is wrapped by the errors of Select, which are the asker's to mend.
var ErrSelection = errors.New("where")

// nominalRTT stands in for the round trip of a branch that is not connected.
const nominalRTT = 600 * time.Millisecond

// A Selection is some branches of one version of the roster.
type Selection struct {
	Version int64
	// Members is sorted by name.
	Members []*Member
}

// A Member is a branch as it stood at Select. Use one for all rounds of a
// question, and only for snapshots pinned after the Select.
type Member struct {
	Name string
	// Labels is shared, and must not be changed.
	Labels map[string]string
	Kbps   int
	State  client.State
	// Detail says why the branch is not up, and Violation is set if it broke the protocol.
	Detail    string
	Violation client.Violation
	// LastContact is zero if no coordinator has heard from the branch.
	LastContact time.Time
	// Epoch is that of the connected process. It is 0 for a branch that is down.
	Epoch uint64

	branch *branch
	// session is nil for a branch that is down.
	session *session
	before  basis
}

// Select returns the branches that match: for every label in where, one of its
// values. A branch's name is a label too.
func (f *Fleet) Select(where map[string][]string) (Selection, error) {
	lineup := f.currentLineup()
	for label := range where {
		if label != "name" && !slices.Contains(lineup.Labels, label) {
			return Selection{}, fmt.Errorf("%w: the roster has no label %q; it has %s",
				ErrSelection, label, strings.Join(append([]string{"name"}, lineup.Labels...), ", "))
		}
	}
	var matches []int
entries:
	for i, entry := range lineup.Entries {
		for label, values := range where {
			value := entry.Name
			if label != "name" {
				value = entry.Labels[label]
			}
			if !slices.Contains(values, value) {
				continue entries
			}
		}
		matches = append(matches, i)
	}
	if len(matches) == 0 {
		return Selection{}, fmt.Errorf("%w: no branch on the roster has such a %s; 'treetop branches' lists them",
			ErrSelection, strings.Join(slices.Sorted(maps.Keys(where)), " and "))
	}
	now := time.Now()
	members, selection := make([]Member, len(matches)), Selection{lineup.Version, make([]*Member, len(matches))}
	for n, i := range matches {
		entry, b, m := lineup.Entries[i], lineup.branches[i], &members[n]
		mark := f.ledger.Mark(b.name)
		b.mu.Lock()
		v := b.judge()
		*m = Member{Name: b.name, Labels: entry.Labels, Kbps: entry.Kbps, State: v.state, Detail: v.detail, LastContact: v.lastContact(mark), branch: b}
		if m.Violation = v.violation; v.usable {
			m.session, m.Epoch, m.before = v.session, v.session.epoch, v.session.basis(now, mark)
		}
		b.mu.Unlock()
		selection.Members[n] = m
	}
	return selection, nil
}

// Stats returns what is known of the link now, or its nominal figures if the branch is down.
func (m *Member) Stats() link.Stats {
	if m.session != nil {
		return m.session.conn.Stats()
	}
	rate := float64(m.Kbps) * 1000 / 8
	return link.Stats{RTT: nominalRTT, Up: rate, Down: rate, Share: m.branch.fleet.config.Share, LastHeard: m.LastContact, Silent: true}
}

// An Absence says why a branch's reply cannot be counted.
type Absence struct {
	Reason client.Reason
	Detail string
	// Violation is set if it broke the protocol.
	Violation client.Violation
	// NotKept means that it is there, but does not keep the window that was asked for.
	NotKept bool
}

func (a *Absence) Error() string { return string(a.Reason) + ": " + a.Detail }

func unreachable(detail string) *Absence { return &Absence{Reason: client.Unreachable, Detail: detail} }

// A Call is one request to a member, and its reply. Next is for one goroutine at a time.
type Call struct {
	member *Member
	ctx    context.Context
	call   *link.Call
	// fresh means that the request pins a snapshot.
	fresh bool
	// snapshot is the first page's; err, once set, is all that Next returns.
	snapshot *wire.Snapshot
	err      error
	sent     int
	received atomic.Int64
}

// Call sends a request on the connection that Select saw, and does not block.
// It leaves request unchanged, so calls may share one. Ending ctx cancels the call.
func (m *Member) Call(ctx context.Context, request *wire.Request, class link.Class, paged bool) *Call {
	c := &Call{member: m, ctx: ctx, fresh: request.GetRead() == nil || request.GetRead().Take}
	if m.session == nil {
		c.err = &Absence{Reason: client.Unreachable, Detail: m.Detail, Violation: m.Violation}
		return c
	}
	body, err := proto.Marshal(m.branch.fleet.tellTime(&wire.Request{KnownSeq: m.before.seq, Body: request.Body}, m.before.clock))
	if err != nil {
		c.err = unreachable(err.Error())
		return c
	}
	c.call, c.sent = m.session.conn.Call(ctx, link.Request{Body: body, Class: class, Paged: paged}), len(body)
	return c
}

// Next returns the reply, or the next page of it and then io.EOF. Each has a
// Snapshot, with its epoch, that covers the branch's mark. Any other error is a
// context's or an *Absence. If ctx ends the call goes on, and Next may be called again.
func (c *Call) Next(ctx context.Context) (*wire.Reply, error) {
	if c.err != nil {
		return nil, c.err
	}
	body, err := c.call.Next(ctx)
	switch {
	case err == io.EOF && c.snapshot != nil:
		return nil, err
	case err != nil && ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil && c.ctx.Err() != nil:
		return nil, c.ctx.Err()
	case err != nil:
		c.err = c.member.lost(err)
		return nil, c.err
	}
	c.received.Add(int64(len(body)))
	reply, absence := c.accept(body)
	if absence != nil {
		c.err = absence
		return nil, absence
	}
	return reply, nil
}

func (c *Call) accept(body []byte) (*wire.Reply, *Absence) {
	m, before := c.member, &c.member.before
	if c.snapshot != nil {
		before = nil
	}
	reply, bad := m.session.decode(body, before)
	if bad != nil {
		return nil, bad
	}
	if reply.Snapshot != nil {
		m.branch.mu.Lock()
		absence := m.session.observe(reply, m.before, c.fresh)
		m.branch.mu.Unlock()
		if absence != nil {
			return nil, absence
		}
		c.snapshot = reply.Snapshot
		c.snapshot.Epoch = m.Epoch
	}
	if refusal := reply.Refusal; refusal != nil {
		absence := unreachable(printable(refusal.Detail))
		switch refusal.Code {
		case wire.Refusal_PIN_LOST:
			absence.Reason = client.Restarted
		case wire.Refusal_BEHIND:
			absence.Reason = client.Behind
		case wire.Refusal_WINDOW_NOT_KEPT:
			absence.NotKept = true
		}
		return nil, absence
	}
	reply.Snapshot = c.snapshot
	return reply, nil
}

// lost explains a call that failed.
func (m *Member) lost(err error) *Absence {
	if bad := m.session.linkViolation(err); bad != nil {
		return bad
	}
	m.branch.mu.Lock()
	defer m.branch.mu.Unlock()
	if v := m.branch.judge(); v.usable && v.session != m.session {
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

// Sent returns the length of the request.
func (c *Call) Sent() int { return c.sent }

// Received returns the length of the messages that Next has read.
func (c *Call) Received() int { return int(c.received.Load()) }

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
