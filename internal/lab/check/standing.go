package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// standingEvery is how often the coordinators ask their standing questions.
const standingEvery = 2 * time.Second

// A standingQuestion is in every coordinator's settings. It can name only the counters that a fleet starts with.
type standingQuestion struct {
	name, query string
	question    client.Question
}

// The first is the plainest, and has totals past 2^53.
var standingQuestions = []standingQuestion{
	{"plain", "by=bytes_saved&k=10", client.Question{By: "bytes_saved", K: 10}},
	{"hot", "by=requests&k=5&also=bytes_saved&last=2s", client.Question{By: "requests", K: 5, Also: []string{"bytes_saved"}, Last: 2 * time.Second}},
	{"odd", "by=requests&k=20&prefix=/odd/", client.Question{By: "requests", K: 20, Prefix: "/odd/"}},
	{"groups", "by=requests&k=5&depth=2&exclude=/huge/", client.Question{By: "requests", K: 5, Depth: 2, Exclude: []string{"/huge/"}}},
}

// writeStanding writes the file of standing questions, which the caller removes.
func writeStanding() (path string, err error) {
	file, err := os.CreateTemp("", "treetop-standing-")
	if err != nil {
		return "", err
	}
	for _, s := range standingQuestions {
		fmt.Fprintln(file, s.name, s.query)
	}
	return file.Name(), file.Close()
}

func (s standingQuestion) at(coordinator int) *Exchange {
	return &Exchange{Coordinator: coordinator, Standing: s.name, Question: s.question}
}

func (r *checkRun) keepScraping(ctx, questions context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, standingEvery)) {
		r.ask(questions, oneOf(rng, standingQuestions...).at(rng.IntN(len(r.coordinators))))
	}
}

// readStanding reads a standing question's answer, and scrapes its series. Those name no
// snapshots, so they are kept only if the answer is the same before the scrape and after it.
func (r *checkRun) readStanding(ctx context.Context, x *Exchange) (err error) {
	c := r.clientFor(x)
	before, err := c.StandingAnswer(ctx, x.Standing)
	if err != nil {
		return err
	}
	status, page := r.call(ctx, http.MethodGet, r.fleet.CoordinatorURLs[x.Coordinator]+"/metrics/standing", "", "")
	if status != http.StatusOK {
		return fmt.Errorf("the scrape failed with status %d: %s", status, page)
	}
	x.Answer, err = c.StandingAnswer(ctx, x.Standing)
	if err != nil {
		return err
	}
	before.AgeSeconds = x.Answer.AgeSeconds
	if !reflect.DeepEqual(before, x.Answer) {
		return nil
	}
	x.Scraped = map[string]string{}
	for line := range strings.Lines(string(page)) {
		if series, value, found := strings.Cut(line, `question="`+x.Standing+`"} `); found {
			x.Scraped[series] = strings.TrimSpace(value)
		}
	}
	return nil
}
