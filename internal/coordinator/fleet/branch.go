package fleet

import (
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
)

const (
	// maxSessions bounds each of a branch's three lists of connections: sessions, greeting and retired. A full list closes its oldest.
	maxSessions = 4
	// These limit how often one name may connect. An honest branch stays below them, even if every dial fails.
	connectionsPerSecond, connectionsAtOnce = 2, 20
)

// Details of a branch that is not up.
const (
	detailNotConnected = "it is not connected"
	detailSilent       = "it has gone silent"
	detailDuplicate    = "two processes are using its identity: stop one of them"
	detailSuccessor    = "another process was using its identity, and has yet to answer or to fall silent"
	detailNewEpoch     = "it has begun a new epoch, and must connect again"
	detailRevoked      = "its certificate is revoked"
	detailBehind       = "it lacks batches that it once acknowledged: have its producers replay them, or run 'treetop accept-loss'"
)

// A branch is all that is known under one name.
type branch struct {
	fleet   *Fleet
	name    string
	account roster.Account
	// connections limits how often the name connects.
	connections *rate.Limiter
	// changed is set when absence or epoch changes, and cleared when Member.Status reads them.
	changed atomic.Bool
	// lostJoin is the last certificate that has shown a join which the store lacks, or nil.
	lostJoin atomic.Pointer[x509.Certificate]
	// lostFirstJoin has come from a join while none was on record.
	lostFirstJoin atomic.Pointer[x509.Certificate]
	// offRecord has, by serial number, each certificate that was admitted though it is not of the join on record.
	offRecord sync.Map

	// mu also guards what changes in the branch's sessions. The ledger's lock comes after it.
	mu sync.Mutex
	// sessions holds the open connections that have said hello, oldest first.
	// There are several after a restart, until the dead one times out, and
	// while two processes share the identity.
	sessions []*session
	// greeting holds those that have yet to say hello, oldest first.
	greeting []*session
	// retired holds those that their process has replaced, which are finishing their calls.
	retired []*session
	// arrived is when arrive last reported a first connection, and greeted when any last said hello.
	arrived, greeted time.Time
	// last is the newest session that has ended, and lastHeard its last sign of life.
	last      *facts
	lastHeard time.Time
	// turnedAway says why the latest handshake was refused, and badHello what was wrong with
	// the latest hello. Each lasts until a connection is put to use.
	turnedAway *client.Warning
	badHello   *Absence
	// violation is the last check that the branch failed, at the time violated.
	violation *Absence
	violated  time.Time
	// state is what was last logged.
	state client.State
	// absence and epoch are those of the last judgement, as in a Status.
	absence *Absence
	epoch   uint64
	// counted and countedEpoch are those of the last snapshot that was not behind, and losses the count in the last standing.
	// setbacks counts the times that the disk of such a snapshot has turned out to be old.
	counted                        lineage.Point
	countedEpoch, losses, setbacks uint64
	// gaps and lastGap are those of its Status. They outlast a connection.
	gaps    int
	lastGap uint64
	// since is the mark's Since at the last review.
	since uint64
	// up is the session of the last judgement if that was up, or else nil. It may be loaded without the lock.
	up atomic.Pointer[session]
	// booted is the last boot that it has told this process of.
	booted branchBoot
}

// A judgement is a branch's state at one moment.
type judgement struct {
	state  client.State
	detail string
	// violation is set if the branch is down because of one.
	violation client.Violation
	// session is the newest that is not silent, or else the newest, or nil. Its replies may count only if usable is set.
	session   *session
	usable    bool
	duplicate bool
	lastHeard time.Time
}

// judge works out the branch's state, and logs it if it is new. The caller holds mu.
func (b *branch) judge() judgement {
	v := judgement{state: client.StateDown, lastHeard: b.lastHeard}
	var live *session
	awaited := false
	for _, s := range slices.Backward(b.sessions) {
		heard, silent := s.conn.Pulse()
		if heard.After(v.lastHeard) {
			v.lastHeard = heard
		}
		switch {
		case silent:
		case live == nil:
			live, v.duplicate = s, s.twin.isAlive()
		case s.answered.After(live.greeted):
			// This older process answered a request that was sent after the newer one's hello, so both are alive.
			v.duplicate = true
		case s.place == 0 || s.place != live.place:
			// It may be alive, and have acknowledged batches that the newer one lacks.
			awaited = true
		}
	}
	v.session = live
	switch {
	case len(b.sessions) == 0 && b.turnedAway != nil:
		v.detail = b.turnedAway.Advice
	case len(b.sessions) == 0 && b.badHello != nil:
		v.detail, v.violation = b.badHello.Detail, b.badHello.Violation
	case len(b.sessions) == 0:
		v.detail = detailNotConnected
	case live == nil:
		v.session, v.detail = b.sessions[len(b.sessions)-1], detailSilent
	case v.duplicate:
		v.detail = detailDuplicate
	case awaited && !live.behind:
		v.detail = detailSuccessor
	case live.disagreement != nil:
		v.detail = live.disagreement.Error()
	case live.behind:
		v.state, v.usable, v.detail = client.StateBehind, true, detailBehind
	default:
		v.state, v.usable = client.StateUp, true
	}
	var up *session
	if v.state == client.StateUp {
		up = live
	}
	if b.up.Load() != up {
		b.up.Store(up)
	}
	if v.state != b.state {
		b.announce(v)
	}
	switch {
	case v.usable && (b.absence != nil || b.epoch != v.session.epoch):
		b.change(nil, v.session.epoch)
	case !v.usable && (b.absence == nil || b.absence.Detail != v.detail):
		b.change(v.absence(), 0)
	}
	return v
}

