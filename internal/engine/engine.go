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
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
)

// The plans that a question can follow.
const (
	Adaptive = "adaptive"
	TPUT     = "tput"
)

// defaultAlpha is the pruning parameter that TPUT's authors recommend.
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
	// Cold neither uses nor changes the memory of earlier questions.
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

	mu     sync.Mutex
	askers map[*asker]bool
}

// An asker is a question that is waiting for its answer.
type asker struct {
	tag     string
	arrived time.Time
	inquiry *inquiry
}

// New returns an Engine.
func New(config Config) (*Engine, error) {
	config.Plan, config.Alpha = cmp.Or(config.Plan, Adaptive), cmp.Or(config.Alpha, defaultAlpha)
	if config.Plan != Adaptive && config.Plan != TPUT {
		return nil, fmt.Errorf("the plan must be %s or %s, not %q", Adaptive, TPUT, config.Plan)
	}
	if !(config.Alpha > 0 && config.Alpha <= 1) {
		return nil, fmt.Errorf("alpha must be above 0 and at most 1, not %v", config.Alpha)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Engine{config: config, metrics: newMetrics(config.Registerer), gate: newGate(), askers: map[*asker]bool{}}, nil
}

// Run does the work between questions until ctx ends.
func (e *Engine) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Top answers a question.
func (e *Engine) Top(ctx context.Context, q Question) (*client.Answer, error) {
	arrived := time.Now()
	roster, err := e.config.Fleet.Select(q.Where)
	if err != nil {
		return nil, err
	}
	leave, err := e.gate.enter(ctx, heavy, len(roster.Members), q.K)
	if err != nil {
		e.metrics.failed(err)
		return nil, err
	}
	defer leave()
	in := newInquiry(q, roster, yardstickBudget)
	in.class, in.explain.Plan, in.explain.SharedBy = link.Exempt, TPUT, 1
	defer e.enlist(&asker{tag: q.Tag, arrived: arrived, inquiry: in})()
	branches := make([]topk.Branch, len(roster.Members))
	for b, m := range roster.Members {
		branches[b] = topk.Branch{Name: m.Name, Absent: in.absences[b] != nil}
	}
	if err := in.run(ctx, topk.NewTPUT(q.K, e.config.Secret, branches, cmp.Or(q.Alpha, e.config.Alpha)), &e.pins); err != nil {
		e.metrics.failed(err)
		return nil, err
	}
	a := in.answer(q, e.config.Counters[q.Selection.Counter], arrived)
	e.metrics.answered(TPUT, a, time.Since(arrived))
	return a, nil
}

// enlist shows a question in Underway until the returned function is called.
func (e *Engine) enlist(a *asker) (done func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.askers[a] = true
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.askers, a)
	}
}

// Underway describes the questions that are waiting for their answers.
func (e *Engine) Underway() []client.Progress {
	e.mu.Lock()
	defer e.mu.Unlock()
	underway := []client.Progress{}
	for a := range e.askers {
		p := a.inquiry.progress()
		p.Tag, p.Seconds = a.tag, time.Since(a.arrived).Seconds()
		underway = append(underway, p)
	}
	return underway
}
