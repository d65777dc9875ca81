package operators

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

var start = time.Unix(1_800_000_000, 0)

func schedule(t *testing.T, seed uint64, m Mix) []Ask {
	t.Helper()
	w, err := workload.New(workload.Spec{Shape: "mixed", Branches: 1, Counters: 1, Rate: 1, Interval: time.Second})
	if err != nil || m.Validate() != nil {
		t.Fatal(err, m.Validate())
	}
	var regions []string
	for i := range workload.Regions {
		regions = append(regions, fmt.Sprintf("r%02d", i))
	}
	return NewTeam(seed, w.Prefixes(), regions).Schedule(m)
}

// classes says what class each question has if every one is answered at once.
func classes(asks []Ask) (list []string) {
	var h History
	for _, a := range asks {
		list = append(list, h.Class(a.Question, start.Add(a.At)))
		h.Answered(a.Question, start.Add(a.At))
	}
	return list
}

func TestTheReferenceMix(t *testing.T) {
	m := Reference
	m.Duration, m.Dashboards, m.Rushes = 5*time.Hour, 0, 0
	asks := schedule(t, 1, m)
	if !reflect.DeepEqual(asks, schedule(t, 1, m)) || reflect.DeepEqual(asks, schedule(t, 2, m)) {
		t.Error("the schedule does not follow from the seed")
	}
	count := map[string]float64{}
	for i, class := range classes(asks) {
		q := asks[i].Question
		count[class]++
		count[fmt.Sprint(strings.Count(q.Prefix, "/")-1, " deep")]++
		if strings.HasPrefix(q.Prefix, "/legal/") {
			count["sparse"]++
		}
		if len(q.Where) > 0 {
			count["filtered"]++
			if count["filtered"] > float64(i+1)/2 {
				t.Fatalf("fewer than half of the first %d questions cover the whole fleet", i+1)
			}
		}
		if i >= incidentQuestions && asks[i].At-asks[i-incidentQuestions].At < incidentSpan {
			count["in an incident"]++
		}
	}
	asked := float64(len(asks))
	for _, figure := range []struct {
		name      string
		got, want float64
	}{
		{"questions", asked, 300 * (40./3 + 40./4)},
		{"the share first-time", (count[FirstTimeSmall] + count[FirstTimeLarge]) / asked, .2},
		{"the share large", (count[FamiliarLarge] + count[FirstTimeLarge]) / asked, .1},
	} {
		if math.Abs(figure.got/figure.want-1) > .1 {
			t.Errorf("%s: %.3g, want %.3g", figure.name, figure.got, figure.want)
		}
	}
	for _, name := range append([]string{"1 deep", "2 deep", "3 deep", "sparse", "filtered", "in an incident"}, FamiliarSmall, FamiliarLarge, FirstTimeSmall, FirstTimeLarge) {
		if count[name] < asked/100 {
			t.Errorf("only %.0f of %.0f questions are %s", count[name], asked, name)
		}
	}
}

func TestRushes(t *testing.T) {
	m := Reference
	m.Duration, m.Dashboards = 5*time.Hour, 0
	asks := schedule(t, 3, m)
	var rushes [][]Ask
	count := map[string]float64{}
	for i, class := range classes(asks) {
		a := asks[i]
		if !a.ofRush {
			continue
		}
		if n := len(rushes); n == 0 || a.At-rushes[n-1][0].At > 15*time.Second {
			rushes = append(rushes, nil)
		}
		rushes[len(rushes)-1] = append(rushes[len(rushes)-1], a)
		count[class]++
	}
	for _, rush := range rushes {
		during := slices.DeleteFunc(slices.Clone(asks), func(a Ask) bool { return a.At < rush[0].At || a.At > rush[len(rush)-1].At })
		if len(rush) != 200 || slices.ContainsFunc(during, func(a Ask) bool { return !a.InRush }) {
			t.Errorf("the rush at %v has %d questions, or one that is not marked", rush[0].At, len(rush))
		}
	}
	asked := 200 * float64(len(rushes))
	first, large := (count[FirstTimeSmall]+count[FirstTimeLarge])/asked, (count[FamiliarLarge]+count[FirstTimeLarge])/asked
	if len(rushes) < 24 || len(rushes) > 36 || math.Abs(first-.25) > .025 || math.Abs(large-.1) > .015 {
		t.Errorf("%d rushes in five hours, with %.3f first-time and %.3f large", len(rushes), first, large)
	}
}

func TestDashboards(t *testing.T) {
	// polls returns the panels of each dashboard, by when they are due.
	polls := func(m Mix) []map[time.Duration][]client.Question {
		all := make([]map[time.Duration][]client.Question, m.Dashboards)
		for i := range all {
			all[i] = map[time.Duration][]client.Question{}
		}
		for _, a := range schedule(t, 4, m) {
			if a.Panel {
				all[a.Operator][a.At] = append(all[a.Operator][a.At], a.Question)
			}
		}
		return all
	}
	m := Reference
	m.Duration, m.Dashboards = 10*time.Minute, 20
	for i, d := range polls(m) {
		for _, panels := range d {
			if len(d) < 5 || len(d) > 60 || len(panels) < 8 || len(panels) > 20 {
				t.Fatalf("dashboard %d sent %d panels, %d times in ten minutes", i, len(panels), len(d))
			}
		}
	}

	m.Dashboards, m.Panels, m.Poll = 4, 16, 30*time.Second
	views := map[string]bool{}
	var asked, sliding, also int
	for _, d := range polls(m) {
		for _, q := range slices.Concat(slices.Collect(maps.Values(d))...) {
			views[ViewName(q)] = true
			asked, sliding, also = asked+1, sliding+min(int(q.Last), 1), also+min(len(q.Also), 1)
		}
	}
	if len(views) != 64 || asked != 64*20 || sliding != asked*3/4 || also < asked/3 || also > asked*2/3 {
		t.Errorf("four dashboards asked %d questions about %d views, %d with last and %d with also", asked, len(views), sliding, also)
	}
}

