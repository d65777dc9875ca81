package protocol

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A sweepCall is one call of a rush: when it is made, and the bytes of its reply.
type sweepCall struct {
	at    time.Duration
	reply int
}

// drawRush returns 140 calls within 15 s, whose replies take so many wire bytes. Three in four are
// short, and none has over 12 KB.
func drawRush(random *rand.Rand, wire float64) []sweepCall {
	calls, weights, all := make([]sweepCall, 140), make([]float64, 140), 0.0
	for i := range calls {
		calls[i].at = time.Duration(random.Int64N(int64(15 * time.Second)))
		weights[i] = float64(bit(i%4 == 0)) * min(math.Exp(random.NormFloat64()), 5)
		all += weights[i]
	}
	const short = 80
	long := (wire - float64(len(calls))*(short+usualOverhead)) * maxShard / (maxShard + usualOverhead)
	for i := range calls {
		calls[i].reply = short + min(int(long*weights[i]/all), 12_000)
	}
	slices.SortFunc(calls, func(a, b sweepCall) int { return cmp.Compare(a.at, b.at) })
	return calls
}

// idealWait returns the longest wait of those calls if their replies left in turn at a rate, with
// nothing else on the link. A rush is less than the slowest link's allowance, so that never binds.
func idealWait(calls []sweepCall, kbps int, rtt time.Duration) (longest time.Duration) {
	var free time.Duration
	for _, c := range calls {
		wire := c.reply + usualOverhead*ceilDiv(c.reply, maxShard)
		free = max(free, c.at) + airtime(wire, float64(kbps*BytesPerKbit))
		longest = max(longest, free-c.at+rtt)
	}
	return longest
}

// stallHosts makes either host stand still now and then, for up to so long, until some time.
func (r *rig) stallHosts(until, longest time.Duration, random *rand.Rand) {
	if r.now >= until {
		return
	}
	stall := time.Duration(float64(longest) * random.Float64() * random.Float64())
	r.stalled, r.wakesAt = r.ends[random.IntN(2)], r.now+stall
	next := r.wakesAt + 2 + time.Duration(random.Int64N(int64(200*time.Millisecond)))
	r.schedule(next, func() { r.stallHosts(until, longest, random) })
}

// stallNetwork makes each way of the first connection fall behind now and then, by up to so long, and
// then catch up. While it falls behind it seems to be a link with a half, a quarter or none of its rate.
func (r *rig) stallNetwork(longest time.Duration, random *rand.Rand) {
	for i, line := range []*netmodel.Line{&r.link.Down, &r.link.Up} {
		var from, until, slope time.Duration
		r.ends[i].config.Send = func(p Packet) {
			due, ok := line.Enter(r.shape, r.now, len(p.Body)+SealBytes)
			if !ok {
				return
			}
			for due >= until {
				most := time.Duration(float64(longest) * random.Float64() * random.Float64())
				from, slope = until+time.Duration(random.Int64N(int64(3*time.Second))), []time.Duration{1, 3, 100}[random.IntN(3)]
				until = from + most + most/slope
			}
			p.Body, r.passed[line] = slices.Clone(p.Body), append(r.passed[line], passage{due, line.Flow.Bytes})
			r.deliver(min(due+slope*max(due-from, 0), until), p, r.ends[1-i])
		}
	}
}

// longestWait makes the calls, and returns the longest that any took.
func (r *rig) longestWait(calls []sweepCall) (longest time.Duration) {
	start, open := r.now, 0
	for _, c := range calls {
		r.run(start + c.at - r.now)
		call, began := r.call(r.callers[0], Ordinary, 40+c.reply/4, c.reply), r.now
		deliver := call.deliver
		call.deliver = func(reply []byte, err error) {
			longest, open = max(longest, r.now-began), open-1
			deliver(reply, err)
		}
		open++
	}
	for ; open > 0; r.run(100 * time.Millisecond) {
		if r.now-start > time.Minute {
			return r.now - start
		}
	}
	return longest
}

// A modelTCP carries one way of a connection in order. A lost segment is sent again after a timeout.
type modelTCP struct {
	r       *rig
	line    *netmodel.Line
	to      *End
	lastDue time.Duration
	// sent has the segments that are not yet handed over, with when each arrives, or Never.
	sent     []*tcpSegment
	repeated int
}

type tcpSegment struct {
	Packet
	due time.Duration
}

func (s *modelTCP) Overhead() (wire int) {
	wire, s.repeated = s.repeated, 0
	return wire
}

func (s *modelTCP) Backlogged() bool { return false }

func (s *modelTCP) send(p Packet) {
	p.Body = slices.Clone(p.Body)
	segment := &tcpSegment{p, Never}
	s.sent = append(s.sent, segment)
	s.try(segment)
}

func (s *modelTCP) try(segment *tcpSegment) {
	r, payload := s.r, len(segment.Body)+SealBytes
	due, ok := s.line.Enter(r.shape, r.now, payload)
	if !ok {
		r.schedule(r.now+r.shape.RTT+leastRepairTime, func() {
			s.repeated += payload + IPv4Bytes
			s.try(segment)
		})
		return
	}
	segment.due, r.passed[s.line] = due, append(r.passed[s.line], passage{due, s.line.Flow.Bytes})
	for ; len(s.sent) > 0 && s.sent[0].due != Never; s.sent = s.sent[1:] {
		s.lastDue = max(s.lastDue, s.sent[0].due)
		r.deliver(s.lastDue, s.sent[0].Packet, s.to)
	}
}

