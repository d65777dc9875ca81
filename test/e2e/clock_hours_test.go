//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A wallClock is off the rig's by so many seconds.
type wallClock struct {
	*rig
	off atomic.Int64
}

func (r *rig) wallClock(off time.Duration) *wallClock {
	w := &wallClock{rig: r}
	w.off.Store(int64(off / time.Second))
	return w
}

func (w *wallClock) now() time.Time {
	return w.rig.now().Add(time.Duration(w.off.Load()) * time.Second)
}

// boot gives a branch this wall clock, on a machine that has just started, and is not virtual.
func (w *wallClock) boot(name string) func(*branch.Config) {
	booted := w.rig.now()
	return func(c *branch.Config) {
		c.Now = w.now
		c.Uptime = func() uptime.Reading {
			return uptime.Reading{Boot: name, Elapsed: w.rig.now().Sub(booted), Steady: true}
		}
	}
}

// settlesOn waits for an answer. Until then the only other answer may be a refusal.
func (n node) settlesOn(query, want, meanwhile string) {
	n.Helper()
	n.eventually(func() error {
		got := summary(n.top(query))
		if got == meanwhile {
			return errors.New(got)
		} else if got != want {
			n.Fatalf("%q: got %q, want %q", query, got, want)
		}
		return nil
	})
}

const (
	day  = 24 * time.Hour
	year = 365 * day
)

func TestHoursResumeAfterAFirstBatchInTheFuture(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(-1)
	wall := r.wallClock(year + 20*time.Minute)
	b := r.branch("b1", wall.boot("first"))
	b.send("p", 1, "/boot", 0)
	wall.off.Store(0)
	for hour := range 6 {
		r.setHour(hour)
		b.send("p", hour+2, "/a", 1<<hour)
	}
	c := r.coordinator(0)
	c.await("b1", client.StateUp)
	c.want(window(3, 4), "exact /a=8")
	c.want(window(5, 100), "exact /a=32")
}

// A machine without a clock battery boots in 2000, and takes a batch before it is synchronised.
func TestBootsWithAnUnsetClockKeepTheirWindows(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{0, 35 * day} {
		t.Run(fmt.Sprint("retention ", retention), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.retention = retention
			r.setHour(0)
			c, wall := r.coordinator(0), r.wallClock(-27*year)
			b := r.branch("b1", wall.boot("first"))
			b.send("p", 1, "/boot", 0)
			wall.off.Store(0)
			for hour := range 3 {
				r.setHour(hour)
				b.send("p", hour+2, "/a", 100)
			}
			c.await("b1", client.StateUp)
			c.want(window(0, 2), "exact /a=200")
			c.want("", "exact /a=300")

			b.stop()
			c.await("b1", client.StateDown)
			wall = r.wallClock(-27 * year)
			b = r.branch("b1", wall.boot("second"))
			b.send("p", 5, "/boot", 0)
			wall.off.Store(0)
			r.setHour(3)
			b.send("p", 6, "/b", 1)
			c.await("b1", client.StateUp)
			c.want(window(0, 2), "exact /a=200")
			c.want(window(3, 100), "exact /b=1")
			c.want("", "exact /a=300 /b=1")
		})
	}
}

func TestTheFleetCorrectsABranchWhoseClockStaysWrong(t *testing.T) {
	r := newRig(t, 1, "right", "wrong")
	r.setHour(0)
	c, wrong := r.coordinator(0), r.branch("wrong", r.wallClock(-3*time.Hour).boot("only"))
	for hour := range 3 {
		r.setHour(hour)
		wrong.send("p", hour+1, "/a", 1<<hour)
	}
	// One clock against another: nobody knows the time.
	c.await("wrong", client.StateUp, "clock_skew")
	c.want("where=name=wrong&"+window(1, 2), "incomplete wrong:behind")
	c.want("where=name=wrong", "exact /a=7")
	r.branch("right")
	c.await("right", client.StateUp)
	c.settlesOn(window(1, 2), "exact /a=2", "incomplete wrong:behind")
}

func TestACoordinatorWithAWrongClockMisleadsNobody(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	r.setHour(0)
	wall, config := r.wallClock(0), r.coordinatorConfig(1)
	config.Now = wall.now
	opened := r.openCoordinator(config)
	right, wrong := r.coordinator(0), r.run(opened.URL(), opened.Run)
	b1, b2 := r.branch("b1"), r.branch("b2")
	for _, name := range []string{"b1", "b2"} {
		wrong.await(name, client.StateUp)
		right.await(name, client.StateUp)
	}
	wrong.want(window(0, 100), "exact") // the majority is with it
	wall.off.Store(5*3600 + 1200)
	time.Sleep(time.Second) // it counts the clocks again, with samples from before the step
	for hour := range 3 {
		r.setHour(hour)
		b1.send("p", hour+1, "/a", 1<<hour)
		b2.send("p", hour+1, "/a", 10<<hour)
		wrong.want("", fmt.Sprint("exact /a=", 11*(2<<hour-1)))
	}
	wrong.stop()
	right.want(window(1, 2), "exact /a=22")
	right.want(window(2, 100), "exact /a=44")
}

