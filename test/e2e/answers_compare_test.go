//go:build e2e

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

func befores(a *client.Answer) string {
	var all []string
	for _, it := range a.Items {
		if it.Before.Upper == nil {
			all = append(all, fmt.Sprint(it.Key, "≥", it.Before.Lower))
		} else {
			all = append(all, fmt.Sprint(it.Key, "=", *it.Before.Upper))
		}
	}
	return strings.Join(all, " ")
}

func TestComparingWithYesterday(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(-1)
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	post := func(n node, lines string) {
		n.post("key\tbytes_saved\n" + strings.NewReplacer("=", "\t", " ", "\n").Replace(lines))
	}
	post(a, "/older=9")
	post(b, "/older=9")
	r.setHour(0)
	post(a, "/steady=500 /moved=300 /gone=70")
	post(b, "/steady=500 /fw?1=1")
	r.setHour(1)
	post(a, "/steady=11")
	r.setHour(24)
	post(a, "/steady=510 /fw?2=40 /fw?3=40")
	post(b, "/steady=495 /moved=290 /fw?4=40 /new=60")

	want := func(query, answer, before string) *client.Answer {
		t.Helper()
		got := c.want("since="+noon.Add(24*time.Hour).Format(time.RFC3339)+"&"+query, answer)
		if befores(got) != before || got.Rounds > 3 {
			t.Fatalf("%s has before %q in %d rounds, want %q", query, befores(got), got.Rounds, before)
		}
		return got
	}
	got := want("k=3&compare=1d", "exact /steady=1005 /moved=290 /new=60", "/steady=1000 /moved=300 /new=0")
	if e := got.Before; !e.Since.Equal(noon) || e.Until.Sub(noon) != time.Hour || e.LateStart != nil || *got.Snapshots["a"].Before != (client.Batches{SinceSeq: 1, Seq: 2}) {
		t.Errorf("the earlier window is %+v, and at a %+v", e, got.Snapshots["a"].Before)
	}
	// Neither a kept answer nor the base of a difference may lend its figures to another window.
	if got := want("k=3&compare=23h&max_age=1m", "exact /steady=1005 /moved=290 /new=60", "/steady=11 /moved=0 /new=0"); got.Rounds != 1 {
		t.Errorf("a familiar question took %d rounds", got.Rounds)
	}
	// Half an hour cannot be held against all of yesterday's hour, nor an hour against one before any counting.
	c.wantReply("GET", "/v1/top?last=15m&compare=1d&sort=rise&widen=true", "", 400, "windows of one length")
	c.wantReply("GET", "/v1/top?last=30m&compare=1d&sort=rise", "", 400, "windows of one length")
	r.clock.Add(29 * 60)
	c.want("last=59m&compare=30h&sort=rise", "incomplete a:behind b:behind")
	want("k=2&compare=1d&sort=rise", "exact /new=60 /fw?2=40", "/new=0 /fw?2=0")
	for range 2 {
		got = want("compare=1d&sort=rise&group=path&also=bytes_saved", "exact /fw=119 /new=60 /steady=5", "/fw=1 /new=0 /steady=1000")
	}
	if it := got.Items[2]; it.Now.Lower != 1005 || it.Also["bytes_saved"].Lower != 1005 || got.Rounds != 1 {
		t.Errorf("in %d rounds, the last row is %+v", got.Rounds, it)
	}
	for query, part := range map[string]string{
		"compare=1d": "needs a window", "last=1h&compare=7m": "multiple of 5m", "last=1h&sort=rise": "needs compare", "last=5m&compare=1h&sort=rise&k=1001": "at most 1000",
		"last=1h&compare=1d&plan=tput": "leave out", "compare=1d&since=" + noon.Add(24*time.Hour+5*time.Minute).Format(time.RFC3339): "widen=true", "group=host": "must be path",
		"last=4h&widen=true&until=" + noon.Add(20*time.Hour+10*time.Minute).Format(time.RFC3339): "last counts back from now",
	} {
		c.wantReply("GET", "/v1/top?"+query, "", 400, part)
	}

	b.stop()
	c.await("b", client.StateDown)
	ask := func(q client.Question) *client.Answer {
		q.Since, q.K = noon.Add(24*time.Hour), 1
		return must(c.api.Top(t.Context(), q))(t)
	}
	if known, other := ask(client.Question{Compare: 23 * time.Hour}), ask(client.Question{Compare: 24 * time.Hour}); befores(known) != "/steady=11" || befores(other) != "/steady≥500" {
		t.Errorf("without b, the window of its last report has %s, and another %s", befores(known), befores(other))
	}
	got = ask(client.Question{Compare: 24 * time.Hour, ByRise: true, ByPath: true})
	if it := got.Items[0]; got.UnlistedUpper != nil || it.Lower != 0 || it.Upper != nil || it.Certain || it.AmongAnswered.Lower != 80 || !it.CertainAmongAnswered {
		t.Errorf("without b, the highest rise is %+v", it)
	}
}

