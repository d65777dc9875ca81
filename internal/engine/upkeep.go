package engine

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
)

// Between questions the engine tends its views, so that the next question on
// each takes one short round. Nothing depends on it but speed.
const (
	// Upkeep may take upkeepShare of the slowest link, both ways together, and
	// save up upkeepBurst of that link's time for when many views are new.
	upkeepShare = 0.025
	upkeepBurst = 60 * time.Second
	// waveBytes is what a round costs a link beyond its messages: headers, copies and acknowledgements.
	waveBytes = 500
	// upkeepBudget is how long a proof in the background may be expected to take.
	upkeepBudget = 10 * time.Second
	// maxTending is how many views are tended at once.
	maxTending = 3

	// A view is tended whenever its total has grown by refreshGrowth, within these bounds.
	refreshGrowth             = 0.05
	leastRefresh, mostRefresh = 15 * time.Second, 5 * time.Minute
	// catchUpEvery is how often branches that have missed a view's rounds are asked alone.
	catchUpEvery = 20 * time.Second
	catchUpViews = 32
	// shareEvery is how often coordinators exchange their views.
	shareEvery = 5 * time.Second
)

// upkeep is the state of a view's tending.
type upkeep struct {
	tending bool
	// unsettled means that the next question might need more than one round.
	unsettled bool
	// tended is when the last thorough inquiry set off.
	tended time.Time
	// tries counts the thorough inquiries in a row that have not settled the view, and sets notBefore.
	tries     int
	notBefore time.Time
	// caughtUp is when stale branches were last looked for.
	caughtUp time.Time

	unsaved bool
	saved   time.Time
	// shared is the view as last told to other coordinators.
	shared hint
}

// due reports whether the view needs a thorough inquiry.
func (v *view) due(now time.Time) bool {
	if now.Before(v.notBefore) {
		return false
	}
	if v.unsettled || v.regular() && !v.readyFor(v.k) {
		return true
	}
	refresh := leastRefresh
	if v.readyFor(1) && v.memory.Tau > 1 {
		refresh = max(leastRefresh, seconds(min(refreshGrowth/v.growth, mostRefresh.Seconds())))
	}
	return v.regular() && now.Sub(v.tended) > refresh
}

// Run tends and saves views until ctx ends.
func (e *Engine) Run(ctx context.Context) error {
	if e.config.Plan == TPUT {
		<-ctx.Done()
		return nil
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { e.keepSaved(ctx) })
	// The allowance is in microseconds of the slowest link's time.
	allowance := rate.NewLimiter(upkeepShare*1e6, int(upkeepBurst.Microseconds()))
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for shared := (time.Time{}); ; {
		if time.Since(shared) > shareEvery {
			shared = time.Now()
			e.exchangeHints(shared)
		}
		for _, job := range e.chores(allowance.Tokens() / float64(allowance.Burst())) {
			workers.Go(func() {
				spent := job(ctx)
				allowance.ReserveN(time.Now(), int(min(spent, upkeepBurst).Microseconds()))
				e.nudge()
			})
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-e.nudged:
		case <-e.config.Fleet.Changes():
			e.mu.Lock()
			for _, v := range e.views {
				v.caughtUp = time.Time{}
			}
			e.mu.Unlock()
		}
	}
}

// nudge makes Run look at the views now.
func (e *Engine) nudge() {
	for _, c := range []chan struct{}{e.nudged, e.unsaved} {
		select {
		case c <- struct{}{}:
		default:
		}
	}
}

// A chore tends one view, and returns how much of the slowest link's time it took.
type chore func(context.Context) time.Duration

// chores picks the views to tend now, given which part of the allowance is left.
// Views that were asked for once get only what the others leave.
func (e *Engine) chores(left float64) (chores []chore) {
	e.mu.Lock()
	defer e.mu.Unlock()
	now, tending := time.Now(), 0
	e.markStanding()
	views := slices.SortedFunc(maps.Values(e.views), byWorth)
	for _, v := range views {
		if v.tending {
			tending++
		}
	}
	for i, v := range views {
		var tend func(context.Context, *view) time.Duration
		switch {
		case v.tending || tending+len(chores) >= maxTending || !v.inUse(now):
			continue
		case v.due(now) && left > 0 && (v.regular() || left > 0.75) && (v.readyFor(v.k) || len(v.running) == 0):
			tend, v.unsettled, v.tended = e.settle, false, now
		case v.regular() && v.readyFor(1) && i < catchUpViews && now.Sub(v.caughtUp) > catchUpEvery:
			tend, v.caughtUp = e.catchUp, now
		default:
			continue
		}
		v.tending = true
		chores = append(chores, func(ctx context.Context) time.Duration {
			spent := tend(ctx, v)
			e.mu.Lock()
			defer e.mu.Unlock()
			v.tending = false
			return spent
		})
	}
	return chores
}

// markStanding puts the unfiltered view of each counter in use.
func (e *Engine) markStanding() {
	for _, v := range e.views {
		v.standing = false
	}
	for counter := range e.config.Counters {
		v := e.view(viewKey{Selection: item.Selection{Counter: counter}})
		v.standing, v.k = true, max(v.k, standingK)
	}
}

