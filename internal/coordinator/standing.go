package coordinator

// Standing questions. The coordinator asks each of them on a timer and keeps the newest answer.
// Reading one asks no branch, so neither a slow fleet nor any number of scrapers can affect the other.

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// DefaultStandingEvery is the time between two askings of a standing question.
	DefaultStandingEvery = time.Minute
	// After a change of the rules, an asking that fails or misses more branches than before is repeated after firstRetry, and then ever less often.
	firstRetry = 2 * time.Second
	// A change of the rules is noticed within rulesEvery.
	rulesEvery = time.Second
	// renewalPatience outlasts two askings of 70 s: one that is under way, and the next.
	renewalPatience = 150 * time.Second
	// standingAsker is whom they count against, among the tokens and addresses of other askers.
	standingAsker = "standing questions"
)

type standingQuestion struct {
	name, query string
	// series is the most that it adds to a scrape of /metrics/standing.
	series int
	state  atomic.Pointer[standingState]
}

// A standingState is a standing question's newest answer, and the error of its last asking if that failed. It is
// replaced, never changed.
type standingState struct {
	// answer is the newest, or nil. Its snapshots were asked for at the uptime asked.
	answer *engine.Answer
	// traffic takes its place if the question is about that.
	traffic *client.Traffic
	asked   time.Duration
	// took is how long it took to get.
	took time.Duration
	// answeredBy is the URL of the coordinator that gave it, if that is another.
	answeredBy string
	// rules were in force when it was asked for, and tried when the last asking began.
	rules, tried standingRules
	// failure says why the last asking gave no answer, or is nil.
	failure error
}

// standingRules are what a kept answer rests on, beside its snapshots.
type standingRules struct {
	roster.Rules
	// accepted grows whenever a loss is accepted.
	accepted uint64
}

func (n *Node) standingRules() standingRules {
	rules := standingRules{Rules: n.questions.Rules()}
	for _, generation := range n.ledger.Voided() {
		rules.accepted += generation
	}
	return rules
}

// holdUnder reports whether an answer that was asked for under r may be given now. One from before a revocation
// or a rotation may have a thief's counts, and one from before an accepted loss counts that are gone.
func (r standingRules) holdUnder(now standingRules) bool {
	return r.TrustAlike(now.Rules) && r.accepted == now.accepted
}

func (s *standingState) missing() int {
	if s.traffic != nil {
		return len(s.traffic.Missing)
	}
	return len(s.answer.Missing)
}

// keepAsking asks a standing question until ctx ends: at once, and then early by lead, so that questions take turns and no answer grows older than it should.
func (n *Node) keepAsking(ctx context.Context, s *standingQuestion, lead time.Duration) {
	every, next := n.config.StandingEvery, time.Now().Add(-lead)
	// pause is that before a retry, or 0. usual is how many branches were missing before the rules changed.
	var pause time.Duration
	var usual int
	for ctx.Err() == nil {
		rules, due := n.standingRules(), !time.Now().Before(next)
		if !n.refresh(ctx, s, rules) {
			pause = firstRetry
			continue
		}
		if due {
			next = next.Add(every * (1 + max(0, time.Since(next))/every))
		}
		// A rotation drops every branch for a moment, so what is asked just then must not stand for a whole turn.
		until, state := next, s.state.Load()
		switch {
		case pause > 0 && pause < every && (state.failure != nil || state.missing() > usual):
			until = time.Now().Add(min(pause, time.Until(next)))
			pause *= 2
		case state.failure == nil:
			pause, usual = 0, state.missing()
		}
		// Under new rules the question is asked out of turn.
		for waiting := true; waiting; waiting = ctx.Err() == nil && time.Now().Before(until) && n.standingRules() == rules {
			select {
			case <-ctx.Done():
			case <-time.After(min(time.Until(until), rulesEvery)):
			}
		}
		if n.standingRules() != rules {
			pause = firstRetry
		}
	}
}

// refresh asks a standing question once. If that fails, the last answer stays and grows older.
// It reports false if the rules have changed so that the question must be asked again at once.
func (n *Node) refresh(ctx context.Context, s *standingQuestion, rules standingRules) bool {
	old := s.state.Load()
	asking, stop := rules.whileTheyHold(ctx, n.standingRules)
	defer stop()
	state, err := n.askOnce(asking, s.query)
	if !rules.holdUnder(n.standingRules()) {
		return false
	}
	if err == nil {
		if state.answer != nil {
			state.asked -= seconds(state.answer.AgeSeconds)
		}
		state.rules = rules
	} else {
		if old.failure == nil && ctx.Err() == nil {
			n.log.Warn("a standing question has no new answer", "question", s.name, "error", err)
		}
		state = new(*old)
	}
	state.tried, state.failure = rules, err
	s.state.Store(state)
	return true
}

