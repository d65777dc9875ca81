package tail

import (
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/offheap"
)

// ErrNoText says that a Move was not given the text of some key that it had taken.
var ErrNoText = errors.New("the text of a key is missing, or does not have its id")

// A Move adds keys to a Tail, as one new run. Call Offer for each candidate, then Recall, then Take for
// each, then Write and Result. Its arrays are outside the heap, until Free.
type Move struct {
	*Tail
	edges    Edges
	parts    []*runPart // with the records that have been taken over marked dead
	arrivals []arrival  // in the order of their offers
	states   []state
	// order has the first bits of each arrival's id above its number, in the order of the ids.
	order []uint64
	// histories has those that arrivals point to, each after its length.
	histories []byte
	taken     int
	live      []int

	pieces  []Piece
	encoded []byte
}

// A move has under 1<<numberBits candidates.
const (
	numberBits = 24
	numberMask = 1<<numberBits - 1
)

type arrival struct {
	id item.ID
	// Until it is taken these are of its old record, if it has one. Then they are of the new one.
	history, rank uint32
}

// A state is one of these, or returning plus the place of the part that has the arrival's old record.
type state uint16

const (
	offered state = iota
	declined
	taken
	returning
)

// NewMove starts a move of at most so many keys.
func (t *Tail) NewMove(most int) *Move {
	most = min(most, numberMask)
	return &Move{
		Tail: t, parts: slices.Clone(t.parts), arrivals: offheap.Make[arrival](most)[:0], states: offheap.Make[state](most),
		order: offheap.Make[uint64](most), histories: offheap.Make[byte](t.config.MoveBytes)[:0],
	}
}

// Free gives back the move's memory.
func (m *Move) Free() {
	offheap.Release(&m.arrivals)
	offheap.Release(&m.states)
	offheap.Release(&m.order)
	offheap.Release(&m.histories)
}

// Offer names a key that may move. Candidates are numbered from 0. It returns false if the move has as many as it can take.
func (m *Move) Offer(id item.ID) bool {
	if len(m.arrivals) == cap(m.arrivals) {
		return false
	}
	m.arrivals = append(m.arrivals, arrival{id: id})
	return true
}

// keep stores a history, unless that would leave less than so much room.
func (m *Move) keep(history []byte, spare int) (at uint32, kept bool) {
	if len(m.histories)+len(history)+binary.MaxVarintLen32+spare > cap(m.histories) {
		return 0, false
	}
	at = uint32(len(m.histories))
	m.histories = coding.AppendBytes(m.histories, history)
	return at, true
}

func (m *Move) historyOf(a *arrival) []byte {
	d := coding.Decoder{Rest: m.histories[a.history:]}
	return d.Bytes()
}

// Recall finds the records that the candidates already have. A candidate is declined if its record may be in
// a block that cannot be read, and unreadable is told why. So damage to a run stops no move.
func (m *Move) Recall(unreadable func(error)) error {
	if err := m.sortArrivals(); err != nil {
		return err
	}
	for place, p := range m.parts {
		var suspects []uint32 // places in order
		tags := p.tagCursor()
		for i, steps := 0, 0; i < len(m.order); i, steps = i+alikeIn(m.order[i:]), steps+1 {
			if steps%4096 == 0 {
				if err := m.config.Moving(); err != nil {
					return err
				}
			}
			if tags.mayHave(rangeOf(m.order[i])) {
				suspects = append(suspects, uint32(i))
			}
		}
		c, failed := p.bucketCursor(8*len(suspects) > p.buckets()), -1
		for _, i := range suspects {
			if err := m.config.Moving(); err != nil {
				return err
			}
			alike, r := m.order[i:][:alikeIn(m.order[i:])], rangeOf(m.order[i])
			if p.bucketOf(r.first) > failed {
				err := c.within(r, func(id item.ID, rank int, history []byte) {
					for _, word := range alike {
						if number := word & numberMask; m.arrivals[number].id == id && !p.dead.has(rank) {
							m.recall(number, place, rank, history)
						}
					}
				})
				if err == nil {
					continue
				}
				failed = p.bucketOf(r.last)
				unreadable(err)
			}
			for _, word := range alike {
				m.states[word&numberMask] = declined
			}
		}
	}
	return nil
}

func rangeOf(word uint64) idRange { return idRange{word &^ numberMask, word | numberMask} }

// alikeIn returns how many words at the start of order have the same bits of their ids.
func alikeIn(order []uint64) int {
	n := 1
	for n < len(order) && order[n]>>numberBits == order[0]>>numberBits {
		n++
	}
	return n
}

func (m *Move) recall(number uint64, part, rank int, history []byte) {
	at, kept := m.keep(history, cap(m.histories)*3/5) // Take needs room for it again, and more
	if a := &m.arrivals[number]; !kept {
		m.states[number] = declined
	} else if m.states[number] == offered {
		a.history, a.rank, m.states[number] = at, uint32(rank), returning+state(part)
	}
}

