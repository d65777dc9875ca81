package link

import "time"

const (
	// beatEvery is the longest that a coordinator goes without sending. The
	// acknowledgement is the answer, so one beat tests both ways of the link.
	// A branch that is called every 5 s needs one beat in between.
	beatEvery = 2600 * time.Millisecond
	// An acknowledgement is overdue this long after its round trip.
	overdueAfter = 300 * time.Millisecond

	// An overdue peer is probed slowly at first, in case a host is only busy, and
	// then fast, so that no burst of loss is long enough to pass for silence.
	// A dozen probes leave in time for their answers to count, even on the longest link.
	// Only a coordinator goes on fast, and only for so many branches at once: if
	// thousands are overdue it is overloaded, and their probes would keep it so.
	slowProbes, slowProbeEvery = 2, 200 * time.Millisecond
	allProbes, fastProbeEvery  = 26, 40 * time.Millisecond
	silentProbeEvery           = 500 * time.Millisecond
	fastProbesPerSecond        = 4000

	// A link that is slower than it is thought to be queues whatever follows a message this long.
	longMessage = 4 << 10
)

// A pulse decides whether the peer is still there. It counts probes and not
// seconds, so a node that has itself been paused blames no one on waking.
type pulse struct {
	lastSent, lastAnswered, lastHeard time.Time // lastSent is of an awaited packet
	// lastFlow is when a long message was last seen to be getting through, either way.
	lastFlow time.Time

	waitingSince time.Time // when the oldest awaited packet in flight left, or zero
	probes       int       // since the last answer
	lastProbe    time.Time
	hurried      bool // the next probe may follow the last one fast
}

func (p *pulse) silent() bool { return p.probes >= allProbes }

func (p *pulse) sent(now time.Time) {
	p.lastSent, p.waitingSince = now, sooner(p.waitingSince, now)
}

func (p *pulse) answered(now time.Time, path *path) {
	p.lastAnswered, p.lastHeard, p.waitingSince, p.probes = now, now, time.Time{}, 0
	for _, s := range path.flight {
		if s.awaited {
			p.waitingSince = s.at
			break
		}
	}
}

// flowing notes part of a long message from the peer. Its answers may be queued behind the rest.
func (p *pulse) flowing(now time.Time) { p.lastFlow, p.probes = now, min(p.probes, 1) }

// probeAt returns when to probe the peer, or zero if it owes no answer.
func (p *pulse) probeAt(path *path) time.Time {
	switch {
	case p.waitingSince.IsZero():
		return time.Time{}
	case p.probes == 0:
		// The latest round trip allows for a queue, but may be of a pause that is over.
		expected := p.waitingSince.Add(min(max(path.rtt, path.latestRTT), path.rtt+time.Second))
		return later(expected, p.lastAnswered).Add(overdueAfter + airtime(maxShard, path.rate))
	case p.probes <= slowProbes:
		return p.lastProbe.Add(slowProbeEvery)
	case p.hurried && !p.silent():
		return p.lastProbe.Add(max(fastProbeEvery, airtime(8*packetOverhead, path.rate)))
	default:
		return p.lastProbe.Add(silentProbeEvery)
	}
}
