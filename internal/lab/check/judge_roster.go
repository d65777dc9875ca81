package check

import (
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// rosterUsed checks that an answer goes by the roster whose version it names, and by none older than one that was confirmed.
func (j *judge) rosterUsed(i int) {
	x := j.Exchanges[i]
	if x.Answer == nil {
		return
	}
	version, got := x.Answer.RosterVersion, x.accountedFor()
	fits := func(shift int) bool { return slices.Equal(got, selected(j.Branches, x.Question.Where, shift)) }
	explains := func(e *Edit) bool { return fits(e.Shift) || e.Closures != nil && fits(1-e.Shift) }
	// A store that has lost its disk gives out the same versions again.
	open := j.storeLost(time.Time{}, x.Received) || !slices.ContainsFunc(j.Edits, func(e *Edit) bool {
		// An edit that changed nothing did not make the version, but does show what is in it.
		return e.Version == version && !j.storeLost(time.Time{}, e.Received) && !(e.Unchanged && explains(e))
	})
	explained := version == 1 && fits(0) || slices.ContainsFunc(j.Edits, func(e *Edit) bool {
		return e.Sent.Before(x.Received) && (e.Version == version || e.Version == 0 && open) && explains(e)
	})
	j.ofExchange(i, Rosters, explained, "it accounts for %v, which version %d of the roster does not select", got, version)

	for _, e := range j.Edits {
		if e.Version > version && j.knowsOf(e, x) {
			j.ofExchange(i, Rosters, false, "it goes by version %d of the roster, %v after version %d was confirmed", version, x.Sent.Sub(e.Received), e.Version)
			return
		}
	}
}

// reconnect is how long a coordinator may take to use etcd again once either is back.
const reconnect = 10 * time.Second

// withoutStore reports whether a question's coordinator may have been unable to use etcd.
// A pause of its own lets a call that was under way time out.
func (j *judge) withoutStore(x *Exchange) bool {
	from := x.Sent.Add(-reconnect)
	return j.Coordinators > 1 && slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		paused := f.Part == coordinatorPart && f.Kind == pause && f.Index == x.Coordinator
		return (f.Part == etcdPart || paused) && f.overlaps(from, x.Received)
	})
}

// verification checks that an answer is unverified only for a reason, and then has no certain row.
func (j *judge) verification(i int) {
	x := j.Exchanges[i]
	j.ofExchange(i, Unverified, !x.unverified() || j.withoutStore(x), "it is unverified, though nothing had been done to the store")
	if x.unverified() && x.Answer != nil {
		certain := slices.ContainsFunc(x.Answer.Items, func(it client.Item) bool { return it.Certain || it.CertainAmongAnswered })
		j.ofExchange(i, Unverified, !certain, "it is unverified, and has a certain row")
	}
}

// outdated reports whether a question was rightly refused because a stamp spoke against its coordinator.
func (j *judge) outdated(x *Exchange) bool {
	// The administrator accepts the roster within so long.
	const repair = 70 * time.Second
	if !strings.Contains(x.Failure, outdatedText) {
		return false
	}
	// An old disk of any node can bring a stamp that was not there to be written off.
	oldStamp := slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		return (f.Kind == rollBack || f.Kind == twin) && f.overlaps(x.Sent.Add(-repair), x.Received)
	})
	if j.storeLost(x.Sent.Add(-repair), x.Received) || oldStamp && j.storeLost(time.Time{}, x.Received) {
		return true
	}
	// A branch may have shown it another coordinator's change, which it cannot read.
	return j.withoutStore(x) && slices.ContainsFunc(j.Edits, func(e *Edit) bool { return e.Sent.Before(x.Received) })
}

// knowsOf reports whether an answer had to go by a confirmed edit, or by a later one.
func (j *judge) knowsOf(e *Edit, x *Exchange) bool {
	if !e.Received.Before(x.oldest()) {
		return false
	}
	// The coordinator that confirmed the edit has it on its own disk too.
	own := (e.Coordinator == x.Coordinator || e.Coordinator == x.asked()) && !j.troubled(node{coordinatorPart, e.Coordinator}, e.Sent, x.Received, wipe, rollBack)
	return own || !x.unverified() && !j.storeLost(e.Sent, x.Received) || j.heardWitness(e, x)
}

// heardWitness reports whether an answer surely counts a branch that has heard of an edit: some branch had,
// none has had another disk since, and the answer counts them all. A rogue may deny what it has heard.
func (j *judge) heardWitness(e *Edit, x *Exchange) bool {
	if !e.Witnessed || j.Rogue != "" || !x.allAnswered() || len(x.branches()) < len(j.Branches) {
		return false
	}
	return !slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		return f.Part == branchPart && slices.Contains([]Kind{wipe, rollBack, restore, twin}, f.Kind) && f.overlaps(e.Sent, x.Received)
	})
}
