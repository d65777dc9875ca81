package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
)

const (
	// byHistory, in place of a class, has a question classed by what has been answered before.
	byHistory = ""
	// classMaxAge holds the familiar questions that were answered from old snapshots.
	classMaxAge = "within max_age"
)

var errRefused = errors.New("refused (HTTP 429)")

// noRetry turns a refusal into an error that a client does not wait out, so that
// it counts as a refusal and not as a slow answer. Other coordinators are still tried.
type noRetry struct{ *http.Transport }

func newTransport(roots *x509.CertPool) noRetry {
	return noRetry{&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute}}
}

func (t noRetry) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.Transport.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusTooManyRequests {
		return reply, err
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body) // only so that the connection can be used again
	return nil, errRefused
}

// A liveFleet is the testbed of real processes.
type liveFleet struct {
	host *Host
	// clients[i] tries coordinator i first.
	clients  []*client.Client
	underway sync.WaitGroup
}

func (*liveFleet) now() time.Time { return time.Now() }

func (*liveFleet) sleepUntil(ctx context.Context, t time.Time) bool { return sleepUntil(ctx, t) }

func (f *liveFleet) send(ctx context.Context, operator int, q client.Question, limit time.Duration, done func(*client.Answer, error)) {
	f.underway.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		done(f.clients[operator%len(f.clients)].Top(ctx, q))
	})
}

func (f *liveFleet) awaitReplies() { f.underway.Wait() }

func (f *liveFleet) mend(ctx context.Context, next Conditions) error {
	if before, _ := f.host.weather.report(); before != next && f.host.weather.set(Conditions{}) {
		return f.host.fleet.WaitConnected(ctx)
	}
	return nil
}

func (f *liveFleet) inflict(c Conditions) { f.host.weather.set(c) }

// An exchange is one question and what came of it.
type exchange struct {
	class    string
	question client.Question
	// The wait runs from due, however late the question was really sent.
	due, sent, done time.Time
	answer          *client.Answer
	err             error
	// checked is what the oracle needs of an exchange that has an answer. The answer keeps no snapshots of its own.
	checked oracle.Case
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
	err       error
}

// inWindow puts a question in the phase's window.
func (s *session) inWindow(q client.Question) client.Question {
	if s.window == "today" {
		q.Since = s.bench.midnight
	}
	return q
}

// ask returns when the question has its reply.
func (s *session) ask(class string, q client.Question) *exchange {
	e := s.send(0, class, q, s.bench.now())
	s.bench.awaitReplies()
	return e
}

// send does not wait. The exchange is complete once the bench has awaited its replies.
func (s *session) send(operator int, class string, q client.Question, due time.Time) *exchange {
	history := &s.bench.history
	s.mu.Lock()
	sent := s.bench.now()
	if class == byHistory {
		class = history.Class(q, sent)
	}
	if history.Familiar(q, sent) {
		q.MaxAge = s.maxAge
	}
	s.mu.Unlock()

	q.Explain, q.Wait = true, s.wait
	e := &exchange{class: class, question: q, due: due, sent: sent}
	s.bench.send(s.ctx, operator, q, s.limit, func(answer *client.Answer, err error) {
		e.answer, e.err, e.done = answer, err, s.bench.now()
		if s.record(e); err == nil {
			e.checked = s.bench.oracle.Compact(oracle.Case{
				By: q.By, K: q.K, Prefix: q.Prefix, Branches: s.bench.selection.of(q),
				Since: q.Since, Until: q.Until, Fresh: sent.Add(-q.MaxAge), Answer: answer,
			})
			e.answer = e.checked.Answer
		}
	})
	return e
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
		if due := s.start.Add(a.At); s.bench.sleepUntil(s.ctx, due) {
			s.send(a.Operator, byHistory, s.inWindow(a.Question), due)
		}
	}
	s.bench.awaitReplies()
	if s.mix.Questions == 0 {
		s.bench.sleepUntil(s.ctx, s.start.Add(s.mix.Duration))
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
	before, err1 := s.bench.wire(s.ctx)
	e := s.ask(class, q)
	s.bench.sleepUntil(s.ctx, s.bench.now().Add(lastAcks))
	after, err2 := s.bench.wire(s.ctx)
	if s.err = cmp.Or(s.err, err1, err2); s.err == nil {
		e.wire = new(after.since(before))
	}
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
