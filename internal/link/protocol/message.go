package protocol

import (
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

// A round is one call to each of thousands of branches and waits for the slowest, so even
// rare loss strikes nearly every round. A message is therefore cut into shards of equal size, and
// each block of them is followed by Reed-Solomon parity. For one shard, parity is plain copies.
const (
	minShard = maxShard / 2
	// maxShard leaves room for the frame's length and its longest fields.
	maxShard    = maxFrames - 18
	blockShards = 64
	maxParity   = 8
	// missPerShard is the accepted chance that a block needs repair, for each of its shards.
	// A round of 2,400 small calls then meets a repair about once in a hundred times.
	missPerShard = 3e-6
)

// parityFor returns the fewest spare shards that make a repair rare enough, if packets are lost independently.
// It is limited, so that loss which more packets would only worsen cannot breed many.
func parityFor(shards int, loss float64) int {
	// The message is whole after exactly j losses with a chance of term.
	term := 1.0
	for range shards {
		term *= 1 - loss
	}
	parity, miss := 0, 1-term
	for miss > missPerShard*float64(shards) && parity < min(3+shards/4, maxParity) {
		parity++
		term *= loss * float64(shards+parity-1) / float64(parity)
		miss -= term
	}
	return parity
}

// A layout is how a message is cut up. The last shard is padded with zeros.
type layout struct{ size, shard int }

func (l layout) shards() int {
	if l.size == l.shard {
		return 1
	}
	return ceilDiv(l.size, l.shard)
}

func (l layout) blocks() int { return ceilDiv(l.shards(), blockShards) }

// width returns how many data shards a block has.
func (l layout) width(block int) int { return min(blockShards, l.shards()-block*blockShards) }

// newCoder uses a Cauchy matrix, whose rows do not depend on how many there
// are, so a receiver need not know how much parity was sent.
func newCoder(data, parity int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(data, parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// A position names a piece of a message.
type position struct{ block, index int }

// An outgoing message yields its pieces: each block's data and then its parity, and
// again any that a block cannot do without. The acknowledgements tell it their fates.
type outgoing struct {
	header
	layout
	body []byte
	// paged means that the message is a page, and awaited that its pieces ask to be acknowledged.
	paged, awaited bool
	parity         int

	next    position // next.block == blocks() when all have gone once
	coded   [][]byte // the shards of next.block, once its parity is due
	repairs []position
	// spare[b] is how many more pieces block b can lose without a repair.
	spare []int8
	// stopped means that the receiver has no more use for the message.
	stopped bool
	// queuedAt is when the message was made, leftAt when new data last left, and arrived whether any piece is known to have arrived.
	queuedAt, leftAt time.Duration
	arrived          bool
}

func newOutgoing(h header, body []byte, loss float64) *outgoing {
	shards := max(1, ceilDiv(len(body), maxShard))
	m := &outgoing{header: h, body: body, layout: layout{len(body), ceilDiv(len(body), shards)}, awaited: shards > 1}
	m.parity, m.spare = parityFor(min(shards, blockShards), loss), make([]int8, m.blocks())
	return m
}

func (m *outgoing) pending() bool {
	return !m.stopped && (m.next.block < m.blocks() || len(m.repairs) > 0)
}

// tier returns how much of the share the message may use. It is brief if it is Urgent and has at most four packets, as those of a familiar question do.
func (m *outgoing) tier() int {
	switch class := m.flags.class(); {
	case class == Background:
		return backgroundTier
	case m.paged:
		return pageTier
	case class != Urgent || m.size > 4*maxShard:
		return ordinaryTier
	}
	return briefTier
}

// wire returns about how long each of its packets is.
func (m *outgoing) wire() int { return m.shard + usualOverhead }

// dataLeft returns the bytes that must still be sent. Parity is no part of them.
func (m *outgoing) dataLeft() int {
	sent := m.next.block*blockShards + min(m.next.index, blockShards)
	return (max(m.shards()-sent, 0) + len(m.repairs)) * max(m.shard, 1)
}

// atParity reports whether the next piece is parity.
func (m *outgoing) atParity() bool {
	return len(m.repairs) == 0 && m.next.index >= m.width(m.next.block)
}

// endBlock goes on to the next block, without whatever parity is left of this one.
func (m *outgoing) endBlock() { m.next, m.coded = position{m.next.block + 1, 0}, nil }

// take returns the position of the next piece, and the piece.
func (m *outgoing) take(now time.Duration) (position, piece) {
	at := m.next
	if m.atParity() {
		m.spare[at.block]++
	} else if len(m.repairs) == 0 {
		m.leftAt = now
	}
	if len(m.repairs) > 0 {
		at, m.repairs = m.repairs[0], m.repairs[1:]
		return at, m.piece(at)
	}
	p := m.piece(at)
	m.next.index++
	if m.next.index == m.width(at.block)+m.parity {
		m.endBlock()
	}
	return at, p
}

// lose takes the loss of a piece, and reports whether it must be sent again. Any
// width pieces make a block, so it does not matter which of the lost ones are.
func (m *outgoing) lose(at position) bool {
	if m.spare[at.block] > 0 {
		m.spare[at.block]--
		return false
	}
	m.repairs = append(m.repairs, at)
	return !m.stopped
}

func (m *outgoing) piece(at position) piece {
	p, width := piece{m.header, m.size, at.block, at.index, m.body}, m.width(at.block)
	switch {
	case m.shards() == 1:
	case at.index < width:
		p.data = m.data(at.block, at.index)
	case at.block != m.next.block:
		p.data = m.encode(at.block)[at.index]
	default:
		if m.coded == nil {
			m.coded = m.encode(at.block)
		}
		p.data = m.coded[at.index]
	}
	return p
}

// encode returns a block's data and parity.
func (m *outgoing) encode(block int) [][]byte {
	width := m.width(block)
	shards := make([][]byte, width+m.parity)
	for i := range shards {
		if i < width {
			shards[i] = m.data(block, i)
		} else {
			shards[i] = make([]byte, m.shard)
		}
	}
	coder, err := newCoder(width, m.parity)
	if err == nil {
		err = coder.Encode(shards)
	}
	if err != nil {
		panic(err) // no peer has a say in the shards' number or size beyond parityFor's limits
	}
	return shards
}

func (m *outgoing) data(block, index int) []byte {
	rest := m.body[min((block*blockShards+index)*m.shard, m.size):]
	if len(rest) >= m.shard {
		return rest[:m.shard]
	}
	padded := make([]byte, m.shard)
	copy(padded, rest)
	return padded
}

// An incoming message gathers pieces. Its memory grows with what has arrived,
// not with the size announced. The zero value is ready.
type incoming struct {
	layout
	gathered map[int]*gathering // by block; nil before the first piece
	whole    int                // blocks that have all their data
	held     int                // bytes, counting at most width shards of each block
}

type gathering struct {
	shards [][]byte // by index
	count  int
}

// add copies a piece, and returns the message if that completes it. It must not
// be called again after that.
func (m *incoming) add(p piece) (message []byte, complete bool, err error) {
	l := layout{p.size, len(p.data)}
	if l.shards() == 1 {
		return slices.Clone(p.data), true, nil
	}
	if m.gathered == nil {
		m.layout, m.gathered = l, make(map[int]*gathering)
	}
	if l != m.layout || p.block >= m.blocks() || p.index >= m.width(p.block)+maxParity {
		return nil, false, errMalformed
	}
	width, g := m.width(p.block), m.gathered[p.block]
	if g == nil {
		g = &gathering{shards: make([][]byte, width)}
		m.gathered[p.block] = g
	}
	if g.count == width || p.index < len(g.shards) && g.shards[p.index] != nil {
		return nil, false, nil
	}
	for len(g.shards) <= p.index {
		g.shards = append(g.shards, nil)
	}
	g.shards[p.index] = slices.Clone(p.data)
	m.held += m.shard
	g.count++
	if g.count < width {
		return nil, false, nil
	}
	if len(g.shards) > width {
		coder, err := newCoder(width, len(g.shards)-width)
		if err == nil {
			err = coder.ReconstructData(g.shards)
		}
		if err != nil {
			return nil, false, err
		}
	}
	m.whole++
	if m.whole < m.blocks() {
		return nil, false, nil
	}
	message = make([]byte, 0, m.shards()*m.shard)
	for block := range m.blocks() {
		for _, shard := range m.gathered[block].shards[:m.width(block)] {
			message = append(message, shard...)
		}
	}
	return message[:m.size], true, nil
}

// memory returns about how many bytes the pieces take. A block takes a slice for each shard, even if just one has arrived.
func (m *incoming) memory() int {
	const sliceBytes = 24
	return m.held + len(m.gathered)*(blockShards+maxParity)*sliceBytes
}
