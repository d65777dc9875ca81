package branch

// A branch limits its reads by their memory. A call waits until a queue has room for all that it is
// estimated to need, and holds nothing meanwhile but its snapshot. There are three queues, so that small
// calls wait behind no large one, and neither waits behind a paged call, which lasts as long as its link needs.
// A familiar question needs next to nothing, and joins none. Updates never wait here.

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// Calls of up to freeBytes join no queue, and those of up to smallBytes join that of the small ones.
	freeBytes, smallBytes = 128 << 10, 8 << 20
	// queueBytes is the room of each queue. A call that needs more has its queue to itself.
	queueBytes = 24 << 20
	// An item that a reply names or lists takes about itemBytes while that is made, and a ceiling ceilingBytes.
	itemBytes, ceilingBytes = 160, 8
	// A key is in the table's answer, the reply, and its encoding.
	keyCopies = 3
)

// A large call of later rounds goes first, while the store may still have what their first rounds found. Paged calls go by their pins.
const laterRound, firstRound = 0, 1

type readQueues struct{ small, large, paged readQueue }

// A readQueue is a weighted semaphore whose callers go in order of rank, and those of one rank in order of arrival.
//
// A caller that ranks before all that are running goes at once, even without room. A coordinator reads the pages of all
// branches in step. So two questions would otherwise wait for each other, if each had come first at one of two branches.
type readQueue struct {
	mu               sync.Mutex
	running, waiting []*turn
	used             int
}

type turn struct {
	bytes int
	rank  uint64
	come  chan struct{}
}

// enter waits for the turn of a call. Its pins are those of its reads.
func (s *session) enter(ctx context.Context, reads []*wire.Read, pins []*pin) (leave func(), _ error) {
	bytes := 0
	for i, read := range reads {
		if pins[i] != nil { // the reads run one after another
			bytes = max(bytes, s.readBytes(pins[i], read))
		}
	}
	queues := &s.node.queues
	if bytes <= freeBytes {
		return func() {}, nil
	} else if isPaged(reads[0]) {
		return queues.paged.enter(ctx, bytes, reads[0].Pin)
	} else if bytes <= smallBytes {
		return queues.small.enter(ctx, bytes, firstRound)
	}
	rank := uint64(laterRound)
	for i, read := range reads {
		if pins[i] != nil && pins[i].rounds.Load() == 0 {
			pins[i].Expect(read.Selection.Item().Counts())
			rank = firstRound
		}
	}
	return queues.large.enter(ctx, bytes, rank)
}

// readBytes estimates the most memory that a read takes.
func (s *session) readBytes(p *pin, read *wire.Read) int {
	ask, counts := read.Ask, read.Selection.Item().Counts()
	also, tables := item.CounterSet(ask.GetAlso()), []item.Selection{s.own(counts)}
	if ask.GetLookup() != nil {
		if counts.Space == item.Objects && counts.Depth == 0 && counts.Filter == (item.Filter{}) {
			return 0 // it reads one row, or scans one counter at a time
		}
		also = also.With(counts.Counter) // it opens one more table at a time
	}
	if w := ask.GetBefore(); w != nil {
		tables = append(tables, s.own(counts.In(item.Window{Since: w.Since, Until: w.Until})))
	}
	for _, counts.Counter = range also.All() {
		if counts.Counter < item.MaxCounters {
			tables = append(tables, s.own(counts))
		}
	}
	bytes, items := p.ReadBytes(tables...)
	listed := int(max(ask.GetLeaders(), ask.GetAllLeaders(), ask.GetList().GetSkipLeaders())+ask.GetRunners()) +
		wire.Count(ask.GetList().GetUnder()) + wire.Count(ask.GetKeys().GetUnder()) + wire.Count(ask.GetReport().GetAdd())
	keyed := int(ask.GetLeaderKeys()) + wire.Count(ask.GetKeys().GetUnder())
	if ask.GetWholeKeys() {
		keyed = listed
	}
	if !ask.GetPaged() { // any key may be of the longest
		bytes += min(keyed, items, report.MaxKeyedLeaders) * keyCopies * item.MaxKeyBytes
	}
	return bytes + min(listed, items)*itemBytes + min(int(ask.GetReport().GetMostCeilings()), items)*ceilingBytes
}

func (q *readQueue) enter(ctx context.Context, bytes int, rank uint64) (leave func(), _ error) {
	t := &turn{bytes: bytes, rank: rank, come: make(chan struct{})}
	q.mu.Lock()
	q.waiting = append(q.waiting, t)
	slices.SortStableFunc(q.waiting, func(a, b *turn) int { return cmp.Compare(a.rank, b.rank) })
	q.admit()
	q.mu.Unlock()
	select {
	case <-t.come:
		return func() { q.leave(t) }, nil
	case <-ctx.Done():
		q.leave(t)
		return nil, ctx.Err()
	}
}

func (q *readQueue) leave(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.running, t); i >= 0 {
		q.running, q.used = slices.Delete(q.running, i, i+1), q.used-t.bytes
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(other *turn) bool { return other == t })
	q.admit()
}

// admit starts the callers whose turn has come. The caller holds q.mu.
func (q *readQueue) admit() {
	for len(q.waiting) > 0 {
		t := q.waiting[0]
		if q.used+t.bytes > queueBytes && slices.ContainsFunc(q.running, func(other *turn) bool { return other.rank <= t.rank }) {
			return
		}
		q.waiting, q.running, q.used = q.waiting[1:], append(q.running, t), q.used+t.bytes
		close(t.come)
	}
}
