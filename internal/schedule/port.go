package schedule

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/plan"
)

// All links meet at the coordinator's port, and a round that left at once would
// overflow its queue, as would the replies. So the port's time is booked in slots,
// each way, and a call leaves when there is room both for it and, a round trip
// later, for its reply. Most links are near enough that this costs no time.
const (
	slotTime = 5 * time.Millisecond
	// packetBytes is the size of a full packet's share of a message, and headerBytes is the rest of it.
	packetBytes, headerBytes = 1200, 80
	// horizonSlots is how far ahead a reply is booked. Little is known about the pace of a longer one.
	horizonSlots = int(10 * time.Second / slotTime)
)

// portShare is the part of a slot up to which each class may book, so that a
// small question finds room beside a large one.
var portShare = [classes]float64{Urgent: 1, Ordinary: 0.9, Background: 0.25, Exempt: 0.75}

// An ordinary call whose messages go on for lastingSeconds cannot make way for an urgent round, and so leaves more room.
const lastingShare, lastingSeconds = 0.75, 0.2

// CallPackets is how many packets a small call takes each way: the message and a copy.
const CallPackets = 2

// seconds estimates the port's time for a message with its copies or parity, and
// for the acknowledgements of a message the other way.
func (p Port) seconds(bytes, otherWay float64) float64 {
	packets := CallPackets + math.Floor(1.15*bytes/packetBytes) + otherWay/packetBytes/2
	return max(packets/p.Packets, (1.15*bytes+min(bytes, packetBytes)+packets*headerBytes)/p.Bytes)
}

// A booking is the seconds that a call takes at the port. Its request leaves in slot, and its reply begins delay slots later.
type booking struct {
	slot, delay          int64
	request, reply, acks float64
	// down and up are the seconds from the first packet of the request, or of the reply, to its last. Only the first
	// slot is checked for room, so if a message of one packet were spread over several, a slot could take several times too many.
	down, up float64
}

func (s *Scheduler) newBooking(l plan.Link, read *plan.Read) booking {
	b := booking{down: max(read.Down-packetBytes, 0) / max(l.Down, 1), up: max(read.Up-packetBytes, 0) / max(l.Up, 1)}
	b.delay, b.request, b.reply = int64((l.RTT+read.Down/max(l.Down, 1))/slotTime.Seconds()), s.Port.seconds(read.Down, 0), s.Port.seconds(read.Up, read.Down)
	// A request is acknowledged, but a long reply all the while.
	if read.Up > 2*packetBytes {
		b.acks = read.Up / packetBytes / 2 / s.Port.Packets
	}
	return b
}

func (b *booking) isLasting() bool { return b.down+b.up > lastingSeconds }

// enter adds a booking to the calendars or, if sign is -1, takes it out.
func (s *Scheduler) enter(b *booking, sign float64) {
	s.outbound.add(b.slot, sign*b.request, b.down)
	if s.inbound.add(b.slot+b.delay, sign*b.reply, b.up); b.acks > 0 {
		s.outbound.add(b.slot+b.delay, sign*b.acks, b.up)
	}
}

// bookPort returns when a call can leave. That is no sooner than it was booked for before.
func (s *Scheduler) bookPort(now time.Time, c *Call) time.Time {
	if s.Port == (Port{}) {
		return now
	}
	if s.origin.IsZero() {
		s.origin = now
	}
	first := int64(now.Sub(s.origin) / slotTime)
	s.outbound.advance(first)
	s.inbound.advance(first)
	b, room := &c.booking, portShare[c.Class]*slotTime.Seconds()
	b.slot = max(b.slot, s.outbound.firstBelow(c.Class, room))
	if c.Class == Ordinary && b.isLasting() {
		room = lastingShare * slotTime.Seconds()
	}
	for s.outbound.at(b.slot) >= room || s.inbound.at(b.slot+b.delay) >= room {
		b.slot++
	}
	s.enter(b, 1)
	return later(now, s.origin.Add(time.Duration(b.slot)*slotTime))
}

// mostDisplaced is how long a call may be put off for urgent ones.
const mostDisplaced = time.Second

// displace takes the ordinary calls that have not left out of the calendars, so that an urgent round can be booked ahead of them.
func (s *Scheduler) displace(now time.Time) (displaced []*Call) {
	for _, c := range s.queue {
		if c.Class == Ordinary && !c.booking.isLasting() && !c.ended && c.depart.After(now) && c.depart.Sub(c.booked) < mostDisplaced {
			s.enter(&c.booking, -1)
			displaced = append(displaced, c)
		}
	}
	s.outbound.full = [classes]int64{}
	slices.SortFunc(displaced, func(a, b *Call) int { return cmp.Compare(a.booking.slot, b.booking.slot) })
	return displaced
}

// rebook finds room again for displaced calls, and has their rounds wait that much longer.
func (s *Scheduler) rebook(now time.Time, displaced []*Call) {
	for _, c := range displaced {
		delay := s.bookPort(now, c).Sub(c.depart)
		c.depart, c.Due, c.expected = c.depart.Add(delay), c.Due.Add(delay), c.expected.Add(delay)
		for _, p := range c.parts {
			r := p.round
			if r.departed, r.review = later(r.departed, c.depart), (time.Time{}); !r.doubted[p.member] {
				r.due = later(r.due, c.Due)
			}
		}
	}
	heap.Init(&s.queue)
}

// A calendar holds the seconds of the port that are booked in each slot from the present on.
type calendar struct {
	first int64
	slots []float32
	// full has for each class a slot before which none has room for it.
	full [classes]int64
}

func (c *calendar) advance(to int64) {
	c.slots, c.first = c.slots[min(max(to-c.first, 0), int64(len(c.slots))):], max(to, c.first)
}

func (c *calendar) at(slot int64) float64 {
	if i := slot - c.first; i < int64(len(c.slots)) {
		return float64(c.slots[i])
	}
	return 0
}

func (c *calendar) firstBelow(class Class, room float64) int64 {
	for c.full[class] = max(c.full[class], c.first); c.at(c.full[class]) >= room; {
		c.full[class]++
	}
	return c.full[class]
}

// add books some of the port's time, spread evenly over the seconds that the message takes on its link.
func (c *calendar) add(slot int64, port, seconds float64) {
	first, n := int(slot-c.first), 1+int(min(seconds/slotTime.Seconds(), 1e9))
	end := first + min(n, horizonSlots)
	c.slots = append(c.slots, make([]float32, max(0, end-len(c.slots)))...)
	for i := first; i < end; i++ {
		c.slots[i] += float32(port / float64(n))
	}
}
