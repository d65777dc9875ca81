package check

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// windowUsed checks that an answer is for the window asked, and never a shorter one.
func (j *judge) windowUsed(i int, readings []*reading) {
	x := j.Exchanges[i]
	q := x.Question
	since, until := x.window()
	clockIsRight := j.clockIsRight(x)
	const format = "it is answered for the window from %v to %v"
	switch {
	case q.Last != 0 && clockIsRight:
		j.ofExchange(i, Last, until.IsZero() && j.startsLast(x, since, 0, j.spacing(q.Last)), format, since, until)
	case q.Last != 0:
		// The coordinator's clock is held to the branches', which it reads at some time during the question.
		if j.mostKnowTheTime(x, readings) {
			doubt := j.tolerance() + x.Received.Sub(x.oldest())
			j.ofExchange(i, Last, until.IsZero() && j.startsLast(x, since, doubt, j.spacing(q.Last)), format+", on a wrong clock", since, until)
		}
	case q.Widen:
		near := func(asked, used time.Time) bool { return !clockIsRight || j.isNear(asked, used, x.Received) }
		right := !since.After(q.Since) && near(q.Since, since) && !until.Before(q.Until) && (until.IsZero() && q.Until.IsZero() || near(q.Until, until))
		j.ofExchange(i, Last, right, format, since, until)
	case j.Forgetful && q.Since.IsZero():
		start := since
		if q.Until.IsZero() && since.IsZero() {
			start = x.keptSince()
		}
		// A branch whose clock is ahead forgets sooner, and kept_since must own to that. The rogue may say anything.
		var ahead time.Duration
		_, snapshots, _ := x.scope()
		_, tainted := snapshots[j.Rogue]
		if !x.windowed() {
			for _, r := range readings {
				ahead = max(ahead, r.life.fastest)
				j.keepsSince(r, start)
			}
		}
		right := !clockIsRight || !start.IsZero() && (!start.After(x.Received.Add(ahead-j.retention())) || tainted && !x.windowed())
		j.ofExchange(i, Windows, right && until.Equal(q.Until), format+", with all kept since %v", since, until, x.keptSince())
	default:
		j.ofExchange(i, Windows, since.Equal(q.Since) && until.Equal(q.Until), format, since, until)
	}
}

// keepsSince checks that a snapshot leaves out no batch that was first sent after the answer's kept_since.
func (j *judge) keepsSince(r *reading, keptSince time.Time) {
	before, start := j.times[r.life.Branch].sentBefore(keptSince.Add(-r.life.slowest)), least(r.starts)
	for p := range named {
		j.ofReading(r, Windows, start[p] <= before[p], "it starts after batch %d of producer %d, but only %d were sent before kept_since", start[p], p, before[p])
	}
}

// latestStart returns the last hour at which a snapshot may start. That is r.since, unless the retention decides and the branch
// is missing. An earlier snapshot may then be cut where the retention started when the branch was last heard.
func (j *judge) latestStart(r *reading) time.Time {
	if !r.retained || !r.missing {
		return r.since
	}
	heard := r.Received
	for _, f := range j.faults[node{branchPart, r.life.Branch}] {
		// A branch that hears nothing can still answer an earlier request.
		if f.Kind.silences() && f.Kind != cutDown && f.Struck.Before(heard) && f.Lifted.After(heard) {
			heard = f.Struck
		}
	}
	var ahead time.Duration
	for _, h := range j.lives[r.life.Branch] {
		if h.Started.Before(heard) && !h.Started.Before(r.life.Started) {
			ahead = max(ahead, h.fastest)
		}
	}
	return j.floor(heard.Add(ahead-j.retention()), j.Hour)
}

// startsAtAnHour checks that a snapshot starts just where some hour does: r.since, or a later one at which the retention
// started while the branch could be heard. shown returns any other reading with an edge at an hour.
func (j *judge) startsAtAnHour(r *reading, shown func(hour time.Time) *reading) {
	fits, latest := false, j.latestStart(r)
	for hour := r.since; !hour.After(latest); hour = hour.Add(j.Hour) {
		heard, other := hour.Equal(r.since) || !j.wasUnheard(r.life.Branch, hour.Add(j.retention())), shown(hour)
		if other == nil {
			fits = fits || heard && j.receiptsAllow(r, hour)
			continue
		}
		seq := other.seqAt(hour)
		fits = fits && seq >= *r.SinceSeq || heard && seq == *r.SinceSeq
		if fits || seq > *r.SinceSeq {
			break
		}
	}
	j.ofReading(r, Windows, fits, "it starts after seq %d, and no hour from %d to %d does in which it could be heard", *r.SinceSeq, r.since.Unix(), latest.Unix())
}

// wasUnheard reports whether no request can have reached a branch during an hour, by any clock that it has had.
func (j *judge) wasUnheard(branch int, hour time.Time) bool {
	var fastest, slowest time.Duration
	for _, h := range j.lives[branch] {
		fastest, slowest = max(fastest, h.fastest), min(slowest, h.slowest)
	}
	from, to := hour.Add(-fastest), hour.Add(j.Hour-slowest)
	return slices.ContainsFunc(j.faults[node{branchPart, branch}], func(f *Fault) bool {
		// A request may be under way as the fault strikes. One that passes a cut of the replies alone may be answered after it.
		return f.Kind.silences() && f.Kind != cutUp && f.Struck.Add(j.tolerance()).Before(from) && f.Lifted.After(to)
	})
}