// useTCP puts the first connection, which has sent nothing yet, on a stream.
func (r *rig) useTCP() {
	for i, line := range []*netmodel.Line{&r.link.Down, &r.link.Up} {
		s := &modelTCP{r: r, line: line, to: r.ends[1-i]}
		r.ends[i].config.Stream, r.ends[i].config.Send = s, s.send
	}
}

// A sweepCase is what a link meets beside its rush.
type sweepCase struct {
	name        string
	stall       time.Duration
	loss, burst float64
	tcp         bool
	// The network between them holds packets for up to hiccup.
	hiccup time.Duration
	// The rush comes so much later, if the link has less than its roster says. It is idle until then, or else busy with a question every 5 s.
	after time.Duration
	busy  bool
	// In a rush of up to 110 KB, no call may take so much longer than the longest would on an ideal link of 128 Kb/s.
	most time.Duration
}

// Every question waits for the worst of a fleet's links, so each link gets a rush of 100 to 140 KB
// at some moment around its check, or around the times of its later tests. With -v, this prints the worst.
//
//	go test ./internal/transport/link/protocol -v -run NoLinkHoldsARushUp -links 2400 -seed 7
func TestNoLinkHoldsARushUp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, c := range []sweepCase{
		{name: "idle hosts", loss: launch.ReferenceLoss, most: 2500 * time.Millisecond},
		{name: "hosts that stall", stall: 150 * time.Millisecond, loss: launch.ReferenceLoss, most: 3 * time.Second},
		{name: "hosts that stall for long", stall: 400 * time.Millisecond, loss: launch.ReferenceLoss, most: 4 * time.Second},
		{name: "a network that stalls", hiccup: 900 * time.Millisecond, loss: launch.ReferenceLoss, most: 4 * time.Second},
		{name: "bursts of loss", loss: 0.01, burst: 3, most: 3 * time.Second},
		{name: "an hour later", loss: launch.ReferenceLoss, after: retestAfter, most: 2500 * time.Millisecond},
		{name: "two busy hours later", loss: launch.ReferenceLoss, after: 2 * retestAfter, busy: true, most: 2500 * time.Millisecond},
		{name: "TCP", loss: launch.ReferenceLoss, tcp: true, most: 2500 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed, Loss: c.loss, Burst: c.burst}
			var late []time.Duration
			for i, site := range must(spec.Sites()) {
				late = append(late, c.try(t, spec.Seed, i, site))
			}
			slices.Sort(late)
			n := len(late)
			t.Logf("later than the ideal: median %v, 90%% %v, 99%% %v, most %v", late[n/2], late[n*9/10], late[n*99/100], late[n-1])
		})
	}
}

// On these links of a whole fleet, packets that a stall has only held up are often presumed lost.
func TestStallsDoNotMakeASlowLinkHoldARushUp(t *testing.T) {
	t.Parallel()
	spec := launch.Spec{Branches: 2400, Coordinators: 1, Seed: 7, Loss: launch.ReferenceLoss}
	sites := must(spec.Sites())
	for _, i := range []int{3, 359, 769} {
		sweepCase{stall: 400 * time.Millisecond, loss: spec.Loss, most: 4 * time.Second}.try(t, spec.Seed, i, sites[i])
	}
	for _, i := range []int{144, 684, 774} {
		sweepCase{hiccup: 900 * time.Millisecond, loss: spec.Loss, most: 4 * time.Second}.try(t, spec.Seed, i, sites[i])
	}
}

// try puts one rush on a link, and returns how much longer than the ideal its longest call took.
func (c sweepCase) try(t *testing.T, seed uint64, i int, site launch.Site) time.Duration {
	random := rand.New(rand.NewPCG(seed, uint64(i)))
	r := newRig(t, site.Shape, site.NominalKbps, 1)
	r.link = netmodel.NewLink(seed, i)
	r.callers[0].fleet.links.Store(2400)
	if c.tcp {
		r.useTCP()
	}
	phase := time.Duration(random.Int64N(int64(time.Minute)))
	if c.stall > 0 {
		r.stallHosts(2*time.Minute, c.stall, random)
	}
	if c.hiccup > 0 {
		r.stallNetwork(c.hiccup, random)
	}
	// The window of the first test is over after 25 s.
	r.run(25 * time.Second)
	if c.after > 0 && r.site.up.usual < r.site.up.roster {
		for phase /= 3; r.now < c.after-5*time.Second; r.run(5 * time.Second) {
			if c.busy {
				r.call(r.callers[0], Urgent, 40, 80)
			}
		}
		r.run(5 * time.Second)
	}
	for start := r.now + phase; r.now < start; r.run(time.Second) {
		r.call(r.callers[0], Urgent, 40, 80)
	}
	wire := 100e3 + 40e3*random.Float64()
	calls, began := drawRush(random, wire), r.now
	longest := r.longestWait(calls)
	late := (longest - idealWait(calls, slowestRate/BytesPerKbit, site.Shape.RTT)).Round(time.Millisecond)
	// Beyond the bend, parity and the reserve for short calls leave too little, and the rest waits for room.
	const bend, released = 110e3, 3000
	if used := r.busiest(); late > c.most+airtime(int(max(wire-bend, 0)), released) || used > 0.5 {
		t.Errorf("link %d, %s, with %d Kb/s in the roster: in a rush of %.0f KB after %.0f s a call was %v late, and %.1f%% was used",
			i, site.Shape.Describe(), site.NominalKbps, wire/1e3, began.Seconds(), late, 100*used)
	}
	return late
}
