package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
	"github.com/fernway/treetop/internal/wire"
)

// An inquiry is one pass over the fleet: up to three waves, all at the
// snapshots that the first one pins.
type inquiry struct {
	selection item.Selection
	k         int
	roster    fleet.Selection
	// start is before any of its snapshots was pinned.
	start  time.Time
	budget time.Duration
	limits limits
	class  link.Class
	stats  []link.Stats
	// order has the longest round trips first: calling everyone takes some milliseconds, and they have none to spare.
	order []int
	// absences has one entry for each member, nil while it is answering.
	absences []*fleet.Absence
	// stragglers are asked, but take part only if they answer the first round about as soon as the rest.
	stragglers map[int]bool
	// cutoffs limit the first round of a familiar question that someone is waiting for.
	cutoffs []time.Duration

	// round and wave tell onlookers how far it has come.
	round atomic.Int64
	wave  atomic.Pointer[wave]

	result  topk.Result
	explain client.Explanation
	// waitNeeded is for a result that is over budget.
	waitNeeded float64
	// growth is the part by which the selected values are thought to grow each second.
	growth float64
}

// newInquiry decides whom to ask. Nobody waits for a branch known to be down,
// nor, without a wait, for one known to be far slower than the rest.
func newInquiry(q Question, roster fleet.Selection, budget time.Duration) *inquiry {
	members, start := roster.Members, time.Now()
	if q.Wait > 0 {
		budget = max(q.Wait, leastRound)
	}
	in := &inquiry{
		selection: q.Selection, k: q.K, budget: budget, roster: roster, start: start,
		stats: make([]link.Stats, len(members)), absences: make([]*fleet.Absence, len(members)), stragglers: map[int]bool{},
		explain: client.Explanation{Rounds: []client.Round{}},
	}
	for b, m := range members {
		in.stats[b], in.order = m.Stats(), append(in.order, b)
	}
	slices.SortFunc(in.order, func(a, b int) int { return cmp.Compare(in.stats[b].RTT, in.stats[a].RTT) })
	in.limits = newLimits(start, q.Wait, budget, in.stats)
	for b, m := range members {
		switch {
		case m.Epoch == 0 && m.State == client.StateBehind:
			in.absences[b] = &fleet.Absence{Reason: client.Behind, Detail: m.Detail}
		case m.Epoch == 0:
			in.absences[b] = &fleet.Absence{Reason: client.Unreachable, Detail: m.Detail, Violation: m.Violation}
		case in.limits.pace.straggles(in.stats[b], m.Kbps):
			// If it keeps up with the first round, the estimate was wrong, and must not shape the plan.
			s := &in.stats[b]
			// Among thousands of learned rates a few are always too low, so only
			// a long round trip keeps a branch from getting the usual patience.
			in.stragglers[b] = s.RTT > in.limits.pace.rtt
			s.RTT, s.Up, s.Down = min(s.RTT, usualRTT/2), max(s.Up, 2*usualRate), max(s.Down, 2*usualRate)
		}
	}
	return in
}

// branches returns the members as package topk sees them.
func (in *inquiry) branches() []topk.Branch {
	branches := make([]topk.Branch, len(in.stats))
	for b, m := range in.roster.Members {
		s := in.stats[b]
		branches[b] = topk.Branch{
			Name: m.Name, Absent: in.absences[b] != nil, Epoch: m.Epoch,
			Link: topk.Link{RTT: s.RTT.Seconds(), Up: s.Up, Down: s.Down, UpCredit: s.UpCredit, DownCredit: s.DownCredit, Share: s.Share},
		}
	}
	return branches
}

// serves reports whether the finished inquiry can answer a question that arrived later.
func (in *inquiry) serves(q Question, rosterVersion int64, arrived time.Time) bool {
	return q.MaxAge > 0 && arrived.Sub(in.start) <= q.MaxAge && in.k >= q.K && in.roster.Version == rosterVersion &&
		(in.result.Exact || q.Wait == 0 && in.waitNeeded == 0)
}

// kind returns the class under which a question that it served is counted.
func (in *inquiry) kind(arrived time.Time) string {
	switch {
	case in.start.Before(arrived):
		return "recent"
	case in.explain.Plan == TPUT:
		return TPUT
	case in.explain.Familiar:
		return "familiar"
	}
	return "first_time"
}

