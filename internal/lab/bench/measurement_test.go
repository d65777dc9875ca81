package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
)

var start = time.Unix(1_800_000_000, 0)

func at(seconds float64) time.Time { return start.Add(time.Duration(seconds * float64(time.Second))) }

func sites(t *testing.T, n int) []launch.Site {
	sites, err := launch.Spec{Branches: n}.Sites()
	if err != nil {
		t.Fatal(err)
	}
	return sites
}

// newMeasurement is 100 s of four branches, the first of them at 128 Kb/s.
func newMeasurement(t *testing.T) *measurement {
	return &measurement{
		sites: sites(t, 4), start: start, end: at(100), verdicts: map[*exchange]oracle.Verdict{},
		first: []Reading{{Now: start, Wire: Wire{Slowest: map[int]Bytes{0: {Up: 500}}}}},
		last:  []Reading{{Now: at(100), Wire: Wire{Slowest: map[int]Bytes{0: {Up: 80_500, Down: 16_000}}}}},
	}
}

// add notes a question that was sent a little after it was due.
func (m *measurement) add(class string, due, wait float64, missing ...string) *exchange {
	a := &client.Answer{Status: client.Exact, Rounds: 1}
	for _, name := range missing {
		a.Status, a.Missing = client.Incomplete, append(a.Missing, client.Missing{Branch: name, Reason: client.Late})
	}
	e := &exchange{class: class, due: at(due), sent: at(due + wait/2), done: at(due + wait), answer: a}
	m.exchanges = append(m.exchanges, e)
	return e
}

func near[T ~float64](got T, want float64) bool { return math.Abs(float64(got)-want) < 1e-6 }

func TestClassesAreKeptApart(t *testing.T) {
	m := newMeasurement(t)
	for i := range 1000 {
		m.add(operators.FamiliarSmall, 1, float64(i+1)/1000)
		if i > 0 {
			m.add(operators.FirstTimeSmall, 2, 3)
		}
	}
	r := m.result(&Phase{})
	if c := r.Classes[0]; !near(c.P50, .5) || c.P99 == nil || !near(*c.P99, .99) || !near(c.Worst, 1) {
		t.Errorf("waits of 1 to 1,000 ms gave %+v", c)
	}
	if c := r.Classes[1]; c.P99 != nil || !near(c.P50, 3) {
		t.Errorf("999 waits of 3 s gave %+v", c)
	}
	if !near(r.Links.MeanUp, .05) || !near(r.Links.MeanDown, .01) {
		t.Errorf("800 and 160 bytes a second on 128 Kb/s gave %+v", r.Links)
	}
}

func TestGivingUpIsNotFast(t *testing.T) {
	m := newMeasurement(t)
	m.last[0].Outages = []Outage{{Branch: 1, From: at(10), To: at(20)}, {Branch: 3, From: at(26), To: at(27)}}
	m.add("all up", 5, 1, "b0002")
	m.add("one down and one left out", 15, 1, "b0001", "b0002")
	m.add("elsewhere", 16, 1, "b0002").question.Where = []string{"region=r02"}
	m.add("reconnecting", 25, 1, "b0001")
	m.add("one down", 26, 1, "b0003")
	m.add("long back", 60, 1, "b0001")
	m.add("failed", 70, 1).err = errors.New("refused")
	m.verdicts[m.add("wrong", 80, 1)] = oracle.Verdict{Faults: []string{"a wrong total"}}

	r := m.result(&Phase{})
	for _, c := range r.Classes {
		if finite := c.Name == "one down" || c.Name == "reconnecting"; finite == (c.Worst == operators.Infinite) {
			t.Errorf("%s: the wait counts as %v", c.Name, c.Worst)
		}
	}
	if down, back := r.Classes[1], r.Classes[3]; !near(down.Healthy, 2./3) || back.Healthy != 1 || back.HealthyAtOnce != .75 {
		t.Errorf("healthy branches included: %v with one down; %v or %v just after", down.Healthy, back.Healthy, back.HealthyAtOnce)
	}
	if !near(r.MeanOut, .11) || r.Wrong != 1 || len(r.Problems) != 1 {
		t.Errorf("%v branches out, %d wrong, problems %q", r.MeanOut, r.Wrong, r.Problems)
	}
	if text, err := json.Marshal(r); err != nil || !strings.Contains(string(text), `"worst":null`) {
		t.Errorf("an infinite wait is not null in JSON: %v", err)
	}
}

func TestAnOverloadIsReportedApart(t *testing.T) {
	m := newMeasurement(t)
	m.add(operators.FamiliarSmall, 5, 1)
	m.add(operators.FirstTimeSmall, 12, .25).err = fmt.Errorf("a server: %w", errRefused)
	m.add(operators.FamiliarSmall, 15, 2)
	m.add(operators.FamiliarSmall, 31, 3)
	m.add(operators.FamiliarSmall, 60, 1)
	r := m.result(mustParse(t, "load,overload=5,overload-at=10s,overload-for=20s")[0])
	var names []string
	for _, c := range r.Classes {
		names = append(names, c.Name)
	}
	if got := strings.Join(names, "; "); got != "familiar, small (before); familiar, small (overload); first-time, small (overload); familiar, small (after)" {
		t.Fatalf("the classes are %s", got)
	}
	if c := r.Classes[2]; c.Refused != 1 || c.Failed != 0 || !near(c.RefusalWorst, .25) || c.Worst != operators.Infinite {
		t.Errorf("a refusal gave %+v", c.Summary)
	}
	if !near(r.Classes[1].UsefulPerSecond, 1./20) || !near(r.All.UsefulPerSecond, .04) || !near(*r.Recovery, 4) {
		t.Errorf("%v useful answers a second in the overload and %v in all; recovery took %v s", r.Classes[1].UsefulPerSecond, r.All.UsefulPerSecond, *r.Recovery)
	}
}

