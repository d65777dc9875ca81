// Package outline keeps what bounds a branch once it is away, for any window, prefix or depth. It does no I/O.
//
// A branch's replies now and then carry a recap (teller.go): where its windows start, and roofs of its last batches. The
// coordinator's [Record] of the branch has that and the newest snapshot that was heard of. With those alone, any question
// has loose bounds at that snapshot. So the coordinator may forget any report, and need never go back to an older one.
//
// Outlines of closed steps, hours and days make the bounds tight. They are fetched in the background (wanted.go), and
// lie on a [Shelf] until the branch is missing. [Record.Bound] then chooses a snapshot and the pieces for it.
// Package proof adds those up, and checks that they cover the batches, so a poor choice only makes the bounds loose.
package outline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

// A record keeps the roofs of keptRoofs closed steps, and knows of keptEpochs earlier processes.
const keptRoofs, keptEpochs = 14, 32

// A Record is what a coordinator has of one branch. It never changes, and a nil Record is empty. Its fields are exported to be saved.
type Record struct {
	proof.History
	// Roofs came with the last recap, and hold at the head. Older has those that they replaced, the newest first.
	Roofs []item.Roof
	Older []OlderRoof
	// Passed has the last head of each of some closed steps, the newest first. An answer names only a snapshot that was really taken.
	// All came under the head's certificate, since an answer takes each for that sender's word.
	Passed []proof.Snapshot
	// ID is that of the last recap, or 0 if some of its edges are not known.
	ID, Losses uint64
	Lineage
	Outlines []Stored
	// Serial rises with each reply that is taken, and Voids each time that the past is given up.
	Serial, Voids uint64
	// Told is the last recap, but for its tiers. Until the step after BaseStep has ended, Base is the last one whose edges did not follow from those before.
	Told, Base []byte
	BaseStep   int64
}

// A Lineage is the last known end of the lineage that a record's pieces are of. A new process must show that it leads through that.
type Lineage struct {
	// The process with EndEpoch told of the end. It is 0 if there is none.
	EndEpoch, EndRun, EndSeq, EndDigest uint64
	// Shared is History.Earlier, as of the end.
	Shared map[uint64]uint64
}

// A Span is some batches, and who has spoken of them.
type Span struct {
	Epoch, SinceSeq, Seq, Generation uint64
	Sender                           proof.Sender
}

func spanOf(s *proof.Source) Span {
	return Span{s.Snapshot.Epoch, s.Snapshot.SinceSeq, s.Snapshot.Seq, s.Generation, s.Sender}
}

func (s Span) source(branch string) proof.Source {
	return proof.Source{Branch: branch, Sender: s.Sender, Generation: s.Generation, Snapshot: proof.Snapshot{Epoch: s.Epoch, SinceSeq: s.SinceSeq, Seq: s.Seq}}
}

// An OlderRoof is one with the head at which it last held.
type OlderRoof struct {
	Head Span
	item.Roof
}

// isJoined reports whether the head is known to be of the lineage.
func (r *Record) isJoined() bool { return r.EndEpoch == r.Head.Snapshot.Epoch }

// Ask returns what a read that pins a snapshot of the process with some epoch must ask for, or nil. With
// confirm it says which recap the record has, and with check it has the branch show that the record is of its lineage.
func (r *Record) Ask(epoch uint64, confirm, check bool) *wire.RecapAsk {
	if r == nil {
		return &wire.RecapAsk{Whole: true}
	}
	// One that has been saved is checked in any case, since its process may have gone back meanwhile.
	check = check || r.EndEpoch != epoch || !r.isJoined() || r.Head.Asked.IsZero()
	if !confirm && !check && r.ID != 0 {
		return nil
	}
	ask := &wire.RecapAsk{Known: r.ID, Whole: r.ID == 0}
	if check {
		ask.Earlier = &wire.LineageEnd{Run: r.EndRun, Seq: r.EndSeq, Digest: r.EndDigest}
	}
	return ask
}

