package engine

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
)

// A round lasts as long as its slowest branch, so these rules set the wait
// whenever something is wrong. They judge silence, not duration: a branch that
// is working or sending is waited for, unless its link turns out to have
// collapsed, and one that shows no sign is not. The exception is cutoffs.
const (
	// leastPatience is how long any branch may stay silent. On the worst
	// reference link it covers one lost round trip.
	leastPatience = 1350 * time.Millisecond
	// beyondRTT is the least slack that a link with a long round trip gets.
	beyondRTT = 750 * time.Millisecond
	// crowdGrace is the most that is added when the whole wave is slow, since
	// the cause is then more likely at this end than at any one branch.
	crowdGrace = 3 * time.Second
	// pagedPatience replaces leastPatience for lists, which recover from loss
	// by retransmission and yield to every other message.
	pagedPatience = 15 * time.Second

	// No link is a straggler within usualRTT and at usualRate bytes a second.
	usualRTT  = 1200 * time.Millisecond
	usualRate = 48_000 / 8
	// rejoinTime is how long a familiar question waits for the longer report of a branch that has restarted.
	rejoinTime = 4 * time.Second
	// stragglerGrace is how long stragglers are waited for after everyone else.
	stragglerGrace = 50 * time.Millisecond

	// defaultBudget is how long a proof may be expected to take without a wait.
	defaultBudget = 20 * time.Second
	// yardstickBudget is the same for TPUT, which is measured however long it takes.
	yardstickBudget = 15 * time.Minute
	// leastRound is the time that a round gets however little of the budget is left.
	leastRound = 5 * time.Second
)

// limits are the times that one question allows.
type limits struct {
	// waitUntil is zero without a wait. Before it, a call is given up only if its connection ends.
	waitUntil time.Time
	// end is when even a branch that is making progress is late.
	end time.Time
	// pace is zero with a wait.
	pace pace
}

func newLimits(start time.Time, wait, budget time.Duration, stats []link.Stats) limits {
	if wait > 0 {
		return limits{waitUntil: start.Add(wait), end: start.Add(wait)}
	}
	// Plans rest on estimated rates, so one that was within budget gets room to be wrong.
	return limits{end: start.Add(budget + budget/2), pace: paceOf(stats)}
}

// A verdict says what to do about a call that has not finished.
type verdict int

const (
	keepWaiting verdict = iota
	// overdue calls are given up once the wave has lasted twice as long as it took to thin out.
	overdue
	tooLate
)

// A watched call is what the rules need to know of one.
type watched struct {
	// roundStart and since, when the reply last became due, are by the coordinator's clock.
	roundStart, since         time.Time
	requestBytes, nominalKbps int
	paged                     bool
	// cutoff, if not 0, is how long the call may take however hard the branch is working.
	cutoff   time.Duration
	stats    link.Stats
	progress link.Progress
}

func (l limits) judge(now time.Time, c watched) verdict {
	switch {
	case now.Before(l.waitUntil):
		return keepWaiting
	case now.After(l.end) && now.Sub(c.roundStart) > leastRound:
		return tooLate
	}
	patience, straggling := max(leastPatience, c.stats.RTT+beyondRTT), l.pace.straggles(c.stats, c.nominalKbps)
	if straggling {
		// Its round trip is what is wrong with it, and must not earn it time.
		patience = min(patience, max(leastPatience, l.pace.rtt))
	}
	if c.paged && !c.stats.Silent {
		patience = max(patience, pagedPatience)
	}
	lastSign := c.since
	if heard := c.progress.Heard; heard.IsZero() {
		// Twice the time, since the link may be slower than it is thought to be.
		lastSign = lastSign.Add(2 * sendTime(c.stats, c.requestBytes))
	} else if heard.After(lastSign) {
		lastSign = heard
	}
	switch silence := now.Sub(lastSign); {
	case silence > patience+crowdGrace:
		return tooLate
	case c.cutoff > 0 && now.Sub(c.roundStart) > max(c.cutoff, patience):
		return overdue
	case silence > patience, c.stats.Silent, now.Sub(c.roundStart) > patience && straggling:
		return overdue
	}
	return keepWaiting
}

// sendTime is how long a request takes to leave, once the link's credit is spent.
func sendTime(s link.Stats, bytes int) time.Duration {
	burst := min(float64(bytes), max(0, s.DownCredit))
	return seconds((burst + (float64(bytes)-burst)/s.Share) / s.Down)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// cutoffs returns how long a familiar question's first round waits for each of
// its last few branches. All have a recent report to bound them. So an answer
// that will be incomplete anyway waits little, and no answer waits long for a
// restarted branch that has many views to report anew.
func cutoffs(branches []topk.Branch) []time.Duration {
	incomplete := slices.ContainsFunc(branches, func(b topk.Branch) bool { return b.Absent })
	cutoffs := make([]time.Duration, len(branches))
	for i, b := range branches {
		switch {
		case b.Last == nil:
		case incomplete:
			cutoffs[i] = leastPatience
		case !b.HasBase():
			cutoffs[i] = rejoinTime
		}
	}
	return cutoffs
}

// isFew reports whether the open calls are a small part of a wave, and of a large fleet.
func isFew(open, asked int) bool { return open <= asked/32 }

// isThin reports whether so few of a wave's calls are open that chance, or one
// region's outage, would explain it if none of them were ever answered.
func isThin(open, asked int) bool { return open <= 4 || isFew(open, asked) }

// A pace tells the stragglers, whose links would set everyone's wait: those with a
// round trip far beyond the rest of the fleet's, or with little left of their rate.
// The zero pace finds none.
type pace struct{ rtt time.Duration }

func paceOf(stats []link.Stats) pace {
	if len(stats) < 2 {
		return pace{}
	}
	rtts := make([]time.Duration, len(stats))
	for i, s := range stats {
		rtts[i] = s.RTT
	}
	slices.Sort(rtts)
	return pace{max(usualRTT, rtts[len(rtts)-2-len(rtts)/32]*3/2)}
}

func (p pace) straggles(s link.Stats, nominalKbps int) bool {
	return p.rtt > 0 && (s.RTT > p.rtt || min(s.Up, s.Down) < min(usualRate, float64(nominalKbps)*1000/8/4))
}
