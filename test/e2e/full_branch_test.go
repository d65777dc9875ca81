//go:build e2e

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
)

// bounds is summary with the bounds of an incomplete answer. A row that is certain has a "!".
func bounds(answer *client.Answer) string {
	if answer.Status == client.Exact {
		return summary(answer)
	}
	most := func(upper *client.Count) string {
		if upper == nil {
			return "∞"
		}
		return fmt.Sprint(*upper)
	}
	text := string(answer.Status)
	for _, m := range answer.Missing {
		text += fmt.Sprintf(" %s:%s", m.Branch, m.Why())
	}
	for _, it := range answer.Items {
		text += fmt.Sprintf(" %s=%d..%s", it.Key, it.Lower, most(it.Upper))
		if it.Certain {
			text += "!"
		}
	}
	return text + " rest=" + most(answer.UnlistedUpper)
}

func (n node) wantBounds(query, want string) *client.Answer {
	n.Helper()
	answer := n.top(query)
	if got := bounds(answer); got != want {
		n.Fatalf("%q: got %q, want %q", query, got, want)
	}
	return answer
}

func (n node) awaitBounds(query, want string) (answer *client.Answer) {
	n.Helper()
	n.eventually(func() error {
		answer = n.top(query)
		if bounds(answer) != want {
			return fmt.Errorf("%q: got %q, want %q", query, bounds(answer), want)
		}
		return nil
	})
	return answer
}

// overflow posts lines of all counters, as a shipper would.
func (n node) overflow(lines string) {
	n.Helper()
	request := must(http.NewRequest(http.MethodPost, n.url+"/v1/updates", strings.NewReader(allCounters+lines)))(n)
	request.Header = http.Header{"Content-Type": {"text/tab-separated-values"}, client.OverflowHeader: {"true"}}
	request.Close = true
	reply := must(http.DefaultClient.Do(request))(n)
	reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		n.Fatalf("the batch got %s", reply.Status)
	}
}

func twoKeys(config *branch.Config) { config.KeyLimit = 2 }

func TestEveryKindOfQuestionAllowsForWhatAFullBranchHasNotNamed(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c, b2 := r.coordinator(0), r.branch("b2", twoKeys)
	r.branch("b1").post(allCounters + "/x/new\t1\t10\t0\t0\n")
	b2.overflow("/x/a\t100\t1000\t0\t0\n/y/b\t2\t20\t0\t0\n")
	c.awaitLoaded()
	c.awaitConnected("b1")
	c.awaitConnected("b2")
	c.want("by=requests", "exact /x/a=100 /y/b=2 /x/new=1")
	b2.overflow("/x/new\t8\t0\t8\t64\n")

	for query, want := range map[string]string{
		"":                  "/x/a=100..108! /y/b=2..10 /x/new=1..9 rest=8",
		"&plan=tput":        "/x/a=100..108! /y/b=2..10 /x/new=1..9 rest=8",
		"&max_age=1h":       "/x/a=100..108! /y/b=2..10 /x/new=1..9 rest=8",
		"&prefix=/x/n":      "/x/new=1..9 rest=8",
		"&prefix=(":         "rest=8",
		"&exclude=/a":       "/y/b=2..10 /x/new=1..9 rest=8",
		"&depth=2":          "/x/=101..109! /y/=2..10 rest=8",
		"&k=1&prefix=/y":    "/y/b=2..10 rest=8",
		"&where=name%3Db2":  "/x/a=100..108! /y/b=2..10 rest=8",
		"&also=bytes_saved": "/x/a=100..108! /y/b=2..10 /x/new=1..9 rest=8",
	} {
		c.top("by=requests") // so that an answer from after the overflow is kept
		for range 2 {
			a := c.wantBounds("by=requests"+query, "incomplete b2:full "+want)
			if m := a.Missing[0]; m.Reason != client.OverBudget || a.WaitNeededSeconds != 0 || a.Rounds > 3 || a.Snapshots["b2"].Seq != 2 {
				t.Errorf("%s: got %+v", query, a)
			}
		}
	}
	c.want("by=requests&where=name%3Db1", "exact /x/new=1")
	// No bytes that were saved have lost their key.
	c.want("by=bytes_saved", "exact /x/a=1000 /y/b=20 /x/new=10")
	a := c.wantBounds("by=bytes_saved&also=misses&sources=name", "incomplete b2:full /x/a=1000..1000! /y/b=20..20! /x/new=10..10! rest=0")
	if it, sources := a.Items[2], a.Sources["name"]; it.Also["misses"].Upper != nil || it.Answered != nil || sources[0].Branches != 1 {
		t.Errorf("/x/new had 8 misses, and the answer has %+v and %+v", it, sources)
	}
	for key, want := range map[string]client.Count{"/x/new": 1, "/x/a": 100, client.OtherKey: 0} {
		it := must(c.api.Item(t.Context(), key, client.Question{Wait: time.Minute}))(t)
		if it.Status != client.Incomplete || it.Totals != nil || it.Lower["requests"] != want || !it.Missing[0].Full {
			t.Errorf("%s: got %+v", key, it)
		}
	}
}