// Hear returns the record after a reply to a read that had some ask. Hour is the fleet's, in seconds. It fails only for a reply that no honest branch sends.
func (r *Record) Hear(reply *report.Reply, asked *wire.RecapAsk, hour int64) (*Record, error) {
	head := proof.Source{Branch: reply.Branch, Snapshot: reply.Snapshot, Sender: reply.Sender, Asked: reply.Asked, Generation: reply.Generation, Coverage: reply.Coverage}
	head.Snapshot.SinceSeq, head.Snapshot.Seq = 0, head.Snapshot.Seq+reply.Ahead
	// A branch of 4b159d91 no longer tells of a gap once that is accepted, but its windows still have it.
	if c, flaw := head.Coverage, r.LastFlaw(); c != nil && c.LastFlaw == 0 && 0 < flaw && flaw <= c.Seq {
		head.Coverage = new(*c)
		head.Coverage.LastFlaw = flaw
	}
	m, newer := reply.Recap, r.isBefore(&head)
	sameProcess := r != nil && r.Head.Snapshot.Epoch == head.Snapshot.Epoch
	if m == nil && (!newer || !sameProcess || r.Head.Asked.IsZero() || head == r.Head) || !newer && !sameProcess {
		return r, nil
	}
	next := new(*cmp.Or(r, &Record{}))
	next.Serial++
	if m == nil && reply.SlowMillis > 0 { // the last recap still holds, but for its step
		m = &wire.Recap{}
		if proto.Unmarshal(r.Told, m) != nil || next.take(head, m, reply.SlowMillis, hour) != nil {
			next.setHead(head)
		}
		return next, nil
	} else if m == nil {
		next.setHead(head)
		return next, nil
	}
	// A background read is often overtaken. Its recap is then out of date, but what it says of the lineage is not.
	if newer {
		if err := next.take(head, m, reply.SlowMillis, hour); err != nil {
			return r, err
		}
	} else if m.End.GetSeq() > head.Snapshot.Seq {
		return r, errRecap
	}
	next.follow(m, asked.GetEarlier())
	return next, nil
}

// isBefore reports whether a snapshot is newer than the head. A job's read can pass that of an earlier job, so within a process their numbers decide.
func (r *Record) isBefore(head *proof.Source) bool {
	if r == nil || r.Head.Asked.IsZero() {
		return true
	}
	if old, now := r.Head.Snapshot, head.Snapshot; old.Epoch == now.Epoch && old.Seq != now.Seq {
		return old.Seq < now.Seq
	}
	return !head.Asked.Before(r.Head.Asked)
}

// take moves a record that nobody else has seen to a new head, with its recap.
// If the branch's clock is slow, the head is put in its true step, and the edges that rest on that clock alone are left out.
func (r *Record) take(head proof.Source, m *wire.Recap, slowMillis, hour int64) error {
	recap, whole, err := readRecap(m, head.Snapshot.Seq, &r.History, hour)
	if err != nil {
		return err
	}
	id := m.Id
	m = withoutTiers(m, recap, whole)
	lost := recap.Losses != r.Losses || head.Generation != r.Head.Generation
	if kept := r.confirmed(recap.Doubted); len(kept) > 0 && !lost {
		// The recap is saved as if it had had them. The branch has sent no such recap, and so must not build on it.
		times := timesOf(m.Step, hour)
		whole = false
		m.Edges, m.Further = tellEdges(times, append(recap.Edges, kept...)), tellFurther(recap.Further)
		recap.Edges = readEdges(times, m.Edges, nil)
	}
	if step := window.Step(hour); slowMillis > 0 {
		whole = false
		m.Step = max(head.Snapshot.TakenAtMillis+slowMillis, 0) / 1000 / step * step
		times := timesOf(m.Step, hour)
		m.Edges, m.Further, m.Doubted = tellEdges(times, recap.Edges), tellFurther(recap.Further), nil
		recap.Step, recap.Edges, recap.Doubted = m.Step, readEdges(times, m.Edges, nil), nil
	}
	r.Told, _ = proto.Marshal(m) // it has only numbers and bytes
	if !followsFrom(r.Edges, m, recap.Edges, hour) || !slices.Equal(r.Further, recap.Further) {
		r.Base, r.BaseStep = r.Told, m.Step
	} else if m.Step > r.BaseStep+window.Step(hour) {
		r.Base = nil
	}
	var older []OlderRoof
	for _, roof := range slices.Backward(r.Roofs) {
		renewed := func(other item.Roof) bool {
			return other.SinceSeq == roof.SinceSeq && (other.Open == roof.Open || roof.Open && other.Seq >= r.Head.Snapshot.Seq)
		}
		if r.Head.Snapshot.Epoch != head.Snapshot.Epoch || !slices.ContainsFunc(recap.Roofs, renewed) {
			older = append(older, OlderRoof{spanOf(&r.Head), roof})
		}
	}
	if older != nil {
		r.Older = append(older, r.Older[:min(len(r.Older), keptRoofs-len(older))]...)
	}
	if recap.Step != r.Step && r.Step != 0 {
		r.Passed = append([]proof.Snapshot{r.Head.Snapshot}, r.Passed[:min(len(r.Passed), keptRoofs-1)]...)
	}
	if lost {
		r.void()
	}
	r.setHead(head)
	r.Step, r.Roofs, r.Losses, r.ID = recap.Step, recap.Roofs, recap.Losses, 0
	r.Doubted, r.Further, r.Gaps = recap.Doubted, recap.Further, recap.Gaps
	if !slices.Equal(r.Edges, recap.Edges) {
		r.Edges = slices.Clip(recap.Edges)
	}
	if whole {
		r.ID = id
	}
	return nil
}