func TestRushesRestartsAndAskersAreReportedApart(t *testing.T) {
	m := newMeasurement(t)
	m.add(operators.FamiliarSmall, 1, 1).inRush = true
	m.add(operators.FamiliarSmall, 11, 1)
	m.add(operators.FirstTimeSmall, 12, 1).asker = operators.LightScript
	heavy := m.add(operators.FirstTimeSmall, 13, 1)
	heavy.asker, heavy.err = operators.HeavyScript, errRefused
	for _, due := range []float64{38, 39.5, 74, 76} {
		m.add(operators.FamiliarSmall, due, 1)
	}
	r := m.result(mustParse(t, "load,overload=5,overload-at=10s,overload-for=20s,kill-coordinator=40s,revive-coordinator=5s")[0])
	for label, want := range map[string]int{InRush: 1, InOverload: 1, InRestart: 2, AfterOverload: 2} {
		if c := r.Class(operators.FamiliarSmall + label); c.Questions != want {
			t.Errorf("%s has %d questions, want %d", c.Name, c.Questions, want)
		}
	}
	if a := r.Askers; a["staff"].Questions != 1 || a["light-script"].Useful != 1 || a["heavy-script"].Refused != 1 {
		t.Errorf("the askers are %+v", a)
	}
}

func TestTheFirstExactAnswerAfterARestart(t *testing.T) {
	m, phase := newMeasurement(t), mustParse(t, "load,kill-coordinator=10s,revive-coordinator=5s")[0]
	m.add(operators.FamiliarSmall, 5, 1)
	m.add(operators.FamiliarSmall, 16, 1).answer.Status = client.Incomplete
	m.add(operators.FamiliarSmall, 17, 1).question.Where = []string{"region=r00"}
	if r := m.result(phase); *r.FirstExact != operators.Infinite {
		t.Errorf("with no exact answer about all branches, the first came after %v s", *r.FirstExact)
	}
	m.add(operators.FamiliarSmall, 18, 9)
	m.add(operators.FamiliarSmall, 20, 2)
	if r := m.result(phase); !near(float64(*r.FirstExact), 7) {
		t.Errorf("the first came after %v s, not 7", *r.FirstExact)
	}
}

func TestTheBusiestLinkNeedNotBeTheSlowest(t *testing.T) {
	sites := []launch.Site{{Shape: netmodel.Shape{Kbps: 8}}, {Shape: netmodel.Shape{Kbps: 80}}}
	carried, start := make([]Bytes, 2), time.Now()
	m := newMeter(sites, []int{0, 1}, func(branch int) Bytes { return carried[branch] })
	for second := range 100 {
		carried[0].Down += 100
		if 30 <= second && second < 40 {
			carried[1].Up += 6000
		}
		m.sample(start.Add(time.Duration(second) * time.Second))
	}
	if all, late := m.peakShare(start), m.peakShare(start.Add(70*time.Second)); !near(all.Share, 0.3) || all.Branch != 1 || !near(late.Share, 0.1) {
		t.Errorf("the peaks are %v, and %v at the end", all, late)
	}
	if slow := m.peakSlowUp(start); slow.Share != 0 {
		t.Errorf("nothing went up the slow link, but its peak is %v", slow)
	}
	carried[0].Up += 5000
	m.sample(start.Add(100 * time.Second))
	if slow := m.peakSlowUp(start); !near(slow.Share, 0.25) || slow.Branch != 0 {
		t.Errorf("the peak up the slow link is %v", slow)
	}
}

func TestARefusalIsNotWaitedOut(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/top" {
			requests.Add(1)
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Transport: newTransport(nil)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Top(t.Context(), client.Question{}); !errors.Is(err, errRefused) || requests.Load() != 1 {
		t.Errorf("%d requests gave %v", requests.Load(), err)
	}
}

func TestPeakIsOverTwentySeconds(t *testing.T) {
	m, now := &meter{}, time.Now()
	var sum Bytes
	for second := range 100 {
		sum.Down += 10
		if 30 <= second && second < 35 {
			sum.Up += 1000
		}
		m.samples = append(m.samples, sample{at: now.Add(time.Duration(second-100) * time.Second), links: []Bytes{{}, sum}})
	}
	if all, late := m.peak(time.Now().Add(-time.Hour)), m.peak(time.Now().Add(-50*time.Second)); all != (Bytes{5000, 200}) || late != (Bytes{0, 200}) {
		t.Errorf("the peaks are %v, and %v in the second half", all, late)
	}
}
