package coordinator

// Standing questions. The coordinator asks each of them on a timer and keeps the newest answer.
// Reading one asks no branch, so neither a slow fleet nor any number of scrapers can affect the other.

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/engine"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/textfile"
	"github.com/fernway/treetop/internal/window"
)

const (
	// DefaultStandingEvery is the time between two askings of a standing question.
	DefaultStandingEvery = time.Minute
	// After a change of the rules, an asking that fails or misses more branches than before is repeated after firstRetry, and then ever less often.
	firstRetry = 2 * time.Second
	// maxStandingQuestions bounds what they cost the links, and maxStandingSeries what they cost Prometheus in one scrape.
	maxStandingQuestions, maxStandingSeries = 32, 15_000
	// standingAsker is whom they count against, among the tokens and addresses of other askers.
	standingAsker = "standing questions"
)

var (
	standingName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)
	// fixedTime matches what is checked only when a question is asked. A time that was valid ages, and must not then stop a restart.
	fixedTime = regexp.MustCompile(`(^|&)(since|until)=[^&]*`)
)

type standingQuestion struct {
	name, query string
	// series is the most that it adds to a scrape.
	series int
	state  atomic.Pointer[standingState]
}

// A standingState is a standing question's newest answer, and the error of its last asking if that failed. It is
// replaced, never changed.
type standingState struct {
	// answer is the newest, or nil. Its snapshots were asked for at the uptime asked, when the fleet's time was clock.
	answer *engine.Answer
	asked  time.Duration
	clock  time.Time
	// rules were in force when it was asked for.
	rules roster.Rules
	// failure says why the last asking gave no answer, or is nil.
	failure error
}

// readStandingFile reads one question from each line: a name, and a query string of GET /v1/top.
func (n *Node) readStandingFile() (questions []*standingQuestion, _ error) {
	path := n.config.StandingFile
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--standing: %w", err)
	}
	series := 0
	for i, line := range strings.Split(string(textfile.Decode(text)), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		fail := func(format string, args ...any) error {
			return fmt.Errorf("%s, line %d: %s", path, i+1, fmt.Sprintf(format, args...))
		}
		if len(fields) != 2 || !standingName.MatchString(fields[0]) {
			return nil, fail("write a name of letters, digits, _ and -, and then a question with no spaces, as in: hot by=requests&last=15m&k=10")
		}
		s := &standingQuestion{name: fields[0], query: fields[1]}
		if slices.ContainsFunc(questions, func(other *standingQuestion) bool { return other.name == s.name }) {
			return nil, fail("the name %s is taken", s.name)
		}
		q, err := n.readStanding(timeless(s.query))
		if err != nil {
			return nil, fail("%v", err)
		}
		s.state.Store(&standingState{})
		s.series = mostSeries(q)
		questions, series = append(questions, s), series+s.series
		if len(questions) > maxStandingQuestions || series > maxStandingSeries {
			return nil, fail("there may be %d questions with %d series in all, and these %d can have %d: ask fewer, or lower k or also",
				maxStandingQuestions, maxStandingSeries, len(questions), series)
		}
	}
	return questions, nil
}

// timeless takes out of a query what is valid only at some times. The retention starts at a whole hour or day, so that holds for a long last too.
func timeless(query string) string {
	parameters := strings.Split(fixedTime.ReplaceAllString(query, ""), "&")
	for i, parameter := range parameters {
		text, isLast := strings.CutPrefix(parameter, "last=")
		if _, err := window.ParseLast(text); isLast && err == nil {
			parameters[i] = "last=1s"
		}
	}
	return strings.Join(parameters, "&")
}

// readStanding returns the question as of now, since its window may slide.
func (n *Node) readStanding(query string) (*question, error) {
	q, err := n.readTop(httpapi.ParseQuery(&http.Request{URL: &url.URL{RawQuery: query}}))
	q.Asker = standingAsker
	return q, err
}

