package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
)

// The classes of question that operators ask.
const (
	classFamiliar  = "familiar"
	classFirstTime = "first-time"
	classMaxAge    = "within max_age"
	// A warm-up is the question that makes a view familiar.
	classWarmUp = "warm-up"
)

// An exchange is one question and what came of it.
type exchange struct {
	class    string
	question client.Question
	// The wait runs from due, however late the question was really sent.
	due, sent, done time.Time
	answer          *client.Answer
	err             error
	// wire is the fleet's traffic during a question that was asked on its own.
	wire *Wire
}

// A session is the asking in one phase.
type session struct {
	*Phase
	ctx   context.Context
	bench *bench

	mu        sync.Mutex
	exchanges []*exchange
	err       error
}

// inWindow puts a question in the phase's window.
func (s *session) inWindow(q client.Question) client.Question {
	if s.window == "today" {
		q.Since = s.bench.midnight
	}
	return q
}

func (s *session) ask(operator int, class string, q client.Question, due time.Time) *exchange {
	q.Explain, q.Wait = true, s.wait
	e := &exchange{class: class, question: q, due: due, sent: time.Now()}
	ctx, cancel := context.WithTimeout(s.ctx, s.limit)
	defer cancel()
	e.answer, e.err = s.bench.clients[operator%len(s.bench.clients)].Top(ctx, q)
	e.done = time.Now()
	if e.err == nil && e.answer.AgeSeconds > 0 && class == classFamiliar {
		e.class = classMaxAge
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.exchanges = append(s.exchanges, e)
	return e
}

// rewarmAfter is well within the hour for which a view stays familiar.
const rewarmAfter = 30 * time.Minute

// warm makes views familiar by asking about them, two at a time. It reports whether any was not yet.
func (s *session) warm(views ...client.Question) (asked bool) {
	var group errgroup.Group
	group.SetLimit(2)
	for i, q := range views {
		name := fmt.Sprint(viewName(q), q.K)
		if time.Since(s.bench.warmed[name]) < rewarmAfter {
			continue
		}
		s.bench.warmed[name], asked = time.Now(), true
		group.Go(func() error {
			s.ask(i, classWarmUp, q, time.Now())
			return nil
		})
	}
	_ = group.Wait() // a question that fails is reported as such
	return asked
}

// An appointment is a question on a schedule.
type appointment struct {
	at       time.Duration
	operator int
	class    string
	question client.Question
}

// keep asks each question when it is due, whether or not earlier ones have been answered.
func (s *session) keep(schedule []appointment) {
	slices.SortFunc(schedule, func(a, b appointment) int { return cmp.Compare(a.at, b.at) })
	var underway sync.WaitGroup
	start := time.Now()
	for _, a := range schedule {
		if due := start.Add(a.at); sleepUntil(s.ctx, due) {
			underway.Go(func() { s.ask(a.operator, a.class, s.inWindow(a.question), due) })
		}
	}
	underway.Wait()
}

// schedule draws the load of a phase: every operator asks every 1 to 5 minutes.
func (p *Phase) schedule(r *repertoire) []appointment {
	gap := func() time.Duration {
		return time.Duration((1 + 4*r.random.Float64()) * float64(time.Minute) / p.speed)
	}
	// Operators have been at it for a while, so that the rate is steady from the start.
	next := make([]time.Duration, p.operators)
	for i := range next {
		for next[i] = -time.Duration(float64(time.Hour) / p.speed); next[i] < 0; {
			next[i] += gap()
		}
	}
	var schedule []appointment
	for {
		a := appointment{at: slices.Min(next), class: classFamiliar}
		if p.questions > 0 && len(schedule) == p.questions || p.questions == 0 && a.at > p.duration {
			return schedule
		}
		a.operator = slices.Index(next, a.at)
		next[a.operator] += gap()
		if r.random.Float64() < p.first {
			a.class, a.question = classFirstTime, r.nextFirstTime()
		} else {
			a.question = r.nextFamiliar()
			a.question.MaxAge = p.maxAge
		}
		schedule = append(schedule, a)
	}
}

func (s *session) askOnSchedule() {
	end := time.Now().Add(s.duration)
	s.keep(s.schedule(s.bench.repertoire))
	if s.questions == 0 {
		sleepUntil(s.ctx, end)
	}
}

func (s *session) askInBursts() {
	r := s.bench.repertoire
	var schedule []appointment
	for burst := range s.times {
		for operator := range s.questions {
			at := time.Duration(burst)*(s.within+s.gap) + time.Duration(r.random.Float64()*float64(s.within))
			schedule = append(schedule, appointment{at, operator, classFamiliar, r.nextFamiliar()})
		}
	}
	s.keep(schedule)
}

func (s *session) askNothing() { sleepUntil(s.ctx, time.Now().Add(s.duration)) }

// askSingly asks each variant of the phase's question in turn, and then all again.
func (s *session) askSingly() {
	var variants []appointment
	for round := range s.times {
		for _, scope := range s.scopes {
			for _, by := range s.by {
				q := s.inWindow(s.bench.repertoire.view(by, scope, 5))
				q.K = s.k
				class := fmt.Sprintf("%s, %s", by, scope)
				switch s.kind.name {
				case "first":
					q.Cold = true
					variants = append(variants, appointment{class: class, question: q})
				case "familiar":
					if round > 0 {
						q = variants[len(variants)-len(s.scopes)*len(s.by)].question
					}
					variants = append(variants, appointment{class: class, question: q})
				case "tput":
					for _, alpha := range s.alphas {
						q.Plan = "tput"
						q.Alpha, _ = strconv.ParseFloat(alpha, 64) // checked with the phase
						variants = append(variants, appointment{class: class + ", α " + alpha, question: q})
					}
				}
			}
		}
	}
	if s.kind.name == "familiar" {
		for _, v := range variants {
			s.warm(v.question)
		}
	}
	for i, v := range variants {
		if (i > 0 || len(s.exchanges) > 0) && !sleepUntil(s.ctx, time.Now().Add(s.gap)) {
			return
		}
		s.askAlone(v.class, v.question)
	}
}

// lastAcks is how long after an answer the links still carry its acknowledgements.
const lastAcks = 700 * time.Millisecond

// askAlone also counts the bytes that the links carry meanwhile.
func (s *session) askAlone(class string, q client.Question) {
	before, err1 := s.bench.wire(s.ctx)
	e := s.ask(0, class, q, time.Now())
	sleepUntil(s.ctx, time.Now().Add(lastAcks))
	after, err2 := s.bench.wire(s.ctx)
	if s.err = cmp.Or(s.err, err1, err2); s.err == nil {
		e.wire = new(after.since(before))
	}
}

func (s *session) askOnTheHour() {
	today := s.inWindow(s.bench.repertoire.familiar[0])
	s.warm(today)
	hour := s.bench.host.setup.Hour
	for i := range s.times {
		struck := nextHour(time.Now(), hour)
		if !sleepUntil(s.ctx, struck.Add(time.Second/2)) {
			return
		}
		q := today
		q.Since = []time.Time{today.Since, struck.Add(-hour), struck}[i%3]
		s.askAlone([]string{"today", "the last hour", "the new hour"}[i%3], q)
	}
}
