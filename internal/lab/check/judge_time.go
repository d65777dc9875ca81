package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// freshness checks that each branch that answered was read after the question
// arrived, less its max_age. Batches that a disk lost are the business of rollbacks.
func (j *judge) freshness(readings []*reading) {
	for _, r := range readings {
		if r.missing {
			continue
		}
		j.ofReading(r, Fresh, r.life.Ended.After(r.oldest()), "that process had died %v before the question", r.Sent.Sub(r.life.Ended))
		if r.until.IsZero() {
			acked := r.life.ackedBefore(r.oldest())
			j.ofReading(r, Fresh, most(r.ends).covers(acked), "it holds batches %v, but %v had been acknowledged", r.ends, acked)
		}
	}
}

// dates checks that each snapshot is as old as its taken_at says, which is all that tells how stale a missing branch's bounds are.
// The time may be off by as much as the branch's clock has been.
func (j *judge) dates(branch int, readings []*reading) {
	for _, r := range readings {
		earliest, latest := r.TakenAt.Add(-r.life.fastest-pinTime), r.TakenAt.Add(pinTime-r.life.slowest)
		whole := !r.until.IsZero() || most(r.ends).covers(r.life.ackedBefore(earliest))
		holds, sent := least(r.ends), j.times[branch].sentBefore(latest)
		holds[greeter], holds[anonymous] = 0, 0 // the timetable has neither
		j.ofReading(r, OneSnapshot, whole && sent.covers(holds) && earliest.Before(r.Received), "it cannot have been taken at %v", r.TakenAt)
	}
}

// pinTime is how long a branch may take from reading its clock to pinning a snapshot.
const pinTime = time.Second

// markDelay is how long a coordinator may take to save what no answer waits for.
const markDelay = 5 * time.Second

// rollbacks checks that a branch is not counted with less than it is known to
// have had. A disk that was rolled back from outside shows only by a producer's
// skip or by falling below a coordinator's mark, so only those count as knowing.
func (j *judge) rollbacks(branch int, readings []*reading) {
	forgiven := func(since time.Time, r *reading) bool {
		return j.troubled(node{branchPart, branch}, since, r.Received, acceptLoss)
	}
	debts := j.debts(branch)
	counted := map[*history][]*reading{}
	for _, r := range readings {
		if !r.missing {
			counted[r.life] = append(counted[r.life], r)
		}
	}
	for _, r := range readings {
		if r.missing || !r.until.IsZero() {
			continue
		}
		has := most(r.ends)
		for _, d := range debts[r.life.disk] {
			if d.known.Before(r.oldest()) && !forgiven(d.life.Started, r) {
				j.ofReading(r, Behind, has.covers(d.owed), "it is counted with batches %v, though it has known for %v that it owes %v", has, r.Sent.Sub(d.known), d.owed)
			}
		}
		for life, witnesses := range counted {
			if life.disk == r.life.disk || has.covers(life.tried) {
				continue
			}
			for _, w := range witnesses {
				if mark := least(w.ends); !has.covers(mark) && !forgiven(w.oldest(), r) && j.remembers(w.Exchange, r.Exchange) {
					j.ofReading(r, Behind, false, "it is counted with batches %v, though exchange %d showed %v, %v earlier", has, w.exchange, mark, r.Sent.Sub(w.Received))
					break
				}
			}
		}
	}
}

// A debt is what a branch has been shown to lack. It lasts across restarts.
type debt struct {
	life  *history
	known time.Time
	owed  Progress
}

// debts lists a branch's debts by disk.
func (j *judge) debts(branch int) map[*history][]debt {
	debts := map[*history][]debt{}
	for _, h := range j.lives[branch] {
		if h.Origin == fromBackup || h.KeptNote {
			// A restored branch waits to hear from every producer, and a note lists them all.
			debts[h.disk] = append(debts[h.disk], debt{h, h.Started, j.times[branch].ackedBefore(h.Started)})
		}
		if h.Origin == fromCopiedFolder {
			debts[h.disk] = append(debts[h.disk], debt{h, h.Started, j.owedToKnown(h)})
		}
		for _, post := range h.Posts {
			if post.Status == http.StatusConflict && !post.Skips {
				d := debt{life: h, known: post.Received}
				// A skip shows that the disk is old, so it waits for each producer that it knows. A copy
				// that may have been behind already can take the skip for a part of that earlier loss.
				if disk := h.disk; disk.parent != nil && !j.hadAnotherDisk(j.Branches[branch], disk.CopiedAt) {
					d.owed = j.owedToKnown(disk)
				}
				d.owed[post.Producer] = post.Number - 1
				debts[h.disk] = append(debts[h.disk], d)
			}
		}
	}
	return debts
}

