package protocol

import "time"

// The share of each way of a link is a token bucket. It holds burstPart of what the share allows in a
// window and gains refillPart of the share, so no window can take more than the sum of the two.
// With half of a link, that is 2.2 s of the link at once and then 0.37 of its rate. The rest is for handshakes.
const (
	burstPart, refillPart = 0.22, 0.74
	// Once the bucket has run low, a long message waits for spurtPart of it. Its packets then go back to back, and show whether the link keeps up.
	spurtPart = 0.15
	// Parity goes freely while the bucket is fuller than lowPart. Below that only brief messages
	// get any, and it takes at most parityPart of what the bucket gains, over parityBurst.
	lowPart, parityPart, parityBurst = 0.3, 0.15, 3 * time.Second
)

// floors has the part of the bucket that each class leaves to those before it. All but brief messages also leave one packet.
var floors = [...]float64{Urgent: 0, Ordinary: 0.07, Background: 0.6}

// pageFloor is that of Ordinary pages, so that a long transfer leaves a burst for messages.
const pageFloor = 0.35

// A bucket counts wire bytes.
type bucket struct {
	// size is the most that it holds, and refill what it gains each second.
	size, refill float64
	// level may fall below zero, since signals and acknowledgements never wait for it.
	level float64
	// debt is bytes that crossed the link without tokens. Half of the refill repays it, so calls go on meanwhile.
	debt float64
	at   time.Duration
}

// update brings the bucket up to date, and then fits it to a share of a rate.
func (b *bucket) update(now time.Duration, share, rate float64) {
	gain := b.refill * (now - b.at).Seconds()
	repaid := min(b.debt, max(gain/2, b.level+gain-b.size))
	b.size, b.refill = max(burstPart*share*ShareWindow.Seconds()*rate, 2*maxWire), refillPart*share*rate
	b.level, b.debt, b.at = min(b.level+gain-repaid, b.size), b.debt-repaid, now
}

func (b *bucket) spend(bytes int) { b.level = max(b.level-float64(bytes), -b.size) }

// borrow spends bytes that Urgent's reserve must not pay for. The debt is limited to what the share allows in a window.
func (b *bucket) borrow(bytes int) {
	paid := min(float64(bytes), max(b.level-b.reserve(), 0))
	b.level, b.debt = b.level-paid, min(b.debt+float64(bytes)-paid, b.size/burstPart)
}

// reserve returns what Ordinary messages leave.
func (b *bucket) reserve() float64 { return floors[Ordinary]*b.size + maxWire }

// readyAt returns when the next packet of a message may go. If resting, it must begin a spurt.
func (b *bucket) readyAt(m *outgoing, resting bool) time.Duration {
	class := m.flags.class()
	if class == Exempt {
		return b.at
	}
	floor := floors[class]
	if class == Ordinary && m.paged {
		floor = pageFloor
	}
	needs := float64(m.wire())
	if resting && !m.brief() {
		needs = max(needs, min(float64(m.dataLeft()+bit(m.paged)*MaxMessage), spurtPart*b.size))
	}
	short := min(floor*b.size+float64(bit(!m.brief())*maxWire)+needs, b.size) - b.level
	if short <= 0 {
		return b.at
	}
	return b.at + seconds((short+min(short, b.debt))/b.refill) + time.Microsecond
}

// credit returns how many bytes of an Ordinary message may go at a rate, while the bucket also refills.
func (b *bucket) credit(rate float64) float64 {
	return max(b.level-b.debt-b.reserve(), 0) / (1 - min(b.refill/rate, refillPart))
}

// Packets leave a little slower than the link's rate, and never more than one full packet
// ahead of it. So they queue here, where urgent ones can pass, and a policer finds none to drop.
const (
	paceGain = 0.97
	// paceBurst is between our longest packet and the 1,500 bytes that any policer must let through.
	paceBurst = 1400
	// timerGrain is how late a timer may be. A link so fast that several packets take less gets them together.
	timerGrain = 2 * time.Millisecond
)

// A pacer spaces packets out.
type pacer struct {
	// freeAt is when the link will have sent all that it was given.
	freeAt time.Duration
}

// readyAt returns when a packet may go on a link of some rate.
func (p *pacer) readyAt(wire int, rate float64) time.Duration {
	return p.freeAt + airtime(wire, rate) - max(airtime(paceBurst, rate), timerGrain)
}

func (p *pacer) spend(now time.Duration, wire int, rate float64) {
	p.freeAt = max(p.freeAt, now) + airtime(wire, paceGain*rate)
}
