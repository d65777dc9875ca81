package schedule

// A coordinator that forwards a question must not go back behind that answer later, nor pass on an
// answer that is behind its own. So two coordinators trade the heads of their records (records.go)
// before and after a forwarded question, in the form of the heads' file. Each takes the other's much as a
// restart takes its own: reports from before a head count as let go, and serve only as pieces of a bound at that head.

import (
	"cmp"
	"io"
	"time"

	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/window"
)

type trading struct {
	// trades numbers the changes to the branches' heads.
	trades uint64
	// allNumbered means that no answer may rest on a change that has no number yet.
	allNumbered bool
}

// traded is a branch's part of that.
type traded struct {
	// foreign is nil, or has another coordinator's head, which is after the record's. The record
	// itself stays as it is, since the branch tells each recap as a difference from the last.
	foreign     *outline.Record
	foreignCame time.Time
	// numbered is the last head on which an answer of this coordinator's own may rest.
	numbered headPlace
	// Every peer is to have the change with the number changedAt, and all but tradedWith the one with tradedAt.
	changedAt, tradedAt uint64
	tradedWith          string
}

// A headPlace orders the heads of a branch, whichever coordinators have heard them.
type headPlace struct {
	generation, seq, flaw uint64
	step                  int64
}

func (s *Scheduler) placeOf(r *outline.Record) headPlace {
	if r == nil {
		return headPlace{}
	}
	at := r.Head.Snapshot
	return headPlace{r.Head.Generation, at.Seq, r.LastFlaw(), 1 + at.TakenAtMillis/1000/window.Step(s.hour())}
}

func (p headPlace) isBefore(q headPlace) bool {
	return cmp.Or(cmp.Compare(p.generation, q.generation), cmp.Compare(p.seq, q.seq), cmp.Compare(p.flaw, q.flaw), cmp.Compare(p.step, q.step)) < 0
}

// newest returns the record with the newest head that any coordinator has told of.
func (b *branch) newest() *outline.Record { return cmp.Or(b.foreign, b.record) }

// reviewForeign follows a change to a branch's own record. A read that left after the head came is newer, whatever its numbers.
func (s *Scheduler) reviewForeign(b *branch, earlier *outline.Record) {
	if b.foreign == nil || b.record == earlier {
		return
	}
	voided := earlier != nil && b.record.Voids != earlier.Voids
	if voided || b.record.Head.Asked.After(b.foreignCame) || !s.placeOf(b.record).isBefore(s.placeOf(b.foreign)) {
		b.foreign = nil
	}
}

// savedRecord returns the branch's own record as it is to be saved. Its serial must not lift it over a foreign head at a restart.
func (b *branch) savedRecord() *outline.Record {
	if b.foreign == nil || b.record == nil {
		return b.record
	}
	saved := *b.record
	saved.Serial = min(saved.Serial, b.foreign.Serial)
	return &saved
}

// HeadsFor returns what writes the heads that have changed since some number, or nil, and the number to give next time.
// Until a standby has answered by itself, it leaves out what came from that peer or by upkeep. Write may be called on any goroutine.
func (s *Scheduler) HeadsFor(peer string, since uint64) (write func(io.Writer) error, upTo uint64) {
	if !s.allNumbered || !s.standby {
		s.allNumbered, s.trades = true, s.trades+1
		for _, b := range s.branches {
			if place := s.placeOf(b.newest().WithGap(b.LastGap)); place != b.numbered {
				b.numbered, b.changedAt = place, s.trades
			}
		}
	}
	records, some := make([]*outline.Record, len(s.branches)), false
	for number, b := range s.branches {
		if b.changedAt > since || b.tradedAt > since && b.tradedWith != peer {
			records[number], some = b.forPeers(), true
		}
	}
	if !some {
		return nil, s.trades
	}
	return s.headsFile(records, s.writeWholeHeads).Write, s.trades
}

// rollbacks returns the part of the branch's generations that only this coordinator counts.
func (b *branch) rollbacks() uint64 {
	return b.Generation >> proof.GenerationBits << proof.GenerationBits
}

// forPeers returns the branch's newest record with the generation of the shared mark. It is nil if a rollback has made it void.
func (b *branch) forPeers() *outline.Record {
	r := b.newest().WithGap(b.LastGap)
	if r == nil || r.Head.Generation < b.rollbacks() {
		return nil
	}
	if r.Head.Generation >= 1<<proof.GenerationBits {
		r = new(*r)
		r.Head.Generation %= 1 << proof.GenerationBits
	}
	return r
}

// AdoptHeads takes what a peer's HeadsFor has written, which the caller has checked for damage.
func (s *Scheduler) AdoptHeads(now time.Time, peer string, data []byte) error {
	s.trades, s.headsDue = s.trades+1, true
	s.Outdate() // a kept answer may be behind the peer's
	return s.readHeads(data, func(b *branch, h outline.Head, _ points) error {
		h.Source.Generation = h.Source.Generation%(1<<proof.GenerationBits) + b.rollbacks()
		if s.placeOf(b.newest()).isBefore(s.placeOf(&outline.Record{History: proof.History{Head: h.Source}})) {
			foreign, err := b.newest().MovedTo(h, s.hour())
			if err != nil {
				return err
			}
			b.foreign, b.foreignCame = foreign, now
		}
		// The peer may have named that very snapshot in the answer to any question.
		for kind := range 4 * len(s.counters) {
			b.had[kind], b.forgotten[kind] = b.newest().Later(b.had[kind], h.Source.Snapshot), b.newest().Later(b.forgotten[kind], h.Source.Snapshot)
		}
		if b.tradedWith != peer {
			b.changedAt = max(b.changedAt, b.tradedAt)
		}
		b.tradedWith, b.tradedAt = peer, s.trades
		return nil
	})
}
