package tail

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/offheap"
)

// ErrNoText says that a Move was not given the text of some key that it had taken.
var ErrNoText = errors.New("the text of a key is missing, or does not have its id")

// A Move adds keys to a Tail, as one new run. Call Offer for each candidate, then Recall, then Take for
// each, then Write and Result. Its arrays are outside the heap, until Free.
type Move struct {
	*Tail
	edges    Edges
	parts    []*part   // with the records that have been taken over marked dead
	arrivals []arrival // in id order, from Recall on
	// histories has those that arrivals point to, each after its length.
	histories []byte
	taken     int
	live      []int

	pieces  []Piece
	encoded []byte
}

type arrival struct {
	id item.ID
	// Until it is taken these three are of its old record, if it has one. Then they are of the new one.
	history, rank uint32
	part          uint16
	state         uint8
}

const (
	offered uint8 = iota
	returning
	declined
	taken
)

// NewMove starts a move of at most so many keys.
func (t *Tail) NewMove(most int) *Move {
	return &Move{
		Tail: t, parts: slices.Clone(t.parts),
		arrivals: offheap.Make[arrival](most)[:0], histories: offheap.Make[byte](t.config.MoveBytes)[:0],
	}
}

// Free gives back the move's memory.
func (m *Move) Free() {
	offheap.Release(&m.arrivals)
	offheap.Release(&m.histories)
}

// Offer names a key that may move. It returns false if the move has as many as it can take.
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
	m.histories = appendBytes(m.histories, history)
	return at, true
}

func (m *Move) historyOf(a *arrival) []byte {
	d := decoder{rest: m.histories[a.history:]}
	return d.bytes()
}

// Recall finds the records that the candidates already have. A candidate is declined if its record may be in
// a block that cannot be read, and unreadable is told why. So damage to a run stops no move.
func (m *Move) Recall(unreadable func(error)) error {
	if err := m.sortArrivals(); err != nil {
		return err
	}
	for place, p := range m.parts {
		c, failed := p.bucketCursor(8*len(m.arrivals) > p.buckets()), -1
		for i := 0; i < len(m.arrivals); {
			if i%1024 == 0 {
				if err := m.config.Background(); err != nil {
					return err
				}
			}
			// Two ids in one move may well share their first half, in some fleet's lifetime.
			hi, first := m.arrivals[i].id.Hi, i
			for i < len(m.arrivals) && m.arrivals[i].id.Hi == hi {
				i++
			}
			same := m.arrivals[first:i]
			if p.bucketOf(hi) != failed {
				err := c.within(idRange{hi, hi}, func(id item.ID, rank int, history []byte) {
					if j := slices.IndexFunc(same, func(a arrival) bool { return a.id == id }); j >= 0 && !p.dead.has(rank) {
						m.recall(&same[j], place, rank, history)
					}
				})
				if err == nil {
					continue
				}
				failed = p.bucketOf(hi)
				unreadable(err)
			}
			for j := range same {
				same[j].state = declined
			}
		}
	}
	return nil
}

func (m *Move) recall(a *arrival, part, rank int, history []byte) {
	at, kept := m.keep(history, cap(m.histories)*3/5) // Take needs room for it again, and more
	if !kept {
		a.state = declined
	} else if a.state == offered {
		*a = arrival{a.id, at, uint32(rank), uint16(part), returning}
	}
}

// sortArrivals deals them by the first byte of their ids, and then sorts each heap, so that it can be paced.
func (m *Move) sortArrivals() error {
	all := m.arrivals
	var next, ends [256]int
	for i := range all {
		ends[all[i].id.Hi>>56]++
	}
	for b := 1; b < 256; b++ {
		next[b], ends[b] = ends[b-1], ends[b-1]+ends[b]
	}
	first := 0
	for b, end := range &ends {
		for next[b] < end {
			to := &next[all[next[b]].id.Hi>>56]
			all[next[b]], all[*to] = all[*to], all[next[b]]
			*to++
		}
		slices.SortFunc(all[first:end], func(a, b arrival) int { return a.id.Compare(b.id) })
		first = end
		if err := m.config.Background(); err != nil {
			return err
		}
	}
	return nil
}

// find returns the arrival with an id, or nil. Ids are uniform, so it lies within a few deviations of a guess.
func (m *Move) find(id item.ID) *arrival {
	all := m.arrivals
	guess, reach := int(float64(id.Hi)/(1<<64)*float64(len(all))), 2*int(math.Sqrt(float64(len(all))))
	if first, end := max(guess-reach, 0), min(guess+reach, len(all)); first < end && all[first].id.Hi < id.Hi && id.Hi < all[end-1].id.Hi {
		all = all[first:end]
	}
	i := sort.Search(len(all), func(i int) bool { return all[i].id.Compare(id) >= 0 })
	if i == len(all) || all[i].id != id {
		return nil
	}
	return &all[i]
}

// Begin gives the edges of the snapshot from which Take will get its histories.
func (m *Move) Begin(edges Edges) { m.edges = edges }

// Take adds to a candidate's record all that memory has for it, and reports whether it did. From the Result on,
// memory must count none of that.
func (m *Move) Take(id item.ID, history []Piece) bool {
	a := m.find(id)
	if a == nil || a.state >= declined || len(history) == 0 {
		return false
	}
	m.pieces = m.pieces[:0]
	var lastCut uint64
	if a.state == returning {
		var ok bool
		m.pieces, ok = m.parts[a.part].history(m.pieces, m.historyOf(a))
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
	m.encoded = m.edges.append(m.encoded[:0], m.pieces, m.config.Counters)
	if slices.Max(totals[:]) > MaxTotal || len(m.encoded) == 0 {
		return false
	}
	at, kept := m.keep(m.encoded, 0)
	if !kept {
		return false
	}
	if a.state == returning {
		if m.parts[a.part] == m.Tail.parts[a.part] {
			m.parts[a.part] = m.parts[a.part].clone()
		}
		p := m.parts[a.part]
		p.dead.set(int(a.rank))
		p.live[cutsUpTo(p.Cuts, lastCut)-1]--
	}
	a.history, a.state = at, taken
	m.taken++
	return true
}

// Taken returns how many keys the move has taken.
func (m *Move) Taken() int { return m.taken }

// Write writes the run. Next gives the candidates' keys in rising order, and then nil.
func (m *Move) Write(number uint64, add Writer, next func() ([]byte, error)) (RunInfo, error) {
	w := newRunWriter(m.config, number, m.edges, add)
	for {
		key, err := next()
		if err := cmp.Or(err, w.err); err != nil {
			return RunInfo{}, err
		} else if key == nil {
			break
		}
		if a := m.find(m.config.Secret.ID(key)); a != nil && a.state == taken {
			a.rank = uint32(w.addKey(key, m.historyOf(a)))
		}
	}
	if w.info.Keys != m.taken {
		return RunInfo{}, ErrNoText
	}
	w.endKeys()
	for i := range m.arrivals {
		if a := &m.arrivals[i]; a.state == taken && w.err == nil {
			w.addID(a.id, int(a.rank), m.historyOf(a))
		}
	}
	info, err := w.finish()
	m.live = info.Live
	return info.RunInfo, err
}

// Result returns the Tail with the run that Write wrote.
func (m *Move) Result(run *Run) *Tail {
	return newTail(m.config, append(m.parts, &part{Run: run, live: m.live}))
}
