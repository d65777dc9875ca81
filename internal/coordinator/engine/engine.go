// Package engine carries out over a live fleet what package schedule decides. It
// has the clock, the goroutines, the calls and the files, and decides nothing
// but when there is room to word an answer (package replybudget).
package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/sys/machine"
	"github.com/fernway/treetop/internal/transport/link"
)

// The plans that a question can follow.
const (
	Adaptive = "adaptive"
	TPUT     = "tput"
)

const (
	// defaultAlpha is TPUT's pruning parameter, at the value that the baseline was measured with.
	defaultAlpha = 0.5
	hintsEvery   = 5 * time.Second
)

// Config sets up an Engine.
type Config struct {
	Fleet *fleet.Fleet
	// Dir is where the engine may keep what it remembers of branches.
	Dir string
	// Shared is etcd, or nil.
	Shared   SharedStore
	Secret   item.Secret
	Counters []string
	// Hour is the length of the fleet's hour.
	Hour time.Duration
	// Plan and Alpha are for questions that name none. Alpha is used by TPUT only; 0 means 0.5.
	Plan  string
	Alpha float64
	// TPUTWholeLink is as in schedule.Config.
	TPUTWholeLink bool
	// Memory is the most bytes that the coordinator may take; see schedule.MemoryLimit for 0.
	// LimitMemory, if not nil, is told the part of that to which the garbage collector is to keep.
	Memory      int
	LimitMemory func(bytes int)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// An Engine answers questions while it Runs. It is safe for concurrent use.
type Engine struct {
	config  Config
	metrics metrics
	// nudged asks Run to advance the scheduler.
	nudged chan struct{}
	// stopped is closed when Run has returned.
	stopped chan struct{}

	// alarm goes off when the scheduler next wants to advance.
	alarm   *time.Timer
	workers sync.WaitGroup
	// turns has an entry for each urgent plan that is having its turn.
	turns chan struct{}

	// hostMemory is as the engine was made.
	hostMemory int
	limits     limits

	observer observer
	callQueues
	heads         headKeeper
	outlineReader outlineReader
	// outlinesFailed is when that was last logged.
	outlinesFailed time.Time
	replies        *replybudget.Budget
	// syncFile syncs a file in the folder of views. Tests make it slow.
	syncFile func(*os.File) error

	// mu guards the rest. Nothing slow is done under it.
	mu        sync.Mutex
	scheduler *schedule.Scheduler
	wake      time.Time // when alarm is set for
	members   []fleet.Member
	askers    map[*schedule.Question]chan schedule.Answer
	// unsent has the calls of the present advance.
	unsent []*call
	// busy is how long the lock has been held.
	busy time.Duration
	// unwritten has the files that could not be saved since rewritten, when the last such were made due again.
	unwritten map[string]bool
	rewritten time.Time
}

// New returns an Engine. Call Load, then Run.
func New(config Config) (*Engine, error) {
	config.Plan = cmp.Or(config.Plan, Adaptive)
	config.Alpha = cmp.Or(config.Alpha, defaultAlpha)
	if config.Plan != Adaptive && config.Plan != TPUT {
		return nil, fmt.Errorf("the plan must be %s or %s, not %q", Adaptive, TPUT, config.Plan)
	}
	if !(config.Alpha > 0 && config.Alpha <= 1) {
		return nil, fmt.Errorf("alpha must be above 0 and at most 1, not %v", config.Alpha)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{
		config: config, nudged: make(chan struct{}, 1), stopped: make(chan struct{}), alarm: time.NewTimer(0), callQueues: newCallQueues(),
		syncFile: (*os.File).Sync, replies: replybudget.New(), askers: map[*schedule.Question]chan schedule.Answer{},
	}
	e.turns, e.unwritten = make(chan struct{}, cores.Count()), map[string]bool{}
	e.hostMemory = machine.Memory()
	e.heads = headKeeper{turn: make(chan struct{}, 1), patience: diskPatience}
	e.scheduler = schedule.New(schedule.Config{
		Secret: config.Secret, Counters: len(config.Counters), NoUpkeep: config.Plan == TPUT, TPUTWholeLink: config.TPUTWholeLink, Seed: rand.Uint64(),
		Hour: config.Hour, Memory: config.Memory, HostMemory: e.hostMemory, Cores: cores.Count(), Progress: e.progress, Backlog: e.backlog, ReadOutline: e.readOutline,
	})
	e.replies.SetLimit(e.scheduler.ReplyLimit())
	e.metrics = newMetrics(config.Registerer, e.usage, e.Limits)
	if err := os.MkdirAll(e.viewsDir(), 0o700); err != nil {
		return nil, fmt.Errorf("make a folder for saved views: %w", err)
	}
	return e, nil
}

// locked runs f with the scheduler to itself. Times are read under the lock, so they never go back.
func (e *Engine) locked(f func(now time.Time)) {
	e.mu.Lock()
	e.unlockAfter(f)
}

func (e *Engine) unlockAfter(f func(now time.Time)) {
	defer e.mu.Unlock()
	now := time.Now()
	f(now)
	e.busy += time.Since(now)
}

// event is locked for an f that tells the scheduler of something.
func (e *Engine) event(f func(now time.Time)) {
	e.locked(f)
	e.nudge()
}

func (e *Engine) nudge() {
	select {
	case e.nudged <- struct{}{}:
	default:
	}
}

// Run serves questions, and tends and saves views, until ctx ends.
func (e *Engine) Run(ctx context.Context) {
	defer close(e.stopped)
	workers := &e.workers
	defer workers.Wait()
	e.observeAll(time.Now())
	e.serveCalls(ctx)
	workers.Go(func() { every(ctx, observeEvery, e.observeAll) })
	workers.Go(func() {
		every(ctx, saveEvery, e.saveOutlines)
		e.saveOutlines(time.Now())
	})
	workers.Go(func() { every(ctx, limitEvery, func(now time.Time) { e.limits.note(now, e.usage()) }) })
	workers.Go(func() { every(ctx, hintsEvery, e.exchangeHints) })
	workers.Go(func() { every(ctx, repeatVoidEvery, func(time.Time) { e.repeatVoid(ctx) }) })
	workers.Go(func() {
		every(ctx, saveEvery, func(time.Time) {
			e.saveFiles(false)
			_ = e.awaitDisk(ctx) // it has logged any failure
		})
		e.observeChanges() // a poll may just have told of a gap
		e.saveFiles(true)
		// The turn is kept, since nothing may be written once Run has returned.
		e.heads.turn <- struct{}{}
		_ = e.writeHeads(true)
	})
	for {
		select {
		case <-ctx.Done():
			e.locked(func(time.Time) {
				for c := range e.scheduler.OpenCalls {
					carrierOf(c).cancel()
				}
			})
			return
		case <-e.nudged:
		case <-e.alarm.C:
		}
		e.mu.Lock()
		e.wake = time.Time{}
		e.advanceAndUnlock(ctx)
	}
}

func every(ctx context.Context, period time.Duration, f func(now time.Time)) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			f(now)
		}
	}
}