// sortArrivals deals them by the first byte of their ids, and then sorts each heap, so that it can be paced.
func (m *Move) sortArrivals() error {
	var starts [257]int
	for i := range m.arrivals {
		starts[m.arrivals[i].id.Hi>>56+1]++
	}
	for b := range 256 {
		starts[b+1] += starts[b]
	}
	m.order = m.order[:len(m.arrivals)]
	next := starts
	for i := range m.arrivals {
		hi := m.arrivals[i].id.Hi
		m.order[next[hi>>56]] = hi&^numberMask | uint64(i)
		next[hi>>56]++
	}
	for b := range 256 {
		heap := m.order[starts[b]:starts[b+1]]
		for slices.Sort(heap); len(heap) > 0; {
			n := alikeIn(heap)
			slices.SortFunc(heap[:n], func(a, b uint64) int { return m.arrivals[a&numberMask].id.Compare(m.arrivals[b&numberMask].id) })
			heap = heap[n:]
		}
		if err := m.config.Moving(); err != nil {
			return err
		}
	}
	return nil
}

// Begin gives the edges of the snapshot from which Take will get its histories.
func (m *Move) Begin(edges Edges) { m.edges = edges }

// Take adds to a candidate's record all that memory has for it, and reports whether it did. From the Result on,
// memory must count none of that. It declines a history that is of another id.
func (m *Move) Take(number int, id item.ID, history []Piece) bool {
	a, was := &m.arrivals[number], m.states[number]
	if a.id != id || was == declined || was == taken || len(history) == 0 {
		return false
	}
	m.pieces = m.pieces[:0]
	var lastCut uint64
	if was >= returning {
		var ok bool
		m.pieces, ok = m.parts[was-returning].history(m.pieces, m.historyOf(a))
		if !ok || len(m.pieces) == 0 {
			return false
		}
		_, lastCut = cutsOf(m.pieces)
	}
	m.pieces = append(m.pieces, history...)
	var totals [item.MaxCounters]uint64
	for _, p := range m.pieces {
		totals[p.Counter] += p.Value
	}
	m.encoded = m.edges.append(m.encoded[:0], m.pieces)
	if slices.Max(totals[:]) > MaxTotal || len(m.encoded) == 0 {
		return false
	}
	at, kept := m.keep(m.encoded, 0)
	if !kept {
		return false
	}
	if was >= returning {
		if m.parts[was-returning] == m.Tail.parts[was-returning] {
			m.parts[was-returning] = m.parts[was-returning].clone()
		}
		p := m.parts[was-returning]
		p.dead.set(int(a.rank))
		p.live[cutsUpTo(p.Cuts, lastCut)-1]--
	}
	a.history, m.states[number] = at, taken
	m.taken++
	return true
}

// Taken returns how many keys the move has taken.
func (m *Move) Taken() int { return m.taken }

// Write writes the run. Next gives the candidates' keys in rising order with their numbers, and then nil.
func (m *Move) Write(number uint64, add Writer, next func() (key []byte, number int, err error)) (RunInfo, error) {
	w := newRunWriter(m.config, number, m.edges, add, m.config.Moving)
	var texts []byte
	var numbers []uint64
	var ends []int
	for more := true; more; {
		texts, numbers, ends = texts[:0], numbers[:0], append(ends[:0], 0)
		for len(numbers) < prefetched {
			key, number, err := next()
			if err := cmp.Or(err, w.err); err != nil {
				return RunInfo{}, err
			} else if key == nil {
				more = false
				break
			}
			texts = append(texts, key...)
			numbers, ends = append(numbers, uint64(number)), append(ends, len(texts))
		}
		m.prefetch(numbers)
		for n, i := range numbers {
			if a, key := &m.arrivals[i], texts[ends[n]:ends[n+1]]; m.states[i] == taken && a.id == m.config.Secret.ID(key) {
				a.rank = uint32(w.addKey(key, m.historyOf(a)))
			}
		}
	}
	if w.info.Keys != m.taken {
		return RunInfo{}, ErrNoText
	}
	w.endKeys()
	for n, word := range m.order {
		if n%prefetched == 0 {
			m.prefetch(m.order[n:min(n+prefetched, len(m.order))])
		}
		if a := &m.arrivals[word&numberMask]; m.states[word&numberMask] == taken && w.err == nil {
			w.addID(a.id, int(a.rank), m.historyOf(a))
		}
	}
	info, err := w.finish()
	m.live = info.Live
	return info.RunInfo, err
}

const prefetched = 64

// prefetch reads what writing some candidates will need, in loops that wait for many cache lines at once.
func (m *Move) prefetch(numbers []uint64) {
	var places [prefetched]uint32
	var sum uint16
	for i, word := range numbers {
		places[i], sum = m.arrivals[word&numberMask].history, sum+uint16(m.states[word&numberMask])
	}
	for _, at := range places[:len(numbers)] {
		sum += uint16(m.histories[:cap(m.histories)][at])
	}
	runtime.KeepAlive(sum)
}

// Result returns the Tail with the run that Write wrote.
func (m *Move) Result(run *Run) *Tail {
	return newTail(m.config, append(m.parts, &runPart{Run: run, live: m.live})).inherit(m.Tail, func(id item.ID, r *liveRecord) (*liveRecord, bool) {
		i, _ := slices.BinarySearch(m.order, id.Hi&^numberMask)
		return r, i == len(m.order) || m.order[i] > id.Hi|numberMask
	})
}