func (r *Record) setHead(head proof.Source) {
	if head.Sender != r.Head.Sender {
		r.Passed = nil
	}
	r.Head = head
}

// confirmed returns those of a recap's doubted edges that the record has already. An earlier request of this coordinator's has
// confirmed each, and the branch still puts it after the same batch. A request that comes late takes nothing from that.
func (r *Record) confirmed(doubted item.Edges) item.Edges {
	return slices.DeleteFunc(slices.Clone(doubted), func(e item.Edge) bool { return !slices.Contains(r.Edges, e) })
}

// Withdraws reports whether the record lacks an edge that an earlier one had, and that is still kept. The
// branch has then found something amiss, such as a gap in its log, of which its earlier reports do not tell.
func (r *Record) Withdraws(earlier *Record, hour int64) bool {
	if earlier == nil {
		return false
	}
	if r.LastFlaw() != earlier.LastFlaw() && r.withdrawsFurther(earlier, hour) {
		return true
	} else if slices.Equal(r.Edges, earlier.Edges) {
		return false
	}
	return slices.ContainsFunc(earlier.Edges, func(e item.Edge) bool {
		if _, has := r.Edges.At(e.Time); has {
			return false
		}
		_, doubted := r.Doubted.At(e.Time)
		return !doubted && slices.Contains(timesOf(r.Step, hour), e.Time)
	})
}

// withdrawsFurther is Withdraws for the further edges. Days and months expire by a calendar
// that only the branch knows, so the caller asks only after a new flaw.
func (r *Record) withdrawsFurther(earlier *Record, hour int64) bool {
	isNews := func(gap [2]int64) bool {
		last := min(gap[1], earlier.Step) // the earlier record has no edge in later steps
		return !slices.ContainsFunc(earlier.Gaps, func(known [2]int64) bool { return known[0] <= gap[0] && last <= known[1] })
	}
	isGone := func(e item.Edge) bool {
		if slices.Contains(r.Further, e) {
			return false
		}
		return slices.Contains(timesOf(r.Step, hour), e.Time) || !slices.Contains(window.Edges(earlier.Step, hour), e.Time)
	}
	return len(earlier.Further) > 0 && slices.ContainsFunc(r.Gaps, isNews) || slices.ContainsFunc(earlier.Further, isGone)
}

// void gives up all that is not of the head itself.
func (r *Record) void() {
	r.Older, r.Passed, r.Outlines, r.Lineage, r.Earlier = nil, nil, nil, Lineage{}, nil
	r.Voids++
}

// follow takes what a recap of the head's process says of the lineage. Earlier is the end that it was asked about, or nil.
func (r *Record) follow(m *wire.Recap, earlier *wire.LineageEnd) {
	switch {
	case earlier != nil && !m.Follows && (r.isJoined() || r.endsAt(earlier)):
		r.void()
	case r.EndEpoch == 0:
	case r.isJoined() && m.End.GetSeq() < r.EndSeq:
		r.Earlier = r.Shared
		return
	case r.isJoined():
	case earlier != nil && r.endsAt(earlier):
		shared := map[uint64]uint64{r.EndEpoch: r.EndSeq}
		newest := slices.SortedFunc(maps.Keys(r.Shared), func(a, b uint64) int { return cmp.Or(cmp.Compare(r.Shared[b], r.Shared[a]), cmp.Compare(a, b)) })
		for _, epoch := range newest[:min(len(newest), keptEpochs-1)] {
			shared[epoch] = r.Shared[epoch]
		}
		r.Shared = shared
	default:
		r.Earlier = nil
		return
	}
	r.EndEpoch, r.EndRun, r.EndSeq, r.EndDigest = r.Head.Snapshot.Epoch, m.End.GetRun(), m.End.GetSeq(), m.End.GetDigest()
	r.Earlier = r.Shared
}

func (l *Lineage) endsAt(end *wire.LineageEnd) bool {
	return l.EndRun == end.Run && l.EndSeq == end.Seq && l.EndDigest == end.Digest
}

// undated returns the record as it is to be written out. A clock may be set back, so what is read must never pass for new.
func (r *Record) undated() *Record {
	saved := *r
	saved.Head.Asked = time.Time{}
	return &saved
}