// The advice for a branch that is nearly full is to set a retention.
func TestARetentionCanBeSetOnAnOldFleet(t *testing.T) {
	t.Parallel()
	// With 90 days no baseline is old enough yet, so the question covers all hundred.
	for days, want := range map[time.Duration]string{35: "exact /a=72", 90: "exact /a=200"} {
		t.Run(fmt.Sprint(int(days), " days"), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setHour(-11)
			b := r.branch("b1")
			for i := range 200 {
				r.setHour(12*i - 11) // 01:30 and 13:30, for a hundred days
				b.send("p", i+1, "/a", 1)
			}
			b.stop()
			r.retention = days * day
			c := r.coordinator(0)
			r.branch("b1")
			c.await("b1", client.StateUp)
			c.want("", want)
		})
	}
}

func TestAQuestionWithoutAWindowIsExactOnceALossIsMended(t *testing.T) {
	t.Parallel()
	for cure, want := range map[string]string{"accept-loss": "exact /a=10", "replay": "exact /a=11"} {
		t.Run(cure, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			r.retention = 35 * day
			r.setHour(0)
			c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
			b1.send("p", 1, "/a", 1)
			b2.send("p", 1, "/a", 10)
			c.awaitSeq("b1", 1)
			c.awaitSeq("b2", 1)
			c.want("", "exact /a=11")

			b1.stop()
			r.wipe("b1")
			r.setHour(1)
			b1 = r.branch("b1")
			c.await("b1", client.StateBehind, "behind")
			r.eventually(b1.knowsItIsBehind)
			if cure == "replay" {
				b1.send("p", 1, "/a", 1)
			} else {
				must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
			}
			c.await("b1", client.StateUp)
			for _, days := range []int{0, 1, 20, 35} {
				r.setHour(1 + 24*days)
				c.want("", want)
			}
			c.want(window(-12, 100), "incomplete b1:behind")
			r.setHour(1 + 24*36)
			c.want("", "exact")
		})
	}
}

func TestADownBranchStaysBoundedWhenTheRetentionMoves(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.retention = 35 * day
	r.setHour(11) // 23:30 UTC
	c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
	b1.send("p", 1, "/a", 1)
	b2.send("p", 1, "/a", 10)
	c.awaitSeq("b1", 1)
	c.awaitSeq("b2", 1)
	c.want("", "exact /a=11")
	b1.stop()
	c.await("b1", client.StateDown)
	for _, hour := range []int{11, 12} {
		r.setHour(hour)
		if answer := c.want("", "incomplete b1:unreachable"); answer.Items[0].Upper == nil || *answer.Items[0].Upper != 11 {
			t.Errorf("at %s the answer is %+v, from %d snapshots", r.now().UTC().Format("15:04"), answer.Items[0], len(answer.Snapshots))
		}
	}
}

// A coordinator whose clock every branch contradicts must not call a part of the last 15 minutes, or none, exact.
func TestLastDoesNotRestOnOneWrongClock(t *testing.T) {
	t.Parallel()
	for _, fast := range []time.Duration{10 * time.Minute, time.Hour} {
		t.Run(fast.String(), func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2")
			r.useEtcd()
			r.clock.Store(noon.Unix())
			config := r.coordinatorConfig(1)
			config.Now = r.wallClock(fast).now
			answeringAlone(&config)
			opened := r.openCoordinator(config)
			right, wrong := r.coordinator(0), r.run(opened.URL(), opened.Run)
			branches := map[string]node{"b1": r.branch("b1"), "b2": r.branch("b2")}
			for name := range branches {
				right.await(name, client.StateUp)
				wrong.await(name, client.StateUp, "clock_skew")
			}
			// Each branch has a batch in the first minute of each step, the last at 12:31.
			for step := range 7 {
				r.clock.Store(noon.Unix() + int64(step)*300 + 60)
				for _, b := range branches {
					b.send("p", step+1, "/a", 1)
				}
			}
			r.clock.Add(60)
			right.want("last=15m", "exact /a=8")
			r.clock.Add(60)
			right.want("last=15m", "exact /a=8")

			wrong.awaitReady()
			for _, path := range []string{"/v1/top?", "/v1/item?key=/a&"} {
				status, text := wrong.do("GET", path+"wait=1m&last=15m", "")
				refusedByBranches := status == 200 && strings.Contains(text, `"status":"incomplete"`)
				if !refusedByBranches && (status != 503 || !strings.Contains(text, "Set its clock")) {
					t.Errorf("%s at 12:33: got %d %s", path, status, text)
				}
			}
		})
	}
}
