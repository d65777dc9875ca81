package coordinator

// The file of standing questions. It is read at the start, and again whenever it has changed.

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/crew"
	"github.com/fernway/treetop/internal/sys/textfile"
)

const (
	// maxStandingQuestions bounds what they cost the links, and maxStandingSeries what they cost Prometheus in one scrape.
	maxStandingQuestions, maxStandingSeries = 32, 15_300
	// maxStandingTraffic bounds the questions about traffic, whose series grow with the roster.
	maxStandingTraffic = 4
	// lookAtFileEvery is the time between two readings of the file. A text takes effect once two have found it, so a half-written one does not.
	lookAtFileEvery = time.Second
	// aboutTraffic starts a question of GET /v1/traffic.
	aboutTraffic = "traffic?"
)

var (
	standingName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)
	// fixedTime matches what is checked only when a question is asked. A time that was valid ages, and must not then stop a restart.
	fixedTime = regexp.MustCompile(`(^|&)(since|until)=[^&]*`)
)

// A standingFile is the questions in force. It is replaced, never changed.
type standingFile struct {
	questions []*standingQuestion
	// failure says why the file's present text is not what is in force, or is nil.
	failure error
}

func (n *Node) standingQuestions() []*standingQuestion { return n.standing.Load().questions }

// loadStanding reads the file for the first time.
func (n *Node) loadStanding() error {
	n.standing.Store(&standingFile{})
	if n.config.StandingFile == "" {
		return nil
	}
	text, err := os.ReadFile(n.config.StandingFile)
	if err != nil {
		return fmt.Errorf("--standing: %w", err)
	}
	questions, err := n.parseStanding(text)
	n.standing.Store(&standingFile{questions: questions})
	return err
}

// parseStanding reads a name and a question from each line. One that is in force already keeps its answer.
func (n *Node) parseStanding(text []byte) (questions []*standingQuestion, _ error) {
	series, traffic, inForce := 0, 0, n.standingQuestions()
	for i, line := range strings.Split(string(textfile.Decode(text)), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		fail := func(format string, args ...any) error {
			return fmt.Errorf("%s, line %d: %s", n.config.StandingFile, i+1, fmt.Sprintf(format, args...))
		}
		if len(fields) != 2 || !standingName.MatchString(fields[0]) {
			return nil, fail("write a name of letters, digits, _ and -, and then a question with no spaces, as in: hot by=requests&last=15m&k=10")
		}
		s := &standingQuestion{name: fields[0], query: fields[1]}
		if slices.ContainsFunc(questions, func(other *standingQuestion) bool { return other.name == s.name }) {
			return nil, fail("the name %s is taken", s.name)
		}
		q, err := n.readStanding(timeless(s.query, time.Duration(window.Step(n.hourSeconds()))*time.Second))
		if err != nil {
			return nil, fail("%v", err)
		}
		s.state.Store(&standingState{})
		s.series = mostSeries(q)
		if at := slices.IndexFunc(inForce, func(old *standingQuestion) bool { return old.name == s.name && old.query == s.query }); at >= 0 {
			s = inForce[at]
		}
		questions, series = append(questions, s), series+s.series
		if q.Kind == question.Traffic {
			traffic++
		}
		if len(questions) > maxStandingQuestions || series > maxStandingSeries {
			return nil, fail("there may be %d questions with %d series in all, and these %d can have %d: ask fewer, or lower k or also",
				maxStandingQuestions, maxStandingSeries, len(questions), series)
		} else if traffic > maxStandingTraffic {
			return nil, fail("there may be %d questions about traffic: one by name serves every region too", maxStandingTraffic)
		}
	}
	return questions, nil
}

// timeless takes out of a query what is valid only at some times. The retention starts at a whole hour or day, so that holds for a long last too.
// A sound compare becomes the shortest, which is step.
func timeless(query string, step time.Duration) string {
	if rest, isTraffic := strings.CutPrefix(query, aboutTraffic); isTraffic {
		return aboutTraffic + timeless(rest, step)
	}
	parameters := strings.Split(fixedTime.ReplaceAllString(query, ""), "&")
	for i, parameter := range parameters {
		name, text, _ := strings.Cut(parameter, "=")
		text, _ = url.QueryUnescape(text) // what is malformed stays, and is refused
		switch length, err := window.ParseLast(text); {
		case err != nil:
		case name == "last":
			parameters[i] = "last=1s"
		case name == "compare" && length%step == 0:
			parameters[i] = fmt.Sprintf("compare=%ds", step/time.Second)
		}
	}
	if given, _ := url.ParseQuery(query); given.Has("compare") && given.Has("since") && !given.Has("last") {
		parameters = append(parameters, "last=1s")
	}
	return strings.Join(parameters, "&")
}

// readStanding reads a ranking, or a question about traffic.
func (n *Node) readStanding(text string) (*question.Request, error) {
	kind := question.Top
	text, isTraffic := strings.CutPrefix(text, aboutTraffic)
	if isTraffic {
		kind = question.Traffic
	}
	q, err := n.questions.Parse(kind, text, standingAsker)
	if err == nil && q.Selection.Space.Personal() {
		err = errors.New("a standing question cannot be about clients or agents: any token could read its answer, and Prometheus would keep it")
	}
	return q, err
}

// askStanding asks the questions of the file, as it changes, until ctx ends. They take turns, spread evenly over the time between askings.
func (n *Node) askStanding(ctx context.Context) {
	if n.config.StandingFile == "" {
		return
	}
	var asking crew.Crew[*standingQuestion]
	defer asking.Wait()
	var seen string
	for {
		questions := n.standingQuestions()
		asking.Keep(ctx, questions, func(ctx context.Context, s *standingQuestion) {
			n.keepAsking(ctx, s, n.config.StandingEvery*time.Duration(slices.Index(questions, s))/time.Duration(len(questions)))
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookAtFileEvery):
			seen = n.reloadStanding(seen)
		}
	}
}

// reloadStanding puts the file in force if it is sound and has the text that was last seen. It returns the present text.
// A file that was refused is tried again each time, since a label that it names may have joined the roster.
func (n *Node) reloadStanding(seen string) string {
	text, err := os.ReadFile(n.config.StandingFile)
	if err == nil && string(text) != seen {
		return string(text)
	}
	old, next := n.standing.Load(), &standingFile{}
	if err == nil {
		next.questions, err = n.parseStanding(text)
	}
	if err != nil {
		next = &standingFile{old.questions, err}
		if old.failure == nil || old.failure.Error() != err.Error() {
			n.log.Error("the file of standing questions cannot be used, so its last good version stays in force", "error", err)
		}
	} else if !slices.Equal(old.questions, next.questions) {
		n.log.Info("the standing questions have changed", "questions", len(next.questions))
	}
	n.standing.Store(next)
	return string(text)
}
