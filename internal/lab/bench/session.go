package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/workload"
)

const (
	// byHistory, in place of a class, has a question classed by what has been answered before.
	byHistory = ""
	// classMaxAge holds the familiar questions that were answered from old snapshots.
	classMaxAge = "within max_age"
)

// An exchange is one question and what came of it.
type exchange struct {
	class    string
	question client.Question
	asker    operators.Asker
	inRush   bool
	// The wait runs from due, however late the question was really sent.
	due, sent, done time.Time
	answer          *client.Answer
	err             error
	// cases are what the oracle needs of an exchange that has an answer. The answer keeps no snapshots of its own.
	cases []oracle.Case
	// wire is the fleet's traffic during a question that was asked on its own.
	wire *Wire
}

// A session is the asking in one phase.
type session struct {
	*Phase
	ctx   context.Context
	bench *bench
	start time.Time

	// mu also guards the bench's history.
	mu        sync.Mutex
	exchanges []*exchange
}

// inWindow puts a question in the phase's window. A sliding window stays one, and is shortened as the fleet's hour is.
func (s *session) inWindow(q client.Question) client.Question {
	if q.Last > 0 {
		q.Last = time.Duration(q.Last.Hours() * float64(s.bench.Hour)).Round(time.Millisecond)
	} else if s.window == "today" {
		q.Since = s.bench.midnight
	}
	return q
}

// ask returns when the question has its reply.
func (s *session) ask(class string, q client.Question) *exchange {
	e := s.send(operators.Ask{Question: q}, class, s.bench.now())
	s.bench.awaitReplies()
	return e
}

// send does not wait. The exchange is complete once the bench has awaited its replies.
func (s *session) send(a operators.Ask, class string, due time.Time) *exchange {
	history, q := &s.bench.history, a.Question
	s.mu.Lock()
	sent := s.bench.now()
	if class == byHistory && a.Panel {
		class = history.PanelClass(q, sent)
	} else if class == byHistory {
		class = history.Class(q, sent)
	}
	if history.Familiar(q, sent) {
		q.MaxAge = s.maxAge
	}
	s.mu.Unlock()

	q.Explain, q.Wait = true, s.wait
	if s.bench.report.Fleet.Hosts == 0 {
		q.Sources = nil // which the HTTP interface adds, and a simulation has none
	}
	a.Question, a.Operator = q, s.firstServer(a)
	if q.Widen {
		a.Question.Last, a.Question.Since, a.Question.Until = 0, sent.Add(-q.Last), sent
	}
	e := &exchange{class: class, question: q, asker: a.Asker, inRush: a.InRush, due: due, sent: sent}
	s.bench.send(s.ctx, a, s.limit, func(answer *client.Answer, err error) {
		e.answer, e.err, e.done = answer, err, s.bench.now()
		if err == nil {
			e.cases = []oracle.Case{s.bench.oracle.Compact(s.caseOf(e))}
			e.answer = e.cases[0].Answer
		}
		s.record(e)
	})
	return e
}

// firstServer returns the coordinator with which an asker's list begins. Real clients all have the same list.
func (s *session) firstServer(a operators.Ask) int {
	if s.spread {
		return a.Operator
	}
	return 0
}

// sendHistory is send for the history of a key. The point with the most branches missing stands for its answer.
func (s *session) sendHistory(a operators.Ask, due time.Time) {
	o := s.bench.oracle
	shelf := o.Workload.Branches[0].Shelves[0]
	key := string(o.Workload.AppendKey(nil, workload.NewItem(shelf.Pool, (a.HistoryOf-1)%shelf.Len)))
	e := &exchange{class: operators.KeyHistory, question: client.Question{By: "the history of " + key}, inRush: a.InRush, due: due, sent: s.bench.now()}
	q := client.HistoryQuestion{Key: key, Points: operators.HistoryPoints, Wait: s.wait}
	s.bench.sendHistory(s.ctx, s.firstServer(a), q, s.limit, func(history *client.History, err error) {
		e.err, e.done = err, s.bench.now()
		if err == nil {
			e.cases = o.Cases(oracle.History{
				Key: key, Period: s.bench.Hour, Points: q.Points, Branches: s.bench.selection.of(e.question), Sent: e.sent, Answered: e.done, Answer: history,
			})
			worst := slices.MaxFunc(e.cases, func(a, b oracle.Case) int { return len(a.Answer.Missing) - len(b.Answer.Missing) })
			e.answer = &client.Answer{Status: history.Status, Rounds: 1, Missing: worst.Answer.Missing}
		}
		s.record(e)
	})
}

