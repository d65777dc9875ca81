package protocol

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/reedsolomon"
)

// A round is one call to each of thousands of branches and waits for the slowest, so even
// rare loss strikes nearly every round. A message is therefore cut into shards of equal size, and
// they are followed by Reed-Solomon parity. For one shard, parity is plain copies.
const (
	minShard = maxShard / 2
	// maxShard leaves room for the frame's longest fields.
	maxShard = maxFrame - 18
	// riderOverhead is the most that a whole message takes in a bundle beside its bytes.
	riderOverhead = lengthBytes + 1 + 2*4
	// A message of more than codedShards gets no parity, since most of its repairs are made while it is still being sent.
	codedShards, maxParity = 160, 16
	// missPerShard is the accepted chance that a message needs repair, for each of its shards.
	// A round of 2,400 small calls then meets a repair about once in a hundred times.
	missPerShard = 3e-6
)

// parityFor returns the fewest spare shards that make a repair rare enough, if packets are lost independently.
// It is limited, so that loss which more packets would only worsen cannot breed many.
func parityFor(shards int, loss float64) int {
	if shards > codedShards {
		return 0
	}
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

// coders has those for short messages, by their numbers of shards. Making one takes longer than coding such a message.
var coders [16 + 1][maxParity + 1]atomic.Value

func coderFor(data, parity int) (reedsolomon.Encoder, error) {
	if data >= len(coders) {
		return newCoder(data, parity)
	}
	if kept, ok := coders[data][parity].Load().(reedsolomon.Encoder); ok {
		return kept, nil
	}
	coder, err := newCoder(data, parity)
	if err == nil {
		coders[data][parity].Store(coder)
	}
	return coder, err
}

// newCoder uses a Cauchy matrix, whose rows do not depend on how many there
// are, so a receiver need not know how much parity was sent.
func newCoder(data, parity int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(data, parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// An outgoing message yields its pieces: the data and then the parity, and again
// any that the receiver cannot do without. The acknowledgements tell it their fates.
type outgoing struct {
	header
	layout
	body []byte
	// paged means that the message is a page, and awaited that its pieces ask to be acknowledged.
	paged, awaited bool
	parity         int

	// Pieces are numbered from 0, and next is the first that has not gone. coded has all shards, once parity is due.
	next    int
	coded   [][]byte
	repairs []int
	// spare is how many more pieces can be lost without a repair.
	spare int
	// stopped means that the receiver has no more use for the message.
	stopped bool
	// queuedAt is when the message was made, leftAt when new data last left, and arrived whether any piece is known to have arrived.
	queuedAt, leftAt time.Duration
	arrived          bool
	// Its copies wait for another message's packet until aloneAt.
	aloneAt time.Duration
	// servedAt is when any of its packets last left or, if it is Exempt, any of its call's.
	servedAt time.Duration
	// rare means that it is brief, and that the last such was long enough ago: see leastParity.
	rare bool
	// shareBefore is the end's shareWait when the message was queued.
	delay       delay
	shareBefore time.Duration
}

func (m *outgoing) reset(h header, body []byte, loss float64) *outgoing {
	shards := max(1, ceilDiv(len(body), maxShard))
	*m = outgoing{header: h, body: body, layout: layout{len(body), ceilDiv(len(body), shards)}, awaited: shards > 1, parity: parityFor(shards, loss)}
	return m
}

func (m *outgoing) pending() bool {
	return !m.stopped && (m.next < m.shards()+m.parity || len(m.repairs) > 0)
}

// Each rank of message goes before all later ones.
const (
	questionRank = iota
	pageRank
	exemptRank
	backgroundRank
)

func (m *outgoing) rank() int {
	switch priority := m.flags.priority(); {
	case priority == Background:
		return backgroundRank
	case priority == Exempt:
		return exemptRank
	case m.paged:
		return pageRank
	}
	return questionRank
}

// left returns the bytes that must still be sent, without parity.
func (m *outgoing) left() int { return (max(m.shards()-m.next, 0) + len(m.repairs)) * m.shard }

// A question's message has briefQuota if it is one packet, ordinaryQuota from longMessage bytes more, and a mix in between.
const longMessage = 14 * maxShard

// quota returns how much of the share the message may use.
func (m *outgoing) quota() quota {
	switch m.rank() {
	case backgroundRank:
		return quotas[backgroundQuota]
	case pageRank, exemptRank:
		return quotas[pageQuota]
	}
	brief, ordinary := quotas[briefQuota], quotas[ordinaryQuota]
	long := min(float64(max(m.size-maxShard, 0))/longMessage, 1)
	return quota{brief.limit + long*(ordinary.limit-brief.limit), brief.keep + long*(ordinary.keep-brief.keep)}
}

// isSingle reports whether the message is a question's, and of one packet.
func (m *outgoing) isSingle() bool { return m.shards() == 1 && m.rank() == questionRank }

// mayRide reports whether the message may share another's packet.
func (m *outgoing) mayRide() bool { return m.size <= longestRider && m.flags.priority() != Exempt }

func (m *outgoing) stillSince() time.Duration { return max(m.queuedAt, m.servedAt) }

// wire returns about how long each of its packets is.
func (m *outgoing) wire() int { return m.shard + usualOverhead }

// dataSent reports whether nothing but parity is left to send.
func (m *outgoing) dataSent() bool { return len(m.repairs) == 0 && m.next >= m.shards() }

// take returns the number of the next piece.
func (m *outgoing) take() int {
	index := m.next
	switch {
	case len(m.repairs) > 0:
		index, m.repairs = m.repairs[0], m.repairs[1:]
	case m.next < m.shards():
		m.next++
	default:
		m.next, m.spare = m.next+1, m.spare+1
	}
	return index
}

// lose takes the loss of a piece, and reports whether it must be sent again. Any
// m.shards() pieces make the message, so it does not matter which of the lost ones are.
func (m *outgoing) lose(index int) bool {
	if m.spare > 0 {
		m.spare--
		return false
	}
	m.repairs, m.delay.repaired = append(m.repairs, index), m.delay.repaired || !m.stopped && m.next >= m.shards()
	return !m.stopped
}

func (m *outgoing) piece(index int) piece {
	p := piece{m.header, m.size, index, m.body, m.delay}
	switch {
	case m.shards() == 1:
	case index < m.shards():
		p.data = m.data(index)
	default:
		if m.coded == nil {
			m.encode()
		}
		p.data = m.coded[index]
	}
	return p
}

func (m *outgoing) encode() {
	for i := range m.shards() + m.parity {
		m.coded = append(m.coded, m.data(i))
	}
	coder, err := coderFor(m.shards(), m.parity)
	if err == nil {
		err = coder.Encode(m.coded)
	}
	if err != nil {
		panic(err) // no peer has a say in the shards' number or size beyond parityFor's limits
	}
}

// data returns a shard of the body, which is followed by zeros.
func (m *outgoing) data(index int) []byte {
	rest := m.body[min(index*m.shard, m.size):]
	if len(rest) >= m.shard {
		return rest[:m.shard]
	}
	return append(slices.Clone(rest), make([]byte, m.shard-len(rest))...)
}

// A message of up to mostReserved bytes has room for all its pieces once the first has come.
const mostReserved = 32 << 10

// An incoming message gathers pieces. Beyond mostReserved its memory grows with
// what has arrived, not with the size announced. The zero value is ready.
type incoming struct {
	layout
	// head has the first pieces, as far as they have come in order and it has room. rest has all others, by index.
	head []byte
	rest map[int][]byte
}

// add copies a piece, and returns the message if that completes it. It must not be called again after that.
func (m *incoming) add(p piece) (message []byte, complete bool, err error) {
	l := layout{p.size, len(p.data)}
	n := l.shards()
	if n == 1 {
		return slices.Clone(p.data), true, nil
	}
	if m.shard == 0 {
		m.layout, m.head = l, make([]byte, 0, n*l.shard*bit(l.size <= mostReserved))
	}
	parity, inHead := maxParity*bit(n <= codedShards), len(m.head)/m.shard
	switch {
	case l != m.layout || p.index >= n+parity:
		return nil, false, errMalformed
	case p.index < inHead:
	case p.index == inHead && len(m.head) < cap(m.head):
		m.head, inHead = append(m.head, p.data...), inHead+1
		delete(m.rest, p.index)
	case m.rest == nil:
		m.rest = map[int][]byte{p.index: slices.Clone(p.data)}
	default:
		m.rest[p.index] = slices.Clone(p.data)
	}
	switch {
	case inHead == n:
		return m.head[:m.size], true, nil
	case inHead+len(m.rest) < n:
		return nil, false, nil
	}
	message, err = m.assemble(parity)
	return message, err == nil, err
}

// assemble makes the message from enough of its pieces, of which so many may be parity.
func (m *incoming) assemble(parity int) ([]byte, error) {
	n := m.shards()
	shards := slices.AppendSeq(make([][]byte, 0, n+parity), slices.Chunk(m.head, m.shard))[:n+parity]
	for i, shard := range m.rest {
		shards[i] = shard
	}
	if slices.ContainsFunc(shards[:n], func(shard []byte) bool { return shard == nil }) {
		coder, err := coderFor(n, parity)
		if err == nil {
			err = coder.ReconstructData(shards)
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.Concat(shards[:n]...)[:m.size], nil
}

// memory returns about how many bytes the pieces take.
func (m *incoming) memory() int { return cap(m.head) + len(m.rest)*m.shard }