// settle runs a thorough inquiry on a view.
func (e *Engine) settle(ctx context.Context, v *view) (spent time.Duration) {
	e.mu.Lock()
	q := v.key.question(v.k)
	if v.tries > 0 && v.readyFor(1) {
		q.K = v.memory.K
	}
	e.mu.Unlock()
	lesson := topk.Lesson{Failed: true}
	roster, err := e.config.Fleet.Select(q.Where)
	if err == nil {
		in := newInquiry(q, roster, upkeepBudget)
		in.class = link.Background
		lesson, err = e.adapt(ctx, in, v, topk.Options{Thorough: true})
		spent = in.linkTime()
		e.metrics.upkeep.Add(float64(len(in.explain.Rounds)))
		e.config.Logger.Debug("tended a view", "view", v.key, "rounds", in.explain.Rounds, "unsettled", lesson.Unsettled, "error", err)
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	v.tries++
	switch {
	case lesson.Failed:
		v.notBefore = time.Now().Add(min(mostRefresh, leastRefresh<<min(v.tries, 8)))
	case err != nil || lesson.Unsettled || !v.readyFor(v.k):
		v.notBefore = time.Now().Add(min(time.Minute, time.Second<<min(v.tries, 16)/8))
	default:
		v.tries = 0
	}
	return spent
}

// catchUp asks only the branches that have restarted or missed the view's last
// round, however slow they are, so that no question has to wait for their longer reports.
func (e *Engine) catchUp(ctx context.Context, v *view) time.Duration {
	q := v.key.question(1)
	q.Wait = upkeepBudget
	roster, err := e.config.Fleet.Select(q.Where)
	if err != nil {
		return 0
	}
	in, stale := newInquiry(q, roster, upkeepBudget), 0
	in.class = link.Background
	current := &fleet.Absence{Reason: client.Late, Detail: "not asked"}
	e.mu.Lock()
	for b, m := range roster.Members {
		last := v.reports[m.Name]
		based := topk.Branch{Epoch: m.Epoch, Last: last.Report}.HasBase()
		if m.State != client.StateUp || based && last.since.After(v.tended) {
			in.absences[b] = current
		} else {
			stale++
		}
	}
	many := stale > topk.FewRestarted(len(roster.Members))
	v.unsettled = v.unsettled || many
	e.mu.Unlock()
	if stale > 0 && !many {
		_, _ = e.adapt(ctx, in, v, topk.Options{ReportsOnly: true})
	}
	return 0
}

// linkTime estimates how long the inquiry kept its slowest link busy.
func (in *inquiry) linkTime() time.Duration {
	slowest, bytes := math.Inf(1), 0.0
	for _, s := range in.stats {
		slowest = min(slowest, s.Up)
	}
	for _, r := range in.explain.Rounds {
		bytes += float64(r.BytesSent+r.BytesReceived+int64(waveBytes*r.Asked)) / float64(len(in.stats))
	}
	return seconds(bytes / slowest)
}

// A hint tells other coordinators of a view in regular use, so that it is warm
// there too when its askers fail over. It is coarse, so that it seldom changes.
type hint struct {
	Counter      int
	Prefix       []byte
	Since, Until int64
	Where        string
	K, Asks      int
	Asked        int64
}

func (e *Engine) exchangeHints(now time.Time) {
	theirs, ours := e.config.Fleet.SharedViews(), map[string][]byte{}
	e.mu.Lock()
	for _, text := range theirs {
		var h hint
		if json.Unmarshal(text, &h) != nil || h.Counter < 0 || h.Counter >= len(e.config.Counters) || h.K < 1 || h.K > topk.MaxK {
			continue
		}
		key := keyOf(Question{K: h.K, Selection: item.Selection{Counter: h.Counter, Prefix: string(h.Prefix), Since: h.Since, Until: h.Until}})
		if key.Where = h.Where; now.Sub(time.Unix(h.Asked, 0)) < viewLife && (e.views[key] != nil || len(e.views) < maxViews) {
			v := e.view(key)
			v.k, v.asks = max(v.k, h.K), max(v.asks, h.Asks)
			if asked := time.Unix(h.Asked, 0); asked.After(v.asked) {
				v.asked = asked
			}
		}
	}
	for key, v := range e.views {
		h := hint{
			Counter: key.Counter, Prefix: []byte(key.Prefix), Since: key.Since, Until: key.Until, Where: key.Where,
			K: v.k, Asks: 1 << math.Ilogb(float64(max(1, v.asks))), Asked: v.asked.Truncate(viewLife / 6).Unix(),
		}
		if v.asks > 1 && v.readyFor(v.k) && (h.K != v.shared.K || h.Asks != v.shared.Asks || h.Asked != v.shared.Asked) {
			ours[key.name()], _ = json.Marshal(h)
			v.shared = h
		}
	}
	e.mu.Unlock()
	if len(ours) > 0 {
		e.config.Fleet.ShareViews(ours)
	}
}
