package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

// This file is the border. Every message from a branch is decoded and checked
// here before anything is learned from it, so the rest of the coordinator may
// rely on what these checks say. A branch that fails one is missing from that
// answer, and the message changes nothing else.
//
// The one exception is each part's Tell, because only the caller knows what it must
// hold. The caller checks it, and reports a bad one through Member.Reject.

const (
	// maxSessionReply bounds the reply to a hello or a poll, which is little more than a standing.
	maxSessionReply = 2 * branchmark.MaxProgressBytes
	// violationShown is how long a branch has a warning after it broke the protocol.
	violationShown = 10 * time.Minute
)

// JSON can hold the years 1 to 9999. A clock that is merely wrong is no violation.
var (
	earliestMillis = time.Date(1, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	latestMillis   = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli() - 1
)

// violation describes a failed check. An honest branch of any version passes them all.
func violation(code client.Violation, format string, args ...any) *Absence {
	return &Absence{Reason: client.Unreachable, Violation: code, Detail: printable("it broke the protocol: " + fmt.Sprintf(format, args...))}
}

// decode reads the first message of a reply, or a later page if before is nil.
func (s *session) decode(exchange *wire.Exchange, body []byte, before *basis, room *wire.Room) (*wire.Reply, *Absence) {
	reply, err := exchange.ReadInto(body, room)
	var bad *Absence
	switch {
	case errors.Is(err, wire.ErrTooMany):
		bad = violation(client.ViolationSize, "its reply has %v", err)
	case err != nil:
		bad = violation(client.ViolationEncoding, "its reply cannot be decoded")
	case before == nil:
		reply.Snapshot, reply.Standing = nil, nil
	default:
		bad = check(reply, *before)
	}
	if bad != nil {
		return nil, s.branch.blame(bad)
	}
	exchange.Confirm()
	if epoch := reply.Snapshot.GetEpoch(); epoch != 0 && before.epoch != 0 && epoch != before.epoch {
		s.end(detailNewEpoch)
		return nil, &Absence{Reason: client.Restarted, Detail: detailNewEpoch}
	}
	return reply, nil
}

// check holds the first message of a reply against what was known when it was asked for.
func check(reply *wire.Reply, before basis) *Absence {
	if reply.Snapshot == nil {
		if reply.Refusal == nil {
			return violation(client.ViolationSnapshot, "its reply names no snapshot")
		}
		return nil
	}
	if bad := checkSnapshot(reply.Snapshot, before.seq); bad != nil {
		return bad
	}
	if !reply.Standing.GetCoverage().Possible(reply.Snapshot.Seq) {
		return violation(client.ViolationStanding, "it cannot have counted what it says")
	}
	return checkStanding(reply.Standing, before)
}

func checkSnapshot(s *wire.Snapshot, knownSeq uint64) *Absence {
	switch {
	case s.Seq > math.MaxInt64:
		return violation(client.ViolationSnapshot, "no snapshot has the seq %d", s.Seq)
	case s.Seq < knownSeq:
		return violation(client.ViolationSnapshot, "its seq fell from %d to %d", knownSeq, s.Seq)
	case s.TakenAtMillis < earliestMillis || s.TakenAtMillis > latestMillis:
		return violation(client.ViolationSnapshot, "its snapshot was taken in no year from 1 to 9999, but at %d ms", s.TakenAtMillis)
	}
	return nil
}

func checkStanding(s *wire.Standing, before basis) *Absence {
	// Accepting a loss adds one to the generation, so there must always be room for one more.
	// A coordinator with an empty disk must also believe any generation that another has believed.
	// The time is a limit that has both properties, and no real generation comes near it.
	if generation := s.GetGeneration(); generation > max(before.mark.Generation+1, uint64(max(before.at.UnixMilli(), 0))) {
		return violation(client.ViolationStanding, "it claims that %d losses were accepted", generation)
	}
	if n := len(s.GetForgiven()); n > branchmark.MaxForgiven {
		return violation(client.ViolationStanding, "it claims that %d epochs are forgiven", n)
	}
	for _, generation := range s.GetForgiven() {
		if generation > s.GetGeneration() {
			return violation(client.ViolationStanding, "it claims a forgiveness from generation %d, which is after its own", generation)
		}
	}
	if n := len(s.GetTip().GetPast()); n > lineage.MaxPast {
		return violation(client.ViolationStanding, "its tip names %d earlier runs", n)
	}
	if n := len(s.GetTip().GetLosses()); n > lineage.MaxLosses {
		return violation(client.ViolationStanding, "its tip names %d losses", n)
	}
	if r := s.GetReceipts(); len(r.GetIds()) > wire.MaxReceipts || len(r.GetWhole()) > wire.MaxShownReceipts {
		return violation(client.ViolationStanding, "it names %d receipts, and shows %d", len(r.Ids), len(r.Whole))
	}
	owed := s.GetOwed().GetProgress()
	for _, progress := range [...]map[string]uint64{s.GetProgress(), owed} {
		for producer, batch := range progress {
			if !branchmark.IsBatch(producer, batch) {
				return violation(client.ViolationStanding, "there can be no batch %d of a producer %.40q", batch, producer)
			}
		}
	}
	if item.ProducersBytes(owed) > wire.MaxOwedBytes {
		return violation(client.ViolationStanding, "it names the debts of %d producers at once", len(owed))
	}
	if all := before.progress.Join(s.GetProgress()); len(s.GetProgress()) > 0 && all.Bytes() > branchmark.MaxProgressBytes {
		return violation(client.ViolationStanding, "its %d producers take over %d KiB to remember", len(all), branchmark.MaxProgressBytes>>10)
	}
	return nil
}

// checkParts holds the parts of a reply against its snapshot, and the reads.
func checkParts(parts []*wire.Part, first *wire.Snapshot, asked *wire.Reads) *Absence {
	if reads := len(asked.Reads); len(parts) != reads {
		return violation(client.ViolationBody, "it answered %d reads with %d parts", reads, len(parts))
	}
	for i, p := range parts {
		// Only the reply's own snapshot is held against the mark.
		if p.Snapshot != nil && asked.Takes(i) {
			return violation(client.ViolationSnapshot, "it answered a first round from another snapshot than its reply's")
		}
		snapshot := cmp.Or(p.Snapshot, first)
		if bad := checkSnapshot(snapshot, 0); bad != nil {
			return bad
		}
		if p.Ahead > snapshot.Seq || p.SinceSeq > snapshot.Seq-p.Ahead {
			return violation(client.ViolationSnapshot, "no window runs from seq %d to %d before %d", p.SinceSeq, p.Ahead, snapshot.Seq)
		}
	}
	return nil
}

// checkHello has the further checks of the first reply on a connection.
func checkHello(reply *wire.Reply) *Absence {
	switch hello := reply.GetHello(); {
	case hello == nil || reply.Snapshot.Epoch == 0:
		return violation(client.ViolationHello, "its first reply lacks a hello or an epoch")
	case len(hello.Counters) == 0 || len(hello.Counters) > item.MaxCounters:
		return violation(client.ViolationHello, "it has %d counters", len(hello.Counters))
	}
	return nil
}

// linkViolation returns the violation that made a call fail, or nil if it failed for another reason.
func (s *session) linkViolation(err error) *Absence {
	if errors.Is(err, link.ErrTooLong) {
		return s.branch.blame(violation(client.ViolationSize, "%v", err))
	}
	return nil
}

// Reject records that the body of a reply cannot be an answer to the request,
// and returns the branch's absence from the question.
func (m *Member) Reject(why error) *Absence {
	return m.branch.blame(violation(client.ViolationBody, "%v", why))
}

// blame remembers a violation for the branch's warning, and returns it. Only the first of a series is logged.
func (b *branch) blame(bad *Absence) *Absence {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.recentViolation() == nil {
		b.fleet.log.Error("a branch broke the protocol", "branch", b.name, "violation", bad.Violation, "detail", bad.Detail)
	}
	b.violation, b.violated = bad, time.Now()
	return bad
}

// recentViolation returns the branch's last violation, unless that is long past. The caller holds mu.
func (b *branch) recentViolation() *Absence {
	if time.Since(b.violated) > violationShown {
		return nil
	}
	return b.violation
}