// newWave returns the inquiry's next wave, with no requests yet.
func (in *inquiry) newWave(purpose string, l listener) *wave {
	w := &wave{
		purpose: purpose, order: in.order, members: in.roster.Members, requests: make([]*wire.Request, len(in.absences)),
		class: in.class, limits: in.limits, listener: l, absences: in.absences,
	}
	if in.round.Add(1) == 1 {
		w.stragglers, w.cutoffs = in.stragglers, in.cutoffs
	}
	in.wave.Store(w)
	return w
}

// run takes a question through its rounds.
func (in *inquiry) run(ctx context.Context, q *topk.Question, pins *pins) error {
	pin := pins.open()
	defer pins.close(pin)
	selection := &wire.Selection{
		Counter: uint32(in.selection.Counter), Prefix: []byte(in.selection.Prefix), Since: in.selection.Since, Until: in.selection.Until,
	}
	var waited time.Duration
	for round := q.Next(); round != nil; {
		w := in.newWave(round.Purpose, q)
		if w.paged = round.Paged; w.paged && w.class == link.Urgent {
			w.class = link.Background
		}
		take, lease := len(in.explain.Rounds) == 0, in.lease()
		oldest, lingering := pins.oldest()
		for b, ask := range round.Asks {
			if ask != nil {
				read := &wire.Read{Pin: pin, Take: take, OldestPin: oldest, LingeringPins: lingering, LeaseSeconds: lease, Selection: selection, Ask: ask}
				w.requests[b] = &wire.Request{Body: &wire.Request_Read{Read: read}}
			}
		}
		start := time.Now()
		w.run(ctx)
		if err := ctx.Err(); err != nil {
			return err
		}
		took, alpha := time.Since(start), round.Alpha
		waited += took
		round = q.Next()
		standing := q.Standing()
		in.explain.Rounds = append(in.explain.Rounds, client.Round{
			Purpose: w.purpose, Tau: client.Count(standing.Tau), Alpha: alpha, Candidates: standing.Candidates, Survivors: standing.Survivors,
			Asked: int(w.asked.Load()), Answered: int(w.answered.Load()), BytesSent: w.sent.Load(), BytesReceived: w.received.Load(),
			StartSeconds: start.Sub(in.start).Seconds(), Seconds: took.Seconds(), WaitedFor: w.waitedFor,
		})
	}
	err := in.windowError()
	if err != nil {
		return err
	}
	in.result, err = q.Result()
	for _, b := range in.result.OverBudget {
		in.absences[b] = &fleet.Absence{Reason: client.OverBudget, Detail: "the proof needs more of its link than the question may use"}
	}
	in.dropEarlySnapshots()
	in.explain.Seconds = time.Since(in.start).Seconds()
	in.explain.OwnSeconds = in.explain.Seconds - waited.Seconds()
	return err
}

// ErrWindow is wrapped by the error of a question about a window that the fleet has let go.
var ErrWindow = errors.New("no branch that answers keeps that window: ask for a later one, or one between midnights UTC")

// windowError tells a bad question from an outage: nobody has answered, and most have refused the window.
func (in *inquiry) windowError() error {
	var refused []int
	for b, absence := range in.absences {
		if absence == nil {
			return nil
		} else if absence.NotKept {
			refused = append(refused, b)
		}
	}
	if len(refused) <= len(in.absences)/2 {
		return nil
	}
	return fmt.Errorf("%w (%s: %s)", ErrWindow, in.roster.Members[refused[0]].Name, in.absences[refused[0]].Detail)
}

// dropEarlySnapshots leaves a missing branch unbounded if its clock had not
// reached the window. Its report is empty, so no lower bound rests on it.
func (in *inquiry) dropEarlySnapshots() {
	for b, report := range in.result.Reports {
		if report == nil || in.absences[b] == nil {
			continue
		}
		if s := report.Snapshot; s.TakenAtMillis < 1000*in.selection.Since && s.SinceSeq == s.Seq {
			in.result.Reports[b], in.result.Unbounded = nil, true
		}
	}
}

// lease is how long a branch must keep its pin while the others are waited for.
func (in *inquiry) lease() uint32 {
	return uint32(max(0, time.Until(in.limits.end).Seconds()) + 4*leastRound.Seconds())
}

func (in *inquiry) progress() client.Progress {
	p := client.Progress{Round: int(in.round.Load())}
	if w := in.wave.Load(); w != nil {
		p.Purpose, p.Asked, p.Answered, p.BytesReceived = w.purpose, int(w.asked.Load()), int(w.answered.Load()), w.received.Load()
	}
	return p
}
