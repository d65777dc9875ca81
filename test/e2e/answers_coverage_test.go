//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
)

// wantPartly checks the counters that were partly counted against "misses at [a1 b1], never at 1, dated".
func wantPartly(t *testing.T, coverage client.Coverage, want string) {
	t.Helper()
	var all []string
	for _, counter := range slices.Sorted(maps.Keys(coverage.PartlyCounted)) {
		partial := coverage.PartlyCounted[counter]
		text := fmt.Sprint(counter, " at ", partial.Examples)
		if partial.Never > 0 {
			text += fmt.Sprint(", never at ", partial.Never)
		}
		if partial.Unknown > 0 {
			text += fmt.Sprint(", unknown at ", partial.Unknown)
		}
		if _, dated := coverage.CountedSince[counter]; dated {
			text += ", dated"
		}
		all = append(all, text)
	}
	if got := strings.Join(all, "; "); got != want {
		t.Errorf("partly counted: got %q, want %q", got, want)
	}
}

func withTwoCounters(c *branch.Config) { c.Counters = item.DefaultCounters()[:2] }

// awaitTop waits for an answer that a branch which has just started cannot give at once.
func (n node) awaitTop(query, want string) (answer *client.Answer) {
	n.Helper()
	n.eventually(func() error {
		answer = n.top(query)
		if summary(answer) != want {
			return errors.New(summary(answer))
		}
		return nil
	})
	return answer
}

func TestBatchesThatNameOnlySomeCountersStillAddUpExactly(t *testing.T) {
	r := newRig(t, 1, "a1", "b1", "idle")
	r.setHour(0)
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	r.branch("idle")
	a.post(allCounters + "/a\t4\t300\t1\t100\n")
	r.setHour(1)
	a.post("key\tbytes_saved\n/a\t20\n")
	b.post("key\trequests\n/a\t5\n")
	r.setHour(2)
	a.post(allCounters + "/a\t2\t0\t2\t7\n")

	wantPartly(t, c.awaitTop("", "exact /a=320").Coverage, "bytes_saved at [b1], never at 1")
	wantPartly(t, c.wantAlso(alsoAll, "exact /a requests=11 misses=3 bytes_missed=107").Coverage,
		"bytes_missed at [a1 b1], never at 1; bytes_saved at [b1], never at 1; misses at [a1 b1], never at 1; requests at [a1], dated")
	// The windows before and after those batches are whole.
	wantPartly(t, c.wantAlso("by=requests&also=misses&"+window(0, 1), "exact /a misses=1 hit=0.75").Coverage, "")
	wantPartly(t, c.wantAlso("by=requests&also=misses&"+window(2, 3), "exact /a misses=2 hit=0.00").Coverage, "")
	one := must(c.api.Item(t.Context(), "/a", client.Question{Where: []string{"name=b1"}, Wait: time.Minute}))(t)
	wantPartly(t, one.Coverage, "bytes_missed at [b1], never at 1; bytes_saved at [b1], never at 1; misses at [b1], never at 1")
}

// gainsMisses gives the branch a batch while it has two counters, and starts it again with all four ten minutes later.
func (r *rig) gainsMisses(c node, name string, changes ...func(*branch.Config)) node {
	b := r.branch(name, withTwoCounters)
	b.send("p", 1, "/a", 5)
	c.awaitSeq(name, 1)
	b.stop()
	c.await(name, client.StateDown)
	r.clock.Add(600)
	b = r.branch(name, changes...)
	b.post(allCounters + "/a\t1\t0\t1\t3\n")
	return b
}

func TestCountedSinceStaysWhileTheBranchIsAway(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c := r.coordinator(0)
	b := r.gainsMisses(c, "b1")
	before := c.awaitTop("by=misses", "exact /a=1")
	wantPartly(t, before.Coverage, "misses at [b1], dated")
	// Upkeep may not have fetched a report by this counter yet.
	c.want("by=bytes_saved", "exact /a=5")
	b.stop()
	c.await("b1", client.StateDown)

	for _, query := range []string{"by=misses", "by=bytes_saved&also=misses"} {
		after := c.want(query, "incomplete b1:unreachable")
		if _, counted := after.Snapshots["b1"]; !counted || !after.CountedSince["misses"].Equal(before.CountedSince["misses"]) {
			t.Errorf("%s: counted_since was %v and is now %v, for %v", query, before.CountedSince, after.CountedSince, after.Snapshots)
		}
		// The second question is put after a restart, which only the first two counters' reports outlive.
		if query == "by=misses" {
			c.stop()
			c = r.coordinator(0)
		}
	}
}

// The branch's uptime is right, so it places its batches and the window's edge. Only its wall clock is wrong.
func TestCountedSinceDoesNotBelieveTheWallClock(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c := r.coordinator(0)
	r.gainsMisses(c, "b1", func(c *branch.Config) { c.Now = func() time.Time { return r.now().AddDate(-27, 0, 0) } })

	answer := c.awaitTop("by=misses&since="+noon.Format(time.RFC3339), "exact /a=1")
	if since := answer.CountedSince["misses"]; since.Before(noon) {
		t.Errorf("misses were added 40 minutes into the window, but counted_since is %v", answer.CountedSince)
	}
}

