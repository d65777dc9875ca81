package link

import (
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	// smallMessage is the most that a familiar question's request or reply takes.
	smallMessage = 4 << 10
	// spacing parts a small message's parity from its data, so that a moment's
	// trouble does not take both. A link that needs just one spare packet has shown
	// no such trouble, and gets it at once, which saves waking up again at both ends.
	spacing = 20 * time.Millisecond
	// A repair of at most fewShards is sent more than once.
	fewShards = 8
)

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

// An outgoing message yields its pieces: each block's data and then its parity,
// and later whatever the receiver asks for again.
type outgoing struct {
	header
	body []byte
	layout
	parity int
	// request means that the message is one, and not a reply.
	request bool

	block, index int      // the next piece; block == blocks() when all have gone
	coded        [][]byte // that block's shards, once its parity is due
	repairs      []int    // data shards to send again
	// departed is the first piece's time. firstSent starts anew with each repair.
	departed, firstSent, lastSent time.Time
}

func newOutgoing(h header, body []byte, c code) *outgoing {
	return &outgoing{header: h, body: body, layout: layout{len(body), c.shard}, parity: c.parity}
}

func (m *outgoing) pending() bool { return m.block < m.blocks() || len(m.repairs) > 0 }

// stop drops whatever has not been sent.
func (m *outgoing) stop() { m.block, m.index, m.coded, m.repairs = m.blocks(), 0, nil, nil }

// again makes the spans pending once more, or the whole message if there are none.
// A repair of few shards gets at least so many spare packets.
func (m *outgoing) again(spans []span, spare int) {
	m.stop()
	m.firstSent = time.Time{}
	if m.size <= smallMessage && m.flags.class() != Background {
		m.parity = max(m.parity, spare) // whatever slack there was is spent
	}
	if len(spans) == 0 {
		m.block = 0
	}
	for _, s := range spans {
		for n := s.first; n < min(s.end, m.shards()); n++ {
			m.repairs = append(m.repairs, n)
		}
	}
	if len(m.repairs) <= fewShards {
		m.repairs = slices.Repeat(m.repairs, 1+min(m.parity, max(2, spare/max(len(m.repairs), 1))))
	}
}

func (m *outgoing) claim() claim {
	c := claim{size: m.size, class: m.flags.class(), tier: tierOf(m.flags.class(), m.size)}
	small := m.size <= smallMessage

	// The least data left goes first, but parity yields to a first small packet.
	switch {
	case len(m.repairs) > 0:
		c.rank = len(m.repairs) * m.shard
	case m.block < m.blocks()-1 || m.index < m.width(m.block):
		c.rank = m.size - (m.block*blockShards+min(m.index, blockShards))*m.shard
	default:
		c.rank = maxShard + 1
		if small && m.parity > 1 && m.index == m.width(m.block) {
			c.notBefore = m.lastSent.Add(spacing)
		}
	}
	switch {
	case c.class == Background && small:
		c.rank += 2 * smallMessage
	case c.class == Background:
		c.rank += rankBackground
	case c.tier != tierUrgent:
		c.rank += smallMessage
	}
	return c
}

func (m *outgoing) take(now time.Time) parcel {
	// A request's first packet shows whether the branch is there. The rest of a short
	// message can wait for the reply, or the next request, to acknowledge it.
	awaited := m.size > maxShard || m.request && m.firstSent.IsZero()
	m.departed, m.firstSent, m.lastSent = sooner(m.departed, now), sooner(m.firstSent, now), now
	p := piece{header: m.header, size: m.size}
	if len(m.repairs) > 0 {
		n := m.repairs[0]
		m.repairs = m.repairs[1:]
		p.block, p.index, p.data = n/blockShards, n%blockShards, m.data(n)
	} else {
		p.block, p.index, p.data = m.block, m.index, m.current()
		if m.index++; m.index == m.width(m.block)+m.parity {
			m.block, m.index, m.coded = m.block+1, 0, nil
		}
	}
	return parcel{frame: p.encode(), awaited: awaited}
}

func (m *outgoing) current() []byte {
	width, first := m.width(m.block), m.block*blockShards
	switch {
	case m.shards() == 1:
		return m.body
	case m.index < width:
		return m.data(first + m.index)
	case m.coded == nil:
		m.coded = make([][]byte, width+m.parity)
		for i := range m.coded {
			if i < width {
				m.coded[i] = m.data(first + i)
			} else {
				m.coded[i] = make([]byte, m.shard)
			}
		}
		coder, err := newCoder(width, m.parity)
		if err == nil {
			err = coder.Encode(m.coded)
		}
		if err != nil {
			panic(err) // no peer has a say in the shards' number or size beyond chooseCode's limits
		}
	}
	return m.coded[m.index]
}

func (m *outgoing) data(n int) []byte {
	rest := m.body[n*m.shard:]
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
	if g.count++; g.count < width {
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
	if m.whole++; m.whole < m.blocks() {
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

// missing returns the first data shards that unfinished blocks lack, or none
// if no piece has arrived.
func (m *incoming) missing() (spans []span) {
	if m.gathered == nil {
		return nil
	}
	for block := range m.blocks() {
		g := m.gathered[block]
		if g != nil && g.count == m.width(block) {
			continue
		}
		for i := range m.width(block) {
			n := block*blockShards + i
			switch {
			case g != nil && g.shards[i] != nil:
			case len(spans) > 0 && spans[len(spans)-1].end == n:
				spans[len(spans)-1].end++
			case len(spans) == maxSpans:
				return spans
			default:
				spans = append(spans, span{n, n + 1})
			}
		}
	}
	return spans
}
