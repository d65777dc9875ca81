package outline

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

// recentEdges is how many edges every recap has, and mostRoofs the most roofs that one may.
const recentEdges, mostRoofs = 5, 3

// mostFurther is more than an honest branch has.
const mostFurther = 200

// MostRecapBytes bounds a recap on the wire.
const MostRecapBytes = 2 << 10

// A Snapshot is one of a branch's, as package store has it. Two are equal only if they are the same.
type Snapshot interface {
	Recap() item.Recap
	End() lineage.Tip
	LeadsThrough(end lineage.Tip) bool
}

// A Teller sends a branch's recaps on one connection. It is safe for concurrent use.
//
// A reply has no recap only if its snapshot's is one that the coordinator has said that it has. Roofs only
// rise or move on, so the newest recap that has reached the coordinator always holds at the newest snapshot that has.
// No reply relies on another that is only on its way, even of the same snapshot: that one may be cancelled or refused.
type Teller struct {
	mu sync.Mutex
	// last saves making a recap again, since the reads of one call share their snapshot.
	last madeRecap
	// sent is the id of the last recap that was, and known that of the one which the coordinator has, or 0.
	sent, known               uint64
	sentEdges, knownEdges     item.Edges
	sentFurther, knownFurther item.Edges
}

type madeRecap struct {
	snapshot Snapshot
	recap    item.Recap
	id       uint64
}

// Tell returns the recap for the reply to a read that has pinned a snapshot, or nil. The ask may be nil. Hour is the fleet's, in seconds.
func (t *Teller) Tell(p Snapshot, ask *wire.RecapAsk, hour int64) *wire.Recap {
	t.mu.Lock()
	made := t.last
	t.mu.Unlock()
	if made.snapshot != p {
		made = madeRecap{snapshot: p, recap: p.Recap()}
		made.id = idOf(&made.recap)
	}
	r, id := made.recap, made.id

	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = made
	if ask.GetKnown() == t.sent && t.sent != 0 {
		t.known, t.knownEdges, t.knownFurther = t.sent, t.sentEdges, t.sentFurther
	}
	if id == t.known && !ask.GetWhole() && ask.GetEarlier() == nil {
		return nil
	}
	if id != t.known {
		t.known = 0
	}
	t.sent, t.sentEdges, t.sentFurther = id, r.Edges, r.Further

	end, times := p.End(), timesOf(r.Step, hour)
	m := &wire.Recap{Id: id, Step: r.Step, Losses: r.Losses, End: &wire.LineageEnd{Run: end.Run, Seq: end.Seq, Digest: end.Digest}}
	if e := ask.GetEarlier(); e != nil {
		m.Follows = p.LeadsThrough(lineage.Tip{Point: lineage.Point{Run: e.Run, Seq: e.Seq}, Digest: e.Digest})
	}
	m.Edges = tellEdges(times, r.Edges)
	if len(r.Doubted) > 0 {
		m.Doubted = tellEdges(times, r.Doubted)
	}
	// The record may have some of the doubted edges, and would then complete it wrongly.
	if !ask.GetWhole() && m.Doubted == nil && followsFrom(t.knownEdges, m, r.Edges, hour) && slices.Equal(t.knownFurther, r.Further) {
		m.Edges = m.Edges[:min(recentEdges, len(times))]
	} else {
		m.Further = tellFurther(r.Further)
	}
	for _, gap := range r.Gaps {
		m.Gaps = append(m.Gaps, gap[:]...)
	}
	for _, roof := range r.Roofs {
		told := &wire.Roof{SinceSeq: roof.SinceSeq, Full: roof.Full, Tiers: appendTiers(nil, roof), Earlier: roof.Earlier}
		if !roof.Open {
			told.Batches = new(roof.Seq - roof.SinceSeq)
		}
		for c := range roof.Most {
			told.Levels = append(told.Levels, byte(roof.Most[c]), byte(roof.Sum[c]))
		}
		told.Levels, m.Roofs = bytes.TrimRight(told.Levels, "\x00"), append(m.Roofs, told)
	}
	return m
}

// lastTimes has the last result of timesOf, since all branches are in the same step.
var lastTimes atomic.Pointer[stepTimes]

type stepTimes struct {
	step, hour int64
	times      []int64
}

func tellEdges(times []int64, edges item.Edges) (told []int64) {
	var last uint64
	for _, time := range times {
		seq, known := edges.At(time)
		if known {
			seq++
		}
		told, last = append(told, int64(seq-last)), seq
	}
	return told
}

func tellFurther(further item.Edges) (told []int64) {
	var last item.Edge
	for _, e := range further {
		told, last = append(told, e.Time-last.Time, int64(e.Seq-last.Seq)), e
	}
	return told
}

func readFurther(told []int64) (further item.Edges) {
	var last item.Edge
	for ; len(told) >= 2; told = told[2:] {
		last = item.Edge{Time: last.Time + told[0], Seq: last.Seq + uint64(told[1])}
		further = append(further, last)
	}
	return further
}