// The upgrade that adds misses comes with a boot, on a machine that has no clock battery.
// The time at which the counter was added must be put right as those of the batches are.
func TestACounterThatIsAddedUnderAWrongClockIsDatedAfterwards(t *testing.T) {
	t.Parallel()
	for name, off := range map[string]time.Duration{"in 2000": -27 * year, "a year ahead": year} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setHour(0)
			c, b := r.coordinator(0), r.branch("b1", withTwoCounters, r.wallClock(0).boot("first"))
			c.await("b1", client.StateUp)
			b.send("p", 1, "/a", 100)
			c.want(window(0, 100), "exact /a=100")
			b.stop()
			c.await("b1", client.StateDown)

			r.setHour(3)
			added, wall := r.now(), r.wallClock(off)
			b = r.branch("b1", wall.boot("second"))
			wall.off.Store(0)
			b.post(allCounters + "/a\t1\t0\t1\t10\n")
			// The window starts three and a half hours before misses were counted.
			since, given := c.awaitTop("by=misses&"+window(0, 100), "exact /a=1").CountedSince["misses"]
			if !given || since.Sub(added).Abs() > time.Minute {
				t.Errorf("misses were added at %v, and the answer's counted_since is %v (given: %t)", added.UTC(), since, given)
			}
		})
	}
}

// A replay gives each batch the counters that it first had. So a disk that has been replaced
// has just as few misses as the old one had, and the answer must go on saying so.
func TestCountedSinceOutlivesADisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", withTwoCounters)
	batch := func(number int, body string) {
		b.wantReply("POST", fmt.Sprint("/v1/updates?producer=p&batch=", number), body, 200, `"duplicate":false`, client.NumberingHeader, client.NumberRemembered)
	}
	const before, after = "key\trequests\tbytes_saved\n/a\t1000\t0\n", allCounters + "/a\t1\t0\t1\t10\n"
	batch(1, before)
	b.stop()
	r.setHour(1)
	b = r.branch("b1")
	batch(2, after)
	if c.awaitTop("by=misses", "exact /a=1").CountedSince == nil {
		t.Fatal("the answer does not say that misses were added")
	}

	b.stop()
	r.wipe("b1")
	r.setHour(2)
	b = r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	batch(1, before)
	batch(2, after)
	if c.awaitTop("by=misses", "exact /a=1").CountedSince == nil {
		t.Error("misses were counted for 1 request of 1,001, and the answer no longer has counted_since")
	}
}

// Two producers replay in another order, so the batch that left the misses out no longer has the seq that an earlier snapshot gave it.
func TestAReplayDoesNotMakeAnEarlierSnapshotWhole(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	whole := func() {
		b.wantReply("POST", "/v1/updates?producer=q&batch=1", allCounters+"/a\t1\t0\t1\t10\n", 200, "", client.NumberingHeader, client.NumberRemembered)
	}
	whole()
	r.setHour(1)
	b.send("p", 1, "/a", 5)
	query := "by=bytes_saved&also=misses&since=" + r.now().Truncate(time.Hour).UTC().Format(time.RFC3339)
	wantPartly(t, c.awaitTop(query, "exact /a=5").Coverage, "misses at [b1], never at 1")

	b.stop()
	r.wipe("b1")
	b = r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	b.send("p", 1, "/a", 5)
	whole()
	c.awaitTop("by=bytes_saved&prefix=/a", "exact /a=5")
	wantPartly(t, c.want(query, "incomplete b1:behind").Coverage, "misses at [b1], never at 1")
}

// A retention is made longer. What the shorter one has forgotten is gone, so an exact
// answer must not say that it reaches back to the start of the new one.
func TestALongerRetentionDoesNotClaimWhatWasForgotten(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 3 * day
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	const days = 20
	for d := range days {
		r.setHour(24 * d)
		b.send("p", d+1, "/a", 1)
	}
	c.want("", "exact /a=4")
	b.stop()
	c.stop()

	r.retention = 35 * day
	c = r.coordinator(0)
	r.branch("b1")
	c.await("b1", client.StateUp)
	answer := c.top("")
	if answer.Status != client.Exact || answer.KeptSince == nil {
		t.Fatalf("got %s, kept since %v", summary(answer), answer.KeptSince)
	}
	var arrived client.Count
	for d := range days {
		if !noon.AddDate(0, 0, d).Before(*answer.KeptSince) {
			arrived++
		}
	}
	if *answer.Items[0].Total < arrived {
		t.Errorf("the answer is %q and says that it starts at %v, since when %d have arrived", summary(answer), answer.KeptSince, arrived)
	}
}