func (b *branch) change(absence *Absence, epoch uint64) {
	b.absence, b.epoch = absence, epoch
	b.changed.Store(true)
	b.fleet.changes.Add(1)
}

// followSince counts it as a change if the ledger has voided reports of the branch. The caller holds b.mu.
func (b *branch) followSince() {
	if since := b.account.Mark().Since; since != b.since {
		b.since = since
		b.change(b.absence, b.epoch)
	}
}

func (b *branch) announce(v judgement) {
	b.state = v.state
	if v.state == client.StateUp {
		b.fleet.log.Info("a branch is up", "branch", b.name)
	} else {
		b.fleet.log.Warn("a branch is "+string(v.state), "branch", b.name, "why", v.detail)
	}
}

// review logs any change of state, and returns the sessions that the caller must admit again:
// those that were admitted under other rules, and those whose certificates have expired or may have been replaced.
func (b *branch) review(rules roster.Rules, now time.Time) (doubtful []*session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.judge()
	// A revocation that is learned late voids reports, also those of a branch that has gone.
	b.followSince()
	for _, sessions := range [...][]*session{b.sessions, b.greeting, b.retired} {
		for _, s := range sessions {
			if s.rules != rules || now.After(s.certificate.NotAfter) || b.lostJoin.Load() != nil {
				s.rules, doubtful = rules, append(doubtful, s)
			}
		}
	}
	return doubtful
}

func (b *branch) pollUnlessPolledSince(t time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.sessions {
		if s.polled.Before(t) {
			signal(s.wake)
		}
	}
}

// arrive lists a new connection, and reports whether it is the name's first within SettleLimit.
// A starting coordinator waits while branches arrive, and one that keeps reconnecting must not prolong that.
func (b *branch) arrive(s *session) (first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.greeting = push(b.greeting, s)
	first = time.Since(b.arrived) > SettleLimit
	if first {
		b.arrived = time.Now()
	}
	return first
}

const reasonTooMany = "too many processes are using this identity"

// push appends a session to a list. If the list is full, it ends the oldest.
func push(list []*session, s *session) []*session {
	if len(list) == maxSessions {
		list[0].conn.Close(reasonTooMany)
		list = slices.Delete(list, 0, 1)
	}
	return append(list, s)
}

// add lists a greeted session. The usual cause of a second
// one is a restart. It polls the others, to learn whether they are still alive. The caller holds mu.
func (b *branch) add(s *session) {
	b.greeted = s.greeted
	// Hellos can finish in any order, and a process keeps the connection that it made last.
	if slices.ContainsFunc(b.sessions, func(other *session) bool { return other.epoch == s.epoch && s.conn.Precedes(other.conn) }) {
		s.conn.Retire()
		b.retired = push(b.retired, s)
		return
	}
	var kept []*session
	for _, old := range b.sessions {
		if old.epoch == s.epoch {
			old.conn.Retire()
			b.retired = push(b.retired, old)
		} else {
			kept = append(kept, old)
			signal(old.wake)
		}
	}
	b.sessions, b.turnedAway, b.badHello = push(kept, s), nil, nil
}

func (b *branch) remove(s *session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.retired = slices.DeleteFunc(b.retired, func(other *session) bool { return other == s })
	i := slices.Index(b.sessions, s)
	if i < 0 {
		return
	}
	b.sessions = slices.Delete(b.sessions, i, i+1)
	if heard, _ := s.conn.Pulse(); b.last == nil || heard.After(b.lastHeard) {
		b.last, b.lastHeard = new(s.facts), heard
	}
	// A coordinator that is stopping should not log each of its branches as down.
	if !s.stopping {
		b.judge()
	}
}

// endGreeting notes that a connection's hello is over, with the error if it failed.
func (b *branch) endGreeting(s *session, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.greeting = slices.DeleteFunc(b.greeting, func(other *session) bool { return other == s })
	if bad, ok := errors.AsType[*Absence](err); ok {
		b.badHello = bad
		b.judge()
	}
}

func (b *branch) turnAway(code string, why error) {
	// A branch of another release is running, and may be counting, so it must not pass for a closed one that is off.
	if code == warnSettings {
		b.fleet.ledger.Raise(b.name, branchmark.Mark{Seen: time.Now().Unix()})
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turnedAway = &client.Warning{Code: code, Advice: why.Error()}
	b.judge()
}

// answeredSince reports whether the branch is connected, and has answered a request sent since t.
func (b *branch) answeredSince(t time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.sessions, func(s *session) bool { return !s.answered.Before(t) })
}

// lastContact returns when the branch was last heard from. If this process has never heard from it, the mark's time serves.
func (v judgement) lastContact(mark branchmark.Mark) time.Time {
	if v.lastHeard.IsZero() && mark.Seen != 0 && mark.Seen <= time.Now().Unix() {
		return time.Unix(mark.Seen, 0)
	}
	return v.lastHeard
}