// askStanding asks the standing questions until ctx ends. They take turns, spread evenly over the time between askings.
func (n *Node) askStanding(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	every := n.config.StandingEvery
	for i, s := range n.standing {
		asking.Go(func() {
			// All are asked at once the first time. Each then comes early by its own amount, so no answer grows older than every.
			next := time.Now().Add(-every * time.Duration(i) / time.Duration(len(n.standing)))
			// pause is that before a retry, or 0. usual is how many branches were missing before the rules changed.
			var pause time.Duration
			var usual int
			for ctx.Err() == nil {
				rules, due := n.rules(), !time.Now().Before(next)
				n.refresh(ctx, s, rules)
				if due {
					next = next.Add(every * (1 + max(0, time.Since(next))/every))
				}
				// A rotation drops every branch for a moment, so what is asked just then must not stand for a whole turn.
				until, state := next, s.state.Load()
				switch {
				case pause > 0 && pause < every && (state.failure != nil || len(state.answer.Missing) > usual):
					until = time.Now().Add(min(pause, time.Until(next)))
					pause *= 2
				case state.failure == nil:
					pause, usual = 0, len(state.answer.Missing)
				}
				// Under new rules the question is asked out of turn.
				for waiting := true; waiting; waiting = ctx.Err() == nil && time.Now().Before(until) && n.rules() == rules {
					select {
					case <-ctx.Done():
					case <-time.After(min(time.Until(until), time.Second)):
					}
				}
				if n.rules() != rules {
					pause = firstRetry
				}
			}
		})
	}
}

// refresh asks a standing question once. If that fails, the last answer stays and grows older.
func (n *Node) refresh(ctx context.Context, s *standingQuestion, rules roster.Rules) {
	old, asked, clock := s.state.Load(), n.config.Uptime().Elapsed, n.config.Now()
	q, err := n.readStanding(s.query)
	var answer *engine.Answer
	if err == nil {
		answer, err = n.top(ctx, q)
	}
	if err == nil {
		age := seconds(answer.AgeSeconds)
		s.state.Store(&standingState{answer: answer, asked: asked - age, clock: clock.Add(-age), rules: rules})
		return
	}
	if old.failure == nil && ctx.Err() == nil {
		n.log.Warn("a standing question has no new answer", "question", s.name, "error", err)
	}
	s.state.Store(&standingState{answer: old.answer, asked: old.asked, clock: old.clock, rules: old.rules, failure: err})
}

// stateOf returns a question's state, without an answer that is from before a revocation or a rotation, and so may have a thief's counts.
// While the coordinator would not hear of one, the answer is unverified.
func (n *Node) stateOf(s *standingQuestion) *standingState {
	state := s.state.Load()
	if !state.rules.TrustAlike(n.rules()) {
		return &standingState{failure: state.failure}
	}
	if doubt := n.ledger.Unverified(); doubt != nil && state.answer != nil {
		state = new(*state)
		state.answer = new(*state.answer)
		state.answer.Answer = new(*state.answer.Answer)
		markUnverified(state.answer.Answer, doubt)
	}
	return state
}

// ageSeconds goes by the uptime, which runs on while the host is suspended.
func (n *Node) ageSeconds(s *standingState) float64 {
	return (n.config.Uptime().Elapsed - s.asked).Seconds()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (n *Node) serveStandingQuestions(w http.ResponseWriter, _ *http.Request) error {
	list := []client.StandingQuestion{}
	for _, s := range n.standing {
		state, entry := n.stateOf(s), client.StandingQuestion{Name: s.name, Query: s.query}
		if state.answer != nil {
			entry.Status, entry.AgeSeconds = state.answer.Status, new(n.ageSeconds(state))
		}
		if state.failure != nil {
			entry.Error = state.failure.Error()
		}
		list = append(list, entry)
	}
	return httpapi.WriteJSON(w, map[string]any{"questions": list})
}

func (n *Node) serveStandingAnswer(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	i := slices.IndexFunc(n.standing, func(s *standingQuestion) bool { return s.name == name })
	if i < 0 {
		return httpapi.Problemf(http.StatusNotFound, "this coordinator has no standing question %q: add it to the file that --standing names", name)
	}
	doubt, err := n.confirm(r.Context())
	if err != nil {
		return err
	}
	state := n.stateOf(n.standing[i])
	switch {
	case state.answer == nil && state.failure != nil:
		return httpapi.Laterf(http.StatusServiceUnavailable, "%s has no answer yet: %v", name, state.failure)
	case state.answer == nil:
		return httpapi.Laterf(http.StatusServiceUnavailable, "%s has no answer yet: ask again in a moment", name)
	}
	if err := state.answer.Reserve(r.Context()); err != nil {
		return err
	}
	aged := *state.answer
	aged.Answer = new(*state.answer.Answer)
	aged.AgeSeconds = n.ageSeconds(state)
	markUnverified(aged.Answer, doubt)
	return httpapi.AppendJSON(w, aged.AppendJSON)
}