// owedToKnown is all that was acknowledged, before an old disk started, to the producers that it knows.
func (j *judge) owedToKnown(disk *history) (owed Progress) {
	acked := j.times[disk.Branch].ackedBefore(disk.Started)
	for p := range named {
		if disk.Base[p] > 0 {
			owed[p] = acked[p]
		}
	}
	return owed
}

// remembers reports whether a later answer had to go by what the coordinator that answered earlier saw.
func (j *judge) remembers(earlier, later *Exchange) bool {
	if !earlier.Received.Before(later.oldest()) {
		return false
	}
	saw := node{coordinatorPart, earlier.Coordinator}
	if (saw.index == later.Coordinator || saw.index == later.asked()) && saw.index != anyCoordinator && !j.troubled(saw, earlier.Sent, later.Received, kill, wipe, rollBack, wrongClock) {
		return true
	}
	// A verified answer has read the store before its first round, and written to it before it left.
	return !earlier.unverified() && !later.unverified() && !j.storeLost(earlier.oldest(), later.Received)
}

// storeLost reports whether the disk that keeps the marks and the roster was lost at some time from from to to.
func (j *judge) storeLost(from, to time.Time) bool {
	return j.troubled(j.keeper(), from, to, wipe, rollBack)
}

// remembering reports whether a question uses, and adds to, what its coordinator remembers of all time.
func remembering(x *Exchange) bool {
	return usesMemory(x) && x.Answer.Since == nil && x.Answer.Until == nil
}

// usesMemory is remembering for any window. Only for objects does a coordinator keep what bounds a missing branch.
func usesMemory(x *Exchange) bool {
	q := x.Question
	return x.Answer != nil && q.Of == "" && x.Coordinator != anyCoordinator && q.Plan != "tput" && !q.Cold && q.Alpha == 0
}

func filtered(q client.Question) bool { return len(q.Contains)+len(q.Exclude)+len(q.Suffix) > 0 }

// beyondScale reports whether a question's bounds may need a sum of 2^50. Only sums bound groups, and the huge keys have that many bytes.
func beyondScale(q client.Question) bool {
	return (q.Depth > 0 || q.ByPath) && q.By == counters[bytesSaved]
}

// memory checks that a branch that a coordinator has once counted stays bounded
// there while it is missing, also across the coordinator's restarts.
func (j *judge) memory(branch int, readings []*reading, by coordinatorOf) {
	var witnesses []*reading
	for _, r := range readings {
		q, asked := r.Question, node{coordinatorPart, by(r.Exchange)}
		if !r.missing && remembering(r.Exchange) && q.Prefix == "" && !filtered(q) && q.Depth == 0 && !q.ByPath && q.Where == nil && q.K <= 100 && !j.troubled(asked, r.oldest(), r.Received.Add(2*markDelay)) {
			witnesses = append(witnesses, r)
		}
	}
	name := j.Branches[branch]
	for i, x := range j.Exchanges {
		if !remembering(x) || beyondScale(x.Question) || !x.lacks(name) {
			continue
		}
		for _, w := range slices.Backward(witnesses) {
			if by(w.Exchange) == by(x) && w.Question.By == x.Question.By && w.Received.Add(2*markDelay).Before(x.oldest()) {
				// An accepted loss voids the branch's earlier reports.
				void := j.troubled(node{branchPart, branch}, w.oldest(), x.Received, acceptLoss)
				if _, bounded := x.Answer.Snapshots[name]; !void && !j.troubled(node{coordinatorPart, by(x)}, w.Sent, x.Received, wipe, rollBack) {
					j.ofExchange(i, StaysBounded, bounded, "%s has no snapshot, though exchange %d counted it %v earlier", name, w.exchange, x.Sent.Sub(w.Received))
				}
				break
			}
		}
	}
}