func (s *session) caseOf(e *exchange) oracle.Case {
	q := e.question
	c := oracle.Case{
		By: q.By, K: q.K, Also: q.Also, Selection: oracle.SelectionOf(q), Branches: s.bench.selection.of(q),
		Since: q.Since, Until: q.Until, Fresh: e.sent.Add(-q.MaxAge), Answer: e.answer,
	}
	step := time.Duration(window.Step(int64(s.bench.Hour/time.Second))) * time.Second
	startStep := step
	if hours := operators.StepOf(time.Duration(float64(q.Last)/s.bench.Hour.Hours()).Round(time.Minute)) / time.Hour; hours > 0 {
		startStep = hours * s.bench.Hour
	}
	if q.Widen {
		c.Since, _ = oracle.Widen(e.sent.Add(-q.Last), e.sent, startStep)
		_, c.Until = oracle.Widen(e.sent, e.sent, step)
	} else if q.Last > 0 {
		c.Sliding = &oracle.Sliding{Last: q.Last, Step: startStep, Sent: e.sent, Answered: e.done}
	}
	if len(q.Sources) > 0 {
		c.Sources = map[string][]string{"region": regionsOf(s.bench.selection.sites)}
	}
	return c
}

func (s *session) record(e *exchange) {
	q := e.question
	if e.err == nil && q.MaxAge > 0 && e.answer.AgeSeconds > 0 {
		e.class = classMaxAge
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	// A coordinator is told to learn nothing from a cold question or from another plan's.
	if e.err == nil && !q.Cold && q.Plan == "" {
		s.bench.history.Answered(q, e.done)
	}
	s.exchanges = append(s.exchanges, e)
	if s.bench.recorder != nil {
		s.bench.recorder.note(event{Exchange: e.recorded()})
	}
}

// makeFamiliar asks about a view unless it is familiar. The question counts like any other.
func (s *session) makeFamiliar(q client.Question) {
	if !s.bench.history.Familiar(q, s.bench.now()) {
		s.ask(byHistory, q)
	}
}

// askOnSchedule asks each question when it is due, whether or not earlier ones have been answered.
func (s *session) askOnSchedule() {
	for _, a := range s.bench.team.Schedule(s.mix) {
		due := s.start.Add(a.At)
		if s.stop > 0 && a.At > s.stop || !s.bench.sleepUntil(s.ctx, due) {
			break
		}
		if a.HistoryOf > 0 {
			s.sendHistory(a, due)
		} else {
			a.Question = s.inWindow(a.Question)
			s.send(a, byHistory, due)
		}
	}
	s.bench.awaitReplies()
	if s.mix.Questions == 0 {
		s.bench.sleepUntil(s.ctx, s.start.Add(min(s.mix.Duration, cmp.Or(s.stop, s.mix.Duration))))
	}
}

func (s *session) askNothing() { s.bench.sleepUntil(s.ctx, s.bench.now().Add(s.duration)) }

// askSingly asks each variant of the phase's question in turn, and then all again.
func (s *session) askSingly() {
	type variant struct {
		class    string
		question client.Question
	}
	var variants []variant
	for round := range s.times {
		for _, scope := range s.scopes {
			for _, by := range s.by {
				q := s.inWindow(s.bench.team.View(by, scope))
				q.K = s.k
				class := fmt.Sprintf("%s, %s", by, scope)
				switch s.kind.name {
				case "first":
					q.Cold = true
					variants = append(variants, variant{class: class, question: q})
				case "familiar":
					if round > 0 {
						q = variants[len(variants)-len(s.scopes)*len(s.by)].question
					}
					variants = append(variants, variant{class: class, question: q})
				case "tput":
					for _, alpha := range s.alphas {
						q.Plan = "tput"
						q.Alpha, _ = strconv.ParseFloat(alpha, 64) // checked with the phase
						variants = append(variants, variant{class: class + ", α " + alpha, question: q})
					}
				}
			}
		}
	}
	if s.kind.name == "familiar" {
		for _, v := range variants {
			s.makeFamiliar(v.question)
		}
	}
	for i, v := range variants {
		if (i > 0 || len(s.exchanges) > 0) && !s.bench.sleepUntil(s.ctx, s.bench.now().Add(s.gap)) {
			return
		}
		s.askAlone(v.class, v.question)
	}
}

// lastAcks is how long after an answer the links still carry its acknowledgements.
const lastAcks = 700 * time.Millisecond

// askAlone also counts the bytes that the links carry meanwhile.
func (s *session) askAlone(class string, q client.Question) {
	before := s.bench.wire()
	e := s.ask(class, q)
	s.bench.sleepUntil(s.ctx, s.bench.now().Add(lastAcks))
	e.wire = new(s.bench.wire().since(before))
}

func (s *session) askOnTheHour() {
	today := s.inWindow(s.bench.team.View("bytes_saved", operators.All))
	s.makeFamiliar(today)
	hour := s.bench.Hour
	for i := range s.times {
		struck := nextHour(s.bench.now(), hour)
		if !s.bench.sleepUntil(s.ctx, struck.Add(time.Second/2)) {
			return
		}
		q := today
		q.Since = []time.Time{today.Since, struck.Add(-hour), struck}[i%3]
		s.askAlone([]string{"today", "the last hour", "the new hour"}[i%3], q)
	}
}
