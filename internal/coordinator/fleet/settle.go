package fleet

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

const (
	sweepEvery = time.Second
	tickEvery  = 500 * time.Millisecond
	// While settling, the connected branches are counted every rollEvery, plus rollPerBranch for each: a large fleet's handshakes need the processors.
	rollEvery, rollPerBranch = 50 * time.Millisecond, 15 * time.Microsecond
	// A pause of this process for over stallLimit is a stall. After about that long, branches may start to dial again.
	stallLimit = 4 * time.Second
	// Once no branch has arrived for settleQuiet, no more are waited for.
	settleQuiet = 2 * time.Second
	// settlePatience is how long branches get to notice a restart and dial again.
	settlePatience = 10 * time.Second
	// witnessPatience is how long a witness gets. One that has just restarted may first wait 20 s for room on its link.
	witnessPatience = 25 * time.Second
	// mostFreshStarts is how many stalls begin the wait after a start again. There is a limit so that a stream of them cannot make it endless.
	mostFreshStarts = 3
	// SettleLimit is the longest that branches are waited for, stalls aside.
	SettleLimit = 30 * time.Second
	// usualOutage is the fraction of a fleet that may be down on an ordinary day.
	usualOutage = 0.02
	// A branch is expected back if its mark was seen at most expectedWithin before the fleet's newest mark.
	expectedWithin = 2 * time.Minute
)

// Settled is closed once branches have had their chance to connect. Before that,
// an answer would be incomplete only because this coordinator has just started.
// After a stall, such as a paused machine's, it returns a new channel, since the
// branches may have hung up meanwhile.
func (f *Fleet) Settled() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.settledLocked()
}

// AwaitsWitnesses reports whether the ledger may be old, and the branches have not yet had their
// time to show that. A process that took this one's place would then have to wait for them too.
func (f *Fleet) AwaitsWitnesses() bool {
	return f.config.MayBeOld() && f.vigil.length() < witnessPatience
}

// A vigil is the time since the start in which branches could reach this process. It is the clock of every wait after a start.
type vigil struct {
	listened atomic.Int64
	// freshStarts belongs to the one caller of add.
	freshStarts int
}

func (v *vigil) length() time.Duration { return time.Duration(v.listened.Load()) }

// add counts one short sleep, which has taken turn. A stall breaks off dials and lengthens the pauses between them, so it begins the wait again.
func (v *vigil) add(turn time.Duration) {
	if turn > stallLimit && v.length() < witnessPatience && v.freshStarts < mostFreshStarts {
		v.freshStarts++
		v.listened.Store(0)
		return
	}
	v.listened.Add(int64(min(turn, time.Second)))
}

// keep runs the vigil for as long as any wait needs it. It takes no lock, so that a large and busy fleet cannot pass for a stall.
func (v *vigil) keep(ctx context.Context) {
	for last := time.Now(); v.length() < SettleLimit && uptime.Sleep(ctx, rollEvery); {
		now := time.Now()
		v.add(now.Sub(last))
		last = now
	}
}

func (f *Fleet) settledLocked() chan struct{} {
	if isClosed(f.settled) && time.Since(f.ticked) > stallLimit {
		f.settled, f.resumed = make(chan struct{}), time.Now()
	}
	return f.settled
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// A roll counts the roster, those on it that have not connected yet, and those
// of them that were connected shortly before this coordinator started.
type roll struct{ branches, absent, expected int }

// settled reports whether to start answering questions. The coordinator was stalled or down for away,
// has been running again for age, and has seen no branch arrive for quiet.
func (r roll) settled(away, age, quiet time.Duration) bool {
	switch {
	case r.absent == 0 || age >= SettleLimit:
		return true
	case away < protocol.IdleTimeout && age >= settlePatience:
		// No branch has hung up, so any that still arrive are only the usual comings and goings.
		return true
	case r.expected == 0 && r.absent == r.branches:
		// No branch has connected yet. On a long link the first handshake and hello take over settleQuiet.
		return quiet >= 2*settleQuiet
	case r.expected == 0 || age >= settlePatience:
		return quiet >= settleQuiet
	}
	// A straggler's handshake may have lost a packet or two.
	return float64(r.expected) <= usualOutage*float64(r.branches) && quiet >= 2*settleQuiet
}

// sweep checks every second for what no message announces: silent links, expired certificates, and other coordinators' changes to the roster.
func (f *Fleet) sweep(ctx context.Context) {
	for uptime.Sleep(ctx, sweepEvery) {
		f.Enforce()
		f.countClocks()
	}
}

// watch settles at the start, and after each stall of this process. Otherwise it
// touches no branch, so that a large and busy fleet cannot make it late and pass for a stall.
func (f *Fleet) watch(ctx context.Context, started time.Time) {
	for f.settle(ctx, started, protocol.Never); uptime.Sleep(ctx, tickEvery); {
		f.mu.Lock()
		stalled, stall := !isClosed(f.settledLocked()), time.Since(f.ticked)
		resumed := f.resumed
		f.ticked = time.Now()
		f.mu.Unlock()
		if stalled {
			f.log.Warn("the coordinator was stalled, and holds questions until its branches have answered again", "for", stall)
			for _, m := range f.Members().All {
				m.branch.pollUnlessPolledSince(resumed)
			}
			f.settle(ctx, resumed, stall)
		}
	}
}

// settle counts the connected branches until it is time to answer questions, and then closes f.settled.
func (f *Fleet) settle(ctx context.Context, started time.Time, away time.Duration) {
	var lastSeen int64
	for _, mark := range f.ledger.Marks() {
		if mark.Seen <= time.Now().Unix() { // or else some clock is wrong
			lastSeen = max(lastSeen, mark.Seen)
		}
	}
	expectedSince := max(time.Unix(lastSeen, 0).Add(-expectedWithin).Unix(), 1)
	fewest, arrivals := math.MaxInt, int64(0)
	for arrived := time.Duration(0); uptime.Sleep(ctx, rollEvery+time.Duration(len(f.Members().All))*rollPerBranch); {
		now, age := f.callRoll(started, expectedSince), time.Since(started)
		if away == protocol.Never {
			age = f.vigil.length()
			arrived = min(arrived, age)
		}
		// A branch that comes and goes has arrived only once.
		if n := f.arrivals.Load(); now.absent < fewest || n != arrivals {
			fewest, arrivals, arrived = min(fewest, now.absent), n, age
		}
		// The only witness of a lost change may be off the old roster, so the roll cannot say when all
		// have come. Once one has, questions need not wait for their refusal.
		awaited := f.AwaitsWitnesses() && f.ledger.Outdated() == nil
		if now.settled(away, age, age-arrived) && !awaited {
			f.countClocks()
			f.mu.Lock()
			defer f.mu.Unlock()
			close(f.settled)
			f.ticked = time.Now()
			return
		}
	}
}

func (f *Fleet) callRoll(started time.Time, expectedSince int64) (r roll) {
	for _, m := range f.Members().All {
		r.branches++
		if m.branch.answeredSince(started) {
			continue
		}
		r.absent++
		if f.ledger.Mark(m.Name).Seen >= expectedSince {
			r.expected++
		}
	}
	return r
}