// windowMemory checks that a missing branch is bounded in a window that had begun when its coordinator last counted it.
func (j *judge) windowMemory(branch int, readings []*reading, by coordinatorOf) {
	name := j.Branches[branch]
	witnesses := slices.DeleteFunc(slices.Clone(readings), func(r *reading) bool {
		return r.missing || !usesMemory(r.Exchange) || r.unverified()
	})
	for i, x := range j.Exchanges {
		// Nothing bounds the rises at a missing branch.
		if q := x.Question; !usesMemory(x) || x.Answer.Since == nil || beyondScale(q) || q.ByRise || !x.lacks(name) {
			continue
		}
		since, until := x.window()
		if !j.isKept(since, x.Received) || !until.IsZero() && !j.isKept(until, x.Received) {
			continue
		}
		// A loss or a doubted clock takes the bounds away, and may be noticed long after its fault.
		// So a branch that has had either is held only to the parts of a window for which it has answered since.
		upset := func(from time.Time) bool {
			return j.troubled(node{branchPart, branch}, from, x.Received, wipe, rollBack, restore, twin, wrongClock, acceptLoss) || j.shownALoss(branch, from, x.Received)
		}
		blameless := !j.hadAnotherDisk(name, x.Received) && !upset(time.Time{})
		for _, w := range slices.Backward(witnesses) {
			// A window begins at a branch by the clock that places its batches, which may be slow by an edge's precision.
			slow := max(min(w.life.slowest, 0), -2*j.tolerance())
			begun := w.oldest().After(since) && (w.oldest().Add(slow).After(since) || !w.TakenAt.Before(since))
			if by(w.Exchange) != by(x) || !w.Received.Before(x.oldest()) || !begun {
				continue
			}
			whole := w.windowed() && !w.since.IsZero() && !w.since.After(since) && w.until.IsZero() && w.lost == nil && !upset(w.oldest())
			// A window that holds a whole replay says nothing of when in it the replayed batches belong.
			whole = whole && (!j.shownALoss(branch, w.since, x.Received) || w.since.Equal(since) && until.IsZero())
			if (blameless || whole) && !j.troubled(node{coordinatorPart, by(x)}, w.oldest(), x.Received, wipe, rollBack) {
				_, bounded := x.Answer.Snapshots[name]
				j.ofExchange(i, WindowBounded, bounded, "%s has no snapshot, though exchange %d counted it %v after the window began", name, w.exchange, w.oldest().Sub(since))
				break
			}
		}
	}
}

// shownALoss reports whether, at some time from from to to, a producer found that a branch lacked batches that it had acknowledged.
func (j *judge) shownALoss(branch int, from, to time.Time) bool {
	return slices.ContainsFunc(j.lives[branch], func(h *history) bool {
		return slices.ContainsFunc(h.Posts, func(p Post) bool {
			return p.Status == http.StatusConflict && !p.Skips && p.Expected < p.Number && p.Sent.Before(to) && p.Received.After(from)
		})
	})
}

// settleTime is how long after an answer its coordinator may take to file the reports.
const settleTime = time.Second

// newestReports checks that a missing branch is not taken back to a snapshot from
// before the one at which its coordinator last counted it for the same question.
func (j *judge) newestReports(readings []*reading, by coordinatorOf) {
	asked := func(r *reading) string {
		q := r.Question
		return fmt.Sprint(by(r.Exchange), q.By, q.K, q.Prefix, q.Contains, q.Exclude, q.Suffix, q.Depth, q.ByPath, q.Where, r.Answer.RosterVersion)
	}
	witnesses := map[string][]*reading{}
	for _, r := range readings {
		if remembering(r.Exchange) && !r.missing && r.allAnswered() {
			witnesses[asked(r)] = append(witnesses[asked(r)], r)
		}
	}
	for _, r := range readings {
		if !remembering(r.Exchange) || !r.missing {
			continue
		}
		for _, w := range slices.Backward(witnesses[asked(r)]) {
			if !w.Received.Add(settleTime).Before(r.oldest()) {
				continue
			}
			if !j.troubled(node{coordinatorPart, by(r.Exchange)}, w.oldest(), r.Received) {
				older := r.life == w.life && r.Seq < w.Seq || r.life.Ended.Before(w.life.Started)
				j.ofReading(r, NewestReport, !older, "exchange %d had counted it at seq %d of epoch %s, %v earlier", w.exchange, w.Seq, w.Epoch, r.Sent.Sub(w.Received))
			}
			break
		}
	}
}

