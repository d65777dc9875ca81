//go:build e2e

package e2e

import (
	"errors"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// An answer that max_age brings back must say how old it is, also if no branch had answered it.
// Otherwise an outage that ended long ago passes for the present state of the fleet.
func TestAKeptAnswerFromAnOutageSaysHowOldItIs(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c, b := r.coordinator(0), r.branch("b1")
	r.branch("a1")
	b.send("p", 1, "/a", 1)
	c.awaitTop("where=region=b", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	question := client.Question{Where: []string{"region=b"}}
	if got := summary(must(c.api.Top(t.Context(), question))(t)); got != "incomplete b1:unreachable" {
		t.Fatalf("during the outage: %s", got)
	}
	answered := time.Now()

	r.branch("b1").send("p", 2, "/a", 1000)
	c.await("b1", client.StateUp)
	time.Sleep(3 * time.Second)
	passed := time.Since(answered).Seconds()
	question.MaxAge = time.Hour
	answer := must(c.api.Top(t.Context(), question))(t)
	if answer.Status != client.Exact && answer.AgeSeconds < passed-0.5 {
		t.Errorf("b1 has long been up, and the answer %q is at least %.1f s old, but its age_seconds is %v", summary(answer), passed, answer.AgeSeconds)
	}
}

// The guide has alerts rely on treetop_standing_age_seconds.
func TestAStandingAnswerFromAnOutageGrowsOlder(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c := r.coordinator(0, r.standing("north where=region=b&max_age=1h"))
	r.branch("a1")
	r.eventually(func() error {
		if status, text := c.do("GET", "/v1/standing/north", ""); status != 200 {
			return errors.New(text)
		}
		return nil
	})
	answered := time.Now()

	r.branch("b1").send("p", 1, "/a", 1000)
	c.await("b1", client.StateUp)
	time.Sleep(5 * time.Second)
	passed := time.Since(answered).Seconds()
	_, page := c.do("GET", "/metrics/standing", "")
	series := func(name string) float64 {
		found := regexp.MustCompile(`(?m)^treetop_standing_` + name + `\{question="north"\} (\S+)$`).FindStringSubmatch(page)
		if found == nil {
			t.Fatalf("there is no %s in\n%s", name, page)
		}
		return must(strconv.ParseFloat(found[1], 64))(t)
	}
	if series("missing_branches") > 0 && series("age_seconds") < passed-0.5 {
		t.Errorf("b1 has long been up, yet the series have it missing with up=%v and age_seconds=%.2f; that answer is at least %.1f s old",
			series("up"), series("age_seconds"), passed)
	}
}
