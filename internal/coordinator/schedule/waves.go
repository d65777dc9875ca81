package schedule

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// A call costs the coordinator far more than a read in it does, so in a rush reads must share calls.
// One figure governs that, the headway. It is the time that the coordinator needs to call every branch twice:
// 0.03 s for 2,400 branches on four idle cores, next to nothing for a small fleet, and longer while work waits for a core.
//
//   - A familiar question does not call a branch within a headway of the last call to it. A branch
//     that is nearer than the round's farthest can wait longer still, and delays nobody by that.
//   - Any call takes along the reads that are waiting for its branch.
//   - A view of the whole fleet is read once in viewHeadways, and all its questions of that time share the job.
//
// First-time questions and later rounds are never held. They are few, and theirs are the long waits.
const (
	// A headway is headwayWaves stretched waves, and at most mostHeadway seconds.
	headwayWaves, mostHeadway = 2, 1.0
	viewHeadways              = 2
	// A read waits for slackUsed of the time that it has to spare, but for at most slackHeadways.
	slackUsed, slackHeadways = 0.75, 8
	// An idle link has credit for over 5 s at its rate. Below lowCredit seconds, calls are so
	// far apart that their headers take one part in headerPart of its share, but at most sparingHeadway seconds.
	lowCredit, headerPart, sparingHeadway = 3.5, 10, 0.25
	// A light job waits gatherWaves, in case the rest of a dashboard is coming.
	gatherWaves = 0.4
	// It waits for an earlier job on its view for at most mostGathering.
	mostGathering = 4 * time.Second
	// Reads that share a call may always have briefBytes, which a link sends before longer messages.
	// They may also take its link for two headways, but for at most mostShared seconds.
	briefBytes, mostShared = 4 * packetBytes, 0.5
	// Other reads may make an urgent one late by a headway, or by leastDetour seconds.
	leastDetour = 0.05
	// mostBacklog is the longest wait for a core that lengthens the pauses.
	mostBacklog = 100 * time.Millisecond
	// The cores are pressed from a stretch of pressedStretch. What can wait then does, but for at most mostPressed.
	pressedStretch, mostPressed = 2, time.Minute
	// Bursts press cores that are half idle. From fullStretch on, more cores would shorten the waits.
	fullStretch = 6
)

type waves struct {
	// stretch is the factor on the pauses between calls, as of stretched. usualStretch is its mean over about a second.
	stretch, usualStretch float64
	stretched             time.Time
	// coreWait is how long a call and its reply then waited for a core.
	coreWait time.Duration
	peakWait peakWait
	// gathered is when the latest group of light jobs starts.
	gathered time.Time
	// calm is when the cores were last seen not to be pressed by questions.
	calm time.Time
}

// measureStretch is called before each burst of calls. Calls that wait for a core can no longer share, so a burst is followed by
// a pause as long as that wait, and the reads wait here instead. The limit keeps a flood at the port from stopping them.
func (s *Scheduler) measureStretch(now time.Time) {
	if s.config.Backlog != nil {
		s.coreWait = s.config.Backlog()
	}
	s.peakWait.note(now, s.coreWait)
	s.stretch = 1 + float64(min(s.coreWait, mostBacklog))/float64(portBurst)
	passed := min(now.Sub(s.stretched).Abs().Seconds(), 1)
	s.usualStretch += (s.stretch - s.usualStretch) * passed
	s.stretched = now
	if s.usualStretch < pressedStretch || !slices.ContainsFunc(s.jobs, func(j *job) bool { return !j.isUpkeep() }) {
		s.calm = now
	} else if s.usualStretch >= fullStretch {
		s.used.PressedSeconds += passed
	}
}

// isPressed reports whether work that nobody waits for should leave the cores to the questions.
func (s *Scheduler) isPressed(now time.Time) bool {
	return s.calm.Before(s.stretched) && now.Sub(s.calm) < mostPressed
}

// wave returns the seconds that a short call to each of so many branches takes of the port.
func (s *Scheduler) wave(branches int) float64 { return float64(branches) * s.Port.seconds(0, 0) }

// headway is in seconds.
func (s *Scheduler) headway() float64 {
	return min(headwayWaves*s.wave(len(s.roster))*max(1, s.usualStretch), mostHeadway)
}

// headwayAt is longer for a link that is running out of its share, where each call's headers hold up the long replies.
func (s *Scheduler) headwayAt(b *branch) float64 {
	if b.isShortOfCredit() {
		return max(s.headway(), min(headerPart*2*headerBytes*b.byteSeconds, sparingHeadway))
	}
	return s.headway()
}