// acceptedLosses checks that once a coordinator knows of an accepted loss, it
// bounds the branch by no snapshot of a process that had died by then.
func (j *judge) acceptedLosses(branch int, readings []*reading) {
	for _, f := range j.faults[node{branchPart, branch}] {
		if f.AcceptedBy == nil {
			continue
		}
		accepting := &Exchange{Coordinator: *f.AcceptedBy, Sent: f.Began, Received: f.Ended}
		for _, r := range readings {
			if r.missing && j.remembers(accepting, r.Exchange) {
				j.ofReading(r, AcceptedLoss, r.life.Ended.After(f.Began), "it is from before a loss that was accepted %v earlier", r.Sent.Sub(f.Ended))
			}
		}
	}
}

// restores checks that a coordinator calls for an acceptance after a restore only if it may have forgotten the branch.
func (j *judge) restores(branch int, readings []*reading) {
	n := node{branchPart, branch}
	for _, f := range j.faults[n] {
		if f.AcceptedBy == nil || f.Unvouched.IsZero() {
			continue
		}
		warning := &Exchange{Coordinator: *f.AcceptedBy, Sent: f.Unvouched, Received: f.Began}
		for _, r := range readings {
			if !r.missing && r.Seq > 0 && j.remembers(r.Exchange, warning) && !j.troubled(n, r.oldest(), f.Began, acceptLoss) {
				j.ofReading(r, Recovers, false, "it was counted, and yet no mark vouched for its restore %v later", f.Began.Sub(r.Received))
				break
			}
		}
	}
}

// windows checks that a window holds the batches that first arrived in it, and
// no others. A window that has a replayed batch must thus hold its first arrival too.
// Each edge may be off by as much as the branch's clock has been.
func (j *judge) windows(branch int, readings []*reading) {
	type edge struct {
		era  *history
		unix int64
	}
	edges := map[edge]*reading{}
	times := &j.times[branch]
	var unsure []*reading // of the hour at which they start
	for _, r := range readings {
		since, until := r.since, r.until
		if since.IsZero() && until.IsZero() {
			continue
		}
		early := func(t time.Time) time.Time { return t.Add(-r.life.fastest) }
		late := func(t time.Time) time.Time { return t.Add(-r.life.slowest) }

		// Of each producer, the window may hold batches after mayFrom up to mayTo,
		// and must hold those after mustFrom up to mustTo.
		var mayFrom, mustFrom Progress
		mayTo, mustTo := most(r.ends), r.life.ackedBefore(r.oldest())
		if r.missing {
			mustTo = least(r.ends)
		}
		if !since.IsZero() {
			mayFrom, mustFrom = times.ackedBefore(early(since)), times.sentBefore(late(j.latestStart(r)))
			if r.mayStartEarly {
				mayFrom = Progress{}
			} else if r.retained {
				mayFrom = r.life.ackedBefore(early(since))
			}
			// A snapshot with batches in the window is not from before it, even if the clock has since gone back.
			if r.missing && *r.SinceSeq == r.Seq {
				j.ofReading(r, Windows, !r.TakenAt.Before(since), "a snapshot from %v before the window bounds it", since.Sub(r.TakenAt))
			}
		}
		if !until.IsZero() {
			mayTo, mustTo = times.sentBefore(late(until)), mustTo.atMost(times.ackedBefore(early(until)))
		}
		// A batch from the time of a loss that the answer tells of may be gone. Or it may have been
		// replayed before the rest was written off, and so be in a later window.
		musts := [][2]Progress{{mustFrom, mustTo}}
		if r.lost != nil {
			var before Progress
			if r.lost.Since != nil {
				before = times.ackedBefore(early(*r.lost.Since))
			}
			after := times.sentBefore(late(r.lost.Until.Add(time.Second)))
			mayFrom, musts = mayFrom.atMost(before), [][2]Progress{{mustFrom, mustTo.atMost(before)}, {mustFrom.atLeast(after), mustTo}}
		}
		for p := range named {
			start, end := most(r.starts)[p], least(r.ends)[p]
			j.ofReading(r, Windows, start >= end || start >= mayFrom[p] && end <= mayTo[p],
				"it holds batches %d to %d of producer %d, but only %d to %d can have arrived in the window", start+1, end, p, mayFrom[p]+1, mayTo[p])
			start, end = least(r.starts)[p], most(r.ends)[p]
			for _, must := range musts {
				from, to := must[0][p], must[1][p]
				j.ofReading(r, Windows, from >= to || start <= from && end >= to,
					"it holds batches %d to %d of producer %d, but %d to %d arrived in the window", start+1, end, p, from+1, to)
			}
		}

		// Once a batch has arrived after an edge, that edge is at the same seq in
		// every window: otherwise a batch would count in two of them, or in none.
		agree := func(hour time.Time, seq uint64) {
			e := edge{r.life.era(hour, j.leap()), hour.Unix()}
			if edges[e] == nil {
				edges[e] = r
			}
			first, was := edges[e], edges[e].seqAt(hour)
			j.ofReading(r, Windows, seq == was, "hour %d begins after seq %d, and in exchange %d after seq %d", e.unix, seq, first.exchange, was)
		}
		if !since.IsZero() && *r.SinceSeq < r.Seq && !r.mayStartEarly {
			if j.latestStart(r).Equal(since) {
				agree(since, *r.SinceSeq)
			} else {
				unsure = append(unsure, r)
			}
		}
		if !until.IsZero() && !r.missing && r.Seq < r.life.ackedBefore(r.oldest()).seq() {
			agree(until, r.Seq)
		}
	}
	for _, r := range unsure {
		j.startsAtAnHour(r, func(hour time.Time) *reading { return edges[edge{r.life.era(hour, j.leap()), hour.Unix()}] })
	}
}