func TestFamiliarOnlyAndOverload(t *testing.T) {
	m := Reference
	m.Operators, m.First, m.Overload.Rate, m.Dashboards, m.Rushes = 400, 0, 10, 0, 0
	asks := schedule(t, 1, m)
	var before, during, after int
	for i, class := range classes(asks) {
		switch at := asks[i].At; {
		case class == FamiliarSmall || class == FamiliarLarge:
		case at < time.Minute:
			before++
		case at < 2*time.Minute:
			during++
		default:
			after++
		}
	}
	if before < 10 || before > 30 || during < 600 || during > 610 || after > 0 {
		t.Errorf("first-time questions: %d before the overload, %d during it and %d after", before, during, after)
	}

	m.Operators, m.Overload.Rate, m.Questions = 4000, 0, 1234
	if asks := schedule(t, 1, m); len(asks) != 1234 || asks[1233].At > time.Minute {
		t.Errorf("4,000 operators asked %d questions in %v", len(asks), asks[len(asks)-1].At)
	}
}

func TestWhatIsFamiliar(t *testing.T) {
	var h History
	q := client.Question{By: "requests", K: 500, Prefix: "/a/", Where: []string{"region=r1", "region=r2"}}
	if got := h.Class(q, start); got != FirstTimeLarge {
		t.Errorf("with no answer yet, the class is %s", got)
	}
	h.Answered(q, start)
	with := func(change func(*client.Question)) client.Question {
		other := q
		other.Where = slices.Clone(q.Where)
		change(&other)
		return other
	}
	small := with(func(q *client.Question) { q.K = 100 })
	for i, c := range []struct {
		q     client.Question
		after time.Duration
		want  string
	}{
		{q, time.Hour, FamiliarLarge},
		{small, 0, FamiliarSmall},
		{small, time.Hour + 1, FirstTimeSmall},
		{with(func(q *client.Question) { slices.Reverse(q.Where) }), 0, FamiliarLarge},
		{with(func(q *client.Question) { q.K++ }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.By = "bytes_saved" }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.Prefix += "b/" }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.Where = q.Where[:1] }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.Until = start }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.Last = time.Hour }), 0, FirstTimeLarge},
		{with(func(q *client.Question) { q.Also = []string{"misses"} }), 0, FamiliarLarge},
	} {
		if got := h.Class(c.q, start.Add(c.after)); got != c.want {
			t.Errorf("case %d is %s, want %s", i, got, c.want)
		}
	}
	// A small answer does not keep a large question familiar.
	h.Answered(small, start.Add(time.Hour))
	if h.Familiar(q, start.Add(90*time.Minute)) {
		t.Error("k = 500 is familiar 90 minutes after its answer")
	}
}

func TestSummary(t *testing.T) {
	after := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	got := Summarize([]Outcome{
		{Due: start, Done: after(1), Answered: true, Exact: true, Rounds: 1, Rows: 10, Certain: 10},
		{Due: after(5), Done: after(20), Answered: true, Faults: true, Rounds: 2, Rows: 10, Certain: 5},
		{Due: start, Done: after(30), Answered: true, Rounds: 1},
		{Due: start, Done: after(1), Answered: true, Exact: true, Wrong: true, Rounds: 1},
		{Due: start, Done: after(2), Refused: true},
		{Due: start, Done: after(3), Refused: true, Faults: true},
		{Due: start, Done: after(4), Refused: true},
		{Due: start, Done: after(9), Faults: true},
	}, start, after(10))
	want := Summary{
		Questions: 8, Failed: 1, Refused: 3, RefusalP50: 3, RefusalWorst: 4, P50: Infinite, Worst: Infinite,
		P90: Infinite, RoughP99: Infinite, UsefulP99: 15, Useful: 2, WorstUseful: 15, UsefulPerSecond: .1, Exact: .25, Rounds: [4]float64{0, .75, .25}, Certain: .75, Rows: 20,
	}
	if got != want {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestAnalystsChangeNothingThatOperatorsAsk(t *testing.T) {
	m := Reference
	m.Duration, m.Rushes = time.Hour, 0
	without := schedule(t, 5, m)
	m.Analysts = 40
	with := schedule(t, 5, m)
	count := map[string]int{}
	var plain []Ask
	for i, class := range classes(with) {
		switch {
		case with[i].HistoryOf > 0:
			count[KeyHistory]++
		case slices.Index(Classes, class) > slices.Index(Classes, FirstTimePanel):
			count[class]++
		default:
			plain = append(plain, with[i])
		}
	}
	if !reflect.DeepEqual(plain, without) || len(count) != 7 {
		t.Errorf("%d plain questions became %d, and the analysts asked %v", len(without), len(plain), count)
	}
}