// advance carries out the scheduler's actions. It is called under the lock.
func (e *Engine) advance(ctx context.Context, now time.Time) {
	// Shutting down says nothing about the branches.
	if ctx.Err() != nil {
		return
	}
	if e.tellOfReplies(now) {
		now = time.Now()
	}
	actions := e.scheduler.Advance(now)
	e.metrics.calls.Add(float64(len(actions.Send)))
	for _, c := range actions.Send {
		e.send(c)
	}
	for _, c := range actions.Resume {
		carrierOf(c).ifSent((*fleet.Call).Resume)
	}
	for _, c := range actions.Cancel {
		carrierOf(c).cancel()
	}
	for _, r := range actions.Reject {
		if r.Place < len(e.members) {
			e.members[r.Place].Reject(r.Why)
		}
	}
	for _, task := range actions.Compute {
		e.workers.Go(func() {
			task.RunBy(e.compute)
			if err := task.Err(); err != nil {
				e.config.Logger.Error("a plan has a defect, so its questions have failed", "panic", err)
			}
			e.event(func(now time.Time) { e.scheduler.Computed(now, task) })
		})
	}
	for _, a := range actions.Answers {
		if asker := e.askers[a.Question]; asker != nil {
			asker <- a
		}
	}
	if !actions.Wake.Equal(e.wake) {
		e.wake = actions.Wake
		// In a large fleet some read is always about to leave, and waking for each would cost more than its call.
		e.alarm.Reset(max(time.Until(e.wake), link.GatherFor(len(e.members))/2))
	}
}

// ask waits for a question's outcome.
func (e *Engine) ask(ctx context.Context, q *schedule.Question) (*answer.Outcome, error) {
	e.observeChanges()
	if err := e.checkWhere(q.Where); err != nil && q.Hold == nil {
		return nil, err
	}
	answered := make(chan schedule.Answer, 1)
	e.event(func(now time.Time) {
		e.askers[q] = answered
		e.scheduler.Ask(now, q)
	})
	withdraw := func(now time.Time) {
		delete(e.askers, q)
		e.scheduler.Withdraw(now, q)
	}
	defer e.event(withdraw)
	if q.Hold != nil {
		if waiting, err := e.awaitHold(ctx, q); err != nil {
			return nil, err
		} else if !waiting {
			e.event(withdraw)
			q.Admitted = true
			return e.ask(ctx, q.Anew(time.Now()))
		}
	}
	return e.await(ctx, q, answered)
}

// askAgain is ask for a question whose outcome was dropped. It is too late to refuse it as busy.
func (e *Engine) askAgain(ctx context.Context, q *schedule.Question) (*answer.Outcome, error) {
	e.locked(func(now time.Time) { q = q.Anew(now) })
	q.Admitted, q.Hold = true, nil
	outcome, err := e.ask(ctx, q)
	if errors.Is(err, schedule.ErrBusy) {
		err = replybudget.ErrUnread
	}
	return outcome, err
}