// receiptsAllow reports whether the batches before a reading's start can be just those that arrived before an hour.
func (j *judge) receiptsAllow(r *reading, hour time.Time) bool {
	if r.lost != nil {
		return true // the batches of a loss that was written off may have come at any time
	}
	late := hour.Add(-r.life.slowest)
	acked, sent := r.life.ackedBefore(hour.Add(-r.life.fastest)), j.times[r.life.Branch].sentBefore(late)
	// A replay was first sent long before, so only its own receipt dates it.
	cameLater := func(post Post) bool { return !post.Duplicate && post.Seq <= *r.SinceSeq && !post.Sent.Before(late) }
	for p := range named {
		if most(r.starts)[p] < min(acked[p], least(r.ends)[p]) || least(r.starts)[p] > sent[p] || slices.ContainsFunc(r.life.acks[p], cameLater) {
			return false
		}
	}
	return true
}

// seqAt returns the seq at one of the edges of a reading's window.
func (r *reading) seqAt(edge time.Time) uint64 {
	if r.since.Equal(edge) {
		return *r.SinceSeq
	}
	return r.Seq
}

// clockIsRight reports whether a question's coordinator knew the time. It does unless it is under a fault.
func (j *judge) clockIsRight(x *Exchange) bool {
	for c := range j.Coordinators {
		asked := x.Coordinator == c || x.Coordinator == anyCoordinator
		if asked && j.troubled(node{coordinatorPart, c}, x.Sent, x.Received, wrongClock) {
			return false
		}
	}
	return true
}

// startsLast reports whether since is the newest multiple of unit that was at least the question's
// Last ago, at some time during the question, by a clock that is off by no more than doubt.
func (j *judge) startsLast(x *Exchange, since time.Time, doubt, unit time.Duration) bool {
	earliest, latest := j.floor(x.Sent.Add(-x.Question.Last-doubt), unit), x.Received.Add(doubt-x.Question.Last)
	return since.Equal(j.floor(since, j.step())) && !since.Before(earliest) && !since.After(latest)
}

// mostKnowTheTime reports whether most of the branches that answered have never had a wrong clock.
func (j *judge) mostKnowTheTime(x *Exchange, readings []*reading) bool {
	lead := 0
	if _, snapshots, _ := x.scope(); len(snapshots) > len(readings) {
		lead-- // the rogue
	}
	for _, r := range readings {
		switch {
		case r.missing:
		case r.life.slowest == 0 && r.life.fastest == 0:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// askedLives lists the processes that a question may have reached.
func (j *judge) askedLives(x *Exchange) []*history {
	asked := slices.Concat(selected(j.Branches, x.Question.Where, 0), selected(j.Branches, x.Question.Where, 1))
	return slices.DeleteFunc(slices.Concat(j.lives...), func(h *history) bool {
		return !slices.Contains(asked, j.Branches[h.Branch]) || !h.Started.Before(x.Received)
	})
}

// outOfReach reports whether a question was fairly refused, because an edge of
// its window is older than the baselines of some branch, by that branch's clock.
func (j *judge) outOfReach(x *Exchange) bool {
	if !strings.HasSuffix(x.Failure, "(HTTP 400)") || !x.windowed() {
		return false
	}
	q := x.Question
	edges := []time.Time{q.Since, q.Until}
	switch {
	case x.Points > 0:
		edges = []time.Time{j.floor(x.Sent, j.Hour)}
	case q.Last != 0:
		edges = []time.Time{j.floor(x.Sent.Add(-q.Last), j.spacing(q.Last)), j.floor(x.Sent.Add(-q.Last), j.step())}
		// The question may have reached its coordinator in a later step. The refusal must then name that edge.
		for edge := edges[1].Add(j.step()); !edge.After(x.Received.Add(-q.Last)); edge = edge.Add(j.step()) {
			if strings.Contains(x.Failure, edge.UTC().Format(time.RFC3339)) {
				edges = append(edges, edge)
			}
		}
	case q.Widen:
		edges = []time.Time{j.floor(q.Since, j.Hour), j.floor(q.Since, j.step()), j.floor(cmp.Or(q.Until, q.Since), j.step()).Add(j.step())}
	case j.Forgetful:
		edges[0] = cmp.Or(q.Since, x.Sent.Add(-j.retention()))
	}
	if q.Compare != 0 { // the refusal names the edge of the earlier window
		_, named, _ := strings.Cut(x.Failure, "no baseline at ")
		edge, _ := time.Parse(time.RFC3339, strings.SplitAfter(named, "Z")[0])
		if oldest := j.widened(j.widened(edges[0], x.Received).Add(-q.Compare), x.Received); !edge.Before(oldest) || !j.clockIsRight(x) {
			edges = append(edges, edge)
		}
	}
	for i, edge := range edges {
		kept := j.leap()
		if j.Forgetful {
			kept = j.retention() + j.Hour
		}
		if startOfRetention := i == 0 && q.Since.IsZero() && q.Last == 0; !startOfRetention && !edge.Equal(j.floor(edge, j.Hour)) {
			kept = stepHours * j.Hour
		}
		if !edge.IsZero() && j.olderThan(x, edge, kept) {
			return true
		}
	}
	return false
}

// olderThan reports whether an edge has some age, by the clock of a branch that a question may have reached.
func (j *judge) olderThan(x *Exchange, edge time.Time, age time.Duration) bool {
	return slices.ContainsFunc(j.askedLives(x), func(h *history) bool { return x.Received.Add(h.fastest).Sub(edge) > age })
}

// clockInDoubt reports whether a question with last, or a history, was fairly refused, because a branch may have contradicted the coordinator's clock.
func (j *judge) clockInDoubt(x *Exchange) bool {
	return (x.Question.Last != 0 || x.Points > 0) && strings.Contains(x.Failure, "cannot tell what time it is") && slices.ContainsFunc(j.askedLives(x), func(h *history) bool {
		return h.slowest != 0 || h.fastest != 0 || j.Branches[h.Branch] == j.Rogue
	})
}
