// Package engine runs questions over a live fleet. Package topk decides what to
// ask and what is proven; this package decides whom to ask, how long to wait,
// and what to remember.
package engine

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/item"
)

// The plans that a question can follow.
const (
	Adaptive = "adaptive"
	TPUT     = "tput"
)

// defaultAlpha is TPUT's pruning parameter, at the value that the baseline was measured with.
const defaultAlpha = 0.5

// Config sets up an Engine.
type Config struct {
	Fleet *fleet.Fleet
	// Dir is where the engine may keep what it remembers of branches.
	Dir      string
	Secret   item.Secret
	Counters []string
	// Plan and Alpha are for questions that name none. Alpha is used by TPUT only; 0 means 0.5.
	Plan       string
	Alpha      float64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Question asks for the top K items of a selection, over the branches that match Where.
type Question struct {
	Selection item.Selection
	K         int
	Where     map[string][]string
	// Wait is how long to wait for slow branches and large transfers; 0 leaves that to each link.
	Wait time.Duration
	// MaxAge lets an answer serve whose snapshots were asked for up to that long ago.
	MaxAge time.Duration
	// Plan and Alpha replace those of the Config.
	Plan  string
	Alpha float64
	// Cold neither uses nor changes the memory of earlier questions. Nor does a question with an Alpha.
	Cold    bool
	Explain bool
	// Tag names the question in Underway.
	Tag string
}

// An Engine answers questions. It is safe for concurrent use.
type Engine struct {
	config  Config
	metrics metrics
	gate    gate
	pins    pins

	// nudged and unsaved wake the goroutines that tend and that save views.
	nudged, unsaved chan struct{}

	// mu guards the views and the flights. It is never held across a round.
	mu     sync.Mutex
	views  map[viewKey]*view
	askers map[*asker]bool
}

// An asker is a question that is waiting for its answer.
type asker struct {
	tag     string
	arrived time.Time
	flight  *flight
}

// New returns an Engine that remembers what an earlier one saved in config.Dir.
func New(config Config) (*Engine, error) {
	config.Plan, config.Alpha = cmp.Or(config.Plan, Adaptive), cmp.Or(config.Alpha, defaultAlpha)
	if config.Plan != Adaptive && config.Plan != TPUT {
		return nil, fmt.Errorf("the plan must be %s or %s, not %q", Adaptive, TPUT, config.Plan)
	}
	if !(config.Alpha > 0 && config.Alpha <= 1) {
		return nil, fmt.Errorf("alpha must be above 0 and at most 1, not %v", config.Alpha)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{
		config: config, metrics: newMetrics(config.Registerer), gate: newGate(),
		nudged: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), views: map[viewKey]*view{}, askers: map[*asker]bool{},
	}
	if err := e.loadViews(); err != nil {
		return nil, fmt.Errorf("read saved views: %w", err)
	}
	return e, nil
}

// Top answers a question.
func (e *Engine) Top(ctx context.Context, q Question) (*client.Answer, error) {
	arrived := time.Now()
	roster, err := e.config.Fleet.Select(q.Where)
	if err != nil {
		return nil, err
	}
	q.Plan = cmp.Or(q.Plan, e.config.Plan)
	in, err := e.await(ctx, q, roster.Version, arrived)
	if err != nil {
		e.metrics.failed(err)
		return nil, err
	}
	a := in.answer(q, e.config.Counters[q.Selection.Counter], arrived)
	e.metrics.answered(in.kind(arrived), a, time.Since(arrived))
	return a, nil
}

// await returns a finished inquiry that serves q: a recent one if q allows that, or else a new one.
func (e *Engine) await(ctx context.Context, q Question, rosterVersion int64, arrived time.Time) (*inquiry, error) {
	e.mu.Lock()
	var v *view
	if q.Plan == Adaptive && !q.Cold && q.Alpha == 0 {
		v = e.viewFor(q, arrived)
		if in := v.recent; in != nil && in.serves(q, rosterVersion, arrived) {
			e.mu.Unlock()
			return in, nil
		}
	}
	f := e.join(v, q)
	a := &asker{tag: q.Tag, arrived: arrived, flight: f}
	e.askers[a] = true
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.askers, a)
		if f.askers--; f.askers == 0 {
			f.cancel()
		}
	}()
	select {
	case <-f.done:
		return f.inquiry.Load(), f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// admit selects the branches of q, and then waits for room for that many in a lane.
func (e *Engine) admit(ctx context.Context, l lane, q Question) (roster fleet.Selection, leave func(), err error) {
	if roster, err = e.config.Fleet.Select(q.Where); err != nil {
		return roster, nil, err
	}
	leave, err = e.gate.enter(ctx, l, len(roster.Members), q.K)
	return roster, leave, err
}

// Underway describes the questions that are waiting for their answers.
func (e *Engine) Underway() []client.Progress {
	e.mu.Lock()
	defer e.mu.Unlock()
	underway := []client.Progress{}
	for a := range e.askers {
		var p client.Progress
		if in := a.flight.inquiry.Load(); in != nil {
			p = in.progress()
		}
		p.Tag, p.Seconds = a.tag, time.Since(a.arrived).Seconds()
		underway = append(underway, p)
	}
	return underway
}
