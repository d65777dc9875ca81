package sim

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file is how the stand-ins of one model share their work.

// A worked is a reply whose report, if it has one, has so many ceilings of the most that it might.
type worked struct {
	ceilings int
	most     uint32
	raised   bool
	parts    []*wire.Part
	err      error
}

// A memo computes each value once, and keeps it for at least memoLife. It is safe for concurrent use.
type memo[K comparable, V any] struct {
	mu          sync.Mutex
	young, old  map[K]*memoized[V]
	youngerThan time.Time
}

const memoLife = 15 * time.Second

type memoized[V any] struct {
	once  sync.Once
	done  atomic.Bool
	value V
}

// get gives up the caller's turn, if it has one, while the value is being computed.
func (m *memo[K, V]) get(key K, held turns, compute func() V) V {
	m.mu.Lock()
	found := cmp.Or(m.young[key], m.old[key])
	if found == nil {
		if time.Since(m.youngerThan) > memoLife {
			m.young, m.old, m.youngerThan = map[K]*memoized[V]{}, m.young, time.Now()
		}
		found = new(memoized[V])
		m.young[key] = found
	}
	m.mu.Unlock()
	if !found.done.Load() {
		held.give()
		defer held.take()
		found.once.Do(func() {
			found.value = compute()
			found.done.Store(true)
		})
	}
	return found.value
}

// turns has a value for each call that a stand-in is working on. Nil turns have no limit.
//
// A round wakes thousands of stand-ins at once, and Go runs goroutines in order. If all could run, the emulator and the
// links' acknowledgements would wait behind them for up to a second. So most wait for a turn, and Go's own queue stays short.
type turns chan struct{}

func (t turns) take() {
	if t != nil {
		t <- struct{}{}
	}
}

func (t turns) give() {
	if t != nil {
		<-t
	}
}

// read shares a reply among stand-ins whose limits on ceilings and leaders differ, as those do with each link's rate.
// The first one's report serves all whom it fits. A limit that binds is rounded down.
func (h *standIn) read(now time.Time, reporter answerer, seq uint64, read *wire.Read, send func(*wire.Part)) (keysRead int, err error) {
	ask := read.Ask
	ask.Leaders, ask.Runners, ask.LeaderKeys, ask.AllLeaders = roughly(ask.Leaders), roughly(ask.Runners), roughly(ask.LeaderKeys), roughly(ask.AllLeaders)
	ask.Recap = nil // the session has told it
	if ask.Report != nil {
		ask.Report.FallbackLeaders = min(ask.Report.FallbackLeaders, fallbackLeaders)
	}
	var outline *wire.Outline
	if ask.Outline != nil {
		outline, ask.Outline = h.outlineFor(now, reporter, seq, read), nil
	}
	most := ask.GetReport().GetMostCeilings()
	reply := h.replyTo(now, reporter, seq, read, 0, most)
	if reply.most != most && (reply.raised || reply.ceilings > int(most)) {
		most = roughly(most)
		reply = h.replyTo(now, reporter, seq, read, most+1, most)
	}
	for _, part := range reply.parts {
		part = proto.CloneOf(part)
		part.Tell.Outline, outline = outline, nil
		if ask.Lookup != nil {
			part.Tell.Values = append(part.Tell.Values, make([]uint64, len(h.hello.Counters)-counters)...)
		}
		send(part)
	}
	return 0, reply.err
}

// fallbackLeaders is about the fewest that any link is allowed.
const fallbackLeaders = 8

// roughly rounds down to three significant bits.
func roughly(n uint32) uint32 { return n &^ (1<<max(bits.Len32(n)-3, 0) - 1) }

// replyTo returns the reply that is kept for a read with one limit on its ceilings. If there is none, it works one out with another.
func (h *standIn) replyTo(now time.Time, reporter answerer, seq uint64, read *wire.Read, keptFor, most uint32) worked {
	if ask := read.Ask.GetReport(); ask != nil {
		defer func(was uint32) { ask.MostCeilings = was }(ask.MostCeilings)
		ask.MostCeilings = keptFor
	}
	asked, err := proto.MarshalOptions{Deterministic: true}.Marshal(&wire.Read{Selection: read.Selection, Ask: read.Ask})
	if err != nil {
		return worked{err: err}
	}
	return h.model.replies.get(xxh3.Hash128(binary.AppendUvarint(asked, seq)), h.turns, func() worked {
		if ask := read.Ask.GetReport(); ask != nil {
			ask.MostCeilings = most
		}
		w := worked{most: most}
		h.work(h.model, func() {
			h.model.reporter.Ceilings = int(most)
			_, w.err = h.model.branch.read(now, lookingUp{reporter, h.model, fingerprintsAt{selection: read.Selection.Item(), seq: seq}}, seq, read, func(part *wire.Part) {
				w.parts, w.raised = append(w.parts, proto.CloneOf(part)), w.raised || part.Tell.GetReport().GetRaised() > 0
			})
			w.ceilings = h.model.reporter.Ceilings
		})
		return w
	})
}

// outlineBatches is how far ahead of its snapshot an outline may be made.
const outlineBatches = 32

// outlineFor returns the outline that a read asks for. That takes a pass over all keys, and a coordinator asks a few
// branches at a time. But it has only upper bounds, so one from a little later serves many snapshots.
func (h *standIn) outlineFor(now time.Time, reporter answerer, seq uint64, read *wire.Read) *wire.Outline {
	alone := &wire.Read{Selection: read.Selection, Ask: &wire.Ask{Outline: read.Ask.Outline, SpareBits: read.Ask.SpareBits}}
	for _, part := range h.replyTo(now, reporter, seq|(outlineBatches-1), alone, 0, 0).parts {
		return part.Tell.Outline
	}
	return nil
}

// A lookingUp is an answerer whose tables remember what they have found under some fingerprints.
// Reads of one question differ from link to link, but have the same names.
type lookingUp struct {
	answerer
	model *model
	at    fingerprintsAt
}

type fingerprintsAt struct {
	selection    item.Selection
	seq          uint64
	fingerprints xxh3.Uint128
}

type found struct {
	id    item.ID
	value uint64
}

func (l lookingUp) Answer(t report.Table, ask *wire.Ask, send func(*wire.Tell) error, also ...report.Table) error {
	t = lookedUp{t, l}
	for i, counter := range item.CounterSet(ask.Also).All() {
		l.at.selection.Counter = counter
		also[i] = lookedUp{also[i], l}
	}
	return l.answerer.Answer(t, ask, send, also...)
}

type lookedUp struct {
	report.Table
	lookingUp
}

func (t lookedUp) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	text := append(make([]byte, 0, 1+4*len(fps)), byte(bits))
	for _, fp := range fps {
		text = binary.LittleEndian.AppendUint32(text, uint32(fp))
	}
	t.at.fingerprints = xxh3.Hash128(text)
	all := t.model.lookups.get(t.at, nil, func() (all []found) {
		for id, value := range t.Table.Under(fps, bits) {
			all = append(all, found{id, value})
		}
		return all
	})
	return func(yield func(item.ID, uint64) bool) {
		for _, f := range all {
			if !yield(f.id, f.value) {
				return
			}
		}
	}
}