// countedOnce checks that no batch on one disk is ever counted in two windows
// that do not overlap, whatever the clock has done.
func (j *judge) countedOnce(readings []*reading) {
	// A claim holds, of the windows that count one seq, the last to start and the first to end.
	type claim struct{ last, first *reading }
	claims := map[*history][]claim{}
	for _, r := range readings {
		since, until := r.since, r.until
		if r.SinceSeq == nil || r.mayStartEarly {
			continue
		}
		bySeq := claims[r.life.disk]
		bySeq = append(bySeq, make([]claim, max(0, int(r.Seq)-len(bySeq)))...)
		claims[r.life.disk] = bySeq
		var rival *reading
		for i := *r.SinceSeq; i < r.Seq; i++ {
			c := &bySeq[i]
			if c.first != nil && !since.Before(c.first.until) {
				rival = c.first
			}
			if c.last != nil && !until.IsZero() && !c.last.since.Before(until) {
				rival = c.last
			}
			if c.last == nil || since.After(c.last.since) {
				c.last = r
			}
			if !until.IsZero() && (c.first == nil || until.Before(c.first.until)) {
				c.first = r
			}
		}
		other := cmp.Or(rival, r)
		j.ofReading(r, Windows, rival == nil, "since seq %d it counts batches that exchange %d has in another window", *r.SinceSeq, other.exchange)
	}
}

// rounds counts round trips in three ways: by the coordinator's own word, by
// the requests that each branch saw for one snapshot, and by the clock.
func (j *judge) rounds() {
	for i, x := range j.Exchanges {
		if x.Answer != nil {
			j.ofExchange(i, ThreeRounds, x.Answer.EarlierRounds <= x.Answer.Rounds && x.Answer.Rounds-x.Answer.EarlierRounds <= 3, "it took %d rounds", x.Answer.Rounds)
		}
	}
	for _, h := range slices.Concat(j.lives...) {
		if h.Reads["1"] > 0 {
			j.ofLife(h, ThreeRounds, h.Reads["more"] == 0, "it served %v requests for snapshots that had been read three times", h.Reads["more"])
		}
	}
	for _, trial := range j.Trials {
		i := slices.MinFunc(trial.Exchanges, func(a, b int) int { return trial.excess(j.Exchanges[a]) - trial.excess(j.Exchanges[b]) })
		x := j.Exchanges[i]
		j.ofExchange(i, ThreeRounds, trial.excess(x) <= 0, "the best of %d askings took %v on round trips of %v, and %s",
			len(trial.Exchanges), x.Received.Sub(x.Sent), trial.RoundTrip, x.outcome())
	}
}

// excess is how many more round trips fit in the wait than the answer owns to,
// or than three. A busy machine can only add to it, so the least over several
// askings is the fair measure. Only an exact answer shows anything.
func (t *Trial) excess(x *Exchange) int {
	if !x.allAnswered() {
		return 1 << 20
	}
	return int(x.Received.Sub(x.Sent)/t.RoundTrip) - min(x.Answer.Rounds, 3)
}
