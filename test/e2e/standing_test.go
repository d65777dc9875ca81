//go:build e2e

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func (r *rig) standing(questions string) func(*coordinator.Config) {
	r.check(os.WriteFile(r.path("standing"), []byte(questions), 0o600))
	return func(c *coordinator.Config) {
		c.StandingFile, c.StandingEvery = r.path("standing"), 200*time.Millisecond
	}
}

// guideExample returns the i-th block of code in a language that the guide to dashboards has.
func guideExample(t *testing.T, language string, i int) string {
	rest := strings.Split(string(must(os.ReadFile("../../docs/guide/dashboards.md"))(t)), "```"+language+"\n")[1+i]
	block, _, _ := strings.Cut(rest, "```")
	return block
}

// startPrometheus runs a real one with the guide's settings, and returns a function that waits for a query to give "label=value …".
func (r *rig) startPrometheus(program, target string) (await func(query, label, want string)) {
	settings := strings.NewReplacer("127.0.0.1:7070", strings.TrimPrefix(target, "http://"), "scrape_interval: 1m", "scrape_interval: 200ms").Replace(guideExample(r.T, "yaml", 0))
	settings += fmt.Sprintf("  - {job_name: treetop-coordinator, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n", strings.TrimPrefix(target, "http://"))
	settings += fmt.Sprintf("global: {evaluation_interval: 200ms}\nrule_files: [%q]\n", must(filepath.Abs("../../deploy/alerts.yml"))(r))
	r.check(os.WriteFile(r.path("prometheus.yml"), []byte(settings), 0o600))
	cmd := exec.CommandContext(r.Context(), program, "--config.file", r.path("prometheus.yml"), "--storage.tsdb.path", r.path("prometheus"), "--web.listen-address", "127.0.0.1:0")
	log := must(cmd.StderrPipe())(r)
	r.check(cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	var listening []string
	for lines := bufio.NewScanner(log); listening == nil; {
		if !lines.Scan() {
			r.Fatal("Prometheus has stopped")
		}
		r.Log(lines.Text())
		listening = regexp.MustCompile(`msg="Listening on".* address=(\S+)`).FindStringSubmatch(lines.Text())
	}
	go io.Copy(io.Discard, log)
	r.prometheus = "http://" + listening[1]

	return func(query, label, want string) {
		r.Helper()
		r.eventually(func() error {
			reply, err := http.Get("http://" + listening[1] + "/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			var body struct {
				Data struct {
					Result []struct {
						Metric map[string]string
						Value  [2]any
					}
				}
			}
			if err := json.NewDecoder(reply.Body).Decode(&body); err != nil || reply.StatusCode != 200 {
				return fmt.Errorf("%s: %s, %v", query, reply.Status, err)
			}
			var series []string
			for _, s := range body.Data.Result {
				series = append(series, fmt.Sprint(s.Metric[label], "=", s.Value[1]))
			}
			slices.Sort(series)
			if got := strings.Join(series, " "); got != want {
				return fmt.Errorf("%s: got %q, want %q", query, got, want)
			}
			return nil
		})
	}
}

func TestPrometheusScrapesStandingQuestions(t *testing.T) {
	program := launchtest.Need(t, "prometheus")
	r := newRig(t, 1, "a1", "b1")
	c := r.coordinator(0, r.standing("# Two keys.\nhot by=requests&also=misses&last=15m&k=2&wait=1m\n\nnowhere where=region=x\n"))
	await := r.startPrometheus(program, c.url)
	a, b := r.branch("a1"), r.branch("b1")
	const odd = `/"b"\n{é}`
	a.post(allCounters + "/a\t8\t0\t2\t0\n" + odd + "\t5\t0\t5\t0\n/c\t1\t0\t0\t0\n")
	b.post(allCounters + "/a\t2\t0\t0\t0\n")

	await(`treetop_standing_lower{question="hot",counter="requests"}`, "key", odd+"=5 /a=10")
	await(`treetop_standing_upper{question="hot",counter="misses"}`, "key", odd+"=5 /a=2")
	await(`treetop_standing_hit_ratio`, "key", odd+"=0 /a=0.8")
	await(`treetop_standing_up`, "question", "hot=1 nowhere=0")
	await(`treetop_standing_exact and treetop_standing_age_seconds > 0`, "question", "hot=1")
	await(guideExample(t, "promql", 1), "key", odd+"=0")
	await(`treetop_standing_window_seconds >= bool 900 and treetop_standing_window_seconds <= 1200`, "question", "hot=1")
	await(`ceil(`+guideExample(t, "promql", 0)+`)`, "key", odd+"=1 /a=1")
	await(`treetop_standing_late_start_branches`, "question", "hot=2")
	for _, page := range []struct {
		node
		path string
	}{{c, "/metrics"}, {c, "/metrics/standing"}, {c, "/metrics/branches"}, {a, "/metrics"}} {
		status, text := page.do("GET", page.path, "")
		if problems := must(promlint.New(strings.NewReader(text)).Lint())(t); status != 200 || len(problems) > 0 {
			t.Errorf("%s gives %d, with %v", page.path, status, problems)
		}
	}

	// The alert goes on while a branch is missing that nothing bounds.
	must(c.api.SetRoster(t.Context(), rosterOf("a1", "b1", "d1"), client.RosterEdit{}))(t)
	await(`(`+guideExample(t, "promql", 1)+`) and on (question) treetop_standing_exact == 0`, "key", odd+"=0")
	must(c.api.SetRoster(t.Context(), rosterOf("a1", "b1"), client.RosterEdit{Remove: true}))(t)
	await(`treetop_standing_exact`, "question", "hot=1")

	// A key that leaves the list takes its series along.
	b.post(allCounters + "/c\t20\t0\t0\t0\n")
	await(`treetop_standing_rank`, "key", "/a=2 /c=1")
	b.send("", 0, "/a", 1)
	await(`treetop_standing_partly_counted_branches`, "counter", "misses=1")
	await(`treetop_standing_hit_ratio`, "key", "")

	// A branch that has never connected leaves every bound open.
	must(c.api.SetRoster(t.Context(), rosterOf("a1", "b1", "c1"), client.RosterEdit{}))(t)
	await(`treetop_standing_exact`, "question", "hot=0")
	await(`treetop_standing_missing_branches`, "question", "hot=1")
	await(`treetop_standing_upper{counter="requests"}`, "key", "/a=+Inf /c=+Inf")
}

func TestAStandingQuestionKeepsItsLastAnswer(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c := r.coordinator(0, r.standing("big where=region=b&k=1&wait=1m"))
	r.branch("a1")
	r.branch("b1").send("", 0, "/a", item.MaxValue)
	var first *client.Answer
	r.eventually(func() (err error) {
		first, err = c.api.StandingAnswer(t.Context(), "big")
		if err == nil && summary(first) != fmt.Sprint("exact /a=", uint64(item.MaxValue)) {
			return fmt.Errorf("got %s", summary(first))
		}
		return err
	})
	c.wantReply("GET", "/v1/standing/small", "", 404, "no standing question")

	must(c.api.SetRoster(t.Context(), rosterOf("a1"), client.RosterEdit{Remove: true}))(t)
	r.eventually(func() error {
		list, err := c.api.StandingQuestions(t.Context())
		if err == nil && (list[0].Error == "" || *list[0].AgeSeconds < 0.5) {
			return fmt.Errorf("got %+v", list)
		}
		return err
	})
	if last := must(c.api.StandingAnswer(t.Context(), "big"))(t); last.AgeSeconds < 0.5 || last.Branches != 1 {
		t.Errorf("the answer is %v s old, over %d branches", last.AgeSeconds, last.Branches)
	}
	c.wantReply("GET", "/metrics/standing", "", 200, `treetop_standing_up{question="big"} 0`)
}

func TestBadStandingQuestionsStopTheStart(t *testing.T) {
	r := newRig(t, 1, "b1")
	var many string
	for i := range 33 {
		many += fmt.Sprintf("q%d k=1\n", i)
	}
	for questions, want := range map[string]string{
		"by=requests":            "line 1: write a name",
		"\nhot by=requests k=10": "line 2: write a name",
		"a k=1\na k=2":           "line 2: the name a is taken",
		"hot by=hits":            "by must be one of",
		"hot k=2000":             "15300 series in all",
		many:                     "line 33: there may be 32 questions",
	} {
		config := r.coordinatorConfig(0)
		r.standing(questions)(&config)
		if _, err := coordinator.Open(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", questions, err, want)
		}
	}
	r.coordinator(0, r.standing(guideExample(t, "text", 0)))
}

func TestAStandingWindowThatHasAgedDoesNotStopARestart(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 2 * day
	since := r.now().Add(-4 * day).UTC().Truncate(day).Format(time.RFC3339)
	c := r.coordinator(0, r.standing("sale k=1&since="+since))
	r.branch("b1")
	r.eventually(func() error {
		list, err := c.api.StandingQuestions(t.Context())
		if err == nil && !strings.Contains(list[0].Error, "keeps nothing before") {
			return fmt.Errorf("got %+v", list)
		}
		return err
	})
}

func TestTheGuidesAddressForGrafana(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c := r.coordinator(0)
	r.branch("b1").send("", 0, "/a", 1)
	c.awaitTop("", "exact /a=1")
	const iso = "2006-01-02T15:04:05.000Z"
	now := r.now().UTC().Add(123 * time.Millisecond)
	for _, span := range []time.Duration{5 * time.Minute, 6 * time.Hour, 7 * day} {
		fill := strings.NewReplacer("${__from:date:iso}", now.Add(-span).Format(iso), "${__to:date:iso}", now.Format(iso))
		_, query, _ := strings.Cut(strings.TrimSpace(fill.Replace(guideExample(t, "url", 0))), "?")
		c.want(query, "exact /a=1")
	}
}