func (b *branch) isShortOfCredit() bool {
	return b.Link.UpCredit < lowCredit*b.Link.Up || b.Link.DownCredit < lowCredit*b.Link.Down
}

// gather holds a new job back for others that may share its calls, or the job itself.
func (s *Scheduler) gather(now time.Time, j *job) {
	if j.isLight() {
		if !s.gathered.After(now) || s.gathered.Sub(now) > time.Minute {
			s.gathered = now.Add(seconds(gatherWaves * s.wave(len(j.members))))
		}
		j.notBefore = s.gathered
	}
	if q := j.questions[0]; j.familiar && q.learns() {
		if v := s.all[s.keyOf(q)]; v != nil {
			j.notBefore = later(j.notBefore, earlier(v.asked, now).Add(seconds(max(viewHeadways*s.headway()*j.reserved.breadth, s.headwayAt(j.slowest)))))
		}
	}
}

// isViewBehind reports whether an earlier job on a light one's view is behind with its first round. To start now would gain
// little, and would have the cores or a slow link do the same work again. Meanwhile more questions share the job.
func (s *Scheduler) isViewBehind(now time.Time, j *job) bool {
	return j.isLight() && j.waitUntil.IsZero() && j.questions[0].learns() && slices.ContainsFunc(s.jobs, func(other *job) bool {
		if other.view == nil || !other.isLight() || other.selection != j.selection || other.where != j.where || !other.waitUntil.IsZero() {
			return false
		}
		return len(other.rounds) == 0 || len(other.rounds) == 1 && other.round != nil && other.round.isBehind(now)
	})
}

// isBehind reports whether a round's calls are late in leaving, or its replies in coming.
func (r *round) isBehind(now time.Time) bool {
	return len(r.unsent) > 0 && now.Sub(r.start) > r.holds[r.unsent[0]]+seconds(leastDetour) || now.Sub(r.due) > seconds(longCost)
}

// holdFor returns how long a new read waits for another's call before it makes its own. It could leave slack seconds later than its round's slowest.
func (s *Scheduler) holdFor(now time.Time, p part, slack float64) time.Duration {
	j := p.round.job
	b := j.members[p.member]
	if !j.familiar || len(j.rounds) > 1 {
		return 0
	}
	headway := s.headwayAt(b)
	gap := headway + min(slackUsed*max(0, slack), slackHeadways*headway, mostShared)
	return max(0, seconds(gap)-now.Sub(b.called).Abs())
}

// mayShare reports whether a read may travel with others, if there is room. A branch passes
// over the text of its keys for a filter or a depth that is new to it, which would hold them up.
func (p part) mayShare() bool {
	j := p.round.job
	isSlow := p.isFirst() && !j.familiar && (j.selection.Filter != item.Filter{} || j.selection.Depth > 0)
	return !p.round.paged && (j.brief || !isSlow)
}

func (p part) bytes() float64 { return p.read.Down + p.read.Up }

// board returns a read, with the other jobs' reads of its branch that can travel with it, at the first one's priority.
// A reply is of no use until it is whole. So an urgent read goes with less urgent ones only if they hardly delay its round.
func (s *Scheduler) board(now time.Time, first part) []part {
	j := first.round.job
	b, headway := j.members[first.member], s.headway()
	parts := append(make([]part, 0, min(len(b.sharing), wire.MaxReads)), first)
	rate := min(b.Link.Up, b.Link.Down)
	room := max(briefBytes, min(2*headway, mostShared)*rate)
	roomBeside := func(p part) float64 {
		if p.round.job.priority != Urgent {
			return room
		}
		// An ordinary call may have to wait for the share, of which some is kept for urgent ones.
		if j.priority != Urgent && b.isShortOfCredit() {
			return 0
		}
		return rate * max(p.round.due.Sub(now).Seconds()-b.Link.RTT, headway, leastDetour)
	}
	shares, bytes, mixedRoom, mixed := first.mayShare(), first.bytes(), roomBeside(first), false
	b.sharing = slices.DeleteFunc(b.sharing, func(p part) bool {
		if p == first || !p.isUnsent() {
			return true
		}
		other, together := p.round.job, bytes+p.bytes()
		alike := max(other.priority, Ordinary) == max(j.priority, Ordinary)
		mixes := mixed || other.priority != j.priority
		fits := together <= room && (!mixes || together <= min(mixedRoom, roomBeside(p))) || j.brief && other.brief
		boards := shares && alike && fits && len(parts) < wire.MaxReads
		if boards {
			parts, bytes, mixedRoom, mixed = append(parts, p), together, min(mixedRoom, roomBeside(p)), mixes
		}
		return boards
	})
	return parts
}
