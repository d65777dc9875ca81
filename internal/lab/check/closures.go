package check

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
)

// closureLasts outlasts the 20 s for which a silent branch stays connected, and so is not left out.
const closureLasts = 35 * time.Second

// keepClosing closes one branch after another, until over is closed. It has its own random
// numbers, and adds nothing to the count of faults, so a seed has the others with it as without.
func (r *checkRun) keepClosing(ctx context.Context, over <-chan struct{}) {
	// A closed branch is switched off, or is cut off and counts on, or is left on.
	deck := []Kind{kill, kill, cutBoth, ""}
	troublemaker{deck, 4 * time.Second, r.closeBranch}.run(ctx, r.random("closures", 0), over, new(atomic.Int64))
}

// closeBranch marks a branch as closed, asks about windows around that time, and reopens it.
// Some closures are backdated, and so cover batches that the branch has been seen to count.
func (r *checkRun) closeBranch(ctx context.Context, rng *rand.Rand, kind Kind) {
	s := oneOf(rng, r.sites...)
	if !s.busy.TryLock() {
		return
	}
	defer s.busy.Unlock()
	if s.life == nil {
		return
	}
	began := r.calendar.hoursAgo(0)
	closure := client.ClosureChange{Branches: []string{s.Name}, Closure: client.Closure{Since: r.calendar.hoursAgo(oneOf(rng, 0, 10))}}
	defer r.changeClosures(ctx, rng, client.ClosureChange{Branches: closure.Branches, Reopen: true})
	ask := func() {
		for end := now().Add(closureLasts); now().Before(end) && sleep(ctx, 200*time.Millisecond); {
			// Each of the check's rosters reopens every branch.
			r.changeClosures(ctx, rng, closure)
			aroundStart := began.Add(time.Duration(rng.IntN(5)-2) * r.calendar.Hour)
			x := topTen(client.Question{Since: r.calendar.stepsAgo(rng.IntN(4))})
			if rng.IntN(2) == 0 && aroundStart.Before(x.Question.Since) {
				x.Question.Since = aroundStart
			}
			x.Coordinator = rng.IntN(len(r.coordinators))
			r.ask(ctx, x)
		}
	}
	switch branch := (node{branchPart, s.Index}); kind {
	case kill:
		r.inflict(ctx, branch, kill, 0, func() { s.kill(ctx) }, func() { ask(); s.start(ctx, s.ownDisk()) })
	case cutBoth:
		r.inflict(ctx, branch, cutBoth, 0, func() { s.Link.Cut(true, true) }, func() { ask(); s.Link.Cut(false, false) })
	default:
		ask()
	}
}

// changeClosures sends a change to one coordinator, which may refuse it.
func (r *checkRun) changeClosures(ctx context.Context, rng *rand.Rand, change client.ClosureChange) {
	edit := &Edit{Coordinator: rng.IntN(len(r.coordinators)), Closures: &change, Sent: now()}
	if made, err := r.clients[edit.Coordinator].ChangeClosures(ctx, change); err == nil {
		edit.Version, edit.Unchanged = made.Version, len(made.Changed) == 0
	}
	edit.Received = now()
	r.write(func(record *Record) { record.Edits = append(record.Edits, edit) })
}