// timesOf returns the times of a recap's edges, in their order. The caller must not change them.
func timesOf(step, hour int64) []int64 {
	if last := lastTimes.Load(); last != nil && last.step == step && last.hour == hour {
		return last.times
	}
	times := slices.DeleteFunc(window.Edges(step, hour), func(time int64) bool { return time <= item.NoStart })
	times = append([]int64{item.NoWindow, item.NoStart}, times...)
	lastTimes.Store(&stepTimes{step, hour, times})
	return times
}

// readEdges returns the edges at some times. It takes those that were not told from some older ones, and shares those if they are the same.
func readEdges(times, told []int64, older item.Edges) item.Edges {
	var last uint64
	edges, rest := make(item.Edges, 0, 128), older
	for i, time := range times {
		var seq uint64
		known := len(rest) > 0 && rest[0].Time == time
		if known {
			seq, rest = rest[0].Seq, rest[1:]
		} else {
			seq, known = rest.At(time)
		}
		if i < len(told) {
			last += uint64(told[i])
			seq, known = last-1, last > 0
		}
		if known {
			edges = append(edges, item.Edge{Time: time, Seq: seq})
		}
	}
	if slices.Equal(edges, older) {
		return older
	}
	return append(item.Edges(nil), edges...)
}

// followsFrom reports whether some older edges and the recent ones of a recap make all of its edges.
func followsFrom(older item.Edges, m *wire.Recap, all item.Edges, hour int64) bool {
	return slices.Equal(readEdges(timesOf(m.Step, hour), m.Edges[:min(recentEdges, len(m.Edges))], older), all)
}

func idOf(r *item.Recap) uint64 {
	le := binary.LittleEndian
	content := le.AppendUint64(le.AppendUint64(make([]byte, 0, 3<<10), uint64(r.Step)), r.Losses)
	for _, roof := range r.Roofs {
		content = append(le.AppendUint64(le.AppendUint64(content, roof.SinceSeq), roof.Seq), byteOf(roof.Open))
		for _, levels := range [...][item.MaxCounters]item.Level{roof.Most, roof.Sum} {
			for _, level := range levels {
				content = append(content, byte(level))
			}
		}
		content = appendTiers(append(content, byteOf(roof.Full)), roof)
		if roof.Earlier > 0 {
			content = le.AppendUint64(content, roof.Earlier)
		}
	}
	for _, edges := range [...]item.Edges{r.Edges, r.Further} {
		for _, e := range edges {
			content = le.AppendUint64(le.AppendUint64(content, uint64(e.Time)), e.Seq)
		}
	}
	for _, gap := range r.Gaps {
		content = le.AppendUint64(le.AppendUint64(content, uint64(gap[0])), uint64(gap[1]))
	}
	for _, e := range r.Doubted {
		content = le.AppendUint64(le.AppendUint64(content, ^uint64(e.Time)), e.Seq)
	}
	return xxh3.Hash(content) | 1
}

func byteOf(b bool) byte {
	if b {
		return 1
	}
	return 0
}

var errRecap = errors.New("the recap is malformed")

// readRecap returns a recap of the snapshot that ends at seq. If the older edges do not complete it, it has only those that were told, and is not whole.
func readRecap(m *wire.Recap, seq uint64, older *proof.History, hour int64) (r item.Recap, whole bool, _ error) {
	if proto.Size(m) > MostRecapBytes || m.Step < 0 || m.Step > 1<<40 || len(m.Roofs) > mostRoofs || len(m.Gaps) > 2*item.MostGaps || m.End.GetSeq() > seq {
		return r, false, errRecap
	}
	times := timesOf(m.Step, hour)
	r = item.Recap{Step: m.Step, Losses: m.Losses, Edges: readEdges(times, m.Edges, older.Edges), Further: older.Further}
	for gaps := m.Gaps; len(gaps) >= 2; gaps = gaps[2:] {
		r.Gaps = append(r.Gaps, [2]int64(gaps))
	}
	if len(m.Edges) > recentEdges {
		r.Further = readFurther(m.Further)
	}
	if len(m.Doubted) > 0 {
		r.Doubted = slices.DeleteFunc(readEdges(times, m.Doubted, nil), func(e item.Edge) bool { return e.Seq > seq })
	}
	for _, told := range m.Roofs {
		roof := item.Roof{SinceSeq: told.SinceSeq, Open: told.Batches == nil, Full: told.Full}
		if told.SinceSeq > seq || told.GetBatches() > seq-told.SinceSeq || len(told.Levels) > 2*item.MaxCounters || !readTiers(told, &roof) {
			return r, false, errRecap
		}
		if !roof.Open {
			roof.Seq = told.SinceSeq + *told.Batches
		}
		for i, level := range told.Levels {
			[...]*[item.MaxCounters]item.Level{&roof.Most, &roof.Sum}[i%2][i/2] = item.Level(level)
		}
		r.Roofs = append(r.Roofs, roof)
	}
	whole = idOf(&r) == m.Id
	if !whole {
		r.Edges, r.Further = readEdges(times, m.Edges, nil), readFurther(m.Further)
	}
	isAhead := func(e item.Edge) bool { return e.Seq > seq }
	if len(m.Edges) > len(times) || len(r.Further) > mostFurther || slices.ContainsFunc(r.Edges, isAhead) || slices.ContainsFunc(r.Further, isAhead) {
		return r, false, errRecap
	}
	return r, whole, nil
}