// Traffic that moves from one branch to another is a rise at each key of the second, and none in all.
func TestARiseThatCannotBeProvenListsTheBranchesThatLeaveItOpen(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(-1)
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	a.post("key\tbytes_saved\n/older\t9\n")
	b.post("key\tbytes_saved\n/older\t9\n")
	r.setHour(0)
	moved := "key\tbytes_saved\n"
	for i := range 400 {
		moved += fmt.Sprintf("/%d\t%d\n", i, 1000+i)
	}
	a.post(moved)
	r.setHour(1)
	b.post(moved + "/large\t5000\n/small\t9\n")
	ask := func(k int) *client.Answer {
		return must(c.api.Top(t.Context(), client.Question{K: k, Since: noon.Add(time.Hour), Compare: time.Hour, ByRise: true, Wait: time.Minute}))(t)
	}
	for k, want := range map[int]string{1: "exact /large=5000", 200: "exact /large=5000 /small=9"} {
		if got := summary(ask(k)); got != want {
			t.Errorf("the top %d is %s", k, got)
		}
	}
	got := ask(2)
	if m := got.Missing; got.Status != client.Incomplete || len(m) != 1 || m[0].Branch != "b" || m[0].Reason != client.OverBudget || !got.Unproven() {
		t.Fatalf("it is %s, and lists %+v", got.Status, m)
	}
	if it := got.Items[0]; !it.Certain || it.Lower != 5000 || *it.Upper != 5000 || it.Total != nil || *got.UnlistedUpper < 9 {
		t.Errorf("the first row is %+v, and no other is above %d", it, *got.UnlistedUpper)
	}
	// A new candidate costs a round only if it could be listed.
	b.post("key\tbytes_saved\n/middling\t2000\n")
	if got := ask(1); summary(got) != "exact /large=5000" || got.Rounds != 1 {
		t.Errorf("in %d rounds it is %s", got.Rounds, summary(got))
	}
	b.post("key\tbytes_saved\n/largest\t5001\n")
	if got := summary(ask(3)); got != "exact /largest=5001 /large=5000 /middling=2000" {
		t.Errorf("it is %s", got)
	}
}

func TestRisesAreOfTheBranchesThatCountedBothWindows(t *testing.T) {
	r := newRig(t, 1, "a", "late", "partly")
	r.setHour(-3)
	c, a, late, partly := r.coordinator(0), r.branch("a"), r.branch("late"), r.branch("partly")
	for _, name := range []string{"a", "late", "partly"} {
		c.await(name, client.StateUp)
	}
	a.post("key\tbytes_saved\n/older\t9\n")
	partly.post("key\tbytes_saved\n/older\t9\n")
	// The clock is a minute into each step, and every step has a batch, so that the branch retires all the edges that it may.
	r.clock.Add(60)
	for step := range 36 {
		r.clock.Add(5 * 60)
		a.post("key\tbytes_saved\n/steady\t10\n")
		if step == 18 {
			late.post("key\tbytes_saved\n/flat\t1\n")
			partly.post("key\trequests\n/level\t1\n")
		}
	}
	a.post("key\tbytes_saved\n/new\t7\n")
	late.post("key\tbytes_saved\n/flat\t85\n")
	partly.post("key\tbytes_saved\n/level\t85\n")

	for range 2 { // the second question is familiar
		got := must(c.api.Top(t.Context(), client.Question{Last: time.Hour, Compare: time.Hour, ByRise: true, Wait: time.Minute}))(t)
		if m := got.Missing; got.Status != client.Incomplete || len(m) != 2 || !strings.Contains(m[0].Detail, "began to count") || !strings.Contains(m[1].Detail, "left this counter out") {
			t.Fatalf("it is %s, and lists %+v", summary(got), m)
		}
		if it := got.Items[0]; len(got.Items) != 1 || it.Certain || it.Lower != 0 || it.AmongAnswered.Lower != 7 || !it.CertainAmongAnswered || !got.Answered.Proven {
			t.Errorf("the rises are %+v", got.Items)
		}
	}
	got := c.want("last=1h&compare=1h&sort=rise&where=name%3Da", "exact /new=7")
	if got.Since.Sub(got.Before.Since) != time.Hour || got.Before.Until.Sub(*got.Since) != 5*time.Minute {
		t.Errorf("the window since %v is compared with %+v", got.Since, got.Before)
	}
	if got := c.want("last=1h&compare=1h&k=1", "exact /steady=130"); got.Before.LateStart.Branches != 1 || got.Comparable() {
		t.Errorf("by total, the earlier window is %+v", got.Before)
	}
}

