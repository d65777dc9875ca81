package check

import (
	"slices"
	"strings"
	"time"
)

// rosterUsed checks that an answer goes by the roster whose version it names, and by none older than one that was confirmed.
func (j *judge) rosterUsed(i int) {
	x := j.Exchanges[i]
	if x.Answer == nil {
		return
	}
	version, got := x.Answer.RosterVersion, x.branches()
	fits := func(shift int) bool { return slices.Equal(got, selected(j.Branches, x.Question.Where, shift)) }
	// A store that has lost its disk gives out the same versions again.
	open := j.storeLost(time.Time{}, x.Received) || !slices.ContainsFunc(j.Edits, func(e *Edit) bool {
		// An edit that changed nothing did not make the version, but does show what is in it.
		return e.Version == version && !j.storeLost(time.Time{}, e.Received) && !(e.Unchanged && fits(e.Shift))
	})
	explained := version == 1 && fits(0) || slices.ContainsFunc(j.Edits, func(e *Edit) bool {
		return e.Sent.Before(x.Received) && (e.Version == version || e.Version == 0 && open) && fits(e.Shift)
	})
	j.ofExchange(i, Rosters, explained, "it accounts for %v, which version %d of the roster does not select", got, version)

	for _, e := range j.Edits {
		if e.Version > version && (j.knowsOf(e, x) || j.mustKnowOf(e, x)) {
			j.ofExchange(i, Rosters, false, "it goes by version %d of the roster, %v after version %d was confirmed", version, x.Sent.Sub(e.Received), e.Version)
			return
		}
	}
}

// outdated reports whether a question was rightly refused because its coordinator could not learn of an edit:
// the store has lately lost its disk, or etcd was out of reach. With half of the branches away too, it cannot know that there was none.
func (j *judge) outdated(x *Exchange) bool {
	const writeBack, reconnect = 70 * time.Second, 10 * time.Second
	if strings.Contains(x.Failure, "neither etcd nor most of the branches") {
		from, away := x.Sent.Add(-reconnect), 0
		for i := range j.Branches {
			if j.troubled(node{branchPart, i}, from, x.Received) {
				away++
			}
		}
		return (2*away >= len(j.Branches) || j.mostRestarted(x, from, reconnect)) && j.troubled(node{etcdPart, 0}, from, x.Received)
	}
	return strings.Contains(x.Failure, outdatedText) && slices.ContainsFunc(j.Edits, func(e *Edit) bool { return e.Sent.Before(x.Received) }) &&
		(j.storeLost(x.Sent.Add(-writeBack), x.Received) || j.troubled(node{etcdPart, 0}, x.Sent.Add(-reconnect), x.Received))
}

// mostRestarted reports whether enough branches to confirm an edit were away after from, or had restarted since the coordinator could last read etcd.
func (j *judge) mostRestarted(x *Exchange, from time.Time, reconnect time.Duration) bool {
	read, faults := from, slices.Concat(j.faults[node{etcdPart, 0}], j.faults[node{coordinatorPart, x.Coordinator}])
	slices.SortFunc(faults, func(a, b *Fault) int { return b.Began.Compare(a.Began) })
	for _, f := range faults {
		if before := f.Began.Add(-reconnect); f.Ended.After(read) && before.Before(read) {
			read = before
		}
	}
	// A coordinator reads etcd as it starts. A slow hello makes a branch seem younger than it is, so that bound has the margin too.
	for _, f := range j.faults[node{coordinatorPart, x.Coordinator}] {
		if before := f.Began.Add(-reconnect); slices.Contains([]Kind{kill, wipe, rollBack, wrongClock}, f.Kind) && f.Ended.Before(x.Sent) && before.After(read) {
			read = before
		}
	}
	// A twin is no restart, but its old disk takes the branch's vote just the same.
	n, doubtful := len(j.Branches), 0
	for i := range n {
		if b := (node{branchPart, i}); j.troubled(b, from, x.Received) || j.troubled(b, read, x.Received, kill, wipe, rollBack, restore, twin, wrongClock) {
			doubtful++
		}
	}
	return n >= 4 && doubtful > (n+1)/2
}

// knowsOf reports whether a question's coordinator had to know of an edit. Unlike a mark, it is stored before it is confirmed.
func (j *judge) knowsOf(e *Edit, x *Exchange) bool {
	if e.Coordinator == x.Coordinator && e.Received.Before(x.oldest()) && !j.storeLost(e.Sent, x.Received) {
		return true
	}
	return j.remembers(&Exchange{Coordinator: e.Coordinator, Sent: e.Sent, Received: e.Received}, x)
}