// The branch is listed only for its gap or its full counter, and has had /new all the same.
func TestAFullBranchThatAlsoLacksLinesProvesNoTotal(t *testing.T) {
	r := newRig(t, 1, "gap", "full")
	c := r.coordinator(0)
	for name, header := range map[string][]string{
		"gap":  {client.LinesHeader, `{"gaps":[{"since":1,"until":2,"reason":"truncated"}]}`},
		"full": {"Treetop-Lacks-Keys", "true"},
	} {
		b := r.branch(name, twoKeys)
		b.overflow("/a\t5\t5\t0\t0\n/b\t1\t1\t0\t0\n")
		b.overflow("/new\t8\t8\t8\t8\n")
		b.wantReply("POST", "/v1/updates", allCounters+"/a\t1\t1\t0\t0\n", 200, "", header...)
		a := c.awaitBounds("by=requests&k=1&also=misses&where=name%3D"+name, fmt.Sprintf("incomplete %s:%[1]s /a=6..∞ rest=∞", name))
		if it := a.Items[0]; a.Answered.Proven || a.Answered.UnlistedUpper != 9 || *it.AmongAnswered.Upper != 14 || *it.NeededToDisplace != 0 || it.Answered != nil {
			t.Errorf("%s: /new has had 8, and the answer has %+v and %+v", name, a.Answered, it)
		}
	}
}

func TestOnlyWindowsThatHoldAnOverflowAreIncomplete(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", twoKeys)
	c.await("b1", client.StateUp)
	for hour, lines := range []string{"/a\t1\t1\t0\t0\n/b\t1\t1\t0\t0\n", "/new\t7\t7\t0\t0\n", "/a\t2\t2\t0\t0\n", "/new\t3\t3\t0\t0\n/a\t1\t1\t0\t0\n"} {
		r.setHour(hour)
		b.overflow(lines)
	}
	// More room brings the names back from then on.
	b.stop()
	r.setHour(4)
	b = r.branch("b1")
	b.overflow("/new\t5\t5\t0\t0\n")
	c.awaitBounds(window(4, 5), "exact /new=5")
	c.wantBounds(window(0, 1), "exact /a=1 /b=1")
	c.wantBounds(window(1, 2), "incomplete b1:full rest=7")
	c.wantBounds(window(2, 3), "exact /a=2")
	c.wantBounds(window(2, 5), "incomplete b1:full /new=5..8! /a=3..6 rest=3")
	c.wantBounds("", "incomplete b1:full /new=5..15 /a=4..14 /b=1..11 rest=10")
}

// Whichever report bounds a branch that has gone, also one from disk, must allow for what it had not named.
func TestAFullBranchThatIsAwayIsBoundedWithWhatItHadNotNamed(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	b2 := r.branch("b2", twoKeys)
	r.branch("b1").post(allCounters + "/top\t50\t50\t50\t50\n/x/new\t1\t1\t1\t1\n")
	b2.overflow("/a\t2\t2\t2\t2\n/b\t2\t2\t2\t2\n")
	b2.overflow("/x/new\t100\t100\t100\t100\n")
	c := r.coordinator(0) // only now, so that it has no report from before the overflow
	c.awaitBounds("by=requests&k=1", "incomplete b2:full /top=50..162 rest=114")
	b2.stop()
	for restarts := range 2 {
		c.await("b1", client.StateUp)
		for _, q := range []client.Question{{By: "requests", K: 1}, {By: "requests", Prefix: "/x/"}, {By: "misses", K: 1}, {K: 1, Exclude: []string{"/a"}}} {
			var a *client.Answer
			c.eventually(func() (err error) {
				a, err = c.api.Top(t.Context(), q)
				if err == nil && (len(a.Missing) != 1 || a.Missing[0].Full) {
					err = fmt.Errorf("got %s", bounds(a))
				}
				return err
			})
			most := a.UnlistedUpper
			if a.Items[0].Key == "/x/new" {
				most = a.Items[0].Upper
			}
			if most == nil || *most < 101 || a.Items[0].Key == "/top" && a.Items[0].Certain {
				t.Errorf("%+v, after %d restarts: /x/new has 101, and the answer is %q", q, restarts, bounds(a))
			}
		}
		c.stop()
		c = r.coordinator(0)
	}
}

func TestAKeyThatIsCalledOtherIsAKeyUnlessItHoldsAnOverflow(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1", twoKeys)
	b.overflow("(other)\t3\t3\t0\t0\n/a\t1\t1\t0\t0\n")
	c.awaitLoaded()
	c.awaitConnected("b1")
	c.want("", "exact (other)=3 /a=1")
	b.overflow("/new\t2\t2\t0\t0\n")
	c.wantBounds("", "incomplete b1:full /a=1..6 rest=5")
}

func TestLinesThatAFullCounterKeepsOutAreNotMissingFromAnExactAnswer(t *testing.T) {
	t.Parallel()
	t.Run("at the branch", func(t *testing.T) {
		s := newWatchedShop(t)
		s.b.post(allCounters + fmt.Sprintf("/full\t1\t%d\t0\t0\n", item.MaxValue))
		s.serve("/full", 1000)
		s.serve("/other", 10)
		s.check(ship.Run(t.Context(), s.shipper(true, false)))
		s.c.awaitLoaded()
		s.c.awaitConnected("b1")
		s.c.wantBounds("by=requests", "incomplete b1:full /other=10..∞ /full=1..∞ rest=∞")

		s.b.stop()
		s.setHour(1)
		s.b = s.branch("b1")
		s.serve("/other", 5)
		s.check(ship.Run(t.Context(), s.shipper(true, false)))
		s.c.awaitBounds("by=requests&"+window(1, 2), "exact /other=5")
		s.c.wantBounds("by=requests", "incomplete b1:full /other=15..∞ /full=1..∞ rest=∞")
	})
	t.Run("within one batch", func(t *testing.T) {
		s := newWatchedShop(t)
		line := fmt.Sprintf("::1 - - [1] \"GET /big HTTP/1.1\" 200 %d HIT\n", 1<<40)
		s.check(os.WriteFile(s.log, []byte(strings.Repeat(line, 1100)), 0o600))
		s.check(ship.Run(t.Context(), s.shipper(true, false)))
		s.c.awaitLoaded()
		s.c.awaitConnected("b1")
		s.c.wantBounds("by=requests", "incomplete b1:full /big=1023..∞ rest=∞")
	})
}