// A coordinator that starts holds questions while a branch is away, and meanwhile two steps begin.
func TestAHeldRiseIsOfWindowsOfOneLength(t *testing.T) {
	r := newRig(t, 1, "a", "away")
	r.setHour(-3)
	c, a, away := r.coordinator(0), r.branch("a"), r.branch("away")
	c.awaitTop("", "exact")
	away.stop()
	r.clock.Add(60)
	r.steadySteps(a, 16)
	a.post("key\tbytes_saved\n/new\t7\n")
	since := c.want("last=5m&compare=1h&sort=rise&where=name%3Da", "exact /new=7").Since
	c.stop()
	c = r.coordinator(0)
	var asking sync.WaitGroup
	asking.Go(func() {
		got, err := c.api.Top(t.Context(), client.Question{Since: *since, Compare: time.Hour, ByRise: true, Where: []string{"name=a"}, Wait: time.Minute})
		if err != nil || summary(got) != "exact /new=7" {
			t.Errorf("got %+v: %v", got, err)
		}
	})
	time.Sleep(300 * time.Millisecond) // if the question comes later, it has the same answer
	r.steadySteps(a, 2)
	r.branch("away")
	asking.Wait()
}

// steadySteps moves the clock on by some steps, with the same batch in each.
func (r *rig) steadySteps(b node, steps int) {
	for range steps {
		r.clock.Add(5 * 60)
		b.post("key\tbytes_saved\n/steady\t10\n")
	}
}

func TestAStepThatEndsWhileAQuestionIsOnItsWayMakesNoRise(t *testing.T) {
	r := newRig(t, 1, "a", "near")
	r.setHour(-3)
	var cut atomic.Bool
	c := r.coordinator(0)
	a := r.branch("a", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} })
	endStep := sync.OnceFunc(func() {
		r.clock.Add(2)
		a.post("key\tbytes_saved\n/steady\t10\n")
		cut.Store(false)
	})
	r.rogue("near", func(request *wire.Request, _ *wire.Reply) {
		if slices.ContainsFunc(request.GetReads().GetReads(), func(read *wire.Read) bool { return read.GetAsk().GetBefore() != nil }) {
			endStep()
		}
	})
	c.awaitTop("", "exact /rogue=1000")
	r.clock.Add(5*60 - 1)
	r.steadySteps(a, 16)
	a.post("key\tbytes_saved\n/new\t7\n")
	cut.Store(true)
	if got := summary(c.top("last=5m&compare=1h&sort=rise")); strings.HasPrefix(got, "exact") && got != "exact /new=7" {
		t.Errorf("got %s", got)
	}
	c.awaitTop("last=5m&compare=1h&sort=rise&where=name%3Da", "exact /new=7")
}

// The question comes 3 s before a step ends. The branch's clock is 4 s fast, which is within the tolerance.
func TestASlightlyFastBranchIsCountedInARise(t *testing.T) {
	if knownbug.Open(t, 2062, "the rise is incomplete a:behind") {
		return
	}
	r := newRig(t, 1, "a")
	r.setHour(-3)
	c, a := r.coordinator(0), r.branch("a", r.wallClock(4*time.Second).boot("only"))
	c.awaitTop(window(-3, 100), "exact")
	r.clock.Add(60)
	r.steadySteps(a, 16)
	a.post("key\tbytes_saved\n/new\t7\n")
	const rise = "last=5m&compare=1h&sort=rise"
	c.awaitTop(rise, "exact /new=7")
	r.clock.Add(4*60 - 3)
	c.top("") // the coordinator samples the clock again after that jump
	// The rig's clock stands still, so this ends the step for a question that waits.
	defer time.AfterFunc(2900*time.Millisecond, func() { r.clock.Add(3) }).Stop()
	if got := summary(c.top(rise)); got != "exact /new=7" {
		t.Errorf("the rise is %s", got)
	}
}