// whileTheyHold ends an asking whose answer could no longer be given, since readers are waiting for the next.
func (r standingRules) whileTheyHold(ctx context.Context, now func() standingRules) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && r.holdUnder(now()) {
			select {
			case <-ctx.Done():
			case <-time.After(rulesEvery):
			}
		}
	}()
	return ctx, cancel
}

// askOnce returns a new state with only an answer. It reads the question as of now, since its window may slide.
func (n *Node) askOnce(ctx context.Context, query string) (*standingState, error) {
	// The answer is as old as its window, however often the question then starts again.
	began, asked := time.Now(), n.config.Uptime().Elapsed
	q, err := n.readStanding(query)
	if err != nil {
		return nil, err
	}
	reply, err := n.questions.Ask(ctx, q, question.EveryRight)
	if err != nil {
		return nil, err
	}
	return &standingState{answer: reply.Top, traffic: reply.Traffic, asked: asked, took: time.Since(began), answeredBy: reply.AnsweredBy}, nil
}

// stateOf returns a question's state, without an answer that the present rules have withdrawn.
// While the coordinator would not hear of one, the answer is unverified.
func (n *Node) stateOf(s *standingQuestion) *standingState {
	state := *s.state.Load()
	if !state.rules.holdUnder(n.standingRules()) {
		return &standingState{failure: state.failure}
	}
	reply := state.reply().WithDoubt(n.ledger.Unverified())
	state.answer, state.traffic = reply.Top, reply.Traffic
	return &state
}

func (s *standingState) reply() *question.Reply {
	return &question.Reply{Top: s.answer, Traffic: s.traffic, AnsweredBy: s.answeredBy}
}

// awaitRenewal waits, if the answer has been withdrawn, until an asking under the present rules has ended.
func (s *standingQuestion) awaitRenewal(ctx context.Context, now func() standingRules) {
	ctx, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	for state := s.state.Load(); state.hasAnswer() && !state.tried.holdUnder(now()) && ctx.Err() == nil; state = s.state.Load() {
		select {
		case <-ctx.Done():
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (s *standingState) hasAnswer() bool { return s.answer != nil || s.traffic != nil }

// ageSeconds goes by the uptime, which runs on while the host is suspended.
func (n *Node) ageSeconds(s *standingState) float64 {
	return (n.config.Uptime().Elapsed - s.asked).Seconds()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (n *Node) serveStandingQuestions(w http.ResponseWriter, _ *http.Request) error {
	list := []client.StandingQuestion{}
	for _, s := range n.standingQuestions() {
		state, entry := n.stateOf(s), client.StandingQuestion{Name: s.name, Query: s.query}
		if state.answer != nil {
			entry.Status, entry.AgeSeconds = state.answer.Status, new(n.ageSeconds(state))
		} else if state.traffic != nil {
			entry.Status, entry.AgeSeconds = state.traffic.Status, new(n.ageSeconds(state))
		}
		if state.failure != nil {
			entry.Error = state.failure.Error()
		}
		list = append(list, entry)
	}
	return httpapi.WriteJSON(w, map[string]any{"questions": list})
}

func (n *Node) serveStandingAnswer(w http.ResponseWriter, r *http.Request) error {
	name, questions := r.PathValue("name"), n.standingQuestions()
	i := slices.IndexFunc(questions, func(s *standingQuestion) bool { return s.name == name })
	if i < 0 {
		return httpapi.Problemf(http.StatusNotFound, "this coordinator has no standing question %q: add it to the file that --standing names", name)
	}
	doubt, err := n.questions.Confirm(r.Context())
	if err != nil {
		return err
	}
	questions[i].awaitRenewal(r.Context(), n.standingRules)
	state := n.stateOf(questions[i])
	reply := state.reply()
	switch {
	case state.traffic != nil:
		reply.Traffic = new(*state.traffic)
		err = engine.ReserveListing(r.Context(), n.ledger.Roster())
		reply.Traffic.AgeSeconds = n.ageSeconds(state)
	case state.answer != nil:
		reply.Top = new(*state.answer)
		reply.Top.Answer, err = new(*state.answer.Answer), state.answer.Reserve(r.Context())
		reply.Top.AgeSeconds = n.ageSeconds(state)
	case state.failure != nil:
		err = httpapi.Laterf(http.StatusServiceUnavailable, "%s has no answer yet: %v", name, state.failure)
	default:
		err = httpapi.Laterf(http.StatusServiceUnavailable, "%s has no answer yet: ask again in a moment", name)
	}
	if err != nil {
		return err
	}
	return reply.WithDoubt(doubt).Write(r.Context(), w)
}
