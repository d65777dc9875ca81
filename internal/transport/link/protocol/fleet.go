package protocol

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// A coordinator's own port carries this much each second, each way, unless its operator says otherwise.
const DefaultPortPackets, DefaultPortBytes = 100_000, 125e6

const (
	// When the host drops packets, the port's capacity falls to portCut of itself, at most once in portCutEvery
	// and never below leastPort of its setting. It then regains portRegain of its setting each second.
	portCut, portCutEvery, leastPort, portRegain = 0.7, time.Second, 0.1, 0.01
	// Long tests would take testsPart of the port if the links dropped nothing. Slow links drop most of theirs.
	testsPart = 0.8
	// The port is congested while one link in troubledPart is in trouble, and at least fewLinks are. Fewer could not fill a port.
	troubledPart, fewLinks = 3, 32
	// If the host drops packets as well, one link in droppedPart is enough to lower the capacity.
	droppedPart = 10
	// Probes go fast while at most hurriedLinks are in trouble. If more are, the probes would add to the cause.
	hurriedLinks = 160
	// longestTrip is that of the farthest link that Treetop is made for. One that takes longer may be failing, and rounds may not wait for it.
	longestTrip = 600 * time.Millisecond
)

// A Fleet is what a coordinator's connections have in common: the share, and the port where they all meet.
//
// To each link, trouble at the port looks like its own. So when many links are in trouble at once, none
// is called slowed and their losses bring no more parity. The port's capacity falls only
// if the host's own count of dropped packets rises too. A stranger can raise that count, and a branch can trouble its own link, but neither alone lowers the capacity.
type Fleet struct {
	share           float64
	links, troubled atomic.Int64

	mu                     sync.Mutex
	portPackets, portBytes float64
	// The capacity was last cut at cutAt, to part of those settings.
	part  float64
	cutAt time.Duration
	// testAt is when the port will have room for another long test.
	testAt time.Duration
	// farthest is the longest round trip that any link has lately had, negated.
	farthest least
	// pasts has one for each branch that has been admitted.
	pasts map[string]*linkPast
}

// NewFleet takes the part of each link that all coordinators together may use, and the port's capacity. 0 means the default.
func NewFleet(share float64, portPackets, portKbps int) *Fleet {
	return &Fleet{
		share: share, part: 1, cutAt: longAgo, pasts: map[string]*linkPast{},
		portPackets: cmp.Or(float64(portPackets), DefaultPortPackets), portBytes: cmp.Or(float64(portKbps)*BytesPerKbit, DefaultPortBytes),
	}
}

// Port returns how much the port carries each way in a second, with acknowledgements and headers.
func (f *Fleet) Port(now time.Duration) (packets, bytes float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.partAt(now) * f.portPackets, f.partAt(now) * f.portBytes
}

func (f *Fleet) partAt(now time.Duration) float64 {
	return min(f.part+portRegain*(now-f.cutAt).Seconds(), 1)
}

// Dropped tells the fleet that the host has dropped packets of the port's. They may all have
// been a stranger's, so that counts only if many links are in trouble too.
func (f *Fleet) Dropped(now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now-f.cutAt >= portCutEvery && f.troubles(droppedPart) {
		f.part, f.cutAt = max(portCut*f.partAt(now), leastPort), now
	}
}

// Troubled returns how many links are overdue, delayed or losing packets.
func (f *Fleet) Troubled() int { return int(f.troubled.Load()) }

func (f *Fleet) congested() bool { return f.troubles(troubledPart) }

// troubles reports whether one link in so many is in trouble, and more than a few are.
func (f *Fleet) troubles(oneIn int64) bool {
	return f.troubled.Load() >= max(f.links.Load()/oneIn, fewLinks)
}

// leeway takes a link's round trip, and returns how long a call on it can be held up without holding up a round.
// That is less than the farthest link takes longer, because a round's calls leave one by one, the farthest first.
func (f *Fleet) leeway(now, rtt time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.farthest.add(now, -min(rtt, longestTrip), ShareWindow)
	return max(-f.farthest.get()-rtt, 0) * 3 / 4
}

func (f *Fleet) past(branch string) *linkPast {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pasts[branch] == nil {
		f.pasts[branch] = new(linkPast)
	}
	return f.pasts[branch]
}

// testTurn returns when a link may have a test of so many bytes. A branch that connects again and again cannot put that far off.
func (f *Fleet) testTurn(now time.Duration, size int) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	each := max(airtime(size, testsPart*f.portBytes), airtime(size/maxWire, testsPart*f.portPackets))
	at := min(max(f.testAt, now), now+each*time.Duration(f.links.Load()))
	f.testAt = at + each
	return at
}
