package engine

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
)

const (
	// A flight sets off at least spacing after the last on its view, for each that is still
	// under way. So the busier a view, the more askers share a flight.
	spacing = 80 * time.Millisecond
	// followTime is the longest that a flight waits for one under way to make it familiar.
	followTime = 4 * time.Second
	// A question is heavy if it is first-time and beyond the first tier of k, or may take this long.
	heavyWait = 30 * time.Second
)

// A flight is one inquiry, and the questions that share it. A question may join
// only until the flight sets off, so every snapshot is pinned after it arrived.
type flight struct {
	// question has the largest k of those who joined. Engine.mu guards it and askers.
	question Question
	askers   int
	// view is nil for a question that leaves no memory.
	view *view
	// cancel ends the flight once nobody waits for it.
	cancel context.CancelFunc

	inquiry atomic.Pointer[inquiry]
	done    chan struct{}
	err     error
}

// join returns a flight that will serve q. The caller holds e.mu.
func (e *Engine) join(v *view, q Question) *flight {
	if v != nil {
		for _, f := range v.gathering {
			// A larger k may have no cheap proof, unless it has had one already.
			if k := max(q.K, f.question.K); f.askers > 0 && f.question.Wait == q.Wait && (q.K == f.question.K || v.readyFor(k)) {
				f.question.K, f.askers = k, f.askers+1
				return f
			}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	f := &flight{question: q, askers: 1, view: v, cancel: cancel, done: make(chan struct{})}
	var delay time.Duration
	var leader chan struct{}
	if v != nil {
		v.gathering, delay = append(v.gathering, f), time.Until(v.setOff.Add(spacing*time.Duration(min(len(v.running), 4))))
		if i := slices.IndexFunc(v.running, func(r *flight) bool { return r.question.K >= q.K }); i >= 0 && !v.readyFor(q.K) {
			delay, leader = followTime, v.running[i].done
		}
	}
	go func() {
		defer close(f.done)
		defer cancel()
		select {
		case <-time.After(delay):
		case <-leader:
		}
		f.err = e.fly(ctx, f)
	}()
	return f
}

// fly sets off, and returns when the flight's inquiry has a result.
func (e *Engine) fly(ctx context.Context, f *flight) error {
	e.mu.Lock()
	q, v, askers := f.question, f.view, f.askers
	lane := ordinary
	switch {
	case v.readyFor(q.K):
		lane = light
	case q.Plan == TPUT || q.K > tiers[0] || q.Wait > heavyWait:
		lane = heavy
	}
	if v != nil {
		isThis := func(other *flight) bool { return other == f }
		v.gathering, v.running, v.setOff = slices.DeleteFunc(v.gathering, isThis), append(v.running, f), time.Now()
		defer func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			v.running = slices.DeleteFunc(v.running, isThis)
		}()
	}
	e.mu.Unlock()

	roster, leave, err := e.admit(ctx, lane, q)
	if err != nil {
		return err
	}
	defer leave()
	if q.Plan == TPUT {
		in := newInquiry(q, roster, yardstickBudget)
		in.class, in.explain.Plan, in.explain.SharedBy = link.Exempt, TPUT, askers
		f.inquiry.Store(in)
		return in.run(ctx, topk.NewTPUT(q.K, e.config.Secret, in.branches(), cmp.Or(q.Alpha, e.config.Alpha)), &e.pins)
	}
	in := newInquiry(q, roster, defaultBudget)
	in.explain.SharedBy = askers
	f.inquiry.Store(in)
	_, err = e.adapt(ctx, in, v, topk.Options{Alpha: q.Alpha})
	return err
}

// adapt runs an inquiry by the adaptive plan. It builds on v and teaches it, unless v is nil.
func (e *Engine) adapt(ctx context.Context, in *inquiry, v *view, options topk.Options) (topk.Lesson, error) {
	var branches []topk.Branch
	var from *topk.Memory
	if v == nil {
		branches = in.branches()
	} else {
		e.mu.Lock()
		options.View, from = v.tag, v.memory
		branches, options.Memory = e.recall(v, in)
		e.mu.Unlock()
	}
	options.Budget = in.budget.Seconds()
	q := topk.NewAdaptive(in.k, e.config.Secret, branches, options)
	in.explain.Plan, in.explain.Familiar = Adaptive, q.Familiar()
	if q.Familiar() && in.class == link.Urgent {
		in.cutoffs = cutoffs(branches)
	}
	if err := in.run(ctx, q.Question, &e.pins); err != nil {
		return topk.Lesson{}, err
	}
	if in.waitNeeded = q.Needed(); v == nil {
		return topk.Lesson{}, nil
	}
	lesson := q.Lesson()
	e.mu.Lock()
	defer e.mu.Unlock()
	v.learn(in, from, lesson)
	v.forgetOthers(in)
	if !options.ReportsOnly && (v.recent == nil || v.recent.start.Before(in.start)) {
		v.recent = in
	}
	e.nudge()
	return lesson, nil
}