// awaitHold releases a question once its hold ends, and reports whether its place in the queue still serves it.
func (e *Engine) awaitHold(ctx context.Context, q *schedule.Question) (waiting bool, _ error) {
	select {
	case <-q.Hold:
		e.observeChanges()
		e.event(func(time.Time) { waiting = e.scheduler.Release(q) })
		return waiting, e.checkWhere(q.Where)
	case <-ctx.Done():
		return false, ctx.Err()
	case <-e.stopped:
		return false, ErrStopping
	}
}

// await passes on what comes of a question. Only a ranking waits for the disk.
func (e *Engine) await(ctx context.Context, q *schedule.Question, answered <-chan schedule.Answer) (*answer.Outcome, error) {
	select {
	case got := <-answered:
		if q.Key == "" && got.Err == nil {
			got.Err = e.saveHeads(ctx)
		}
		return got.Outcome, got.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-e.stopped:
		return nil, ErrStopping
	}
}

// ErrStopping is the error of a question that was under way when the engine stopped.
var ErrStopping = errors.New("the coordinator is stopping")

// ErrAlsoByTPUT is the error of a question that the yardstick cannot answer.
var ErrAlsoByTPUT = errors.New("the tput plan reads one counter only: leave out also and compare, or ask with plan=adaptive")

// Top answers a question by the named plan, or if that is "" by the engine's own.
func (e *Engine) Top(ctx context.Context, q *schedule.Question, plan string) (*Answer, error) {
	arrived := time.Now()
	q.TPUT = cmp.Or(plan, e.config.Plan) == TPUT
	if q.TPUT {
		q.Alpha = cmp.Or(q.Alpha, e.config.Alpha)
		if q.Also != 0 {
			return nil, ErrAlsoByTPUT
		}
	}
	terms := q.Terms(arrived)
	var outcome *answer.Outcome
	var unsaved error
	var dropped int
	err := replybudget.Persist(ctx, func(ctx context.Context, again bool) error {
		ask := e.ask
		if again {
			ask = e.askAgain
		}
		got, err := ask(ctx, q)
		if err != nil && !errors.Is(err, ErrDisk) {
			return err
		}
		if err := reserveRanking(ctx, q, got); err != nil {
			dropped += len(got.Explanation.Rounds)
			return err
		}
		outcome, unsaved = got, err
		return nil
	})
	var a answer.Ranking
	if err == nil {
		a, err = outcome.Rank(terms, e.config.Counters)
	}
	if err != nil {
		e.metrics.failed(err)
		return nil, err
	}
	wait := time.Since(arrived)
	if a.Explain != nil {
		a.Explain.CoordinatorSeconds = wait.Seconds()
	}
	e.metrics.answered(q.Class(outcome), a.Answer, wait)
	a.Rounds, a.EarlierRounds = a.Rounds+dropped, dropped
	return &Answer{Answer: a.Answer, Roster: outcome.Roster, Parts: outcome.Verdict.Parts(), Unsaved: unsaved, snapshots: a.Snapshots}, nil
}

// Item returns every counter of the question's Key, in one round. The caller has reserved the memory for that.
func (e *Engine) Item(ctx context.Context, q *schedule.Question) (answer.Lookup, error) {
	terms := q.Terms(time.Now())
	outcome, err := e.ask(ctx, q)
	if err != nil {
		return answer.Lookup{}, err
	}
	return outcome.Look(terms, e.config.Secret, e.config.Counters)
}

// Admit is schedule.Scheduler.Admit.
func (e *Engine) Admit(q *schedule.Question) (err error) {
	e.observeChanges()
	e.locked(func(now time.Time) { err = e.scheduler.Admit(now, q) })
	return err
}

// End frees the pins that were set aside for the parts of a request.
func (e *Engine) End(p *schedule.Parts) { e.locked(func(time.Time) { e.scheduler.End(p) }) }

// Outdate keeps all that has been asked of the branches so far from serving a later question.
func (e *Engine) Outdate() { e.locked(func(time.Time) { e.scheduler.Outdate() }) }

// Underway describes the questions that are waiting for their answers.
func (e *Engine) Underway() (underway []client.Progress) {
	e.locked(func(now time.Time) { underway = e.scheduler.Underway(now) })
	return underway
}

func (e *Engine) exchangeHints(time.Time) {
	var theirs []schedule.Hint
	for text := range maps.Values(e.config.Fleet.SharedViews()) {
		var h schedule.Hint
		if json.Unmarshal(text, &h) == nil {
			theirs = append(theirs, h)
		}
	}
	ours := map[string][]byte{}
	e.event(func(now time.Time) {
		for name, h := range e.scheduler.ExchangeHints(now, theirs) {
			ours[name], _ = json.Marshal(h) // it has only numbers, strings and bytes
		}
	})
	if len(ours) > 0 {
		e.config.Fleet.ShareViews(ours)
	}
}
